//! Two ends of flow control, joined by a link with a fixed rate.

use std::collections::VecDeque;

use prost::Message;

use super::*;

const PEER: RelayId = RelayId(1);
const ROUND_TRIP: Duration = Duration::from_millis(100);
const FRAME_BYTES: usize = 64 << 10;

fn create_frame(stream_id: u64, byte_count: usize) -> Body {
    let sealed = (0..byte_count).map(|index| (index % 251) as u8).collect();
    Body::StreamOpen(wire::StreamOpen { stream_id, sealed, ..Default::default() })
}

struct Path {
    sender: Flow,
    receiver: Flow,
    uptime: Duration,
    bytes_per_ms: u32,
    idle_time: Duration,
    max_queue_delay: Duration,
    /// With the time at which the acknowledgement would be back.
    frames: VecDeque<(Duration, Body)>,
    received: Vec<Body>,
    fragment_count: usize,
}

impl Path {
    fn new(mbit_per_s: u32) -> Self {
        let (uptime, idle_time, max_queue_delay, frames, received, fragment_count) = Default::default();
        let (sender, receiver, bytes_per_ms) = (Flow::new(), Flow::new(), 125 * mbit_per_s);
        Self { sender, receiver, uptime, bytes_per_ms, idle_time, max_queue_delay, frames, received, fragment_count }
    }

    fn queue_frame(&mut self, stream_id: u64, byte_count: usize) -> Option<Body> {
        self.sender.queue_frame(self.uptime, PEER, Subject::Stream(stream_id), create_frame(stream_id, byte_count))
    }

    /// Sends what may leave, and delivers one frame. Returns false if there is none.
    fn run_step(&mut self) -> bool {
        for (_, body) in self.sender.take_frames(self.uptime, false).into_iter().filter(|(peer, _)| *peer == PEER) {
            let duration = Duration::from_millis(body.encoded_len() as u64) / self.bytes_per_ms;
            self.idle_time = self.idle_time.max(self.uptime) + duration;
            self.max_queue_delay = self.max_queue_delay.max(self.idle_time - self.uptime);
            self.frames.push_back((self.idle_time + ROUND_TRIP, body));
        }
        let Some((time, body)) = self.frames.pop_front() else { return false };
        self.uptime = time;
        if let Body::Fragment(fragment) = body {
            let acknowledgement =
                wire::Acknowledgement { sequence: fragment.sequence, uptime_ms: time.as_millis() as u64 };
            self.sender.handle_acknowledgement(time, PEER, acknowledgement, ROUND_TRIP);
            self.received.extend(self.receiver.handle_fragment(PEER, &fragment).unwrap());
            self.fragment_count += 1;
        } else {
            self.received.push(body);
        }
        true
    }

    /// Returns how long `frame_count` frames take to arrive intact and in order.
    fn transfer_frames(&mut self, frame_count: u64, byte_count: usize) -> Duration {
        let start_time = self.uptime;
        assert!((0..frame_count).all(|stream_id| self.queue_frame(stream_id, byte_count).is_none()));
        while self.run_step() {}
        assert!(self.received.drain(..).eq((0..frame_count).map(|stream_id| create_frame(stream_id, byte_count))));
        self.uptime - start_time
    }
}

#[test]
fn transfer_fills_the_link_and_keeps_its_queue_short() {
    for mbit_per_s in [1, 3, 10] {
        let mut path = Path::new(mbit_per_s);
        // The link needs 10.5 s.
        let duration = path.transfer_frames(20 * u64::from(mbit_per_s), FRAME_BYTES);
        assert!(duration < Duration::from_secs(12), "{duration:?} at {mbit_per_s} Mbit/s");
        assert!(path.max_queue_delay < Duration::from_millis(400), "{:?} at {mbit_per_s} Mbit/s", path.max_queue_delay);
    }
}

