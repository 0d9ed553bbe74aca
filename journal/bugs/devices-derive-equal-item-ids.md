# A device that returned after the retention never got the contacts

- **Found by:** a model-run test of contacts.
- **Symptom:** a laptop that had missed the member's first contact asked for all records, and the phone never answered.
- **Cause:** an item's id came from the owner key, the content and the outbox's sequence. Both devices had made the request at sequence 0, so the phone took the laptop's for its own echo.
- **Fix:** each process adds a salt, which the core derives from its seed. Equal items of one process still merge.
- **Cost:** none.
- **Rejected:** repeating the request until it is answered, which a member with one device would do for ever.
- **Test:** `device_that_was_absent_for_a_retention_gets_the_first_contact`.
