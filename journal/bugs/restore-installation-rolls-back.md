# Installing a restore rolled back replicas that already served it

**Finder.** A model-run test of the operator's tools.

**Symptom.** Two replicas got the restored files, and the other three 12 s later. The registry then stayed `recovering`. If the
first two were down during one registration, it resumed without that member.

**Cause.** Once two replicas have the snapshot, the others download it and vote. The documented step then deleted the state of a
live majority, and overwrote `chain-0.seg`, the only evidence of the later checkpoints. Their restart also left no running
majority, and the fork guard waived the other relays' confirmations only for a log that ends at the restore. Those relays were
the lost replicas.

**Fix.** `network restore` writes one segment, `restore-v1-TIME.seg`, whose name overwrites no state. A starting relay takes its
chain and its snapshot, each only if its own is from before that restore, and then deletes the file. Each step is atomic, and the
next start completes an interrupted installation. A start that finds the file of the current restore gets the fork guard's waiver.
A truncated, unreadable or foreign file that the relay needs stops the start with an error. The step also gained the `chown` that
the service needs, and the restart of the admitted relay.

**Tests.** `late_installation_keeps_what_the_restored_registry_has_committed`,
`restore_file_replaces_only_the_state_of_an_earlier_restore`, `truncated_restore_file_is_refused_and_replaces_nothing`.

**Cost.** During the installation a replica's disk holds the file, the new snapshot and the former one.

**Rejected.** Documenting "stop all five first" leaves the loss to one slip. A replica that is restarted without the file, with two
others, before the lost relays are removed still needs `force-recovery`: a lasting waiver would accept rolled-back disks.
