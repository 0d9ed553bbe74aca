# Four silent dialers kept a wiped relay from getting the chain

Found by a reading of the code. [The probe](wiped-relay-cannot-rejoin.md) closed every connection that found its four permits
taken, and a silent dialer holds one for 16 s.

**Fix.** Up to 32 connections wait in the queue that also rations handshakes. Half of the free permits go to the source that has asked
least, and half are drawn. The cost is 32 sockets. A botnet with fresh addresses can still delay a probe.

**Test.** `dialer_is_probed_although_silent_ones_hold_every_permit` fails without the fix.
