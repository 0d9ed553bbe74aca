# A short read error at a start cut the registry's log

Found by a model-run test of disk faults. One block of `registry-log-0.seg` gave `EIO` on all replicas for 3 s, and the registry then needed a restore.

**Cause.** [An earlier fix](bug-read-error-blocks-start.md) took every unreadable block for damage. An unreadable descriptor or snapshot block emptied the log too.

**Fix.** A replica loads with strict reads, for which `EIO` is an error that discards nothing, and retries every 5 s. It takes unreadable bytes
for damage only once a majority of the replicas has sent it replication messages. Those have loaded their states, so one has each committed entry.

**Cost.** With permanently bad sectors on three replicas, the registry waits until an operator deletes the `registry-*` files of one.

**Test.** `transient_read_error_at_the_start_of_all_replicas_loses_no_member`.

**Open.** A start still discards the unreadable records of the chain, evidence, incarnations and markers, and does not hand off unreadable shares
from its last seconds. A relay reads most of these before it has links, so the same rule would keep it from starting with a bad sector. Keeping the former
file, and merging it into the running chain later, was not tried. `known_issue_chain_records_outlast_a_read_error_at_the_start` shows it.
