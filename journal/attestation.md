# How many validators verify a proof

## Problem

All five voters ran the pairing check. That was 34% of a saturated relay's profile, and five verifications in batches
of 64 take 500 µs or more of the 833 µs that the goal leaves for a message. Five votes are needed so that two
certificates share an honest signer. A proof's validity needs less: at most one validator of a group lies, so one of
any two is honest.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Three validators vote unverified, and a certificate needs two votes marked as verified | No extra hop. But the certificate changes for every phone, and a lying coordinator could make validators record any share, which blocks an honest nullifier and fills their disks. |
| The second verifier signs an endorsement, which the coordinator forwards | Two more hops, and a signature to check. |
| The second verifier, the attester, tells the other three over its own links | **Chosen.** At most one more hop, no signature, and the same certificate. |

## Argument

A validator treats a statement (epoch, nullifier, `x`, `y`, root) as proven if it has verified a proof of it, or if two
other members of the nullifier's group have each claimed it over their own authenticated links: the coordinator by its
request, and the attester by the statement's 32-byte hash.

- An honest relay makes either claim only after it has run the pairing check itself. It never passes on an attestation,
  so claims form no chains. One of the two claimants is honest, so the statement has a valid proof.
- Everything after the verdict is unchanged, and so are the checks before it: each voter checks the epoch, the root and
  the blocklist against its own chain. A vote means what it meant, and nothing is recorded without a valid proof. P2 and
  the exhaustive model of voting are untouched.
- The hash covers `y`, so the recorded share is the proven one, as P3 and the safety of honest members need.
- Stores, and so P4, are not involved. The hash goes only to validators that get its preimage, so P5 gains no new value.
- Every request still carries the proof. A voter verifies it when the attester is unreachable, or has sent nothing for a
  round trip plus 200 ms, 400 ms at most. It then stops waiting for that attester until an attestation comes in time,
  so a relay of the previous release costs each neighbor one timeout.

Writing this down showed a flaw in the coordinator. It matched its own verdict to an attempt by message id, so the
verdict of an attempt that had timed out could start a later one with another, unverified proof. That was harmless
while everyone verified. The attempt now takes the verified proof with the verdict.

A review found a second flaw in the first version. The wait had no maximum, and any attestation frame, even an empty
one, restored the attester. A liar that answered its coordinator's pings at once and the others' after 850 ms made the
requests outlast the verifier's 1 s queue limit, so they were refused unverified and 9 of 10 attempts failed. The wait
is now capped and does not count against that limit.

## What it costs

Outside the trust model it is weaker. Two colluding validators could already certify two messages for a nullifier; now
they can also certify an invalid proof, which took five. To limit that, a voter verifies one attested request in 32
regardless. An invalid proof convicts the coordinator, and the voter verifies everything from it until its own restart.
Each voter thus passes 31 forgeries on average, plus those that arrive while the check runs.

The detour through the attester delays a vote by at most the round trip from the coordinator to it. A model of
propagation alone, with 400 relays on `workloads/world-rtt.csv`, direct votes and 100,000 samples:

| The coordinator names an attester | Messages with one | p50, ms | p99, ms |
|---|---|---|---|
| Never | 0% | 250 | 393 |
| If the nearest voter is within 25 ms | 42% | 253 | 393 |
| Always | 100% | 278 | 455 |

So the coordinator names one if it is within 25 ms, or if the relay is busy. The latency was not measured on its own in
a whole run.

## Result

| Verifications per message | Before | After |
|---|---|---|
| `message_cost`, 8 saturated relays | 5.00 | 2.10 |
| `message_cost`, the peak's rate, latencies of 1 to 120 ms | 4.98 | 3.35 |
| A whole run at saturation, with admissions and retries | 6.0 to 6.7 | 2.2 to 2.4 |

In the deterministic simulation the liar asks every validator to vote on an invalid proof, names each relay in turn as
the attester, and attests the proof itself. With the check removed that the attester differs from the coordinator, 14
of 100 seeds report a vote for an invalid proof. With it, 2,000 of 2,000 seeds pass.
