# Open: a catch-up on a slow link can download each message from every store

**Finder.** A model-run test of the client on real processes.

**Symptom.** At 400 kbit/s, a catch-up on six messages of 60,000 bytes sometimes took 38 to 64 s and up to eight times their size, instead
of 15 s and twice. Its result was right.

**Cause.** If a read's first answer is later than the wave's deadline, the next waves ask the other stores with the same `known_ids`, and
each sends every message. A read pauses after a duplicate only at the end of its page. A test with 1.5 s of queueing delay shows this.

**No fix was built.** Later waves could ask for ids alone while a read of their holes is open. That adds a round trip to each
catch-up with a silent store, and the stores that list a missing id would also have to take turns.

**Test.** `known_issue_request_downloads_each_message_at_most_twice_although_the_first_answer_is_late`.
