# An import gave a reused name to the channel that was left

**Found by** a model-run test of apps and the terminal commands. A group had replaced `friends` to exclude a member. After the
import of an older code, `send friends` reached that member again, without a notice.

**Cause.** An import chose one of two channels for their common name, although a home cannot know which replaced the other.

**Failed attempts.** Model-run tests on real processes broke each order:

| The name went to | Wrong if |
|---|---|
| The imported channel | The code is older than the home |
| The newer invite | The replacement is an older channel, or both are of one epoch |
| The later join | A clock was slow, or 0.2.0 recorded an import as a join |

**Fix.** Both channels get a numeric suffix, so a send to the bare name fails with `UnknownChannel`. `identity import` reports both names.
The suffixes are also the record of the conflict: if only one of the home and the code has a `friends-N`, an import leaves the other's `friends` to no
channel. So no repeated import renames one back, even after the user has left the other or has moved to a third home.

**Cost.** The user must find the intended channel by its history or invite, and use its new name. A `room` that a code adds to a home with an
unrelated `room-2` gets a suffix too. The library reports no renaming, so an app compares `list_channels`.

**Limit.** An old code that is imported into an empty home has its old channels. That home knows of no replacement.

**Tests:** `import_leaves_a_reused_name_to_neither_channel_whichever_was_joined_first` and the four after it.
