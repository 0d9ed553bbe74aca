//! How long messages take while relays fail. `--nocapture` prints the result of each seed.

mod attachments;
mod bottlenecks;
mod file_speed;
mod network;
mod noisy_machines;
mod recovery;
mod reservations;
mod scripted_faults;
mod seeds;
mod slow_links;
mod trace;
mod unequal_relays;
mod work_meter;

use rand::seq::index::sample;
use selkie_client::ClientCore;
use selkie_harness::{Model, Node};
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_sim::relay::{Liar, TamperSettings};
use selkie_sim::world::find_region;

use crate::bottlenecks::Bottlenecks;
use crate::network::{Misbehavior, Network, Preparation, SECOND};
use crate::seeds::{check_most_seeds, check_seeds, run_seeds};

const RELAY_COUNT: usize = 80;
const PHONE_COUNT: usize = 400;
/// Messages per second.
const RATE: u32 = 100;
const MAX_P99_MS: u128 = 1500;
const MAX_CRASH_P99_MS: u128 = 600;
const MAX_TOLERATED_CRASH_P99_MS: u128 = 700;

fn start_network(seed: u64) -> Network {
    Network::start(RELAY_COUNT, PHONE_COUNT, seed)
}

fn compute_p99(latencies: &[u128]) -> u128 {
    *latencies.to_vec().select_nth_unstable(latencies.len() * 99 / 100).1
}

fn find_slowest(seconds: &[Vec<u128>]) -> u128 {
    seconds.concat().into_iter().max().unwrap()
}

/// Calls `inject_fault` after the first of `duration_s` seconds of traffic, and returns each second's latencies.
fn run_fault(network: &mut Network, duration_s: u32, inject_fault: impl FnOnce(&mut Network)) -> Vec<Vec<u128>> {
    network.start_traffic(0..PHONE_COUNT, RATE, duration_s);
    network.advance_time(SECOND);
    inject_fault(network);
    network.advance_time(SECOND * (duration_s + 8));
    network.take_latencies()
}

/// Returns the p99 of the worst of five seconds, after the first of which it calls `inject_fault`.
fn measure_worst_second(seed: u64, inject_fault: impl FnOnce(&mut Network)) -> u128 {
    let seconds = run_fault(&mut start_network(seed), 5, inject_fault);
    seconds.iter().map(|latencies| compute_p99(latencies)).max().unwrap()
}

/// A second has 400 deliveries, so a single message that meets several faults decides its p99.
fn check_worst_second(pinned_seeds: &[u64], measure: impl Fn(u64) -> u128 + Sync) {
    check_most_seeds(pinned_seeds, measure, |&p99| p99 <= MAX_P99_MS, |&p99| p99 <= 2500);
}

fn measure_crash(seed: u64, seats: &[usize]) -> u128 {
    compute_p99(&run_fault(&mut start_network(seed), 5, fail_tenth(seats, crash_relays)).concat())
}

/// A cell that loses several nearby validators needs a distant vote for every message.
fn check_crash(pinned_seeds: &[u64], seats: &[usize]) {
    let measure = |seed| measure_crash(seed, seats);
    check_most_seeds(pinned_seeds, measure, |&p99| p99 <= MAX_CRASH_P99_MS, |&p99| p99 <= MAX_TOLERATED_CRASH_P99_MS);
}

/// Isolates `relays`, and lets a quarter of the phones reconnect 2 s later.
fn isolate_relays(network: &mut Network, relays: Vec<usize>) {
    network.isolated_relays = relays.into_iter().collect();
    network.advance_time(2 * SECOND);
    (0..PHONE_COUNT / 4).for_each(|phone| network.update_phone(phone, ClientCore::handle_network_change));
}

fn pause_relays(network: &mut Network, relays: Vec<usize>) {
    relays.into_iter().for_each(|relay| network.harness.set_paused(relay, true));
}

fn crash_relays(network: &mut Network, relays: Vec<usize>) {
    relays.into_iter().for_each(|relay| drop(network.harness.stop_relay(relay)));
}

/// Returns the fault in which `fail_relays` gets a tenth of the relays: those at `seats` of the first cell, and others at
/// random.
fn fail_tenth(seats: &[usize], fail_relays: fn(&mut Network, Vec<usize>)) -> impl FnOnce(&mut Network) {
    move |network| {
        let cell = list_first_cell(network);
        let mut relays = Vec::from_iter(seats.iter().map(|&seat| cell[seat]));
        let drawn = sample(network.streams.get_rng("failed relays", 0), RELAY_COUNT, RELAY_COUNT / 10);
        relays.extend(drawn.into_iter().filter(|relay| seats.is_empty() || !cell.contains(relay)));
        relays.truncate(RELAY_COUNT / 10);
        fail_relays(network, relays);
    }
}

fn fail_region(name: &str, fail_relays: fn(&mut Network, Vec<usize>)) -> impl FnOnce(&mut Network) {
    let region = find_region(name).unwrap();
    move |network| fail_relays(network, (0..RELAY_COUNT).filter(|&relay| network.regions[relay] == region).collect())
}

