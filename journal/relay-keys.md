# Rotating a relay's key

**Problem.** A relay's id was derived from its key. A leaked key cost the relay its seats, and the network a copy of its data.

| Option | Verdict |
|---|---|
| A new id that inherits the seats, and succeeds the old id for past epochs | One process would be two relays across the switch, and every index and ring position names the id. |
| **The id comes from the first key, and the entry lists the former ones** | Chosen. A roster has its epoch's key, so no code that verifies votes or receipts changes. |

**Links switch at once, signatures at the lease's end.** The first design switched both with the lease, which leaves a thief linked for an hour and needs every
peer to agree on an instant. The relay instead keeps all its keys, and answers a handshake under the one that the dialer names. So it restarts before the
operator's command, and phones and relays with an old directory still reach it. Each peer drops the link when it sees the rotation, and dials again.

**Replicas.** A handover lists keys, from which ids followed. It now appends the ids if one has rotated, and only then, so that earlier handovers keep
their bytes. The handover is due whenever a replica's key differs from the directory's. A stored pending change would have been lost to a cancellation or a
restore. Among six replicas it needs no intermediate set, because the same relay signs in both.

**Incarnations.** A thief could claim the incarnation 2^64 - 1, which would outdate the relay's votes under any later key. A number now has its key's index in
the bits from 28 on. Accepting only the newest key was rejected: peers pass on the claims of earlier starts, and a wiped validator needs them.

**A wrong guess.** The test on real processes stalled in 3 of about 40 runs. It was not the handover. `network status` shows a replica's last heartbeat for 2 s,
also across a restart, so the test stopped two more replicas while the third was still recovering.

**Limits.** A relay has at most eight keys, because it tries each on a request that it cannot open. A phone whose directory has the old key can be
served by a thief who also controls the relay's address, as by any lying proxy. The gateway keeps a connection that precedes the rotation.

**Tests:** `each_epoch_keeps_its_keys_and_a_wiped_store_repairs_both`, `all_replicas_rotate_their_keys_while_leaders_crash_and_one_is_offline`,
`restore_takes_a_replicas_newest_key_from_the_chain_or_from_its_entry`, `replica_and_relay_rotate_their_keys_while_another_relay_is_offline`.
