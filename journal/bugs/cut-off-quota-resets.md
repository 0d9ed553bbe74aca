# While the registry was down, the quota returned to its full value in each epoch

**Found by** a model-run test of membership. `try_send` then queued messages that could not leave in the epoch.

**Cause.** The reduced limit was stored for one epoch, and an idle phone's next view can be minutes away.

**Fix.** The limit is stored for the next epoch too, and a phone that has seen the cut asks for a view every 8 s until the
heal. Keeping the limit without those views would have kept it for minutes after the heal.

An idle phone then still showed 20 until its next request. So a proxy now sends an `Alert` once in each outage, 1.5 s into the
first epoch for which it lacks a checkpoint. The quota follows a view from 1 s into that epoch, where it used to wait for 10 s. A
view in each epoch would have woken an idle phone 60 times an hour.

**Limit.** An idle registry cuts its checkpoint at the epoch's start, so nobody can tell a cut from a late checkpoint in the first
moments.

**A bug of the first fix,** found by a review of its tests: a proxy sent only four early alerts a day, so from the fifth outage on
the quota showed 10 messages too many for 9 s. That budget is gone. Refunding it after real outages would have left the bug after four
late checkpoints. A nearly idle registry whose checkpoints take over 1.5 s now wakes its phones in each epoch.

**Cost.** A connected phone wakes every 8 s during an outage of the registry, and every 2 s in its first 10 s. A checkpoint that
is over 1 s late can make the quota show 10 too few until 2 s after its arrival.

**Tests:** `quota_of_a_cut_off_phone_stays_halved_until_the_heal` and `quota_of_idle_phones_follows_each_outage_of_the_registry`.
On real processes, the quota was wrong 3 s into the fifth and sixth outage with the budget, and right in all six without it.
Both tests fail on the earlier code. The second replaces a known-issue test, whose scripted chain the proxies could not see.
