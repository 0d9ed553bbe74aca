# A suspension, a restore, an upgrade or a device's record bypassed a channel's hold

**Found by** a model-run test of [the holds for expired notices](expired-notice-gives-no-hold.md) on real processes. In each case, a removed member read a text.

| Case | Cause | Fix |
|---|---|---|
| A process resumes after its machine has slept | Its dead connections counted as admitted, so the outage seemed short. | An epoch that froze without a subscription counts as an absence. So does a silence of 90 s that only a new connection ends. |
| An old backup replaces a damaged database | `max` with NULL erased the backup's watched epoch. | The backup's epoch stays, as it does for archived channels. |
| A channel was archived under 0.4.0 | The migration counted it as read up to the verified time. | It counts as read up to its last complete epoch. |
| Another device sends its record of an old rotation | Any new latest secret ended the hold. | A record's rotation ends it only while its first epoch is retained. |

**Cost.** The first text after a suspension waits for a round of the catch-up. A device that learns of the current secret from a record over seven days later needs `release_channel`.

**Rejected.** Adding the sender's hold and watched epoch to each record: it would save that call, but changes what devices exchange.

**The fix of the sleep failed** on real processes, and [a rule of evidence](sleep-skips-channel-wait.md) has replaced it. The scripts of the other three cases pass.

The same test found that [a replaced home could not read the copies of deleted texts](replaced-home-misses-deleted-text.md).

**Tests.** `process_that_resumes_with_dead_connections_reads_its_channel_first` and those after it in `channel_holds`, and `archived_channel_is_unwatched_from_the_end_of_its_last_complete_epoch`.
