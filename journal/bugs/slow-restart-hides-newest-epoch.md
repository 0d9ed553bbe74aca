# After a restart with slow clocks, a catch-up was confirmed without the newest epoch

**Found by** a model-run test of the core. With clocks 20 to 30 s slow, the network resumed 5 s before the epoch in which it had accepted ten texts. Readers then omitted that epoch.

**Cause.** Relays recorded only that an epoch had opened, which is 5 s before its start.

**Fix.** They also record its start in `clock-v1-0`, and resume no earlier. Reading every open epoch instead would have added a request to one catch-up in twelve.

**Cost.** One more small write in each epoch.

**Test.** `restart_with_slow_clocks_resumes_no_earlier_than_the_start_of_the_last_epoch`.
