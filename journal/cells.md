# Cells

## Problem

With a group for each position on a ring, every relay votes with every other. Among 8 relays that fills batches, and a core
carries 640 messages/s. Among 80 or 400 each frame travels alone, and a core carries about 250. A random group of eight also
spans the world, so its fifth vote is an ocean away, and a continent that is cut off has no quorum at all.

## Options

Propagation alone, modelled for 400 relays:

| Placement | p50 / p99 (ms) | Usable ids of 20, inside / outside a cut-off Europe | Asia-Pacific |
|---|---|---|---|
| Ring, votes straight to the stores (0.1.0) | 252 / 400 | 0 / 17 | 0 / 19 |
| Ring, votes back to a well-connected coordinator | 258 / 410 | 0 / 17 | 0 / 19 |
| Cells in Europe and the Americas | 205 / 315 | 10 / 10 | 0 / 20 |
| Cells in three zones, 2 : 2 : 1 | 215 / 352 | 8 / 12 | 4 / 16 |

## Measurement

All three placements are in `9e9d8c5`: a directory without a layout has ring groups, and a layout without zones has cells of
random members. `peak.toml --scale 0.2` for 60 s on 80 relays, one run each, with the rest of the new path in place:

| Placement | Delivery p50 / p99 (ms) | Relay CPU per message (ms) |
|---|---|---|
| Ring groups | 396 / 634 | 5.01 |
| Cells of random members | 414 / 639 | 4.66 |
| Cells in three zones, two runs | 294 / 443, 296 / 444 | 4.36, 4.28 |
| 0.1.0, for comparison | 290 / 441 | 9.09 |

## Decision

Cells in zones. Their closeness wins back all that batching and the single vote route cost, 190 ms at p99, and no more.
Random cells lose: they fill batches, and keep the ring's distances. They remain as the layout without zones, which is right
for a network in one region. Ring groups remain because stored certificates of earlier epochs verify only against them.

A roster has one cell for eight relays, up to 50. Beyond 400 relays the cells' batches therefore stay as full.

## Costs

- The larger side of a partition keeps fewer ids, and a single cut-off region still has none.
- Three relays in eight coordinate, and they run out of CPU time first: see [the message path](message-path.md#beyond-the-peak).
- A coordinator sees about three times as many pairs of proxy and tag: see [the audit](privacy-audit.md).
