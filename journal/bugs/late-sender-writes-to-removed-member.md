# A removed member read what a late member or an old backup wrote

**Found by** a model-run check of the known issues. A member that had not applied a rotation wrote under the former secret without any sign. So did a backup that was restored eight days
after the member's own rotation.

**Cause.** Nothing in a channel said that its secret was replaced, and the record for the member's own devices expires.

**Fix.** `rotate_channel` sends an empty item under the former secret. A home that reads it *holds* the channel: messages wait as they do for a contact's address, until a rotation is applied. A phone
with an unread frozen epoch of a channel holds its shares until its first round of catch-up has ended. A backup that enters an empty home after more than the retention holds its channels too.

Any holder of the secret can forge the notice, and nothing distinguishes a forged one. So `release_channel` ends a hold, a hold ends by itself after a message has waited for a day, and each secret is
held only once. The day starts with the first waiting message, because a notice that is read in the background would otherwise expire unnoticed.

**Cost.** One id per rotation. A phone that was offline for over 90 s sends to channels after its catch-up, at most 5 s later; its proof and reservation run meanwhile.

**Rejected.** Ending the hold by `join_channel`: apps call that at each start. A hold of a minute: it would keep the old scripts running, and protect nobody.

**What remains.** A 0.4.0 phone ignores the notice, and a derived rotation sends none. A message can leave before a notice that is under 90 s old, or in a catch-up of over 5 s.

**Tests.** `channel_holds::*`.
