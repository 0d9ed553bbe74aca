# Stalled downloads starved an intact file

**Found by** a model-run test of homes. Behind 72 files that named a stopped relay, `listen --download-dir` saved none of three intact ones in 150 s.

**Cause.** The smallest file reads first, and all downloads share 32 open reads and one window. A read of a silent store stays open for up to 144 s. The intact file got no read in
the 30 s after which `listen` replaces a download, and each replacement gave the stalled files a fresh backoff.

**Fix.** A read is *speculative* if it is a retry, goes to a successor, or goes to a store that has failed any download in the last 32 s. Those get at most 16 of the open reads, and do not use up
the others' window. A download that needs a shard whose reads have failed twice goes last, so the stalled ones take turns.

**Rejected.** Putting each download with a failed read last: a photo with one dead store would wait for a whole video.

**Cost.** Up to twice the window can be under way if stores that have failed deliver again.

**Test:** `stalled_downloads_do_not_starve_an_intact_file`.
