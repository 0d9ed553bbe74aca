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
