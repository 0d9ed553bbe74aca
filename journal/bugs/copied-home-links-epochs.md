# A copied home sent under one rare root in two epochs

- **Found by:** a model-run test of the known issues.
- **Symptom:** the copy's text was accepted under the late root that its original had used in the previous epoch.
- **Cause:** the copy preceded the original's `late_root_time`, and knew of no other device.
- **Fix:** a detected copy, a restored backup and a rebuilt home count every late root as used, until they record one themselves. That needs no clock.
- **Cost:** such a home can wait for a later checkpoint, as one with other devices does.
- **Test:** `copy_and_restored_backup_count_every_late_root_as_used`.
