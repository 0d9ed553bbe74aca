# A liar that nobody scripted

## Problem

The scripted liar passed 10,000 seeds, while five simple lies stopped real networks: a forged `BadProof`, surplus signatures on a
checkpoint, an endless merge and others. Each new frame would have needed new scripts too.

## Options

| Option | Verdict |
|---|---|
| Edit raw bytes on the link | Not built. Most edits would fail to decode, and sealed replies would stay out of reach. |
| Draw a lie for each frame | Not built. Such a relay would look dead and be avoided, and a ban or a withheld delivery needs one lie throughout. |
| Draw a strategy for each kind of frame, for 10 s or the whole run, and edit through the schema | **Chosen.** A seed falsifies 10, 30 or 70% of the kinds, and takes about 1.9 s of CPU instead of 0.65. |

Memory is what dropping a relay's state machine frees, under a counting allocator. That needs no accounting in the relay, but is
sampled only at crashes and at the end. Without tampering the largest was 430 KB, the largest disk 127 KB and the largest frame 86 KB.
A first bound of 2 MiB also failed on padded registrations, which a store keeps by design, so those have an allowance.

## What it found

39 of the first 300 seeds failed. Four of them were the oracle's fault: it expected the liar itself to follow the chain.

| Finding | Found by |
|---|---|
| An unsealed `BadProof` bans an honest phone; a fanout hides a delivery; a padded checkpoint is passed on | `--tamper`. All were known, and show that it works. |
| A store keeps and repeats a cursor of 900 KB, and a validator an incarnation's signature | `--tamper`, 28 of the 39 |
| A proxy that refuses every request as overload holds its phone for good | `--tamper`, 2 of 600 seeds |
| An edited append makes openraft panic | `--replicas` |
| Every attempt of a registration takes the same proxy and gateway: 11 and 34 s, and 4.0 and 8.8 s with alternating routes | `tampering.toml` on 9 relays, seeds 4 and 6 |
| A phone without tree data never leaves its first proxy | The same, seed 2 |

With seed 9 the liar itself seemed to accept roots 10.2 s after its fault. A probe was waiting 10 s for an answer that the liar had dropped;
probes now start again when the lies end, which gave 3.1 s.

After the fixes, 600 seeds of `--tamper` passed. One of 300 seeds of `--replicas` (145) still fails: a leader delays its appends by 2 s and
then drops them. It is deposed, but 5 to 8 registrations take over 10 s.

At `f1f8b4d` seed 145 passed 13 times out of 13, with no change aimed at it, and so did 500 seeds; 3,000 passed a few commits later.
`--tamper` seed 103 passed, and 383 failed: a proxy sent each publish 32 times and passed on the sealed refusal of a copy, which the
phone took for overload. Counting that refusal as unanswered still left one message late, because each message needed four paced
requests to leave the proxy. The coordinator now refuses a copy without sealing, which the phone holds against the proxy at once.
