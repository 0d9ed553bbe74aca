# Open: a home stays `refunded` after a restore has undone its withdrawal

A lead from a model, reproduced against the model registry and not on real processes.

**Cause.** `refresh_membership` treats `Refunded` as final and makes no request, so `status` shows it as current. `refund` asks the registry, and corrects the state.

**Not tried.** Asking at each refresh would name the member to the registry, and make `status` wait while offline.

**Test.** `known_issue_home_stays_refunded_after_a_restore_has_undone_its_withdrawal`.
