# Admissions for a woken phone

## Problem

An admission is a proof for one relay and one hour. A phone that a push wakes has 24 MB, 20 KB and 2 s. A proof takes
22 to 30 MB and 0.3 s on a server core, and after some hours its path takes a bucket of up to 34 KB. The phone also dials from an
address without a credit, so under a flood it competes with the bots.

## The proof

| Option | Verdict |
|---|---|
| One nullifier per day | Rejected. A proxy would follow a member's addresses for a day instead of an hour. |
| Blind tokens, issued at an admission | Rejected. A slashing cannot block them, and each would have its own quotas. |
| Count a root's age from the start of the proof's hour | Rejected. It would cover 24 whole hours, but admit a withdrawn member an hour longer. |
| Proofs for the next 24 hours at the phone's two proxies | Rejected. The phone would keep those proxies for good, and their common root links the hours. |
| Proofs for the next 24 hours, at two relays drawn for each hour | Chosen. The relay's checks are unchanged, so a slashing blocks them like any other. |

A root of hour `h` covers the whole hours up to `h + 23`. Keeping the partial last hour current would double the proofs of a
phone that returns often, so only an explicit call adds it. Topping up sets no timer, and so wakes no radio.

A notification extension can run while the app is connected, and a push wakes all of a member's devices at once. With two
slots they evicted or refused each other. A slot per device would have to travel in the identity code. Instead `is_wakeup`
asks for a connection beside the regular one, which shares its quotas and only reads. A wake-up takes three round trips until its first read: TCP, TLS, and
the admission with the view. It sends no watch, alarm or probe, and opens no standby.

## The tier

The listener must decide before the handshake, at the cost of a lookup.

| Option | Verdict |
|---|---|
| Credits that last a day | Rejected. The hour's relay has never seen the phone, and relays would keep addresses for a day. |
| A VOPRF token | Not built. A check costs a scalar multiplication, so forged tokens flood it, and a relay could mark phones with different keys. |
| Showing the proof ahead through a second hop | Rejected. The proxy sees each target, and so all of the phone's later proxies. |
| The same, sealed twice through a carrier | Chosen. The relay keeps 8 bytes, which the phone later offers as an ALPN name. |

The ClientHello can arrive after the accept, so the listener looks again before it sheds a socket. A first guess was that this catches
every socket. One with a low score is not shed, and stays in the public tier, where that score serves it first. Passes are not
stored, and a present proxy gets none. Among nine relays, 35 to 39 of 50 admissions had one. A stake can ask for about 95 verifications a second in
the whole network, against a relay's 32, so it can deny the passes of about three relays. Their phones then dial as before.
A wake-up under a real flood was not measured.

## Measured

A release build through the Python bindings, against a devnet of nine relays, on three cores of a busy AMD EPYC:

| Case | Cost |
|---|---|
| The first preparation, 48 proofs (2 runs) | 6.1 s, 5.5 s of CPU time, and 0.7 KB per pass |
| A return in the next hour | 15 to 23 ms, 8 ms of CPU time, no proof |
| A pass from a new address, offered twice | Credited once |

In virtual time, returns after 1 to 24 hours need no proof and no tree request, also with one relay down. After 25 hours or
seven days they need one of each. A phone then proves two admissions for each hour that has passed.
