# A leaked delegate's roster applied although the operator had undone it

**Found by** a model-run test of keys. Fourteen absent relays, removed 103 s before their start, held seats for an epoch and stopped messages.

**Cause.** A change started at the end of the lease, and the next epoch's checkpoint leased that epoch. The time to undo it was under a minute.

**Fix.** Under protocol version 5, a routine delegate's admissions, removals and layouts start one lease later. The directory can now change after the lease's end, so
the seats are planned for each such epoch, the minimum of five relays ignores those that start later, and a suspension does not wait for them.

A queue of commands outside the directory would have hidden the changes from the operator, who has to notice them.

**Cost.** Those changes take two leases. Each edit plans one revision for each epoch with a delayed change. Declarations are not delayed.

**Tests.** `state::tests::delegates`.
