#!/usr/bin/env bash
# Builds the client library for this machine and writes it, with its Kotlin, Swift and Python sources, to
# target/bindings. The argument is a cargo profile; the default is release.
set -euo pipefail
cd "$(dirname "$0")/.."

profile=${1:-release}
build_directory=target/${profile/#dev/debug}
cargo build --locked --profile "$profile" --package selkie-ffi --features bindgen
library=$(find "$build_directory" -maxdepth 1 -name libselkie_ffi.so -o -maxdepth 1 -name libselkie_ffi.dylib)
for language in kotlin swift python; do
    "$build_directory/uniffi-bindgen" generate "$library" --language "$language" --out-dir "target/bindings/$language" --no-format
    cp "$library" "target/bindings/$language"
done

# Only the foreign language sees a cancellation that comes after Rust has returned, so `receive` is written there. See
# crates/selkie-ffi/src/pending_receive.rs. uniffi never cancels a call from Swift.
sed -i.bak -e '/^class ClientProtocol(/,/^"""/{/^"""/r /dev/stdin' -e '}' target/bindings/python/selkie.py <<'END'
    async def receive(self, channel: typing.Optional[str]) -> Message:
        """Waits for the oldest unread message and marks it as read. Cancelling the call loses nothing."""
        call = self.start_receive()
        try:
            return await call.take_message(channel)
        except asyncio.CancelledError:
            await call.cancel()
            raise

END
sed -i.bak '/^public interface ClientInterface {/r /dev/stdin' target/bindings/kotlin/selkie/selkie.kt <<'END'
    /** Waits for the oldest unread message and marks it as read. Cancelling the call loses nothing. */
    @Throws(SelkieException::class)
    suspend fun receive(channel: String?): Message =
        kotlin.coroutines.intrinsics.suspendCoroutineUninterceptedOrReturn { caller ->
            val call = startReceive()
            val takeMessage = suspend {
                try {
                    call.takeMessage(channel)
                } catch (error: kotlinx.coroutines.CancellationException) {
                    kotlinx.coroutines.withContext(kotlinx.coroutines.NonCancellable) { call.cancel() }
                    throw error
                }
            }
            // `withTimeout` drops its block's result if the timeout expires before the block returns. `resumeWith` runs
            // the caller until it returns or suspends, so a timeout that completes the job meanwhile puts the message back.
            takeMessage.createCoroutineUnintercepted(kotlin.coroutines.Continuation(caller.context) { result ->
                val thread = Thread.currentThread()
                val handler = caller.context[kotlinx.coroutines.Job]?.invokeOnCompletion { cause ->
                    val isTimeout = cause is kotlinx.coroutines.TimeoutCancellationException
                    if (isTimeout && result.isSuccess && Thread.currentThread() === thread) call.markUnread()
                }
                call.use { caller.resumeWith(result) }
                handler?.dispose()
            }).resumeWith(Result.success(Unit))
            kotlin.coroutines.intrinsics.COROUTINE_SUSPENDED
        }
END
sed -i.bak '/^package /r /dev/stdin' target/bindings/kotlin/selkie/selkie.kt <<<'import kotlin.coroutines.intrinsics.createCoroutineUnintercepted'
cat >>target/bindings/swift/Selkie.swift <<'END'

extension ClientProtocol {
    /// Waits for the oldest unread message and marks it as read.
    public func receive(channel: String?) async throws -> Message {
        try await startReceive().takeMessage(channel: channel)
    }
}
END
find target/bindings -name '*.bak' -delete
