# Blocks, rotations and copies waited behind texts, or for the next poll

**Found by** model-run tests of contacts, of push, of limits and of recorded histories.

| Symptom | Cause |
|---|---|
| After ten texts in an epoch, or behind a backlog, a block or rotation did not reach the other devices. A removed member read their texts meanwhile. | An urgent update needed eleven free ids, and its message ranked behind every text. |
| Copies of large texts took minutes, and `send` exited without the third copy of an epoch. | A device spent two ids per epoch on the others, whatever was waiting. |
| The `Push` mode sent no block, acceptance or mute until its poll, and disconnected while chats were untold. | Its test for work knew only the outbox and the application's items. |
| A quiet contact stopped waking the phone after 90 days. | Each refreshed push record replaced the waiting one, with a later due time. |
| A withdrawal lost the copies that were under way. | Their items stayed attached to the abandoned message. |
| 4,096 new contacts left an app no silent item. | The limit counted the library's items. |

**Fix.** Five callers each had their own test of when an item may take an id. All now ask `Store::plan_library_message`, whose module lists the three ranks.
A flush makes waiting copies overdue. A replaced item keeps its earlier due time, and an abandoned message releases the library's items.

**Cost.**

- An urgent update can take the id of a text, which then leaves an epoch later. A bulk of over 32 updates stops at ten ids per epoch.
- Behind a backlog, overdue copies, addresses and push records take one id of each epoch.
- `selkie send` to a contact takes a second id for its copy while over ten are free.
- The `Push` mode connects once per epoch while items wait for the quota, up to 5 s after the epoch's start.

**Options that were not taken.**

- Strictly one urgent message at a time: one that is stuck, as after another device has used the quota, would hold back every later change. A second follows after 3 s.
- Packing an urgent update while no id is free: a block and a rotation would then need two messages, and the second would wait for a further epoch.
- A queue time from the caller's clock: an item is dated by the first acceptance that overtakes it, which is a verified epoch.

**Open.** A text that is repeated after a change of the contact's inbox is copied again.

**Tests:** `items::scheduling` in the core's tests, and `store::items::tests`. The contacts' model allowed two messages per epoch without an urgent update, and now also exempts those with a copy from an earlier epoch.
