# A suspended majority set the network time back

Found by a model-run test of hosts' faults. Three of five relays were suspended for 200 s. All five then ran 199 s behind their
wall clocks, and no message was accepted.

**Cause.** The network time is the monotonic clock plus an offset, and that clock stops in a suspension. The two running relays
followed the majority back into epochs that they had frozen.

**Fix.** The uptime comes from `CLOCK_BOOTTIME`, which runs through a suspension. That does not help a paused virtual machine, so a relay whose
wall clock has jumped ahead takes that time if two checked peers have it, and a relay whose time agrees with its wall clock waits 60 s
before it follows others back by over 3 s. The case was rerun on real processes with the second part alone.

Two designs were dropped on paper. Electing the time again after a jump lets one bad time server delete a week. Following two
peers forward without a jump can oscillate against a majority that is slow.

**Cost.** A relay that is far ahead of a majority with slow clocks disagrees for 60 s longer. If all relays but one are paused
virtual machines, the time still catches up at only 0.1 s per second, and that one relay is not ready for the length of the pause.

**Tests.** `relay_of_a_suspended_majority_takes_the_time_of_its_wall_clock_and_two_peers`,
`running_relay_follows_a_majority_backward_only_after_a_delay`. No test suspends a machine.
