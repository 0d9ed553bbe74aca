use super::Output::{Closed, Keepalive, Refusal, Reply, View};
use super::*;
use crate::roles::shared::forwarding::get_request_limits;

#[test]
fn replies_return_to_their_request_until_the_last() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    harness.forward_request(member, RequestKind::Subscribe);
    for is_last in [false, true, false] {
        harness.reply_to_stream(is_last, true);
    }
    assert_eq!(harness.take_outputs(member), [Reply(harness.next_id), Reply(harness.next_id)]);
}

#[test]
fn target_sees_the_sealed_bytes_under_a_fresh_stream_id() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    for _ in 0..50 {
        harness.handle_event(make_frame_event(member, 7, harness.make_forward(RequestKind::Publish, 0)));
        harness.reply_to_stream(true, false);
    }
    let high_bits: BTreeSet<_> = harness.opened_streams.iter().map(|open| open.stream_id >> 32).collect();
    assert_eq!(high_bits.len(), 50);
    let expected =
        wire::StreamOpen { kind: RequestKind::Publish.into(), sealed: "sealed".into(), ..Default::default() };
    assert!(harness.opened_streams.iter().all(|open| wire::StreamOpen { stream_id: 0, ..open.clone() } == expected));
}

#[test]
fn lost_or_silent_target_ends_its_streams_and_refuses_new_ones() {
    for is_link_lost in [true, false] {
        let mut harness = Harness::new();
        let (member, target) = (harness.connect_member(1), harness.get_target());
        harness.forward_request(member, RequestKind::Subscribe);
        if is_link_lost {
            harness.handle_event(Event::LinkDown(target));
        } else {
            harness.silent_peers.insert(target);
            harness.run_for(Duration::from_secs(1));
        }
        assert_eq!(harness.take_outputs(member), [Refusal(RejectionCode::Unreachable)]);
        assert_eq!(harness.forward_request(member, RequestKind::Publish), [Refusal(RejectionCode::Unreachable)]);
        let get_view = client_frame::Body::GetView(wire::GetView::default());
        assert_eq!(
            harness.send_request(member, get_view),
            [View { has_directory: true, unreachable_relays: vec![target.0] }]
        );
    }
}

#[test]
fn target_cannot_refuse_in_the_name_of_the_proxy() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    for code in [RejectionCode::Slashed, RejectionCode::Banned, RejectionCode::QuotaExceeded] {
        harness.forward_request(member, RequestKind::Publish);
        harness.refuse_stream(harness.get_target(), code);
        assert_eq!(harness.take_outputs(member), [Refusal(RejectionCode::Unreachable)]);
    }
}

#[test]
fn endless_replies_end_their_stream_and_leave_the_member_its_byte_quota() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    harness.forward_request(member, RequestKind::Read);
    let reply = wire::SealedReply { ciphertext: vec![0; 800_000].into(), ..Default::default() };
    for _ in 0..200 {
        harness.answer_stream(harness.get_target(), stream_reply::Body::Reply(reply.clone()));
    }
    assert_eq!(harness.take_outputs(member), [Reply(harness.next_id), Refusal(RejectionCode::Unreachable)]);
    assert_eq!(harness.forward_request(member, RequestKind::Read), []);
}

#[test]
fn view_omits_the_directory_that_the_phone_holds() {
    let mut harness = Harness::new();
    let phone = harness.connect_phone();
    let directory_hash = harness.network.directory.hash().to_vec().into();
    let get_view = client_frame::Body::GetView(wire::GetView { directory_hash });
    assert_eq!(harness.send_request(phone, get_view), [View { has_directory: false, unreachable_relays: vec![] }]);
}

#[test]
fn unanswered_stream_times_out() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    harness.forward_request(member, RequestKind::Publish);
    harness.run_for(get_request_limits(RequestKind::Publish).timeout + Duration::from_secs(2));
    assert_eq!(harness.take_outputs(member), [Refusal(RejectionCode::Timeout)]);
}

#[test]
fn held_subscription_is_released_on_time_and_wakes_the_phone_only_for_a_delivery() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    let release_time = harness.get_relay().get_time() + Duration::from_secs(60);
    harness.send_request(member, harness.make_forward(RequestKind::Subscribe, release_time.0));
    let request_id = harness.next_id;
    harness.run_for(Duration::from_secs(59));
    assert!(harness.opened_streams.is_empty());
    harness.run_for(Duration::from_secs(2));

    harness.reply_to_stream(false, true);
    assert_eq!(harness.take_outputs(member), []);
    harness.reply_to_stream(false, false);
    assert_eq!(harness.take_outputs(member), [Reply(request_id), Reply(request_id)]);
    harness.reply_to_stream(true, true);
    let keepalive = client_frame::Body::Keepalive(wire::Keepalive {});
    assert_eq!(harness.send_request(member, keepalive), [Reply(request_id), Keepalive]);
}

#[test]
fn disconnect_cancels_open_subscriptions_and_drops_held_ones() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    let release_time = harness.get_relay().get_time() + Duration::from_secs(1);
    harness.forward_request(member, RequestKind::Subscribe);
    harness.send_request(member, harness.make_forward(RequestKind::Subscribe, release_time.0));
    harness.disconnect_phone(member);
    harness.run_for(Duration::from_secs(2));
    let opened_ids: Vec<_> = harness.opened_streams.iter().map(|open| open.stream_id).collect();
    assert_eq!((opened_ids.len(), opened_ids), (1, harness.cancelled_streams));
}

