//! Failure detectors on links of one tick's latency.

use std::collections::BTreeSet;

use rand::SeedableRng;

use super::*;

const TICK_INTERVAL: Duration = Duration::from_millis(25);
const SECOND: Duration = Duration::from_secs(1);
const ROUND_TRIP: Duration = TICK_INTERVAL.saturating_mul(2);
/// How long a ping waits for its pong, rounded up to a tick.
const PING_TIMEOUT: Duration = ROUND_TRIP.saturating_mul(2).saturating_add(PONG_SLACK).saturating_add(TICK_INTERVAL);

#[derive(Default)]
struct Network {
    /// By relay id.
    relays: Vec<Peers>,
    uptime: Duration,
    frames: Vec<(u32, u32, Body)>,
    /// Frames between these relays and the others are lost.
    isolated_ids: BTreeSet<u32>,
    /// The first relay sends the second a request at every tick.
    traffic: Option<(u32, u32)>,
    ping_count: usize,
}

impl Network {
    fn start(relay_count: u32) -> Self {
        let create_relay = |id| {
            let mut peers = Peers::new(RelayId(id), ChaCha12Rng::seed_from_u64(id.into()));
            peers.own_heartbeat.is_clock_checked = true;
            (0..relay_count)
                .filter(|&other| other != id)
                .for_each(|other| peers.handle_link_up(RelayId(other), SECOND));
            peers
        };
        let mut network =
            Self { relays: (0..relay_count).map(create_relay).collect(), uptime: SECOND, ..Self::default() };
        network.run_for(2 * SECOND);
        network
    }

    fn run_tick(&mut self) {
        self.uptime += TICK_INTERVAL;
        for peers in self.relays.iter_mut().filter(|peers| peers.poll_timeout() <= self.uptime) {
            peers.handle_timeout(self.uptime, &[], |_| false);
        }
        for (from, to, body) in std::mem::take(&mut self.frames) {
            if self.isolated_ids.contains(&from) == self.isolated_ids.contains(&to) {
                let answer = self.deliver_frame(RelayId(from), to, body);
                self.frames.extend(answer.map(|body| (to, from, body)));
            }
        }
        if let Some((from, to)) = self.traffic {
            let request = Body::StreamOpen(Default::default());
            self.relays[from as usize].record_send(RelayId(to), &request, self.uptime);
            self.frames.push((from, to, request));
        }
        for (id, peers) in (0..).zip(&mut self.relays) {
            for (peer, sequence) in peers.take_due_pings() {
                self.ping_count += 1;
                self.frames.push((id, peer.0, Body::Ping(wire::Heartbeat { sequence, ..peers.own_heartbeat.clone() })));
            }
            self.frames.extend(peers.take_due_reports().into_iter().map(|(peer, body)| (id, peer.0, body)));
        }
    }

    fn deliver_frame(&mut self, from: RelayId, to: u32, body: Body) -> Option<Body> {
        let (peers, time_ms) = (&mut self.relays[to as usize], self.uptime.as_millis() as u64);
        peers.record_frame(from, self.uptime);
        match body {
            Body::Ping(ping) => {
                peers.handle_ping(from, ping.clone());
                return Some(Body::Pong(wire::Heartbeat {
                    sequence: ping.sequence,
                    time_ms,
                    ..peers.own_heartbeat.clone()
                }));
            }
            Body::StreamOpen(_) => return Some(Body::StreamReply(Default::default())),
            Body::Pong(pong) => peers.handle_pong(from, pong, self.uptime),
            Body::FailureReport(report) => peers.handle_report(from, &report, self.uptime),
            _ => {}
        }
        None
    }

    /// Returns the pings per relay and second.
    fn run_for(&mut self, duration: Duration) -> f64 {
        let (end_time, first_count) = (self.uptime + duration, self.ping_count);
        while self.uptime < end_time {
            self.run_tick();
        }
        (self.ping_count - first_count) as f64 / self.relays.len() as f64 / duration.as_secs_f64()
    }

    /// Whether every relay takes exactly those on its own side for reachable.
    fn is_partition_detected(&self) -> bool {
        let is_isolated = |id| self.isolated_ids.contains(&id);
        (0..).zip(&self.relays).all(|(id, peers)| {
            (0..self.relays.len() as u32)
                .all(|other| peers.is_reachable(RelayId(other)) == (is_isolated(id) == is_isolated(other)))
        })
    }
}

#[test]
fn pings_per_relay_do_not_grow_with_the_roster() {
    let [small_rate, large_rate] = [50, 150].map(|relay_count| Network::start(relay_count).run_for(15 * SECOND));
    assert!(large_rate < 1.1 * small_rate && large_rate < 17.0, "{small_rate} and {large_rate} pings per second");
}

