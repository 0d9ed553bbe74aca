# Python's `receive` left a handled message unread when the program ended

Found by a model-run test of phones and homes. Of 15 programs that returned from `main` right after their handler, 11 got a message
that an earlier one had handled.

**Cause.** `asyncio.shield` lets its caller's cancellation through at once, and `asyncio.run` then cancels the shielded task too.

**Fix.** `receive` waits for the release before it raises the cancellation, and repeats the release if that was cancelled itself.
The form without a handler waits for its `cancel` in the same way. The script passes, also with `--cancel`.

**Cost.** A cancellation takes effect one commit later.

**Test.** `check_program_exit` in `crates/selkie-ffi/tests/exchange.py`.
