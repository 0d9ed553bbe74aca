"""Checks of registration, the quota and the removal of members."""

import math
from collections import defaultdict

from fault_check.checker.record import Record
from fault_check.checker.verdict import Verdict
from fault_check.history import Event

MESSAGE_LIMIT = 20
ADMISSION_DEADLINE_S = 10
BLOCK_DEADLINE_S = 30
# These answers come from a coordinator that has verified the share.
SHARE_RESULTS = ("ok", "nullifier_used", "slashed", "no_quorum")


def collect_first_times(events: list[Event]) -> dict[str, float]:
    return {event["device"]: event["time"] for event in reversed(events)}


def collect_registration_times(record: Record) -> dict[str, float]:
    return collect_first_times([event for event in record.events["registration"] if event["result"] == "ok"])


def collect_offense_times(record: Record) -> dict[str, float]:
    """Return when relays had two shares of one id, for each member that has got that far."""
    shares: dict[tuple[str, int, int], list[Event]] = defaultdict(list)
    for event in record.events["publish"]:
        send = record.sends[event["key"]]
        # A share without a certificate can be at its coordinator alone, and is then lost with that disk.
        lost_disks = {loss["relay"] for loss in record.events["disk_lost"] if loss["time"] > event["start_time"]}
        may_be_lost = event["result"] == "no_quorum" and (
            event["coordinator"] in lost_disks or event["coordinator"] is None
        )
        if event["result"] in SHARE_RESULTS and not send["is_forged"] and not may_be_lost:
            shares[event["device"], send["epoch"], send["message_id"]].append(event)
    offenses = [events[1] for events in shares.values() if len(events) > 1]
    # The block closes the offender's connections, so the other share's answer is often lost.
    offenses += [event for event in record.events["publish"] if event["result"] == "nullifier_used"]
    return collect_first_times(sorted(offenses, key=lambda event: event["time"]))


def is_block_due(record: Record, offense_time: float, time: float) -> bool:
    """Return whether the relays have been connected, and most of them running, for the whole deadline before `time`."""
    start_time = time - BLOCK_DEADLINE_S
    is_connected = (
        not record.has_partition(start_time, time) and len(record.list_disturbed_relays(start_time, time)) <= 4
    )
    return offense_time <= start_time and is_connected


def check_registration_saved(record: Record, verdict: Verdict) -> None:
    registration_times = collect_registration_times(record)
    for event in record.events["membership"]:
        if event["is_final"] and event["device"] in registration_times:
            holds = event["state"] in ("active", "leaving", "removed", "slashed")
            verdict.add_case(holds, f"{event['device']} has registered, and is {event['state']} at the end")


def check_registration_progress(record: Record, verdict: Verdict) -> None:
    """Judge the calls that have had the registry and the issuer from 30 s before their start."""
    for event in record.events["registration"]:
        interval = (event["start_time"] - 30, event["time"])
        has_issuer = not any("issuer" in fault.targets for fault in record.list_faults(*interval))
        if has_issuer and record.has_registry(*interval):
            verdict.add_case(
                event["result"] == "ok", f"{event['device']} at {record.format_time(event['time'])}: {event['result']}"
            )
            verdict.samples.append(event["time"] - event["start_time"])


def check_admission(record: Record, verdict: Verdict) -> None:
    registration_times, misbehavior_times = (
        collect_registration_times(record),
        collect_first_times(record.events["misbehavior"]),
    )
    # The probes need a path that has the member, so a late one would postpone them.
    path_times = collect_first_times([event for event in record.events["path"] if event["result"] == "ok"])
    for device, time in registration_times.items():
        if not record.list_faults(time, time + ADMISSION_DEADLINE_S):
            delay_s = path_times.get(device, math.inf) - time
            verdict.add_case(delay_s <= ADMISSION_DEADLINE_S, f"{device} got its path after {delay_s:.1f} s")
    for event in record.events["admission"]:
        device, start_time = event["device"], event["start_time"] - ADMISSION_DEADLINE_S
        is_due = registration_times[device] <= start_time + 0.01 and event["time"] < misbehavior_times.get(
            device, math.inf
        )
        if is_due and event["relay"] not in record.list_disturbed_relays(start_time, event["time"]):
            description = (
                f"{event['relay']} has answered {device} at {record.format_time(event['time'])} with {event['result']}"
            )
            verdict.add_case(event["result"] == "ok", description)


