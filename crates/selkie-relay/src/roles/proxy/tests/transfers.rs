//! Connections for attachments, and what their shards may cost.

use selkie_protocol::MAX_OPEN_SHARD_REQUESTS;

use super::Output::{Admitted, Closed, Keepalive, Refusal, Reply};
use super::*;

const SHARD_BYTES: usize = 105_000;

fn connect_transfer(harness: &mut Harness) -> ConnectionId {
    let id = harness.connect_phone();
    assert_eq!(harness.send_request(id, make_admit(1, |admit| admit.is_transfer = true)), [Admitted]);
    id
}

fn upload_shard(harness: &mut Harness, id: ConnectionId, byte_count: usize) -> Vec<Output> {
    let (relay_id, kind, sealed) = (harness.get_target().0, RequestKind::ShardWrite.into(), vec![0; byte_count].into());
    harness
        .send_request(id, client_frame::Body::Forward(wire::Forward { relay_id, kind, sealed, ..Default::default() }))
}

#[test]
fn transfer_connection_needs_no_second_proof_and_leaves_the_regular_one_open() {
    let mut harness = Harness::new();
    let (member, transfer) = (harness.connect_member(1), connect_transfer(&mut harness));
    assert_eq!(harness.get_relay().get_counters().verified_proofs, 1);
    assert_eq!(harness.forward_request(transfer, RequestKind::Publish), []);
    assert_eq!(harness.forward_request(transfer, RequestKind::Subscribe), [Refusal(RejectionCode::Malformed)]);
    let ticket = wire::Ticket { epoch: 1, placeholder_hash: vec![1; 16].into(), signal_hash: vec![1; 16].into() };
    assert_eq!(harness.send_request(transfer, client_frame::Body::Ticket(ticket)), [Closed]);
    assert_eq!(harness.send_request(member, client_frame::Body::Keepalive(wire::Keepalive {})), [Keepalive]);
    let stranger = harness.connect_phone();
    assert_eq!(harness.forward_request(stranger, RequestKind::ShardRead), [Refusal(RejectionCode::NotAdmitted)]);
}

#[test]
fn uploads_to_a_store_that_takes_nothing_are_bounded_and_hold_up_no_message() {
    let mut harness = Harness::new();
    let transfers = [0; 2].map(|_| connect_transfer(&mut harness));
    (0..MAX_OPEN_SHARD_REQUESTS).for_each(|_| assert_eq!(upload_shard(&mut harness, transfers[0], 500_000), []));
    assert_eq!(upload_shard(&mut harness, transfers[0], 500_000), [Refusal(RejectionCode::QuotaExceeded)]);
    let mut results = (0..MAX_OPEN_SHARD_REQUESTS).map(|_| upload_shard(&mut harness, transfers[1], 500_000));
    assert_eq!(results.position(|outputs| outputs == [Refusal(RejectionCode::Overloaded)]), Some(19));
    assert_eq!(harness.forward_request(transfers[1], RequestKind::Publish), []);
    assert_eq!(Vec::from_iter(harness.opened_streams.iter().map(|open| open.kind())), [RequestKind::Publish]);
    harness.disconnect_phone(transfers[0]);
    assert_eq!(upload_shard(&mut harness, transfers[1], 500_000), []);
}

#[test]
fn shards_reach_a_phone_at_80_percent_of_the_bandwidth() {
    let mut harness = Harness::new();
    let (transfer, mut outputs) = (connect_transfer(&mut harness), Vec::new());
    for _ in 0..MAX_OPEN_SHARD_REQUESTS {
        outputs.extend(harness.forward_request(transfer, RequestKind::ShardRead));
    }
    assert_eq!(harness.opened_streams.len(), 2, "further reads wait for the downlink");
    harness.run_for(Duration::from_millis(300));
    for _ in 0..MAX_OPEN_SHARD_REQUESTS {
        let reply = wire::SealedReply { ciphertext: vec![0; SHARD_BYTES].into(), is_last: true, is_deferrable: false };
        harness.answer_stream(harness.get_target(), stream_reply::Body::Reply(reply));
        harness.opened_streams.pop();
    }
    let counts = [0, 100, 300].map(|duration_ms| {
        harness.run_for(Duration::from_millis(duration_ms));
        outputs.extend(harness.take_outputs(transfer));
        outputs.iter().filter(|output| matches!(output, Reply(_))).count() / SHARD_BYTES.div_ceil(16 << 10)
    });
    assert_eq!(counts, [0, 9, MAX_OPEN_SHARD_REQUESTS]);
}
