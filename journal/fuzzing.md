# Fuzzing

## Problem

Most of a relay's decoding happens after a frame has passed a hash, a signature or a state check, so random bytes test
little more than the Protocol Buffers library.

## Options

| Option | Outcome |
|---|---|
| One target for each decoder | Not built: each executable is over 150 MB and links the same crates. One target selects a decoder by its first byte. |
| One relay, fed generated frames | Not built: a relay alone never finishes recovery, so it refuses everything early. |
| Five relays whose real frames are edited by reflection | Chosen. It reaches voting, storage and repair, at a few scripts a second; a script has up to 48 steps. |

The `relay` target asserts that one message is accepted before the script starts, so that it cannot pass by reaching nothing.

## Runs

On a busy AMD EPYC machine, with debug assertions and overflow checks and without a sanitizer. Edges are libFuzzer's count,
dependencies included. Each run continued from the corpus of the one before.

| Target | Process time | Inputs | Edges | Findings |
|---|---|---|---|---|
| `decoders` | 40 s, 150 s, 200 s | 195,207; 533,587; 796,985 | 14,197; 15,317; 16,420 | None |
| `relay` | 40 s, 2 × 150 s, 3 × 240 s | 1,369; 2,176; 3,701 | 20,360; 27,623; 28,719 | None |
| `replica` | 40 s, 120 s | 404; 1,171 | 21,106; 22,037 | None |

From an empty corpus the `relay` scripts averaged 130 bytes, too short for more than a few steps. Forty random inputs of
1,500 bytes were added before its second run, and 14 of 600 bytes before that of `replica`. Compiling the curve arithmetic at
a higher optimization level before the third run did not raise the rate.

Coverage was still growing in every run, and the two stateful targets saw only thousands of scripts. These runs show that
the shallow paths hold, and no more.

## The remaining decoders

A list of every function that decodes showed five groups without a target. Each needed its own way in.

| Decoders | Obstacle | Way in |
|---|---|---|
| Key points | The files have megabytes. | An input is a list of patches. The `.zkey`'s bases are the identity, which skips the subgroup checks. |
| A phone's replies | They are sealed. | The target holds the relays' keys, and seals each request and reply again. |
| Replication and snapshots | The types are private, and a fresh registry has no snapshot. | Frames are edited in transit, and one replica starts from the stored fixture, which the others download. |
| The issuer's bodies | axum parses them. | A real server on loopback. |
| Histories | XZ has a checksum. | The input is the content, which the target compresses. |

The runs had one core each, at a low priority on a machine with a load average of 25 to 100, so the times overstate the
work. The input counts include each run's replay of its corpus.

| Target | Wall time | Inputs | Edges | Findings |
|---|---|---|---|---|
| `decoders` | 424 s, 226 s | 115,264; 1,119,370 | 30,770 | None |
| `keys` | 21 s, 216 s, 423 s | 282; 152; 1,602 | 1,028 | None |
| `phone` | 31 s, 205 s, 901 s | 132; 760; 2,830 | 26,777 | None |
| `relay` | 209 s, 601 s, 331 s | 1,546; 6,088; 7,935 | 27,781 | None |
| `replica` | 30 s, 605 s, 481 s | 181; 881; 4,087 | 27,946 | The two below |

- An edited acknowledgement failed a `debug_assert!` in openraft, which trusts its peers. Release builds lack the assertion,
  and a replica restarts a Raft that has stopped, so the target now ignores panics inside openraft.
- One job aborted with an empty input, and libFuzzer's fork mode did not keep the message. Forty replays passed. The
  suspect was the target's own start-up assertion, which raced with a follower's download and now waits for it. A later test
  confirmed that race: with the old assertion restored, 26 of 5,852 runs of the empty input failed it, and with the new one 0 of
  5,764 failed. Forty replays had had an 84% chance of missing it.

Writing the history target showed, by reading, that `merge` panicked on a file that named a machine or channel outside its
run. That is now an error, with a test. Coverage was still growing in every run.

## The last decoders

A second list of every function that parses bytes or text left these without a target.

| Decoders | Obstacle | Way in |
|---|---|---|
| The registry's answers to a `Client`, and `Session` | They need a connection. | A dialer that returns pipes in memory, with a model of a relay behind TLS, on a paused clock. |
| TLS raw public keys | The parser is private, and follows the key exchange. | A rustls server that presents the input as its key. |
| `--timeout` and `--partition` | Their parsers were in programs without a library. | The first file is included by path, and the second moved into the simulator's library. |
| Relay entries, segment names, the simulator's payloads | None | More rows in `decoders`. |

