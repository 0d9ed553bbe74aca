# The stored buckets could exceed their 16 MiB

Found by a reading of the code, and reproduced in a test: after a restart, `buckets-v1-0.seg` had each bucket twice.

**Cause.** Each verification appended its bucket, also one that came from the file. A rewrite followed only if the tree changed.

**Fix.** A bucket is appended only if the file lacks it and has fewer than 512. Otherwise the next rewrite stores it, within ten minutes.

**Test.** `stored_buckets_have_one_record_each_after_a_restart`.
