# A timed-out replacement committed after the reverse command had succeeded

**Finder.** A reading of the code.

**Symptom.** `f` has replaced `a`. In an outage, `replace-replica f a` times out, and the advised `replace-replica a f` exits with 0.
Once the registry has a quorum again, `a` can replace `f`. Real processes showed the exit with 0, but not the late commit.

**Cause.** The uncommitted replacement is in no status, so the reverse command looked like a repeat of the last handover, and
submitted nothing. Other cancellations are safe: they take a sequence number, or fail.

**Fix.** The repeat commits a command without effect, [`AdvanceSequence`](repeated-replacement-undoes-address.md). If the replacement has got that
sequence number, the command plans again and cancels it.

**Test.** `delayed_replacement_is_refused_once_the_reverse_command_has_succeeded`.

**Cost.** The repeat needs a quorum.

**Rejected.** Accepting a cancellation while nothing is pending changes how stored logs replay.
