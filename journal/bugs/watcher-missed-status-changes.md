# `watch_changes` missed changes of the status

**Found by** a model-run test of the bindings. An app kept showing a used quota in the next epoch, and texts that another process had read.

**Cause:** Neither changed the revision of the owner.

**Fix:** A timer notifies after an epoch with a used quota. A read mark sends the owner `Request::Notify`, which unlike `Reload` causes no reload.

**Cost:** One timer per such epoch, and one local datagram per read mark of another process.

**Test:** `new_quota_is_reported`, `read_mark_of_another_process_is_reported`.
