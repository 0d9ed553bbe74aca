# A backup in another home sent what its original had cancelled

- **Found by:** a model-run test of the known issues. [A restore into the same home](restore-undoes-changes.md) was fixed first.
- **Symptom:** subscribers got a text that the user had cancelled or deleted.
- **Cause:** only the original's database knew of the stop.
- **Fix:** `write_backup` notes what is pending. A later cancellation, replacement or deletion of such a message goes to the devices' channel. A home with restored messages reads that channel before it sends, and reports a stopped one as `ExpiredInFlight`.
- **Cost:** one commit for a backup with pending messages, and an id for the stops among them. A restored home's first send waits for at most 15 s. 0.4.0 ignores the field.
- **Not possible:** the original must get online after the stop, and the backup must be restored while the network retains that update. Nothing else leaves the original. A backup on a full disk notes nothing.
- **Rejected:** publishing every stop, to cover plain copies too. Each replaced typing notice would take an id.
- **Test:** `backup_in_another_home_sends_nothing_that_its_original_has_stopped`.
