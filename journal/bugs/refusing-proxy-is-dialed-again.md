# A phone dialed the proxy again that it had just left for refusing everything

**Found by** a fault test, after [another fix](replaced-fanout-serves-next-epoch.md) had changed its draws.

**Symptom.** The phone left a proxy after 32 unsealed refusals, dialed it again 3 s later, and had no subscription for the remaining 95 s of the test.

**Cause.** Each refusal makes the phone avoid the request's target for 10 s. Among nine relays that can be all of them. The proxy was then no worse than any other relay,
and it won the tie because the phone had its admission proof.

**Fix.** Leaving a proxy for its refusals ends the avoidance of all other relays.

**Cost.** A relay that has really failed in those 10 s can be tried once more.

**Test.** `proxy_that_refuses_everything_is_replaced_although_the_standby_is_suspected` fails without the fix. The case did not run on real processes, which would need a
modified proxy.
