//! How long messages take while relays fail. `--nocapture` prints each second's p99, and `FAILOVER_SEED` draws other faults.

mod bottlenecks;
mod network;
mod reservations;
mod slow_links;

use rand::seq::index::sample;
use selkie_client::ClientCore;
use selkie_harness::{Model, Node};
use selkie_protocol::Timestamp;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_sim::relay::{Liar, TamperSettings};
use selkie_sim::world::find_region;

use crate::bottlenecks::Bottlenecks;
use crate::network::{Misbehavior, Network, SECOND};

const RELAY_COUNT: usize = 80;
const PHONE_COUNT: usize = 400;
/// Messages per second.
const RATE: u32 = 100;
const MAX_P99_MS: u128 = 1500;

fn get_seed() -> u64 {
    std::env::var("FAILOVER_SEED").map_or(1, |seed| seed.parse().unwrap())
}

fn start_network() -> Network {
    Network::start(RELAY_COUNT, PHONE_COUNT, get_seed())
}

fn compute_p99(latencies: &[u128]) -> u128 {
    *latencies.to_vec().select_nth_unstable(latencies.len() * 99 / 100).1
}

fn find_slowest(seconds: &[Vec<u128>]) -> u128 {
    seconds.concat().into_iter().max().inspect(|latency| println!("slowest: {latency} ms")).unwrap()
}

fn draw_tenth(network: &mut Network) -> Vec<usize> {
    let relay_count = network.test.relay_keys.len();
    sample(&mut network.rng, relay_count, relay_count / 10).into_vec()
}

/// Calls `inject_fault` after the first of `duration_s` seconds of traffic, and returns each second's latencies.
fn run_fault(network: &mut Network, duration_s: u32, inject_fault: impl FnOnce(&mut Network)) -> Vec<Vec<u128>> {
    network.start_traffic(0..PHONE_COUNT, RATE, duration_s);
    network.advance_time(SECOND);
    inject_fault(network);
    network.advance_time(SECOND * (duration_s + 8));
    let seconds = network.take_latencies();
    let p99s = Vec::from_iter(seconds.iter().map(|latencies| compute_p99(latencies)));
    println!("{}: {p99s:?}, {} overall", std::thread::current().name().unwrap(), compute_p99(&seconds.concat()));
    seconds
}

fn check_worst_second(network: &mut Network, inject_fault: impl FnOnce(&mut Network)) {
    assert!(run_fault(network, 5, inject_fault).iter().all(|latencies| compute_p99(latencies) <= MAX_P99_MS));
}

/// Isolates a tenth of the relays, and lets a quarter of the phones reconnect 2 s later.
fn isolate_tenth(network: &mut Network) {
    network.isolated_relays = draw_tenth(network).into_iter().collect();
    network.advance_time(2 * SECOND);
    (0..PHONE_COUNT / 4).for_each(|phone| network.update_phone(phone, ClientCore::handle_network_change));
}

/// Returns a coordinator, which is also its cell's attester and a frequent entry store.
fn find_busiest_relay(network: &Network) -> usize {
    let relay_id = network.test.roster().list_cells().next().unwrap().ids().next().unwrap();
    network.harness.find_relay(relay_id).unwrap()
}

fn pause_tenth(network: &mut Network) {
    draw_tenth(network).into_iter().for_each(|relay| network.harness.set_paused(relay, true));
}

#[test]
fn tenth_of_the_relays_pause() {
    check_worst_second(&mut start_network(), pause_tenth);
}

#[test]
fn message_just_after_a_pause_meets_the_latency_goal() {
    check_worst_second(&mut Network::start(RELAY_COUNT, PHONE_COUNT, 27), pause_tenth);
}

/// These are all the proxies of some phones, so nobody alerts those.
#[test]
#[should_panic(expected = "known issue: a message")]
fn known_issue_pause_of_all_proxies_of_a_phone_exceeds_the_latency_goal() {
    let seconds = run_fault(&mut start_network(), 5, |network| {
        let region = find_region("oceania").unwrap();
        for relay in (0..RELAY_COUNT).filter(|&relay| network.regions[relay] == region) {
            network.harness.set_paused(relay, true);
        }
    });
    let p99 = seconds.iter().map(|latencies| compute_p99(latencies)).max().unwrap();
    assert!(p99 <= 5000, "p99 = {p99} exceeds the probe interval and one failover");
    assert!(p99 <= MAX_P99_MS, "known issue: a message takes {p99} ms");
}

