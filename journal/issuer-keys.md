# Rotating the issuer's key, and a second issuer

## Rotation

The [key list](root-keys.md) names up to three issuer keys. Membership and refunds rest on owner keys and replica certificates, so no rotation touches them.

A phone must blind under the current key. It could fetch a directory before each request, but the issuer's refusal can carry the signed list just as well,
and needs no relay. An issuer cannot tag members with keys of their own, because the registry accepts only three.

The ledger binds a code to one blinded message, which depends on the key. A phone that has lost an answer would be refused after a rotation.

| Option | Verdict |
|---|---|
| One claim for each key | Every member could buy a second stake with its old code or refund. |
| The phone opens its old blinded message, and gets the same owner key signed again | Sound, and it would rescue honest vouchers after a theft. But an issuer could provoke it from any phone with an old network file, and link a credential to an owner key. |
| **A former key only repeats its signatures** | Chosen. The phone tries the former keys after a 409. After a theft, such a voucher is void. |

A member's second device asks for the same refund later, perhaps after a revocation, and gets a 409. It then asks the registry for the successor identity without
a voucher. The same covers a registration whose answer was lost. A phone keeps a voucher that relays call void until it has another, because they may lag.

## Two issuers

| Option | Verdict |
|---|---|
| Split the claims by hash | No redundancy. |
| A shared mirror with a file lock | Network file systems can lose a lock while its holder runs. |
| The ledger in the registry | Automatic failover, but a restore forgets recent claims, and replicas would see each claim just before its registration. |
| A majority of three | Automatic too, but a third host, and a wiped one needs the registry's recovery rules again. |
| **Both record each claim before either signs** | Chosen. A takeover is one restart, and it fences the other issuer by no longer answering. |

Both record a claim in the same order, or two simultaneous requests would spend a code and both be refused. After a takeover, the stopped issuer can
hold a claim that it never signed, for another message than the one that the survivor did sign. A merge makes such a claim pay for nothing.

The first merge sent the whole ledger in one response, which the server's 30 s limit on a connection would have cut at a few million claims. It now
has 16 pages, and skips those with equal fingerprints.

Only a third party can stop `--take-over` on both, and [the registry does](bugs/two-takeovers-spend-code-twice.md).

**Tests:** `issuer::tests::partners`, `former_key_keeps_its_codes_and_only_repeats_signatures_unless_it_is_revoked`, and the client's `issuer_keys`.
