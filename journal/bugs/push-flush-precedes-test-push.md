# `wait_until_push_flushed` returned before the test push

- **Found by** a model-run record of clients under faults. An app enabled push, awaited the flush and suspended. The test push then made it `Enabled`, and none of 83 texts woke it.
- **Cause.** Before the test push the device has no handle, so no chat counted as untold.
- **Fix.** A pending test counts as unflushed. The program's other commands do not wait for it, because that push may never come.
- **Cost.** An app must pass pushes to `handle_push` while it waits.
- **Test.** `Phone::enable_push` in the program's `push` tests.
