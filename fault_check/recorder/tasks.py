"""Threads and waits."""

import threading
import time
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from fault_check.history import EPOCH_S, History

Item = TypeVar("Item")
Value = TypeVar("Value")


def start_thread(history: History, function: Callable[..., object], *arguments: Any) -> threading.Thread:
    """Run `function` in the background. Its exception becomes an event, which fails the check."""

    def run_function() -> None:
        try:
            function(*arguments)
        except Exception:
            history.record_event("recorder_error", detail=traceback.format_exc())

    thread = threading.Thread(target=run_function, daemon=True)
    thread.start()
    return thread


def map_concurrently(function: Callable[[Item], Value], items: Iterable[Item]) -> list[Value]:
    with ThreadPoolExecutor(32) as executor:
        return list(executor.map(function, items))


def wait_until(condition: Callable[[], object], timeout_s: float, interval_s: float = 1) -> bool:
    """Return whether `condition` became true within `timeout_s`."""
    deadline = time.time() + timeout_s
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(interval_s)
    return True


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def get_epoch(unix_time: float) -> int:
    return int(unix_time // EPOCH_S)
