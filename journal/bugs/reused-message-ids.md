# A reused id made two messages the same

**Found by** a model-run test of the guards, whose member sent well-formed messages under ids that it had seen.

**Symptoms.**
- A text that was replayed in another chat of its author moved the original to the replay's time. The author's next text followed that time by 1 ms, which named the author.
- A home without history marked any text with the id of one of its own as `is_own`.
- `delete_message` also erased another writer's unread text, and `selkie download` saved the newest file with the id.

**Cause.** The outbox was matched by uid, without the chat, and by a payload that could be erased. The sender chooses the uid.

**Fix.** The outbox stores each text's digest, and every match takes the chat and the digest. The migration computes it for existing rows.
A replay in the same chat can still set a text's time until the echo arrives, because all subscribers must agree on it. The row is then marked, and later texts treat its time like another writer's.
Deletion and download refuse an id that several messages have, and take a sort key that selects one. A refusal alone would have let a writer make its texts undeletable.

**Rejected.** Ids that are derived from the digest: the receipts of 0.4.0 name the uid.

**Cost.** 16 bytes per sent text. `selkie download` with an id reads the chat's whole history.

**Tests.** `store::tests::message_ids`, and `reused_id_selects_no_file_and_a_deleted_download_ends_no_listener`.
