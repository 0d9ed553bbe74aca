use super::Output::{Closed, Refusal, Reply};
use super::*;

/// `path` has the indices of the second hop and the coordinator.
fn publish_message(harness: &mut Harness, member: ConnectionId, path: [usize; 2]) -> Vec<Output> {
    let [second_hop_id, relay_id] = path.map(|index| harness.get_relay_id(index).0);
    let (kind, second_hop_id) = (RequestKind::Publish.into(), Some(second_hop_id));
    let forward = wire::Forward { relay_id, second_hop_id, kind, ..Default::default() };
    harness.send_request(member, client_frame::Body::Forward(forward))
}

/// Sends a message on each of `paths`, has all reported as invalid, and returns whether that has banned `member`.
fn report_bad_proofs(harness: &mut Harness, member: ConnectionId, paths: &[[usize; 2]]) -> bool {
    paths.iter().for_each(|&path| assert_eq!(publish_message(harness, member, path), []));
    for path in paths.iter().rev() {
        harness.refuse_stream(harness.get_relay_id(path[0]), RejectionCode::BadProof);
        harness.opened_streams.pop();
    }
    harness.take_outputs(member).contains(&Closed)
}

#[test]
fn proxy_that_is_the_second_hop_sends_what_any_second_hop_would() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    for second_hop in [1, PROXY] {
        publish_message(&mut harness, member, [second_hop, 2]);
    }
    assert_eq!(harness.opened_streams[0].next_relay_id, Some(harness.get_relay_id(2).0));
    harness
        .receive_peer_frame(harness.get_relay_id(3), peer_frame::Body::StreamOpen(harness.opened_streams[0].clone()));
    let [own, forwarded] =
        [1, 2].map(|index| wire::StreamOpen { stream_id: 0, ..harness.opened_streams[index].clone() });
    assert!(own == forwarded);
}

#[test]
fn read_names_its_second_hop_as_a_message_does_and_needs_no_confirmation() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    let [second_hop_id, relay_id] = [1, 2].map(|index| harness.get_relay_id(index).0);
    let (kind, second_hop_id) = (RequestKind::Read.into(), Some(second_hop_id));
    let forward = wire::Forward { relay_id, second_hop_id, kind, ..Default::default() };
    assert_eq!(harness.send_request(member, client_frame::Body::Forward(forward)), []);
    assert_eq!(harness.opened_streams[0].next_relay_id, Some(relay_id));
    harness.run_for(Duration::from_secs(1));
    harness.reply_to_stream(true, false);
    assert_eq!(harness.take_outputs(member), [Reply(harness.next_id)]);
}

#[test]
fn ban_takes_three_disjoint_paths() {
    let (lying_coordinator, lying_hop) = ([[1, 4], [2, 4], [3, 4]], [[1, 2], [1, 3], [1, PROXY]]);
    for (paths, expected) in [(lying_coordinator, false), (lying_hop, false), ([[1, 2], [3, 4], [5, 6]], true)] {
        let mut harness = Harness::with_relay_count(7);
        let member = harness.connect_member(1);
        assert_eq!(report_bad_proofs(&mut harness, member, &paths), expected, "{paths:?}");
    }
}

#[test]
fn relays_of_a_reporting_path_get_no_further_message_in_either_role() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    report_bad_proofs(&mut harness, member, &[[1, 2]]);
    for path in [[1, 3], [3, 1], [2, 3], [3, 2], [PROXY, 1]] {
        assert_eq!(publish_message(&mut harness, member, path), [Refusal(RejectionCode::Unreachable)]);
    }
    assert_eq!(publish_message(&mut harness, member, [3, 4]), []);
}

#[test]
fn unconfirmed_messages_are_refused_early_and_within_a_budget() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    publish_message(&mut harness, member, [1, 2]);
    let confirmation = wire::StreamReply { stream_id: harness.opened_streams[0].stream_id, ..Default::default() };
    harness.receive_peer_frame(harness.get_target(), peer_frame::Body::StreamReply(confirmation));
    harness.run_for(Duration::from_secs(1));
    harness.reply_to_stream(true, false);
    assert_eq!(harness.take_outputs(member), [Reply(harness.next_id)]);

    (0..60).for_each(|_| assert_eq!(publish_message(&mut harness, member, [1, 2]), []));
    harness.run_for(Duration::from_millis(100));
    assert_eq!(harness.take_outputs(member), [const { Refusal(RejectionCode::Unreachable) }; 32]);
}