#[test]
fn bad_release_time_and_reused_request_id_are_refused() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    let far_future = harness.make_forward(RequestKind::Subscribe, u64::MAX);
    assert_eq!(harness.send_request(member, far_future), [Refusal(RejectionCode::Malformed)]);
    harness.forward_request(member, RequestKind::Read);
    harness.handle_event(make_frame_event(member, harness.next_id, harness.make_forward(RequestKind::Read, 0)));
    assert_eq!(harness.take_outputs(member), [Closed]);
}

#[test]
fn open_requests_are_limited_by_kind() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    for _ in 0..get_request_limits(RequestKind::Read).max_open {
        assert_eq!(harness.forward_request(member, RequestKind::Read), []);
    }
    assert_eq!(harness.forward_request(member, RequestKind::Read), [Refusal(RejectionCode::QuotaExceeded)]);
    assert_eq!(harness.forward_request(member, RequestKind::Publish), []);
}

#[test]
fn quota_survives_a_reconnect_and_spares_other_members() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    while harness.forward_request(member, RequestKind::Publish).is_empty() {
        harness.reply_to_stream(true, false);
        harness.take_outputs(member);
    }
    assert_eq!(harness.opened_streams.len(), 200);
    let (reconnected, other_member) = (harness.connect_member(1), harness.connect_member(2));
    assert_eq!(harness.forward_request(reconnected, RequestKind::Publish), [Refusal(RejectionCode::QuotaExceeded)]);
    assert_eq!(harness.forward_request(other_member, RequestKind::Publish), []);
    harness.run_for(Duration::from_secs(1));
    assert_eq!(harness.forward_request(reconnected, RequestKind::Publish), []);
}

#[test]
fn first_message_for_a_confirmed_liar_is_refused_and_the_next_passes() {
    let mut harness = Harness::new();
    let (member, liar_id) = (harness.connect_member(1), Some(harness.get_target().0));
    for (reporter, expected) in [(2, vec![]), (3, vec![Refusal(RejectionCode::Unreachable)]), (4, vec![])] {
        let report = wire::FailureReport { relay_ids: Vec::new(), liar_id };
        harness.receive_peer_frame(harness.get_relay_id(reporter), peer_frame::Body::FailureReport(report));
        assert_eq!(harness.forward_request(member, RequestKind::Publish), expected);
    }
    assert_eq!(harness.opened_streams.len(), 2);
}

/// Opens a subscription, and answers it with `reply_count` of the largest messages.
fn replay_large_messages(harness: &mut Harness, member: ConnectionId, reply_count: usize) -> Vec<Output> {
    let mut outputs = harness.forward_request(member, RequestKind::Subscribe);
    let reply = wire::SealedReply { ciphertext: vec![0; 66_000].into(), ..Default::default() };
    for _ in 0..reply_count {
        harness.answer_stream(harness.get_target(), stream_reply::Body::Reply(reply.clone()));
    }
    outputs.extend(harness.take_outputs(member));
    outputs
}

#[test]
fn repeated_subscriptions_use_up_a_quota_and_a_busy_one_does_not() {
    let mut harness = Harness::new();
    let (repeater, reader) = (harness.connect_member(1), harness.connect_member(2));
    let outputs = Vec::from_iter((0..60).flat_map(|_| replay_large_messages(&mut harness, repeater, 20)));
    let reply_count = outputs.iter().filter(|output| matches!(output, Reply(_))).count();
    assert!((500..520).contains(&reply_count), "reply_count is {reply_count}");
    assert_eq!(outputs.last(), Some(&Refusal(RejectionCode::QuotaExceeded)));
    assert_eq!((harness.opened_streams.len(), harness.cancelled_streams.len()), (26, 1));

    for _ in 0..3 {
        let outputs = replay_large_messages(&mut harness, reader, 1000);
        assert_eq!(outputs.iter().filter(|output| matches!(output, Reply(_))).count(), 1000);
    }
    harness.run_for(Duration::from_secs(5));
    assert_eq!(replay_large_messages(&mut harness, repeater, 20).len(), 20);
}

#[test]
fn only_further_long_reads_of_a_member_have_low_priority() {
    let mut harness = Harness::new();
    let [member, other] = [1, 2].map(|member| harness.connect_member(member));
    let reads = [(member, 5000, false), (member, 5000, true), (member, 100, false), (other, 5000, false)];
    for (request_id, (connection, sealed_bytes, expected)) in (100..).zip(reads) {
        let (relay_id, kind) = (harness.get_target().0, RequestKind::Read.into());
        let forward = wire::Forward { relay_id, kind, sealed: vec![0; sealed_bytes].into(), ..Default::default() };
        harness.handle_event(make_frame_event(connection, request_id, client_frame::Body::Forward(forward)));
        harness.run_for(Duration::from_millis(20));
        assert_eq!(harness.take_outputs(connection), []);
        assert_eq!(
            harness.opened_streams.pop().map(|open| open.is_low_priority),
            Some(expected),
            "request {request_id}"
        );
    }
}

#[test]
fn excess_of_a_member_for_one_coordinator_is_forwarded_as_hedges() {
    // Ten cells have 30 coordinators, so a request costs 3.75 of the burst of 200.
    let mut harness = Harness::with_relay_count(80);
    let [flooder, other_member] = [1, 2].map(|index| harness.connect_member(index));
    let mut count_normal_requests = |member, target_index| {
        harness.target_index = target_index;
        harness.opened_streams.clear();
        for _ in 0..60 {
            assert_eq!(harness.forward_request(member, RequestKind::Publish), []);
            harness.reply_to_stream(true, false);
            harness.take_outputs(member);
        }
        harness.opened_streams.iter().filter(|open| !open.is_low_priority).count()
    };
    let requests = [(flooder, 1), (flooder, 1), (flooder, 2), (other_member, 1)];
    assert_eq!(requests.map(|(member, target_index)| count_normal_requests(member, target_index)), [53, 0, 53, 53]);
}
