# `keys publish` compared the file with a lagging relay's list

**Found by** a model-run test of keys, by reading. An outdated file with enough edits passed the comparison at a relay that lacked a revocation, and the registry then took it.

**Cause.** Any relay's directory served, also that of one which was cut off.

**Fix.** The command first gets the signed height from a replica that follows a leader, and waits for a directory of at least that height.

The registry cannot check the descent itself: `--discard-published` is not part of what the root key signs. So a relay that forges that height still defeats the comparison.

**Cost.** One more request.

**Test.** None in the suite, whose relays cannot be made to lag while they answer.
