#!/usr/bin/env python3
"""Print where a run's time went, from the relays' `trace` files of a workload with `network.trace_one_in`."""

import argparse
import csv
import gc
import statistics
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

USAGE_COLUMNS = ["user space", "kernel", "protocol thread running", "protocol thread queued for a core", "fsync", "machine stolen", "machine idle"]
LINK_NAMES = {"open": "to the second hop or coordinator", "request": "to a validator", "write": "to a store", "push": "to a fanout", "reply": "to a proxy"}

with (Path(__file__).parent.parent / "workloads/world-rtt.csv").open() as file:
    ROWS = list(csv.reader(file))[1:]
DELAY_MS = {(a[0], b[0]): float(a[2 + index]) / 2 for a in ROWS for index, b in enumerate(ROWS)}


class Sample(NamedTuple):
    """One message's passage of one leg. `relay` is the receiver of a link."""

    relay: "Relay"
    sender: "Relay"
    propagation_ms: float
    wait_ms: float


@dataclass(eq=False)
class Relay:
    index: int = 0
    region: str = ""
    clock_offset_ms: float = 0
    # The times and peers by event, kind of frame and key.
    frames: dict[tuple[str, str, str], list[tuple[float, str]]] = field(default_factory=lambda: defaultdict(list))
    usages: list[list[float]] = field(default_factory=list)

    def get_shares(self) -> list[float]:
        """Return each of USAGE_COLUMNS in percent of one core."""
        first, last = self.usages[0], self.usages[-1]
        return [100 * (end - start) / (last[0] - first[0]) for start, end in zip(first[1:-1], last[1:-1])]


def load_relays(paths: Iterable[Path], start_ms: float, end_ms: float) -> dict[str, Relay]:
    relays = {}
    for path in paths:
        relay = Relay()
        # The last line can be torn.
        for line in path.read_text().split("\n")[:-1]:
            event, time_us, *numbers = line.split()
            time_ms = int(time_us) / 1000
            if event == "relay":
                relays[numbers[0]], relay.index, relay.region = relay, int(numbers[1]), numbers[2]
            elif not start_ms <= time_ms < end_ms:
                continue
            elif event == "usage":
                relay.usages.append([time_ms, *map(float, numbers)])
            elif event in ("sent", "received"):
                relay.frames[event, numbers[0], numbers[1]].append((time_ms, numbers[2]))
            else:
                relay.frames[event, "", numbers[0]].append((time_ms, numbers[-1]))
    return relays


def measure_links(relays: dict[str, Relay]) -> dict[str, list[Sample]]:
    legs: dict[str, list[Sample]] = defaultdict(list)
    for sender_id, sender in relays.items():
        for (event, kind, key), departures in sender.frames.items():
            for peer_id, time_ms in {peer_id: time_ms for time_ms, peer_id in reversed(departures)}.items():
                if event == "sent" and (receiver := relays.get(peer_id)):
                    arrivals = [time for time, source in receiver.frames.get(("received", kind, key), []) if source == sender_id]
                    delay_ms = DELAY_MS[sender.region, receiver.region]
                    offset_ms = receiver.clock_offset_ms - sender.clock_offset_ms
                    legs[f"Link {LINK_NAMES[kind]}"] += [Sample(receiver, sender, delay_ms, time - time_ms - offset_ms - delay_ms) for time in arrivals[:1]]
    return legs


def estimate_clock_offsets(relays: dict[str, Relay]) -> None:
    """Assume that a relay's fastest incoming and outgoing frames wait equally long."""
    incoming, outgoing = defaultdict(list), defaultdict(list)
    for samples in measure_links(relays).values():
        for sample in samples:
            incoming[sample.relay].append(sample.wait_ms)
            outgoing[sample.sender].append(sample.wait_ms)
    for relay in incoming.keys() & outgoing.keys():
        relay.clock_offset_ms += (get_percentile(incoming[relay], 0.1) - get_percentile(outgoing[relay], 0.1)) / 2


