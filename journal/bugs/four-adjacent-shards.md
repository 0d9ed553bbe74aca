# A part without four adjacent shards was never repaired, and kept `--check` failing

**Found by** a model's review of the shard audits, and shown among 46 relays.

**Cause.** The paths of the other shards give only one hash for four adjacent leaves. Finding their stores took the fourth power of the roster's size, which exceeds the limit from 45 relays on. The part then stayed degraded, and a sender could upload such parts on purpose.

**Fix.** An accepted part had eight shards, so two of those four stores are now silent or have lost shards. A search's answer says so in `may_lack_shards`, and the recovery tries only such combinations.
If that fails too, the part is marked like an abandoned one. The check's count of losses still covers it, and a store that returns with its shard starts the repair again.

**Cost.** Each of the part's stores can spend up to 2 million hashes on it, once.

**What remains.** If two of the four have missed the upload, and the other two are gone for good before the first audit, the search needs six times the square of the roster's size times that of the suspects.
That suffices for about 290 relays with two suspects, and 120 with five. Beyond that the part stays readable with six shards, but gets no others. The hash allows no search from both ends, and only the sender could name the stores.

**Tests:** `four_adjacent_shards_are_rebuilt_among_46_relays_unless_their_part_was_never_accepted`, `four_adjacent_stores_of_an_accepted_part_are_found_among_fifty_relays` and
`known_issue_two_missed_and_two_lost_adjacent_stores_are_not_found_among_1000_relays`.
