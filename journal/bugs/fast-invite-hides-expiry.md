# An invite from a fast clock hid an expired period

Found by a model-run test of the clients. The inviter's clock was set an hour ahead after its last connection. A joiner that first
connected after the retention got `Confirmed`, and no expired period.

**Cause.** Expired and lost periods were reported only from `invite_epoch`, which is by the inviter's clock. A date in the future was
lowered only to the joiner's first connection.

**Fix.** A date that lies after the join, or after a connection, falls back to the invite's verified `first_epoch`. That alone misses
a join that comes later than the clock's error, so reports also start half the retention before the date, but not before `first_epoch`.

**Rejected.** Always reporting from `first_epoch`. An invite does not show whether its maker was offline or had a fast clock, so each
channel created after a week offline would start with an expired period. A date that is over half the retention ahead, and has passed
before the phone can compare it with a correct time, therefore still shortens the report.

**Cost.** A reported period can begin before the channel existed, if its maker was offline then.

**Tests.** `invite_from_a_fast_clock_hides_no_expired_or_lost_epoch` fails without the fix.
`new_channel_of_a_home_that_was_long_offline_has_no_expired_period` bounds the cost.

## A date that is over half the retention ahead (partly open)

**Fix.** The joiner reads from `first_epoch` anyway. A message that precedes the date by more than one epoch disproves it, and the date then falls back to `first_epoch`.
That reports no period for a maker who was merely offline. `message_from_before_the_date_of_an_invite_reveals_the_expired_epochs` shows both.

A model-run test of that change found that it skipped the invite of a home that had never been online, which has no `first_epoch`. Such a date falls back to the message's epoch.
Falling back to 0 would report the network's whole past as expired for a new channel whose maker was two minutes fast.
`message_from_before_the_date_of_an_unverified_invite_dates_the_channel` fails without this. A further test showed the price: if that message is recent, the report still
starts too late (`known_issue_recent_message_leaves_the_start_of_an_unverified_invite_hidden`).

**Why the rest stays open.** If every message from before the date has expired, the joiner has only the invite, its own clock and the signed time. These are the same, byte for byte,
for a maker whose clock was fast by a week and for one who was offline for a week, and the stores keep nothing of an expired epoch. Any rule that passes
`known_issue_invite_dated_over_half_the_retention_ahead_hides_an_expired_epoch` therefore reports a false loss for each new channel of such an offline home.