def measure_relay_work(relays: dict[str, Relay]) -> dict[str, list[Sample]]:
    legs = defaultdict(list)
    for relay in relays.values():
        for (event, kind, key), entries in relay.frames.items():
            delay_ms = 0.0
            if (event, kind) == ("received", "open"):
                name, ends = "Second hop: forwarding", relay.frames.get(("sent", "open", key))
            elif event == "opened":
                name, ends = "Coordinator: unsealing and the proof", relay.frames.get(("verified", "", key))
            elif (event, kind) == ("sent", "request"):
                name, ends = "Votes, with the validators' fsync", relay.frames.get(("sent", "write", key))
                delay_ms = 2 * max(DELAY_MS[relay.region, relays[peer].region] for _, peer in entries[:4] if peer in relays)
            elif (event, kind) == ("received", "write"):
                name, ends = "Store: until its push", relay.frames.get(("sent", "push", key))
            else:
                continue
            if ends and ends[0][0] >= entries[0][0]:
                legs[name].append(Sample(relay, relay, delay_ms, ends[0][0] - entries[0][0] - delay_ms))
    return legs


def get_percentile(samples: Iterable[float], share: float) -> float:
    values = sorted(samples)
    return values[min(int(len(values) * share), len(values) - 1)]


def format_percentiles(samples: Iterable[float], *shares: float) -> str:
    values = sorted(samples)
    return " / ".join(f"{get_percentile(values, share):.1f}" for share in shares)


def group_waits(samples: Iterable[Sample]) -> dict[Relay, list[float]]:
    waits = defaultdict(list)
    for sample in samples:
        waits[sample.relay].append(sample.wait_ms)
    return waits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace_files", type=Path, nargs="+")
    parser.add_argument("--start-time", type=float, required=True, help="of the period to analyze, in Unix seconds")
    parser.add_argument("--duration-s", type=float, required=True)
    arguments = parser.parse_args()
    gc.disable()
    relays = load_relays(arguments.trace_files, 1000 * arguments.start_time, 1000 * (arguments.start_time + arguments.duration_s))
    estimate_clock_offsets(relays)
    print("Clock offsets, ms, min / p50 / max:", format_percentiles((relay.clock_offset_ms for relay in relays.values()), 0, 0.5, 1))
    legs = measure_links(relays) | measure_relay_work(relays)

    print("\n| Leg, ms | Samples | Propagation p50 / p99 | Wait p50 / p99 | Mean wait of a relay: p50 / p90 / slowest |\n|---|---|---|---|---|")
    for name, samples in legs.items():
        propagation = format_percentiles((sample.propagation_ms for sample in samples), 0.5, 0.99)
        wait = format_percentiles((sample.wait_ms for sample in samples), 0.5, 0.99)
        by_relay = format_percentiles(map(statistics.fmean, group_waits(samples).values()), 0.5, 0.9, 1)
        print(f"| {name} | {len(samples)} | {propagation} | {wait} | {by_relay} |")

    shares = {relay: relay.get_shares() for relay in relays.values() if len(relay.usages) > 1}
    print("\n| % of a core | Mean | p50 / p90 / largest |\n|---|---|---|")
    for name, column in zip(USAGE_COLUMNS, zip(*shares.values())):
        print(f"| {name} | {statistics.fmean(column):.1f} | {format_percentiles(column, 0.5, 0.9, 1)} |")

    print(f"\n| Slowest relays | Samples | Mean wait, ms | {' | '.join(USAGE_COLUMNS)} |\n{'|---' * (3 + len(USAGE_COLUMNS))}|")
    waits = group_waits(sample for samples in legs.values() for sample in samples)
    for relay in sorted(shares.keys() & waits.keys(), key=lambda relay: -statistics.fmean(waits[relay]))[:10]:
        columns = " | ".join(f"{share:.0f}" for share in shares[relay])
        print(f"| {relay.index}, {relay.region} | {len(waits[relay])} | {statistics.fmean(waits[relay]):.1f} | {columns} |")


if __name__ == "__main__":
    main()
