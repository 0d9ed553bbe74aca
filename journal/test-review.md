# A review of changed tests

A model that wrote none of these changes read them, and ran what is stated. It found none that hides a regression. A second model
reviewed its tightenings; see the last section.

## Loosened between 6a3a3ed and 0cb6927

| Change | Evidence | Verdict |
|---|---|---|
| `1b8bbb3`: memory under a liar | A store keeps 2^20 registered tags by design, so 2 MiB was wrong for those: 200 seeds reached 8.9 MB. | **Partly restored.** Announcements get no allowance, and it ends at a restart; 400 seeds pass. It still lets a store keep 8 bytes for each byte that the liar registers. |
| `9f91cf9`: witness deadlines of 8 and 7 s became 11 | The stand-in listed an epoch after exactly 5 s, and relays do after 5 to 8. Eight seeds took at most 8.15 s. | The old limits were wrong. **Now 8.5 s,** which has less slack than they had. |
| `9f91cf9`: a prepared send's 50 ms became 325 | The stand-in answered at once, and relays take 84 ms. | **Now 150 ms,** so a second round trip fails again. |
| `9f91cf9`: rosters of 400 became 30, 60 and 120 | Each of the three tests passed once on 400 relays, in 86 to 528 s. The idle budget passed on 120, in 752 s, and was not run on 400. | **Weaker in size, and kept** for CI's time. |
| `3d33039`: 17 pings a second became 23 | Three monitors at 250 ms add exactly six, so the margin is the same. At 500 ms the old limit passes, and so do the detector's and the failover tests. | **Restored,** with monitors at 500 ms. That costs [175 ms of detection](few-pings.md) in the slowest cases. |
| `7199d22`: 3 s for deliveries after a drain | A message accepted in the last millisecond cannot have arrived. But `f4d793a` gave the time to every message. | **Restored,** except within 3 s of the acceptance. |
| `85fd903`: root probes restart when a lie ends | The liar's deadline starts then, so its probe must. Honest relays' probes restarted too. | **Restored** for honest relays. `tampering.toml` passed on 9 relays with seed 9. |
| `f72c4e6`, `b9c60b6`, `81cc9c6`: the audit | With the old rules put back, four histories without a leak fail. Every planted leak is found, and `coordinator_avoidance` replaces the dropped comparison. | The old rules were wrong. **Still weaker** for a leak of one member's leaf index in one burst, which looks like a counter. |
| The row that a moved home must receive | Its leaf is gone, and an admission needs one. On real relays `listen` exits 1 with "the membership is moved". | The row was wrong. The client guide now says so. |
| `send_resolved` after a short drain | It said `kept`, although only a pending send can fail it and none was due. | **Fixed:** it says `not tested`, and the summary counts those sends. The exit status stays 0. |

The new tests of late deliveries and of `send_resolved` fail on the old checker.

## Changed since 0cb6927

This covers every existing test, oracle and rig up to `e3c684c`, and the commit "Give successive homes of a member different
leaves". No fixture or workload changed, and no test became ignored.

| Change | Verdict |
|---|---|
| The zone cut's oracle expects 10 ids of a cut-off sender, not 20 | **Weaker, by design:** it is [the guard's cost](bugs/unguarded-copies.md). The minimum case counts stay. |
| `false_orders_of_a_leader_…` forces its recovery; the format tests start nine relays | **Weaker, by design:** [replicas wait for the other relays](bugs/second-registry.md). The first test covers an automatic recovery again. |
| A catch-up request asks five stores, not four; a root is kept for 49 h, not 25; an unknown relay key gets the public head | By design. Each is still asserted exactly, as is the 24 h of admissions. |
| The restore tests expect later members to be active | Stricter. But no process test in the suite registers an `unlisted` member now; `tests/membership` does, on a model registry. |
| The tests of a dead relay and of a refund advance their last hour in steps | As strict: a jump is now an outage. The deadlines stay. |
| `idle_phone_reads_its_holes_…` finds its quiet window with a control | Stricter: the control shows that the heal causes the read. |
| Kotlin's cancellation cases; the voting model's new quorum; the lost header's test, split in two | As strict, or stricter. The models of 7 and 8 validators were not rerun. |
| After a signal, the write-ahead log must be empty instead of absent | As strict: the database file alone is whole either way. |
| The `replica` fuzz target builds openraft without debug assertions | Stricter: it used to ignore all of openraft's panics. |
| The rigs' first-start flag, linked checkpoints, named leader, panic hook, new faults, and parallel process tests | As strict, or harsher. |

The testers' scripts, which are outside the repository, kept their assertions where they were adapted. Two of them follow a changed
call: Kotlin's handler, and `wait_until_flushed` in the background recipe. Three originals pass without reaching their fix:

