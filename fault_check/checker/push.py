"""Checks of the wake-ups."""

import math
from collections import Counter
from collections.abc import Iterator

from fault_check.checker.delivery import list_due_deliveries
from fault_check.checker.record import MAX_DELIVERY_DELAY_S, Record
from fault_check.checker.verdict import Verdict

# How long after an acceptance the relays can still hold a message's tokens, if the gateway is up.
FORWARDING_S = 15


def list_push_texts(record: Record) -> Iterator[tuple[str, str, float]]:
    """Yield the device and key of each accepted text that should wake a device, and when a push has returned it."""
    push_devices = {event["device"] for event in record.events["push_enabled"]}
    suspension_times = {event["device"]: event["time"] for event in record.events["suspended"]}
    mute_times = {(event["device"], event["chat"]): event["time"] for event in record.events["muted"]}
    results = reversed(record.events["push_result"])
    return_times = {(event["device"], key): event["time"] for event in results for key in event["keys"]}
    for key, receiver in list_due_deliveries(record):
        send, device = record.sends[key], receiver.device
        is_due = device in push_devices and record.members[device] != record.members[send["device"]]
        # A mute also hides the texts whose push is under way.
        end_time = mute_times.get((device, receiver.chat), math.inf) - MAX_DELIVERY_DELAY_S
        is_due &= send["form"] != "silent" and record.acceptance_times.get(key, math.inf) < end_time
        if is_due and send["time"] > suspension_times[device]:
            yield device, key, return_times.get((device, key), math.inf)


def check_wakeup(record: Record, verdict: Verdict) -> None:
    """A push may be lost if two relays stop while they hold its token. Those that were down already hold none."""
    for device, key, return_time in list_push_texts(record):
        start_time, end_time = record.sends[key]["time"], record.acceptance_times[key] + FORWARDING_S
        gateway_faults = [fault for fault in record.list_faults(start_time, end_time) if "gateway" in fault.targets]
        end_time = max([end_time, *(fault.end_time + FORWARDING_S for fault in gateway_faults)])
        if return_time < math.inf:
            verdict.samples.append(max(0, return_time - record.acceptance_times[key]))
        stops = [fault for fault in record.faults if fault.kind == "stop" and start_time < fault.start_time < end_time]
        if len({name for fault in stops for name in fault.targets if name.startswith("relay-")}) <= 1:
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


def check_mutes(record: Record, verdict: Verdict) -> None:
    """A muting device has one chat, so its pushes must end once the senders have had time to read the announcement."""
    for mute in record.events["muted"]:
        results = [event for event in record.events["push_result"] if event["device"] == mute["device"]]
        returned_keys = {key for event in results for key in event["keys"]}
        for key, send in record.sends.items():
            if send["chat"] == mute["chat"] and send["time"] > mute["time"]:
                description = f"a push to {mute['device']} has returned {record.describe_send(key)} after its mute"
                verdict.add_case(key not in returned_keys, description)
    for mute in record.events["mute_announced"]:
        push_times = [event["time"] for event in record.events["push"] if event["device"] == mute["device"]]
        delay_s = max([mute["time"], *push_times]) - mute["time"]
        verdict.add_case(delay_s <= MAX_DELIVERY_DELAY_S, f"{mute['device']} got a push {delay_s:.0f} s after its mute")
        verdict.samples.append(delay_s)


def check_push_size(record: Record, verdict: Verdict) -> None:
    for event in record.events["push"]:
        expected_byte_count = record.events["push"][0]["byte_count"]
        verdict.add_case(
            event["byte_count"] == expected_byte_count,
            f"pushes have {event['byte_count']} and {expected_byte_count} bytes",
        )