#[test]
fn tenth_of_the_relays_are_isolated_while_phones_arrive() {
    let mut network = start_network();
    check_worst_second(&mut network, isolate_tenth);
    let is_unready = |&relay: &usize| !network.harness.get_relay(relay).unwrap().is_ready();
    assert!((0..RELAY_COUNT).filter(is_unready).eq(network.isolated_relays.iter().copied()));
}

/// Returns the worst second's p99 while a tenth of the relays are isolated.
fn measure_isolation(seed: u64) -> u128 {
    let seconds = run_fault(&mut Network::start(RELAY_COUNT, PHONE_COUNT, seed), 5, isolate_tenth);
    seconds.iter().map(|latencies| compute_p99(latencies)).max().unwrap()
}

/// With this seed, four isolated relays share a cell.
#[test]
fn messages_leave_a_cell_that_has_lost_its_quorum() {
    assert!(measure_isolation(6) <= MAX_P99_MS);
}

#[test]
fn isolation_seed_that_once_failed_passes() {
    assert!(measure_isolation(37) <= MAX_P99_MS);
}

#[test]
fn message_just_after_an_isolation_meets_the_latency_goal() {
    assert!(measure_isolation(10) <= MAX_P99_MS);
}

#[test]
fn reconnecting_phones_leave_relays_that_reach_only_each_other() {
    for (relay_count, minority_count) in [(9, 2), (9, 3), (20, 6)] {
        let mut network = Network::start(relay_count, 40, get_seed());
        let mut relays = Vec::from_iter(0..relay_count);
        relays.sort_by_key(|&relay| network.regions[relay]);
        network.minority_relays = relays[..minority_count].iter().copied().collect();
        network.advance_time(10 * SECOND);
        for _ in 0..4 {
            (0..40).for_each(|phone| network.update_phone(phone, ClientCore::handle_network_change));
            network.advance_time(SECOND);
        }
        // With 6 of 20, some groups have no quorum on either side until their messages move to the next epoch.
        let max_delay = if relay_count == 9 { 15 * SECOND } else { 300 * SECOND };
        network.start_traffic(0..40, 40, 1);
        network.advance_time(max_delay);
        find_slowest(&network.take_latencies());
    }
}

#[test]
fn subscriptions_leave_relays_that_reach_only_each_other() {
    for is_idle in [false, true] {
        for (relay_count, minority_count) in [(9, 2), (9, 3), (24, 3)] {
            let mut network = Network::start(relay_count, 40, get_seed());
            network.advance_time(if is_idle { 362 } else { 2 } * SECOND);
            let mut relays = Vec::from_iter(0..relay_count);
            relays.sort_by_key(|&relay| network.regions[relay]);
            network.minority_relays = relays[..minority_count].iter().copied().collect();
            network.advance_time(2 * SECOND);
            println!("is_idle = {is_idle}, {minority_count} of {relay_count} relays");
            network.start_traffic(36..40, 40, 1);
            network.advance_time(10 * SECOND);
            find_slowest(&network.take_latencies());
        }
    }
}

/// Returns the p99 of all messages while a tenth of the relays crash.
fn measure_crash(seed: u64) -> u128 {
    let seconds = run_fault(&mut Network::start(RELAY_COUNT, PHONE_COUNT, seed), 5, |network| {
        draw_tenth(network).into_iter().for_each(|relay| drop(network.harness.stop_relay(relay)));
    });
    compute_p99(&seconds.concat())
}

#[test]
fn tenth_of_the_relays_crash() {
    assert!(measure_crash(get_seed()) <= 600);
}

#[test]
fn crash_seed_that_once_failed_passes() {
    assert!(measure_crash(22) <= 600);
}

/// One miss among the seeds is enough, because each moves a little with any change of timing.
#[test]
#[should_panic(expected = "known issue: the p99")]
fn known_issue_crash_of_a_tenth_raises_the_p99_above_600_ms() {
    let p99 = [3, 4, 14, 24].map(measure_crash).into_iter().max().unwrap();
    assert!(p99 <= 700, "p99 = {p99}");
    assert!(p99 <= 600, "known issue: the p99 is {p99} ms");
}

