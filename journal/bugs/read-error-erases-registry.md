# A short read error at a start cut the registry's log

Found by a model-run test of disk faults. One block of `registry-log-0.seg` gave `EIO` on all replicas for 3 s, and the registry then needed a restore.

**Cause.** [An earlier fix](read-error-blocks-start.md) took every unreadable block for damage. An unreadable descriptor or snapshot block emptied the log too.

**Fix.** A replica loads with strict reads, for which `EIO` is an error that discards nothing, and retries every 5 s. It takes unreadable bytes
for damage only once a majority of the replicas [runs](wiped-replica-permits-discard.md), and so has each committed entry.

**Cost.** With permanently bad sectors on three replicas, the registry waits until an operator deletes the `registry-*` files of one.

**Test.** `transient_read_error_at_the_start_of_all_replicas_loses_no_member`.

A relay's other files have [another fix](read-error-discards-chain.md).
