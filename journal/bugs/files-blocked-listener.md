# Invented files stopped `listen --download-dir`

**Found by** a model-run test of hostile members. After 64 descriptors that named a stopped relay, no text was printed.

**Cause:** The listener claimed nothing while its downloads were full.

**Fix:** It keeps claiming, and further files wait in a queue. Those files still wait behind the 64.

**Cost:** A waiting file keeps its descriptor in memory.

**Test:** `text_passes_more_files_than_are_fetched_at_once`.
