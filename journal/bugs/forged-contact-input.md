# A contact could reopen old inboxes, and a forged code could block a request

**Found by** leads of a model-run test of the guards, shown on the stores.

| Symptom | Cause | Fix |
|---|---|---|
| A new contact made the phone read its closed inboxes again, also one that it had left because of a block | Any acknowledged location counted as the one that the contact writes to | It is at least the inbox from the contact's creation |
| After a code with the key of Carol's address and another location, a request to Carol failed with `ContactBlocked` or `ContactCodeUsed` | The chat's secret depended only on the code's key | A request whose secret belongs to a code of another location or kind derives a further one |

**Cost.** None. A device that lacks the forged contact derives the first secret, and its request then merges with that contact, as before.

**Tests:** `acknowledgement_of_an_unknown_inbox_reopens_none_from_before_the_contact`, `code_with_the_key_of_a_published_address_prevents_no_request_to_it`.
