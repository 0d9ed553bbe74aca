# A full disk made a home take itself for a copy

**Found by** model-run tests of homes on full disks. After a `send` of 60 KB had failed, the next one waited for a takeover, and the quota was 10 for an hour.

**Cause.** A binding renews the stamp before its commit. A failed commit left the database with the former stamp, as a restore does.

**Fix.** The failed binding leaves an empty file, whose name is a hash of the committed and the renewed stamp. It states that no share has left between
the two, which stays true in every copy. A database that was already behind its stamp gets none. If the file system refuses an empty file, the marker
goes beside the binding counter, where it lasts for at least an hour or until the machine restarts.

**Rejected.** A second transaction for the stamp can fail too, and doubles the syncs of each send.

**Tests:** `failed_binding_does_not_look_like_a_copy`, `failed_binding_hides_no_restore`.

## A kill before the commit

**Cause.** Only a binding that returned an error left the marker.

**Fix.** Every binding creates it, and removes it after the commit, before the share leaves. The renewed stamp's change time is unknown in advance, so the marker first names
its inode and modification time. That name counts only while the change time is within 2 s of the latter, which a later restore breaks. A rename then makes it exact.

**Cost.** One file creation, rename, directory listing and deletion per binding.

**Limit.** A kill still looks like a copy, which is safe, if the file system has refused the marker.

**Tests:** `kill_during_a_binding_does_not_look_like_a_copy`, `marker_that_precedes_a_renewal_counts_only_until_the_stamp_is_restored_or_renewed`.

## A power cut after a send

**Found by** reading that fix, and shown with an image of a mounted Btrfs. ext4 and XFS passed.

**Cause.** The commit was synced and the stamp was not, so the database came back with a newer stamp than the file.

**Fix.** A renewal syncs the directory, for the marker, and then the stamp. A marker whose removal is lost hides no restore that matters, because a home skips the epochs
that were open when the machine started.

**Cost.** Two more syncs per binding. They were not timed.

**Test:** `power_cut_during_a_binding_keeps_its_marker_and_then_its_stamp` checks the syncs and their order.
