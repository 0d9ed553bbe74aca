# The upgrade to 0.4.0 could slash a member with two devices

A device sent nine messages with 0.3.0, the relays were upgraded within the same epoch, and a second device of the member sent with 0.4.0. On a devnet
the member was slashed 2 s after the upgrade. The first device's shares had no reservation, and a validator cannot match a reservation's key with a
nullifier, so the second device met no conflict. The upgrade makes this likelier, because it wakes the homes that a takeover had stopped.

| Option | Verdict |
|---|---|
| Tell operators to wait 80 s between the releases | The stake would depend on a step that nothing checks. |
| A migrated home skips the open epochs | It misses a home that imports an old code, and one that was upgraded before the relays. |
| A validator refuses in the epochs for which it has stored shares | It misses a share that only its coordinator has. |
| A validator that starts on the directory of an earlier release abstains in the epochs that are open at that start | **Chosen.** Messages wait for up to 90 s, once. On the devnet, 13 of them took 72 s, and the member stayed active. |

A phone of 0.3.0 sends only to a cell with a quorum of that release, and every quorum of grants includes two of its members. The file `incarnations-v1` marks such a
directory. The claims are now written to `incarnations-v2`, and the old file is deleted once those epochs are closed, so a second restart abstains too.

A tester then upgraded five validators late and wiped two of them. Those two had lost the file, and formed a quorum with the three that had upgraded
early. A merge page now says that its sender abstains, and such a page counts toward no other validator's merge quorum. A liar gains only what silence gains.

`epoch_that_release_0_3_0_can_have_served_gets_no_grant` tests it.
