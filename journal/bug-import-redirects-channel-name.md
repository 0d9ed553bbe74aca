# An older identity code gave a name back to a replaced channel

**Found by** a model-run test of apps and the terminal commands. A group had replaced `friends` to exclude a member. After the
import of an older code, `send friends` reached that member again, without a notice.

**Cause.** The imported channel always took the name.

**Fix.** The channel with the later invite keeps the name, and `identity import` reports each channel that it renames or adds in a
home that had some. Always keeping the local name would cause the same bug when a newer code is imported into an older home.

**Ties.** Invites are dated in epochs, and within one epoch the older import still took the name. An identity code now says when its
home joined each channel, and the later join wins a tie. Against a code without that time, the local channel does.

**Limit.** Join times come from the phones' clocks, and an import counts as a join. The library reports no renaming, so an app compares
`list_channels`.

**Tests:** `import_leaves_a_conflicting_name_to_the_newer_channel`, `import_leaves_a_conflicting_name_to_the_later_channel_of_one_epoch`.