- The dead successor's ends at a refusal. Its adapted copy reaches the last assertion.
- The one for `register` after a restore no longer loses its member. A copy that restores a 0.2.0 chain with
  `--allow-incomplete-chain` does, and passed with its control.
- The one for an exported voucher has the same gap, so that fix is shown only on the model registry.

## Changed from e3c684c to 6030c37

A second model, which wrote none of these changes, read them and ran nothing. No fixture, workload or seed changed.

| Change | Verdict |
|---|---|
| `relocation_skips_the_avoided_leaves` expected leaf 65, not 17 | **Was weaker,** since only the first avoided leaf was still a candidate. The candidates now come last, as the review asked. |
| The test of 32 relocations expects leaf 65, not 33 | As strict. |
| The format tests inject four relays' confirmations instead of running them | As strict for the formats, and narrower by design: [a relay without a chain no longer counts](bugs/fork-guard-below-half.md). |
| A copy's takeover during a registration; the replacement by a dead relay; the Python exchange | Stricter. |
| The first review's own changes: `e1b1bc3`, `f29fea8`, `15a2323`, `3c44cbf` | As strict, or stricter. |

## Changed from 37bc523 to 7ba49f5

A third model, which wrote none of these changes, read them and ran what is stated. It found none that hides a regression. Two had
removed an expected failure although part of its bug remains.

| Change | Verdict |
|---|---|
| `known_issue_takeover_can_end_on_the_leaf_of_an_unknown_home` was deleted | Its model registry was obsolete, but the real one still returns a former leaf in two cases. **Restored** as two expected failures of the registry: a leaf vacated under 0.2.0, and an emptied bucket after an incomplete restore. The README lacked the second. |
| The quota's expected failure became a simulation | Stricter for four outages, but the fifth gets 11 s instead of 2. **Restored** for that case, with a README line. |
| The tests of the residue, and of 63 and 64 relocations | The rule is gone, and 65 relocations through snapshots are stricter. The case of a full tree was dropped, and is **restored.** |
| `relocation_skips_the_avoided_leaves`; the test of 32 relocations | As strict: all 16 avoided leaves are candidates again. |
| The narrowed test of a shared leaf | As strict. Its second home is the same, and the fixed cases are asserted exactly. |
| `is_leader_replaced` slows only the followers | As strict, since the leader is killed. Its 100 s say nothing about the deadline of 10 s, which now has its own tests. |
| `isolate`'s expected failure moved from seed 37 to 10 | Stricter: seed 37 must now pass, and both limits stay. It passes [by chance](bugs/failing-seeds.md). |
| `forged_pushes_…` tries up to four streams | Not a rerun until it passes: a displaced message or a late forgery in any run fails the test. Only the precondition that a forgery passes unchecked is tried again, and the old test was wrong to demand it of every stream. |
| The core tests' world sends upload reports | It follows the relay, with one for each 8 KiB of an incomplete frame and none from a paused proxy. The relay's side has a separate test. |
| The flood of long reads sets `is_low_priority` itself | As strict. It stands in for the proxy, whose marking has a separate test. |
| The rollback after the last freeze now comes 3 s after the write | The immediate case stays an expected failure. Full disks on the other stores keep a repair from hiding either result. |
| Other expected failures that became ordinary tests; 17 pings a second; the chat's second screen size; the export without a log index; the model registries' restored directory | As strict, or stricter. |
| The restore tests pass `--allow-unconfirmed-chain`, and delete no `registry-*` files | They follow the documented steps, with the same assertions. |

**Added.** An election on slow disks and a rollback that no peer remembers had README lines without a test. Each has an expected
failure now, and a passing control. The election's pair gave the same result in 120 runs.

**Reverted fixes.** The tests of the pending replacement in `network status` and of the order of `listen --timeout 0` fail without
their fixes, and pass with them. So does that of a stale chain, for each of its two checks.

**Adapted scripts** kept their assertions. That of the restore's step 4 omits the `rm`, which the step no longer has. That of the
dropped zone waits 24 hours instead of one, and still requires the drop. The offender's clones evade two more guards.

## Changed from ed45c7d to 7e528e2

A model that wrote none of these changes read them and ran what is stated. It found none that hides a regression.

| Change | Verdict |
|---|---|
| `accepted_message_is_dated_within_its_epoch` was replaced | Justified, but not as strict: its fix was reverted, because it made paging skip messages. The case of a clock that was set back is now an expected failure with a README line. With the reverted fix applied again, that case passes and the new paging test fails. |
| The expected failure of an emptied bucket became an ordinary test | Stricter, with the same steps. The remaining case has a new expected failure and a README line. |
| The test of a replica that a conflict has stopped also waits for `not_ready`; that of a stale chain has two more cases | Stricter. |
| The clock tests set `is_signed_by_operator`; the recovery's set `restore_time` to 0 | As strict, with the same cases and results. |
| The core tests' relays announce upload reports | As strict. A proxy without them has a new test. |
| The tests of a pause, a crash, a liar, large messages, a lagging root and slow clocks share their setup with expected failures | Their limits, timing, workloads and seeds are the same. |
| The shared home's scripts start with the default action for SIGHUP | As strict. |

