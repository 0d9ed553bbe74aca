# A wiped relay never rejoined once the first relays had left

Found by a model-run test of operators' slips. The relay stayed `not_ready` without a link, although the others dialed it.

**Cause.** Without a chain, its directory is the network file's, and it closed the connection of every other key.

**Fix.** It answers such a connection with its head in place of the hello. The dialer returns a snapshot of its own head, which
authenticates itself through the handovers, or its own head if the two conflict. The same serves a relay whose stored chain is
older than every running relay.

**Cost.** Anyone can occupy the four slots for such exchanges, which delays only them. The core verifies at most four answers a
second, and reads a snapshot only while it has no checkpoint of the last two epochs.

**Rejected.** The usual page starts three epochs back, so its directory can lack a relay that was just admitted.

**Tests.** `probe_gives_a_wiped_or_long_absent_relay_the_chain`, and `tests/cli/forks.rs` on real processes. The first fails
without the answer. In the original case the wiped relay was ready 0.4 s after its start.
