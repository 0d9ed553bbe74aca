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
                await _run_to_completion(lambda: claim.release_message(is_handled))
        call = self.start_receive()
        try:
            return await call.take_message(channel)
        except asyncio.CancelledError:
            await _run_to_completion(call.cancel)
            raise

END
# uniffi frees a cancelled call without dropping the object that it has returned, so a cancelled `create` would leave
# its client running. Completing a call first yields that object, or an error status if there is none.
sed -i.bak '/async def create(/,/_free_u64/s/_UniffiLib.ffi_selkie_ffi_rust_future_free_u64/_free_create_call/' \
    target/bindings/python/selkie.py
sed -i.bak '/suspend fun .create.(/,/^    )/s/UniffiLib.ffi_selkie_ffi_rust_future_free_u64/freeCreateCall/' \
    target/bindings/kotlin/selkie/selkie.kt
cat >>target/bindings/kotlin/selkie/selkie.kt <<'END'

private fun freeCreateCall(future: Long) {
    runCatching {
        uniffiRustCallWithError(SelkieException) { UniffiLib.ffi_selkie_ffi_rust_future_complete_u64(future, it) }
    }.onSuccess { FfiConverterTypeClient.lift(it).close() }
    UniffiLib.ffi_selkie_ffi_rust_future_free_u64(future)
}
END
# uniffi accepts any bytes-like object, but can copy only `bytes`.
sed -i.bak '/^class _UniffiFfiConverterBytes(/,/buf.write(value)/s/buf.write_i32(/value = bytes(value); &/' \
    target/bindings/python/selkie.py
# See continuation_queue.rs in crates/selkie-ffi/src.
sed -i.bak 's/^        eventloop = _uniffi_get_event_loop()$/&; _start_dispatcher()/' target/bindings/python/selkie.py
cat >>target/bindings/python/selkie.py <<'END'


import functools


async def _run_to_completion(start_call):
    """Awaits the idempotent `start_call()`, and raises a cancellation only after it has finished."""
    task, cancellation = asyncio.ensure_future(start_call()), None
    while not task.done():
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError as error:
            cancellation = error
        # `asyncio.run` cancels every task at its end.
        if task.cancelled():
            task = asyncio.ensure_future(start_call())
    task.result()
    if cancellation is not None:
        raise cancellation


def _free_create_call(future):
    with contextlib.suppress(Exception):
        complete_call = _UniffiLib.ffi_selkie_ffi_rust_future_complete_u64
        _UniffiFfiConverterTypeClient.lift(_uniffi_rust_call_with_error(_UniffiFfiConverterTypeSelkieError, complete_call, future))
    _UniffiLib.ffi_selkie_ffi_rust_future_free_u64(future)


class _Continuation(ctypes.Structure):
    _fields_ = [("handle", ctypes.c_uint64), ("poll_code", ctypes.c_int8)]


# The library has one queue for the process, so a second import of this module needs the same handles.
_UniffiContinuationHandleMap = vars(sys).setdefault("_selkie_continuation_handles", _UniffiContinuationHandleMap)
_UniffiLib.selkie_pop_continuation.restype = _Continuation
_uniffi_continuation_callback = _UNIFFI_RUST_FUTURE_CONTINUATION_CALLBACK(("selkie_push_continuation", _UniffiLib))


def _dispatch_continuation(continuation):
    event_loop, future = _UniffiContinuationHandleMap.remove(continuation.handle)
    # The loop of a cancelled call can be closed by now.
    with contextlib.suppress(RuntimeError):
        event_loop.call_soon_threadsafe(_uniffi_set_future_result, future, continuation.poll_code)


def _run_dispatcher():
    while True:
        _dispatch_continuation(_UniffiLib.selkie_pop_continuation())


@functools.lru_cache(maxsize=None)
def _start_dispatcher():
    """Runs at the first call and not at the import, which a fork can follow."""
    threading.Thread(target=_run_dispatcher, name="selkie-dispatcher", daemon=True).start()
    os.register_at_fork(after_in_child=lambda: globals().update(_uniffi_rust_call_with_error=_reject_call_after_fork))


def _reject_call_after_fork(_error_converter, function, *_arguments):
    """A child has none of the library's threads. It leaks inherited objects, whose drop would use the parent's database."""
    if "_fn_free_" not in function.__name__:
        raise RuntimeError("selkie does not work in a process that was forked after Client.create; use the spawn start method")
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
