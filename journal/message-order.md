# One order for all subscribers

The history was ordered by epoch and arrival. Two members who ran MLS disagreed on the first commit in 1 of 18 races.

## The key

| Option | Verdict |
|---|---|
| The epoch, then the nullifier or the stores' order | A retry has another epoch and nullifier, and subscribers get different copies. |
| A counter per device | It shows a group who wrote what, and orders nothing across devices. |
| A time inside the uid | `send` returns the uid, so a wrong clock could never be corrected. |
| The time of the first attempt | Honest messages would rarely be backdated. But a message would move in its sender's history, and a copy of the home would send another time. |
| The time of `send`, inside the ciphertext | Chosen |

Only the last was built. The longest text leaves 24 bytes, of which version and uid take 17. A terminator in place of the length frees six: 34 bits of age and a 14-bit hint.
The age counts back from the close of the epoch, so the future has no encoding and needs no check. Relays see the same sizes as before.

The time is not part of the digest. Two copies of a home that correct a wrong clock differently would otherwise deliver one message twice. Copies that disagree converge on the lowest epoch, and are marked.

A reply sorts after what its writer has received, but only up to 5 s ahead. Following any received time would let one hostile message drag a whole minute of honest ones to the epoch's end.

## `receive`

Sorting the history left `receive` and `listen` in the order of arrival, and a burst's messages take different paths. Sending one at a time would cost a burst of 20 about five seconds.
Instead a text names its predecessor if that is still pending, and the receiver waits up to 3 s.

The first version named any pending predecessor. Under overload new texts go before the backlog, so receivers held each for the full 3 s: the p99 of new messages during a drain rose from 697 and 969 ms to 3,861 and 3,692 ms in two seeds of
`backlog_uses_the_spare_capacity_beside_new_messages`. A text now names none that is deferred, partly stored or 2 s late. That gives 697 and 969 ms, the same as without holds.

### Across epochs

A text first named its predecessor by 14 bits of that one's tiebreak, in every copy. So a subscriber could link two epochs, against P5.

| Option | Verdict |
|---|---|
| No references, and each text waits for its predecessor's acceptance | The five seconds above, for every burst |
| The reference only if both have ids of one epoch | If the predecessor is lost and arrives in the next epoch, the reference still names it. A salt does not help, because subscribers can compute it. |
| Bits of the predecessor's nullifier | A conflict changes that, and the receiver waits in vain |
| Consecutive numbers from a secret start for each burst and epoch | Chosen |

Only the last was built. Subscribers recognize a retry by its uid, so one with a number would join the bursts of two epochs. A text therefore has a number only in the epoch of its first share.

Where no number gives the order, the sender does: the share waits for the predecessor's acceptance, for up to 3 s from when that may leave. The id, the proof and the reservation do not wait,
so a later text cannot take the id. A burst that is retried as a whole goes one text at a time. A silent item that has left with an expired text would link a group's next text to that, so it waits for a silent message. The times of writing still show texts that were queued together.

Three queries had used a message's time in place of its epoch: pruning, and two for push. A text written offline would have been deleted early, or not shown.

## Rotation

A phone writes only under the latest secret, and waits for its epoch. Choosing the secret by the epoch would have sent the next minute's texts to the member who was just removed, and lost the early texts of a new one.

A member that learns late has sent texts which nobody reads, although they are `accepted`. They become pending again. The running catch-up can still complete epochs under the old tags, so its results do not count for that channel.

## MLS

No epoch's set of messages is final for all: a copy that was never accepted reaches only some. So the example does not wait for finality. It keeps each valid commit as a branch and follows the best.
In 2,600 seeded races on 12 relays all members agreed, after leaving a commit that they had followed 5,890 times.

The test found that a member who had been offline showed a text that the removed member wrote afterwards, because a catch-up reads the newest epoch first and old branches still decrypt.
The example now catches up before it handles messages, and drops the texts of former members.

`mls-rs-crypto-awslc` pins another release of aws-lc than rustls uses, so the example takes the RustCrypto provider, which adds 30 small crates. It is no default member, so that their features stay out of release builds.
