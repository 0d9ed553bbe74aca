# Push on the phone

The gateway gives a device handles. This entry is about the rest: how senders learn them, and how a woken phone gets from a push to a text.

## Sharing a handle in a group

A group has one secret and no member list, so any member can write any item.

| Option | Objection |
|---|---|
| A table by device id, last write wins | Any member redirects or deletes any device |
| Append only, oldest evicted | 64 invented handles evict everyone, and a muted device cannot leave |
| A hash commitment, opened to revoke (36 bytes) | A sender that has missed one revocation keeps a dead handle, and only the device can repeat its entry |
| A record signed with a key for each device and chat (136 bytes) | Chosen. It fits beside texts of up to 106 bytes. |

Only the last was built. The signature lets any member repeat a record, which matters because a sleeping phone cannot: it has no proving key in memory.
Whoever is online repeats all records after half the retention, so a joiner always finds them, at one id per group in 3.5 days. A first design had the
joiner ask. That costs every joiner an id, and gets no answer while all others sleep. What remains of it is one field: a device's first record says from
which epoch it reads, and records that were last sent before that are repeated.

A group keeps 1,024 records and evicts none, so invented devices only fill free entries. The 128 longest known are always woken, and `crowded_chats` names the group.

A device ignores records under its own key. Two copies of one home would otherwise replace each other's for ever.

Leaving a channel at first erased its secret at once, so the record stayed. Eight of that group's texts then had the handle retired and throttled to one push in
15 minutes, before a suspended phone could tell its contacts. The withdrawal now waits in the outbox, and a retired handle keeps one push a minute until all chats are told.

## A published address

It at first held a handle of the device that had shown it. A list of all devices' handles would miss a phone that is bought later, and an address is long-lived.
The handle is now the hash of a seed in the inbox's record, which each device registers. A device keeps a spare one, so that an address that it publishes offline works at once.

## Tokens

Tokens come from a seed of the member's key, the text, the epoch and the addresses. A retry in the epoch has the same signal, also after a restart. If
the addresses have changed, so has the signal, and the table of bindings makes the message take another id. The addresses are in the seed because
otherwise one ephemeral key would encrypt two plaintexts.

| Addresses | 0 | 4 | 16 | 64 | 1,000 |
|---|---|---|---|---|---|
| Time for a message's tokens | 0.05 ms | 0.24 ms | 0.78 ms | 7 ms | 8 ms |

These are medians of 21 in the test profile, on an EPYC core while the machine's load was 150. By the smaller counts, 64 tokens should take 3 ms.

**Follow-ups** solve two problems with one mechanism. A phone that comes online with a queued text sends it before its catch-up has brought the chat's
records, and holding the text back was ruled out. And a message has at most 64 tokens. So after a text is accepted, spare ids carry its tokens for the
devices that it has missed, up to 256 in all. Rotating through a large group was the first plan, but a lone text would have woken a third of 200 devices. Lists at the gateway would show it the group.

## The wake-up

The first hints named only the chat. The phone then cannot tell a store that withholds the text from one that has nothing new, and counting texts fails as
soon as one has come without a push. Each hint now names its text. The phone asks one store after another until it has that text, and none if it has it already.

A wake-up has its own connection and moves no cursor, so it needs no lock of the home. It saves the push's number only once stores have answered. After
a failure, the next push therefore finds a gap. A queue of unfinished reads seemed unnecessary, [which was wrong](bugs/push-before-its-text.md).

The first version read twice through one proxy, and dialed a second meanwhile. A proxy that dropped replies cost over 8 s for some draws, and one that refused them
could use up both rounds. Each round now takes another proxy.

A gap starts the ordinary catch-up, because a second one without cursors would have read the same days again at each gap. Since a gap is expensive, the
gateway numbers only four wake-ups per push of a throttled handle. Otherwise a stranger could force one every minute through a published address.

## Figures

A release build, a devnet of nine relays and the phone on the same three EPYC cores, with the machine's load at 80. Each wake-up is a new process, for a direct text.
Bytes are the TCP payload in both directions, by `strace`. Python's memory is the growth of the peak resident set after the import.

| Case | Bytes | `selkie push handle`, three runs | Its peak resident set | Python, one run | Python's memory | Of that, heap at the end |
|---|---|---|---|---|---|---|
| 200 bytes | 2,986 | 67 to 106 ms | 25.7 MB | 73 ms | 11.6 MB | 1.5 MB |
| 64 KiB | 68,213 | 77 to 114 ms | 26.0 MB | 82 ms | 11.9 MB | 1.8 MB |
| 200 bytes, 1,000 chats | 3,020 | 75 to 133 ms | 26.5 MB | 86 ms | 13.0 MB | 2.8 MB |
| No prepared admission | 6,062 | 328 to 399 ms | 40.0 MB | 348 ms | 21.0 MB | 8.1 MB |

The program's figure includes the mapped pages of a 52 MB executable that also holds the relay. Only the last case opens the proving key. From a prepared send to the
push at the endpoint took 11 to 100 ms. A gap of 18 texts, whose catch-up read an inbox and 15 groups for a few minutes, took 173 ms and 13.5 MB in Python, and
15.6 MB with texts of 64 KiB. A catch-up on days was not measured in that process.

I expected the 65 ms of CPU time to come from reopening the database at each step. Keeping it open saved about 8 ms, which is within the noise.

The last case stands for a long sleep: the stored admissions and tree were deleted. Real sleeps ran in virtual time, with 30 relays 50 ms away and a proof of 200 ms, counting frames:

| Sleep | Proofs | Bytes | Time |
|---|---|---|---|
| 1 or 23 hours | 0 | 2,007 | 0.3 s |
| 25 hours | 1 | 5,741 | 0.7 s |
| 7 days | 1 | 5,666 | 0.7 s |

Both networks have a tiny tree and a constant directory. A full bucket adds about 32 KB to a wake-up with a proof, which then misses the goal of 20 KB. A
process that may not prove opens no connection after a day, and reports an incomplete result.

## Not solved

- A published address names one gateway, so a request wakes no device at another, and none at all if no device had push when the address was shown.
- A member of an unmuted group can get the handle replaced once a day, and throttled to one push a minute meanwhile. Nothing shows which chat has leaked it.
- A sender that knows only a handle whose successor it has missed for over a week wakes nobody, until the contact writes to it.
