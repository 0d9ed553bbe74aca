"""The Selkie client library. It completes the module `selkie_ffi`, which uniffi generates."""

import asyncio
import contextlib
import ctypes
import functools
import os
import sys
import threading
from collections.abc import Awaitable, Callable
from typing import Any, cast

import selkie_ffi
from selkie_ffi import *
from selkie_ffi import HomeOptions, Message, NativeClient, PendingClient, PushResult


class Client(NativeClient):
    """One identity with its channels, outbox and received messages. The methods that are not async use only the local database."""

    @classmethod
    async def create(cls, home: str, network_file: str, options: HomeOptions | None = None) -> "Client":
        """Open the directory `home`, and first install `network_file` in it, or a corrected file of the same network."""
        return await cls._open(lambda call: call.open_home(home, network_file, False, True, options or HomeOptions()))

    @classmethod
    async def open(cls, home: str, options: HomeOptions | None = None) -> "Client":
        """Open a `home` that `create` has set up."""
        return await cls._open(lambda call: call.open_home(home, None, False, True, options or HomeOptions()))

    @classmethod
    async def open_offline(cls, home: str, may_prove: bool, options: HomeOptions | None = None) -> "Client":
        """Open an existing `home` for `handle_push`, without going online. Without `may_prove` it fits a notification extension."""
        return await cls._open(lambda call: call.open_home(home, None, True, may_prove, options or HomeOptions()))

    @classmethod
    async def _open(cls, open_home: Callable[[PendingClient], Awaitable[None]]) -> "Client":
        _start_dispatcher()
        call = PendingClient()  # type: ignore[no-untyped-call]
        try:
            await open_home(call)
            client = call.get_client()
        finally:
            # The traceback of a cancellation would otherwise keep the client running.
            del call
        client.__class__ = cls
        return cast(Client, client)

    async def receive(self, channel: str | None, handle: Callable[[Message], Awaitable[object]] | None = None) -> Message:
        """Wait for the oldest unread message and mark it as read. Cancelling the call loses nothing.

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

    async def handle_push(self, payload: bytes) -> PushResult:
        """Take the payload of a push, read the texts that it announces, and return those to show.

        It ends within 25 s, and a client that is offline stays so. After a cancellation, the next call returns the texts.
        """
        call = self.start_push()
        try:
            return await call.take_result(payload)
        except asyncio.CancelledError:
            await _run_to_completion(call.cancel)
            raise


async def _run_to_completion(start_call: Callable[[], Awaitable[None]]) -> None:
    """Await the idempotent `start_call()`, and raise a cancellation only after it has finished."""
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


def _replace_attribute(owner: object, name: str, value: object) -> None:
    """Replace a private part of the generated module. The import fails if uniffi has renamed it."""
    getattr(owner, name)
    setattr(owner, name, value)


def _write_bytes(value: bytes, buffer: Any) -> None:
    """Write any bytes-like `value`. uniffi accepts those, but takes the number of their items for their size."""
    value = bytes(value)
    buffer.write_i32(len(value))
    buffer.write(value)


async def _call_async(handle: int, poll: Any, complete: Any, free: Any, lift: Any, error_converter: object) -> Any:
    """Await a Rust future as uniffi does, and lift a result that a cancellation has left in it, whose buffer would leak."""
    has_completed = False

    def complete_future(*arguments: object) -> Any:
        nonlocal has_completed
        has_completed = True
        return complete(*arguments)

    def free_future(handle: int) -> None:
        if not has_completed:
            # This raises if the future has failed or is unfinished.
            with contextlib.suppress(Exception):
                lift(getattr(selkie_ffi, _CALL_FUNCTION)(error_converter, complete, handle))
        free(handle)

    return await _call_async_unwrapped(handle, poll, complete_future, free_future, lift, error_converter)


class _Continuation(ctypes.Structure):
    """See continuation_queue.rs, which says why the library's threads never call Python."""

    _fields_ = [("handle", ctypes.c_uint64), ("poll_code", ctypes.c_int8)]


def _dispatch_continuation(continuation: _Continuation) -> None:
    event_loop, future = _continuations.remove(continuation.handle)
    # The loop of a cancelled call can be closed by now.
    with contextlib.suppress(RuntimeError):
        event_loop.call_soon_threadsafe(_set_future_result, future, continuation.poll_code)


def _run_dispatcher() -> None:
    while True:
        _dispatch_continuation(_library.selkie_pop_continuation())


@functools.cache
def _start_dispatcher() -> None:
    """Run at the first call and not at the import, which a fork can follow."""
    threading.Thread(target=_run_dispatcher, name="selkie-dispatcher", daemon=True).start()
    os.register_at_fork(after_in_child=lambda: _replace_attribute(selkie_ffi, _CALL_FUNCTION, _reject_call_after_fork))


def _reject_call_after_fork(_error_converter: object, function: Any, *_arguments: object) -> None:
    """A child has none of the library's threads. It leaks inherited objects, whose drop would use the parent's database."""
    if "_fn_free_" not in function.__name__:
        raise RuntimeError("selkie does not work in a process that was forked after Client.create; use the spawn start method")


_CALL_FUNCTION = selkie_ffi._uniffi_rust_call_with_error.__name__
_call_async_unwrapped: Any = selkie_ffi._uniffi_rust_call_async
_library, _set_future_result = selkie_ffi._UniffiLib, selkie_ffi._uniffi_set_future_result
_library.selkie_pop_continuation.restype = _Continuation
# The library has one queue for the process, so a second import of the generated module needs the same handles.
_continuations = vars(sys).setdefault("_selkie_continuation_handles", selkie_ffi._UniffiContinuationHandleMap)
_push_continuation = selkie_ffi._UNIFFI_RUST_FUTURE_CONTINUATION_CALLBACK(("selkie_push_continuation", _library))
_replace_attribute(selkie_ffi, "_UniffiContinuationHandleMap", _continuations)
_replace_attribute(selkie_ffi, "_uniffi_continuation_callback", _push_continuation)
_replace_attribute(selkie_ffi._UniffiFfiConverterBytes, "write", staticmethod(_write_bytes))
_replace_attribute(selkie_ffi, "_uniffi_rust_call_async", _call_async)
