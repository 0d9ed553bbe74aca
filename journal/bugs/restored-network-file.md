# The restored network file cut phones off

Found by a model-run test of the operator's tools, and reproduced with five first relays that were lost and six later ones. A
member followed the restore by itself, and lost the network when it installed `restored/network.toml`. New phones and
`network status` got "Connection refused". Used in place, the file also lacked its proving key.

**Cause.** A phone that learns of a restore from the file rightly forgets the directory that the former replicas signed. The file
was a copy of the operator's, and listed only the first relays.

**Fix.** The restore appends every relay that has joined and is not leaving, sets the next replicas' addresses, and copies the
proving key. Other addresses stay, because the operator corrects the file before the directory.

**Test.** `registry_is_restored_after_the_loss_of_five_disks_and_then_of_three_keys`. The case above passes on real processes.
