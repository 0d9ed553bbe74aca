# `identity export` failed on a read-only home

A lead from a model-run test of the clients, confirmed on a read-only bind mount. A failing disk is remounted read-only just when its
member needs the export.

**Cause.** Opening a home writes to its database, stamp and lock files.

**Fix.** If the database is read-only, the command copies it into memory, migrates the copy and exports from that. The copy has no
driver, so it cannot take over or send. On read-only mounts, a closed home, a killed process's home and one of the previous release each
gave the same code as when they were writable.

**Cost.** Memory for the whole database. Other commands still need a writable home.

**Test.** `identity_is_exported_from_a_read_only_home_without_a_new_file`.