#[test]
fn no_tick_of_an_idle_relay_visits_or_pings_more_than_a_few_peers() {
    let mut network = Network::start(150);
    for _ in 0..800 {
        assert!(network.run_for(TICK_INTERVAL) * TICK_INTERVAL.as_secs_f64() < 5.0);
        assert!(network.relays.iter().all(|peers| peers.linked.list_pending().count() < 8));
    }
}

#[test]
fn answered_requests_cause_no_pings() {
    let [idle_rate, busy_rate] = [None, Some((0, 10))].map(|traffic| {
        let mut network = Network { traffic, ..Network::start(20) };
        network.run_for(SECOND);
        network.run_for(10 * SECOND)
    });
    assert_eq!(busy_rate, idle_rate);
}

#[test]
fn peer_that_owes_an_answer_is_detected_without_a_report() {
    for tick_count in (1..160).step_by(7) {
        let mut network = Network { traffic: Some((0, 10)), ..Network::start(20) };
        network.run_for(SECOND + TICK_INTERVAL * tick_count);
        network.isolated_ids.insert(10);
        network.run_for(NEIGHBOR_INTERVAL + PING_TIMEOUT);
        assert!(!network.relays[0].is_reachable(RelayId(10)), "{tick_count}");
    }
}

#[test]
fn delay_that_stalls_explain_makes_no_link_slow() {
    for (mean_wait_ms, delay_ms, expected) in [(0, 200, true), (20, 200, false), (20, 500, true), (5000, 1000, true)] {
        let mut network = Network::start(3);
        let peers = &mut network.relays[0];
        peers.own_heartbeat.mean_wait_ms = mean_wait_ms;
        for relay_id in [1, 2].map(RelayId) {
            peers.record_frame(relay_id, network.uptime);
            peers.record_delayed_frame(relay_id, Duration::from_millis(delay_ms), network.uptime);
        }
        assert_eq!(peers.are_links_slow(), expected, "mean_wait_ms = {mean_wait_ms}, delay_ms = {delay_ms}");
    }
}

/// Delays a frame on each link of a relay by `delay_ms`, and returns whether its links count as slow.
fn delay_frames(network: &mut Network, delay_ms: u64) -> bool {
    for relay_id in [1, 2].map(RelayId) {
        network.relays[0].record_frame(relay_id, network.uptime);
        network.relays[0].record_delayed_frame(relay_id, Duration::from_millis(delay_ms), network.uptime);
    }
    network.relays[0].are_links_slow()
}

#[test]
fn fast_uplink_is_slow_only_during_long_delays() {
    for (byte_count, delay_ms, expected) in
        [(900_000, 300, [true; 2]), (1 << 20, 300, [false; 2]), (1 << 20, 700, [true, false])]
    {
        let mut network = Network::start(3);
        network.relays[0].record_large_bytes(network.uptime, byte_count);
        let is_slow = delay_frames(&mut network, delay_ms);
        network.run_for(SLOW_PONG_MEMORY + 2 * SECOND);
        assert_eq!([is_slow, network.relays[0].are_links_slow()], expected, "{byte_count} bytes, {delay_ms} ms");
    }
}

#[test]
fn links_stop_being_slow_once_the_uplink_has_proved_fast() {
    let mut network = Network::start(3);
    assert!(delay_frames(&mut network, 300));
    network.relays[0].record_large_bytes(network.uptime, 1 << 20);
    network.run_for(SLOW_PONG_MEMORY + 2 * SECOND);
    assert!(!delay_frames(&mut network, 300));
}

#[test]
fn own_link_is_full_once_most_pongs_are_late_twice_in_a_row() {
    for (late_count, delays_ms, expected) in [(5, [150, 150], true), (4, [150, 150], false), (8, [0, 3000], false)] {
        let mut network = Network::start(9);
        let (peers, mut uptime) = (&mut network.relays[0], network.uptime);
        for (delay_ms, id) in delays_ms.into_iter().flat_map(|delay_ms| (1..=late_count).map(move |id| (delay_ms, id)))
        {
            peers.start_ping(RelayId(id), uptime);
            let (_, sequence) = peers.take_due_pings().pop().unwrap();
            uptime += ROUND_TRIP + Duration::from_millis(delay_ms);
            peers.handle_pong(RelayId(id), wire::Heartbeat { sequence, ..Default::default() }, uptime);
        }
        assert_eq!(peers.is_own_link_full(), expected, "{late_count} peers, delays_ms = {delays_ms:?}");
    }
}

#[test]
fn saturated_validator_counts_as_more_distant() {
    let mut network = Network::start(4);
    for (relay, load_percent) in [(1, 90), (2, 120), (3, u32::MAX)] {
        network.relays[relay].own_heartbeat.load_percent = load_percent;
    }
    network.run_for(SECOND);
    let peers = &network.relays[0];
    let added_ms =
        [1, 2, 3].map(RelayId).map(|id| (peers.get_validator_distance(id) - peers.get_distance(id)).as_millis());
    assert_eq!(added_ms, [0, 120, 240]);
}

