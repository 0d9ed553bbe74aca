# Deleting an accepted direct text kept it from the other devices

- **Found by:** a model-run test of the known issues.
- **Symptom:** a text that was deleted within a minute reached the contact, but not the member's laptop.
- **Cause:** a deletion erases the text from the home's files, and so erased its waiting copy.
- **First fix:** the copy moved to the memory of the deleting process. It was still lost if that process ended first, or if another one owned the connections, as with `selkie delete`.
- **Fix:** each device has an X25519 key of its own. The deletion encrypts the waiting copy for the other devices' keys, so it stays on disk although this home cannot read it. An identity code has the
  importer's secret and the known public keys, and each device announces its key once. The copy in memory remains for devices without a known key.
- **Cost:** one id for the copy, and one for each device's announcement. An identity code has about 70 bytes more, and a copy is split 181 bytes earlier.
- **Open:** only the memory serves a device of 0.4.0, or one whose key has not arrived yet. [A second key](replaced-home-misses-deleted-text.md) serves replaced homes and those of one code. For 0.4.0 no fix exists: it reads only what the shared keys decrypt, and the deleting home has those.
- **Rejected:** keeping the copy on disk under a shared key, which leaves a deleted text readable in an offline phone's files.
- **Tests:** `text_that_another_process_deletes_at_once_reaches_each_other_device`, `copy_of_a_deleted_text_survives_a_restart_in_a_form_that_only_the_other_device_reads`, and
  `known_issue_copy_of_a_deleted_text_for_a_device_without_a_key_survives_a_restart` for the rest.
