"""Two members exchange messages on a live network. Arguments: a network file and a scratch directory."""

import asyncio
import contextlib
import fcntl
import gc
import glob
import inspect
import itertools
import os
import socket
import sys
import textwrap
import time
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import cast
from unittest import mock

from selkie import (
    Client,
    ContactState,
    DeviceLink,
    DownloadState,
    HomeOptions,
    Membership,
    Message,
    OutgoingFile,
    Priority,
    PushEndpoint,
    PushState,
    SelkieError,
    SendOptions,
    SendState,
    StopReason,
    derive_invite,
    extract_invite_secret,
    parse_attachment,
)


def expect_invalid(call: Callable[[], object], expected_text: str) -> None:
    """Check that call raises SelkieError.Invalid with expected_text in its message."""
    try:
        call()
    except SelkieError.Invalid as error:  # type: ignore[attr-defined]  # uniffi assigns the variants at run time
        assert expected_text in str(error), error
    else:
        raise AssertionError(f"expected an error that contains {expected_text!r}")


async def check_cancelled_receives(sender: Client, receiver: Client) -> None:
    """Cancel `receive` after each number of event loop iterations, and expect every message once."""
    expected_ids = [sender.send("friends", bytes([index])) for index in range(4)]
    await asyncio.gather(*map(sender.wait_until_settled, expected_ids))
    while receiver.get_status().unread_count < len(expected_ids):
        await asyncio.sleep(0.01)
    first_message = await receiver.peek("friends")
    assert (await receiver.peek(None)).id == first_message.id
    receiver.mark_read(first_message)

    received_ids = [first_message.id]
    iteration_counts = itertools.count(1)
    while receiver.get_status().unread_count > 0:
        task = asyncio.create_task(receiver.receive("friends"))
        for _ in range(next(iteration_counts)):
            # The library's thread finishes its part while the event loop is blocked.
            asyncio.get_running_loop().call_soon(time.sleep, 0.02)
            await asyncio.sleep(0)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            received_ids.append((await task).id)
    assert sorted(received_ids) == sorted(expected_ids)


async def check_cancelled_peeks(sender: Client, receiver: Client) -> None:
    """Expect that the result of a `peek` is lifted, which frees its buffer, although the call is cancelled after it was ready."""
    sender.send("friends", b"peeked")
    message, has_freed = await receiver.peek("friends"), False
    converter = vars(sys.modules["selkie_ffi"])["_UniffiFfiConverterTypeMessage"]
    with mock.patch.object(converter, "lift", wraps=converter.lift) as lift:
        for iteration_count in range(1, 100):
            lift.reset_mock()
            task = asyncio.create_task(receiver.peek("friends"))
            for _ in range(1 + iteration_count % 10):
                asyncio.get_running_loop().call_soon(time.sleep, 0.02)
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
            if has_freed := task.cancelled() and lift.called:
                break
    assert has_freed
    receiver.mark_read(message)


async def check_dropped_results(sender: Client, receiver: Client) -> None:
    """Cancel a `gather` with one finished and one running handler, and expect only the second message to be unread."""
    expected_ids = [sender.send("friends", bytes([index])) for index in range(2)]
    await sender.wait_until_flushed()
    assert sender.get_status().pending_count == 0
    started_ids: list[bytes] = []

    async def handle_message(message: Message) -> None:
        started_ids.append(message.id)
        if len(started_ids) == 2:
            await asyncio.Event().wait()

    calls = asyncio.gather(*(receiver.receive("friends", handle_message) for _ in range(2)))
    while len(started_ids) < 2 or receiver.get_status().unread_count > 1:
        await asyncio.sleep(0.01)
    calls.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await calls
    assert sorted(started_ids) == sorted(expected_ids) and receiver.get_status().unread_count == 1
    assert (await receiver.receive("friends", handle_message)).id == started_ids[1]