**Reverted fixes.** The six ordinary tests of f085a6c fail without its fixes. So do both cases of the test of missing indexes, and
both of the test of a deleted epoch. The registry's three cases were not run separately. The expected failures of f085a6c and
595bf85 fail with their stated messages, with and without those fixes.

## Changed from 5d33589 to 4f134d2, and in 5f3a7f2 and 725f229

A model read them and ran what is stated. It found none that hides a regression. No fixture or workload changed, no test became
ignored, and no seed was removed from an ordinary test.

| Change | Verdict |
|---|---|
| The pitfall test of the fanouts expects three regions, not the phone's own | The old assertion demanded the leak that the pitfall forbids. But one distant fanout per region passed the new one. **Tightened:** under two thirds may be nearby, and `fanouts_are_drawn_from_every_region` needs 5% in each. |
| The pitfall test of the idle budget | Loosened in 4884f32, and restored by the revert. |
| The test of the own region and hub now samples replacements | As strict for those. Their leak is now an expected failure. |
| `coordinator_gets_a_message_from_its_proxy_only_by_chance` | Stricter. **Tightened:** no hop may carry half of a phone's messages. |
| The audit follows a message through its second hop | As strict on one machine. **Weaker in a split run,** where it takes a remote hop for the proxy. It reports matches by the hop, but fails for none. |
| `known_issue_copy_without_an_older_channel_…` was deleted | The homes still share a leaf, and the README says so. **Restored.** |
| `known_issue_snapshot_of_the_whole_machine_reuses_an_id` was deleted | The store still binds that id. The guard is now the reservation, and `snapshots.rs` tests it. |
| The liar beside three dead stores gives `Unconfirmed` | **Weaker, by design:** the call still returns without the message, [and says so](bugs/caught-up-early.md). It may take 30 s instead of 10, has four cases, and must deliver after the heal. |
| Two restore tests force the recovery or start two more relays; a third leaves the revoked replicas running | **Weaker in availability, by design:** [the file waives no relay](bugs/repeated-restore-file-forks.md). Their assertions stay. |
| The handover beside an absent store reports the epoch as handed over | By design. Stricter for the result, which must be complete without the leavers and after a restart. |
| The second hop refuses a subscription instead of a publish; the unknown database version is 7 | As strict. |
| The core tests' relays answer reservations, and accept a later known tree | As strict. Every share still passes the check for a second one. |
| Other expected failures that became ordinary tests; reserved ports; SIGHUP under `nohup`; shared setups | As strict, or stricter. |

**The simulation's seeds.** Every seed that left an expected failure must now pass the unchanged limit: pause 27, isolation 10, crash 22,
liar 11 and bytes 3. The last two pass [without a fix](bugs/failing-seeds.md).

| Change | Verdict at 4f134d2 |
|---|---|
| Crash seeds 3, 4 and 14 joined 24 | They hide no rise: of seeds 1 to 30 exactly those three miss, with at most 620 ms. Three missed before them, and one before the privacy fixes. |
| Zone-cut seeds 209, 409 and 411 joined 157 | One message is late in all four together. Any number was accepted, and **now at most four.** |
| The expected failures of a pause and an isolation of a tenth are gone | Isolation meets the goal with seeds 1 to 30. **Pause 5 and 22 miss it,** with 1,590 ms. In each, single deliveries wait until 4.7 to 5 s after the pause, which fits the expected failure of a phone's paused proxies. That now has a **limit of 5 s.** |
| The search of 300 seeds for a queue of over 1 s was deleted | No fix was made, so a change of timing can bring it back. The limit is no promise, and three ordinary tests still assert it. |

**Added.** Nine open cases had neither a README line nor an expected failure: one current disk after clocks were set back, a torn
copy with an intact structure, a new member's root, a leaver's unreadable shares, three ways to lose a share's last voters, a
replacement fanout's region, and a replica with another first checkpoint.

## Changed from 4f134d2 to ad4e7f5

| Change | Verdict |
|---|---|
| Two tests of slow uploads became expected failures | Their fixes were [undone](bugs/upload-delays-failover.md). The steps and limits stay, and the README has the case. |
| The unit test of a restored log removes the backup itself | The store now does that later. **Restored** as an assertion on whole relays. |
| Simulated phones that wake or have homes; recorded reservations | Additions. The existing scenarios keep their steps and seeds. |
| The mock owner's result, the terminal's arguments, the conflicting import, the status after a forced recovery | As strict, or stricter. |

