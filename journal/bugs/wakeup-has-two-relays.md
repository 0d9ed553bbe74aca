# A wake-up without proofs depends on two relays

- **Found by** the fault check's `roster` scenario, which removed both relays for which a sleeping phone had prepared that hour's admissions. Its 24 pushes each returned no text, and said that they were incomplete.
- **Cause.** An admission is valid at one relay for one hour, and a notification extension has no memory for a proof.
- **Open.** Any number of prepared proofs has this limit. A third relay for each hour would take 24 more proofs and one more each hour, for a chance of about 1 in 10,000 while a hundredth of the relays are down.
  A proof for any relay, or one of another hour, would [let relays link a member's addresses](../prepared-admissions.md#the-proof). Neither was built.
- **Tests.** `wakeup_without_a_proof_works_while_one_relay_of_the_hour_is_down` and `known_issue_wakeup_without_a_proof_shows_nothing_while_both_relays_of_the_hour_are_down`.
