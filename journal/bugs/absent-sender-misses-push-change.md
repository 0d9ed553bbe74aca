# An absent sender missed a first push address, a mute or an unmute

- **Found by:** a model-run test of the client, on real processes. It is the rest of [the missed handle](missed-push-handle.md).
- **Symptom:** after a retention offline, a contact's texts woke nobody, or kept waking a device that had muted them. So did a group's.
- **Cause:** the repeats started only if one address replaced another. In SQL, a comparison with no address is NULL. A group repeated nothing once its last address was withdrawn.
- **Fix:** every record whose address differs from the last one sent is repeated, also the first and one after a restore. A group repeats its withdrawals too.
- **Cost:** two ids a week for each contact that has not written since the change, which now includes a new one. A group without addresses takes two a week for up to 90 days.
- **Tests:** `absent_contact_gets_the_first_push_address_a_mute_and_an_unmute`, `absent_member_gets_the_withdrawal_of_a_groups_last_address`.
