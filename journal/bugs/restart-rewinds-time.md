# A restart with slow clocks set the network time back

Found by a model-run test of the core. Three replicas were down for 20 minutes, and then all relays restarted with wall clocks that
were a day behind. The network resumed at its last checkpoint, 1,202 s back. `wait_until_caught_up` returned without an accepted
message, and no new one was accepted.

**Cause.** The newest checkpoint was the only floor of the time, but stores go on freezing epochs for a lease after it.

**Fix.** A relay whose time would reopen its newest indexed epoch resumes at the next freeze, before which it must have
stopped. It gives that up once a checked majority is behind, so one disk cannot hold a relay ahead of a running network. Flooring
the wall clocks before the election was dropped on paper: the floors differ by whole epochs, so a bare majority would never agree.

**Cost.** After such a restart the time can be up to 60 s ahead of where it stopped, and returns at 0.1 s per second.

**Two more cases.** Clocks that were set back too little to reopen an epoch hid the messages of the one that had just opened, for up to 40 s. And a model-run
test of the fix showed that relays without the frozen epoch outvoted the others: three that were down and two on empty disks, of nine.

Each relay now writes `opened-v1-EPOCH` when an epoch opens. While it sees a clock behind the epochs that it had frozen or opened at its start, its heartbeats
name them. What two relays of the roster name is a floor for all, so one liar moves nothing.

That costs one small file per epoch. Two liars could move a restarted relay's time ahead, so a floor counts only within one lease of the time at which the relay's clock was checked.

**Relays that kept running.** A model-run test of that fix restarted three of five relays with clocks 200 s behind. The other two named only the epochs
of their own start, followed the three back, and accepted nothing for 250 s. A relay that sees a clock over 3 s behind its own now names the epoch that it has
opened last. The others jump to that opening, and to the exact time at the next one. Naming the last frozen epoch too was dropped on paper: it would move them
up to 60 s ahead. `two_running_relays_keep_the_time_of_a_majority_that_restarts_with_slow_clocks` fails without this.

**Tests.** `network_that_restarts_with_slow_clocks_resumes_after_its_last_frozen_epoch`, `relay_that_has_frozen_future_epochs_follows_a_running_majority`,
`restart_with_clocks_set_back_by_seconds_stays_in_the_epoch`, `majority_with_slow_clocks_and_old_disks_keeps_the_network_time` and
`floor_moves_the_time_only_with_two_relays_and_within_a_lease`.

## The margin added up

A model-run test of the fix saw the time nine minutes fast after 18 restarts. The jump to the next freeze froze another epoch, so the next
start jumped again. Six restarts of five real relays, 15 s apart, gained 240 s.

**Failed attempt.** Resuming at the last recorded freeze or opening gains nothing, but set the time back by 15 s in three tests that forbid that.

**Fix.** While its wall clock is over 3 s behind, a relay writes the network time to `clock-v1-0` every 2 s, and a restart resumes there. Only the
first restart has the margin. Later ones go back by the 2 s at most, plus the duration of a write. A relay with a correct clock does not make these writes.

**Test.** `repeated_restarts_with_slow_clocks_do_not_move_the_network_time_ahead`.

## One current disk

One relay's floor could be a lie, so four wiped relays with slow clocks took the fifth 1,200 s back.

**Fix.** At each opening, a relay signs the epoch, and its heartbeats carry that for 2 s. Each peer stores the first, and reports it with
its floor. Holder and signer are two relays, so one is honest. The holder's floor then counts alone, up to the next opening. It does so only for a time
before the signed opening, or a liar could gain an epoch with each signature.

**Cost.** For each relay and epoch, one signature, 80 more bytes in the heartbeats of 2 s, one verification and one small write. A relay of 0.2.0 signs nothing.
A first version sent frames of its own. Their timing moved the pinned p99 of a crash of a tenth of the relays to 610 ms, and that of four other seeds below 600.

**Tests.** `one_current_disk_keeps_the_network_time`, `only_the_valid_signature_of_a_second_relay_cosigns_an_epoch` and
`liar_with_a_signature_moves_only_a_time_that_has_gone_back_and_at_most_to_the_next_opening`.

## A wiped relay that waited

Found by a model's reading of these fixes. A store dates its start as the network time minus its uptime, but a network that resumes from its disks has
stood still. A wiped relay that had waited three minutes for the others counted only the epochs up to 1018 as lost, although its disk had reached 1021.

**Fix.** The start is no earlier than the last jump of the network time that the wall clock did not share. The epochs that are open at such a jump need a merge, as after a restart.

**Test.** `wiped_relay_that_waits_for_a_network_with_slow_clocks_counts_the_last_open_epoch_as_lost`. The case has not run on real processes.
