# One unreadable file kept a relay from starting

Found by a model-run test of hosts' faults: with `EIO` on `chain-0.seg`, the relay exited with status 1. Reading found that an exhausted
quota does the same.

**Cause.** Only a failed checksum was repaired. The rewrite of an inherited file's tail tolerated `ENOSPC`, but not `EDQUOT`.

**Fix.** A read that gives `EIO` is repeated in blocks of 4 KiB, and a block that fails again is damage. The repair reads the file
once more, and copies the intact records to a new one, because a write to a bad sector can fail too. Other errors, such as `EMFILE`,
discard nothing. `EDQUOT` counts as a full disk.

**Cost.** A disk that takes writes but fails every read for a while loses the files that are read in that time, and fetches them again.

**Tests.** `relay_starts_with_a_bad_sector_in_every_file`, `bad_sector_costs_only_its_records` and
`a_full_disk_stays_readable_after_a_restart` failed without the fix. The first case passes on real processes. `EDQUOT` was only injected.
