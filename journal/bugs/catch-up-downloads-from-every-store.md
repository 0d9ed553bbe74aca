# A catch-up on a slow link downloaded each message from every store

**Finder.** A model-run test of the client on real processes.

**Symptom.** At 400 kbit/s, a catch-up on six messages of 60,000 bytes sometimes took 38 to 64 s and up to eight times their size, instead
of 15 s and twice. Its result was right.

**Cause.** If a read's first answer is later than the wave's deadline, the next waves ask the other stores with the same `known_ids`, and
each sends every message. A read pauses after a duplicate only at the end of its page. A test with 1.5 s of queueing delay shows this.

**Fix.** While two reads of a hole are open, a further store is asked for ids alone. If it lists a missing one, it is asked for the messages once
the other downloads of its holes have ended or stalled. Allowing only one open read would add a round trip to each catch-up with a silent store.

A first version still gave three copies, because it took slow downloads for stalled and their second hops for silent. Both timeouts now include how long
the round's answered requests took.

**Cost.** A message that only such a further store has takes one more round trip, and waits for a silent read for up to one wave.

**Test.** `request_downloads_each_message_at_most_twice_although_the_first_answer_is_late` measured four copies without the fix.
On real processes at 400 kbit/s, two of four phones took 44 s and 5.6 times the bytes before. Afterwards twelve took 14 to 22 s and 1.8 to 2.8 times,
which includes the replay of their subscription.
