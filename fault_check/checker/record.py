"""A history, indexed, and what follows from it: who must get each message, and when each host was disturbed."""

import math
from collections import defaultdict
from dataclasses import dataclass

from fault_check.history import EPOCH_S, Event

# A message that a fanout withholds arrives up to 70 s after its epoch.
MAX_DELIVERY_DELAY_S = EPOCH_S + 70
SEND_OPTIONS = ("priority", "lifetime_s", "replacement_key", "deletion_delay_s")


@dataclass(frozen=True)
class Fault:
    kind: str
    targets: frozenset[str]
    start_time: float
    end_time: float


@dataclass(frozen=True)
class Receiver:
    device: str
    # The chat's name on that device.
    chat: str


def is_channel(chat: str) -> bool:
    return chat.startswith("#")


class Record:
    def __init__(self, events: list[Event]) -> None:
        self.start_time: float = events[0]["time"]
        self.events: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.members: dict[str, str] = {event["device"]: event["member"] for event in self.events["device"]}
        self.sends: dict[str, Event] = {event["key"]: event for event in self.events["send"]}
        self.cancelled_keys = {event["key"] for event in self.events["cancelled"]}
        self.queued_keys = {event["key"] for event in self.events["queued"]}
        self.deliveries: dict[tuple[str, str], list[Event]] = defaultdict(list)
        for event in self.events["delivery"]:
            self.deliveries[event["device"], event["key"]].append(event)
        self.uids: dict[str, str] = {
            event["key"]: event["uid"]
            for kind in ("send", "queued", "delivery")
            for event in self.events[kind]
            if event.get("uid")
        }
        self.acceptance_times = self.collect_acceptance_times()
        self.additions = {event["device"]: event for event in self.events["device_added"]}
        self.join_times = {
            (event["device"], event["chat"]): event["time"] for event in reversed(self.events["chat_joined"])
        }
        self.chat_end_times: dict[tuple[str, str], float] = {
            (event["member"], event["chat"]): event["time"] for event in reversed(self.events["chat_ending"])
        }
        self.deletion_times = {
            (event["device"], event["key"]): event["time"] for event in reversed(self.events["deletion_start"])
        }
        self.stop_reasons: dict[str, str] = {
            event["key"]: event["stop_reason"] for event in self.events["send_state"] if event["stop_reason"]
        }
        end_times = {event["number"]: event["time"] for event in self.events["fault_end"]}
        self.faults = [
            Fault(event["fault"], frozenset(event["targets"]), event["time"], end_times.get(event["number"], math.inf))
            for event in self.events["fault_start"]
        ]

    def collect_acceptance_times(self) -> dict[str, float]:
        """Return when each sender was first seen to have the answer `accepted`."""
        states = self.events["settled"] + self.events["send_state"]
        answers = [(event["time"], event["key"]) for event in states if event["state"] == "accepted"]
        answers += [(event["time"], event["key"]) for event in self.events["publish"] if event["result"] == "ok"]
        for event in self.events["final_state"]:
            answers += [(event["time"], key) for _, key, _, state in event["entries"] if state == "accepted"]
        return {key: time for time, key in sorted(answers, reverse=True)}

    def format_time(self, time: float) -> str:
        return f"second {time - self.start_time:.1f}"

    def describe_send(self, key: str) -> str:
        send = self.sends[key]
        options = "".join(f", {name} {send[name]}" for name in SEND_OPTIONS if name in send)
        return f"{key} ({send['form']} to {send['chat']} at {self.format_time(send['time'])}{options})"

    def list_due_keys(self) -> list[str]:
        """Return the messages that must arrive: those accepted, and those that an honest device has queued for good."""
        return [
            key
            for key, send in self.sends.items()
            if send["form"] != "request"
            and (key in self.acceptance_times or (key in self.queued_keys and key not in self.stop_reasons))
        ]

    def find_receiver(self, key: str, device: str) -> Receiver | None:
        """Return where `device` may show the message, or None if it is not addressed to it."""
        send = self.sends[key]
        sender, member = self.members[send["device"]], self.members[device]
        if is_channel(send["chat"]) or (member == sender and device != send["device"]):
            return Receiver(device, send["chat"])
        return Receiver(device, sender) if member == send["chat"] else None

    def list_receivers(self, key: str) -> list[Receiver]:
        """Return the devices that must get the message."""
        send, receivers = self.sends[key], []
        for device, member in self.members.items():
            receiver = self.find_receiver(key, device)
            if (
                receiver is None
                or (device, receiver.chat) not in self.join_times
                or self.has_chat_ended(key, member, receiver.chat)
                or ((device, key) in self.deletion_times and not self.deliveries.get((device, key)))
            ):
                continue
            # Only texts are copied to the sender's other devices.
            is_silent_copy = send["form"] == "silent" and self.is_copy(key, device)
            if not is_silent_copy and self.was_present(key, device):
                receivers.append(receiver)
        return receivers

    def has_chat_ended(self, key: str, member: str, chat: str) -> bool:
        """A rotation spares all that was accepted before it, but a block also drops the texts that are under way."""
        end_time = self.chat_end_times.get((member, chat), math.inf) - (0 if is_channel(chat) else MAX_DELIVERY_DELAY_S)
        return self.acceptance_times.get(key, math.inf) > end_time

    def is_copy(self, key: str, device: str) -> bool:
        send = self.sends[key]
        return not is_channel(send["chat"]) and self.members[send["device"]] == self.members[device]

    def was_present(self, key: str, device: str) -> bool:
        """An added device must get later messages, and the earlier ones that its source had not read by then."""
        addition = self.additions.get(device)
        if addition is None or self.sends[key]["time"] > addition["time"]:
            return True
        source_deliveries = self.deliveries.get((addition["source"], key))
        return bool(source_deliveries and source_deliveries[0]["time"] > addition["time"])

    def list_faults(self, start_time: float, end_time: float) -> list[Fault]:
        return [fault for fault in self.faults if fault.start_time <= end_time and fault.end_time >= start_time]

    def list_disturbed_relays(self, start_time: float, end_time: float) -> set[str]:
        """Return the relays that were down, cut off or out of the roster at some time of the interval."""
        return {
            name
            for fault in self.list_faults(start_time, end_time)
            for name in fault.targets
            if name.startswith("relay-")
        }

    def has_partition(self, start_time: float, end_time: float) -> bool:
        """Return whether running relays were separated at some time of the interval."""
        partitions = (fault for fault in self.list_faults(start_time, end_time) if fault.kind == "partition")
        return any(name.startswith("relay-") for fault in partitions for name in fault.targets)

    def has_registry(self, start_time: float, end_time: float) -> bool:
        """Return whether all replicas but two were undisturbed throughout the interval."""
        replicas = [event["relays"] for event in self.events["replicas"] if event["time"] <= end_time][-1]
        has_outage = any(fault.kind == "registry_outage" for fault in self.list_faults(start_time, end_time))
        return not has_outage and len(self.list_disturbed_relays(start_time, end_time).intersection(replicas)) <= 2

    def find_time(self, kind: str) -> float:
        """Return the time of the first event of `kind`, or infinity."""
        return min((float(event["time"]) for event in self.events[kind]), default=math.inf)
