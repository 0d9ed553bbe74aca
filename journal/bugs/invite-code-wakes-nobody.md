# Pushes were complete without the texts of an invitee

- **Found by:** a lead of a model-run test of push, shown in virtual time.
- **Symptom:** the acceptance of an invite and the texts after it woke nobody, and later pushes were complete without them.
- **Cause:** a code names the push address of its time. It has none before `enable_push`, and a dead one after a change of the gateway or a week after a block.
- **Fix:** the home stores the address of each code that it shows. While an invite has one that is not among the device's handles, each push for a text also catches up, and returns that chat's texts. That ends once the invitee has been sent the device's record.
- **Cost:** a catch-up for each push until such an invite is accepted or removed. The acceptance itself still wakes nobody. An invite of 0.4.0 or of another device is not covered.
- **Rejected:** keeping a retired handle for an open invite, because the blocked contact could then cause pushes for as long.
- **Test:** `push_also_returns_the_texts_of_an_invitee_whose_code_wakes_nobody`.
