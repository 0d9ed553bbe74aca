# An import missed the unread text of an approved request

- **Found by:** a lead of a model-run test of contacts, shown on the stores.
- **Symptom:** after a withdrawal of the address, the new device never got that text.
- **Cause:** an export leaves the epoch of each unread text unread. This text has the epoch of the request, while the readable copy is its later repeat in the inbox.
- **Fix:** with such a text, the export leaves the inboxes unread from that epoch on. The read marks keep the other texts from arriving twice.
- **Cost:** the new device reads those epochs again.
- **Test:** `import_after_a_withdrawal_gets_the_unread_text_of_an_approved_request`.
