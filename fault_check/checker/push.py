"""Checks of the wake-ups."""

import math
from collections import Counter
from collections.abc import Iterator

from fault_check.checker.delivery import list_due_deliveries
from fault_check.checker.record import Record
from fault_check.checker.verdict import Verdict

# How long after an acceptance the relays can still hold a message's tokens, if the gateway is up.
FORWARDING_S = 15


def list_push_texts(record: Record) -> Iterator[tuple[str, str, float]]:
    """Yield the device and key of each accepted text that should wake a device, and when a push has returned it."""
    push_devices = {event["device"] for event in record.events["push_enabled"]}
    suspension_times = {event["device"]: event["time"] for event in record.events["suspended"]}
    results = reversed(record.events["push_result"])
    return_times = {(event["device"], key): event["time"] for event in results for key in event["keys"]}
    for key, receiver in list_due_deliveries(record):
        send, device = record.sends[key], receiver.device
        is_due = device in push_devices and record.members[device] != record.members[send["device"]]
        if is_due and key in record.acceptance_times and send["time"] > suspension_times[device]:
            yield device, key, return_times.get((device, key), math.inf)


def check_wakeup(record: Record, verdict: Verdict) -> None:
    """A push may be lost if two relays fail while they hold its token."""
    for device, key, return_time in list_push_texts(record):
        start_time, end_time = record.sends[key]["time"], record.acceptance_times[key] + FORWARDING_S
        gateway_faults = [fault for fault in record.list_faults(start_time, end_time) if "gateway" in fault.targets]
        end_time = max([end_time, *(fault.end_time + FORWARDING_S for fault in gateway_faults)])
        if return_time < math.inf:
            verdict.samples.append(max(0, return_time - record.acceptance_times[key]))
        if len(record.list_disturbed_relays(start_time, end_time)) <= 1:
            verdict.add_case(return_time < math.inf, f"no push to {device} has returned {record.describe_send(key)}")


def check_incomplete_results(record: Record, verdict: Verdict) -> None:
    """Judge the texts during whose sending a result was incomplete, at the first complete result after all faults."""
    for device, key, return_time in list_push_texts(record):
        start_time, end_time = record.sends[key]["time"], record.acceptance_times[key] + FORWARDING_S
        results = [event for event in record.events["push_result"] if event["device"] == device]
        if any(start_time < event["time"] < end_time and not event["is_complete"] for event in results):
            times = [event["time"] for event in results if event["is_complete"] and event["time"] > end_time]
            time = next((time for time in times if not record.list_faults(time - FORWARDING_S, time)), None)
            if time is not None:
                description = (
                    f"a push to {device} was complete at {record.format_time(time)} without {record.describe_send(key)}"
                )
                verdict.add_case(return_time <= time, description)


def check_push_results(record: Record, verdict: Verdict) -> None:
    counts = Counter((event["device"], key) for event in record.events["push_result"] for key in event["keys"])
    for (device, key), count in counts.items():
        is_text = key in record.sends and record.sends[key]["form"] != "silent" and record.find_receiver(key, device)
        verdict.add_case(is_text and count == 1, f"the pushes to {device} have returned {key} {count} times")


def check_push_size(record: Record, verdict: Verdict) -> None:
    for event in record.events["push"]:
        expected_byte_count = record.events["push"][0]["byte_count"]
        verdict.add_case(
            event["byte_count"] == expected_byte_count,
            f"pushes have {event['byte_count']} and {expected_byte_count} bytes",
        )
