# A slashed member's `send` reported an outage

**Found by** a model-run test of the clients, and reproduced on 0.2.0 in 3 of 3 homes: the `send` that caused the slashing said that no
relay had accepted a connection, and was still waiting after 30 s.

**Cause.** The home had seen its removal in the tree, but waited for the open attempt to end before it asked the registry why.
The proxies had banned it, so the attempt lasted until its epoch closed.

**Fix.** A removed member waits for an attempt only while a proxy admits it. The CLI's error names the state.

**Cost.** A withdrawn or moved home that loses all its proxies in mid-attempt reports the message as unconfirmed at once.

**Test:** `member_that_is_slashed_during_an_attempt_learns_it_before_the_epoch_closes`.

It fails on the earlier code. On real processes, the three sends now exit with 6 within 2 s and name the slashing.