EXITING_PROGRAM = """
import asyncio, sys, threading, time
from selkie import Client

class SlowLoop(asyncio.SelectorEventLoop):
    def call_soon_threadsafe(self, *arguments, **options):
        super().call_soon_threadsafe(*arguments, **options)
        # Another thread then needs the GIL again while the interpreter finalizes.
        if threading.current_thread() is not threading.main_thread():
            time.sleep(0.2)

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

async def main(home, network_file):
    client, is_handled = await Client.create(home, network_file), asyncio.Event()

    async def handle_message(message):
        is_handled.set()

    task = asyncio.create_task(client.receive("friends", handle_message))
    await is_handled.wait()
    if sys.argv[3] == "wait":
        await task

sys.finalizer = SlowFinalizer()
with asyncio.Runner(loop_factory=SlowLoop) as runner:
    runner.run(main(*sys.argv[1:3]))
"""


async def check_program_exit(sender: Client, receiver: Client, home: str, network_file: str) -> None:
    """End a program right after its handler or its `receive` has returned, and expect status 0 and a read message."""
    outcomes = []
    for mode in ["cancel", "wait"]:
        await sender.wait_until_settled(sender.send("friends", mode.encode()))
        await receiver.wait_until_caught_up()
        program = await asyncio.create_subprocess_exec(sys.executable, "-c", EXITING_PROGRAM, home, network_file, mode)
        outcomes.append((await program.wait(), receiver.get_status().unread_count))
    assert outcomes == [(0, 0), (0, 0)], outcomes


FORKING_PROGRAM = """
import asyncio, os, sys
from selkie import Client

async def handle_message(message):
    if os.fork() == 0:
        os.read(0, 1)
    os._exit(0)

async def main():
    client = await Client.create(*sys.argv[1:3])
    if os.fork() == 0:
        try:
            client.list_channels()
        except RuntimeError as error:
            os._exit("forked" not in str(error))
        os._exit(1)
    assert os.wait()[1] == 0, "a forked child can use its parent's client"
    await client.receive("friends", handle_message)

asyncio.run(main())
"""


async def check_forked_child_keeps_no_claim(sender: Client, receiver: Client, home: str, network_file: str) -> None:
    """Expect a program's claimed message after its exit, while its forked child still runs."""
    message_id = sender.send("friends", b"forked")
    await receiver.peek("friends")
    read_end, write_end = os.pipe()
    arguments = ["-W", "ignore", "-c", FORKING_PROGRAM, home, network_file]
    program = await asyncio.create_subprocess_exec(sys.executable, *arguments, stdin=read_end)
    assert await program.wait() == 0
    assert (await asyncio.wait_for(receiver.receive("friends"), 30)).id == message_id
    os.close(write_end)


REIMPORTING_PROGRAM = """
import asyncio, sys

async def main():
    for _ in range(3):
        import selkie
        await asyncio.wait_for(selkie.Client.create(*sys.argv[1:3]), 30)
        del sys.modules["selkie"]

asyncio.run(main())
"""


async def check_second_import(home: str, network_file: str) -> None:
    """Expect asynchronous calls to return after the module was imported again."""
    program = await asyncio.create_subprocess_exec(sys.executable, "-c", REIMPORTING_PROGRAM, home, network_file)
    assert await program.wait() == 0


async def check_event_loop_stays_free(sender: Client, receiver: Client, database_path: str) -> None:
    """Make `receive` wait for a write lock that only the event loop can release."""
    await sender.wait_until_settled(sender.send("friends", b"locked"))
    await receiver.peek(None)
    program = "import sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.execute('BEGIN IMMEDIATE'); input('\\n')"
    pipe = asyncio.subprocess.PIPE
    locker = await asyncio.create_subprocess_exec(sys.executable, "-c", program, database_path, stdin=pipe, stdout=pipe)
    assert locker.stdout is not None and await locker.stdout.readline()
    task = asyncio.create_task(receiver.receive(None))
    await asyncio.sleep(0.05)
    assert not task.done()
    await locker.communicate(b"\n")
    assert (await task).payload == b"locked"


def is_locked(home: str) -> bool:
    """Return whether any client owns home."""
    with open(f"{home}/owner.lock") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


async def check_cancelled_creates(home: str, network_file: str) -> None:
    """Cancel `create` after each number of event loop iterations, and expect no client to remain."""
    for iteration_count in range(1, 10):
        task = asyncio.create_task(Client.create(home, network_file))
        for _ in range(iteration_count):
            asyncio.get_running_loop().call_soon(time.sleep, 0.05)
            await asyncio.sleep(0)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            (await task).go_offline()
    (await Client.create(home, network_file)).go_offline()
    gc.collect()
    for _ in range(100):
        await asyncio.sleep(0.2)
        if not is_locked(home):
            return
    raise AssertionError("a cancelled create has left a client running")


