# A home with a queued message did not open on a full disk

**Found by** a model-run test of the clients on full file systems. No data was lost.

| Symptom | Cause | Fix |
|---|---|---|
| The opening failed, and with it `write_backup` | It had to mark the pending messages, because a closed home may have been copied | It falls back on the backup's marker file |
| `write_backup` failed on XFS | XFS refused to create that empty file | `send` creates it |
| SIGBUS on ext4 with 1 KiB blocks | SQLite allocates one block per 4 KiB of the mapped `-shm` file | That file system gets the margin of a copy-on-write disk |

**Cost.** One `open` per `send`. On ext4 with blocks under 4 KiB, a write needs 8 MiB of free space.

**Limit.** On a full XFS, the marker is still missing for a message that an earlier release has queued, or whose database was copied alone.

**Tests:** `home_with_an_unmarked_message_opens_while_writes_fail_and_marks_it_in_an_existing_file`, `ext4_needs_free_space_only_with_small_blocks`.
