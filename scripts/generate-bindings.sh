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
# pending_receive.rs and message_claim.rs in crates/selkie-ffi/src. uniffi never cancels a call from Swift.
sed -i.bak -e '/^class ClientProtocol(/,/^"""/{/^"""/r /dev/stdin' -e '}' target/bindings/python/selkie.py <<'END'
    async def receive(
        self,
        channel: typing.Optional[str],
        handle: typing.Optional[typing.Callable[[Message], typing.Awaitable[object]]] = None,
    ) -> Message:
        """Waits for the oldest unread message and marks it as read. Cancelling the call loses nothing.

        With `handle`, the message stays unread until `await handle(message)` has returned. Use that form under
        `asyncio.gather` or in a task of its own, whose finished result a cancelled parent drops.
        """
        if handle is not None:
            claim, is_handled = self.start_claim(), False
            try:
                message = await claim.claim_message(channel)
                await handle(message)
                is_handled = True
                return message
            finally:
                await asyncio.shield(claim.release_message(is_handled))
        call = self.start_receive()
        try:
            return await call.take_message(channel)
        except asyncio.CancelledError:
            await call.cancel()
            raise

END
sed -i.bak '/^public interface ClientInterface {/r /dev/stdin' target/bindings/kotlin/selkie/selkie.kt <<'END'
    /**
     * Waits for the oldest unread message, passes it to `handle`, and marks it as read once `handle` has returned. If the
     * call is cancelled before that, or `handle` throws, the message stays unread. Concurrent calls get different messages.
     */
    @Throws(SelkieException::class)
    suspend fun receive(channel: String?, handle: suspend (Message) -> Unit) {
        startClaim().use { claim ->
            var isHandled = false
            try {
                handle(claim.claimMessage(channel))
                isHandled = true
            } finally {
                kotlinx.coroutines.withContext(kotlinx.coroutines.NonCancellable) { claim.releaseMessage(isHandled) }
            }
        }
    }
END
cat >>target/bindings/swift/Selkie.swift <<'END'

extension ClientProtocol {
    /// Waits for the oldest unread message, passes it to `handle`, and marks it as read once `handle` has returned. If the
    /// task was cancelled during the wait, or `handle` throws, the message stays unread.
    public func receive(channel: String?, handle: (Message) async throws -> Void) async throws {
        let claim = startClaim()
        do {
            let message = try await claim.claimMessage(channel: channel)
            try Task.checkCancellation()
            try await handle(message)
        } catch {
            try await claim.releaseMessage(isHandled: false)
            throw error
        }
        try await claim.releaseMessage(isHandled: true)
    }
}
END
find target/bindings -name '*.bak' -delete
