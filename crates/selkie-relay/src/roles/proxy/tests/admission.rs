use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;

use super::Output::{Admitted, Closed, Keepalive, Refusal};
use super::*;
use crate::roles::proxy::limits::{
    MAX_ADMISSION_BATCH_DELAY, MAX_QUEUED_ADMISSIONS, MAX_UNAUTHENTICATED_FRAMES, MIN_FORGED_ADMISSION_BATCH,
    WAKEUP_DURATION,
};

const KEEPALIVE: client_frame::Body = client_frame::Body::Keepalive(wire::Keepalive {});

fn forge_proof(admit: &mut wire::Admit) {
    admit.proof.as_mut().unwrap().proof = vec![2; PROOF_BYTES].into();
}

#[test]
fn only_members_publish_subscribe_and_read() {
    let mut harness = Harness::new();
    let phone = harness.connect_phone();
    for kind in [RequestKind::Publish, RequestKind::Subscribe, RequestKind::Read] {
        assert_eq!(harness.forward_request(phone, kind), [Refusal(RejectionCode::NotAdmitted)]);
    }
    assert_eq!(harness.forward_request(phone, RequestKind::Unspecified), [Refusal(RejectionCode::Malformed)]);
    assert!(harness.opened_streams.is_empty());
    for kind in [RequestKind::Tree, RequestKind::Registry] {
        assert_eq!(harness.forward_request(phone, kind), []);
    }
    assert_eq!(harness.opened_streams.len(), 2);
}

#[test]
fn cheap_checks_refuse_before_any_verification() {
    let mut harness = Harness::new();
    let phone = harness.connect_phone();
    let cases = [
        (make_admit(1, |admit| admit.hour += 1), RejectionCode::BadEpoch),
        (make_admit(1, |admit| admit.hour -= 1), RejectionCode::BadEpoch),
        (make_admit(1, |admit| admit.hour = u64::MAX), RejectionCode::BadEpoch),
        (make_admit(0xff, |_| {}), RejectionCode::Malformed),
        (make_admit(1, |admit| admit.proof = None), RejectionCode::Malformed),
        (make_admit(1, |admit| admit.proof.as_mut().unwrap().root = vec![1; 32].into()), RejectionCode::UnknownRoot),
    ];
    for (admit, expected_code) in cases {
        assert_eq!(harness.send_request(phone, admit), [Refusal(expected_code)]);
    }
    assert_eq!(harness.get_relay().get_counters().verified_proofs, 0);
}

#[test]
fn forged_admission_costs_its_connection_and_does_not_displace_the_member() {
    let mut harness = Harness::new();
    let (member, forger) = (harness.connect_member(1), harness.connect_phone());
    assert_eq!(harness.send_request(forger, make_admit(1, forge_proof)), [Refusal(RejectionCode::BadProof), Closed]);
    assert_eq!(harness.send_request(member, KEEPALIVE), [Keepalive]);
}

#[test]
fn after_a_forged_admission_the_next_waits_for_a_full_batch_or_the_delay() {
    for (other_count, delay) in [(MIN_FORGED_ADMISSION_BATCH - 1, Duration::ZERO), (0, MAX_ADMISSION_BATCH_DELAY)] {
        let mut harness = Harness::new();
        let (member, forger) = (harness.connect_phone(), harness.connect_phone());
        harness.send_request(forger, make_admit(1, forge_proof));
        assert_eq!(harness.send_request(member, make_admit(1, |_| {})), []);
        for member_index in 0..other_count {
            let other = harness.connect_phone();
            harness.send_request(other, make_admit(2 + member_index as u8, |_| {}));
        }
        harness.run_for(delay);
        assert_eq!(harness.take_outputs(member), [Admitted]);
        // That batch had no forged proof, so the next admission is immediate.
        let reconnected = harness.connect_phone();
        let reproved = make_admit(1, |admit| admit.proof.as_mut().unwrap().y = vec![1; 32].into());
        assert_eq!(harness.send_request(reconnected, reproved), [Admitted]);
    }
}

