# A relay with a rotated key refused its own data directory

**Found by** a model-run test of keys, which emptied `owner-v1-0.seg`. Every start then advised an empty directory.

**Cause.** Without that file, the relay looked for a start that its *first* key had signed, but a newer key had signed the last one.

**Fix.** Any of its keys counts, also for the relay whose configuration lies beside the directory.

**Cost.** None.

**Test.** `directory_without_an_owner_opens_for_a_relay_whose_later_key_has_signed_its_claim`.
