"""Checks of the relays' files."""

import bisect
import math
from collections import defaultdict

from fault_check.checker.record import Record, is_channel
from fault_check.checker.verdict import Verdict
from fault_check.history import Event

MIN_COPY_COUNT = 3


def collect_copies(record: Record, scans: list[Event]) -> dict[str, dict[str, float]]:
    """Return, for each uid, its relays and the start of the scan that has first found it on each."""
    uids = {event["message_id"]: event["uid"] for event in record.events["stored"]}
    copies: dict[str, dict[str, float]] = defaultdict(dict)
    for scan in scans:
        for message_id, relays in scan["holders"].items():
            for relay in relays:
                copies[uids[message_id]].setdefault(relay, scan["start_time"])
    return copies


def list_channel_acceptances(record: Record) -> list[tuple[str, float]]:
    """The scanner cannot decrypt direct texts, and finds no id of a silent item."""
    return [
        (key, time)
        for key, time in record.acceptance_times.items()
        if key in record.sends and is_channel(record.sends[key]["chat"]) and record.sends[key]["form"] != "silent"
    ]


def check_copies_at_acceptance(record: Record, verdict: Verdict) -> None:
    """Count the copies in the first scan that has started after the acceptance."""
    copies = collect_copies(record, record.events["disk_scan"])
    scan_times = [*sorted(scan["start_time"] for scan in record.events["disk_scan"]), math.inf]
    for key, time in list_channel_acceptances(record):
        scan_time = scan_times[bisect.bisect(scan_times, time)]
        copy_count = sum(found_time <= scan_time for found_time in copies[record.uids.get(key, "")].values())
        verdict.add_case(
            copy_count >= MIN_COPY_COUNT, f"{record.describe_send(key)} was accepted with {copy_count} copies"
        )
        verdict.samples.append(copy_count)


def check_remaining_copies(record: Record, verdict: Verdict) -> None:
    """Count the copies in each complete scan, which follows a power loss or the end of the run."""
    for scan in (scan for scan in record.events["disk_scan"] if scan["is_complete"]):
        copies, scan_time = collect_copies(record, [scan]), record.format_time(scan["start_time"])
        for key in (key for key, time in list_channel_acceptances(record) if time < scan["start_time"]):
            copy_count = len(copies[record.uids.get(key, "")])
            verdict.add_case(
                copy_count >= MIN_COPY_COUNT, f"{record.describe_send(key)} has {copy_count} copies at {scan_time}"
            )
            verdict.samples.append(copy_count)


def check_unique_nullifiers(record: Record, verdict: Verdict) -> None:
    message_ids: dict[str, set[str]] = defaultdict(set)
    for event in record.events["stored"]:
        message_ids[event["nullifier"]].add(event["message_id"])
    for nullifier, ids in message_ids.items():
        verdict.add_case(len(ids) == 1, f"{len(ids)} stored messages have the nullifier {nullifier}")


def check_epoch_values(record: Record, verdict: Verdict) -> None:
    epochs: dict[tuple[str, str], set[int]] = defaultdict(set)
    for event in record.events["stored"]:
        for name in ("tag", "nullifier", "nonce"):
            epochs[name, event[name]].add(event["epoch"])
    for (name, value), value_epochs in epochs.items():
        verdict.add_case(len(value_epochs) == 1, f"the {name} {value} is stored in the epochs {sorted(value_epochs)}")


def check_private_values(record: Record, verdict: Verdict) -> None:
    for event in record.events["file_search"]:
        if event["file_count"]:
            verdict.add_case(not event["matches"], f"{event['relay']} has {event['matches']}")