## Changed from 5c1c19f to 18beffc

A model that wrote none of them read them, and ran the client's tests as of d2df476. No fixture, workload or seed changed, and no test was deleted or ignored.

| Change | Verdict |
|---|---|
| Two tests of slow uploads under packet loss became expected failures | **Weaker, because [their fixes were undone](bugs/upload-delays-failover.md).** Their setups and limits stay, 5d33589 had neither, and the README names the case. Two new tests guard the failover. |
| The expected failures of a pause of all proxies and of a zone cut gained upper bounds | Stricter. |
| The forced recovery also waits for the member count; restored backups must be deleted | Stricter. |
| Helpers moved out of the tests of the mock owner, the terminal, snapshots and relocations | As strict. |
| The core tests record reservations and request ids; the simulators gained wakes and home directories | As strict. Only new tests use them. |
| `last_voters_of_a_share_wait_for_an_absent_leaver` became an ordinary test | Stricter: its body is unchanged. |
| The first start's test shares its setup; the scripted relays and phones handle `lacks_stores` | As strict. |

An independent reading of the later changes, up to `3d77f21`, found each as strict or stricter. The alert test of a departed relay now expects
exactly `SelkieRelayDeparted`, and `log_of_a_killed_process_changes_no_backup_that_replaces_its_database` also requires the log's blocks.

## Changed from 656b216 to 4f902ef

A model that wrote none of them read them, both as one diff and commit by commit, and ran those that it changed. No fixture or seed changed.

| Change | Verdict |
|---|---|
| `e6e92f7` replaced the intermittent disk of a successor with that of a store | **Weaker, and restored** as an expected failure. The first test was right: it passes without the fault, and with it that successor reports no loss. |
| The lying coordinator of reservations is one relay, no longer all | The old test was wrong, because the model has one liar. The new one lies only to the second copy. **Added** `no_share_leaves_on_the_unsigned_answers_of_one_coordinator` for the first. |
| `forged_conflict_*` adds its digest to real grants | Outdated by the grants, and as strict. **Now also requires** that each message was reserved. |
| The flood of reservations displaces none | Stricter. The bound on memory is still asserted. |
| The new member's root | The old test required a second root while no checkpoint could exist. `ec2254a` raised the new limit on tree requests from 2 to 6 for all cases. **Again 2** for those that last 2 s. |
| `restore_keeps_the_leased_rosters_*` cuts a checkpoint first | Outdated by the fix, but the restore's own directory was no longer checked. **Restored.** |
| `known_issue_replacement_fanouts_*` was deleted | It asked for more than privacy needs. Its replacement requires each hub's share, and none in the phone's own region. |
| The unthrottled proxy in `refusal_as_overload_*` passes 10 messages, not 1,000 | The old count was the bug. It still differs from the throttled proxy's 5. |
| `expired_gaps_are_listed_*` counts 56 epochs, not 6 | **Weaker by design:** [a period can precede its channel](bugs/fast-invite-hides-expiry.md). The periods are still exact, and another test bounds the excess. |
| The three tests of an import's order, and its expected failure | Outdated, since neither channel keeps the name. The new ones assert every name, in both orders and after a repeat. |
| `log_of_a_process_killed_*` | The old test was wrong: its files were those of a plain crash, whose commit must be kept. The new ones cover that and three kinds of backup. |
| `failing_owner_leaves_*` breaks a link to the stamp | A rename no longer fails. The assertions stay. |
| `known_issue_revoked_replicas_*` passes `--discard-later-checkpoints` | That selects the former kind of restore. The assertions stay. |
| `relays_that_only_the_operator_reaches_*` fails the check earlier | Stricter. A new test covers the single liar. |
| `replica_without_a_snapshot_refuses_*` also deletes the stored network file | As strict: 0.1.0 wrote none. |
| Late marks, read errors, wiped voters, torn copies, failed bindings, renames, downloads, vacated leaves | Expected failures that became ordinary tests. As strict, or stricter. |

**Added.** Ten open cases had no expected failure, and nine of them no README line: an overwritten open database, a disk that fills during a checkpoint, a backup's
mark on a full disk, a kill during a binding, a reopened epoch, an undone refund, an unreachable issuer, a reverted handover, a successor's intermittent disk and a channel's cap.

The changes up to `f5c0354` were read, but not run. The wiped validators must now report the other digest instead of refusing, which is stricter. A partition
costs exactly four replacements of a fanout instead of none, [by design](bugs/fanout-without-stores.md). The rest are as strict.

## Changed from f5c0354 to 4947b72

A model that wrote none of them read them, both as one diff and commit by commit, and ran those that it changed. No fixture or workload changed, and no test became ignored.