#[test]
fn large_frames_for_failed_peers_do_not_delay_their_detection() {
    let mut network = Network { traffic: Some((0, 10)), ..Network::start(20) };
    network.isolated_ids.extend(10..20);
    network.run_for(SECOND / 4);
    for relay_id in (10..20).map(RelayId) {
        network.relays[0].record_delayed_frame(relay_id, SECOND, network.uptime);
    }
    network.run_for(NEIGHBOR_INTERVAL + PING_TIMEOUT);
    assert!(!network.relays[0].is_reachable(RelayId(10)) && !network.relays[0].are_links_slow());
}

#[test]
fn idle_relays_detect_a_silent_relay_or_a_partition_on_both_sides() {
    let sides = [vec![7], Vec::from_iter(20..30), Vec::from_iter(0..50), Vec::from_iter((0..100).step_by(3))];
    for (side, max_delay) in sides.into_iter().zip([3 * SECOND / 2, 3 * SECOND, 3 * SECOND, 3 * SECOND]) {
        let mut network = Network::start(100);
        network.isolated_ids.extend(&side);
        network.run_for(max_delay);
        assert!(network.is_partition_detected(), "{side:?}");
    }
}

#[test]
fn only_a_relay_without_any_peer_counts_as_isolated() {
    for (side, expected_ids) in [(vec![7], vec![7]), (vec![7, 30], vec![]), (Vec::from_iter(0..20), vec![])] {
        let (mut network, mut isolated_ids) = (Network::start(40), BTreeSet::new());
        network.isolated_ids.extend(&side);
        let end_time = network.uptime + MONITOR_INTERVAL + PING_TIMEOUT + ISOLATION_PONG_DELAY;
        while network.uptime < end_time {
            network.run_tick();
            isolated_ids.extend((0..40).filter(|&id| network.relays[id].is_isolated()));
        }
        assert_eq!(Vec::from_iter(isolated_ids), expected_ids);
        network.relays[7].record_frame(RelayId(8), network.uptime);
        assert!(!network.relays[7].is_isolated());
    }
}

#[test]
fn reports_of_two_relays_about_two_peers_cause_one_round_of_pings() {
    let mut network = Network::start(100);
    let is_round_started = [(1, 50), (1, 51), (2, 51), (3, 52), (4, 53)].map(|(reporter, relay_id)| {
        let report = wire::FailureReport { relay_ids: vec![relay_id], liar_id: None };
        network.relays[0].handle_report(RelayId(reporter), &report, network.uptime);
        network.run_tick();
        let pings = network.frames.iter().filter(|frame| matches!(frame, (0, _, Body::Ping(_))));
        let ping_count = pings.count();
        network.run_for(2 * ROUND_TRIP);
        ping_count > 90
    });
    assert_eq!(is_round_started, [false, false, false, true, false]);
}

#[test]
fn state_change_reaches_every_peer_at_once() {
    let mut network = Network::start(100);
    network.relays[0].own_heartbeat.is_voting = true;
    network.run_for(NEIGHBOR_INTERVAL + ROUND_TRIP);
    assert!(network.relays.iter().all(|peers| peers.get_heartbeat(RelayId(0)).unwrap().is_voting));
}

#[test]
fn lagging_relay_renews_every_height() {
    let mut network = Network::start(100);
    network.relays[1..].iter_mut().for_each(|peers| peers.own_heartbeat.chain_height = 10);
    network.run_for(REFRESH_INTERVAL);
    assert_eq!([9, 10].map(|height| network.relays[0].list_above(height).count()), [99, 0]);
}

#[test]
fn false_reports_cost_few_pings_and_no_reachability() {
    let mut network = Network::start(20);
    let idle_count = network.run_for(20 * SECOND) * 20.0 * 20.0;
    let (first_count, report) =
        (network.ping_count, wire::FailureReport { relay_ids: (0..20).collect(), liar_id: None });
    for _ in 0..800 {
        network.relays[0].handle_report(RelayId(1), &report, network.uptime);
        network.run_tick();
        assert!(network.is_partition_detected());
    }
    assert!(((network.ping_count - first_count) as f64) < idle_count + 150.0);
}

#[test]
fn pong_that_guesses_its_sequence_is_ignored() {
    let mut peers = Peers::new(RelayId(0), ChaCha12Rng::seed_from_u64(0));
    peers.handle_link_up(RelayId(1), SECOND);
    for sequence in 0..1000 {
        peers.handle_pong(RelayId(1), wire::Heartbeat { sequence, ..Default::default() }, SECOND);
    }
    assert!(!peers.is_reachable(RelayId(1)));
}
