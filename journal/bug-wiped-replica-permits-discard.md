# A wiped replica lets others discard an unreadable log

Found by a model-run test of the fixes up to 595bf85. It is still open, and no fix was tried.
Two replicas with 8 s of read errors cut the last copies of an entry whose third holder was wiped.

**Cause.** `Node::open` ends strict reads once three replicas have sent it any message, even a recovering one with an empty disk.

**To try.** Count only replicas that run Raft, or keep the unreadable file.

**Test.** `known_issue_transient_read_error_beside_a_wiped_replica_loses_no_member`.
