# A restore revived removed members, with exit status 0

Found twice by model-run tests of the operator's tools. With the chain of a relay that had once been down for five minutes, a
removed member sent again and a takeover was undone. With a backup that was 25 hours old, a member that had withdrawn was
`active` again, although backups up to the unbonding period are accepted. At 23 hours the withdrawal held.

**Cause.** A relay that took a snapshot fetched the older checkpoints again, but not their deltas. That also applied to the
snapshot after a restore. The history ended after 24 hours. `network restore` counted the missing deltas and went on.

**Fix.** Relays fetch missing deltas backward from any peer, checked against each `delta_hash`, and keep the history for the
unbonding period. The restore fails on a chain that lacks a change, unless `--allow-incomplete-chain` is given.

A lead from reading was real too: the restore applied a backup's uncommitted entries, in whose place the registry may have
committed others. It now stops at the last checkpoint that the chain shares, and takes the rest from the chain.

**Limit.** Relays keep 12 MiB of deltas, which is 70,000 changes, or 23 minutes at 50 changes per second. An older backup is
refused. Two days at that rate would take over 1 GB on every relay.

**Cost.** Up to 4 MiB more for deltas, and twice the history, within its limit of 48 MiB. Two new chain messages.

**Tests.** `a_relay_that_took_a_snapshot_fetches_and_stores_the_deltas_before_it`,
`a_forged_delta_does_not_displace_the_real_one`, `a_slashing_stays_in_the_history_for_the_unbonding_period`,
`past_delta_records_of_release_0_2_are_read`, `chain_that_lacks_a_change_since_the_backup_is_refused_unless_the_operator_allows_it`,
`uncommitted_entries_of_a_backup_do_not_replace_what_the_chain_has_published`. On real processes, the outage, a wipe and the
25-hour backup (wall clocks moved with libfaketime) now keep every change.
