# Disk pressure lowered a channel's rate earlier than documented

**Found by** a model, while it wrote a test for [the lowered rate](channel-limit-understated.md).

**Symptom.** At a pressure of 0.75, where the documents of 0.2.0 and [the design](../disk-capacity.md#texts-on-one-tag) start the limit's fall, a channel gets only 9 messages per second, by calculation.

**Cause.** `RATE_LIMITING_PRESSURES` has always started at `PRESSURE_LIMITS[3]`, which is 0.6. The value 0.75 is `PRESSURE_LIMITS[2]`.

**Fix.** The fall starts at 0.75. It is almost three times as steep, and the measurements in the design used the former one.

**Test.** `rate_of_a_channel_is_limited_only_above_a_pressure_of_0_75`.
