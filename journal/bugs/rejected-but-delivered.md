# A message was rejected that a restored backup had delivered

**Found by** a model-run test of the stake's life cycle, with the documented backup recipe.

**Cause.** A home rejected whatever it had not attempted itself. A copy excepted its pending messages, but only if its stamp
showed it to be a copy, and the original never did.

**Fix.** Whenever a home is opened, resumed or closed, every pending message counts as attempted, since a valid copy may hold
it. That covers both directions, and rollbacks that go unnoticed.

**Cost.** Some messages that no home has sent end as unconfirmed.

**Test:** `message_that_one_copy_has_delivered_is_not_rejected_in_the_other`.

It fails on the earlier code. The script that showed the bug passes on real processes.
