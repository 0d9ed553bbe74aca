# An interrupted takeover blocked the partner, and let a code work twice

**Found by** a model-run test of two issuers. B was stopped while `--take-over` waited for a quorum, and the registry recorded it later. A's takeover was then refused after every merge.
Once A had forced one and spent a code, B's plain takeover succeeded and honored that code again.

**Cause.** The registry had spent a generation that both ledgers still stored. B repeated its registration, which is idempotent, and took that success as proof that nobody had served since.

**Fix.** A start serves only after a registration with a new nonce. Earlier attempts are stored with their generation, and a merge copies them to the partner.
A takeover repeats them first. If one succeeds, nobody has served in that generation, so the takeover continues with the next.

Advancing the generation at the merge was rejected: an unanswered attempt can also have lost to the partner's, and a merge with an empty ledger would then hide that takeover.

**Cost.** One more request for each merge, and up to one more registration for each interrupted start. An attempt that a forced takeover has skipped keeps its leaf, which can send nothing.

**Tests.** `interrupted_takeover_does_not_block_the_partner_after_a_merge` and the three after it in `issuer::tests::partners`.
