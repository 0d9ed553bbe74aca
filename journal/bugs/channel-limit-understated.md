# One channel got more than the documented 400 messages per second

Found by a model-run test of the core. With `selkie-sim` on 8 relays, 1,006 of 1,400 per second were accepted.

**Cause.** Each validator enforces the share of one coordinator's seat. A cell has three seats, but all eight of its validators coordinate on request, and a refused phone
tries the next. So refusals start at 400 per second, and the cap is 8/3 of that.

**Fix.** Each store counts a tag's new messages in the coordinators' kind of bucket. Once half of the burst is used, it sends `BusyTags` to all validators without a seat, every 500 ms.
Those refuse the tag for 750 ms if two of its stores say so. The seats keep their shares. The stores count only certified messages, so the others still carry what failed or lying
seats leave, and one liar can neither raise nor hide the count.

**Rejected on paper.** A smaller share for the other five refuses honest messages while seats fail. Validators cannot count a channel from the votes, which have no tag.
Counts that coordinators report to each other cannot be checked, so one liar could take a part of the rate.

**Failed attempt.** With notices that held for 1 s and named each tag that had been busy since the last, a channel without seats got only 300 per second.

**Cost.** While a channel is at its limit, each of its seven stores sends two small frames per second to most relays, which thereby learn that tag.
Relays of 0.2.0 ignore the frame. The stores count against the full limit, so retries can still reach 8/3 of one that disk pressure has lowered.
Notices for that would show every relay the tags of channels with one message per second. `known_issue_channel_exceeds_a_rate_that_disk_pressure_has_lowered` shows that case.

**Tests.** `channel_keeps_to_its_rate_through_all_validators_of_a_cell` was an expected failure. `busy_channel_gets_its_rate_with_any_number_of_seats` and
`one_store_cannot_keep_a_channel_from_the_validators_without_a_seat` cover failed seats and a liar.

**Check.** `selkie-sim` offered one channel 1,400 messages per second on 8 relay processes of a busy machine, with simulated proofs. In the second 10 s of one run each,
it got 858 per second before the fix and 428 after it.
