# Where a phone starts to read, and what it keeps

## The start of a channel

A channel started at the join, by the phone's clock. A message between the invite and the join never arrived, an import skipped
everything since the export, and a fast clock put the start into the future. Nothing reported these gaps.

| Option | Verdict |
|---|---|
| Always read the whole retention | No new format, but about 380 KB per join (from 2.7 MB for 72,000 channel epochs) |
| The inviter's clock in the invite | A fast clock at the inviter then hides messages from everyone |
| Correct a start that lies in the future at the next connection | Misses a clock that is a day fast, if that connection comes two days later. Kept for phones that have never seen a checkpoint. |
| **The last verified time** | A checkpoint's time, or the seal of an epoch that two relays completed. It is never too late. |

A verified time can be days old, and a report of expired messages from before a channel existed would be false. So the invite has
two epochs: the verified one to read from, and the clock's to report from. Expiry also rests on the verified time alone.

`get_invite` repeats the original time, because `channel invite` is documented to print the code again. A late invitee therefore gets
the retained history, which its secret could always read. A fresh time would have lost a greeting sent before the code was copied.

### Periods that cannot be known

The clock's date first decided what counted as lost, with a tolerance of half the retention and a correction by any earlier message. A clock
that was faster still hid expired epochs, and no rule with two outcomes can do better: a fast clock looks like a long absence. There
are now three outcomes. Expired time from the date on is *expired*, and that between the verified start and the date is *unknown*. The tolerance and the
corrections are gone.

An undated invite used to start at its join, which skipped retained messages under the result `Confirmed`. It now has no verified start, and reads the whole
retention. Dating a freshly generated invite at its first join would have kept the bug for its second joiner, so simulators state a start with `with_start_time`.

An epoch that a restore has left uncertain is unknown too. Treating it as lost would have read it again until it expired, for up to days of epochs.

## Cancelling `receive` in the bindings

uniffi finishes the Rust future, and the foreign task collects the result one turn of its event loop later. A cancellation in
between drops the result without telling Rust.

| Option | Verdict |
|---|---|
| Reserve the message, and commit when the foreign code converts it | Nothing releases a dropped reservation but a timeout, during which the inbox looks empty |
| `peek`, then a synchronous `mark_read`, in each language | An fsync on the event loop |
| Mark as read in the background after returning | A script that exits at once gets the message again |
| **Mark first, and undo on cancellation** | Eight lines per language. A timeout shorter than one commit never gets a message, and loses none. |

Only the last was built.

Kotlin's `withTimeout` can also expire after `receive` has returned and before its block does, and then drops the result. `receive`
now resumes its caller itself, and undoes the read if a timeout completes the job before the caller next suspends. It cannot see whether the
block has used the message by then, so that case repeats a message instead of losing one. Watching the job for longer would repeat the last
message of every loop that ends by its timeout.

## Leaving

Leaving first ran `VACUUM`, because `secure_delete` would not reach what earlier releases left in free pages. [The import](plain-sqlite-home.md#erasure)
now does that once.

## History

Both tables have an index by channel and time. An index alone is not enough for a channel in which only this phone writes, since
every inbox row there is an echo to be skipped; the outbox's page bounds that scan. The test counts SQLite's instructions at two sizes,
and expects equal numbers.
With a million messages, a page took 0.5 ms where it had taken 4 to 13 s, and leaving took 3.3 s (one run, busy machine).
