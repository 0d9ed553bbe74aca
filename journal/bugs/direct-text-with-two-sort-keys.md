# A direct text that two homes had sent kept two sort keys

- **Found by:** the fault check, with a backup from under a fast clock.
- **Symptom:** the home that sent the text later showed it at another time than the contact and the first home.
- **Cause:** each home corrects the time by itself. A direct text has no echo, and the other home's copy was dropped because the outbox had its id.
- **Fix:** such a copy gives the row its time, if the row is not accepted yet or the copy has the lower epoch and time.
- **Cost:** one statement for each copy.
- **Test:** `two_homes_that_send_one_text_with_different_times_keep_the_contacts_sort_key`.
