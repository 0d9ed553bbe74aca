# A download failed after a copy of its home had finished it

**Found by** the fault check (`G.files`, 1 of 918).

**Symptom.** A backup was written during a download and restored on the same machine. One home saved the file, and the other reported `Failed`.

**Cause.** Both databases named one partial file. The first home to finish renamed it, and the other's next write or rename found nothing.

**Fix.** A download whose partial file is missing gets a new one in the same directory, and fetches all parts again. It still fails if the directory is gone.

**Rejected.** A new partial file at each import: if the original home no longer exists, nothing would delete the former file.

**Cost.** The second home saves a second copy, as `photo (1).jpg`. Deleting the hidden partial file no longer ends a download; `cancel_download` does.

**Tests.** `download_is_saved_although_a_copy_of_the_home_has_finished_it` and `download_fails_if_its_directory_is_deleted`.
