# Invented files stopped `listen --download-dir`

**Found by** a model-run test of hostile members. After 64 descriptors that named a stopped relay, no text was printed.

**Cause:** The listener claimed nothing while its downloads were full.

**Fix:** It keeps claiming, and further files wait in a queue. After 30 s without progress, up to 16 of those replace the latest downloads that have no part yet, which then queue again.

**Cost:** A waiting file keeps its descriptor in memory.

**Tests:** `text_passes_more_files_than_are_fetched_at_once`, `later_files_replace_downloads_that_never_arrive`.
