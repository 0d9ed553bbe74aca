# What a voucher signs

## Problem

A registration passes through a relay that reads it, and that relay may lie. The issuer must not learn which commitment a
payment bought, and a phone that crashes halfway must not lose its stake.

## Options

None of this was measured; the choice is about who can take what.

| The issuer blind-signs | Weakness |
|---|---|
| A random serial | The first schema had this. Whoever sees the voucher can spend it on a commitment of their own. |
| The commitment and the owner key | Needs no set of spent vouchers, which saves 8 bytes a member. But someone who sees the commitment can register it first with their own stake, and the victim's voucher is then worthless. |
| The owner key, which signs the commitment | Chosen. A stolen voucher is useless, and after a lost race the voucher is still good for another commitment. |

## Retries

The blinding factor is derived from the owner key. A phone stores that one key, and after a crash sends the identical
request; the issuer binds each credential to the hash of one blinded message and signs it again. This depends on the RSA
library drawing its random bytes the same way in every release, so a stored ledger in the tests fails if that changes.

## Refunds

If the issuer asked the registry for a member's state and then paid, a slashing could land in between. So the registry
first commits the release, after which evidence is refused, and three replicas sign a certificate of it. The issuer checks
that against the network file and needs no connection to any relay. It pays with a new blind voucher, so it does not learn
which member the old one becomes.

## Timing of the private key

The `rsa` crate has an open advisory, RUSTSEC-2023-0071: the duration of a private-key operation on chosen input can reveal
its result. That looks harmless for a blind signer, which hands the result out. But the issuer signed first and checked its
ledger second, so the holder of one spent code could time any number of signatures that it did not get. It now spends the
claim first. For the key itself, the source of 0.10.0-rc.18 multiplies the input by a fresh random factor before anything
that depends on the key, and exponentiates with `crypto-bigint`. That is read, not measured. AWS-LC's raw RSA would
have needed `unsafe` bindings of our own.
