# A truncated, lost or rolled-back ledger made spent codes work again

The loss and the rollback were documented limits. A model-run test of host faults found that the issuer also started on a ledger
that was cut to half, 20 or 0 bytes.

**Cause.** One file cannot tell that it was once longer.

**Fix.** Each claim goes to two directories before the issuer signs, and a start completes each copy from the other. A record
count in a second file would have detected the damage without repairing it.

**Limit.** If both copies are lost or rolled back together, nothing shows it. The signatures are blind, so the registry cannot
tell which credentials were spent. `--mirror` should therefore be on another disk. Its default is beside the key.

**A bug in the fix.** A model-run test of the upgrade found that an issuer with its key on a read-only mount no longer started. If
the default cannot be created, the mirror is now in `--data`, with a warning. That covers one damaged file, but not the loss of
the directory.

**Cost.** Two fsyncs for each voucher instead of one. Two issuers that share a key file cannot share the default mirror.

**Tests.** `spent_codes_outlive_the_loss_rollback_or_truncation_of_either_copy`,
`default_mirror_is_in_the_data_directory_only_if_it_cannot_be_beside_the_key`.