| Change | Verdict |
|---|---|
| Zone-cut seeds 459 and 461 joined an expected failure whose four seeds now pass | **Weaker,** because those four could fail again unnoticed. **They must now pass,** and at most two messages of the new ones may be late. Before the division of second hops, 157, 411 and 459 failed, and now 459 and 461 do. The rate over many seeds was not compared. |
| `backup_fails_only_if_the_home_cannot_mark_a_pending_message` was deleted | Its disk no longer fails a backup, but one that also refuses the marker file must. **Restored** with that disk. |
| `reservation_that_wiped_validators_forget_has_no_quorum` replaced an expected failure | As strict. The old test demanded a digest that no reachable validator has. The new one keeps the schedule, requires five valid grants, and allows no quorum unless the second reservation finds the first. |
| `vacuum_opens_no_temporary_file_outside_the_home` allows a file in the home | [By design](bugs/erasure-writes-outside-home.md). It still fails for the bug's file, and for any large one of a database in memory. |
| `new_client_wakes_an_idle_owner_*` tries 20 openings instead of one | **Weaker:** it shows that the owner is woken, but no longer that the first opening succeeds. That has a timeout of 1 s on the wall clock, so the old form could fail on a busy machine. It was not restored. |
| `epoch_is_lost_while_a_restore_has_changed_its_roster` lost its read after a second restore | That assertion is now an expected failure with a README line. Both were written with the fix. |
| The model registry's certificates have handovers; `make_leased_snapshot` sets `replica_set_version` | As strict. Both follow the real registry, and change nothing before a restore or replacement. |
| The bottlenecks' delay and jitter; the trace of phones' frames; the hook that answers concurrently | As strict. The defaults and the existing draws are the same. |
| The tests of a blocked restore expect the blocker's name; the pause of stores has a third case; a restart must also delete the backlog | Stricter. |
| Overwrites, refunds, kills during a binding, an unreachable issuer, second hops, a successor's disk, a channel's rate, an edited network file | Expected failures that became ordinary tests, with the same steps, seeds and limits. |
| The test of an unreachable issuer shares its setup | As strict. |
| The expected failure of a store without a message became an ordinary test | Stricter: it adds a restart. The remaining case, with fewer than two reachable holders, has a README line but no expected failure. |
| `878bb07`, `dcdb328` and `953d08e` | They add tests, and change no assertion. |

**Added.** Six open cases had no expected failure, and five of them no README line: a liar's records in a share repair, a channel's lowered rate and where that starts, the repair after a long outage,
a restarted phone's fanout, and a second hop after a failure.

**Adapted scripts** kept their assertions. Kotlin's counts a message in the handler that `receive` now takes. That of a restore without network time passes `--allow-unconfirmed-chain`,
as the documented steps do while no relay runs.

## Changed from 43a23ca to 0410782

A model that wrote none of them read the changes. Every existing test is as strict as before, and none was deleted or ignored.

| Change | Verdict |
|---|---|
| `register_through_proxy` calls again after a 403 | As strict. Any other result still fails, and the two existing tests send no 403. |
| `announce_rollbacks` was split from `report_rollbacks` | As strict, with the same steps and 35 s. |
| `start_relays` takes the relays' indices | As strict. The existing test passes all nine. |
| The new test of two running replicas has nine delays instead of six, and must cover an uncommitted cut | Stricter. |

**Added** in `6a0adb9`: expected failures for a changed roster with one reachable holder, an epoch read before the upgrade, a wiped relay with an older chain,
and a phone that reaches few relays.

## Changed between 0.3.0 and 0.4.0

A model that wrote none of these changes compared the name and body of every test at both versions, and the numbers and assertions in their helpers.
Nobody else has checked the tests that it added or restored.

| Change | Verdict |
|---|---|
| The pitfall test of a backup that is written over its home went with the stamp file | **Restored** on the core. It fails without the check for conflicts. Every other pitfall test remains. |
| No test sent messages across a switch away from the ring, which every upgraded network makes | **Added** to the deterministic simulation, with faults and two devices. |
| The expected failures of a crash's p99, of repeated large messages and of a zone cut's first messages became tests that tolerate some seeds | All three issues are open: 612 ms, 4 of 100 seeds, and 2 of 80. **Restored.** |
| The failover tests run 20 seeds, of which four may miss within a bound | As strict for the former seed numbers, which now draw other faults. The scripted loss of a cell's quorum had no strict seed, and **now has one.** Its seed 1 takes 1,627 ms. |
| `time_from_before_the_checkpoint_delays_no_message` lost its setup | It passed without the distrust that it tests. **Tightened,** and it now fails without it. |
| Three tests give an unprepared message one more round trip | **Weaker, by design.** The two with a latency limit keep the former one for a prepared message. |
| The listener in `stopped_listener_does_not_block_a_send_…` is never stopped in a read | **Weaker:** with a rollback journal, such a process blocks writers. That is a new known issue. |
| A torn copy of a home with an intact structure opens, and one that is written over its own home is not checked at the opening | **Weaker, by design.** The stake is safe, and the guarantees state the limit. |
| A message is still unreadable once a second restore brings its roster back | Its expected failure now asserts the report of that epoch, and the guarantees state the limit. |
| Three expected failures for data of 0.2.0 were deleted unfixed | **Now stated** in the guarantees. |