fn list_first_cell(network: &Network) -> Vec<usize> {
    let cell = network.test.roster().list_cells().next().unwrap();
    cell.ids().map(|relay_id| network.harness.find_relay(relay_id).unwrap()).collect()
}

/// Returns a coordinator, which is also its cell's attester and a frequent entry store.
fn find_busiest_relay(network: &Network) -> usize {
    list_first_cell(network)[0]
}

#[test]
fn healthy_network_meets_the_latency_goal() {
    let measure = |seed| compute_p99(&run_fault(&mut start_network(seed), 5, |_| {}).concat());
    check_seeds(&[], measure, |&p99| p99 <= MAX_CRASH_P99_MS);
}

/// Among 20 relays, a message's groups leave few relays for its proxy and its second hop.
#[test]
fn small_network_meets_the_latency_goal() {
    let measure = |seed| {
        let mut network = Network::start(20, PHONE_COUNT, seed);
        [Preparation::ForOwnChannel, Preparation::ForAnyChannel].map(|preparation| {
            network.preparation = preparation;
            compute_p99(&run_fault(&mut network, 5, |_| {}).concat())
        })
    };
    check_seeds(&[], measure, |&[p99, any_channel_p99]| p99 <= 600 && any_channel_p99 <= 750);
}

#[test]
fn tenth_of_the_relays_pause() {
    check_worst_second(&[1, 27], |seed| measure_worst_second(seed, fail_tenth(&[], pause_relays)));
}

#[test]
fn tenth_of_the_relays_are_isolated_while_phones_arrive() {
    let measure = |seed| {
        let mut network = start_network(seed);
        let seconds = run_fault(&mut network, 5, fail_tenth(&[], isolate_relays));
        let is_unready = |&relay: &usize| !network.harness.get_relay(relay).unwrap().is_ready();
        assert!((0..RELAY_COUNT).filter(is_unready).eq(network.isolated_relays.iter().copied()));
        seconds.iter().map(|latencies| compute_p99(latencies)).max().unwrap()
    };
    check_worst_second(&[1, 6, 10, 37], measure);
}

/// Cuts off the first `minority_count` relays, in the order of their regions.
fn split_off_minority(network: &mut Network, minority_count: usize) {
    let mut relays = Vec::from_iter(0..network.test.relay_keys.len());
    relays.sort_by_key(|&relay| network.regions[relay]);
    network.minority_relays = relays[..minority_count].iter().copied().collect();
}

#[test]
fn reconnecting_phones_leave_relays_that_reach_only_each_other() {
    let measure = |seed, relay_count, minority_count| {
        let mut network = Network::start(relay_count, 40, seed);
        split_off_minority(&mut network, minority_count);
        network.advance_time(10 * SECOND);
        for _ in 0..4 {
            (0..40).for_each(|phone| network.update_phone(phone, ClientCore::handle_network_change));
            network.advance_time(SECOND);
        }
        // With 6 of 20, some groups have no quorum on either side until their messages move to the next epoch.
        let max_delay = if relay_count == 9 { 15 * SECOND } else { 300 * SECOND };
        network.start_traffic(0..40, 40, 1);
        network.advance_time(max_delay);
        find_slowest(&network.take_latencies())
    };
    run_seeds(&[], |seed| [measure(seed, 9, 2), measure(seed, 9, 3), measure(seed, 20, 6)]);
}

#[test]
fn subscriptions_leave_relays_that_reach_only_each_other() {
    let measure = |seed, idle_s: u32, relay_count, minority_count| {
        let mut network = Network::start(relay_count, 40, seed);
        network.advance_time(idle_s * SECOND);
        split_off_minority(&mut network, minority_count);
        network.advance_time(2 * SECOND);
        network.start_traffic(36..40, 40, 1);
        network.advance_time(10 * SECOND);
        find_slowest(&network.take_latencies())
    };
    run_seeds(&[], |seed| {
        [2, 362].map(|idle_s| [measure(seed, idle_s, 9, 2), measure(seed, idle_s, 9, 3), measure(seed, idle_s, 24, 3)])
    });
}

#[test]
fn tenth_of_the_relays_crash() {
    check_crash(&[1, 22], &[]);
}

/// Seeds that have missed `MAX_CRASH_P99_MS`.
#[test]
fn tenth_of_the_relays_crash_unevenly() {
    let p99s = [3, 4, 14, 24].map(|seed| measure_crash(seed, &[]));
    assert!(p99s.iter().all(|&p99| p99 <= MAX_TOLERATED_CRASH_P99_MS), "p99s = {p99s:?}");
}

#[test]
fn hub_region_crashes() {
    let measure = |seed| measure_worst_second(seed, fail_region("eu-west", crash_relays));
    check_seeds(&[], measure, |&p99| p99 <= MAX_P99_MS);
}

