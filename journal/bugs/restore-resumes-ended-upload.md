# A restore resumed an ended upload, and undid mutes

**Found by** a model-run test of the client, on real processes, with a backup from the middle of an upload.

| Symptom | Cause | Fix |
|---|---|---|
| A delivered file whose source was gone became `upload_failed`, and that entry hid its message | An upload did not notice its own message | Once that message has arrived, a failed upload counts as stored. Until then, the failure says that the original may have sent it. |
| An existing home sent a deleted file again, and a failed one for which `cancel` had succeeded | The merge matched texts and tombstones, and a pending upload is neither | It gives each pending upload the outcome that the former database has |
| An existing home lost its mutes and unmutes | The merge took them only for chats that the backup lacks | Each chat counts its changes, and the greater count holds. Always taking the home's lost the backup's mutes after an import. |

**Cost.** None. A direct chat has no echo, so in a new home its file stays failed, with that note.

**Tests:** the module `store::tests::restore::uploads`, `restore_undoes_no_mute_or_unmute` and `home_that_is_older_than_the_backup_takes_its_mutes`.
