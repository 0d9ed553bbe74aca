# A group kept waking a device that had muted or left it

- **Found by:** a model-run test of push.
- **Symptom:** Pushes continued after an archiving and a leave without a connection between them, and after a mute or a leave on a restored home.
- **Cause:** the leave deleted the queued withdrawal. A home without its own record assumed that the group had none.
- **Fix:** a leave signs a withdrawal if the last record has an address, is unsent or is missing. A muted group without a record gets one too.
- **Cost:** one id for a group that is muted or left before it was told any address, and for a muted one after a rotation.
- **Rejected:** marking the records as outdated in a restore. A rebuilt home and an earlier backup have none to mark.
- **Test:** `leaving_keeps_the_unsent_withdrawal_of_an_archiving_or_an_earlier_leave` and `home_that_has_lost_its_own_record_still_withdraws_it` in `push::recipients`.