#[test]
fn every_relay_restarts() {
    let measure = |seed| {
        let mut network = start_network(seed);
        network.connection_count = 0;
        let seconds = run_fault(&mut network, 8, |network| {
            (0..RELAY_COUNT).for_each(|relay| drop(network.harness.stop_relay(relay)));
            network.advance_time(SECOND);
            for relay in 0..RELAY_COUNT {
                network.advance_time(SECOND / RELAY_COUNT as u32);
                network.start_relay(relay);
            }
        });
        (find_slowest(&seconds), network.connection_count)
    };
    check_seeds(&[], measure, |&(latency, connection_count)| latency <= 8000 && connection_count <= 7 * PHONE_COUNT);
}

#[test]
fn busiest_relay_lies() {
    let measure = |seed| {
        let mut network = start_network(seed);
        let healthy_p99 = compute_p99(&run_fault(&mut network, 5, |_| {}).concat());
        assert_eq!(network.hedge_count, 0);
        let (relay, tampering) = (find_busiest_relay(&network), TamperSettings { seed: 0, excluded_codes: &[] });
        let liar = Liar::new(network.test.network.clone(), network.test.relay_keys[relay].clone().into(), tampering);
        network.misbehaviors.insert(relay, Misbehavior::Lie(liar));
        (healthy_p99, compute_p99(&run_fault(&mut network, 15, |_| {}).concat()))
    };
    check_seeds(&[], measure, |&(healthy_p99, p99)| 10 * p99 <= 12 * healthy_p99);
}

#[test]
fn busiest_relay_withholds() {
    let withhold = |network: &mut Network| {
        let is_withheld =
            |body: &Body| matches!(body, Body::Validation(_) | Body::Write(_) | Body::WriteResult(_) | Body::Fanout(_));
        network.misbehaviors.insert(find_busiest_relay(network), Misbehavior::Withhold(is_withheld));
    };
    let measure = |seed| find_slowest(&run_fault(&mut start_network(seed), 5, withhold));
    check_seeds(&[], measure, |&latency| latency <= 2000);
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
    let measure = |seed| {
        let mut network = Network::start(20, 40, seed);
        network.advance_time(400 * SECOND);
        (0..2).for_each(|relay| network.harness.set_paused(relay, true));
        network.start_traffic(0..2, 20, 2);
        network.advance_time(12 * SECOND);
        find_slowest(&network.take_latencies())
    };
    check_seeds(&[], measure, |&latency| latency <= 10_000);
}

#[test]
fn idle_phones_get_missed_messages_within_ten_seconds_of_a_heal() {
    let count_deliveries = |seed| {
        let mut network = Network::start(9, 4, seed);
        network.cut_off_nodes = (0..3).flat_map(|index| [Node::Relay(index), Node::Phone(index)]).collect();
        network.advance_time(30 * SECOND);
        network.start_traffic(3..4, 1, 2);
        network.advance_time(700 * SECOND);
        let cut_count = network.count_deliveries();
        network.reset_stalled_connections(Default::default());
        network.cut_off_nodes.clear();
        (0..3).for_each(|inside| (3..9).for_each(|outside| network.harness.link_relays(inside, outside)));
        network.advance_time(10 * SECOND);
        (cut_count, network.count_deliveries())
    };
    check_seeds(&[], count_deliveries, |&counts| counts == (2, 8));
}

#[test]
fn backlog_uses_the_spare_capacity_beside_new_messages() {
    let measure = |seed| {
        let mut network = Network::start(9, PHONE_COUNT, seed);
        // The network then carries about 240 messages per second.
        network.packet_duration = SECOND * 6 / 10_000;
        for (rate, duration_s) in [(40, 4), (1000, 3), (40, 6), (40, 6)] {
            network.busy_durations.fill(Default::default());
            network.start_traffic(0..PHONE_COUNT, rate, duration_s);
            network.advance_time(SECOND * (duration_s - 1));
        }
        let utilization = network.busy_durations.iter().max().unwrap().div_duration_f32(6 * SECOND);
        network.advance_time(10 * SECOND);
        let seconds = network.take_latencies();
        (utilization, [&seconds[..3], &seconds[13..]].map(|seconds| compute_p99(&seconds.concat())))
    };
    check_seeds(&[], measure, |&(utilization, [healthy_p99, draining_p99])| {
        utilization >= 0.85 && draining_p99 <= healthy_p99 * 3 / 2
    });
}

#[test]
fn saturated_links_cause_no_storm_of_subscriptions() {
    let count_subscriptions = |seed| {
        let mut network = Network::start(24, PHONE_COUNT, seed);
        (network.bottlenecks, network.subscription_count) = (Bottlenecks::limit_uplinks(100), 0);
        network.start_traffic(0..PHONE_COUNT, 300, 20);
        network.advance_time(20 * SECOND);
        network.subscription_count
    };
    check_seeds(&[], count_subscriptions, |&count| count <= 3 * PHONE_COUNT);
}
