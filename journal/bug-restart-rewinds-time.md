# A restart with slow clocks set the network time back

Found by a model-run test of the core. Three replicas were down for 20 minutes, and then all relays restarted with wall clocks that
were a day behind. The network resumed at its last checkpoint, 1,202 s back. `wait_until_caught_up` returned without an accepted
message, and no new one was accepted.

**Cause.** The newest checkpoint was the only floor of the time, but stores go on freezing epochs for a lease after it.

**Fix.** A relay whose time would reopen its newest indexed epoch resumes at the next freeze, before which it must have
stopped. It gives that up once a checked majority is behind, so one disk cannot hold a relay ahead of a running network. Flooring
the wall clocks before the election was dropped on paper: the floors differ by whole epochs, so a bare majority would never agree.

**Cost.** After such a restart the time can be up to 60 s ahead of where it stopped, and returns at 0.1 s per second.

**Still open.** Clocks that are set back too little to reopen an epoch are not noticed. Messages of the epoch that had just opened are then
hidden for up to 40 s. A marker on every disk whenever an epoch opens should close that, and was not tried.

A model-run test of the fix showed that relays without the frozen epoch outvote the others if they are a majority: three that
were down and two on empty disks, of nine. The frozen epoch in heartbeats, with two relays enough for a floor, was not tried.

**Tests.** `network_that_restarts_with_slow_clocks_resumes_after_its_last_frozen_epoch`,
`relay_that_has_frozen_future_epochs_follows_a_running_majority`, and the two `known_issue_*` tests in `clock/cluster_tests.rs`.
