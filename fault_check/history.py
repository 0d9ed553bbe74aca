"""The history: a file of JSON lines, to which several processes append. README.md lists the events."""

import json
import os
import time
from pathlib import Path
from typing import Any

EPOCH_S = 60
HISTORY_FILE = "history.jsonl"

Event = dict[str, Any]


def get_true_time() -> float:
    """Return the Unix time, also in a process whose clock recorder/clock_offset.c has set."""
    return time.clock_gettime(time.CLOCK_TAI if "CLOCK_OFFSET_FILE" in os.environ else time.CLOCK_REALTIME)


class History:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def record_event(self, kind: str, **fields: Any) -> None:
        """Append an event with a single write, so that neither a kill nor another process can split it."""
        os.write(self.descriptor, (json.dumps({"kind": kind, "time": get_true_time(), **fields}) + "\n").encode())


def load_events(path: Path) -> list[Event]:
    with path.open() as lines:
        return sorted((json.loads(line) for line in lines if line.endswith("\n")), key=lambda event: event["time"])