#[test]
fn reconnect_replaces_the_old_connection_without_a_verification() {
    let mut harness = Harness::new();
    let old_connection = harness.connect_member(1);
    harness.connect_member(1);
    assert_eq!(harness.take_outputs(old_connection), [Refusal(RejectionCode::AdmissionInUse), Closed]);
    assert_eq!(harness.get_relay().get_counters().verified_proofs, 1);
}

#[test]
fn other_device_gets_a_slot_only_once_it_is_free() {
    let mut harness = Harness::new();
    let make_device_admit = |device_index: u8| {
        make_admit(1, |admit| {
            admit.keeps_other_devices = true;
            admit.proof.as_mut().unwrap().y = vec![device_index; 32].into();
        })
    };
    let [first, second, reconnected] = [(); 3].map(|()| harness.connect_phone());
    assert_eq!(harness.send_request(first, make_device_admit(1)), [Admitted]);
    assert_eq!(harness.send_request(second, make_device_admit(2)), [Refusal(RejectionCode::AdmissionInUse)]);
    assert_eq!(harness.take_outputs(first), []);
    assert_eq!(harness.send_request(reconnected, make_device_admit(1)), [Admitted]);
    harness.disconnect_phone(reconnected);
    assert_eq!(harness.send_request(second, make_device_admit(2)), [Admitted]);
}

fn make_wakeup_admit(device_index: u8) -> client_frame::Body {
    make_admit(1, |admit| {
        (admit.keeps_other_devices, admit.is_wakeup) = (true, true);
        admit.proof.as_mut().unwrap().y = vec![device_index; 32].into();
    })
}

#[test]
fn wakeups_of_two_devices_only_read_and_leave_the_regular_connection_open() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    let wakeups = [1, 2].map(|device_index| {
        let phone = harness.connect_phone();
        assert_eq!(harness.send_request(phone, make_wakeup_admit(device_index)), [Admitted]);
        assert_eq!(harness.forward_request(phone, RequestKind::Read), []);
        for kind in [RequestKind::Publish, RequestKind::Subscribe] {
            assert_eq!(harness.forward_request(phone, kind), [Refusal(RejectionCode::Malformed)]);
        }
        phone
    });
    harness.run_for(WAKEUP_DURATION + Duration::from_secs(2));
    assert!(wakeups.iter().all(|&phone| harness.take_outputs(phone).contains(&Closed)));
    assert_eq!(harness.send_request(member, KEEPALIVE), [Keepalive]);
}

#[test]
fn fifty_wakeups_in_a_row_cost_one_verification() {
    let mut harness = Harness::new();
    for _ in 0..50 {
        let phone = harness.connect_phone();
        assert_eq!(harness.send_request(phone, make_wakeup_admit(1)), [Admitted]);
        harness.disconnect_phone(phone);
    }
    assert_eq!(harness.get_relay().get_counters().verified_proofs, 1);
}

#[test]
fn only_a_valid_proof_of_a_later_hour_yields_a_pass() {
    let mut harness = Harness::new();
    let (key, rng) = (harness.network.relay_keys[PROXY].sealing_key(), &mut ChaCha12Rng::seed_from_u64(1));
    for (index, hour) in [(1, HOUR + 24), (2, HOUR), (3, HOUR + 25), (4, HOUR + 1)] {
        let client_frame::Body::Admit(mut admit) = make_admit(index, |admit| admit.hour = hour) else { unreachable!() };
        if index == 4 {
            forge_proof(&mut admit);
        }
        let (sealed, _) = selkie_protocol::seal_request(&key, RequestKind::Pass, &admit, rng).unwrap();
        harness.receive_peer_frame(harness.get_target(), peer_frame::Body::SealedAdmit(sealed));
    }
    harness.run_for(Duration::from_secs(5));
    let passes = harness.inner.get_relay_mut(PROXY).unwrap().take_passes();
    assert_eq!(passes, [(HOUR + 24, selkie_protocol::derive_pass(&[1; 32]))]);
}

