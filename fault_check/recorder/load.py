"""The members' traffic and procedures, which run during every scenario, and the final reads."""

import random
import threading
import time
from collections.abc import Callable
from functools import partial

from fault_check.recorder.device import Device
from fault_check.recorder.members import PUSH_DEVICES, Members
from fault_check.recorder.tasks import map_concurrently, start_thread, wait_until

# Per member and minute. The rest of the quota of 20 is for files' parts and the copies for other devices.
MESSAGE_RATES = {"alice": 11, "bob": 11, "carol": 12, "dave": 14, "erin": 5, "grace": 23, "heidi": 5}
FORM_WEIGHTS = {"text": 10, "prepared": 7, "silent": 2, "cancelled": 1}
BYTE_COUNT_WEIGHTS = {100: 30, 900: 6, 3_000: 2, 15_000: 1, 60_000: 1}
FILE_BYTE_COUNTS = (20_000, 300_000, 700_000, 1_200_000)
# A member whose rate is above the quota stops after this long, so that its backlog has left by the end of any scenario.
EXCESS_DURATION_S = 480
FLUSH_TIMEOUT_S = 240
# A copy for the sender's other devices takes up to a minute.
DELIVERY_TIMEOUT_S = 70


class Load:
    def __init__(self, members: Members, seed: int) -> None:
        self.members, self.seed, self.history = members, seed, members.history
        self.start_time = 0.0
        self.stop_event = threading.Event()
        self.threads: list[threading.Thread] = []

    def start_loop(self, name: str, mean_interval_s: float, action: Callable[[random.Random], object]) -> None:
        def run_loop() -> None:
            rng = random.Random(f"{self.seed} {name}")
            while not self.stop_event.wait(rng.uniform(0, 2 * mean_interval_s)):
                action(rng)

        self.threads.append(start_thread(self.history, run_loop))

    def start_load(self, procedure_period_s: float) -> None:
        """Start the traffic, and each of the members' procedures at a seeded time within `procedure_period_s`."""
        self.history.record_event("load_start")
        self.start_time = time.time()
        for member, rate in MESSAGE_RATES.items():
            self.start_loop(member, 60 / rate, partial(self.send_message, member))
        self.start_loop("files", 40, self.send_file)
        self.start_loop("restarts", 12, lambda rng: rng.choice(list(self.members.devices.values())).restart_app())
        self.start_loop("catch-ups", 20, self.run_catch_up)
        members, rng = self.members, random.Random(f"{self.seed} procedures")
        # The procedures of one list change what the next one reads, so they run in order.
        sequences: list[list[Callable[[], object]]] = [
            [partial(members.import_device, "alice-3", True), partial(members.invite_contact, "alice-2", "dave-1")],
            [partial(members.import_device, "bob-3"), members.archive_channel, members.block_contact],
            [partial(members.request_contact, "dave-1", "carol-1")],
            [partial(map_concurrently, members.change_inbox, ["alice-1", "alice-2"])],
            [partial(members.change_inbox, "erin-2"), partial(members.invite_contact, "carol-1", "erin-2")],
            [partial(members.change_inbox, "bob-2")],
            [partial(members.change_inbox, "dave-1")],
            [partial(members.rotate_channel, "carol-1"), partial(members.rotate_channel, "bob-1")],
        ]
        for procedures in sequences:
            delays_s = [rng.uniform(10, procedure_period_s / len(procedures)) for _ in procedures]
            self.threads.append(start_thread(self.history, run_procedures, delays_s, procedures))

    def send_message(self, member: str, rng: random.Random) -> None:
        if MESSAGE_RATES[member] > 20 and time.time() > self.start_time + EXCESS_DURATION_S:
            return
        device = rng.choice([device for device in self.members.list_devices(member) if device.name not in PUSH_DEVICES])
        form = rng.choices(list(FORM_WEIGHTS), list(FORM_WEIGHTS.values()))[0]
        byte_count = rng.choices(list(BYTE_COUNT_WEIGHTS), list(BYTE_COUNT_WEIGHTS.values()))[0]
        chat = rng.choice([chat for chat in device.writable_chats if chat != "#files"])
        if form == "prepared":
            device.try_method("prepare_for", channel=chat)
            self.threads.append(start_thread(self.history, send_prepared_text, device, chat, byte_count))
        else:
            device.send_message(chat, form, byte_count)

    def send_file(self, rng: random.Random) -> None:
        device = self.members.devices[rng.choice(["alice-1", "bob-2", "carol-1"])]
        chat = rng.choice(["#files", rng.choice(device.writable_chats)])
        device.send_message(chat, "file", rng.choice(FILE_BYTE_COUNTS))

    def run_catch_up(self, rng: random.Random) -> None:
        device = self.members.devices["heidi-1"]
        with device.restart_lock:
            device.call_method("go_online")
            device.call_method("catch_up", timeout_s=20)
            # Some of its queued messages leave meanwhile, and others are cut off.
            time.sleep(rng.uniform(0, 4))
            device.call_method("go_offline")

    def stop_load(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
        self.history.record_event("load_end")

    def record_final_states(self) -> None:
        """Give the online devices time to finish without a catch-up, and then read every home."""
        devices = list(self.members.devices.values())
        resume_device(self.members.devices["heidi-1"])
        online_devices = [device for device in devices if not device.is_suspended]
        for device in online_devices:
            for chat in {"#push", "erin", "frank"}.intersection(device.writable_chats):
                device.send_message(chat)
        wait_until(lambda: all(device.call_method("is_flushed") for device in online_devices), FLUSH_TIMEOUT_S)
        time.sleep(DELIVERY_TIMEOUT_S)
        self.history.record_event("live_end")
        suspended_devices = [device for device in devices if device.is_suspended]
        map_concurrently(resume_device, suspended_devices)
        # A contact that returns learns of changed inboxes, which can make it answer and others repeat texts.
        wait_until(lambda: all(device.call_method("is_flushed") for device in devices), 60)
        map_concurrently(record_device, devices)


def run_procedures(delays_s: list[float], procedures: list[Callable[[], object]]) -> None:
    for delay_s, procedure in zip(delays_s, procedures):
        time.sleep(delay_s)
        procedure()


def send_prepared_text(device: Device, chat: str, byte_count: int) -> None:
    time.sleep(0.8)
    device.send_message(chat, "prepared", byte_count)


def resume_device(device: Device) -> None:
    device.is_suspended = False
    device.restart_app()
    device.call_method("catch_up", timeout_s=120)


def record_device(device: Device) -> None:
    device.call_method("catch_up", timeout_s=120)
    device.call_method("record_files", timeout_s=120)
    wait_until(lambda: device.call_method("count_unread") == 0, 30)
    device.call_method("record_final_state")
