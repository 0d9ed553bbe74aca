# Reads over the bandwidth budget were missing from the rejections

Suspected by a model-run test of the operator's tools. `SelkieRefusingMembers` and `network status` showed nothing while a relay refused reads.

**Cause.** The driver refuses them before the core, which counts rejections, and added them only to `selkie_shed_requests_total`.

**Fix.** They also count as `overloaded`. Refusals within the unauthenticated share of the bandwidth still do not, because they affect no admitted phone.

**Test.** `read_over_the_bandwidth_budget_counts_as_a_rejection` failed without the fix.
