# One chat's queue stopped the texts of others

**Found by** a model-run test of limits.

| Symptom | Cause | Fix |
|---|---|---|
| 128 texts that waited for a rotation, or that relays refused, stopped every text of lower priority. | They filled the sender's window in memory. | Open, refused and delayed chats each have a window. |
| 20 texts that waited for a rotation used up the quota of every epoch until then. | `get_quota` subtracted each pending text. | It skips those whose secret starts in a later epoch. |
| With a backlog in 20 chats, a text to another waited for all of it. | Turns were counted per epoch, and age broke the ties. | The chat whose last accepted text has the oldest epoch goes first. The outbox has that epoch, so it outlasts a restart. |

**Cost.** The sender can hold three times as many messages. While several chats have queued texts, it makes one query per chat and epoch.

**Rejected:** a cap for each chat, because a few blocked chats would fill the window again. Sorting blocked messages last would also have changed who gets an id.

**Tests:** `texts_that_wait_for_a_later_epoch_take_neither_quota_nor_the_turn_of_other_chats`, `refused_chat_with_a_long_queue_stops_no_other_chat` and `chats_take_turns_across_epochs_and_restarts`.
