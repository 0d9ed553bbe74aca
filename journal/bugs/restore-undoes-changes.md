# A restore undid what the home had done

- **Found by:** model-run tests of contacts, homes, files and the known issues.
- **Symptom:** a blocked contact was active again, a suspended client returned the secret from before a rotation, cancelled and deleted texts were sent, a removed proxy returned, and a partial download stayed on the disk for good.
- **Cause:** the import replaced the database and kept only two settings. It left the rotations in a table that only a running core merged.
- **Fix:** the import merges the home into the staging file before it installs that: channels, names, contacts and inboxes from the keys, and stops and requested deletions from the former database. It deletes the partial files that the result does not name. The removal of a proxy is stored as an empty URL. A left channel returned at first, with its queued messages, because the home kept no trace of it. Each leave now keeps a hash of the channel's secrets, and the import removes such a channel.
- **Cost:** a restore no longer brings back a deleted text, a removed contact or a left channel. Whoever has both the home and that channel's secret can tell that it was joined.
- **Rejected:** treating every pruned digest as a deletion. Imported read marks and a former retention leave such digests too, and the backup's history would go with them.
- **Test:** the module `store::tests::restore::merge`.
