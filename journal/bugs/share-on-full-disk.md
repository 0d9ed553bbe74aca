# An offender escaped if the cut-off validator's disk was full

Found by a model-run test of the relays. The disk was freed before the heal, and the member stayed active.

**Cause.** The write of a handoff backlog was tried once. Three epochs later the backlog left memory, and its empty file counted as finished.

**Fix.** Refused records stay in memory, are handed off from there, and are written again every 2 s.

**Cost.** A backlog is handed off again after such a write. A share is still lost if its only validator restarts before the disk has room.

**Test.** `backlog_outlasts_a_full_disk`.