async def check_second_device(phone: Client, home: str, network_file: str) -> None:
    """Link another device, and expect each device to get the other's message as the member's own."""
    phone.create_channel("notes")
    laptop, link = await Client.create(home, network_file), phone.export_device_link()
    expect_invalid(lambda: laptop.import_device_link(DeviceLink(key=link.key, file=link.file[:-1])), "incomplete")
    laptop.import_device_link(link)
    expected = {(device.send("notes", b"note"), True) for device in (phone, laptop)}
    for device in (phone, laptop):
        messages = [await device.receive("notes") for _ in expected]
        assert {(message.id, message.is_own) for message in messages} == expected
    laptop.go_offline()


async def check_contacts(alice: Client, bob: Client) -> None:
    """Check a direct chat that begins with an invite, and one that begins with a request."""
    code = alice.invite_contact("bob")
    expect_invalid(lambda: alice.accept_contact("me", code), "itself")
    early_id = alice.send("bob", b"early")
    bob.accept_contact("alice", code)
    message = await bob.receive("alice")
    assert (message.id, message.channel, message.is_own) == (early_id, "alice", False)
    assert [(contact.name, contact.state) for contact in alice.list_contacts()] == [("bob", ContactState.ACTIVE)]
    alice.block_contact("bob")
    expect_invalid(lambda: alice.send("bob", b""), "blocked")
    alice.remove_contact("bob")
    alice.change_inbox()

    await bob.wait_until_settled(bob.request_contact("alice again", alice.publish_address(), b"sorry"))
    await alice.wait_until_caught_up()
    [request] = alice.list_contact_requests()
    alice.accept_contact_request(request.id, "bob")
    assert request.text == (await alice.receive("bob")).payload == b"sorry"
    alice.withdraw_address()
    assert alice.get_published_address() is None


