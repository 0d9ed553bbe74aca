# A backup replaced a link, and deleted another backup's staging file

- **Found by:** model-run tests of apps and of the known issues.
- **Symptom:** `backup` succeeded without writing to a link's target or a pipe. Of two concurrent backups to one path, one failed.
- **Cause:** the staging file was renamed over whatever had the name, and every other staging file counted as a killed process's.
- **Fix:** an existing path is resolved, and must be a regular file. A backup holds a shared lock on its directory, and cleans up only if it can get that exclusively.
- **Cost:** a backup waits for a second if another program has locked the directory.
- **Rejected:** locking the staging file, because on macOS and NFS that conflicts with SQLite's own locks.
- **Test:** the module `store::tests::restore::backup_paths`.
