"""Child processes: servers, and workers that answer JSON requests."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import threading
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from fault_check.history import History
from fault_check.recorder.tasks import start_thread

CALL_TIMEOUT_S = 240
# Bounds each prover's threads, of which the default is one per core.
ENVIRONMENT = {**os.environ, "RAYON_NUM_THREADS": "2", "TOKIO_WORKER_THREADS": "2"}


class Server:
    """A restartable process. An exit that `stop_process` did not cause is recorded."""

    has_pipes = False

    def __init__(self, history: History, name: str, command: list[str], log_file: Path) -> None:
        self.history, self.name, self.command, self.log_file = history, name, command, log_file
        self.process: subprocess.Popen[bytes] | None = None

    def start_process(self) -> None:
        with self.log_file.open("a") as log:
            stdin, stdout = (subprocess.PIPE, subprocess.PIPE) if self.has_pipes else (subprocess.DEVNULL, log.fileno())
            # Linux shares the CPU among sessions, so a process's low-priority threads then compete only with its own.
            self.process = subprocess.Popen(
                self.command, stdin=stdin, stdout=stdout, stderr=log, env=ENVIRONMENT, start_new_session=True
            )
        start_thread(self.history, self.watch_process, self.process)

    def watch_process(self, process: subprocess.Popen[bytes]) -> None:
        status = process.wait()
        if process is self.process:
            self.history.record_event("crash", process=self.name, status=status)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        process, self.process = self.process, None
        if process is not None:
            process.send_signal(signal_number)
            process.wait()

    def pause_process(self) -> None:
        """Return once all threads have stopped, so that none can see a later fault."""
        self.send_signal(signal.SIGSTOP)
        if self.process is not None:
            with contextlib.suppress(ChildProcessError):
                os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def send_signal(self, signal_number: int) -> None:
        if self.process is not None:
            self.process.send_signal(signal_number)


class CallError(Exception):
    """A worker's call has failed, timed out, or ended with its process."""


class Worker(Server):
    """Takes lines `{"request": N, "method": ...}`, and answers each with `request` and `value` or `error`."""

    has_pipes = True

    def __init__(self, history: History, name: str, command: list[str], log_file: Path) -> None:
        super().__init__(history, name, command, log_file)
        self.replies: dict[int, tuple[subprocess.Popen[bytes], Future[dict[str, Any]]]] = {}
        self.request_numbers = itertools.count()
        self.write_lock = threading.Lock()

    def watch_process(self, process: subprocess.Popen[bytes]) -> None:
        assert process.stdout is not None
        for line in process.stdout:
            if line.endswith(b"\n"):
                reply = json.loads(line)
                self.replies.pop(reply["request"])[1].set_result(reply)
        super().watch_process(process)
        with self.write_lock:
            for number, (owner, future) in list(self.replies.items()):
                if owner is process:
                    del self.replies[number]
                    future.set_result({"error": "the process has ended"})

    def call_method(self, method: str, **arguments: Any) -> Any:
        future: Future[dict[str, Any]] = Future()
        with self.write_lock:
            process, number = self.process, next(self.request_numbers)
            if process is None or process.stdin is None or process.returncode is not None:
                raise CallError("the process has ended")
            self.replies[number] = (process, future)
            with contextlib.suppress(BrokenPipeError):
                process.stdin.write(json.dumps({"request": number, "method": method, **arguments}).encode() + b"\n")
                process.stdin.flush()
        try:
            reply = future.result(CALL_TIMEOUT_S)
        except TimeoutError:
            raise CallError(f"{method} on {self.name} has not returned within {CALL_TIMEOUT_S} s") from None
        if "error" in reply:
            raise CallError(reply["error"])
        return reply["value"]

    def try_method(self, method: str, **arguments: Any) -> str:
        """Return the call's error, or else its value if that is a string, or else "ok"."""
        try:
            value = self.call_method(method, **arguments)
        except CallError as error:
            return str(error)
        return value if isinstance(value, str) else "ok"
