"""A chat app on the Python bindings, which records what it sends and receives. `Device` runs it as a worker.

A request names a method of `App`, or else of the client.
"""

import asyncio
import contextlib
import inspect
import json
import os
import re
import sys
from collections.abc import Coroutine
from datetime import timedelta
from enum import Enum
from pathlib import Path
from typing import Any

import selkie

from fault_check.history import History, get_true_time, load_events
from fault_check.recorder.device import ENCRYPTED_DEVICE_SUFFIX
from fault_check.recorder.payloads import build_payload, compute_digest, parse_key

HISTORY_LIMIT = 100_000
# A quarter of the texts stay unread for this long after their delivery, so that kills and other events fall in between.
HANDLING_DURATION_S = 0.5
# The app reads a longer backlog without that delay.
MAX_SLOW_BACKLOG = 20


def get_variant_name(value: object) -> str:
    """Return the name of an enum's variant. One of an enum with fields is the last word of its class's name."""
    name: str = value.name if isinstance(value, Enum) else re.findall("[A-Z][a-z]*", type(value).__name__)[-1]
    return name.lower()


def find_key(payload: bytes) -> str:
    attachment = selkie.parse_attachment(payload)
    return parse_key(payload) if attachment is None else attachment.caption


class App:
    def __init__(self, history: History, device: str, directory: Path, client: selkie.Client) -> None:
        self.history, self.device, self.directory, self.client = history, device, directory, client
        self.tasks: set[asyncio.Task[None]] = set()

    def record_event(self, kind: str, **fields: Any) -> None:
        self.history.record_event(kind, device=self.device, pid=os.getpid(), **fields)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        async def run_task() -> None:
            try:
                await coroutine
            except Exception as error:
                self.record_event("app_error", task=coroutine.__qualname__, error=repr(error))

        task = asyncio.create_task(run_task())
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def answer_request(self, request: int, method: str, **arguments: Any) -> None:
        try:
            value = getattr(self if hasattr(self, method) else self.client, method)(**arguments)
            reply = {"value": await value if inspect.isawaitable(value) else value}
        except Exception as error:
            reply = {"error": f"{method} on {self.device}: {error!r}"}
        print(json.dumps({"request": request, **reply}, default=get_variant_name), flush=True)

    def start_reading(self) -> None:
        self.start_task(self.read_messages())
        self.start_task(self.read_silent_items())
        for _, entry in self.list_entries():
            if entry.send_state is not None and get_variant_name(entry.send_state) == "pending":
                self.start_task(self.watch_message(find_key(entry.payload), entry.id))

    async def read_messages(self) -> None:
        while True:
            message = await self.client.peek(None)
            key, attachment = find_key(message.payload), selkie.parse_attachment(message.payload)
            digest = None if attachment else compute_digest(message.payload)
            fields = {"chat": message.channel, "epoch": message.epoch, "is_own": message.is_own, "digest": digest}
            self.record_event("delivery", key=key, uid=message.id.hex(), sort_key=message.sort_key, **fields)
            if attachment:
                self.start_download(attachment)
            if message.id[0] % 4 == 0 and self.client.get_status().unread_count < MAX_SLOW_BACKLOG:
                await asyncio.sleep(HANDLING_DURATION_S)
            self.client.mark_read(message)
            self.record_event("marked_read", key=key)

    async def read_silent_items(self) -> None:
        while True:
            item = (await self.client.peek_silent_items(None, 1))[0]
            key = parse_key(item.payload)
            fields = {"chat": item.channel, "is_own": item.is_own, "digest": compute_digest(item.payload)}
            self.record_event("delivery", key=key, uid=item.id.hex(), **fields)
            self.client.mark_items_read([item])
            self.record_event("marked_read", key=key)

    def send_message(self, key: str, chat: str, form: str, byte_count: int, **options: Any) -> None:
        """Send a "text", "prepared" text, "cancelled" text, "silent" item or "file".

        The `options` are `priority`, `lifetime_s`, `replacement_key` and `deletion_delay_s`.
        """
        payload = build_payload(key, byte_count)
        fields = {"chat": chat, "form": form, "byte_count": byte_count, "digest": compute_digest(payload)}
        self.record_event("send", key=key, **fields, **options)
        send_options = selkie.SendOptions(
            priority=selkie.Priority[options["priority"].upper()] if "priority" in options else None,
            lifetime=timedelta(seconds=options["lifetime_s"]) if "lifetime_s" in options else None,
            replacement_key=options.get("replacement_key"),
        )
        try:
            if form == "file":
                (self.directory / key).write_bytes(payload)
                uid = self.client.send_file(chat, selkie.OutgoingFile(path=str(self.directory / key), caption=key))
            elif form == "silent":
                uid = self.client.send_silent(chat, payload, send_options)
            elif options:
                uid = self.client.send_with(chat, payload, send_options)
            else:
                uid = self.client.send(chat, payload)
        except Exception as error:
            self.record_event("app_error", task=f"send {key} to {chat}", error=repr(error))
            return
        self.record_event("queued", key=key, uid=uid.hex())
        if form == "cancelled" and self.client.cancel_message(uid):
            self.record_event("cancelled", key=key)
        elif form != "silent" or options:
            self.start_task(self.watch_message(key, uid, form == "file"))
        if "deletion_delay_s" in options:
            self.start_task(self.delete_text(key, chat, uid, options["deletion_delay_s"]))

    async def delete_text(self, key: str, chat: str, uid: bytes, delay_s: float = 0) -> None:
        await asyncio.sleep(delay_s)
        self.record_event("deletion_start", key=key)
        self.record_event("deleted", key=key, is_found=self.client.delete_message(chat, uid))

    async def delete_received_text(self, index: int) -> None:
        """Delete a text of another member, read or unread. With an `index` of 0, it is the newest."""
        entries = sorted(self.list_entries(), key=lambda pair: pair[1].sort_key, reverse=True)
        texts = [
            pair for pair in entries if pair[1].send_state is None and not selkie.parse_attachment(pair[1].payload)
        ]
        for chat, entry in texts[index : index + 1]:
            await self.delete_text(parse_key(entry.payload), chat, entry.id)

    async def watch_message(self, key: str, uid: bytes, is_file: bool = False) -> None:
        if is_file:
            await self.client.wait_for_upload(uid)
        state = await self.client.wait_until_settled(uid)
        self.record_event("settled", key=key, state=get_variant_name(state), epoch=getattr(state, "epoch", None))

    def list_entries(self) -> list[tuple[str, selkie.HistoryEntry]]:
        chats = self.client.list_channels() + [contact.name for contact in self.client.list_contacts()]
        return [(chat, entry) for chat in chats for entry in self.client.list_history(chat, HISTORY_LIMIT)]

    async def catch_up(self, timeout_s: float) -> str:
        start_time, result = get_true_time(), "timeout"
        archived_chats = self.client.list_archived_channels()
        with contextlib.suppress(TimeoutError):
            result = get_variant_name(await asyncio.wait_for(self.client.wait_until_caught_up(), timeout_s))
        keys = [find_key(entry.payload) for _, entry in self.list_entries()]
        archived_chats += self.client.list_archived_channels()
        self.record_event("catch_up", start_time=start_time, result=result, keys=keys, archived_chats=archived_chats)
        return result

    async def register_push(self, gateway_name: str, url: str) -> None:
        endpoint: Any = selkie.PushEndpoint.WEB_PUSH(url=url)
        await self.client.enable_push(gateway_name, endpoint)

    def get_push_state(self) -> str:
        return get_variant_name(self.client.get_push_status().state)

    async def receive_push(self, payload: str) -> None:
        result = await self.client.handle_push(bytes.fromhex(payload))
        keys = [find_key(message.payload) for message in result.messages]
        self.record_event("push_result", keys=keys, is_complete=result.is_complete)

    def accept_first_request(self, name: str) -> bool:
        requests = self.client.list_contact_requests()
        if requests:
            self.client.accept_contact_request(requests[0].id, name)
        return bool(requests)

    def send_request(self, key: str, name: str, address: str) -> None:
        payload = build_payload(key, 100)
        self.record_event("send", key=key, chat=name, form="request", digest=compute_digest(payload))
        self.client.request_contact(name, address, payload)

    def list_contact_names(self, states: list[str]) -> list[str]:
        return [contact.name for contact in self.client.list_contacts() if get_variant_name(contact.state) in states]

    def is_flushed(self) -> bool:
        has_uploads = any(
            get_variant_name(upload.state) in ("pending", "deferred") for upload in self.client.list_uploads()
        )
        return not (self.client.get_status().pending_count or has_uploads or self.client.has_unsent_changes())

    def count_unread(self) -> int:
        return self.client.get_status().unread_count + len(self.client.list_silent_items(None, 1))

    def start_download(self, attachment: selkie.Attachment) -> int:
        download = self.client.find_download(attachment, str(self.directory))
        return self.client.start_download(attachment, str(self.directory)) if download is None else download.id

    async def record_files(self, timeout_s: float) -> None:
        async def record_file(attachment: selkie.Attachment) -> None:
            try:
                path = await asyncio.wait_for(self.client.wait_for_download(self.start_download(attachment)), timeout_s)
                self.record_event("download", key=attachment.caption, digest=compute_digest(Path(path).read_bytes()))
            except Exception as error:
                self.record_event("download", key=attachment.caption, error=repr(error))

        attachments = (selkie.parse_attachment(entry.payload) for _, entry in self.list_entries())
        await asyncio.gather(*(record_file(attachment) for attachment in attachments if attachment))

    def record_send_states(self) -> None:
        """Silent items and stopped texts are not in the history of a chat, so the ids come from the recorded events."""
        for event in load_events(self.history.path):
            if event["kind"] == "queued" and event["device"] == self.device and event["uid"]:
                uid = bytes.fromhex(event["uid"])
                state, reason = get_variant_name(self.client.get_send_state(uid)), self.client.get_stop_reason(uid)
                stop_reason = None if reason is None else get_variant_name(reason)
                self.record_event("send_state", key=event["key"], state=state, stop_reason=stop_reason)

    async def record_final_state(self) -> None:
        self.record_send_states()
        entries = [
            [chat, find_key(entry.payload), entry.sort_key, entry.send_state and get_variant_name(entry.send_state)]
            for chat, entry in self.list_entries()
        ]
        status = self.client.get_status()
        missing_epoch_count = status.lost_epoch_count + status.expired_epoch_count + status.unknown_epoch_count
        is_rebuilt = self.client.get_rebuild_report() is not None
        contacts = {contact.name: get_variant_name(contact.state) for contact in self.client.list_contacts()}
        fields = {"contacts": contacts, "missing_epoch_count": missing_epoch_count, "is_rebuilt": is_rebuilt}
        self.record_event("final_state", entries=entries, **fields)
        start_time = get_true_time()
        state = get_variant_name(await self.client.refresh_membership())
        self.record_event("membership", start_time=start_time, state=state, is_final=True)


async def run_app(history_file: str, device: str, home: str, network_file: str, mode: str) -> None:
    # Second devices have an encrypted home, and Frank's wake-ups may not prove, like those of a notification extension.
    options = selkie.HomeOptions(key=bytes(range(32)) if device.endswith(ENCRYPTED_DEVICE_SUFFIX) else None)
    if mode == "offline":
        client = await selkie.Client.open_offline(home, device != "frank-1", options)
    else:
        client = await selkie.Client.create(home, network_file, options)
    file_directory = Path(f"{home}-files")
    file_directory.mkdir(exist_ok=True)
    app = App(History(Path(history_file)), device, file_directory, client)
    reader = asyncio.StreamReader(limit=1 << 24)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    while line := await reader.readline():
        app.start_task(app.answer_request(**json.loads(line)))


if __name__ == "__main__":
    asyncio.run(run_app(*sys.argv[1:]))
