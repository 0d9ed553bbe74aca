# A backup that was older than the retention lost direct texts for good

**Found by** model-run tests of contacts and of the known issues. Both sides listed each other as active, and every text was accepted.

**Cause.** A key or an address was sent until its first acknowledgement, and never again. A restored backup, an old identity code or a spare device lacks what was acknowledged later.

| It lacked | Fix | Cost |
|---|---|---|
| The key of an accepted invite | An invitee without an answer for half the retention sends one introduction to the code's inbox | One id, also after a conversation's last word |
| The approval of its request | An introduction to a published address gets the announcement again | |
| The contact's new inbox | The contact's texts carry a reminder twice in each retention period. The receiver repeats its texts since its first unread epoch. | After a change of the inbox, one id per 24 days for a contact that gets no text |
| Its own new inbox | After an expired gap in the devices' channel, a restored home moves to a new inbox, whose announcement asks for a resupply. Any other home first waits half the retention for another device. | One change of the inbox, often needless |
| Both new inboxes | A contact without an answer for half the retention sends a reminder to the up to three earlier inboxes that it knows | Those ids, once both sides have moved |

At first the restored home moved only after its whole catch-up. A week of an inbox takes 20,000 reads, and on a loaded machine its contact's text had not arrived after 70 s.
It now moves once the devices' channel is read.

**Rejected.** An introduction on each text would be recognized by every holder of the code. Asking a contact which inbox it writes to gets an answer only in that inbox.

**Also.** An acknowledgement could leave before the record that tells the member's other devices of the new inbox. It now waits for that.

**Tests:** `store/contacts/tests/deliveries.rs`.
