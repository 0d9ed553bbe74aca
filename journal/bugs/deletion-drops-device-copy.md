# Deleting an accepted direct text kept it from the other devices

- **Found by:** a model-run test of the known issues.
- **Symptom:** a text that was deleted within a minute reached the contact, but not the member's laptop.
- **Cause:** a deletion erases the text from the home's files, and so erased its waiting copy.
- **Fix:** the copy moves to the memory of the deleting process, and takes the next free id. Its row stays, without content.
- **Cost:** one id.
- **Open:** the copy is lost if that process ends first, or if another process owns the connections, as with `selkie delete`.
- **Rejected:** keeping the copy on disk until its acceptance, which leaves a deleted text in an offline phone's files. Encrypting it there hides nothing, because devices share all keys.
- **Tests:** `copy_of_a_deleted_text_leaves_the_database_and_is_still_sent`, and `known_issue_copy_of_a_deleted_text_survives_a_restart` for the rest.
