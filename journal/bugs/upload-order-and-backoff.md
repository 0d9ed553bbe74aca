# Uploads starved, or repeated without a report

**Found by** a model-run test of files. A tiny file never started behind refused photos of another chat. Among five relays, a photo on 180 kbit/s was uploaded in every epoch and stayed `Pending`.

**Cause:** Files were ranked by parts, and one backoff covered all. A part that missed its freeze counted as no failure.

**Fix:** Files are ranked by bytes, and one with a smaller part than any that has failed skips the backoff. A missed freeze backs off and shows `Deferred`. [Late writes](slow-uplink-in-small-roster.md) then stored that photo.

**Cost:** Each smaller size takes one further id during a backoff.

**Test:** `small_file_passes_the_refused_photos_of_another_chat`, `upload_whose_parts_miss_their_epochs_is_not_left_pending`.
