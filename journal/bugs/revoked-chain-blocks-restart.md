# Relays on a revoked chain kept the restored registry from restarting

Found by a model-run test of the restore after a conflict. Three relays held the revoked chain at height 16, and the restored one
was at 7. When three replicas restarted, they stayed `recovering`, and `force-recovery` timed out. In the four minutes that those
relays took to follow a running registry, revoked replicas also answered registrations that the restored registry lacks.

**Cause.** The replicas waited for the relays that were ahead, and those waited for new checkpoints. A relay ignored a head with a
later restore, and the snapshot that peers served was their oldest epoch root, which precedes the restore for three more epochs.

**Fix.** A relay that sees a later restore in a peer's head asks for updates, and after a second without success for a snapshot.
Peers answer with their head while their oldest state precedes the restore. A relay that has followed sends its head to all linked
peers. It then confirms a height of the restored chain, and routes calls to the restored replicas.

**Rejected.** Pushing a snapshot at once would make every relay drop its epoch roots at each restore, although most need one update.

**Cost.** A wiped relay that joins within three epochs of a restore starts at the head, without the earlier epoch roots.

**Limits.** A confirmed height names no chain. Two relays that confirm a revoked height and fail in the second before they follow
block a recovering replica until they return or it restarts.

**Open.** Three revoked replicas that reach no relay with the restore cannot know of it, and answer phones that have the former
network file: `known_issue_revoked_replicas_that_are_cut_off_answer_registrations`. Only a permission that the operator has to renew
would end that, and the registry would then stop whenever the operator is away. The restore is made offline, so those replicas and that phone
see exactly what they see after two crashes and no restore, where the brief has a majority save the registration. Asking the other relays
first does not help: a network of five has none, and a restore needs no relay of the former roster.

**Test.** `relays_leave_a_revoked_chain_of_any_height_while_the_restored_registry_signs_nothing` fails without the fix. On eight real
relays, all were at the restored height 5 s after the three had started, and the registry resumed after the restart.
