//! Planted faults in the cap, storage and delivery.

use super::*;

#[test]
fn twenty_first_message_violates_p2_even_if_no_subscriber_saw_all() {
    let mut scenario = Scenario::new();
    let key = scenario.add_send(SENDER, Origin::Honest, 190_000, Outcome::Unresolved);
    scenario.expect_failures(&[]);
    scenario.add_delivery(key, SUBSCRIBERS[1]);
    assert_eq!(scenario.expect_failures(&["rate_cap"]).counts.excess_delivered, 1);
    scenario.history.deliveries.last_mut().unwrap().epoch += 1;
    scenario.expect_failures(&[]);
}

#[test]
fn two_devices_share_one_cap() {
    let mut scenario = Scenario::new();
    scenario.add_accepted(SENDER + 1, Origin::Honest, 30);
    scenario.expect_failures(&[]);
    scenario.topology.device_pairs.0 = SENDER..SENDER + 2;
    assert_eq!(scenario.expect_failures(&["rate_cap"]).counts.excess_delivered, 1);
}

#[test]
fn second_message_in_one_slot_violates_p2_during_a_partition_too() {
    let mut scenario = Scenario::new();
    scenario.add_fault(FaultAction::Partition, &[5, 6], 15_000, Some(21_000));
    scenario.add_accepted(OFFENDER, SLOT, OFFENCE_MS);
    assert_eq!(scenario.expect_failures(&["rate_cap"]).counts.excess_delivered, 1);
}

#[test]
fn two_copies_violate_p4_even_if_one_disk_has_the_message_twice() {
    let mut scenario = Scenario::new();
    let key = scenario.history.disks[0].keys.remove(0);
    scenario.history.disks[1].keys.push(key);
    assert_eq!(scenario.expect_failures(&["stored_on_three"]).min_replicas, Some(2));
}

#[test]
fn copies_at_one_provider_count_as_one() {
    let mut scenario = Scenario::new();
    assert_eq!(scenario.expect_failures(&[]).min_providers, Some(3));
    scenario.topology.providers = vec![Some(0); scenario.topology.relay_count as usize];
    assert_eq!(scenario.expect_failures(&[]).min_providers, Some(1));
}

#[test]
fn missing_delivery_violates_p4_while_a_copy_is_reachable() {
    let mut scenario = Scenario::new();
    scenario.history.deliveries.remove(0);
    scenario.add_fault(FaultAction::Kill, &[0, 1], 100_000, None);
    assert_eq!(scenario.expect_failures(&["delivered_to_all"]).counts.missing_deliveries, 1);
    scenario.add_fault(FaultAction::Partition, &[2], 100_000, None);
    assert_eq!(scenario.expect_failures(&[]).counts.unreachable_deliveries, 1);
}

#[test]
fn missing_delivery_is_lost_only_once_the_cursor_has_passed_it() {
    let mut scenario = Scenario::new();
    scenario.history.deliveries.retain(|delivery| delivery.member != SUBSCRIBERS[0] || delivery.key.0 >= 10);
    scenario.history.events.push(Event::CursorRead { member: SUBSCRIBERS[0], until_ms: 4 });
    let counts = scenario.expect_failures(&["delivered_to_all"]).counts;
    assert_eq!((counts.missing_deliveries, counts.lost_deliveries), (10, 4));
}

