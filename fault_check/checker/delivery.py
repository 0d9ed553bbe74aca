"""Checks of what apps send and receive."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from fault_check.checker.record import MAX_DELIVERY_DELAY_S, Receiver, Record, is_channel
from fault_check.checker.verdict import Verdict
from fault_check.history import EPOCH_S

COPY_DEADLINE_S = EPOCH_S + 5
# With at most ten free ids, a copy waits for the next epoch, and then for the proofs of that epoch's other messages.
FULL_QUOTA_MESSAGE_COUNT = 10
FULL_QUOTA_COPY_DEADLINE_S = EPOCH_S + 20
# An app reads the copies of one message within this time.
COPY_BATCH_S = 5
ORDERED_FORMS = ("text", "prepared", "cancelled")


def list_due_deliveries(record: Record) -> Iterator[tuple[str, Receiver]]:
    return ((key, receiver) for key in record.list_due_keys() for receiver in record.list_receivers(key))


def check_delivery(record: Record, verdict: Verdict) -> None:
    for key, receiver in list_due_deliveries(record):
        verdict.add_case(
            record.deliveries.get((receiver.device, key)), f"{receiver.device} lacks {record.describe_send(key)}"
        )


def check_live_delivery(record: Record, verdict: Verdict) -> None:
    suspended_devices = {event["device"] for event in record.events["suspended"]}
    load_start_time, live_end_time = record.find_time("load_start"), record.find_time("live_end")
    for key, receiver in list_due_deliveries(record):
        deliveries, send = record.deliveries.get((receiver.device, key)), record.sends[key]
        if deliveries and receiver.device not in suspended_devices and send["time"] > load_start_time:
            verdict.add_case(
                deliveries[0]["time"] < live_end_time,
                f"{receiver.device} got {record.describe_send(key)} only by a catch-up",
            )
            if key in record.acceptance_times and not record.is_copy(key, receiver.device):
                verdict.samples.append(max(0, deliveries[0]["time"] - record.acceptance_times[key]))


def check_delivery_delay(record: Record, verdict: Verdict) -> None:
    """Judge the online deliveries whose whole deadline had no partition and at most two disturbed relays."""
    suspended_devices = {event["device"] for event in record.events["suspended"]}
    load_start_time, live_end_time = record.find_time("load_start"), record.find_time("live_end")
    join_times = {(event["device"], event["chat"]): event["time"] for event in record.events["chat_joined"]}
    message_counts = Counter(
        (record.members[record.sends[key]["device"]], time // EPOCH_S)
        for key, time in record.acceptance_times.items()
        if key in record.sends
    )
    copy_times: dict[tuple[str, str], list[float]] = defaultdict(list)
    for (device, key), deliveries in record.deliveries.items():
        if deliveries and key in record.sends and record.is_copy(key, device):
            copy_times[record.sends[key]["device"], device].append(deliveries[0]["time"])
    for key, receiver in list_due_deliveries(record):
        send, device, start_time = record.sends[key], receiver.device, record.acceptance_times.get(key, math.inf)
        is_online = device not in suspended_devices and load_start_time < start_time < live_end_time
        if not (
            is_online and record.deliveries.get((device, key)) and join_times[device, receiver.chat] < send["time"]
        ):
            continue
        time, is_copy = record.deliveries[device, key][0]["time"], record.is_copy(key, device)
        deadline_s = COPY_DEADLINE_S if is_copy else MAX_DELIVERY_DELAY_S
        if is_copy and message_counts[record.members[device], start_time // EPOCH_S] >= FULL_QUOTA_MESSAGE_COUNT:
            # At a full quota, one id of each epoch carries either copies or a new inbox's address for one contact.
            previous_times = [other for other in copy_times[send["device"], device] if other < time - COPY_BATCH_S]
            contact_count = sum(name == device and not is_channel(chat) for name, chat in join_times)
            previous_times += [
                event["time"] + contact_count * EPOCH_S
                for event in record.events["inbox_changed"]
                if record.members[event["device"]] == record.members[device] and event["time"] < time
            ]
            start_time, deadline_s = max([start_time, *previous_times]), FULL_QUOTA_COPY_DEADLINE_S
        interval = (start_time, start_time + deadline_s)
        has_partition = any(fault.kind == "partition" for fault in record.list_faults(*interval))
        if not has_partition and len(record.list_disturbed_relays(*interval)) <= 2:
            description = f"{device} got {record.describe_send(key)} after {time - start_time:.0f} s"
            verdict.add_case(time - start_time <= deadline_s, description)


def check_single_delivery(record: Record, verdict: Verdict) -> None:
    """Only a kill between a delivery and its read mark may repeat it."""
    mark_times = {(event["device"], event["key"]): event["time"] for event in reversed(record.events["marked_read"])}
    for (device, key), deliveries in record.deliveries.items():
        is_repeated = len({event.get("pid") for event in deliveries}) < len(deliveries)
        is_repeated |= deliveries[-1]["time"] > mark_times.get((device, key), deliveries[-1]["time"])
        times = ", ".join(record.format_time(event["time"]) for event in deliveries)
        verdict.add_case(not is_repeated, f"{device} got {key} at {times}")


def check_content(record: Record, verdict: Verdict) -> None:
    for event in record.events["delivery"]:
        key, device = event["key"], event["device"]
        send = record.sends.get(key)
        if send is None:
            verdict.add_case(False, f"{device} got {key}, which nobody has sent")
            continue
        is_own = record.members[send["device"]] == record.members[device]
        is_addressed = record.find_receiver(key, device) == Receiver(device, event["chat"])
        # A file's digest is that of its download. Release 0.3.0 does not print `is_own`.
        is_intact = send["form"] == "file" or event["digest"] == send["digest"]
        holds = (
            is_addressed and is_intact and event["uid"] == record.uids[key] and event.get("is_own", is_own) == is_own
        )
        verdict.add_case(holds, f"{device} got {record.describe_send(key)} as {event}")


def check_history(record: Record, verdict: Verdict) -> None:
    for event in record.events["final_state"]:
        device, counts = event["device"], Counter(key for _, key, _, _ in event["entries"])
        for key, send in record.sends.items():
            is_held = record.deliveries.get((device, key)) or (
                send["device"] == device and key in record.acceptance_times
            )
            # An expired text stays in its sender's history, and a cancelled or replaced one leaves it.
            stop_reason = record.stop_reasons.get(key) if send["device"] == device else None
            is_listed = (is_held or stop_reason not in (None, "upload_failed")) and send["form"] not in (
                "silent",
                "request",
            )
            if (counts[key] or is_listed) and (device, key) not in record.deletion_times:
                verdict.add_case(
                    counts[key] == (stop_reason not in ("cancelled", "replaced") and send["form"] != "silent"),
                    f"the history of {device} has {record.describe_send(key)} {counts[key]} times",
                )


def check_sort_keys(record: Record, verdict: Verdict) -> None:
    sort_keys: dict[str, dict[str, str]] = defaultdict(dict)
    for event in record.events["final_state"]:
        for _, key, sort_key, _ in event["entries"]:
            sort_keys[key][sort_key] = event["device"]
    for event in record.events["delivery"]:
        if "sort_key" in event:
            sort_keys[event["key"]][event["sort_key"]] = event["device"]
    for key, devices in sort_keys.items():
        # Texts of release 0.3.0 have no time.
        if key in record.sends and record.sends[key]["form"] not in ("former", "request"):
            verdict.add_case(len(devices) == 1, f"{record.describe_send(key)} has the sort keys {devices}")


def check_order(record: Record, verdict: Verdict) -> None:
    for event in record.events["final_state"]:
        previous_keys: dict[tuple[str, str], str] = {}
        for chat, key, _, _ in sorted(event["entries"], key=lambda entry: entry[2]):
            send = record.sends.get(key)
            if send and send["form"] in ORDERED_FORMS:
                if previous_key := previous_keys.get((send["device"], chat)):
                    description = f"{event['device']} sorts {record.describe_send(previous_key)} before {record.describe_send(key)}"
                    verdict.add_case(record.sends[previous_key]["time"] < send["time"], description)
                previous_keys[send["device"], chat] = key


def check_reply_order(record: Record, verdict: Verdict) -> None:
    sort_keys = {event["key"]: event["sort_key"] for event in record.events["delivery"] if "sort_key" in event}
    newest_keys: dict[tuple[str, str], str] = {}
    for event in sorted(record.events["send"] + record.events["delivery"], key=lambda event: event["time"]):
        key, newest_key = event["key"], newest_keys.get((event["device"], event["chat"]))
        if key not in sort_keys or key not in record.sends:
            continue
        is_newer = newest_key is None or sort_keys[key] > sort_keys[newest_key]
        if event["kind"] == "delivery" and is_newer:
            newest_keys[event["device"], event["chat"]] = key
        elif event["kind"] == "send" and event["form"] in ORDERED_FORMS and newest_key:
            description = f"{record.describe_send(key)} sorts before the received {record.describe_send(newest_key)}"
            verdict.add_case(is_newer, description)


def check_settlement(record: Record, verdict: Verdict) -> None:
    blocks = {(event["device"], event["member"]) for event in record.events["blocked"]}
    answered_keys = {event["key"] for event in record.events["settled"] if event["state"] == "accepted"}
    for event in record.events["final_state"]:
        states = {key: state for _, key, _, state in event["entries"]}
        states.update((item["key"], item["state"]) for item in record.events["send_state"])
        for key in record.list_due_keys():
            send = record.sends[key]
            is_blocked = (send["device"], send["chat"]) in blocks and record.has_chat_ended(
                key, record.members[send["device"]], send["chat"]
            )
            # A lifetime can end before the sender has the answer that its other devices infer from a delivery.
            is_unanswered = record.stop_reasons.get(key) == "expired_in_flight" and key not in answered_keys
            if send["device"] == event["device"] and not is_blocked and not is_unanswered:
                verdict.add_case(
                    states.get(key) == "accepted", f"{record.describe_send(key)} has ended as {states.get(key)}"
                )


def check_catch_up(record: Record, verdict: Verdict) -> None:
    due_deliveries = [
        (key, receiver)
        for key, receiver in list_due_deliveries(record)
        if key in record.acceptance_times and not record.is_copy(key, receiver.device)
    ]
    for event in record.events["catch_up"]:
        if event["result"] in ("confirmed", "unconfirmed"):
            device, held_keys = event["device"], set(event["keys"])
            missing_keys = [
                key
                for key, receiver in due_deliveries
                if receiver.device == device
                and key not in held_keys
                and receiver.chat not in event["archived_chats"]
                and record.sends[key]["form"] != "silent"
                and (device, key) not in record.deletion_times
                and max(record.acceptance_times[key], record.join_times[device, receiver.chat]) < event["start_time"]
            ]
            description = (
                f"{device} was {event['result']} at {record.format_time(event['time'])} without {missing_keys}"
            )
            verdict.add_case(not missing_keys, description)
            verdict.samples.append(event["time"] - event["start_time"])


def check_completeness(record: Record, verdict: Verdict) -> None:
    results = {event["device"]: event["result"] for event in record.events["catch_up"]}
    for event in record.events["final_state"]:
        result, missing_count = results[event["device"]], event["missing_epoch_count"]
        description = (
            f"{event['device']} is {result}, with {missing_count} missing epochs and is_rebuilt = {event['is_rebuilt']}"
        )
        verdict.add_case(result == "confirmed" and not missing_count and not event["is_rebuilt"], description)


def check_exclusion(record: Record, verdict: Verdict) -> None:
    for event in record.events["excluded"]:
        devices = [device for device, member in record.members.items() if member == event["member"]]
        for key, send in record.sends.items():
            if (send["device"], send["chat"]) == (event["sender"], event["chat"]) and send["time"] > event["time"]:
                is_read = any(record.deliveries.get((device, key)) for device in devices)
                verdict.add_case(not is_read, f"{event['member']} got {record.describe_send(key)} after the rotation")


def check_block(record: Record, verdict: Verdict) -> None:
    for event in record.events["blocked"]:
        device = event["device"]
        for key, send in record.sends.items():
            is_direct = (record.members[send["device"]], send["chat"]) == (event["member"], record.members[device])
            if is_direct and send["time"] > event["time"]:
                verdict.add_case(
                    not record.deliveries.get((device, key)),
                    f"{device} got {record.describe_send(key)} after its block",
                )


def check_contacts(record: Record, verdict: Verdict) -> None:
    blocks = {(event["device"], event["member"]) for event in record.events["blocked"]}
    for event in record.events["final_state"]:
        device, contacts = event["device"], event["contacts"]
        names = {chat for name, chat in record.join_times if name == device and not is_channel(chat)}
        for name in sorted(names.union(contacts)):
            expected_state = "blocked" if (device, name) in blocks else "active"
            verdict.add_case(contacts.get(name) == expected_state, f"{device} lists {name} as {contacts.get(name)}")


def check_files(record: Record, verdict: Verdict) -> None:
    downloads = {(event["device"], event["key"]): event for event in record.events["download"]}
    for key, receiver in list_due_deliveries(record):
        send = record.sends[key]
        if send["form"] == "file":
            download = downloads.get((receiver.device, key), {})
            description = f"{receiver.device} downloaded {record.describe_send(key)} as {download}"
            verdict.add_case(download.get("digest") == send["digest"], description)


def check_upgrade(record: Record, verdict: Verdict) -> None:
    histories = {event["device"]: {entry[1] for entry in event["entries"]} for event in record.events["final_state"]}
    for key, receiver in list_due_deliveries(record):
        if record.sends[key]["form"] == "former":
            verdict.add_case(
                key in histories.get(receiver.device, ()), f"{receiver.device} lacks {record.describe_send(key)}"
            )
