"""Checks of the messages that an app stops, by a lifetime, a replacement or a deletion, and of its home's files."""

import math
from collections import defaultdict

from fault_check.checker.record import Record, is_channel
from fault_check.checker.verdict import Verdict
from fault_check.history import EPOCH_S, Event

LOW_PRIORITY_LIMIT = 10
# A phone's estimate of the network time can differ from the true time by this much.
TIME_TOLERANCE_S = 5
# An app can get a message just before its deletion, and record it just after.
RECORDING_DELAY_S = 0.3


def collect_first_epochs(record: Record) -> dict[str, int]:
    """Return the earliest epoch under which each message was accepted, stored or delivered."""
    keys = {uid: key for key, uid in record.uids.items()}
    pairs = [(keys[event["uid"]], event["epoch"]) for event in record.events["stored"] if event["uid"] in keys]
    pairs += [(event["key"], event.get("epoch")) for kind in ("settled", "delivery") for event in record.events[kind]]
    return dict(sorted(((key, epoch) for key, epoch in pairs if epoch is not None), reverse=True))


def is_replacement(send: Event, earlier_send: Event) -> bool:
    is_alike = all(send.get(name) == earlier_send.get(name) for name in ("device", "chat", "form", "replacement_key"))
    return is_alike and "replacement_key" in send and send["time"] > earlier_send["time"]


def check_stop_reasons(record: Record, verdict: Verdict) -> None:
    for key, reason in record.stop_reasons.items():
        send = record.sends[key]
        is_deleted = (send["device"], key) in record.deletion_times
        has_cause = {
            "cancelled": send["form"] == "cancelled" or is_deleted,
            "replaced": any(is_replacement(other, send) for other in record.sends.values()),
            "expired": "lifetime_s" in send,
            "expired_in_flight": "lifetime_s" in send or is_deleted,
            "upload_failed": not is_channel(send["chat"])
            and record.has_chat_ended(key, record.members[send["device"]], send["chat"]),
        }
        verdict.add_case(has_cause.get(reason), f"{record.describe_send(key)} was stopped as {reason}")


def check_cancellation(record: Record, verdict: Verdict) -> None:
    seen_uids = {event["uid"] for kind in ("stored", "delivery") for event in record.events[kind]}
    reasons = {**dict.fromkeys(record.cancelled_keys, "cancelled"), **record.stop_reasons}
    for key, reason in reasons.items():
        if reason != "expired_in_flight" or key in record.cancelled_keys:
            verdict.add_case(
                record.uids[key] not in seen_uids, f"{record.describe_send(key)} is {reason}, but has left"
            )


def check_lifetimes(record: Record, verdict: Verdict) -> None:
    """A lifetime starts between the events `send` and `queued`."""
    first_epochs = collect_first_epochs(record)
    stop_times = {event["key"]: event["time"] for event in record.events["settled"] if event["state"] == "unconfirmed"}
    for event in record.events["queued"]:
        key, send = event["key"], record.sends[event["key"]]
        if "lifetime_s" in send and key in first_epochs:
            delay_s = first_epochs[key] * EPOCH_S - event["time"]
            description = f"{record.describe_send(key)} has left after at least {delay_s:.1f} s"
            verdict.add_case(delay_s <= send["lifetime_s"] + TIME_TOLERANCE_S, description)
        if "lifetime_s" in send and key in record.stop_reasons and key in stop_times:
            delay_s = stop_times[key] - send["time"]
            description = f"{record.describe_send(key)} has expired after {delay_s:.1f} s"
            verdict.add_case(delay_s >= send["lifetime_s"] - TIME_TOLERANCE_S, description)


def check_low_priority(record: Record, verdict: Verdict) -> None:
    keys: dict[tuple[str, int], list[str]] = defaultdict(list)
    for key, epoch in collect_first_epochs(record).items():
        send = record.sends.get(key, {})
        if send.get("priority") == "low" and send["form"] == "text":
            keys[send["device"], epoch].append(key)
    for (device, epoch), epoch_keys in keys.items():
        description = f"{device} has sent {len(epoch_keys)} texts of low priority in epoch {epoch}"
        verdict.add_case(len(epoch_keys) <= LOW_PRIORITY_LIMIT, description)


def check_deletion(record: Record, verdict: Verdict) -> None:
    held_keys = {event["device"]: {entry[1] for entry in event["entries"]} for event in record.events["final_state"]}
    file_keys = {event["device"]: set(event["keys"]) for event in record.events["home_search"]}
    for event in record.events["deleted"]:
        device, key = event["device"], event["key"]
        deliveries = record.deliveries.get((device, key), [])
        delivery_time = max((delivery["time"] for delivery in deliveries), default=-math.inf)
        findings = {
            "was delivered": delivery_time > event["time"] + RECORDING_DELAY_S,
            "is in the history": key in held_keys.get(device, ()),
            "is in the home's files": key in file_keys.get(device, ()),
        }
        description = " and ".join(finding for finding, is_found in findings.items() if is_found)
        verdict.add_case(not description, f"{record.describe_send(key)} {description} after its deletion on {device}")


def check_encryption(record: Record, verdict: Verdict) -> None:
    for event in record.events["home_search"]:
        if event["is_encrypted"]:
            verdict.add_case(not event["keys"], f"the home of {event['device']} has the plaintext of {event['keys']}")
