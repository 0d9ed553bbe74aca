# The phones' search for proxies

## Problem

`crashes.toml --scale 0.2` at `e3d6a4c3` ran 80 relays on 20 machines. When eight relays were killed, the delivery p50 rose to 11 s and stayed over 3 s for 32 s, while no relay used
more than half of its core. All 16 phone processes were starved. `botnet.toml` had a p99 of 50 s, and starved all of its phone processes too.

The first guess was the hosts, which took much of the relay machines' time. But the phones had used 9,300 CPU seconds, about twice the usual. In a profile of the 10 s after a kill, a phone
machine was 96% busy instead of 32%, and 63% of its samples were in `Group::excludes_proxy`.

## Cause

A phone searches for up to four further proxies, so that almost every pair of a cell and a group of stores allows one. The search was bounded to 48 candidates, which sufficed for 400
relays of 134 owners, where one or two proxies are enough. Here four relays shared an address, and so an owner. Twenty owners need four proxies, and the search tried up to 48⁴ sets. For each it
looked up every remaining pair's members. That is about 0.4 s per phone after a crash, which a real phone would have paid too. The virtual-time tests charge phones no CPU time, so they could not show it.

## Change

Each candidate gets one bit set of the pairs that exclude it, so a step of the search is an intersection. Of the candidates with equal sets, as one owner's are, only the cheapest stays.
The search visits the remaining sets in the same order.

Skipping the permutations of a set would save up to 24 times more. It was not built, because it can change which of two equal sets wins, and so the course of every seeded test.

## Result

Single runs on different machines. The later commit has other changes too, so this is not the gain of the search alone, which was not timed.

| Scale 0.2 | `e3d6a4c3` | `f62bffe8` |
|---|---|---|
| `crashes`: starved phone processes; delivery p99 | 16 of 16; 29 s | 0 of 10; 1.2 s |
| `botnet` | 11 of 11; 50 s | 0 of 10; 0.73 s |
