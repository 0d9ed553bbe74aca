//! One relay's queues on a link with a bottleneck, in ticks of 10 ms.

use selkie_protocol::testing::TestNetwork;

use super::*;

const TICK: Duration = Duration::from_millis(10);
const ROUND_TRIP: Duration = Duration::from_millis(80);
const SHARD_BYTES: usize = 105_000;
/// The default bandwidth, 100 Mbit/s.
const DECLARED_BYTES_PER_SECOND: f64 = 12_500_000.0;

fn create_bulk() -> (Bulk, Vec<RelayId>) {
    let test = TestNetwork::new(9);
    let ids = Vec::from_iter(test.list_relay_ids());
    (Bulk::new(ids[0], test.network.genesis.clone()), ids[1..].to_vec())
}

fn create_frame(stream_id: u64, byte_count: usize) -> Body {
    Body::StreamOpen(wire::StreamOpen { stream_id, sealed: vec![7; byte_count].into(), ..Default::default() })
}

/// Keeps the queues to eight peers full for 10 s, beside other frames that take `other_share` of the bandwidth. Returns the
/// share that the shards get, and their longest wait after the first 3 s at a bottleneck with `real_share` of it.
fn run_flood(other_share: f64, real_share: f64) -> (f64, Duration) {
    let ((mut bulk, peers), mut acknowledgements) = (create_bulk(), VecDeque::<(Duration, _, _)>::new());
    let other_frame =
        Bytes::from(vec![0; (other_share * DECLARED_BYTES_PER_SECOND * TICK.as_secs_f64() / 1.0625) as usize]);
    let (mut sent_bytes, mut idle_time, mut max_delay) = (0.0, Duration::ZERO, Duration::ZERO);
    for uptime in (0..1000).map(|index| index * TICK) {
        while let Some((_, peer, sequence)) = acknowledgements.pop_front_if(|&mut (time, ..)| time <= uptime) {
            bulk.handle_acknowledgement(uptime, peer, sequence, ROUND_TRIP);
        }
        for &peer in &peers {
            if bulk.check_room(Destination::Peer(peer)).is_ok() {
                bulk.queue_frame(uptime, peer, 0, create_frame(0, SHARD_BYTES));
            }
        }
        bulk.record_frame(uptime, &other_frame);
        for output in bulk.take_outputs(uptime).0 {
            let Output::Fragment(peer, fragment) = output else { panic!("no reply was queued") };
            bulk.record_frame(uptime, &fragment);
            let link_bytes = estimate_link_bytes(fragment.data.len());
            sent_bytes += link_bytes;
            idle_time =
                idle_time.max(uptime) + Duration::from_secs_f64(link_bytes / (real_share * DECLARED_BYTES_PER_SECOND));
            max_delay = max_delay.max((idle_time - uptime) * u32::from(uptime.as_secs() >= 3));
            acknowledgements.push_back((idle_time + ROUND_TRIP, peer, fragment.sequence));
        }
    }
    (sent_bytes / (10.0 * DECLARED_BYTES_PER_SECOND), max_delay)
}

#[test]
fn shards_get_what_other_frames_leave_of_80_percent() {
    for (other_share, expected_share) in [(0.0, 0.8), (0.5, 0.3), (0.9, 0.0)] {
        let (share, _) = run_flood(other_share, 1.0);
        assert!((expected_share - 0.04..expected_share + 0.01).contains(&share), "{share} beside {other_share}");
    }
}

#[test]
fn link_that_is_slower_than_declared_keeps_a_short_queue() {
    let (share, max_delay) = run_flood(0.0, 0.1);
    assert!(share > 0.08 && max_delay < Duration::from_millis(70), "share {share}, max_delay {max_delay:?}");
}

