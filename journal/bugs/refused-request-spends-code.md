# With two issuers, a refused request spent its code, and one registration spent two

**Found by** a model-run test of keys.

| Symptom | Cause | Fix |
|---|---|---|
| A code that was refused during the partner's outage was "already used" in another home. A full disk did the same. | The first ledger kept its record when the second write failed. | An issuer pings its partner, writes a *provisional* record, and asks the partner to write. A failure appends a record that releases the claim. |
| A repeated registration reached the other issuer, whose hook refused the duplicate. The phone then spent a second credential. | The guard of a blinded message was local. | An issuer takes its guard, and then asks whether the partner has one. |

Refusing only while the last poll has failed would leave the half second after a crash, and full disks. A provisional record becomes final once
the partner writes, lists or sends it, because the partner may then sign. If the partner's *answer* is lost, the code stays bound to the home that sent it, as after any lost answer.

The question about a guard is a request for a page that does not exist, which a partner of 0.4.0 answers with "none".

**Cost.** One more round trip between the issuers for a claim, and another with a hook. Two simultaneous requests for one code can both get status 503, which phones retry.

**Tests.** `request_that_is_refused_without_the_partner_leaves_the_code_unspent`, `request_that_one_full_disk_refuses_leaves_the_code_unspent`,
`credential_is_not_reported_as_unspent_while_the_partner_asks_the_hook`.
