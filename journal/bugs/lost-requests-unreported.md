# A lost epoch of a published address or of the devices' channel was not reported

- **Found by:** a lead of a model-run test of a client's record, shown on the store.
- **Symptom:** `list_lost` and the status were empty, although requests or another device's changes could be missing.
- **Cause:** the reports covered only channels and inboxes. That suffices for an expiry, which hits every tag at once, but each tag has stores of its own.
- **Fix:** lost epochs of a published inbox count too, and those of the devices' channel if there is another device. Like an inbox's, they have no chat's name.
- **Cost:** none.
- **Test:** `lost_epoch_of_a_published_address_or_of_the_devices_channel_is_reported`.
