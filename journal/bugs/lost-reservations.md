# A restart or a flood lost the reservation of a share in transit

**Found by** a model-run reading of [reservations](undetected-copies.md), and shown in a test. A copy was then granted the same id, and revealed a second share.

**Cause.** Validators kept reservations in memory, and a flood displaced the oldest.

**Fix.** A validator grants a reservation only after the group commit has written it to `reservations-v1-EPOCH.seg`, and keeps it until the epoch closes.
A coordinator gets 100,000 per epoch, and then refusals.
Abstaining after every restart would need no file, but would stop `selkie send` for up to 85 s after each start of a network.

**Cost.** One fsync before each grant. A cell's reservations stop under a flood of
13,000 reservations per second, until the epoch ends. By calculation, that flood takes 90 MB of a validator's disk.

A validator that had lost the file abstained, until [the merge carried reservations](wiped-validator-refuses-reservations.md).

**Tests.** `restart_keeps_the_reservations_of_shares_in_transit` was an expected failure.
`flood_displaces_no_reservation_and_blocks_only_its_coordinator` covers the flood.
