# A sender's file name could stop a home from opening

**Found by** a model-run test of the Python bindings. The receiver downloaded into its home, as an app with one private directory would, and the file was named `client.sqlite`. The running client failed with `HomeReplaced`, and every later opening with `BackupRefused`.

**Cause.** The home gives some names a meaning, and a download takes any free name.

**Fix.** `start_download` refuses the client's own home, which it recognizes by device and inode. Recognizing any home by its `keys.sqlite`, as a backup does, would let a sender disable a download directory with a file of that name.

**Tests.** `download_into_the_home_is_refused`.
