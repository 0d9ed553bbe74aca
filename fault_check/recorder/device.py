"""One home, and the process of `app.py` that has it open."""

import itertools
import sys
import threading
from typing import Any

from fault_check.recorder.network import Network
from fault_check.recorder.processes import Worker
from fault_check.recorder.volumes import create_volume, remount_volume, shut_down_volume

ENCRYPTED_DEVICE_SUFFIX = "-2"


class Device(Worker):
    """Its name is its member's, a hyphen and a number. A contact has its member's name in every home."""

    def __init__(self, network: Network, name: str, host: str) -> None:
        self.network, self.host, self.member = network, host, name.split("-")[0]
        self.home = network.directory / "homes" / name
        self.home.parent.mkdir(exist_ok=True)
        if network.layout.has_volumes:
            create_volume(self.home)
        self.key_numbers = itertools.count()
        # Held by a call that a restart must not interrupt.
        self.restart_lock = threading.RLock()
        # A suspended device reads nothing, because only its pushes show what it was woken for.
        self.is_suspended = False
        self.writable_chats: list[str] = []
        super().__init__(network.history, name, [], self.home.with_suffix(".log"))
        self.history.record_event("device", device=name, member=self.member, host=host)

    def start_app(self) -> None:
        mode = "offline" if self.is_suspended else "online"
        arguments = (self.history.path, self.name, self.home, self.network.network_file, mode)
        self.command = self.network.build_process_command(
            self.name, self.host, sys.executable, "-m", "fault_check.recorder.app", *arguments
        )
        self.start_process()

    def start_reading(self) -> None:
        self.run_call("start_reading")

    def restart_app(self, loses_power: bool = False) -> None:
        with self.restart_lock:
            if loses_power:
                self.pause_process()
                shut_down_volume(self.home)
            self.stop_process()
            self.history.record_event("app_killed", device=self.name, loses_power=loses_power)
            if loses_power:
                remount_volume(self.home)
            self.start_app()
            if not self.is_suspended:
                self.start_reading()

    def suspend_app(self) -> None:
        with self.restart_lock:
            self.call_method("go_offline")
            self.is_suspended = True
            self.history.record_event("suspended", device=self.name)

    def run_call(self, method: str, **arguments: Any) -> Any:
        with self.restart_lock:
            return self.call_method(method, **arguments)

    def create_key(self) -> str:
        return f"{self.name}.{next(self.key_numbers)}"

    def send_message(self, chat: str, form: str = "text", byte_count: int = 100, **options: Any) -> None:
        """A restart can interrupt this call."""
        self.try_method("send_message", key=self.create_key(), chat=chat, form=form, byte_count=byte_count, **options)

    def record_chat(self, chat: str, is_writable: bool = True) -> None:
        """Record that this device must receive the messages that are sent to `chat` from now on."""
        self.history.record_event("chat_joined", device=self.name, chat=chat)
        if is_writable and chat not in self.writable_chats:
            self.writable_chats.append(chat)
