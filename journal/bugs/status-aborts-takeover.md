# `status` and `register` aborted a takeover

**Found by** a model-run test. After an offline import, both commands reached the network twice, and the old home stayed active.

**Cause.** They exited after their own query, before the takeover that their process had started.

**Fix.** Once the network has answered, they wait for it.

**Cost.** Up to 5 s more, only while a takeover is requested.

**Test:** `one_home_at_a_time_sends_and_each_reports_its_true_state`.