The `proof` decoder now also puts its input in a batch, which reaches the combined equation and the lanes. The runs had one core
each, at idle priority on a machine with a load average of 20 to 90. The corpora started empty, and the code was updated between runs.

| Target | Wall time | Inputs | Edges | Findings |
|---|---|---|---|---|
| `decoders` | 481 s, 181 s, 91 s | 1,178,404; 439,097; 209,529 | 36,317 | None |
| `keys` | About 300 s | 4,798 | 1,254 | None |
| `membership` | 481 s, 121 s, 91 s | 10,467; 3,068; 2,480 | 14,022 | None |
| `phone` | About 420 s, 301 s, 241 s | 1,727; 1,703; 1,387 | 27,217 | None |
| `relay` | 421 s, 241 s, 181 s | 7,230; 4,139; 2,841 | 26,906 | None |
| `replica` | 421 s, 165 s | 2,962; 1,335 | 27,936 | None |

Coverage was still growing in the targets that run scripts.

## Coverage at `6a3a3ed`

| Source of the bytes | Decoders | Target |
|---|---|---|
| A phone or a peer | TLS raw public keys, frames, certificates, checkpoints, directories, registry requests, member certificates, proofs | `decoders` |
| | Admissions, sealed requests, votes, merges, handoffs, writes, listings, chain updates, evidence | `relay` |
| A relay, to a phone | Views, acceptances, deliveries, listings, tree replies, refusals | `phone` |
| | Registrations, member states, the registry's status, statistics | `membership` |
| | The seal of a reply, ciphertexts, Merkle paths | `decoders` |
| Another replica | Raft's messages, reports, signatures, snapshot chunks | `replica` |
| HTTP | The issuer's two requests, through a real server on loopback, and its response | `decoders` |
| A disk | Segments and their file names, tree snapshots, the issuer's ledger | `decoders` |
| | A relay's message, index, share, chain and evidence records | `relay` |
| | The registry's snapshot and log, and the member file | `replica` |
| | The byte columns of a phone's database | `phone` |
| A user or an operator | The network file, a relay's configuration, key file and entry, `--timeout`, verifying and issuer keys, snarkjs JSON, invite, identity and invitation codes | `decoders` |
| | Proving keys and `.zkey` files | `keys` |
| The simulator | Workloads, histories, reports, payloads and `--partition` | `decoders` |

`decoders` also checks that encodings round-trip, that no edit certifies another message, that both verifiers agree, that a
handshake accepts only one encoding of a key, that a damaged segment still takes an append, and that no body gives a server
error. `membership` checks that no edit gives a phone another leaf, or a final state that the replicas have not signed.

## The decoders since 0.3.0

Most had come with a row in `decoders`. These had none, or a seed from which the fuzzer reached little:

| Decoders | Way in |
|---|---|
| Silent items: addresses, acknowledgements, devices' updates with rotations, copies, push records; introductions | The new target `chats` hands plaintext to a phone behind the encryption, and signs push records itself. Any error is a finding, because the phone would read that message again for ever. |
| A phone's requests to a gateway; its configuration | A real gateway on loopback, with one registered device |
| Seat tables, suspensions, former keys and key lists in a directory; deltas | A directory of 18 relays is edited field by field. Each lookup must work, and each delta must give it back. |
| Grants and their aggregated signature | No edit may grant another reservation. |
| Link keys and files, address codes, rotated invites | The target adds the checksum. |
| Reed-Solomon decoding of shards that are no code word | The input lists indices and lengths. |
| Reservations, tickets, second hops, parts, shard replies, and the peers' frames for those | `phone` also sends and fetches files, and edits the phone's requests or one relay's frames. |

Wire frames, aggregated certificates, contact codes, tokens, pushes, descriptors, shard writes and key changes had their rows already.

Each run had one thread on a machine with a load average of 130 to 190, at `b7c0dc73`. The corpora started from the seeds, or from 20 random scripts.

| Target | Wall time | Inputs | Edges | Findings |
|---|---|---|---|---|
| `chats` | 400 s, 900 s, 600 s | 9,542; 23,518; 18,933 | 10,867 | None |
| `decoders` | 400 s, 600 s | 174,840; 250,480 | 58,932 | None |
| `keys` | 240 s | 1,670 | 1,241 | None |
| `membership` | 240 s | 941 | 19,629 | None |
| `phone` | 400 s, 900 s | 269; 736 | 65,075 | None |
| `relay` | 400 s | 693 | 46,232 | None |
| `replica` | 240 s | 202 | 38,807 | None |

Coverage was still growing, and the scripted targets saw only hundreds of inputs. No target reaches the gateway's journal, the answers of push services, a gateway request with a
valid proof, a gateway's answers to a phone, the messages between two issuers, or an imported backup file.
