# A displaced owner changed the path of a saved download

**Found by** a model-run test of files. After a takeover, `download` printed a numbered name that did not exist.

**Cause:** `save_download_path` also updated rows that had ended.

**Fix:** It fails for those, which stops the renaming, and `end_download` stores the path that it has saved.

**Cost:** Nothing.

**Test:** `displaced_owner_leaves_the_path_of_a_saved_download_unchanged`.