It also read the reservations for a path to a second share: retries, deferred placeholders, tickets, pruned bindings, changes of the epoch and the roster, merges, and
the key's derivation. It found one, [at the upgrade itself](bugs/upgrade-slashes-second-device.md).

## Changed from 89f22c2e to 54d5366a

A model that wrote none of these changes compared the test functions and their helpers at both commits, and read the simulator's checks, audit and workloads.
It ran nothing. Of the tests that were both added and changed in this range, it read a sample. Every pitfall test of `f956d76` remains, that of an overwritten
backup in its earlier restored form.

| Change | Verdict |
|---|---|
| `9496fa2e`: the tests of the texts' p99 beside files lost both cases with four times the files | **Weaker.** Seed 1 met the limit in both, by the [measurements](shards.md). Links of 20 Mbit/s have no test at that load, and the expected failure on unequal links passes at any p99. |
| `7aebae89`: `separate_shard_proxies` no longer judges reads, on which it failed in two workloads | **Weaker.** The privacy page states the leak, but it has no expected failure. The audit does not check that a reader's proxy gets no read. |
| `4503585f`, `6c66922d`: `contact_that_another_device_has_ended_is_not_shown` and `second_device_gets_contacts_sent_texts_and_blocks` wait an epoch before the block | **Weaker.** The waits avoid the limit of two messages per epoch, from which blocks are now exempt. `block_does_not_wait_for_the_next_epoch_…` covers that on the store alone. |
| `04e35cc9`: the contacts' model exempts messages with an urgent update from two per epoch | **Weaker, by design:** the limit held back blocks. Other messages keep it, and the test of the third message has the same assertion. The model puts no bound on the exempt ones. |
| `04e35cc9`: a retired handle keeps 60 s until the chats are told, and test pushes are limited by nullifier instead of source | Both follow the design. The 900 s are still asserted afterwards, and a test push now needs a membership. |
| `6c66922d`, `37fe6198`: an invite takes one id, and an absent device first sends its import's update | The first follows the design, and a text still takes one id. The second changes only the setup. |
| `b3c03efe`: the test of a rejection during a backup was deleted | Justified. No path stores a rejection for a home on disk, including cancellation and expiry. Two tests of the store cover the copy and the backup. |
| `37b0c089`: a bound beside `known_issue_crash_of_a_cells_coordinators_…` | Stricter, with the same fault, seeds and 600 ms. The p99 has the other crashes' 700 ms. The 1 s for the slowest message comes from the measured 802 to 886 ms. |
| `d2781602`: reservation tests use batched grants, and the test of packed grants went with that encoding | As strict, with the same faults and limits. `has_quorum` checks the count, the consistency and the signatures. |
| `f4c2f9d2`: a test fills its disks with 425 messages instead of 350 | As strict. A certificate is 128 bytes shorter, and the assertions are the same. |
| `633aaabe`: a repaired log may have another order | As strict on skipping. The store must have all six messages, and the old cursor must restart at the first. |
| `d01f54f9`: `record_leaves_with_the_first_text` became `text_in_a_group_carries_no_record` | Reversed by design, because the record named the text's author. |
| Placeholders survive 10 network changes within 10 s, an overstated link stays under 85%, and `volunteers.toml` has files | Stricter. The link's goal of 80% remains a known issue. |
| Four expected failures became ordinary tests: two of custodians, one of acceptors and one of a published address | Stricter. |
| Three expected failures are new: four times the files, a wake-up over 20 KB, and a home that never lists contacts | None replaces a test of `89f22c2e`, and all are known issues. The wake-up is bounded at 50 KB. |

Afterwards the cases with four times the files came back, with a bound of 20% for the one that misses 10%, and the reader's leak got an expected failure. The waits before the blocks
went too. That showed a bug: a device's push address waited behind the limit of two messages, so another device's block could not wake it. The address is exempt now.

## Changed from e3d6a4c3 to eabf00be

A model that wrote none of these changes read every removed or changed line of the tests and workloads.

