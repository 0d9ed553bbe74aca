//! Planted faults in registration and removal.

use super::*;

#[test]
fn late_root_violates_p1() {
    let mut scenario = Scenario::new();
    scenario.delay_roots(6, 2, Some(11_001));
    scenario.expect_failures(&["registration_visible"]);
    // Neither a full disk, a skewed clock, another relay's crash nor a crash after the deadline excuses it.
    scenario.add_fault(FaultAction::DiskFull, &[6], 0, Some(5_000));
    scenario.add_fault(FaultAction::ClockSkew, &[6], 0, Some(5_000));
    scenario.add_fault(FaultAction::Kill, &[0, 1], 0, Some(5_000));
    scenario.add_fault(FaultAction::Kill, &[6], 11_001, Some(12_000));
    scenario.expect_failures(&["registration_visible"]);
}

#[test]
fn registration_clock_starts_when_the_relay_or_the_registry_returns() {
    for (action, relays) in [
        (FaultAction::Pause, &[6][..]),
        (FaultAction::Partition, &[6]),
        (FaultAction::Isolate, &[6]),
        (FaultAction::Kill, &[0, 1, 2, 3, 4, 5]),
    ] {
        let mut scenario = Scenario::new();
        scenario.add_fault(action, relays, 1_500, Some(12_000));
        scenario.delay_roots(6, 2, Some(22_000));
        assert_eq!(scenario.expect_failures(&[]).registration_visible_ms, [10_000]);
        scenario.delay_roots(6, 2, Some(22_001));
        scenario.expect_failures(&["registration_visible", "checkpoint_spreads"]);
    }
}

#[test]
fn isolated_replicas_form_no_majority() {
    let mut scenario = Scenario::new();
    scenario.history.events.push(Event::RegistrationStarted { member: 9, time_ms: 100_000 });
    scenario.add_fault(FaultAction::Isolate, &[0, 1], 99_000, None);
    scenario.expect_failures(&["registration_visible"]);
    scenario.add_fault(FaultAction::Isolate, &[2], 99_000, None);
    scenario.expect_failures(&[]);
}

#[test]
fn unanswered_registration_violates_p1_once_overdue() {
    let mut scenario = Scenario::new();
    scenario.history.events.push(Event::RegistrationStarted { member: 9, time_ms: 195_000 });
    assert_eq!(scenario.expect_failures(&[]).counts.open_obligations, 1);
    scenario.history.end_ms = 205_001;
    scenario.expect_failures(&["registration_visible"]);
}

#[test]
fn lost_leaf_and_forked_chain_violate_p1() {
    let mut scenario = Scenario::new();
    scenario.history.events.push(Event::LeafChecked { member: 9, is_present: false });
    scenario.history.events.push(Event::CheckpointSeen { height: 2, digest: 7, time_ms: 9, slashed: Vec::new() });
    scenario.expect_failures(&["registration_kept", "checkpoint_unique"]);
}

#[test]
fn relay_that_never_blocks_violates_p3_unless_it_is_down() {
    let mut scenario = Scenario::new();
    scenario.delay_roots(6, 3, None);
    assert_eq!(scenario.expect_failures(&["offender_blocked"]).counts.offenders_removed, 0);
    scenario.add_fault(FaultAction::Kill, &[6], 10_000, None);
    assert_eq!(scenario.expect_failures(&[]).counts.offenders_removed, 1);
}

#[test]
fn blocking_on_evidence_counts() {
    let mut scenario = Scenario::new();
    scenario.delay_roots(6, 3, None);
    scenario.history.events.push(Event::Blocked { relay: 6, member: OFFENDER, time_ms: OFFENCE_MS + 30_000 });
    assert_eq!(scenario.expect_failures(&[]).removal_ms, [30_000]);
}

#[test]
fn removal_clock_starts_at_the_heal() {
    let mut scenario = Scenario::new();
    scenario.add_fault(FaultAction::Partition, &[5, 6], 15_000, Some(90_000));
    scenario.delay_roots(6, 3, Some(120_000));
    scenario.expect_failures(&[]);
    scenario.delay_roots(6, 3, Some(120_001));
    scenario.expect_failures(&["offender_blocked"]);
}

