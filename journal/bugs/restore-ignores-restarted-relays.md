# `network restore` ignored relays without network time, and counted lagging ones

**Finder.** A model-run test of disk faults.

**Symptom.** With four restarted relays of nine, the restore said that no relay answers. Their higher chain would not have stopped it,
and any relay with a lower one counted as a confirmation.

**Cause.** `check_head` needed a view, which a relay refuses without network time.

**Fix.** After such a refusal it reads the height from the relay's statistics. Only an equal height confirms. That height is unsigned,
so `--allow-unconfirmed-chain` overrides it, and a liar cannot block a restore.

**Test.** `stale_chain_is_refused_although_no_relay_answers`.

**Limit.** If every reachable relay has the same stale chain, they confirm it. A relay that returns before the registry starts
now [blocks that restore](restore-discards-later-chains.md).
