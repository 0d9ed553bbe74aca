# `roster remove` did not say which id was the old relay

Suspected by a model-run test of the operator's tools, and reproduced on eight real relays. A reinstalled relay had the name of its predecessor.

**Cause.** The error gave two bare ids, and the text of `network status` has none for active relays, so the operator could remove the wrong one.

**Fix.** The error lists each relay of that name with its id, address and first epoch, and says if it is removed.

**Test.** `error_for_a_reused_name_distinguishes_the_relays`.
