# A restore orphaned the home's push registration

- **Found by:** a model-run test of the client.
- **Symptom:** after the restore of a backup from before `push enable`, neither a mute nor `push disable` ended the pushes.
- **Cause:** the import dropped the only secret that could end that registration.
- **Fix:** an existing home keeps its registration and handles.
- **Cost:** the push cursor starts again, as after a rebuild.
- **Test:** `restore_keeps_a_later_push_registration`.
