# An older identity code gave a name back to a replaced channel

**Found by** a model-run test of apps and the terminal commands. A group had replaced `friends` to exclude a member. After the
import of an older code, `send friends` reached that member again, without a notice.

**Cause.** The imported channel always took the name.

**Fix.** The channel with the later invite keeps the name, and `identity import` reports each channel that it renames or adds in a
home that had some. Always keeping the local name would cause the same bug when a newer code is imported into an older home.

**Limit.** Invites are dated in epochs, by the inviter. Within one epoch the imported channel still takes the name. The library
reports no renaming, so an app compares `list_channels`.

**Test:** `import_leaves_a_conflicting_name_to_the_newer_channel`.
