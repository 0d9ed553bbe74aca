# What a device showed, and where it sent, depended on the order of its reads

**Found by** model-run tests of contacts, homes and a client's record, each with a second device that had been offline:

- It showed texts that a removed member had written under the former secret, in about half of the catch-ups.
- It showed a contact's texts from after a block, or dropped those from before it.
- With one relay paused, it sent a text to a removed contact.
- After two days, `send` exited with 0 while its text was in an inbox that nobody read any more.

**Cause.** The devices' channel was read beside everything else, and whatever answered first was committed or sent first. A channel's message was also
decrypted on arrival, so a rotation in the same commit, or by another process, came too late for it.

**Fix.**

- One queue holds ciphertexts. The commit takes the devices' channel first, and decrypts with the stored secret.
- A home that may have another device commits no message and sends no share until each frozen epoch of that channel has one complete store's answer.
  Proofs and reservations go on. The wait ends after 3 s without progress, or 15 s.
- A block records the first epoch that its device had not read. Earlier texts are shown everywhere, and unread ones from after the block's message are dropped.

**Cost.** Such a home's first text after an absence waits for the channels' first read. One that is online waits for nothing. A process that ends during the wait
reads the same messages again.

**Rejected.** Hiding saved texts, as for bursts, would have left silent items, requests and push records visible. Waiting for the subscriptions too would cover changes of the last
90 s only partly, because a replay has no end marker, and would make each first send as slow as the slowest fanout.

**Tests:** `tests/core/contacts/read_order.rs`, and `unread_texts_follow_a_block_in_any_order_of_reads`.
