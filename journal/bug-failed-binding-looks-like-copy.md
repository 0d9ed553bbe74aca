# A full disk made a home take itself for a copy

**Found by** model-run tests of homes on full disks. After a `send` of 60 KB had failed, the next one waited for a takeover, and the quota was 10 for an hour.

**Cause.** A binding renews the stamp before its commit. A failed commit left the database with the former stamp, as a restore does.

**Fix.** The failed binding leaves an empty file, whose name is a hash of the committed and the renewed stamp. It states that no share has left between
the two, which stays true in every copy. A database that was already behind its stamp gets none. If the file system refuses an empty file, the marker
goes beside the binding counter, where it lasts for at least an hour or until the machine restarts.

**Rejected.** A second transaction for the stamp can fail too, and doubles the syncs of each send.

**Limit.** A kill or power cut between the renewal and the commit still looks like a copy, which is safe.

**Tests:** `failed_binding_does_not_look_like_a_copy`, `failed_binding_hides_no_restore`.
`known_issue_kill_during_a_binding_looks_like_a_copy` shows the limit.
