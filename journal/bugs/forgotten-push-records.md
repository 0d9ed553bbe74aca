# Texts woke nobody after an import, an archiving or an absence

- **Found by:** model-run tests of push and of the client.
- **Symptom:** A new device's group texts had no tokens, and with a slow clock its direct texts neither. The same held for a text that was queued at an archiving, after a return from the archive, and for a contact that a device got after a long absence.
- **Cause:** each path dropped or omitted push records, although the cursor had passed their epochs.
- **Fix:** identity codes and the answer to `requests_all` carry the records, and the importer does not compare them with its clock. An archived channel keeps them. Records from an exporter that lacks the latest rotation are ignored.
- **Cost:** 136 bytes for each device in each chat of an identity code.
- **Rejected:** asking the group for a repeat, which takes ids and needs another member online. A member without push that joins by an invite with a later date therefore still waits for the periodic repeat.
- **Test:** `imported_device_wakes_the_group`, `text_that_is_queued_at_the_archiving_wakes_the_group` and three more in `push::recipients`.
