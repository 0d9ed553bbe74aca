# A home in plain SQLite

## The problem

`client.sqlite` was the live database and the backup format at once. Another program could therefore copy it halfway through a write,
overwrite it while it was open, or put it beside the log of a killed process. Release 0.3.0 detected these cases with a checksum
in triggers, a lineage of random ids, and counters in unused bytes of SQLite's `-shm` file. That took five `unsafe` wrappers and
left five known issues, because detection cannot make a `cp` atomic. Deleted texts stayed in free pages, and leaving a channel ran `VACUUM`.

## The structure

| Rule | What follows from it |
|---|---|
| `keys.sqlite` repeats the keys and channels, and only a rename replaces it | Every copy of a home holds the stake |
| The working database has a random name, and `client.sqlite` is only ever imported | No backup overwrites an open file or meets a journal |
| The journal is truncated, not deleted | A copy of a home brings its own empty journal, which replaces a killed process's |
| A database that fails `integrity_check` is replaced with the key file's content | Damage costs the history, and is reported |

The key file is a database of the same schema. A rebuild is thus an import, and the migrations cover it. Temporary triggers mark a
transaction that changes a key, and that one rewrites the file before it commits. Each join or leave therefore costs in proportion to the
number of channels: 4,000 joins took 8 ms each.

Other structures, which were not built:

| Option | Verdict |
|---|---|
| Keep `client.sqlite` as the working file, and restore only through a call | A user's `cp` still meets a hot journal |
| A fixed working name, and SQLite's backup API to import into it | Other processes see the old version before its migration, and free pages are copied too |
| Rename the file to `client.sqlite` whenever the last client closes it | Keeps backup scripts working, but needs to know the last user, renames at each call of a suspended client, and cannot tell a restore from a close |
| A pointer file that names the working database | Not needed: the former database is deleted before the new one gets its name, and two in one directory are refused |

Two guards were not in the first sketch. Release 0.3.0 creates an empty `client.sqlite` when it runs on an upgraded home, and importing that
would destroy the stake, so a backup must hold the home's identity. SQLite reports `EIO` as corruption, so a database is
discarded only if two checks name the same defect and a plain read of the file between them succeeds.

A copy is checked once: `verified-v1` names the inode and birth time of the file that has passed. An extended attribute changes neither.

On a devnet, 320 `SIGKILL`s of senders and listeners damaged no home and lost none of 28 accepted messages. Of 1,450 copies that were read slowly while
the home was written, all opened with their keys and channel, and 162 were rebuilt. Nothing shows how many of the others had half of a commit.
That is what the checksum found, and it is now a [stated limit](../docs/guarantees.md#limits-of-a-copied-home).

## The journal mode

`measure_journal_modes`, on ext4 on a virtual disk that other jobs shared (load 55 on 32 cores). Each cell has the medians of three alternating runs,
and the worst p99, in ms. *Send* is the two commits before a share leaves. *Store* is the commit before a received message is visible.

| Mode | Syncs per commit | Send | Store | Store and mark as read |
|---|---|---|---|---|
| **Rollback journal, truncated** | 5 | 3.9, 4.2, 10.5; 44 | 1.9, 2.1, 3.2; 28 | 3.9, 4.4, 10.2; 48 |
| Write-ahead log | 1 | 0.9, 4.0, 2.0; 15 | 0.5, 1.0, 0.8; 11 | 0.9, 4.0, 2.2; 15 |
| The same, truncated after each erasure | 1, and more per erasure | 1.5, 2.7, 1.5; 16 | 0.6, 0.7, 0.6; 8 | 2.2, 4.2, 2.3; 27 |

Counted with `strace` on a devnet, one `selkie send` made 24 syncs with 0.3.0 and makes 22, and one received and printed message 10.6 and 10.
The former log was checkpointed and restarted after each commit, so the rollback journal costs no more than that. A plain log would save
about 4 ms per delivery at the median, and perhaps 45 ms at the p99 of this busy disk. No phone's flash was measured.

The rollback journal was chosen anyway. A log keeps deleted texts until it is truncated, which any reader can prevent. It maps a file, which
raises SIGBUS on a full copy-on-write disk, and each idle connection holds a lock. The price of the journal is that a process that is stopped in a read now
blocks writers too, and that a full disk refuses even a deletion.

## Erasure

`secure_delete` is enough only with a recent SQLite. With 3.40, deleting 18,000 of 20,000 interleaved rows left 14 texts in the file: a
page that is rebuilt kept old cells in its unallocated gap. Version 3.55 zeroes that gap, and [3.54 does not](encrypted-home.md). `store/tests/erasure.rs` repeats the experiment, so that an update
cannot bring this back. An import uses `VACUUM INTO`, which drops what earlier releases left in free pages, and `auto_vacuum` returns freed pages at each commit.
Leaving an empty channel beside 285 MB of history now takes 0.05 s.

## Claims

| Option | Verdict |
|---|---|
| A lock on one byte per message, as before | Needs `unsafe`, a different struct on 32-bit Android, and a fork handler |
| A lease that is a row | Another commit per message, and a killed reader's message waits for the lease's end |
| The standard library's file locks | Unsupported on Android, and a forked child inherits them |
| **A POSIX lock on a file per claim** | Safe calls only. It ends with the process, and no child inherits it. |

Suspending turns each held claim into a lease, which is the file with the process's id. A first idea was to hand out further leases while
suspended, but marking each message as read takes the database's lock at moments that the app does not control. `receive` therefore waits for `resume`.

Without the fork handler, the child of a killed owner keeps `owner.lock`. The other processes displace it after 5 s, like a stopped one.
