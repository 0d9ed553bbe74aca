# Relays discarded their later chain, and then confirmed a restore

**Found by** a model-run test of the operator's tools. After an outage, the first relay to return lagged by a registration and a
withdrawal, and confirmed its own chain to `network restore`. Two relays returned with the later chain, replaced it, and confirmed the
restored height. Both changes were lost without any option.

**Cause.** A later restore replaced any chain at once, so the wait for half of the other relays never saw one ahead.

**Fix.** The restore's checkpoint has a `restore_kind`, by default conditional. While it is the head, a later checkpoint of the
revoked replicas blocks it:

- The holder keeps its chain against a snapshot and a restore file, and returns to it if an unreadable file becomes readable.
- A relay on the restored chain verifies the holder's head, and reports a conflict. Its replica stays in recovery, even a forced one.
  The head is signed, so one holder suffices and a lying relay cannot block.

The replicas sign a successor as soon as they start, and every relay follows that, since it can have answered registrations.
`--discard-later-checkpoints` makes the restore unconditional, for a fork or for stolen keys that keep signing.

| Alternative | Verdict |
|---|---|
| `network restore` requires answers from half of the relays | A holder that returns later is still overwritten, and an offline restore has no protection. Not built. |
| `--allow-unconfirmed-chain` also lifts the block | Every offline restore needs that option. Not built. |
| Compare heights | The restore's own checkpoint hides a lead of one, and forks have unrelated heights. Times are compared. |

**Cost.** A blocked restore must be repeated. The repair of a fork needs the option if the wrong chain is the later one.

**Limit.** A holder that is unreachable until the registry has started blocks nothing, and its checkpoints are undone.

**Tests.** `relay_with_a_later_chain_blocks_a_restore_until_one_continues_that_chain`, the same for a replica,
`relay_leaves_its_later_chain_for_a_restore_that_discards_it_or_has_started`, `only_a_signed_later_checkpoint_blocks_a_conditional_restore`
and `later_chain_that_was_unreadable_replaces_a_conditional_restore`. On eight real relays the restore stayed blocked through
`force-recovery`, and a second one kept the registration and the withdrawal.

## `force-recovery` timed out on a blocked restore

Only the replicas' logs had the cause. A blocked replica now refuses the command with it. The command repeats its request every 2 s, because
the replica that answers can be the holder, or learn of the block later. Both tests of a blocked restore failed with the timeout before.

## `network status` did not name the relay that blocks

It listed only the relays that had seen the conflict. `Statistics.blocking_relay_id` now has the holder, also after that has stopped. A holder outside
the restored directory has no id there. Both tests of a blocked restore expect the name.

## Not a stall: epochs to repair after a restore

With one of nine relays down, two relays that were wiped together still had two epochs to repair after 150 s. `--check` counts such epochs by
design, since the absent relay can have the last copy of a message. It passed 53 s after that relay's return, and no message was missing.

## Repeated restores outranked the later chain

**Found by** a model-run test of this fix. After two blocked restores from a lagging relay, `network restore` refused the later chain as too low,
and named the one that lacked a registration.

**Cause.** The command compared heights, and each restore adds one.

**Fix.** It compares times if either head is a conditional restore, and a relay confirms only a head of the same time. `Statistics` has both
facts, since a relay on a revoked chain serves no view that the command accepts. The second restore from the lagging relay now names the holder.

**Test.** `later_chain_outranks_the_greater_height_of_repeated_restores` failed without the fix. On eight real relays the member was kept.
