# An interrupted registration left an enabled device without handles

- **Found by:** a model-run test of push.
- **Symptom:** After one failed connection during a repeated registration, the state was `Enabled`, and no text woke the phone.
- **Cause:** the handles existed already, so nothing marked them as unsent, although the gateway had forgotten them.
- **Fix:** each confirmed endpoint marks them, in the same transaction. A repeated test push sends them too.
- **Cost:** none.
- **Test:** `store::push::tests::repeated_registration_has_unsent_handles_until_the_gateway_has_answered`.
