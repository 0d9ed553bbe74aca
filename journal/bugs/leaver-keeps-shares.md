# A leaver was told to stop while it had the only copy of a share

Found by a reading of the code. `network status` judged a handover by messages alone, and never asked the leaver. A validator that was
removed while cut off could stop with an offender's second share.

**Fix.** A departed relay has a repair backlog until every validator that has not left has acknowledged its shares. `network status` asks it for as long as
evidence is kept, and shows `pending_shares` until then, or `unreachable` without an answer.

**Cost.** While a member of its cell is down, a leaver with such shares waits, and `--check` fails, until that one returns or is dropped.
A stopped leaver shows as `unreachable` for a day, and can add one query's timeout to the command.

**Test.** `leaver_has_finished_only_once_the_validators_that_stay_have_its_shares`.