#[test]
fn fast_link_sends_whole_frames_at_once_and_mostly_without_acknowledgements() {
    let mut path = Path::new(100);
    path.transfer_frames(10, FRAME_BYTES);
    path.fragment_count = 0;
    for _ in 0..200 {
        assert!(path.transfer_frames(1, FRAME_BYTES / 4) < ROUND_TRIP + Duration::from_millis(2));
    }
    assert!(path.fragment_count < 60, "fragment_count = {}", path.fragment_count);
}

#[test]
fn window_follows_a_link_that_becomes_slow_and_fast_again() {
    let mut path = Path::new(100);
    let fast_duration = path.transfer_frames(40, FRAME_BYTES);
    path.bytes_per_ms /= 100;
    path.transfer_frames(10, FRAME_BYTES);
    path.max_queue_delay = Duration::ZERO;
    path.transfer_frames(10, FRAME_BYTES);
    assert!(path.max_queue_delay < Duration::from_millis(400), "max_queue_delay = {:?}", path.max_queue_delay);
    path.bytes_per_ms *= 100;
    assert!(path.transfer_frames(40, FRAME_BYTES) < fast_duration + 2 * ROUND_TRIP);
}

#[test]
fn stall_leaves_the_window_as_it_was() {
    let mut path = Path::new(100);
    path.transfer_frames(10, FRAME_BYTES);
    let expected_duration = path.transfer_frames(1, FRAME_BYTES);
    path.idle_time += Duration::from_secs(5);
    assert!(path.queue_frame(0, FRAME_BYTES).is_none() && path.run_step());
    path.sender.record_stall(PEER);
    while path.run_step() {}
    path.received.clear();
    assert_eq!(path.transfer_frames(1, FRAME_BYTES), expected_duration);
}

#[test]
fn small_frame_waits_only_behind_its_own_subject() {
    let mut path = Path::new(1);
    assert!(path.queue_frame(1, FRAME_BYTES).is_none() && path.queue_frame(1, 10).is_none());
    assert!(path.queue_frame(2, 10).is_some());
    while path.run_step() {}
    assert!(path.received == [create_frame(1, FRAME_BYTES), create_frame(1, 10)]);
}

#[test]
fn cancellation_drops_the_rest_of_a_started_frame() {
    let mut path = Path::new(1);
    assert!([1, 1, 2].into_iter().all(|stream_id| path.queue_frame(stream_id, FRAME_BYTES).is_none()));
    path.run_step();
    path.sender.cancel_frames(PEER, Subject::Stream(1));
    while path.run_step() {}
    assert!(path.received == [create_frame(2, FRAME_BYTES)] && path.uptime < Duration::from_secs(1));
}

#[test]
fn peer_that_acknowledges_nothing_blocks_no_other_and_holds_bounded_memory() {
    let (mut path, frame) = (Path::new(1), create_frame(0, FRAME_BYTES));
    for _ in 0..2 * MAX_QUEUED_BYTES / FRAME_BYTES {
        assert!(path.sender.queue_frame(path.uptime, RelayId(2), Subject::Stream(0), frame.clone()).is_none());
    }
    assert!(path.transfer_frames(20, FRAME_BYTES) < Duration::from_secs(12));
    assert!(path.sender.count_queued_bytes() <= MAX_QUEUED_BYTES);
}

#[test]
fn oversized_undecodable_and_nested_frames_are_refused() {
    let nested = wire::PeerFrame { body: Some(Body::Fragment(Default::default())) }.encode_to_vec();
    for (data, is_last) in [(vec![0; (1 << 20) + 1], false), (vec![0xff; 9], true), (nested, true)] {
        let fragment = wire::Fragment { sequence: 1, data: data.into(), is_first: true, is_last };
        assert!(Flow::new().handle_fragment(PEER, &fragment).is_err());
    }
}

#[test]
fn endless_notices_postpone_a_fetch_for_a_bounded_time() {
    let (mut notices, subject) = (Notices::default(), Subject::Response(1));
    let announced_times = (0..200).map(Duration::from_secs).filter(|&uptime| {
        notices.record_received(uptime, PEER, &[subject]);
        notices.is_announced(uptime, subject)
    });
    assert_eq!(announced_times.count() as u64, MAX_TRANSFER_TIME.as_secs());
}
