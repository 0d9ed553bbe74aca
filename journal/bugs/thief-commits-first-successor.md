# A thief who committed the first successor kept the network

**Found by** a model-run check of the known issues, on a network of 0.3.0 whose root key had no successor yet.

**Cause.** The first commitment is final. A network file with another one overrides it on relays and phones, but `network restore` refused each backup that had the thief's records,
and the replicas overwrite their backups every 30 s.

**What no fix can do.** Before the first commitment, the operator and the thief hold the same secret. Whatever the registry accepts from one, it accepts from the other, and a rule that lets a later
commitment win only favors whoever acts last. Countersignatures by the replicas fail too, because the root key can replace the replicas. The one thing that the thief lacks is the channel
through which volunteers and apps get their network file.

**Fix.** `network restore --without-chain --discard-published` takes such a backup, and replaces its root records with the file's. `keys publish` names that command. Members stay, also those
who have registered since the theft. A backup from after a thief's restore is still refused, as on any network.

**Cost.** A restore, and every relay and phone that has seen the thief's commitment needs the new network file.

**Tests.** `operator_recovers_a_network_whose_first_successor_a_thief_has_committed`, and `first_successor_is_replaced_by_no_request` for the registry's rule.
