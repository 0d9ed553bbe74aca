"""Checks of the wake-ups."""

from collections import Counter

from fault_check.checker.delivery import list_due_deliveries
from fault_check.checker.record import Record
from fault_check.checker.verdict import Verdict

# How long after an acceptance the relays can still hold a message's tokens, if the gateway is up.
FORWARDING_S = 15


def check_wakeup(record: Record, verdict: Verdict) -> None:
    """A push may be lost if two relays fail while they hold its token."""
    push_devices = {event["device"] for event in record.events["push_enabled"]}
    suspension_times = {event["device"]: event["time"] for event in record.events["suspended"]}
    return_times = {
        (event["device"], key): event["time"]
        for event in reversed(record.events["push_result"])
        for key in event["keys"]
    }
    for key, receiver in list_due_deliveries(record):
        send, device = record.sends[key], receiver.device
        if device not in push_devices or key not in record.acceptance_times or send["time"] < suspension_times[device]:
            continue
        end_time = record.acceptance_times[key] + FORWARDING_S
        gateway_faults = [fault for fault in record.list_faults(send["time"], end_time) if "gateway" in fault.targets]
        end_time = max([end_time, *(fault.end_time + FORWARDING_S for fault in gateway_faults)])
        if (device, key) in return_times:
            verdict.samples.append(max(0, return_times[device, key] - record.acceptance_times[key]))
        if len(record.list_disturbed_relays(send["time"], end_time)) <= 1:
            verdict.add_case(
                (device, key) in return_times, f"no push to {device} has returned {record.describe_send(key)}"
            )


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
