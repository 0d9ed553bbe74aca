# The first text after a rotation woke nobody

- **Found by:** a lead of a model-run test of push, with the manual's recipe.
- **Symptom:** the text waited for the rotation's epoch. The other member applied the code meanwhile, and got no push.
- **Cause:** a follow-up served only the records that were signed before the text was queued.
- **Fix:** it serves those from before the text's acceptance.
- **Cost:** one id for such a follow-up.
- **Test:** `first_text_after_a_rotation_wakes_a_member_that_has_applied_the_code_meanwhile`.
