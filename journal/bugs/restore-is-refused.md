# An intact backup was refused

- **Found by:** a model-run test of homes.
- **Symptom:** the import failed beside a damaged key file, after a failed registration, and after a refund.
- **Cause:** it passed on the key file's errors, and compared any stored secret with the backup's.
- **Fix:** a defective key file is replaced by the database's verified keys, or counts as absent. Only an identity that may have cost a stake is protected, and of two that are linked by refunds the later stays.
- **Cost:** none.
- **Test:** `backup_is_restored_beside_a_damaged_key_file`, `backup_replaces_an_identity_only_if_that_has_cost_no_stake`, `backup_from_before_two_refunds_keeps_the_current_identity`.
