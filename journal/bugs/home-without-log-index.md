# A home could not be read without its `-shm` file

**Found by** a reading of the code and by model-run tests of homes. `bugs/suspended-full-disk.md` left the first case open.

| Case | Fix |
|---|---|
| Another program takes the space that SQLite frees when it resets the file | The connection falls back to exclusive mode, which keeps the index in memory, and is closed after each call. |
| `identity export` on a read-only home with a `-wal` file alone | The same mode, without locks. An empty log counts as none. |
| `identity export` on a full disk, of a home that needs a migration | After a database error it exports from a copy in memory. |

**Cost.** On a full disk each call opens the database, and of two simultaneous ones, one or both get the former error. Other commands
still need space for a migration.

**Tests:** `home_is_readable_if_its_log_index_cannot_grow_again`, which was an expected failure,
`identity_is_exported_from_a_read_only_home_without_a_new_file` and `identity_is_exported_from_a_home_whose_opening_needs_space`.