#[test]
fn peer_that_acknowledges_nothing_holds_half_of_the_memory_for_a_minute() {
    let (mut bulk, peers) = create_bulk();
    while bulk.check_room(Destination::Peer(peers[0])).is_ok() {
        bulk.queue_frame(Duration::ZERO, peers[0], 0, create_frame(0, SHARD_BYTES));
    }
    let sent_count: usize = (0..100).map(|index| bulk.take_outputs(index * TICK).0.len()).sum();
    assert!(sent_count == 7 && bulk.queued_bytes < MAX_QUEUED_BYTES / 2 + SHARD_BYTES);
    assert_eq!([Destination::Peer(peers[1]), Destination::Phone(1)].map(|it| bulk.check_room(it)), [Ok(()), Ok(())]);
    bulk.handle_timeout(MAX_QUEUE_DELAY, &bulk.directory.clone(), OwnLimits::default());
    assert_eq!(bulk.queued_bytes, 0);
}

#[test]
fn frame_after_a_cancelled_one_arrives_whole_and_only_streams_are_carried() {
    let ((mut sender, peers), (mut receiver, _)) = (create_bulk(), create_bulk());
    let (peer, mut results) = (peers[0], Vec::new());
    let frames = [create_frame(0, SHARD_BYTES), create_frame(1, SHARD_BYTES), Body::BulkFragment(Default::default())];
    (0..).zip(frames).for_each(|(id, frame)| sender.queue_frame(Duration::ZERO, peer, id, frame));
    for uptime in (0..20).map(|index| index * TICK) {
        for output in sender.take_outputs(uptime).0 {
            let Output::Fragment(_, fragment) = output else { panic!("no reply was queued") };
            results.extend(receiver.handle_fragment(uptime, peer, &fragment).map_err(|it| it.code).transpose());
            sender.handle_acknowledgement(uptime, peer, fragment.sequence, ROUND_TRIP);
        }
        sender.cancel_frames(Destination::Peer(peer), 0);
    }
    assert!(results == [Ok(create_frame(1, SHARD_BYTES)), Err(RejectionCode::Malformed)]);
}

/// Two connections keep reads queued for 10 s, beside uploads that take `upload_share` of the bandwidth. Returns the share that
/// each one's replies take.
fn run_reads(upload_share: f64) -> [f64; 2] {
    let ((mut bulk, peers), mut shares) = (create_bulk(), [0.0; 2]);
    (0..20).for_each(|_| bulk.reads.record_reply(SHARD_BYTES));
    for stream_id in 0..2000 {
        bulk.queue_read(stream_id / 1500, peers[0], wire::StreamOpen { stream_id, ..Default::default() });
    }
    bulk.cancel_frames(Destination::Peer(peers[0]), 1);
    for uptime in (0..1000).map(|index| index * TICK) {
        bulk.record_upload(uptime, (upload_share * DECLARED_BYTES_PER_SECOND * TICK.as_secs_f64()) as usize);
        for output in bulk.take_outputs(uptime).0 {
            let Output::Read(_, wire::StreamOpen { stream_id, .. }) = output else { panic!("only reads were queued") };
            assert_ne!(stream_id, 1);
            shares[stream_id as usize / 1500] += SHARD_BYTES as f64 / (10.0 * DECLARED_BYTES_PER_SECOND);
        }
    }
    shares
}

#[test]
fn reads_share_what_uploads_leave_of_60_percent() {
    for (upload_share, expected_share) in [(0.0, 0.3), (0.4, 0.1), (0.7, 0.0)] {
        let shares = run_reads(upload_share);
        assert!(shares.iter().all(|share| (share - expected_share).abs() < 0.01), "{shares:?} beside {upload_share}");
    }
}

#[test]
fn reply_to_a_phone_leaves_in_pieces() {
    let ((mut bulk, _), mut pieces) = (create_bulk(), Vec::new());
    let ciphertext = Vec::from_iter((0..SHARD_BYTES).map(|index| (index % 251) as u8));
    bulk.queue_reply(Duration::ZERO, 1, 2, &ciphertext);
    for output in (0..3).flat_map(|index| bulk.take_outputs(index * TICK).0) {
        let Output::Reply(1, 2, piece) = output else { panic!("only a reply was queued") };
        pieces.push(piece);
    }
    assert_eq!(Vec::from_iter(pieces.iter().map(|piece| piece.is_last)), [&[false; 6][..], &[true]].concat());
    assert!(pieces.iter().flat_map(|piece| &piece.ciphertext).eq(&ciphertext));
}