#[test]
fn final_return_tells_a_late_delivery_from_a_lost_one_and_both_are_traced() {
    let (mut scenario, member) = (Scenario::new(), SUBSCRIBERS[1]);
    scenario.topology.suspended_phones = member..member + 1;
    scenario.history.deliveries.retain(|delivery| delivery.member != member || delivery.key.0 >= 2);
    scenario.history.events.extend([
        Event::RunStarted { unix_ms: 6_000_000 },
        Event::EpochChanged { key: MessageKey(1), epoch: 101 },
        Event::PushEmitted { member, time_ms: 900 },
        Event::PhoneWoke { member, start_ms: 950, time_ms: 990, result: WakeResult::PushComplete, message_count: 0 },
    ]);
    let count_deliveries =
        |counts: CheckCounts| (counts.missing_deliveries, counts.lost_deliveries, counts.late_deliveries);
    assert_eq!(count_deliveries(scenario.expect_failures(&["delivered_to_all"]).counts), (2, 0, 0));

    let mut later = scenario.history.clone();
    let (start_ms, time_ms, result) = (203_000, 203_500, WakeResult::CaughtUp);
    later.deliveries.push(Delivery { key: MessageKey(0), member, time_ms, epoch: EPOCH });
    later.events.push(Event::PhoneWoke { member, start_ms, time_ms, result, message_count: 1 });
    scenario.history.add_deliveries_in_transit(later);
    let verdict = scenario.expect_failures(&["delivered_to_all"]);
    assert_eq!(count_deliveries(verdict.counts), (2, 1, 1));
    let [late, lost] = &verdict.list_violations()[..] else { panic!("{verdict:?}") };
    for expected in ["was late", "epoch 100", "a suspended phone", "relays [0, 1, 2]", "900 ms: pushed", "PushComplete"]
    {
        assert!(late.detail.contains(expected), "{expected}: {}", late.detail);
    }
    assert!(lost.detail.contains("has lost") && lost.detail.contains("epoch 101"), "{}", lost.detail);
}

#[test]
fn copy_for_the_other_device_is_not_lost_while_it_can_be_in_the_outbox() {
    for (until_ms, expected_count) in [(90_000, 0), (90_001, 1)] {
        let mut scenario = Scenario::new();
        scenario.topology.device_pairs.0 = SENDER..SENDER + 2;
        scenario.topology.contact_chats.push(0..1);
        scenario.history.deliveries.remove(0);
        scenario.history.events.push(Event::CursorRead { member: SENDER + 1, until_ms });
        let verdict = scenario.expect_failures(&["delivered_to_all"]);
        assert_eq!(verdict.counts.lost_deliveries, expected_count);
        assert!(verdict.list_violations()[0].detail.contains("awaits a copy"));
    }
}

#[test]
fn lost_message_violates_p4_twice() {
    let mut scenario = Scenario::new();
    scenario.add_send(9, Origin::Honest, 70, Outcome::Accepted { time_ms: 80 });
    assert_eq!(scenario.expect_failures(&["stored_on_three", "delivered_to_all"]).counts.missing_deliveries, 2);
}

#[test]
fn duplicate_delivery_violates_p4() {
    let mut scenario = Scenario::new();
    scenario.add_delivery(MessageKey(3), SUBSCRIBERS[0]);
    assert_eq!(scenario.expect_failures(&["delivered_once"]).counts.duplicate_deliveries, 1);
}

#[test]
fn delivery_after_a_final_rejection_violates_p4() {
    let mut scenario = Scenario::new();
    let key = scenario.add_rejected(9, Origin::Honest, 70, "overloaded");
    scenario.add_delivery(key, SUBSCRIBERS[0]);
    scenario.expect_failures(&["rejected_not_delivered"]);
}

#[test]
fn invalid_unknown_or_misrouted_delivery_is_a_violation() {
    let mut scenario = Scenario::new();
    let key = scenario.add_rejected(9, Origin::Invalid, 70, "bad_proof");
    scenario.add_delivery(key, SUBSCRIBERS[0]);
    scenario.add_delivery(MessageKey::UNKNOWN, SUBSCRIBERS[0]);
    scenario.add_delivery(MessageKey(0), JOINER);
    assert_eq!(scenario.expect_failures(&["invalid_not_delivered"]).counts.invalid_delivered, 3);
}

#[test]
fn invalid_message_on_an_honest_disk_is_a_violation() {
    let mut scenario = Scenario::new();
    scenario.history.disks[6].keys.push(MessageKey::UNKNOWN);
    scenario.expect_failures(&["invalid_not_stored"]);
    scenario.add_fault(FaultAction::Lie, &[6], 100_000, Some(110_000));
    scenario.expect_failures(&[]);
}

