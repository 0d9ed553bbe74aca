# A relay with an unreadable chain confirmed an old height

Found by a model-run test of [the fix for read errors](read-error-discards-chain.md), on real processes.

**Symptoms.** Both lost saved registrations.

- After a second start during the error, the relay confirmed rolled-back replicas, which signed a second chain.
- `network restore` took the readable part of the relay's chain for its end, and the relay confirmed that.

**Cause.** Only the process that had set the file aside withheld its confirmation, and only from replicas.

**Fix.** One condition, `Follower::may_lack_head`: a backup is unread, and no newly signed checkpoint has arrived since the start.
Such a relay confirms no height, and says so in its statistics. `network restore` then refuses without `--allow-unconfirmed-chain`.
After the relay has read the backup, it also confirms nothing until the merged chain is written, because it would report the former height.

**Cost.** With a permanently unreadable backup, each start withholds confirmations until the next checkpoint or the file's deletion.
If half of the other relays have one while the replicas restart, the registry waits for the operator.

**Tests.** `relay_with_an_unreadable_chain_confirms_no_height_after_a_second_start` and `relay_with_an_unreadable_chain_confirms_no_restore`.

## Wrong bytes

A model's reading of that fix suspected the same for a failed checksum, and real processes showed it. The start discarded the damaged
checkpoint and all later ones, and the relay then confirmed the shorter chain to a restore and to recovering replicas.

**Fix.** The repair leaves no trace, so the relay first writes `chain-damaged-v1-N`. That counts like an unread backup until a newly signed checkpoint
is on disk. So does a backup that turns out to be damaged. Damage to the last block looks like a write that a power cut has torn. It holds up a restore,
but not the replicas, which would otherwise need the operator after a power cut. For them it remains an older disk, as does a cut at a record's end for both.

**Cost.** One more read of the chain at a start. A restore beside such a relay needs `--allow-unconfirmed-chain`. On a full disk the mark lasts for one process.

**Tests.** `relay_with_wrong_bytes_in_its_chain_confirms_no_height_until_it_gets_a_new_checkpoint` and, on real processes,
`relay_with_wrong_bytes_in_its_last_checkpoint_confirms_no_restore`.