async def check_push(sender: Client, receiver: Client, home: str) -> None:
    """Register at the devnet's gateway, go offline, and show a text from a second client that computes no proof."""
    bodies: asyncio.Queue[bytes] = asyncio.Queue()

    async def take_push(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        header = (await reader.readuntil(b"\r\n\r\n")).lower()
        bodies.put_nowait(await reader.readexactly(int(header.split(b"content-length:")[1].split()[0])))
        writer.write(b"HTTP/1.1 201 Created\r\nconnection: close\r\ncontent-length: 0\r\n\r\n")
        writer.close()

    async with await asyncio.start_server(take_push, "127.0.0.1", 0) as server:
        endpoint = cast(PushEndpoint, PushEndpoint.WEB_PUSH(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"))
        assert await receiver.enable_push("devnet", endpoint) == PushState.TESTING
        await receiver.handle_push(await bodies.get())
        await receiver.wait_until_push_flushed()
        receiver.go_offline()
        sender.send("friends", b"wake up")
        extension, body = await Client.open_offline(home, may_prove=False), await bodies.get()
        # The library finishes the call while the event loop is blocked, and the cancellation then drops its result.
        task = asyncio.create_task(extension.handle_push(body))
        asyncio.get_running_loop().call_soon(time.sleep, 2)
        await asyncio.sleep(0)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        result = await extension.handle_push(body)
        assert result.is_complete and [message.payload for message in result.messages] == [b"wake up"]
        assert (await receiver.handle_push(body)).messages == []
        receiver.set_muted("friends", True)
        assert receiver.get_push_status().muted_chats == ["friends"]
        await receiver.disable_push()
        assert receiver.get_push_status().state == PushState.DISABLED


async def check_attachment(sender: Client, receiver: Client, directory: Path) -> None:
    """Send a file with a preview, and expect the same bytes in the receiver's directory."""
    source, content = directory / "photo.jpg", os.urandom(200_000)
    source.write_bytes(content)
    file = OutgoingFile(path=str(source), media_type="image/jpeg", caption="beach", thumbnail=b"small")
    message_id = sender.send_file("friends", file)
    assert [upload.id for upload in sender.list_uploads()] == [message_id]
    await sender.wait_for_upload(message_id)
    attachment = parse_attachment((await receiver.receive("friends")).payload)
    assert attachment is not None and parse_attachment(b"text") is None
    assert (attachment.file_name, attachment.caption, attachment.thumbnail) == ("photo.jpg", "beach", b"small")
    download_id = receiver.start_download(attachment, str(directory / "saved"))
    assert Path(await receiver.wait_for_download(download_id)).read_bytes() == content
    assert isinstance(receiver.get_download(download_id).state, DownloadState.SAVED)
    assert sender.get_upload(message_id).transferred_bytes == len(content)
    assert sender.cancel_message(sender.send_file("friends", file)) and not sender.list_uploads()
    expect_invalid(lambda: sender.send_file("friends", OutgoingFile(path=str(source), media_type="")), "media_type")


async def check_outbox(directory: str, network_file: str) -> None:
    """Replace, cancel and expire texts, send a receipt, and rotate and archive the channel."""
    alice, bob = [await Client.create(f"{directory}/{name}", network_file) for name in ["alice", "bob"]]
    await asyncio.gather(alice.register(None), bob.register(None))
    bob.join_channel("team", alice.create_channel("team"))
    alice.go_offline()
    options = SendOptions(priority=Priority.HIGH, lifetime=timedelta(minutes=5), replacement_key="location")
    ids = [alice.send_with("team", payload, options) for payload in [b"old", b"new"]]
    ids += [alice.send("team", b"regretted"), alice.send_with("team", b"late", SendOptions(lifetime=timedelta(0)))]
    assert alice.cancel_message(ids[2])
    alice.go_online()
    message = await bob.receive("team")
    assert [alice.get_stop_reason(message_id) for message_id in ids] == [StopReason.REPLACED, None, StopReason.CANCELLED, StopReason.EXPIRED]
    entry = alice.list_history("team", 9)[0]
    assert (message.sort_key, message.time, message.is_backdated) == (entry.sort_key, entry.time, False)

    receipt_id = bob.send_silent("team", message.id, SendOptions())
    [item] = await alice.peek_silent_items("team", 9)
    assert (item.id, item.payload, item.is_own) == (receipt_id, ids[1], False)
    alice.mark_items_read([item])
    assert alice.list_silent_items(None, 9) == []

    bob.apply_rotation("team", alice.rotate_channel("team"))
    assert bob.get_invite("team") == alice.get_invite("team")
    expect_invalid(lambda: bob.apply_derived_rotation("team", bytes(32), 2**40), "first_epoch")
    bob.archive_channel("team")
    assert (bob.list_archived_channels(), len(bob.list_history("team", 9))) == (["team"], 1)


async def check_derived_channel(sender: Client, receiver: Client) -> None:
    """Run the recipe of docs/client.md, and then delete its message."""
    secret = os.urandom(32)
    invite = derive_invite(secret, datetime.now(UTC))  # 32 bytes that both sides know
    receiver.join_channel("derived", invite)
    changes = receiver.watch_changes()
    sender.send_to(invite, b"hello")  # without joining
    while not (entries := receiver.list_history("derived", 50)):
        await changes.wait_for_change()
    receiver.mark_entries_read("derived", entries)

    recipe = inspect.getsource(check_derived_channel).split("urandom(32)\n")[1].split("\n\n")[0]
    assert textwrap.dedent(recipe) in (Path(__file__).parents[3] / "docs/client.md").read_text()
    assert extract_invite_secret(receiver.get_invite("derived")) == secret
    assert receiver.delete_message("derived", entries[0].id) and receiver.list_history("derived", 50) == []
    receiver.set_history_retention(timedelta(days=7))
    assert receiver.get_history_retention() == timedelta(days=7)
    expect_invalid(lambda: derive_invite(bytes(31)), "")


async def check_cancelled_waits(client: Client, home: str) -> None:
    """Give the home a proxy that refuses connections, and cancel each call that then waits."""
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        proxy = f"socks5://127.0.0.1:{unused_socket.getsockname()[1]}"
        await Client.open(home, HomeOptions(proxy=proxy))
        while "SOCKS5 proxy" not in (client.get_dial_error() or ""):
            await asyncio.sleep(0.05)
        [_, message_id] = [client.send("friends", b"") for _ in range(2)]
        waits: list[Awaitable[object]] = [
            client.wait_until_connected(),
            client.wait_until_resumed(),
            client.wait_until_caught_up(),
            client.wait_until_flushed(),
            client.wait_until_answered(message_id),
            client.wait_until_settled(message_id),
            client.wait_for_earlier_messages(message_id),
            client.peek_silent_items(None, 1),
            client.refresh_membership(),
        ]
        results = await asyncio.gather(*(asyncio.wait_for(wait, 1) for wait in waits), return_exceptions=True)
    assert all(isinstance(result, TimeoutError) for result in results), results
    assert (client.get_proxy(), client.count_pending(message_id)) == (proxy, 1)
    client.set_proxy(None)
    await client.wait_until_connected()


async def check_encrypted_home(home: str, network_file: str) -> None:
    """Convert a plain home, and expect it to open only with its key."""
    (await Client.create(home, network_file)).create_channel("private name")
    options = HomeOptions(key=os.urandom(32))
    assert (await Client.open(home, options)).list_channels() == ["private name"]
    results = await asyncio.gather(Client.open(home), Client.open(home, HomeOptions(key=bytes(32))), return_exceptions=True)
    assert all(isinstance(result, SelkieError.WrongKey) for result in results), results  # type: ignore[attr-defined]
    assert (await Client.open_offline(home, False, options)).list_channels() == ["private name"]


async def exchange_messages(network_file: str, directory: str) -> None:
    """Deliver one message live and one to a phone that was offline."""
    sender = await Client.create(f"{directory}/sender", network_file)
    receiver = await Client.create(f"{directory}/receiver", network_file)
    await check_encrypted_home(f"{directory}/encrypted", network_file)
    await asyncio.gather(sender.register(None), receiver.register(None))
    assert isinstance(sender.get_status().membership, Membership.ACTIVE)
    receiver.join_channel("friends", f" {sender.create_channel('friends')}\n")

    sender.prepare()
    message_id = sender.send("friends", "grüß dich\0".encode())
    assert isinstance(await sender.wait_until_settled(message_id), SendState.ACCEPTED)
    message = await receiver.receive(None)
    assert (message.id, message.payload.decode(), message.is_own) == (message_id, "grüß dich\0", False)

    assert await receiver.handle_alarm() is not None
    receiver.go_offline()
    assert receiver.get_next_deadline() is None
    await sender.wait_until_settled(sender.send("friends", bytes(65536)))
    receiver.go_online()
    await receiver.wait_until_caught_up()
    assert receiver.get_status().unread_count == 1
    assert (await receiver.receive("friends")).payload == bytes(65536)
    [_, newest_entry] = receiver.list_history("friends", 10)
    assert newest_entry.cursor is not None
    assert [entry.id for entry in receiver.list_history_before("friends", newest_entry.cursor, 10)] == [message_id]
    assert receiver.list_expired(None) == []
    assert receiver.list_lost(None) == []
    assert receiver.list_unknown(None) == []
    assert receiver.get_rebuild_report() is None

    await check_cancelled_receives(sender, receiver)
    await check_cancelled_peeks(sender, receiver)
    await check_dropped_results(sender, receiver)
    await check_event_loop_stays_free(sender, receiver, glob.glob(f"{directory}/receiver/home-*.sqlite")[0])
    await check_program_exit(sender, receiver, f"{directory}/receiver", network_file)
    await check_forked_child_keeps_no_claim(sender, receiver, f"{directory}/receiver", network_file)
    await check_second_import(f"{directory}/reimported", network_file)
    await check_cancelled_creates(f"{directory}/cancelled", network_file)
    await check_second_device(receiver, f"{directory}/laptop", network_file)
    await check_attachment(sender, receiver, Path(directory))
    await check_outbox(directory, network_file)
    await check_contacts(sender, receiver)
    await check_derived_channel(receiver, sender)
    await check_push(sender, receiver, f"{directory}/receiver")
    await check_cancelled_waits(sender, f"{directory}/sender")

    expect_invalid(lambda: sender.send("friends", bytes(65537)), "payload_too_large")
    wide_view = cast(bytes, memoryview(bytearray(65540)).cast("I"))
    expect_invalid(lambda: sender.send("friends", wide_view), "payload_too_large")
    expect_invalid(lambda: sender.join_channel("other", "selkie-invite1-abc"), "checksum")


if __name__ == "__main__":
    asyncio.run(exchange_messages(sys.argv[1], sys.argv[2]))