def check_quota(record: Record, verdict: Verdict) -> None:
    keys: dict[tuple[str, int], set[str]] = defaultdict(set)
    for event in record.events["delivery"]:
        key = event["key"]
        if "epoch" in event and key in record.sends and not record.is_copy(key, event["device"]):
            keys[record.members[record.sends[key]["device"]], event["epoch"]].add(key)
    for (member, epoch), epoch_keys in keys.items():
        verdict.add_case(
            len(epoch_keys) <= MESSAGE_LIMIT, f"{member} has had {len(epoch_keys)} messages of epoch {epoch} delivered"
        )
        verdict.samples.append(len(epoch_keys))


def collect_passed_keys(record: Record) -> set[str]:
    """Return the messages that were accepted, stored or delivered."""
    uids = {event["uid"] for kind in ("stored", "delivery") for event in record.events[kind]}
    return {key for key, uid in record.uids.items() if uid in uids}.union(record.acceptance_times)


def check_reused_ids(record: Record, verdict: Verdict) -> None:
    passed_keys = collect_passed_keys(record)
    keys: dict[tuple[str, int, int], set[str]] = defaultdict(set)
    for event in record.events["publish"]:
        send = record.sends[event["key"]]
        keys[event["device"], send["epoch"], send["message_id"]].add(event["key"])
    for id_keys in keys.values():
        if len(id_keys) > 1:
            verdict.add_case(
                len(id_keys & passed_keys) <= 1, f"{sorted(id_keys & passed_keys)} have passed under one id"
            )


def check_slashing(record: Record, verdict: Verdict) -> None:
    for device, offense_time in collect_offense_times(record).items():
        polls = [event for event in record.events["membership"] if event["device"] == device]
        late_times = [
            record.format_time(poll["start_time"])
            for poll in polls
            if poll["state"] == "active"
            and is_block_due(record, offense_time, poll["start_time"])
            and record.has_registry(poll["start_time"] - BLOCK_DEADLINE_S, poll["start_time"])
        ]
        slash_times = [poll["time"] for poll in polls if poll["state"] == "slashed"]
        description = f"{device} has offended at {record.format_time(offense_time)}, and is not slashed at {late_times or 'the end'}"
        verdict.add_case(slash_times and not late_times, description)
        if slash_times and not record.list_faults(offense_time, slash_times[0]):
            verdict.samples.append(max(0, slash_times[0] - offense_time))


def check_blocking(record: Record, verdict: Verdict) -> None:
    offense_times = collect_offense_times(record)
    for event in record.events["admission"]:
        time = event["start_time"]
        is_due = is_block_due(record, offense_times.get(event["device"], math.inf), time)
        if is_due and event["relay"] not in record.list_disturbed_relays(time - BLOCK_DEADLINE_S, time):
            verdict.add_case(
                event["result"] != "ok",
                f"{event['relay']} has admitted {event['device']} at {record.format_time(time)}",
            )


def check_removed_members(record: Record, verdict: Verdict) -> None:
    offense_times, passed_keys = collect_offense_times(record), collect_passed_keys(record)
    removal_times = collect_first_times([event for event in record.events["membership"] if event["state"] == "removed"])
    for event in record.events["publish"]:
        device, time = event["device"], event["start_time"]
        if time > removal_times.get(device, math.inf) or is_block_due(
            record, offense_times.get(device, math.inf), time
        ):
            verdict.add_case(
                event["key"] not in passed_keys, f"{record.describe_send(event['key'])} has passed after the removal"
            )


def check_honest_members(record: Record, verdict: Verdict) -> None:
    behaviors = {event["device"]: event["behavior"] for event in record.events["misbehavior"]}
    for event in record.events["membership"]:
        behavior = behaviors.get(event["device"])
        if event["is_final"] and behavior != "reused_id":
            holds = event["state"] != "slashed" if behavior == "withdrawal" else event["state"] == "active"
            verdict.add_case(holds, f"{event['device']} is {event['state']}")


def check_forged_proofs(record: Record, verdict: Verdict) -> None:
    passed_keys = collect_passed_keys(record)
    for event in record.events["publish"]:
        if record.sends[event["key"]]["is_forged"]:
            verdict.add_case(
                event["key"] not in passed_keys, f"{record.describe_send(event['key'])} has passed with a forged proof"
            )