#[test]
fn hub_region_crashes() {
    check_worst_second(&mut start_network(), |network| {
        let region = find_region("eu-west").unwrap();
        for relay in (0..RELAY_COUNT).filter(|&relay| network.regions[relay] == region) {
            network.harness.stop_relay(relay);
        }
    });
}

#[test]
fn every_relay_restarts() {
    let mut network = start_network();
    network.connection_count = 0;
    let seconds = run_fault(&mut network, 8, |network| {
        (0..RELAY_COUNT).for_each(|relay| drop(network.harness.stop_relay(relay)));
        network.advance_time(SECOND);
        for relay in 0..RELAY_COUNT {
            network.advance_time(SECOND / RELAY_COUNT as u32);
            network.start_relay(relay);
        }
    });
    println!("{} connections", network.connection_count);
    assert!(find_slowest(&seconds) <= 8000 && network.connection_count <= 7 * PHONE_COUNT);
}

/// Returns the p99 before and while the busiest relay lies.
fn measure_liar(seed: u64) -> [u128; 2] {
    let mut network = Network::start(RELAY_COUNT, PHONE_COUNT, seed);
    let healthy_p99 = compute_p99(&run_fault(&mut network, 5, |_| {}).concat());
    assert_eq!(network.hedge_count, 0);
    let (relay, tampering) = (find_busiest_relay(&network), TamperSettings { seed: 0, excluded_codes: &[] });
    let liar = Liar::new(network.test.network.clone(), network.test.relay_keys[relay].clone().into(), tampering);
    network.misbehaviors.insert(relay, Misbehavior::Lie(liar));
    [healthy_p99, compute_p99(&run_fault(&mut network, 15, |_| {}).concat())]
}

#[test]
fn busiest_relay_lies() {
    let [healthy_p99, p99] = measure_liar(get_seed());
    assert!(10 * p99 <= 12 * healthy_p99, "p99 = {p99}, healthy_p99 = {healthy_p99}");
}

#[test]
fn liar_seed_that_once_failed_passes() {
    let [healthy_p99, p99] = measure_liar(11);
    assert!(10 * p99 <= 12 * healthy_p99, "p99 = {p99}, healthy_p99 = {healthy_p99}");
}

#[test]
fn busiest_relay_withholds() {
    let is_withheld =
        |body: &Body| matches!(body, Body::Validation(_) | Body::Write(_) | Body::WriteResult(_) | Body::Fanout(_));
    let seconds = run_fault(&mut start_network(), 5, |network| {
        network.misbehaviors.insert(find_busiest_relay(network), Misbehavior::Withhold(is_withheld));
    });
    assert!(find_slowest(&seconds) <= 2000);
}

/// Returns how many frames a withholding relay has dropped at first, and how many in a later period of the same length.
fn count_withheld(relay: usize, is_withheld: fn(&Body) -> bool) -> [usize; 2] {
    let mut network = Network::start(16, 80, 1);
    network.misbehaviors.insert(relay, Misbehavior::Withhold(is_withheld));
    network.start_traffic(0..80, 80, 16);
    [(); 2].map(|()| {
        network.advance_time(8 * SECOND);
        std::mem::take(&mut network.withheld_count)
    })
}

#[test]
fn late_voter_attester_or_entry_store_is_no_longer_chosen() {
    fn get_validation(body: &Body) -> Option<&Validation> {
        if let Body::Validation(message) = body { message.body.as_ref() } else { None }
    }
    let filters: [fn(&Body) -> bool; 3] = [
        |body| matches!(get_validation(body), Some(Validation::Vote(_))),
        // Voters do not wait for an attester that is always silent.
        |body| matches!(get_validation(body), Some(Validation::Attestation(attestation)) if attestation.digests[0] % 8 == 0),
        |body| matches!(body, Body::WriteResult(_)),
    ];
    // A coordinator is too rarely an entry store for its lateness to be noticed within the first period.
    let mut network = Network::start(16, 80, 1);
    network.start_traffic(0..80, 80, 3);
    network.advance_time(3 * SECOND);
    let entry_store = (0..16).max_by_key(|&relay| network.write_result_counts[relay]).unwrap();
    let relays = [find_busiest_relay(&network), find_busiest_relay(&network), entry_store];
    let counts = [0, 1, 2].map(|index| count_withheld(relays[index], filters[index]));
    println!("withheld frames: {counts:?}");
    assert!(counts.iter().all(|&[early_count, late_count]| 3 * late_count < early_count), "{counts:?}");
}

