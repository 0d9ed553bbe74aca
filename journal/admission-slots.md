# Admission slots of several devices

## Problem

A member has two admission nullifiers for each relay and hour, and a second connection with one of them replaced the first.
Every home used slot 0, so two devices closed each other's connections at each common relay. In a network of five relays
they nearly always have one.

## Options

| Option | Result |
|---|---|
| Draw the slot, and switch after an eviction | Not built. Half of the meetings still cost a working device its connection and subscriptions. A third device evicts one of two, which can evict another elsewhere. |
| More slots | Not built. Each slot has its own quotas, so this multiplies what one stake can ask of a relay. |
| The relay refuses the newcomer | Chosen. The newcomer pays one more proof, and no working connection ends. |

The relay must still let a device replace its own dead connection. A device stores its proof for the hour, and proofs are
randomized, so equal bytes mean the same device. That needs no identifier. Copies of a home share stored proofs, so the
replaced connection is told, and drops its proof. Tools make a new proof for each session, so the refusal is opt-in.

The first slot was drawn per process, and [is now stored](bugs/devices-share-admission-nullifier.md). A device that finds no slot at all [evicts another](bugs/sixth-device-never-connects.md).

## Measured

Four devices of one member, as processes on five relays, made 4, 3, 2 and 2 connections at their start, and none in 40 s that
began with a message from each. In virtual time, a device finds the last two of ten slots. One that finds none reports `ADMISSION_IN_USE` and keeps
trying, at the cost of a proof for each attempt.
