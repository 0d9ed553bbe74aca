# Delegating and rotating the root key

**Problem.** One key signed every roster command and every restore, from an online machine, and was part of the network's id. Its thief
kept the network for good: a restore with the time 2^64 - 1 outranks every later one.

## One signed list

The root key signs a *key list*: a chain of root records, and the current root's grants of delegates and issuer keys. It verifies from the
network file alone, so the file, the directory, a member certificate and the issuer's refusal all carry the same object.

| Option | Verdict |
|---|---|
| Operator commands such as `add_delegate` | They need the current sequence number, so they cannot be signed offline. A thief can starve them by taking each number, or by keeping a replacement pending. |
| One hash-linked log of all key changes | A thief's entry forks it, and the operator's offline copy no longer continues it. |
| **Root records, and grants that each root replaces** | Chosen. A thief cannot fork the records, and a rotation discards its grants whatever their serial. |
| A rotation as a replica handover | It would need the replicas' signatures, which a thief may control, and a change of the Raft voters. |

The list is a field of the directory, and no earlier log can have the request that sets it. So stored logs replay to the same checkpoints, and
the snapshot format is unchanged. The file's list is kept out of the first directory for the same reason.

The signature on the grants covers the number of records. Without that, anyone could publish a commitment together with older grants.

## Ordering chains

Restores are ordered by one number, which is also a Raft term, a file name and a column on phones. A pair of root index and time would have
changed all of those. Instead the index is the number's bits from 48 on, and a root key can sign only its own range.

A planned rotation is no restore, but must beat a thief's restore for a relay that was offline and has met the thief first. So relays and
phones compare the *revocation time*: the later of the last restore and the start of the root key's range. Only the registry uses the restore's own time.

**A rotation names the last restore by its digest.** The first design named its time. A thief could then sign another restore with the same time and
its own replicas, copy the rotation record into that chain, and win by height. The network file of a restore now has the digest, and `keys fetch` adds it to one of 0.3.0.

**The old key also signed checkpoints.** Any checkpoint after a restore was valid under the operator's signature alone. It now needs the current root's.

**Verification now depends on the state.** A replica's cache of verified requests is keyed by the key list too, or a command that was refused for its
sequence number would have stayed valid after its delegate's revocation. A command with unknown fields stops a replica, so a revoked key must not count there either.

## After a thief's restore

The relays then hold the thief's chain, and a snapshot leaves nothing of the earlier one. Keeping replaced chains fails, because the thief can restore
again. `network restore --without-chain` continues the backup's last checkpoint instead. Former replicas stop updating their backups once they are behind.

**A bug that only the whole procedure found.** A relay checked each stored record against its file's root keys. But a stored chain can begin before the restore
that the rotation names, so a relay with the new file dropped its chain, and `network restore` could not read one. The keys now apply from that restore on.

## What a delegate may do

It changes neither replicas nor standbys, not even their addresses, because it could otherwise cut off the registry that has to revoke it. For those commands
the root key signs a delegate with `controls_registry`, so that it never has to be online itself.

## Limits

- On a network of 0.3.0, whoever publishes a successor first wins. Only [a restore and a new network file](bugs/thief-commits-first-successor.md) undo a thief's.
- A phone that has seen no commitment, and then follows a thief's own rotation, needs the operator's network file.
- A relay knows a rotation from its chain or its network file. A wiped one with an old file follows whoever it meets first, until it meets the real chain.

**Tests:** `key_list::tests`, `state::tests::keys`, `replica::tests::keys`, `relays_that_have_seen_a_rotation_refuse_the_former_root_key_and_win_back_one_that_was_offline`,
`successor_recovers_the_network_from_a_thiefs_restore_with_a_backup_from_before_all_key_changes`.
