# `send` exited before it had woken a large group

- **Found by:** a model-run test of the client.
- **Symptom:** From the sixth text of a minute on, the devices after the 64th got no push, and the command reported nothing.
- **Cause:** follow-ups took only ids beyond the ten that are kept for texts, and no process remained for the next epoch.
- **Fix:** a flush lets the follow-ups of the accepted texts take any free id. The command reports those that remain.
- **Cost:** an app that flushes after each text has 5 to 10 texts a minute in a group of over 64 devices.
- **Rejected:** giving every follow-up any id, which would slow down a running chat in the same way.
- **Test:** `push::recipients::flush_gives_follow_ups_the_ids_that_are_kept_for_texts`.
