# No download was saved without hard links

**Found by** a model-run test of the command-line program. On a FUSE mount each download was fetched and then deleted.

**Cause:** The renaming needed `RENAME_NOREPLACE` or `link`.

**Fix:** Without both, an empty file reserves the name and is then replaced. An unsupported `set_len` is skipped.

**Cost:** On such a file system a crash between the two steps leaves an empty file.

**Test:** `rename_without_hard_links_replaces_nothing_and_leaves_no_reservation`.
