# Journal

Each file records one design decision: the problem, the options that were tried with their numbers, and the choice. An entry
describes the code of its time, and [the docs](../docs) describe today's. [`bugs/`](bugs) has one entry for each bug.

## Proofs and membership

- [The circuit and the tree](circuit.md)
- [The prover](prover.md)
- [Making Groth16 verification fast](verifier.md)
- [A review of the Ed25519 arithmetic](ed25519-review.md)
- [What a voucher signs](vouchers.md)
- [Serving the membership tree from ordinary relays](tree-service.md)

## The path of a message

- [The message path for 400 relays](message-path.md)
- [Cells](cells.md)
- [The route of votes](vote-route.md)
- [How many validators verify a proof](attestation.md)
- [Validator recovery](validator-recovery.md)
- [Reserving every message id](reservations.md)
- [A rate for reservations](reservation-floods.md)
- [Getting a message from its stores to a fanout](push-and-announce.md)
- [Hiding a channel's regions](fanout-regions.md)
- [Checking a fanout](witness.md)
- [What a proxy and a fanout take on trust](lying-targets.md)
- [Service in a cut-off zone, and the backlog after it](zone-service.md)
- [Shorter detours](detours.md)
- [Failover with reservations](faster-failover.md)
- [Placeholders that outlast their connection](lost-placeholders.md)
- [The tail of the peak's deliveries](delivery-tail.md)
- [Relays on machines that stall](noisy-machines.md)
- [Batched reservations, aggregated signatures and early votes](message-cost.md)

## Storage and placement

- [The seat table](seat-table.md)
- [Segment logs and the epoch index](segment-logs.md)
- [Damage in segments](segment-damage.md)
- [Replication, completeness and custody](completeness.md)
- [Repair on slow links, and when a relay may go down](repair.md)
- [Disk capacity](disk-capacity.md)
- [Weights, marks and limits](weights.md)
- [The speed of a repair, and a lost provider](repair-speed.md)
- [The work that a lost provider causes](recovery-work.md)
- [The shards of attachments](shards.md)
- [Which relays carry shards](transfer-proxies.md)
- [The speed of files](file-speed.md)

## The registry

- [Cutting and signing checkpoints](checkpoint-signing.md)
- [Spreading checkpoints and evidence](checkpoint-spreading.md)
- [The directory as deltas](directory-deltas.md)
- [Not believing the registry's leader](registry-leader.md)
- [One lying replica against Raft](registry-lying-replica.md)
- [Five to seven replicas](registry-replica-count.md)
- [Recovering a registry replica](registry-recovery.md)
- [Restoring the registry](registry-restore.md)
- [A registry with 100 million former members](registry-snapshots.md)
- [Ten million members in one gigabyte](registry-memory.md)
- [Registration on starved relays](registry-overload.md)
- [Where the registry departs from openraft's advice](registry-openraft.md)
- [Replicas of two releases](registry-message-format.md)
- [Suspension instead of the drop](suspension.md)
- [Standby replicas and automatic backups](standbys-and-backups.md)
- [Successors that repeat](successor-sets.md)
- [The root key and its delegates](root-keys.md)
- [The issuer's key, and two issuers](issuer-keys.md)
- [Rotating a relay's key](relay-keys.md)
- [Monitoring the whole network](monitor.md)
- [Following the operator's manual](operator-procedures.md)

## The relay

- [The relay's modules, and what its roles share](relay-structure.md)
- [Protocol versions](versions.md)
- [Transport and runtime](transport.md)
- [The runtime under load](runtime.md)
- [Timers in the core, and the cost of a round](event-loop.md)
- [Several threads for one state machine](threads.md)
- [Flow control between relays](flow-control.md)
- [Failure detection with few pings](few-pings.md)
- [Who may set the network time](network-time.md)
- [What phones cost a proxy](proxy-capacity.md)
- [Congestion control](overload.md)
- [Goodput under overload](goodput.md)
- [Sharing a relay among unauthenticated connections](flood-protection.md)

## The phone

- [The client's network stack in three layers](client-layers.md)
- [The phone's calls to the registry and the issuer](registry-calls.md)
- [Several devices of one member](devices.md)
- [Contacts](contacts.md)
- [Two homes of one member](takeover.md)
- [Admission slots of several devices](admission-slots.md)
- [A home in plain SQLite](plain-sqlite-home.md)
- [Several processes on one identity](client-processes.md)
- [Where a phone starts to read, and what it keeps](read-positions.md)
- [Idle traffic and catch-up](client-idle-and-catch-up.md)
- [Admissions for a woken phone](prepared-admissions.md)
- [A quiet radio in the background](background-mode.md)
- [Inboxes, and what receiving costs](inboxes.md)
- [Failover on the phone](client-failover.md)
- [Slow links and sleeping phones](slow-links.md)
- [Sleep, name servers, tunnels and firewalls](ordinary-networks.md)
- [Silent items](silent-items.md)
- [Which message gets the next id](outbox-scheduling.md)
- [One order for all subscribers](message-order.md)
- [Attachments on the phone](attachments-on-the-phone.md)
- [An encrypted home](encrypted-home.md)
- [The home's proxy, and what a deletion reaches](proxy-and-deletion.md)
- [Getting a wake-up from the sender to a gateway](push-tokens.md)
- [The push gateway](push-gateway.md)
- [Push on the phone](push-on-the-phone.md)
- [Wrappers around the generated bindings](bindings.md)

## Measurements

- [Baseline](baseline.md)
- [CPU cost per message](cost.md)
- [What a saturated relay spends its time on](saturation.md)
- [What the fixes of 0.3.0 cost on the message path](cost-of-the-fixes.md)
- [The peak on separate machines](scale.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The phones' search for proxies](proxy-search.md)
- [Earlier figures](earlier-figures.md)
- [The slowest messages while relays fail](slowest-messages.md)
- [Runs of the store](storage-runs.md)
- [Runs of floods, heavy users and overload](flood-runs.md)
- [Attacks of members, and what the fault workloads found](member-attacks.md)
- [The peak with every id reserved](peak-with-reservations.md)
- [Simulating contacts, absences and suspended phones](simulated-sleepers.md)

## Testing

- [Load generator and checker](simulator.md)
- [One in-memory harness](harness.md)
- [Deterministic simulation](deterministic-simulation.md)
- [A liar that nobody scripted](general-liar.md)
- [Auditing unlinkability](privacy-audit.md)
- [Fuzzing](fuzzing.md)
- [An independent fault check](fault-check.md)
- [What the fixes after 0.4.0 cost at the peak](cost-of-fixes.md)
- [A model test of the phone](phone-model-test.md)
- [A review of changed tests](test-review.md)
- [Tests that had never been seen to fail](tests-without-their-fixes.md)
- [A network that was not ready after its first start](first-start-hang.md)
- [Two homes sent across a partition, and nobody was slashed](lead-missed-slashing.md)
- [Tests that survive a change of timing](test-seeds.md)
