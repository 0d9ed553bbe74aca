"""Reads the relays' files, by the format in docs/relay.md, and records which messages they hold."""

import struct
import threading
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

from fault_check.recorder.network import PHONE_HOSTS, Network
from fault_check.recorder.payloads import MARKER

FILE_HEADER_BYTES = 36
PADDING_FLAG = 1 << 31
# A message's record starts with a version, a tag prefix of 8 bytes and an id of 16.
RECORD_HEADER_BYTES = 25


def read_records(segment_file: Path) -> Iterator[bytes]:
    """Yield the records of a segment of version 2, up to the first whose checksum is wrong."""
    try:
        data = segment_file.read_bytes()
    except FileNotFoundError:
        return
    salt, offset = int.from_bytes(data[8:12], "little"), FILE_HEADER_BYTES
    while offset + 8 <= len(data):
        length, checksum = struct.unpack_from("<II", data, offset)
        record = data[offset + 8 : offset + 8 + length] if length < PADDING_FLAG else b""
        if zlib.crc32(struct.pack("<QI", offset, length) + record, salt) != checksum:
            return
        if record:
            yield record
        offset += 8 + length % PADDING_FLAG


def parse_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while data[offset] & 0x80:
        value, shift, offset = value | (data[offset] & 0x7F) << shift, shift + 7, offset + 1
    return value | data[offset] << shift, offset + 1


def parse_bytes_fields(data: bytes) -> dict[int, bytes]:
    """Return the length-delimited fields of a Protobuf message whose other fields are varints."""
    fields, offset = {}, 0
    while offset < len(data):
        key, offset = parse_varint(data, offset)
        value, offset = parse_varint(data, offset)
        if key & 7 == 2:
            fields[key >> 3], offset = data[offset : offset + value], offset + value
    return fields


class DiskScanner:
    def __init__(self, network: Network) -> None:
        self.network = network
        self.decrypter = network.start_raw_member("decrypter")
        self.invites: list[str] = []
        self.lock = threading.RLock()
        self.file_versions: dict[Path, tuple[int, int]] = {}
        self.described_ids: set[str] = set()
        self.reported_copies: set[tuple[str, str]] = set()

    def scan_disks(self, is_complete: bool = False) -> None:
        """Record the copies that no earlier scan has found, or with `is_complete` all that the roster's relays hold now."""
        with self.lock:
            start_time = time.time()
            holders: dict[str, list[str]] = {}
            if is_complete:
                self.file_versions.clear()
                self.reported_copies.clear()
            for relay in self.network.relays + ([] if is_complete else self.network.spares):
                for message_id in self.read_changed_files(relay):
                    if (message_id, relay) not in self.reported_copies:
                        self.reported_copies.add((message_id, relay))
                        holders.setdefault(message_id, []).append(relay)
            fields = {"start_time": start_time, "is_complete": is_complete, "holders": holders}
            self.network.history.record_event("disk_scan", **fields)

    def read_changed_files(self, relay: str) -> Iterator[str]:
        for segment_file in (self.network.directory / relay / "data").glob("messages-*.seg"):
            try:
                status = segment_file.stat()
            except FileNotFoundError:
                continue
            version = (status.st_size, status.st_mtime_ns)
            if self.file_versions.get(segment_file) != version:
                self.file_versions[segment_file] = version
                epoch = int(segment_file.stem.removeprefix("messages-"))
                yield from (self.describe_record(epoch, record) for record in read_records(segment_file))

    def describe_record(self, epoch: int, record: bytes) -> str:
        """Return the message id of `record`, and record its envelope when it is first seen."""
        message_id = record[9:RECORD_HEADER_BYTES].hex()
        if message_id not in self.described_ids:
            self.described_ids.add(message_id)
            envelope = parse_bytes_fields(parse_bytes_fields(record[RECORD_HEADER_BYTES:])[1])
            tag, payload, nullifier = (envelope[number].hex() for number in (2, 3, 4))
            uid = self.decrypter.call_method("decrypt", invites=self.invites, epoch=epoch, payload=payload)
            fields = {"epoch": epoch, "tag": tag, "nullifier": nullifier, "nonce": payload[:48], "uid": uid}
            self.network.history.record_event("stored", message_id=message_id, **fields)
        return message_id

    def search_private_values(self) -> None:
        """Record which files of relays hold a plaintext or a phone's address."""
        patterns = [MARKER, *(self.network.hosts.addresses[host].encode() for host in PHONE_HOSTS)]
        for relay in self.network.relays + self.network.spares:
            paths = [self.network.directory / f"{relay}.log", *(self.network.directory / relay).glob("data*/*")]
            contents = {str(path): path.read_bytes() for path in paths if path.is_file()}
            matches = [
                [path, pattern.decode()] for path, data in contents.items() for pattern in patterns if pattern in data
            ]
            self.network.history.record_event("file_search", relay=relay, file_count=len(contents), matches=matches)
