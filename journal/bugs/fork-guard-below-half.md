# The guard against a second registry needed fewer than half of the other relays

Found by a model-run test of the fix for the second registry. Five replicas on old disks started a second chain, which answered a
registration, with 0 of 1 other relays confirming, or with 1 of 3 if that one was rolled back or wiped too.

**Cause.** The half was rounded down. Wiped and leaving relays counted toward it, although a wiped relay knows nothing, and the
total leaves out the leaving ones.

**Fix.** The half is rounded up, and only active relays count. One that has confirmed height 0 never counts for that start of the
replica, because it soon copies the old chain from the replicas' relays and then confirms that.

**Cost.** After a restart of three or more replicas, a network of six needs its sixth relay or `force-recovery`, and one of eight
needs two of three. If most other relays are wiped or have never run, it needs `force-recovery`.

**Limits.** Half of the other relays on disks as old as the replicas' still let a second chain start. A wiped relay that has copied
the old chain before it links to a replica counts as one of those. No rule can prevent it. Take two runs that are equal until a
registration is saved. In the first, all relays then crash, and the replicas and half of the others return, so the brief has them sign.
In the second, the network goes on, and the same relays later return on images from that moment. Disks, clocks and messages are equal. A
higher threshold only moves the case, up to waiting for every volunteer. The expected failure is
`known_issue_replicas_that_are_rolled_back_with_half_of_the_other_relays_start_no_second_chain`.
`known_issue_wiped_relay_that_has_copied_an_older_chain_confirms_its_height` shows the wiped relay's confirmation.

**Tests.** `rolled_back_replicas_count_no_wiped_or_leaving_relay_and_round_the_half_up` fails without the fix. The two tests of
the stored formats ran beside relays without a chain; those relays now confirm a height. On real processes none of the three
variants registers a member any more.

A later test found that the changelog's upgrade steps did not mention this wait. With the only other relay late, the registry stayed
down until the lease ended. The steps now have the check and `force-recovery`.
