# Read marks did not notify watch_changes

**Found by** a model-run test of the Python bindings: a badge that follows `unread_count` never fell.

**Cause.** The calls that mark messages as read did not raise the core's revision.

**Fix.** They notify the process's watchers if they have changed a mark. Notifying always would make an app loop that marks its visible entries at each change.

**Tests.** `read_marks_notify_a_watcher_only_if_they_change_something`.
