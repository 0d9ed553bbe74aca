# After a lost epoch, one stopped relay blocked `wait_until_caught_up`

Found by a model-run test of the stores' fixes, which had caused it. Four of seven relays lost their disks in one epoch, and the reader
was told. When one relay stopped later, the call did not return until it was back, and `--check --allow-lost-epochs` failed.

**Cause.** A retry that could not reach a custodian cleared the epoch's unrecoverable mark. The phone then saw neither that mark nor
enough intact stores, and ignored its own record of the loss.

**Fix.** A retry that fails only for its sources leaves the mark as it is. A phone does not wait for an epoch that it has recorded as
lost, and still reads it. On real processes, with the relays' half of the fix alone, the call returned in 0.3 s and `--check` passed.

**Limit.** By reading: the mark is in memory, and a departure resets it. A store that restarts while a custodian is down counts the epoch
as under repair until that one returns or is dropped, as after any outage.

**Tests.** `unrecoverable_epoch_stays_so_while_a_custodian_is_down` and `request_does_not_wait_for_an_epoch_that_was_reported_as_lost`
each failed without its half.
