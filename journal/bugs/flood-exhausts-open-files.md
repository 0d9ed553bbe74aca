# Idle connections used up a low limit on open files

**Found by** a model-run test of limits. With 1,024 files, relays accepted no message until a flood of idle connections had ended.

**Cause.** Each tier held up to 2,048 unauthenticated connections whatever the limit, so the relay could open no segment.

**Fix.** Below 8,448 files, a tier holds about a quarter of the limit. The members keep their half.

**Cost.** Under such a limit, a flood evicts a slow handshake sooner.

**Test.** `members_and_a_flooded_tier_leave_files_for_links_and_segments` checks the arithmetic.
