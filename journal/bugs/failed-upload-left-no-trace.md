# A failed upload left no trace

**Found by** a model-run test of the command-line program. A file that was renamed after `send --timeout` had exited appeared in no output and no history.

**Cause:** A failed upload became a tombstone, which the history skips. Only the first `send` looked at its state.

**Fix:** It becomes a settled entry with `upload_failed`, whose text is the name and the caption. `listen` prints the cause.

**Cost:** The name stays in the home like any text, until deletion or the history retention.

**Test:** `failed_upload_is_in_the_history_until_it_is_deleted`.
