# A restored home reported a delivered file as cancelled

- **Found by:** a model-run test of files.
- **Symptom:** `selkie cancel` exited with 0 for an upload that had failed in the restored home, although the original home had sent it.
- **Cause:** the tombstone of a stopped upload lost `has_left`, and `cancel_message` read only its reason.
- **Fix:** the tombstone keeps `has_left`, and `cancel_message` checks it.
- **Cost:** none.
- **Test:** `restored_home_does_not_cancel_a_failed_upload_that_its_original_can_have_sent`.
