# While the registry was down, the quota returned to its full value in each epoch

**Found by** a model-run test of membership. `try_send` then queued messages that could not leave in the epoch.

**Cause.** The reduced limit was stored for one epoch, and an idle phone's next view can be minutes away.

**Fix.** The limit is stored for the next epoch too, and a phone that has seen the cut asks for a view every 8 s until the
heal. Keeping the limit without those views would have kept it for minutes after the heal.

**Limit.** A phone still learns of the cut only from a view, so the quota is too high until then. On real processes the
script still fails for that reason: one phone showed the right quota, and the other, idle one showed 20 until it sent. A view in
each epoch would wake an idle phone 60 times an hour. An `Alert` from the proxy at the cut was not tried.

**Cost.** A connected phone wakes every 8 s during an outage of the registry.

**Test:** `quota_of_a_cut_off_phone_stays_halved_until_the_heal`. It fails on the earlier code.
