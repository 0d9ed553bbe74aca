# A text to a closed inbox counted as sent to the new one

- **Found by:** leads of model-run tests of contacts and of a client's record, shown in virtual time.
- **Symptom:** the text was accepted, never read and never repeated.
- **Cause:** an acceptance records the contact's present inbox. Another process, such as a push's, can apply an announcement while the text is in flight, and that changed no revision.
- **Fix:** a message is current only while its contact has the inbox that it was loaded with. Otherwise the sender loads it again, and writes to the new one.
- **Cost:** two more reads of the contact's record for each direct message.
- **Test:** `text_in_flight_follows_an_announcement_that_another_process_applies`.
