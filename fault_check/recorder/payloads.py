"""Payloads that name their key, so that a receiver can record which send each belongs to."""

import hashlib

MARKER = b"fault-check-plaintext"


def build_payload(key: str, byte_count: int) -> bytes:
    """Return an ASCII payload of `byte_count` bytes, or of as many more as `key` and the marker need."""
    header = key.encode() + b" " + MARKER + b" "
    return header + hashlib.shake_128(header).hexdigest(byte_count).encode()[: max(0, byte_count - len(header))]


def parse_key(payload: bytes) -> str:
    return payload[:64].split(b" ")[0].decode(errors="replace")


def compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]
