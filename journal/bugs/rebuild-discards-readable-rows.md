# One damaged byte discarded the outbox and the read marks

- **Found by:** a model-run test of the known issues.
- **Symptom:** after damage to a cache table, a queued text was never sent and a read one arrived again.
- **Cause:** a rebuild copied only the key file.
- **Fix:** it also copies every readable row of the other tables, and searches for the rows behind a damaged page. A text is copied only if it matches its digest. All cursors start again, so what was lost is fetched again.
- **Cost:** a rebuild takes time in proportion to the history. The items of the outbox have no digest, and are copied unverified.
- **Test:** `rebuild_keeps_the_outbox_the_read_marks_and_the_deletions`, `rebuild_keeps_the_texts_on_both_sides_of_a_damaged_page_and_no_changed_one`.
