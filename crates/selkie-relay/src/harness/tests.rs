//! The harness's own timing, as seen by a scripted peer that pings one relay.

use selkie_protocol::wire::{self, peer_frame::Body};
use selkie_storage::{MemoryDisk, Storage};

use super::*;
use crate::Services;
use crate::common::read_pacer::IDLE_READ_SLOT;

const RELAY: usize = 0;
const PEER: usize = 1;
const MILLISECOND: Duration = Duration::from_millis(1);
/// The relay's start is over by then.
const START_TIME: Duration = Duration::from_millis(100);

struct Pinger {
    harness: Harness<()>,
    work_time: Duration,
    is_stalled: bool,
    flush_count: usize,
    /// The sequence number of each pong, and its arrival time since [`START_TIME`].
    pongs: Vec<(u64, Duration)>,
}

impl Pinger {
    fn start() -> Self {
        let test = TestNetwork::new(5);
        let mut harness = Harness::new(test.list_relay_ids(), Timestamp(0));
        let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap();
        let services = Services { storage, verifier: Box::new(FirstByteVerifier(0)) };
        harness.start_relay(create_setup(&test, RELAY, 0), services).unwrap();
        harness.link_relays(RELAY, PEER);
        harness.set_timer_resolution(Duration::from_secs(10));
        let mut pinger =
            Self { harness, work_time: Duration::ZERO, is_stalled: false, flush_count: 0, pongs: Vec::new() };
        pinger.advance_time(START_TIME);
        pinger
    }

    /// Sends a ping in each of `count` milliseconds, and waits for a second.
    fn send_pings(&mut self, count: u64) {
        for sequence in 0..count {
            let body = Some(Body::Ping(wire::Heartbeat { sequence, ..Default::default() }));
            self.harness.send_frame(PEER, RELAY, wire::PeerFrame { body });
            self.advance_time(MILLISECOND);
        }
        self.advance_time(Duration::from_millis(1000 - count));
    }
}

impl Model for Pinger {
    type Timer = ();

    fn get_harness(&mut self) -> &mut Harness<()> {
        &mut self.harness
    }

    fn is_stalled(&self, _: Route) -> bool {
        self.is_stalled
    }

    fn receive_packet(&mut self, _: Route, packet: Packet) {
        if let Packet::Peer(wire::PeerFrame { body: Some(Body::Pong(heartbeat)) }) = packet {
            self.pongs.push((heartbeat.sequence, self.harness.now() - START_TIME));
        }
    }

    fn start_work(&mut self, work: Work<'_>) {
        self.flush_count += usize::from(matches!(work, Work::Flush));
    }

    fn finish_work(&mut self, _: usize) -> Duration {
        self.work_time
    }
}

#[test]
fn frames_that_follow_a_wake_up_share_the_next_one() {
    let mut pinger = Pinger::start();
    pinger.send_pings(4);
    assert_eq!(
        pinger.pongs,
        [(0, 0), (1, 1), (2, 2), (3, 2)].map(|(sequence, slot)| (sequence, slot * IDLE_READ_SLOT))
    );
}

#[test]
fn idle_relay_wakes_only_for_its_deadlines() {
    let mut pinger = Pinger::start();
    pinger.harness.set_timer_resolution(TIMER_RESOLUTION);
    pinger.advance_time(Duration::from_secs(10));
    assert!((10..80).contains(&pinger.flush_count), "{} flushes in 10 s", pinger.flush_count);
}

#[test]
fn cpu_time_delays_outgoing_packets_and_the_next_burst() {
    let mut pinger = Pinger::start();
    pinger.work_time = 10 * MILLISECOND;
    pinger.send_pings(3);
    assert_eq!(pinger.pongs, [(0, 20 * MILLISECOND), (1, 50 * MILLISECOND), (2, 50 * MILLISECOND)]);
}

#[test]
fn pause_and_stall_delay_frames_without_loss() {
    for is_paused in [true, false] {
        let mut pinger = Pinger::start();
        pinger.harness.set_paused(RELAY, is_paused);
        pinger.is_stalled = !is_paused;
        pinger.send_pings(2);
        pinger.harness.set_paused(RELAY, false);
        pinger.is_stalled = false;
        pinger.resume_connections();
        pinger.advance_time(TIMER_RESOLUTION);
        assert!(matches!(pinger.pongs[..], [(0, time), (1, _)] if time >= 1000 * MILLISECOND), "{:?}", pinger.pongs);
    }
}

#[test]
fn reset_drops_stalled_frames() {
    let mut pinger = Pinger::start();
    pinger.is_stalled = true;
    pinger.send_pings(2);
    pinger.reset_stalled_connections(1000 * MILLISECOND);
    pinger.is_stalled = false;
    pinger.resume_connections();
    pinger.send_pings(1);
    assert_eq!((pinger.pongs.len(), pinger.harness.list_connections().count()), (0, 0));
}
