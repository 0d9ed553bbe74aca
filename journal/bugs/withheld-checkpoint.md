# A lying leader kept a saved registration from the relays for over 10 s

Known from [the timeouts for a leader without progress](../registry-leader.md). Each step had its own: 5.5 s for the commit, at the two followers that
the relay asked 3 s apart, and 8 s for the cut. With only the cut withheld, the checkpoint came 11.4 s after a majority had the entry.

**Fix.** Each follower times an entry from its arrival in its log to a signed checkpoint with its change, and complains after 5 s.
At round trips of 310 ms the checkpoint now comes after 7.9 to 8.1 s, whether the leader withholds the cut, the commit, or one after the other.

**Cost.** An honest leader that needs over 5 s from an append to the signatures is deposed too, at most once in 20 s, and only if a
majority answers within 0.5 s. This was not measured under overload.

**What remains.** A leader can still ignore a request for about 11 s before it is saved. The brief's 10 s start at the majority's
acknowledgement, and the phone has no answer until then. A liar that wins the next election too keeps its seat for up to 20 s.

**Test.** `saved_registration_is_signed_within_10_s_whatever_the_leader_withholds`.
