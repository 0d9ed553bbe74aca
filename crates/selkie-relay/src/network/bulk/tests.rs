//! One relay's queues on a link with a bottleneck, in ticks of 10 ms.

use selkie_protocol::CapacitySection;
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
    // The short frame is so much younger that it does not pass the others.
    (0..).zip(frames).for_each(|(id, frame)| sender.queue_frame(Duration::from_secs(5 * id), peer, id, frame));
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
        bulk.queue_read(
            Duration::ZERO,
            stream_id / 1500,
            peers[0],
            wire::StreamOpen { stream_id, ..Default::default() },
        );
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

#[test]
fn small_shard_passes_the_large_ones_that_are_neither_started_nor_old() {
    let (mut bulk, peers) = create_bulk();
    bulk.queue_frame(Duration::ZERO, peers[0], 0, create_frame(0, SHARD_BYTES));
    bulk.take_outputs(Duration::ZERO);
    for (stream_id, time_s, byte_count) in [(1, 0, SHARD_BYTES), (2, 4, SHARD_BYTES), (3, 5, 13_000)] {
        bulk.queue_frame(Duration::from_secs(time_s), peers[0], stream_id, create_frame(stream_id, byte_count));
    }
    let frames = &bulk.queues[&Destination::Peer(peers[0])].frames;
    assert_eq!(Vec::from_iter(frames.iter().map(|frame| frame.id)), [0, 1, 3, 2]);
}

#[test]
fn reads_of_one_part_pass_those_of_long_downloads_in_three_turns_of_four() {
    let (mut bulk, peers) = create_bulk();
    let queue_reads = |bulk: &mut Bulk, connection, count| {
        let open = wire::StreamOpen { stream_id: connection, ..Default::default() };
        (0..count).for_each(|_| bulk.queue_read(Duration::ZERO, connection, peers[0], open.clone()));
    };
    let take_reads = |bulk: &mut Bulk, times_s: std::ops::Range<u64>| {
        Vec::from_iter(times_s.map(|time_s| bulk.reads.take_read(Duration::from_secs(time_s)).unwrap().1.stream_id))
    };
    (0..8).for_each(|connection| queue_reads(&mut bulk, connection, 30));
    take_reads(&mut bulk, 0..80);
    queue_reads(&mut bulk, 8, 5);
    let stream_ids = take_reads(&mut bulk, 80..86);
    assert_eq!(stream_ids.iter().filter(|&&stream_id| stream_id == 8).count(), 5, "{stream_ids:?}");
}

#[test]
fn late_peers_are_no_congestion_once_another_acknowledges_promptly() {
    let (mut bulk, peers) = create_bulk();
    let mut acknowledge = |index: u32, delay| {
        let (peer, send_time) = (peers[index as usize], index * 20 * TICK);
        bulk.queue_frame(send_time, peer, 0, create_frame(0, 1000));
        bulk.take_outputs(send_time);
        bulk.handle_acknowledgement(send_time + ROUND_TRIP + delay, peer, 1, ROUND_TRIP);
        bulk.is_congested(send_time + ROUND_TRIP + delay)
    };
    let states = [(0, 5), (1, 5), (2, 5), (3, 2), (4, 1)].map(|(index, ticks)| acknowledge(index, ticks * TICK));
    assert_eq!(states, [false, false, true, true, false]);
}

#[test]
fn requests_count_as_waiting_only_while_their_link_works() {
    let (mut bulk, peers) = create_bulk();
    bulk.queue_frame(Duration::ZERO, peers[0], 1, create_frame(1, SHARD_BYTES));
    bulk.take_outputs(Duration::ZERO);
    bulk.queue_read(Duration::ZERO, 0, peers[1], wire::StreamOpen { stream_id: 2, ..Default::default() });
    assert_eq!(bulk.list_waiting_requests(TICK), [(peers[0], 1), (peers[1], 2)].into());
    assert_eq!(bulk.list_waiting_requests(STALL_DURATION), [(peers[1], 2)].into());
}

#[test]
fn only_a_small_relay_refuses_and_sheds_the_reads_that_uploads_hold_up() {
    for (bandwidth_kbit_s, is_small) in [(8000, true), (100_000, false)] {
        let capacity = wire::Capacity { bandwidth_kbit_s, ..wire::Capacity::DEFAULT };
        let test =
            TestNetwork::with_edit(9, |file| file.relays[0].capacity = Some(CapacitySection::from_wire(capacity)));
        let ids = Vec::from_iter(test.list_relay_ids());
        let mut bulk = Bulk::new(ids[0], test.network.genesis.clone());
        assert_eq!(bulk.check_read(Duration::ZERO, 1), Ok(()));
        bulk.queue_read(Duration::ZERO, 1, ids[1], wire::StreamOpen { stream_id: 7, ..Default::default() });
        bulk.record_upload(Duration::ZERO, 2 * capacity.compute_byte_rate() as usize);
        assert!(bulk.list_starved_reads(100 * TICK).is_empty());
        assert_eq!(bulk.check_read(110 * TICK, 2).is_err(), is_small);
        assert_eq!(bulk.list_starved_reads(110 * TICK), Vec::from_iter(is_small.then_some((ids[1], 7))));
    }
}