| Change | Verdict |
|---|---|
| `fb3a7aa0`: `shards_reach_a_phone_at_80_percent_of_the_bandwidth` expects 0, 9 and all shards instead of 2, 11 and all | As strict. Both are exact and have nine shards in 100 ms. The burst is half as long, and a shard counts only with its last piece. |
| `f86afc2d`: four tests count only their channel's reads, two ignore the devices' channel, and the idle hour may take 1,440 bytes more | They follow the design, in which every home reads that channel. Its own reads in a partition have no bound. |
| `f86afc2d`: the tests of a home that never lists contacts were deleted | Justified. The remaining test has the same schedule without that call. |
| `33610011`: a forged hint is read for until its epoch is frozen, instead of once | Follows the design. The 10 KB hold for the second push too, and the reads must end. |
| `fabb9ccf`: the simulator's tests accept the status of a starved generator | As strict. That status is new, and it means that every promise was kept. |
| `1b11bb43`, `9debff94`, `ef0c9ef1`: changed setups | The limits, seeds and rates are the same. |
| Nine expected failures became ordinary tests | Stricter. |

Four earlier changes had no verdict:

| Change | Verdict |
|---|---|
| The seed of `attachments-provider.toml` went from 1 to 3 | Stricter. With seeds 1 and 2 the liar is one of the wiped relays. Both kept every promise in one run each. |
| The contacts' model had no bound on messages with an urgent update | **Restored.** A device may send one for each of its user's changes, and two for its first inboxes. |
| An overstated link may be 85% full instead of 80% | Weaker for those links alone. An expected failure keeps the 80% with the same seeds, and the known issues have it. |
| The simulator refuses histories of earlier versions | Justified. They are one run's intermediate files, and the error names the remedy. |

## Changed from f33359f9 to dc282994

A model-run review, independent of the changes, read the edits that `f33359f9..dc282994` made to existing tests, fixtures and `fault_check/`, and nine adapted
reproduction scripts. It ran no test. No seed or timeout has changed, and no test was removed without a successor. Three changes were weaker. The first two were then tightened without a second review: overdue copies get at most three ids per epoch, and the rebuilds must keep over half of the texts, or none without a database.

| Test | Change | Verdict |
|---|---|---|
| `each_text_reaches_every_device_once_in_any_schedule` | The limit of two ids per epoch exempts each message with a copy from an earlier epoch. | **Weaker.** The exemption follows the fix, but has no bound, unlike that of urgent updates. Only fixed scenarios in `items::scheduling` bound these messages. |
| `damage_in_any_page_is_reported_and_keeps_the_channels`, `interrupted_conversion_continues_with_any_key_or_none` | `has_all_texts` accepts any ordered subset of the texts, because a rebuild now keeps readable rows. | **Weaker.** The first test accepts any number of surviving texts, even none. The second required an empty history, and now only an incomplete one. |
| The CLI's `listed_gateway_pushes_for_each_message_…` and `extension_shows_each_text_and_request_once_…` | An outage skips 17 numbers, so push numbers are compared modulo 17, or relative to the first push. | **Weaker.** The first passes with a missing or a spurious gap, and the second no longer checks the first number. The gateway's own tests check gaps. |
| `fault_check`: `rotate_channel` | The rotating device first catches up, for at most 30 s. | Rightly changed: a rotation needs a confirmed time. A refused rotation still raises an error. |
| `copy_that_overlaps_a_write_holds_the_stake_and_reports_a_rebuild` | A rebuild may keep the outbox. Payloads are now checked. | Rightly changed. A new test checks that an intact copy keeps its cursor. |
| `device_without_a_free_slot_is_told_so…` | Exactly one eviction instead of none, with an accepted message and a bound on proofs. | Rightly changed |
| `home_takes_another_network_unless_it_holds_a_stake`, `unanswered_credential_goes_only_to_its_own_network…` | An unanswered credential prevents a change of the network. | Rightly changed |
| `cached_state_moves_into_the_device_and_its_channels` | The late root's time is the maximum. | Rightly changed: an import overwrites the migrated value. |
| Late rotations, reopened epochs of imported and upgraded homes, the rate limit's start | Expected losses and three `should_panic` tests now assert the fixed behaviour. | Rightly changed |
| Token counts, and what a former secret reads | One more message has tokens, and the former secret reads exactly one empty notice. | Rightly changed |
| The gateway's fixture and its test of registration limits | Outage detection is off, except in its own test. Requests set `replaces_device`. | Rightly changed: the fixture's relays keep no link, and nullifiers are now reserved. |
| `known_issue_channel_exceeds_a_rate_that_disk_pressure_has_lowered` | The pressure is 770,625 instead of 655,000. | As strict: it is the same point of the moved range. |
| Fuzz seeds | They apply a fixed rotation instead of creating one. | Rightly changed: their homes have no confirmed time. |
| Edits by SQL, signatures, new fields, names, one error text, the list of push recipients, added cases and assertions | The edits clear `key_digest`; the rest follows the interfaces. | As strict, or stricter |
| Five scripts with a sender under a former secret | The sender releases the channel's hold first. | As strict: otherwise it would not send, and the fault would not arise. |
| Script: a reused message id | It deletes by sort key after a refusal, and also requires that the spam is gone. | Rightly changed, and stricter |
| Script: a rotation with a slow clock | It accepts only the refusal for an unconfirmed time, and rotates after connecting. | Rightly changed |
| Script: undoing a delegate's change | It activates protocol version 5. | Rightly changed, but a new network starts without version 5, and so without the fix. |
| Script: the gateway's backup | It uses `VACUUM INTO`, as the manual now does. | Rightly changed |

