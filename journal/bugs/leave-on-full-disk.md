# `channel leave` on a nearly full disk did not say that it had left

**Found by** a model-run test of the terminal commands. The command failed with "database or disk is full", and its repeat with "no channel is named".

**Cause.** The removal had been committed. The erasure after it rewrites the database, and needs space for all of it.

**Fix.** The error says that the channel was left, why it is not erased, and that each opening of the home tries again. It stays an error, because
success promises that no file holds the secret. Even overwriting the deleted pages needs space in the log.

**Test:** `failed_erasure_says_that_the_channel_was_left`.
