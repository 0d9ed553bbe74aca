# The push gateway

## The problem

A gateway has to hold 10 million devices, open about 175,000 tokens a second, and lose no wake-up when it is killed. A phone must notice a lost push.

## Numbers

Numbering pushes is awkward: a push that is repeated after a kill, with more merged into it, needs either a new number, which looks like a loss, or the old
one, which looks like a replay. So the gateway numbers wake-ups. A push lists the newest 16 and the last number. Repeats, merges, overflow and a service's
collapsing of pushes then need no further rule.

A flood on one handle would fill that list, and force a full catch-up with each push. Wake-ups are therefore held without a number until their handle's rate allows a
push. A handle that its device has throttled keeps four, and leaves no gap.

If `wakes.sqlite` is lost, the numbers start again. At first a phone only took a later push with a lower number for a gap. A phone that had had one wake-up
then took the next, again number 1, for a replay. Each push now says when the numbering began.

## Registration

At first only a rate for each address limited it. A botnet could fill the disk, and one bot could use up the rate of all phones behind its carrier's NAT.
These were only reasoned about:

| Option | Objection |
|---|---|
| Proof of work | It costs a phone more than a botnet. |
| A membership proof for each day | 200,000 bots still add devices without end. |
| **A membership proof whose scope never changes, with 16 nullifiers** | Each holds one device, so 200,000 bots hold 3.2 million, or about 1 GB. |

The phone sends the signed checkpoint of its root, so the gateway follows no chain. The proof comes with the request for the test push, and the code covers its
nullifier, because the process that handles that push may have no prover. The signal is fixed: binding it to the device would give a nullifier a second share.
A stake that is refunded becomes a new member with 16 more nullifiers, after two days. The verification under a flood of invalid proofs was not measured.

## State on disk

These were compared by arithmetic.

| Option | Verdict |
|---|---|
| Everything in memory, with a log | 3 to 4 GB, and a slow start |
| A number in each device's row | A random page write for each push: 160 MB/s at 40,000 pushes/s |
| Numbers in memory, with a count of starts | Every phone catches up after every restart, and a held wake-up is lost. |
| **Devices in SQLite, and an append-only journal of the changed states** | Chosen. A sweep folds it into chunks of 1,024 devices once a minute. |

The two are separate databases, because each commit to a WAL database empties its readers' page caches. A seeded test kills the journal at random steps, and checks
that each acknowledged wake-up reaches its phone once or is covered by a gap.

A handle is a keyed hash of the device, slot and generation, so a request can be repeated, and a lost disk changes no handle. A test push's code is a MAC, so an
unverified device takes no storage.

## Measurements

`examples/capacity.rs` on three cores of a shared AMD EPYC, which also ran the load, with the data in a RAM disk. The machine's load average was 50 to 140.

| Run | Result |
|---|---|
| 20,000 padding tokens/s, each twice | 37.7 µs a token in the openers, and about 95 µs a batch in the sockets' threads |
| Import of 200,000 and of 10 million devices | 2.3 s and 191 s; 331 bytes each |
| Start with 10 million devices | 0.3 and 0.5 s |
| 10 million devices, 15,000 tokens/s, 30% wake-ups, 70 and 75 s | 1.4 and 1.5 cores, 136 and 147 MB, no push missing. Token to push: p50 16 and 41 ms, p99 0.3 and 1 s |

The run with a p99 of 1 s overlapped with a test network on the same machine. Whether that was the cause is not proven.

A Web Push took 194, 183 and 168 µs in the sockets' threads. Generating its key instead of importing one, which AWS-LC validates, and using the `selkie` program's allocator gave
156, 156 and 166 µs in alternating runs. The two changes were not measured apart. The largest part is the P-256 agreement.

The journal's thread is the only serial part. It took 8 to 11 µs for each wake-up at these rates, fixed costs included, so it should carry at least 90,000 a second. The full rate, more
than three cores, a real disk and TLS to a push service were never run.

## Libraries

`web-push-native` brings a second cryptography library, and the phone needs the decryption too, so RFC 8291 is about 100 lines on AWS-LC, checked against the RFC's example. `apns-h2`
has Apple's hosts built in and cannot reach a mock, so APNs uses `reqwest` with HTTP/2. FCM logs in with `gcp_auth`, but only through its service account type: its default
provider looks for a metadata server.

Only APNs's 410 and FCM's `UNREGISTERED` delete an endpoint. `BadDeviceToken` and a plain 404 are also what a wrong URL or project causes, and would delete every device.
