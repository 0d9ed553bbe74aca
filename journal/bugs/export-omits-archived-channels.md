# An identity code lacked the archived channels

**Found by** a model-run review. The imported device could not follow a return to such a channel, and the secret was lost with the exporting device.

**Cause.** The export listed only the joined channels.

**Fix.** It has the archived ones too, and the import archives them by their `archive_count`.

**Cost.** The code grows with them.

**Test.** `imported_device_has_an_archived_channel_and_follows_the_return_to_it`.
