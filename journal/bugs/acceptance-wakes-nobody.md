# An acceptance did not wake the inviter

- **Found by:** a model-run test of push.
- **Symptom:** A suspended inviter stayed `Invited` until its next catch-up, unless the invitee wrote a text.
- **Cause:** an acceptance is a silent message, and only follow-ups and urgent updates had tokens.
- **Fix:** the address item of an accepted invite has the four tokens of a direct text, and the inviter matches the hint with that item.
- **Cost:** 320 bytes for each acceptance. An inviter with release 0.4.0 binds the contact, but reports that push as incomplete.
- **Test:** `push::recipients::acceptance_without_a_text_wakes_the_inviter`.
