# Messages waited for minutes while the nearest relays were full

**Found by** a model-run test of the core on real processes. Ten of 30 relays, the phones' whole region, were at `max_member_connections`. Seven of 16
texts took 55 s or more.

**Cause.** A relay that refused the admission was avoided for 10 s, and redials backed off to 4 s. The first full relay was eligible again before the
last was tried. The phone kept its one proxy, and a message whose groups contained that waited for another epoch.

**Fix.** The phone remembers for 2 minutes which relays did not admit it. It dials those last, and before them the rest of each region that has three. Failed
dials count too, after four in a row while a proxy answers. The first proxy, the standby and the further proxies all follow that order.

**Cost.** After three refusals nearby, new proxies are in other regions for up to 2 minutes, even if a nearby relay has room.

**Test.** `messages_leave_although_the_nearest_regions_admit_nobody` failed without the fix. On real processes all 16 texts then took under 1.5 s.

## The fix kept the phone from the only reachable relays

**Found by** a model-run test of that change. A phone reached only its own region, which was full for 20 s. Its message waited another 100 s.

**Cause.** Without a working proxy no failed dial was recorded, so some unreachable relay always preceded those that had refused.

**Fix.** While a refusal is on record, each dial of an outage ranks like one, until the outage ends. A region with three ranks by the last of them,
so the phone tries such regions in turn, however many relays they have.

**Cost.** After an outage that follows a refusal, the first proxy can be in any region.

**Test.** `relays_that_have_refused_are_dialed_again_if_no_other_is_reachable` failed without the fix. On 15 real relays the wait was 2 s.