#[test]
fn shares_examined_without_a_quorum_make_an_offender() {
    let mut scenario = Scenario::new();
    scenario.add_rejected(9, SLOT, 40_000, "no_quorum");
    scenario.add_rejected(9, SLOT, 40_000, "unreachable");
    assert_eq!(scenario.expect_failures(&[]).counts.offenders, 1);
    scenario.add_rejected(9, SLOT, 41_000, "no_quorum");
    assert_eq!(scenario.expect_failures(&["offender_blocked", "offender_slashed"]).counts.offenders, 2);
}

#[test]
fn slashing_that_only_a_disk_shows_counts_from_the_next_checkpoint_that_was_seen() {
    for (next_time_ms, expected_failures) in [(22_000, &[][..]), (60_000, &["offender_slashed"])] {
        let mut scenario = Scenario::new();
        scenario.history.events.retain(|event| !matches!(event, Event::CheckpointSeen { height: 3, .. }));
        scenario.history.events.extend([
            Event::CheckpointSeen { height: 4, digest: 4, time_ms: next_time_ms, slashed: Vec::new() },
            Event::CheckpointSeen { height: 3, digest: 3, time_ms: 200_000, slashed: vec![OFFENDER] },
        ]);
        scenario.expect_failures(expected_failures);
    }
}

#[test]
fn slashing_an_honest_member_is_a_violation() {
    for event in [
        Event::CheckpointSeen { height: 4, digest: 4, time_ms: 50_000, slashed: vec![SENDER] },
        Event::Blocked { relay: 0, member: SENDER, time_ms: 50_000 },
    ] {
        let mut scenario = Scenario::new();
        scenario.history.events.push(event);
        assert_eq!(scenario.expect_failures(&["honest_not_slashed"]).counts.honest_slashed, 1);
    }
}

#[test]
fn sending_after_removal_is_a_violation() {
    for (member, removed_ms) in [(WITHDRAWER, 30_000), (OFFENDER, 22_500)] {
        let mut scenario = Scenario::new();
        scenario.add_accepted(member, Origin::Raw { epoch: EPOCH, message_id: 1 }, removed_ms - 1);
        scenario.expect_failures(&[]);
        scenario.add_accepted(member, Origin::Raw { epoch: EPOCH, message_id: 2 }, removed_ms);
        scenario.expect_failures(&["removed_cannot_send"]);
    }
}

#[test]
fn answered_registration_must_spread_without_the_registry() {
    let mut scenario = Scenario::new();
    scenario.add_fault(FaultAction::Kill, &[0, 1, 2], 2_500, Some(12_000));
    scenario.delay_roots(6, 2, Some(12_001));
    scenario.expect_failures(&["checkpoint_spreads"]);
}

#[test]
fn unreadable_leaf_violates_p1_unless_a_fault_is_in_force() {
    let mut scenario = Scenario::new();
    scenario.history.events.retain(|event| !matches!(event, Event::LeafChecked { .. }));
    scenario.history.events.push(Event::LeafChecksStarted { time_ms: 190_000 });
    scenario.expect_failures(&["registration_kept"]);
    scenario.add_fault(FaultAction::Pause, &[6], 100_000, None);
    scenario.expect_failures(&[]);
}

#[test]
fn offence_starts_with_the_first_shares_that_overload_did_not_refuse() {
    for (reason, expected_ms) in [("overloaded", 2_500), ("unreachable", 12_500)] {
        let mut scenario = Scenario::new();
        scenario.history.sends.retain(|send| send.member != OFFENDER || send.is_accepted());
        scenario.add_rejected(OFFENDER, SLOT, OFFENCE_MS, "timeout");
        for _ in 0..2 {
            scenario.add_rejected(OFFENDER, Origin::Raw { epoch: EPOCH, message_id: 7 }, OFFENCE_MS - 10_000, reason);
        }
        assert_eq!(scenario.expect_failures(&[]).removal_ms, [expected_ms], "{reason}");
    }
}
