# One channel got more than the documented 400 messages per second

Found by a model-run test of the core. With `selkie-sim` on 8 relays, 1,006 of 1,400 per second were accepted.

**Cause.** Each validator enforces the share of one coordinator's seat. A cell has three seats, but all eight of its validators coordinate on request, and a refused phone
tries the next. So refusals start at 400 per second, and the cap is 8/3 of that.

**Not fixed.** The documents now give both numbers. The limit exists to protect other channels, and `busy-channel.toml` measures that with senders that use
all eight. No code was changed: the other five carry a channel while the seats are flooded or lie, which they cannot observe, so a smaller share would refuse honest messages then.

**Check.** In one `selkie-sim` run on 8 relay processes with simulated proofs, the channel got 1,064 messages per second for 30 s. All 33,083 messages of the run were on
three disks, and all 165,415 deliveries arrived once. Latency was not compared, because the machine was busy with builds.

**Open.** 0.2.0 promised a refusal above 400, so the new wording is no fix: `known_issue_channel_exceeds_its_rate_through_all_validators_of_a_cell`.