#[test]
fn record_is_dropped_only_once_its_quotas_are_full_and_nobody_has_accused_it() {
    let mut harness = Harness::new();
    let [unused, spender, accused] = [1, 2, 3].map(|member_index| harness.connect_member(member_index));
    (0..30).for_each(|_| _ = harness.forward_request(spender, RequestKind::Pass));
    harness.forward_request(accused, RequestKind::Publish);
    harness.refuse_stream(harness.get_target(), RejectionCode::BadProof);
    [unused, spender, accused].into_iter().for_each(|id| harness.disconnect_phone(id));
    harness.run_for(Duration::from_secs(700));
    for (member_index, expected_count) in [(3, 3), (2, 3), (1, 4)] {
        harness.connect_member(member_index);
        assert_eq!(harness.get_relay().get_counters().verified_proofs, expected_count);
    }
}

#[test]
fn frames_behind_an_admit_wait_for_its_verdict() {
    let mut harness = Harness::new();
    for (admit, expected_stream_count) in [(make_admit(1, forge_proof), 0), (make_admit(1, |_| {}), 1)] {
        let (phone, publish) = (harness.connect_phone(), harness.make_forward(RequestKind::Publish, 0));
        harness.handle_burst(vec![make_frame_event(phone, 1, admit), make_frame_event(phone, 2, publish)]);
        harness.run_for(MAX_ADMISSION_BATCH_DELAY);
        assert_eq!(harness.opened_streams.len(), expected_stream_count);
    }
}

#[test]
fn full_relay_refuses_new_members_but_not_reconnects() {
    let mut harness = Harness::new();
    let members: Vec<_> = (1..=MAX_MEMBER_CONNECTIONS as u8).map(|index| harness.connect_member(index)).collect();
    let newcomer = harness.connect_phone();
    assert_eq!(harness.send_request(newcomer, make_admit(9, |_| {})), [Refusal(RejectionCode::Overloaded)]);
    harness.connect_member(1);
    harness.disconnect_phone(members[1]);
    assert_eq!(harness.send_request(newcomer, make_admit(9, |_| {})), [Admitted]);
}

#[test]
fn admission_queue_is_bounded_and_bad_proofs_fail_no_good_one() {
    let mut harness = Harness::new();
    let phones: Vec<_> = (0..=MAX_QUEUED_ADMISSIONS).map(|_| harness.connect_phone()).collect();
    let make_event = |(index, &phone)| {
        make_frame_event(phone, 1, if index == 100 { make_admit(1, |_| {}) } else { make_admit(2, forge_proof) })
    };
    harness.handle_burst(phones.iter().enumerate().map(make_event).collect());
    assert_eq!(harness.take_outputs(phones[100]), [Admitted]);
    assert_eq!(harness.take_outputs(phones[MAX_QUEUED_ADMISSIONS]), [Refusal(RejectionCode::Overloaded)]);
    assert_eq!(harness.get_relay().get_counters().verified_proofs, MAX_QUEUED_ADMISSIONS as u64);
}

#[test]
fn coordinator_that_reports_every_proof_as_bad_loses_only_its_own_requests() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    (0..5).for_each(|_| _ = harness.forward_request(member, RequestKind::Publish));
    while !harness.opened_streams.is_empty() {
        harness.refuse_stream(harness.get_target(), RejectionCode::BadProof);
        assert_eq!(harness.take_outputs(member), [Refusal(RejectionCode::BadProof)]);
        harness.opened_streams.pop();
    }

    let member = harness.connect_member(1);
    assert_eq!(harness.forward_request(member, RequestKind::Publish), [Refusal(RejectionCode::Unreachable)]);
    assert_eq!(harness.forward_request(member, RequestKind::Read), []);
    harness.target_index = 2;
    assert_eq!(harness.forward_request(member, RequestKind::Publish), []);
}

#[test]
fn bad_message_proofs_at_three_coordinators_ban_the_member_even_after_it_disconnects() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    for _ in 0..2 {
        harness.forward_request(member, RequestKind::Publish);
        harness.refuse_stream(harness.get_target(), RejectionCode::BadProof);
        harness.target_index += 1;
    }
    harness.forward_request(member, RequestKind::Publish);
    harness.disconnect_phone(member);
    let second_connection = harness.connect_member(1);

    harness.refuse_stream(harness.get_target(), RejectionCode::BadProof);
    assert_eq!(harness.take_outputs(second_connection), [Closed]);
    let phone = harness.connect_phone();
    assert_eq!(harness.send_request(phone, make_admit(1, |_| {})), [Refusal(RejectionCode::Banned)]);
}