#[test]
fn proxies_and_fanouts_of_idle_phones_pause() {
    let mut network = Network::start(20, 40, 1);
    network.advance_time(400 * SECOND);
    (0..2).for_each(|relay| network.harness.set_paused(relay, true));
    network.start_traffic(0..2, 20, 2);
    network.advance_time(12 * SECOND);
    assert!(find_slowest(&network.take_latencies()) <= 10_000);
}

#[test]
fn idle_phones_get_missed_messages_within_ten_seconds_of_a_heal() {
    let mut network = Network::start(9, 4, get_seed());
    network.cut_off_nodes = (0..3).flat_map(|index| [Node::Relay(index), Node::Phone(index)]).collect();
    network.advance_time(30 * SECOND);
    network.start_traffic(3..4, 1, 2);
    network.advance_time(700 * SECOND);
    assert_eq!(network.count_deliveries(), 2);
    network.reset_stalled_connections(Default::default());
    network.cut_off_nodes.clear();
    (0..3).for_each(|inside| (3..9).for_each(|outside| network.harness.link_relays(inside, outside)));
    network.advance_time(10 * SECOND);
    assert_eq!(network.count_deliveries(), 8);
}

fn get_limits_at(network: &mut Network, time: Timestamp) -> [u16; 4] {
    network.advance_time(time.duration_since(network.harness.get_time()));
    [0, 1, 2, 3].map(|phone| network.update_phone(phone, |core, now| core.get_quota(now).unwrap().limit))
}

/// Stops the registry once the phones are idle. Returns the start of the next epoch.
fn start_registry_outage(network: &mut Network) -> Timestamp {
    network.advance_time(370 * SECOND);
    network.is_registry_down = true;
    network.harness.get_time().epoch().end_time()
}

#[test]
fn quota_of_idle_phones_follows_each_outage_of_the_registry() {
    let mut network = Network::start(9, 4, get_seed());
    let check_limit_at = |network: &mut Network, time: Timestamp, expected_limit| {
        assert_eq!(get_limits_at(network, time), [expected_limit; 4], "at {time:?}");
    };
    for _ in 0..6 {
        let start_time = start_registry_outage(&mut network);
        check_limit_at(&mut network, start_time - SECOND, 20);
        (2..=100).for_each(|second| check_limit_at(&mut network, start_time + second * SECOND, 10));
        network.is_registry_down = false;
        check_limit_at(&mut network, start_time + 110 * SECOND, 20);
    }
}

#[test]
fn backlog_uses_the_spare_capacity_beside_new_messages() {
    let mut network = Network::start(9, PHONE_COUNT, 1);
    // The network then carries about 240 messages per second.
    network.packet_duration = SECOND * 6 / 10_000;
    for (rate, duration_s) in [(40, 4), (1000, 3), (40, 6), (40, 6)] {
        network.busy_durations.fill(Default::default());
        network.start_traffic(0..PHONE_COUNT, rate, duration_s);
        network.advance_time(SECOND * (duration_s - 1));
    }
    let utilization = network.busy_durations.iter().max().unwrap().div_duration_f64(6 * SECOND);
    network.advance_time(10 * SECOND);
    let seconds = network.take_latencies();
    let [healthy_p99, draining_p99] = [&seconds[..3], &seconds[13..]].map(|seconds| compute_p99(&seconds.concat()));
    println!("utilization {utilization:.2}, p99 {draining_p99} ms against {healthy_p99} ms");
    assert!(utilization >= 0.85 && draining_p99 <= healthy_p99 * 3 / 2);
}

#[test]
fn saturated_links_cause_no_storm_of_subscriptions() {
    let mut network = Network::start(24, PHONE_COUNT, 1);
    (network.bottlenecks, network.subscription_count) = (Bottlenecks::limit_uplinks(100), 0);
    network.start_traffic(0..PHONE_COUNT, 300, 20);
    network.advance_time(20 * SECOND);
    println!("{} subscriptions and {} deliveries overall", network.subscription_count, network.count_deliveries());
    assert!(network.subscription_count <= 3 * PHONE_COUNT);
}
