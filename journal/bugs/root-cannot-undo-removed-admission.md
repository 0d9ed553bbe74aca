# The root key could not undo an admission that a delegate had also removed

**Found by** a model-run test of the delay of a routine delegate's changes.

**Symptom.** A delegate admitted nine absent relays, and removed them an epoch later. The root key's `roster remove` succeeded without a change, the nine had seats for that epoch, and texts timed out.

**Cause.** The registry and the command treated every `end_epoch` as the earliest possible one. Under version 5, a delegate's lies beyond the lease.

**Fix.** Under version 5, a removal lowers a later `end_epoch`, if five other relays stay from then on. Version 4 still refuses it, so its logs replay unchanged.
The command submits it unless the end is already at the lease's end, or the signer is a routine delegate, and waits for the new epoch.

**Cost.** Two more queries when the command names a removed relay.

**Tests.** `root_key_undoes_an_admission_that_the_delegate_has_removed_later` and `earlier_removal_keeps_the_minimum_of_relays`.
