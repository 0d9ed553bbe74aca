# `get_next_deadline` asked for no alarm right after a resume

- **Found by:** a model-run test of apps.
- **Symptom:** with a text queued, half of the calls after `resume` returned `None`. After `send`, a call returned the idle phone's deadline.
- **Cause:** the call read what the driver had last computed, and a process that did not own the home yet had nothing.
- **Fix:** the deadline is the present until the driver has acted on the last call. A process that works through another gets 20 s, because that one can end at any time.
- **Cost:** such a process sets alarms.
- **Test:** `deadline_is_the_present_until_the_driver_has_acted_on_a_call`.
