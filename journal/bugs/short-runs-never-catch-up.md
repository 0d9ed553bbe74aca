# On a slow link, short runs never caught up

Found by a model-run test of the clients. At 256 kbit/s, eight runs of 20 s fetched the same 9 of 20 large messages. After a day
offline with 50 channels and an uplink of 128 kbit/s, nine runs completed no epoch.

**Cause.** The ids received in an incomplete epoch were only in memory. A round took up to 131,072 holes, and completes none
before its second wave.

**Fix.** The ids are stored with their messages. A round stores an eighth of its size as the next limit when it starts, and twice
its limit when it ends. Both scripts pass. Always starting small was not tried, because each round asks every store again.

**Cost.** One row per message until its epoch is complete. The first interrupted run still achieves nothing. An uninterrupted day
of 50 channels still takes 0.65 s in virtual time.

**Tests.** `restarted_phone_does_not_download_the_messages_of_an_incomplete_epoch_again`,
`short_runs_add_up_to_a_catch_up_that_none_of_them_can_finish`.
