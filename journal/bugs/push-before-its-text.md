# A text that its push had overtaken was never notified

Found by the simulator: in [`new-year.toml` under overload](../where-the-time-goes.md#volunteers-and-new-year-on-30-relays-at-04e35cc9), a suspended phone
had two pushes 0.2 s apart and lacked one text at the end. That record is gone, so the cause was found by reading. [The fault check](../fault-check.md) then
showed the same on three texts. A text was never lost, because the next catch-up fetched it.

**Cause.** A push leaves once one store has the text. If the stores that answered in two rounds lacked it, the result was incomplete, but the wake-up counted as
handled. The gateway repeats no wake-up, so the next push fetched nothing for it and reported a complete result.

| Option | Verdict |
|---|---|
| Leave the push unhandled, so that the next one finds a gap | Its catch-up can precede the text's acceptance too, and each forged hint would force one. |
| Read again with a fixed number of pushes | Two pushes can be 0.2 s apart, and an overload lasts a minute. |
| Keep the wake-up until the text arrives or cannot | **Chosen.** It cannot once its epoch is frozen and all but two of its stores have answered, or a catch-up has ended. |

**Cost.** A forged hint makes the pushes until its epoch's freeze incomplete, and costs each of them, and one more, a round of reads. The newest 64 wake-ups are kept.

**What remains.** A phone does not know the wake-up of a lost push. If the catch-up for that gap precedes the text's acceptance, the result is rightly complete, and the
text waits for the next catch-up. The simulator would report it as late, after a `PushLost`.

**Tests.** `text_that_reaches_the_stores_after_its_push_is_shown_with_the_next` and `text_of_a_frozen_epoch_stays_pending_while_three_of_its_stores_are_down` fail
without the fix. `hint_for_a_text_that_no_store_has_is_read_for_only_once` had asserted the complete result of the next push, which was the bug. Its successor
expects that after the freeze, and no read after that.
