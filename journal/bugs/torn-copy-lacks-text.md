# A copy that overlapped a commit lacked a text for good

- **Found by:** a model-run test of the known issues, which joined two versions of the file at each page.
- **Symptom:** the restored copy confirmed its catch-up without the text.
- **Cause:** it had an old page of `received` and a new page with the cursor, which SQLite's check accepts.
- **Fix:** a cursor is stored with the number of its commit. If that exceeds the number in the header, which a copy reads first, the home is rebuilt with its readable rows and reads the retention again. A program that reads the header last, or overtakes the writer within one commit, is not detected.
- **Cost:** one integer for each channel.
- **Rejected:** resetting the cursors of every copy, after which each move to a new phone would read a week of every channel.
- **Test:** `copy_that_overlaps_a_commit_has_each_text_of_its_cursor`.
