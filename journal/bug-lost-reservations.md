# A restart or a flood lost the reservation of a share in transit

**Found by** a model-run reading of [reservations](bug-undetected-copies.md), and shown in a test. A copy was then granted the same id, and revealed a second share.

**Cause.** Validators kept reservations in memory, and a flood displaced the oldest.

**Fix.** A validator grants a reservation only after the group commit has written it to `reservations-v1-EPOCH.seg`, and keeps it until the epoch closes.
A coordinator gets 100,000 per epoch, and then refusals. After a read error on that file or a detected loss of its disk, a validator
grants none in the epochs that were open at its start. Abstaining after every restart would need no file, but would stop `selkie send` for up to 85 s after each start of a network.

**Cost.** One fsync before each grant. With three of a cell down, a wipe of a fourth stops its reservations for up to 85 s. So does a flood of
13,000 reservations per second at one cell, until the epoch ends. By calculation, that flood takes 60 MB of a validator's memory and 90 MB of its disk.

**Limit.** A rollback of a disk within one run, or a second restart just after a wipe, is not seen as a loss. That matters only if the other validator that the
two quorums share has lost its reservation too, or lies.

**Tests.** `restart_keeps_the_reservations_of_shares_in_transit` was an expected failure. `validators_that_have_lost_reservations_grant_none_in_that_epoch`
and `flood_displaces_no_reservation_and_blocks_only_its_coordinator` cover the rest.
