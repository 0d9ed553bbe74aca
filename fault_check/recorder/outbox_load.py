"""A further load, which fills the quota of members with several devices, stops and deletes messages, and mutes a chat."""

import random
import time
from functools import partial
from typing import Any

from fault_check.recorder.load import Load
from fault_check.recorder.members import PUSH_DEVICES
from fault_check.recorder.tasks import start_thread

# Per member and minute, beside those of `Load`.
MESSAGE_RATES = {"alice": 12, "bob": 12, "carol": 10, "erin": 18}
# Alice's third device restores a backup of this one, and sends what that has queued even if the original stops it.
BACKUP_SOURCE = "alice-1"
LIFETIMES_S = (0.2, 1, 3, 10, 40)
DELETION_DELAYS_S = (0, 0.1, 0.5, 3, 20)
MUTING_DEVICE = "judy-1"


class OutboxLoad:
    def __init__(self, load: Load) -> None:
        self.load, self.members, self.history = load, load.members, load.history
        self.muting_device = device = self.members.create_device(MUTING_DEVICE)
        self.members.register_device(device)
        device.call_method("join_channel", name="#push", invite_code=self.members.invites["#push"])
        device.record_chat("#push", is_writable=False)
        self.members.enable_push(MUTING_DEVICE)
        device.call_method("catch_up", timeout_s=60)
        device.suspend_app()

    def start_load(self, mute_delay_s: float) -> None:
        for member, rate in MESSAGE_RATES.items():
            self.load.start_loop(f"outbox of {member}", 60 / rate, partial(self.send_message, member))
        self.load.start_loop("deletions", 4, self.delete_received_text)
        self.load.threads.append(start_thread(self.history, self.mute_channel, mute_delay_s))

    def send_message(self, member: str, rng: random.Random) -> None:
        device = rng.choice([device for device in self.members.list_devices(member) if device.name not in PUSH_DEVICES])
        chat, form = rng.choice(device.writable_chats), rng.choice(["text", "text", "text", "silent"])
        options: dict[str, Any] = {"priority": rng.choice(["low", "normal", "normal", "high"])}
        stop_options: list[dict[str, Any]] = [
            {},
            {"lifetime_s": rng.choice(LIFETIMES_S)},
            {"replacement_key": "location"},
            {"deletion_delay_s": rng.choice(DELETION_DELAYS_S)},
        ]
        # A late rotation repeats no deleted text or expired item, and an item is in no history.
        if chat == "#rotated" or form == "silent":
            stop_options = [{}] if chat == "#rotated" and form == "silent" else stop_options[:3]
        if device.name != BACKUP_SOURCE:
            options.update(rng.choice(stop_options))
        device.send_message(chat, form, **options)

    def delete_received_text(self, rng: random.Random) -> None:
        device = rng.choice([device for device in list(self.members.devices.values()) if not device.is_suspended])
        device.run_call("delete_received_text", index=rng.randrange(20))

    def mute_channel(self, delay_s: float) -> None:
        """The device has no other chat, so it must get no more pushes."""
        time.sleep(delay_s)
        device = self.muting_device
        with device.restart_lock:
            device.call_method("set_muted", chat="#push", is_muted=True)
            self.history.record_event("muted", device=device.name, chat="#push")
            device.call_method("go_online")
            device.call_method("wait_until_push_flushed")
            device.call_method("go_offline")
            self.history.record_event("mute_announced", device=device.name)