The expected failure for a message at the start of a zone's cut stopped failing in all of its 80 seeds, and is now an ordinary test that allows no miss. No change was traced as the cause, so the
known issue stays listed.

## Changed from 05fe23c0 to 66ac13a4

A model that wrote none of these changes read every changed line of the tests and of `fault_check/`, and ran nothing. No seed has changed.

| Change | Verdict |
|---|---|
| Earlier: the zone cut's expected failure became an ordinary test | Stricter, with the same 80 seeds. |
| Earlier: push numbers modulo 17 | **Still weaker.** Whether a restart counts as an outage depends on the wall clock, so the gateway's own tests check gaps. The extension's test does not check the first number. |
| `fault_check`: a copy may take 80 s instead of 65, and an epoch for each contact after a change of the inbox | **Weaker,** after a failure. Both apply below a full quota too, where the client guide promises a minute. The row is new in this range. |
| `fault_check`: a sleeper's contact may be `Accepted` until its last catch-up | Stricter than at `05fe23c0`, which never required `Active`. The new row also accepts a blocked or missing contact. |
| `fault_check`: a catch-up need not cover an archived channel; an ended chat may fail an upload; the scanner's lock | Rightly changed. The second also excuses a rotation, although only a block needs it. |
| `fault_check`: the raw member refuses a path that lacks it | Rightly changed, but the retries can postpone the probes beyond their deadline without a verdict. |
| `fault_check`: no excuse for silent items, lost files or all of an ended chat; 750 s for a relay's return | Stricter. |
| `check_tor_classes` | Stricter for the light run, with 80%. The ignored full run keeps 85%, and has no expected failure now. The light run passes [without a fix](bugs/nearly-full-link-is-marked-late.md). |
| The retries' window expects 220 attempts instead of 200 | As strict: it follows the target of 44 ms. That value was [chosen on the seeds of the backlog's test](goodput.md), which therefore is no independent evidence. |
| The issuers' `apply_request` takes `CommitmentUsed` as a refusal | As strict. The program does the same, and the callers assert each outcome. |
| A spent voucher with another commitment gets `Overloaded` | As strict: it still reaches no replica. |
| `later_files_replace_downloads_that_never_arrive` | Stricter on the order, but **weaker** on time: it takes its deadline from the queue instead of 120 s. |
| `first_successor_is_replaced_by_no_request` asserts the refusal that was an expected failure | **Weaker, by design:** [only a restore recovers](bugs/thief-commits-first-successor.md), which a process test shows. |
| Expected failures of a reader's proxy, a slow uplink, an old identity code, a missed takeover and departed stores | Ordinary tests now, as strict or stricter. Those of a deleted text's copy and of a restarted cell stay for the unfixed cases. |
| Identity codes without the importer's secret; waits for snapshots; more sockets until one is shed; five dead stores instead of three; a released hold; the inline prover | As strict. They change the setup, or follow a new field. |

Of the new tests, `owner_prepares_for_the_chat_that_a_follower_has_named` waits without a timeout for entries that expire after 5 s on the wall clock.

The same model read the later changes up to `add645fa`, and found none weaker. They answer its findings:

- A copy has 65 s again, unless its member has sent ten messages in that epoch. The client guide does not state the wait after a change of the inbox.
- The contacts' row requires each contact in its exact state, a late path fails the admissions' row, and only a contact's upload may fail.
- The first push number and the downloads' 120 s are asserted again. The follower's test has a fixed clock and a timeout.

| Change | Verdict |
|---|---|
| Expected failures of an outdated code and of a restored device | Ordinary tests now, and stricter. |
| A member that was absent for over the retention also calls `release_channel` | By design: an old code ends no hold. A new test covers a recent code. |
| `merge_as_earlier_release` also answers the partner; 16 recipients instead of 8; muted fanouts after a sleep | As strict, or stricter. |
| Two new tests of issuers sleep for 2 s while merges are refused | They cannot fail by timing, but on a starved machine they can pass without a merge. |
