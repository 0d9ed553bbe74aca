# A running client wrote into a backup that `cp` had put over its database

**Found by** a model-run test of [restores in place](stale-log-changes-backup.md). After `cp backup client.sqlite`, a `listen` kept running and writing.
It mixed the backup with its cached pages, and kept its own view of which messages were stored.

**Cause.** A client compared only the inode, which `cp` keeps.

**Fix.** All connections share the `lineage` id that has last reached the file, in bytes of the `-shm` file that SQLite never uses and clears at the first opening.
Each transaction compares it with the file's own id, as does each read, checkpoint and close after the file's size or times have changed. On a mismatch the client fails with
`HomeReplaced`, and closes without a checkpoint. A counter beside the id shows that the `-shm` file was overwritten too. A process that opens the home meanwhile wakes the
idle owner, and waits up to 1 s for the others to close. No stored format changes.

**Rejected.** File times alone also change with another process's checkpoint. An id that each process remembers misses a new process that writes first.

**Cost.** One `stat` per query, and about two short-lived read-only connections per commit. In one run on a busy machine, the membership tests took 84 s of CPU time with this and the other
fixes of the home and two more tests, against 54 s before. A stopped process keeps an overwritten home from opening until it continues or ends.

**Open.** Each case has a `known_issue_overwrite_*` test. No fix was attempted.

| Case | Why it remains |
|---|---|
| A `cp` that overlaps a checkpoint can leave a mixture. If the checkpoint writes the id last, only the next verification of the checksum notices. | `cp` takes no lock |
| A copy with one commit more passes as the current file | So does the file itself between a checkpoint and the publication of its id |
| A whole home that was copied while the same processes had it open passes, if one that was idle since then writes first | Its `-shm` file is the one that this process has last seen |
| A suspended client that makes a call while another process has the overwritten file open fails until it is opened again | The error is permanent on purpose, because the file can be incomplete |

**Tests:** `running_client_reports_a_backup_that_overwrites_its_database_in_place`, `new_client_wakes_an_idle_owner_*` and `store::overwrite_tests`.
