# An older identity code gave a name back to a replaced channel

**Found by** a model-run test of apps and the terminal commands. A group had replaced `friends` to exclude a member. After the
import of an older code, `send friends` reached that member again, without a notice.

**Cause.** The imported channel always took the name.

**Fix.** The channel that was joined last keeps the name, and `identity import` reports each channel that it renames or adds in a
home that had some. Always keeping the local name would cause the same bug when a newer code is imported into an older home.

An identity code has each join's time, and an import preserves it. For an older code, the invite's epoch stands in.

**Failed attempt.** Comparing the invites' epochs gave the name to the replaced channel within one epoch, and whenever the replacement had the
older invite. A model-run test of that fix found the latter.

**Limit.** Join times come from the phones' clocks, and earlier builds recorded an import as a join. The library reports no renaming, so an
app compares `list_channels`.

**Tests:** the three `import_leaves_a_conflicting_name_to_*`.

**Open.** A model-run test showed both limits on real processes, and a message reached the excluded member. Left to try is not to guess:
if both channels get a suffix, a send to the ambiguous name fails.
`known_issue_import_leaves_a_name_to_the_left_channel_after_a_join_with_a_slow_clock` shows it.
