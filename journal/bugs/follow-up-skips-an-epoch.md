# A device that only follow-ups wake missed a burst's first epoch

- **Found by:** a model-run test of the client, on real processes, with five devices and 45 texts.
- **Symptom:** the fifth device's pushes were complete without the texts of the first epoch.
- **Cause:** only a chat's latest text got follow-ups, but a wake-up makes its device read only that text's epoch.
- **Fix:** the latest text of each epoch gets them. Once the chat has a text in a later epoch, they precede the queued texts, with up to half of the ids. Otherwise a backlog would outlast their four minutes.
- **Cost:** a backlog to such a chat gives up to three ids of each epoch to follow-ups.
- **Test:** `follow_ups_name_each_epoch_of_a_backlog`.
