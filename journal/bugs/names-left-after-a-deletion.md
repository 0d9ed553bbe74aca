# File names and replacement keys outlasted a deletion

**Found by** a model's search of homes for marked strings.

**Cause.** A failed upload kept its path in its cause. A download was found by the hash of its message's payload, which a home without history had erased, so even `leave_channel` left its path. A settled text kept its replacement key.

**Fix.** The deletion overwrites the cause, the erasure of a file's payload keeps its hash, and a settlement clears the key.

**Tests.** `deletion_erases_the_name_of_a_failed_upload_and_of_a_download_without_history` and `replacement_key_is_erased_once_its_text_is_settled`.
