# A home with a zeroed sector never opened again

- **Found by:** a model-run test of homes.
- **Symptom:** every command failed with a NULL column or a constraint error.
- **Cause:** SQLite reads a zeroed cell as a row of NULLs, and only two error codes requested a check.
- **Fix:** any error of the opening that follows from the content requests one, and so does an invalid value in a query. A first opening checks the indexes of the chats, and the whole database is checked once a week. A requested check no longer deletes the marker by which a copy is detected.
- **Cost:** one opening in a week reads the whole database.
- **Test:** `home_with_a_zeroed_sector_works_at_its_second_opening`, `database_is_checked_again_after_a_week`.
