# A replica retried an unreadable file for ever

A lead from a model-run test of hosts. With reads of `registry-log-0.seg` failing with EIO, a replica of 0.2.0 logged `cannot load the
registry's state` every 5 s for the minute observed.

**Cause.** Storage reported only a wrong checksum as damage, so the replica took EIO for an error that would clear.

**Fix.** That of storage, which now treats an unreadable block as damaged. The replica then cuts its log there or ignores its snapshot,
and recovers as from an old disk.

**Cost.** A transient EIO costs a download.

**Test.** `replicas_with_an_unreadable_log_or_snapshot_recover_from_their_peers`, which fails without storage's change. On real
processes the replica voted again with EIO on its log, its snapshot's descriptor, or a block. A first run of the last case injected
the error by path, so it hit each replacement of the file too, and the replica downloaded it again and again.
