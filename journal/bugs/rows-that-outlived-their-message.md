# Echoes and downloads outlived their message, or went with another

**Found by** model-run tests of homes and of files.

**Symptoms.**
- The default retention left a sent text whose echo was unread. Without history, marking the entry as read left the echo in plaintext, and unread.
- A retention left the download of a deleted message, with the file's name, and leaving the channel then no longer found it.
- Deleting a forward cancelled the original's download. Any deletion of a running download ended `listen --download-dir`.
- Removing a contact left the queued copies of its texts for the member's other devices.

**Cause.** Each kind of deletion had its own statements, and derived the keys from a payload that could be erased already.

**Fix.** Rows store the digest and the file's hash at insertion. All deletions go through `erase_sent`, `erase_received` and `erase_chat`, which delete a download with the last message that has its file.
The listener gives up the claim of a download that is gone.

**Cost.** An index entry per file's message. A retention also stops a pending download of a message that it deletes. The migration reads every stored text once.

**Tests.** `store::tests::derived_rows`, and `reused_id_selects_no_file_and_a_deleted_download_ends_no_listener`.
