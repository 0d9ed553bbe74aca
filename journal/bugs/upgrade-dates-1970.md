# The upgrade dated a copied home's queued message in 1970

Found by a model-run test of phones and homes. The message then came first in the history.

**Cause.** The previous release marks a copy's pending messages with epoch 0, and the migration to version 5 moved each message's time
into its epoch.

**Fix.** The migration leaves epoch 0 alone. The script passes.

**Test.** `pending_message_of_a_copied_home_keeps_its_time_in_the_migration`.
