# The quota did not count another device's texts

- **Found by:** a model-run test of the known issues.
- **Symptom:** after the phone had sent 20 texts, the laptop reported 20 free ids, and `send --no-wait` queued a text.
- **Cause:** `get_quota` counted only this home's bindings and outbox.
- **Fix:** it also subtracts the epoch's own texts that have arrived and are not in the outbox. An id that this home has lost in a conflict can be one of theirs, and is counted once. With other devices, `--no-wait` first catches up for at most 3 s.
- **Cost:** an index entry for each own text, and a write for each conflict.
- **Limit:** the result stays an upper bound. Another device's silent messages are not counted, and its direct texts only once their copies have arrived.
- **Rejected:** scheduling by this number, because a subscriber can replay old texts that a device has never seen.
- **Test:** `quota_counts_the_texts_of_another_device_once`.
