# A restore undid what the home had done

- **Found by:** model-run tests of contacts, homes, files and the known issues.
- **Symptom:** a blocked contact was active again, a suspended client returned the secret from before a rotation, cancelled and deleted texts were sent, a removed proxy returned, and a partial download stayed on the disk for good.
- **Cause:** the import replaced the database and kept only two settings. It left the rotations in a table that only a running core merged.
- **Fix:** the import merges the home into the staging file before it installs that: channels, names, contacts and inboxes from the keys, and stops and requested deletions from the former database. It deletes the partial files that the result does not name. The removal of a proxy is stored as an empty URL. A left channel returns with a backup that has it, because the home keeps no trace of it.
- **Cost:** a restore no longer brings back a deleted text or a removed contact.
- **Rejected:** treating every pruned digest as a deletion. Imported read marks and a former retention leave such digests too, and the backup's history would go with them.
- **Test:** the module `store::tests::restore::merge`.
