# A home with a queued message did not open on a full disk

**Found by** a model-run test of the clients on full file systems. No data was lost.

| Symptom | Cause | Fix |
|---|---|---|
| The opening failed, and with it `write_backup` | It had to mark the pending messages, because a closed home may have been copied | It falls back on the backup's marker file |
| `write_backup` failed on XFS | XFS refused to create that empty file | `send` creates it |
| The opening failed on XFS if that file was missing | An earlier release had queued the message | The process remembers the mark, and each later opening repeats the attempt |
| `identity export` failed on Btrfs after a kill of 0.2.0 | The migration was refused, and the read-only fallback could not extend the `-shm` file | The fallback builds the index in memory |
| SIGBUS on ext4 with 1 KiB blocks | SQLite allocates one block per 4 KiB of the mapped `-shm` file | That file system gets the margin of a copy-on-write disk |

**Cost.** One `open` per `send`. On ext4 with blocks under 4 KiB, a write needs 8 MiB of free space.

**Open.** `write_backup` still fails on a full XFS if the marker file is missing. Other running processes must learn of the backup, so a mark in memory is not enough, and a
counter file can expire. Test: `known_issue_home_whose_pending_message_cannot_be_marked_writes_a_backup`.

**Tests:** `home_with_an_unmarked_message_opens_while_writes_fail_and_marks_it_in_an_existing_file`, `ext4_needs_free_space_only_with_small_blocks`,
`home_whose_pending_message_cannot_be_marked_opens_and_never_rejects_it`, `snapshot_includes_a_log_whose_index_file_is_unusable`.

## Open: SIGBUS while another program fills a Btrfs

**Found by** a model-run stress test of open clients. It is older than these fixes.

**Cause,** by reading. SQLite maps the `-shm` file, and even a read transaction can write to it. On a copy-on-write disk that needs a block, and the margin is checked only at an opening or a commit.

**No fix was attempted.** Btrfs's attribute `NOCOW` might help there, but not after a snapshot or on other file systems.

**Test:** `known_issue_index_page_without_a_block_results_in_an_error`. A full Btrfs needs a mount, so it provokes the same signal by truncating the file.
