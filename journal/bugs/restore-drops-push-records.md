# A restore into an existing home dropped the chats' later push records

- **Found by:** a model-run test of the client, on real processes.
- **Symptom:** texts to a contact from after the backup woke nobody until that contact was online.
- **Cause:** the merge took the contacts from the key file, which has no records. The network had deleted them.
- **Fix:** it also takes the records of the former database, for each chat that has the same rotations there.
- **Cost:** a restore verifies the signature of each new record.
- **Test:** `restore_keeps_the_push_records_that_the_home_has_read_since`.
