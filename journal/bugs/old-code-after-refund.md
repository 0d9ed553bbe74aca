# An old identity code could not follow a stake that was withdrawn again

**Found by** a model-run test of homes. `refund` failed with `commitment_used`, and the home stayed on the spent identity.

**Cause.** The successor was stored only if its registration succeeded.

**Fix.** On that refusal the home stores the successor with the state that the registry reports, and goes on if that is
refunded too.

**Test:** `code_from_before_a_refund_follows_the_stake_through_later_withdrawals`.

It fails on the earlier code. The script that showed the bug passes on real processes.
