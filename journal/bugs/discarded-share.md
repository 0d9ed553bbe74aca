# A lying coordinator keeps an offender from being slashed

Known from the design of the handoff, and a stated exception to "one relay cannot break a promise". It is still open.

**Cause.** A phone seals a message to one coordinator. If that relay lies, it can discard the second share of a nullifier. It can
also pass the share to validators that did not see the first one and tell them that it has a certificate, so that they never
hand it off.

**Why there is no fix.** The second lie could be closed: the attester would check the certificate, and a validator would need
its notice too, for about four more signature checks per message. That gains nothing, because the same relay can discard the
share instead. Every other relay then sees exactly what it would see if the offender had never sent it. The offender chooses
how it sends, so no rule for phones helps either.

The cap holds all the same. A discarded share has no certificate, so its message reaches nobody, and the offender gains nothing
but its stake. The brief asks for a slashing where excess messages got through.

**Test.** `known_limit_coordinator_that_discards_the_second_share_hides_no_offender`, which is expected to fail.
