# An older network file undid a restore's revocation

**Found by** a reading of the code.

**Cause.** `Client::create` installed any file of the same network. An application that passes its bundled file at every start
replaced the restored one.

**Fix.** The installed file stays if it names a later restore. Other corrections carry no version, so the last file given still wins.

A correction that the operator makes in a file from before the restore is ignored too. A home cannot tell it from a bundled file,
whose addresses would replace those of the restored replicas. The documented steps correct the published file, which is the
restored one. The client logs a warning.

**Test:** `network_file_from_before_a_restore_replaces_no_later_one`.
