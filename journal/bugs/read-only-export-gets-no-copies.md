# A device from a read-only export got no copies of sent texts

- **Found by:** a model-run test of contacts.
- **Symptom:** the laptop received the contact's texts, but none that the phone had sent.
- **Cause:** a read-only home cannot record its export, and an import without any inbox did not announce itself.
- **Fix:** a home announces itself when it first merges an inbox of another device.
- **Cost:** one silent message for such a device.
- **Test:** `source_of_a_read_only_export_learns_of_its_other_device`.
