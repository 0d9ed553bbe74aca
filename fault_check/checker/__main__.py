"""Checks the histories of a run, and prints a row for each promise. It exits with 1 if one was violated."""

import argparse
import statistics
import sys
from pathlib import Path

from fault_check.checker.promises import PROMISES, Promise, judge_record
from fault_check.checker.record import Record
from fault_check.checker.verdict import Verdict
from fault_check.history import HISTORY_FILE, load_events

MAX_PRINTED_VIOLATIONS = 6


def format_row(promise: Promise, verdicts: list[Verdict]) -> str:
    case_count = sum(verdict.case_count for verdict in verdicts)
    violation_count = sum(len(verdict.violations) for verdict in verdicts)
    samples = [sample for verdict in verdicts for sample in verdict.samples]
    result = f"**{violation_count} VIOLATED**" if violation_count else "holds" if case_count else "not tested"
    figures = (
        f"{min(samples):.3g}, {statistics.median(samples):.3g}, {max(samples):.3g} {promise.sample_name}"
        if samples
        else ""
    )
    return f"| {promise.id} | {promise.statement} | {result} | {case_count:,} | {figures} |"


def describe_record(name: str, record: Record) -> str:
    duration_s = max(events[-1]["time"] for events in record.events.values() if events) - record.start_time
    load_average = max((event["load_average"] for event in record.events["machine"]), default=0)
    core_count = sum(event.get("cpu_s", 0) for event in record.events["run_end"]) / duration_s
    counts = f"{len(record.sends)} sends, {len(record.events['delivery'])} deliveries, {len(record.faults)} faults"
    return f"{name}: {duration_s:.0f} s on {core_count:.1f} cores, {counts}, {len(record.events['app_killed'])} kills of apps, load average up to {load_average:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m fault_check.checker", description=__doc__)
    parser.add_argument(
        "directory", type=Path, help="the recorder's output_directory, or one scenario's directory in it"
    )
    directory = parser.parse_args().directory
    history_files = sorted([*directory.glob(HISTORY_FILE), *directory.glob(f"*/{HISTORY_FILE}")])
    if not history_files:
        parser.error(f"{directory} has no {HISTORY_FILE}")
    records = {path.parent.name: Record(load_events(path)) for path in history_files}
    verdicts = {name: judge_record(record) for name, record in records.items()}
    print("| Id | Promise | Result | Cases | Minimum, median, maximum |\n|---|---|---|---|---|")
    for promise in PROMISES:
        print(format_row(promise, [scenario_verdicts[promise.id] for scenario_verdicts in verdicts.values()]))
    print()
    for name, record in records.items():
        print(describe_record(name, record))
        for promise_id, verdict in verdicts[name].items():
            for violation in verdict.violations[:MAX_PRINTED_VIOLATIONS]:
                print(f"  {promise_id} (of {len(verdict.violations)}): {violation}")
    sys.exit(
        any(verdict.violations for scenario_verdicts in verdicts.values() for verdict in scenario_verdicts.values())
    )


if __name__ == "__main__":
    main()
