# An issuer took over with a ledger that lacked spent codes

**Found by** a model-run test of keys. In each case a code bought a second membership.

| Trigger | Cause | Fix |
|---|---|---|
| The disk was full during a merge. | The records entered the memory before the write, so the retry found nothing missing. | The memory changes after both copies are written. |
| A took over, and both were restarted as partners without a link. Only B could then take over. | A takeover was stored as "single", so A counted as a newcomer. B ignored A's status 410. | `issuer-takeover-v1-0` lets A take over again until a merge. Status 410 takes that right from B. |
| One disk with both copies of the ledger was lost. | Two empty copies looked like a first start. | With an empty ledger, an issuer serves only once a signed checkpoint shows no member, or with `--allow-empty-ledger`. |

**Cost.** A merge holds the ledger twice in memory. The first start needs a running network.

An issuer that was down throughout the takeover [needed a third party](two-takeovers-spend-code-twice.md).

**Tests.** `merge_that_a_full_disk_has_failed_is_written_before_a_takeover`, `issuer_that_has_taken_over_may_do_so_again_before_a_merge`,
`issuer_that_has_seen_a_takeover_may_take_over_only_after_a_merge`, and the end of `invitation_code_registers_one_member`.
