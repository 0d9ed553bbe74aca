#!/usr/bin/env python3
"""Split the delivery latency by leg and attribute its tail, from the file of `message_cost --trace-file`."""

import argparse
import csv
import gc
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

# Each leg's propagation and wait.
Legs = list[tuple[float, float]]


class Frame(NamedTuple):
    time: float
    sender: str
    source: str
    receiver: str
    destination: str
    numbers: list[str]


class Delivery(NamedTuple):
    latency: float
    cause: str
    legs: Legs
    message_index: str
    send_time: float


Frames = dict[str, dict[str, list[Frame]]]
LEGS = ["phone", "proxy", "second hop", "coordinator", "votes", "entry store", "fanout", "receiver"]
# A phone's request this shortly before a message's send can still delay it.
REQUEST_MS = 500
# A phone has just returned for this long.
RETURN_MS = 1500

with (Path(__file__).parent.parent / "workloads/world-rtt.csv").open() as file:
    ROWS = list(csv.reader(file))[1:]
DELAY_MS = {(a[0], b[0]): float(a[2 + index]) / 2 for a in ROWS for index, b in enumerate(ROWS)}


def load_frames(path: Path) -> Frames:
    """Return the frames by kind and key, oldest first. A phone's other requests have the phone as their key."""
    frames: Frames = defaultdict(lambda: defaultdict(list))
    for line in path.open():
        kind, key, time, sender, source, receiver, destination, *numbers = line.split()
        frame = Frame(int(time) / 1000, sender, source, receiver, destination, numbers)
        frames[kind][sender if kind in ("dial", "reservation", "tree", "ticket") else key].append(frame)
    for by_key in frames.values():
        for same_key in by_key.values():
            same_key.sort(key=lambda frame: frame.time)
    return frames


def get_delay(frame: Frame | None) -> float:
    return DELAY_MS[frame.source, frame.destination] if frame else 0


def split_legs(frames: Frames, send: Frame, publish: Frame, delivery: Frame) -> Legs:
    """Return each leg's propagation and wait, which is at its receiver, or none if the delivery took another path."""
    sealed, nullifier = publish.numbers
    opens, requests, replies = frames["open"][sealed], frames["request"][nullifier], frames["reply"][delivery.numbers[0]]
    if not (opens and requests and replies) or requests[0].sender != opens[-1].receiver:
        return []
    coordinator, reply, writes = requests[0].sender, replies[0], frames["write"][nullifier]
    push = next((push for push in frames["push"][nullifier] if push.receiver == reply.sender), None)
    entry = push.sender if push else reply.sender
    write = next((write for write in writes if (write.sender, write.receiver) == (coordinator, entry)), None)
    if not write and entry != coordinator:
        return []
    departures: Legs = [
        (send.time, 0),
        (publish.time, get_delay(publish)),
        (opens[0].time, get_delay(opens[0]) if len(opens) > 1 else 0),
        (opens[-1].time, get_delay(opens[-1])),
        (requests[0].time, 2 * max(map(get_delay, requests[:4]))),
        ((write or push or reply).time, get_delay(write)),
        ((push or reply).time, get_delay(push)),
        (reply.time, get_delay(reply) + DELAY_MS[reply.destination, delivery.source]),
    ]
    end_times = [time for time, _ in departures[1:]] + [delivery.time]
    return [(delay, end_time - time - delay) for (time, delay), end_time in zip(departures, end_times)]


def find_cause(frames: Frames, send: Frame, publishes: list[Frame], delivery: Frame, legs: Legs) -> str:
    """Name what has delayed a delivery beyond its path."""
    if publishes[0].time > send.time + 1:

        def is_recent(frame: Frame) -> bool:
            return send.time - REQUEST_MS < frame.time < publishes[0].time

        kinds = [kind for kind in ("dial", "tree", "reservation", "ticket") if any(map(is_recent, frames[kind][send.sender]))]
        return "sender: " + (", ".join(kinds) or "proof")
    if send.time < int(delivery.numbers[1]) / 1000 + RETURN_MS:
        return "receiver has just returned"
    if not legs:
        return "large" if int(send.numbers[0]) > 4000 else "another path"
    return "distant proxy" if legs[1][0] > 10 or legs[7][0] > DELAY_MS[frames["reply"][delivery.numbers[0]][0].source, delivery.source] + 10 else "path"


def get_percentiles(samples: Iterable[float]) -> str:
    values = sorted(samples)
    return " / ".join(f"{values[int(len(values) * share)]:.0f}" for share in (0.5, 0.99)) + f" / {values[-1]:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace_file", type=Path)
    parser.add_argument("--start-s", type=float, default=0, help="leave out earlier messages")
    arguments = parser.parse_args()
    gc.disable()
    frames, deliveries = load_frames(arguments.trace_file), []
    for index, [send] in frames["send"].items():
        for frame in frames["delivery"][index] if send.time >= arguments.start_s * 1000 else []:
            publishes = frames["publish"][index]
            legs = split_legs(frames, send, publishes[0], frame)
            cause = find_cause(frames, send, publishes, frame, legs)
            deliveries.append(Delivery(frame.time - send.time, cause, legs, index, send.time))
    deliveries.sort(key=lambda delivery: delivery.latency)
    tail = deliveries[len(deliveries) * 99 // 100 :]
    print(f"p50 / p99 / max: {get_percentiles(delivery.latency for delivery in deliveries)} ms")
    print(f"\n{'cause':40}{'% of all':>9}{'% of tail':>10}  p50 / p99 / max")
    tail_counts = Counter(delivery.cause for delivery in tail)
    for cause, count in Counter(delivery.cause for delivery in deliveries).most_common():
        percentiles = get_percentiles(delivery.latency for delivery in deliveries if delivery.cause == cause)
        print(f"{cause:40}{100 * count / len(deliveries):9.2f}{100 * tail_counts[cause] / len(tail):10.1f}  {percentiles}")
    traced = [delivery.legs for delivery in deliveries if delivery.cause == "path"]
    groups = [traced, traced[len(traced) * 985 // 1000 : len(traced) * 995 // 1000]]
    print(f"\npropagation alone: {get_percentiles(sum(delay for delay, _ in legs) for legs in traced)} ms")
    print(f"{'leg to the':14}{'mean':>8}{'wait':>6}{'at p99':>8}{'wait':>6}")
    for leg_index, name in enumerate(LEGS):
        means = [sum(legs[leg_index][part] for legs in group) / len(group) for group in groups for part in (0, 1)]
        print(f"{name:14}{means[0]:8.1f}{means[1]:6.1f}{means[2]:8.1f}{means[3]:6.1f}")
    seconds = Counter(int(delivery.send_time // 1000) for delivery in tail)
    print("\nseconds with the most of the tail:", ", ".join(f"{second}: {count}" for second, count in seconds.most_common(8)))
    slowest = {delivery.message_index: delivery for delivery in tail}
    for delivery in sorted(slowest.values(), key=lambda delivery: delivery.latency)[-5:]:
        print(f"message {delivery.message_index} of {delivery.send_time:.0f} ms took {delivery.latency:.0f} ms; {delivery.cause}")


if __name__ == "__main__":
    main()