#[test]
fn send_that_stays_pending_without_a_fault_violates_p4() {
    let mut scenario = Scenario::new();
    scenario.add_send(9, Origin::Honest, 70, Outcome::Unresolved);
    scenario.add_fault(FaultAction::Kill, &[6], 100_000, Some(110_000));
    scenario.expect_failures(&["send_resolved"]);
    scenario.add_fault(FaultAction::Kill, &[6], 100_000, Some(110_001));
    scenario.expect_failures(&[]);
}

#[test]
fn send_that_is_pending_before_its_deadline_is_reported_as_not_tested() {
    let mut scenario = Scenario::new();
    scenario.add_send(9, Origin::Honest, scenario.history.end_ms - 89_999, Outcome::Unresolved);
    let verdict = scenario.expect_failures(&[]);
    let check = verdict.checks.iter().find(|check| check.name == "send_resolved").unwrap();
    assert_eq!((check.status, verdict.counts.open_obligations), (CheckStatus::NotTested, 1));
    scenario.add_send(9, Origin::Honest, scenario.history.end_ms - 90_000, Outcome::Unresolved);
    scenario.expect_failures(&["send_resolved"]);
}

#[test]
fn delivery_after_the_end_counts_only_within_the_transit_time_of_its_message() {
    // Both times are relative to the end of the history.
    for (accepted_ms, delivered_ms, is_late) in
        [(-1, 2_999, false), (-1, 3_000, true), (-5_000, 0, false), (-5_000, 1, true)]
    {
        let mut scenario = Scenario::new();
        let end_ms = scenario.history.end_ms;
        scenario.add_accepted(JOINER, Origin::Honest, end_ms + accepted_ms);
        scenario.history.deliveries.last_mut().unwrap().time_ms = end_ms + delivered_ms;
        scenario.expect_failures(if is_late { &["delivered_to_all"] } else { &[] });
    }
}

#[test]
fn only_a_message_older_than_the_retention_may_be_gone() {
    for (retention_ms, expected_failures) in [(199_999, &[][..]), (200_000, &["stored_on_three"])] {
        let mut scenario = Scenario::new();
        scenario.history.events.push(Event::RetentionShortened { retention_ms });
        scenario.history.disks.iter_mut().for_each(|disk| disk.keys.retain(|key| key.0 != 0));
        scenario.expect_failures(expected_failures);
    }
}

#[test]
fn soak_finds_growth_after_the_warm_up_and_a_gap_in_acceptance() {
    for (disk_bytes, rss_bytes, expected_failures) in
        [(109, 119, &[][..]), (111, 100, &["disk_level"]), (100, 121, &["memory_level"])]
    {
        let mut scenario = Scenario::new();
        scenario.history.events.extend([
            Event::RetentionShortened { retention_ms: 120_000 },
            Event::FootprintSampled { relay: 0, time_ms: 0, disk_bytes: 1, rss_bytes: 1 },
            Event::FootprintSampled { relay: 0, time_ms: 359_000, disk_bytes: 100, rss_bytes: 100 },
            Event::FootprintSampled { relay: 0, time_ms: 360_000, disk_bytes, rss_bytes },
        ]);
        scenario.expect_failures(expected_failures);
        scenario.add_send(SENDER, Origin::Honest, 190_000, Outcome::Unresolved);
        scenario.expect_failures(&[expected_failures, &["accepted_without_gap"]].concat());
    }
}

#[test]
fn message_accepted_in_the_last_moment_is_due_after_its_transit() {
    let mut scenario = Scenario::new();
    scenario.add_accepted(JOINER, Origin::Honest, scenario.history.end_ms - 1);
    let mut later = Scenario { topology: Topology::default(), history: scenario.history.clone() };
    scenario.history.deliveries.pop();
    scenario.history.add_deliveries_in_transit(scenario.history.clone());
    scenario.expect_failures(&["delivered_to_all"]);

    // By then the next message is in transit.
    later.add_accepted(JOINER, Origin::Honest, scenario.history.end_ms + 1);
    later.history.deliveries.pop();
    scenario.history.add_deliveries_in_transit(later.history);
    scenario.expect_failures(&[]);
}
