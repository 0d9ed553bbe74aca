# A restore forgot the members that were newer than the backup

The dropped registrations were a documented limit. A model-run test of operators' mistakes found two consequences: such a
member could register again after its withdrawal, and after an offense whose evidence was still pending.

**Cause.** Deltas named no owner key or voucher, so the restore could not rebuild a member's record. The restored registry then
refused the evidence as belonging to no member, and relays dropped it after two such answers.

**Fix.** After a checkpoint of version 2, each delta has 36 bytes for each registration: the hashes that the member and voucher
tables hold. A new kind of log entry cuts those checkpoints, so stored logs replay to the checkpoints that were signed from
them. Relays submit answered evidence again after a restore, and keep it for the evidence retention.

**A failed first version.** On real processes, a phone registered between the upgrade and the first checkpoint of version 2. Its
delta had no owner, and the restore refused the backup from before the upgrade. The leader now cuts that checkpoint at once,
and takes no registration before it. A model-run test of the upgrade found the same for registrations that 0.2.0 had committed but
not published. The restore takes those from the backup's log, if the next delta puts them into a leaf.

**Cost.** 38 bytes per registration to every relay. The snapshot has one more item. An issuer that also runs a relay can match the
owner key of a refund with its commitment, which before took a replica.

**Tests.** `every_member_gets_the_status_that_the_chain_gave_it`,
`members_newer_than_the_backup_are_refunded_or_slashed_after_two_restores`,
`evidence_that_the_registry_has_answered_is_submitted_again_after_a_restore`,
`upgraded_registry_takes_no_registration_before_its_deltas_can_list_it`,
`registrations_that_were_pending_at_the_upgrade_are_taken_from_the_backup`.

On real processes, eight relays and an issuer of 0.2.0 were upgraded in place. Phones of 0.2.0 then registered, sent, received,
withdrew, took over and got a refund. A replica that replayed its log and a wiped one formed a majority with a third. The backup
of 0.2.0 was restored onto the new chain with every member.
