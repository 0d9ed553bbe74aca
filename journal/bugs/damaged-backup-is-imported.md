# A damaged plain backup replaced an intact home

- **Found by:** a model-run test of homes, which zeroed sectors of a backup.
- **Symptom:** the import succeeded, and texts or secrets had changed.
- **Cause:** only SQLite's integrity check ran, which covers no values.
- **Fix:** a backup has a table with a digest of all its rows and its schema, and the import verifies it. `write_backup` checks its copy first, so damage replaces no older backup. A backup of 0.4.0 has no digest, and gets the former check.
- **Cost:** writing a backup reads it twice more, and importing it once more.
- **Rejected:** a hash after the last page, which a truncation removes.
- **Test:** `backup_with_a_zeroed_sector_or_a_flipped_bit_replaces_nothing`.
