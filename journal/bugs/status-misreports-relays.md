# `network status` misreported outdated and removed relays

**Found by** a model-run test of the operator's tools, and repeated on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A 0.2.0 relay beside upgraded ones was not `incompatible`, and `--check` could blame the upgraded ends of its broken links | The command dials as a phone, whose protocol has not changed | A relay that reports 0.2 is `incompatible` once another reports a different version, so its links do not count | `relay_of_0_2_0_is_incompatible_beside_an_upgraded_one` |
| A relay that was removed before its first epoch showed as `joining` | The first epoch was checked before the removal | It is `leaving`, and `--check` still ignores it until that epoch | `relay_that_is_removed_before_its_first_epoch_is_leaving` |

Both tests call new functions, so only the runs on real processes were seen to fail without the fixes.

The same test found that `--check` can need more than the documented two minutes: a relay first repairs every epoch since `network create`, or of an outage.
On a loaded machine, two days took 169 s and a week 9 minutes. The documentation now says so.
That is open, and no fix was tried: `known_issue_repair_after_a_long_outage_takes_over_two_minutes_on_slow_disks`.
