# Refunds failed after many replacements of a replica

Found by reading, and shown against the issuer's HTTP service in a test. Its certificate had 300 handovers, and was refused as too
large.

**Cause.** A member certificate carries every handover, at 380 bytes each. The issuer took 64 KiB of hexadecimal, or about 85 of
them, and relays pass on responses of up to 128 KiB.

**Fix.** The issuer takes any certificate that a relay passes on. The registry refuses a replacement after 300 changes of the
replica set, which leaves room for restores.

**Cost.** That limit is for the life of a network. Lifting it needs a certificate that starts at a later replica set, which
released phones cannot verify.

**Tests.** `refund_is_paid_after_300_replacements_of_a_replica`,
`replacement_is_refused_before_the_handovers_outgrow_a_member_certificate`.
