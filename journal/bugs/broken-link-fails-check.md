# One broken link kept `--check` failing

**Found by** a model-run test of attachments. All ten stores had their shards, but two had no link to each other, and no wipe was allowed until it was repaired.

**Cause.** An audit uses only the relay's own answers, and the check failed on any one relay's report.

**Fix.** A relay now says whether each of its missing shards can be at a relay that it cannot reach, and names those. Every holder audits every part, so a holder that does reach such a relay reports a real gap by itself.
The check therefore ignores these reports unless three name the same relay, as they do if it is down.

**Rejected.** Believing another holder's placement needs a further message, and a rule against liars. Here no relay can cancel another's report.

**Cost.** The two relays keep their audits' backoff and their `degraded_shard_epochs`. A relay with three broken links to stores of its parts still fails the check.

**Tests:** `two_stores_without_a_link_report_only_each_other_for_a_complete_part`, `broken_link_hides_no_missing_shard` and `shard_that_only_two_relays_cannot_confirm_allows_a_wipe`.
