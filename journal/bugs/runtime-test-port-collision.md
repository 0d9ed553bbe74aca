# A runtime test hung when another process took a relay's port

Found by a test run under load: `relays_that_have_all_moved_link_through_the_corrected_network_file` timed out after 120 s.

**Cause.** The tests took ephemeral ports and released them before each start, so another test process could bind one.
That relay failed with `Address already in use`. Nothing read its error, and the first relay waited for its link.
The first run left no relay log, but every reproduced hang had a relay that never listened.

**Fix.** The tests use the devnet's `PortReservations`, which lie below the ephemeral range and hold between processes.
A relay that cannot start now fails the test at once, with its error. The relay is unchanged.

**Test.** With 48 copies of the test on six cores, 5 of 453 runs failed with that error before the reservations, and 0 of 693 after.

## Other programs

A test in `forks.rs` later failed once with a reserved port in use, and left no record of the other owner. The reservation was a UDP socket, so it
held only against this crate's networks. Scripts that ran at the same time picked their ports from the same range by a TCP `bind`,
which is the likely cause. A child that another thread was spawning could also hold a copy of the reservation's probing listener.

**Fix.** On Linux the reservation keeps a TCP socket bound, with `SO_REUSEADDR` and without listening. One test in `roster.rs` still used
a released ephemeral port, and now reserves one. A program that sets `SO_REUSEADDR` itself can still take the port.

**Test.** `reserved_port_is_in_use_for_a_program_that_probes_for_a_free_one`.
