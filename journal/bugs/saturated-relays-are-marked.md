# Marks moved phones from saturated relays to equally busy ones

- **Found by** a run of `new-year-lossy.toml` that collapsed before its fault. Six relays were marked, and idled at 30% of a core.
- **Cause.** A saturated relay answers pings late, which its peers reported as a slow link. The registry marks nobody while over a fifth of the relays are congested, but saturated relays did not report that.
- **Fix.** They do now. Six further runs had no mark.
- **Cost.** Among five to nine relays, one saturated relay prevents the marking of another.
- **Test.** `overloaded_relay_is_marked_unless_over_a_fifth_of_the_network_is_saturated`.