/// Pitfall test (roots): A lagging relay asks for a retry and bans nobody.
#[test]
fn lagging_target_or_another_relay_bans_nobody() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    harness.forward_request(member, RequestKind::Publish);
    harness.refuse_stream(harness.get_relay_id(2), RejectionCode::BadProof);
    harness.refuse_stream(harness.get_target(), RejectionCode::UnknownRoot);
    assert_eq!(harness.send_request(member, KEEPALIVE), [Refusal(RejectionCode::UnknownRoot), Keepalive]);
}

#[test]
fn slashing_closes_the_connection_and_refuses_the_next() {
    let mut harness = Harness::new();
    let secret = IdentitySecret::generate(&mut ChaCha12Rng::seed_from_u64(1));
    let scope = harness.network.network.id.derive_admission_scope(harness.get_relay_id(0), HOUR);
    let nullifier = secret.compute_nullifier(&scope.external_nullifier, 1);
    let admit = make_admit(0, |admit| admit.nullifier = nullifier.as_bytes().to_vec().into());
    let (member, phone) = (harness.connect_phone(), harness.connect_phone());
    assert_eq!(harness.send_request(member, admit.clone()), [Admitted]);

    harness.install_checkpoint(2, &[secret]);
    harness.run_for(Duration::from_secs(1));
    assert_eq!(harness.take_outputs(member), [Closed]);
    assert_eq!(harness.send_request(phone, admit), [Refusal(RejectionCode::Slashed)]);
}

#[test]
fn slashing_closes_a_wakeup_and_refuses_a_prepared_proof() {
    let mut harness = Harness::new();
    let secret = IdentitySecret::generate(&mut ChaCha12Rng::seed_from_u64(1));
    let [current, prepared] = [HOUR, HOUR + 2].map(|hour| {
        let scope = harness.network.network.id.derive_admission_scope(harness.get_relay_id(0), hour);
        let nullifier = secret.compute_nullifier(&scope.external_nullifier, 0).as_bytes().to_vec().into();
        make_admit(0, |admit| (admit.hour, admit.nullifier, admit.is_wakeup) = (hour, nullifier, true))
    });
    let wakeup = harness.connect_phone();
    assert_eq!(harness.send_request(wakeup, current), [Admitted]);
    harness.install_checkpoint(2, &[secret]);
    harness.run_for(Duration::from_secs(1));
    assert_eq!(harness.take_outputs(wakeup), [Closed]);
    (0..24).for_each(|_| harness.run_for(Duration::from_secs(300)));
    let wakeup = harness.connect_phone();
    assert_eq!(harness.send_request(wakeup, prepared), [Refusal(RejectionCode::Slashed)]);
}

#[test]
fn unauthenticated_connection_is_limited_in_frames_and_time() {
    let mut harness = Harness::new();
    let (busy_phone, idle_phone, member) =
        (harness.connect_phone(), harness.connect_phone(), harness.connect_member(1));
    for _ in 0..MAX_UNAUTHENTICATED_FRAMES {
        assert_eq!(harness.send_request(busy_phone, KEEPALIVE), [Keepalive]);
    }
    assert_eq!(harness.send_request(busy_phone, KEEPALIVE), [Refusal(RejectionCode::QuotaExceeded), Closed]);
    harness.run_for(Duration::from_secs(32));
    assert_eq!((harness.take_outputs(idle_phone), harness.take_outputs(member)), (vec![Closed], vec![]));
}

#[test]
fn member_connection_ends_in_the_hour_after_its_admission() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    while harness.send_request(member, KEEPALIVE) == [Keepalive] {
        assert!(harness.get_relay().get_time().hour() <= HOUR + 1);
        harness.run_for(Duration::from_secs(600));
    }
    assert!(harness.get_relay().get_time() >= Timestamp::from_hour(HOUR + 1) + Duration::from_secs(1800));
}
