# A text that 0.3.0 had queued had another sort key at its sender

**Found by** a model-run test of the known bugs, which queued texts with 0.3.0 and sent them with 0.4.0.

**Cause.** The migration to version 7 numbered the tiebreaks of all outbox rows, so that history cursors stayed valid. Subscribers compute a hash.

**Fix.** The migration to version 8 gives pending and held texts the hash. Settled texts keep their positions.

**Test.** `pending_text_of_an_earlier_release_gets_the_sort_key_of_its_subscribers`.
