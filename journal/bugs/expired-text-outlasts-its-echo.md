# A home without history kept an expired text after reading its echo

**Found by** a model-run record of phones under faults, whose checker excused it.

**Cause.** The sent copy is erased at its acceptance. A text that reached the stores, but expired before its sender had the answer, has none.

**Fix.** An expired text is erased once its echo is, in either order. That costs a home without history one statement in each read mark's transaction.

**Test.** `home_without_history_erases_an_expired_text_whose_echo_it_has_read`.
