#!/usr/bin/env python3
"""Models how many of a workload's channels a store can single out by the regions of their fanouts.

The model has the simulator's regions and the fanouts of a 0.2.0 client, but no faults or reconnections.
docs/privacy.md explains the figures.
"""

import argparse
import csv
import math
import random
import tomllib
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any, NamedTuple

ROWS = list(csv.DictReader((Path(__file__).parent.parent / "workloads/world-rtt.csv").read_text().splitlines()))
SHARES = {row["region"]: float(row["share"]) for row in ROWS}
# Each hub's share of the coordinators.
HUBS = {"eu-west": 0.4, "na-east": 0.4, "na-west": 0.2}
COORDINATOR_WEIGHT = 0.25
NEAREST_HUBS = {row["region"]: min((int(row[hub]), hub) for hub in HUBS)[1] for row in ROWS}
# The bounds count a larger channel as singled out, instead of enumerating its patterns.
MAX_ENUMERATED_SUBSCRIBERS = 20

# The sorted regions of a channel's subscribers or fanouts.
Pattern = tuple[str, ...]
# For a phone in each region, the probability of each region of its fanout.
Rule = dict[str, dict[str, float]]
# For each region, the weight of each of its relays in a draw.
Weights = dict[str, list[float]]


class Channel(NamedTuple):
    subscribers: Pattern
    messages_per_epoch: float


def draw_channels(traffic: dict[str, Any]) -> list[Channel]:
    channels = []
    for spec in traffic["channel_classes"]:
        weights = [(index + 1) ** -spec.get("zipf", 0) for index in range(spec["channels"])]
        scale = 60 * traffic["phases"][0]["messages_per_s"] * spec["share"] / sum(weights)
        for weight in weights:
            regions = random.choices(list(SHARES), list(SHARES.values()), k=spec["subscribers"])
            channels.append(Channel(tuple(sorted(regions)), scale * weight))
    return channels


def weigh_relays(relay_count: int) -> Weights:
    coordinator_count = 3 * min(50, math.ceil(relay_count / 8))
    weights = {}
    for region, share in SHARES.items():
        seat_count = round(HUBS.get(region, 0) * coordinator_count)
        indices = range(max(1, round(share * relay_count)))
        weights[region] = [COORDINATOR_WEIGHT if index < seat_count else 1.0 for index in indices]
    return weights


def build_rule(weights: Weights, uses_hubs: bool) -> Rule:
    rule = {}
    for home, hub in NEAREST_HUBS.items():
        pool = {region: sum(weights[region]) for region in (home, hub if uses_hubs else home)}
        rule[home] = {region: weight / sum(pool.values()) for region, weight in pool.items()}
    return rule


def match_equal_patterns(channels: list[Channel], rule: Rule, weights: Weights) -> float:
    """Returns the audit's figure for two sampled epochs, as a number of channels."""

    def draw_pattern(channel: Channel) -> Pattern:
        regions = [random.choices(list(rule[home]), list(rule[home].values()))[0] for home in channel.subscribers]
        fanouts = {(region, random.choices(range(len(weights[region])), weights[region])[0]) for region in regions}
        return tuple(sorted(region for region, _ in fanouts))

    pairs = [(draw_pattern(channel), draw_pattern(channel)) for channel in channels]
    counts = Counter(second for _, second in pairs)
    return sum(1 / counts[second] for first, second in pairs if first == second)


def compute_probabilities(subscribers: Pattern, rule: Rule) -> dict[Pattern, float]:
    """Returns the distribution of the fanouts' pattern, in which a shared fanout counts once for each phone."""
    probabilities: dict[Pattern, float] = {(): 1.0}
    for home in subscribers:
        extended: dict[Pattern, float] = defaultdict(float)
        for region, share in rule[home].items():
            for pattern, probability in probabilities.items():
                extended[tuple(sorted((*pattern, region)))] += probability * share
        probabilities = extended
    return probabilities


def compute_count_likelihoods(rates: list[float]) -> dict[int, float]:
    """Returns the highest likelihood of each level. A level is twice the root of a Poisson count, and has variance 1."""
    likelihoods: dict[int, float] = defaultdict(float)
    for mean in {round(2 * math.sqrt(rate), 1) for rate in rates}:
        for level in range(int(mean) - 3, int(mean) + 5):
            likelihoods[level] = max(likelihoods[level], math.exp(-((level - mean) ** 2) / 2) / math.sqrt(math.tau))
    return likelihoods


def bound_matches(channels: list[Channel], rule: Rule, uses_counts: bool) -> float:
    """Returns for how many tags the likeliest channel is right, given each channel's subscribers' regions and rate."""
    rates = defaultdict(list)
    for channel in channels:
        if len(channel.subscribers) <= MAX_ENUMERATED_SUBSCRIBERS:
            rates[channel.subscribers].append(channel.messages_per_epoch)
    best: dict[tuple[Pattern, int], float] = defaultdict(float)
    for subscribers, channel_rates in rates.items():
        levels = compute_count_likelihoods(channel_rates) if uses_counts else {0: 1.0}
        for pattern, probability in compute_probabilities(subscribers, rule).items():
            for level, likelihood in levels.items():
                best[pattern, level] = max(best[pattern, level], probability * likelihood)
    return sum(best.values()) + len(channels) - sum(map(len, rates.values()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=argparse.FileType("rb"))
    workload = tomllib.load(parser.parse_args().workload)
    random.seed(workload.get("seed", 0))
    channels = draw_channels(workload["traffic"])
    weights = weigh_relays(workload["network"]["relays"])
    for name, uses_hubs in [("own region only", False), ("with hubs", True)]:
        rule = build_rule(weights, uses_hubs)
        equal = match_equal_patterns(channels, rule, weights) / len(channels)
        bound, count_bound = (bound_matches(channels, rule, uses) / len(channels) for uses in (False, True))
        print(f"{name}: {equal:.2%} by equal patterns, at most {bound:.2%}, {count_bound:.2%} with message counts")


if __name__ == "__main__":
    main()
