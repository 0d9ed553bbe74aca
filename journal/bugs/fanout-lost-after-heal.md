# A fanout that was lost just after a heal delayed its messages by up to 30 s

**Found by** a sweep of `selkie-dst --zone-cut --reservations`. In seed 1040, two messages from the other side arrived 13.4 s after
the heal. The deadline is 10 s.

**Cause.** A retransmission stalled a proxy 3 s after the heal, and the phone gave up the subscription of a frozen epoch on it. Its fanout
had been cut off from the stores, and had not listed them again yet. A fanout that fails after the close counts as having served its
epoch, unless the phone's view lacks stores. The view already showed the heal, so the read counted as a mere confirmation, and those are
spread over 5 to 30 s. [Seed 99](failing-seeds.md) was the same failure just before the heal.

**Fix.** A subscription remembers that one of its fanouts has reported `lacks_stores`, and its epoch then never counts as served.

**Cost.** Those reads start at once. A fanout that sends no such report still gets the spread.

**Test.** `epoch_is_read_at_once_if_its_fanout_fails_just_after_a_heal`.

**Real processes** did not show it. In three runs without the fix, on nine relays, one was killed 1.5 to 5 s after a heal, and all
messages arrived within 4.5 s.
