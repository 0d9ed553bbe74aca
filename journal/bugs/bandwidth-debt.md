# A 15 s burst stopped sends and reads for 190 s

Found by a model-run test of the limits and guards, with a budget of 2 Mbit/s.

**Cause.** Every sent byte was charged to a token bucket without a floor, and reads and tree requests were refused until the
whole debt was repaid. A phone needs tree data to prove.

**Fix.** The debt is at most one second of the budget, so the refusal follows the present rate. Tree requests are not refused
for bandwidth at all: members have a quota, and other connections share a quarter of the budget. In the same run, `send` and `listen`
now take 0.5 s.

**Cost.** The budget no longer bounds a relay's long-term average, which it never did for messages and repair.

**Test.** `burst_refuses_only_reads_and_only_while_it_lasts`.
