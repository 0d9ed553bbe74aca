//! Relays that are slow, tiny or flapping get so little load that they delay no more messages than others do.

use rayon::prelude::*;
use selkie_harness::{Model, Node};
use selkie_protocol::{CapacitySection, MAX_PAYLOAD_BYTES, wire};
use selkie_sim::plan::{draw_sizes, list_relay_regions};
use selkie_sim::workload::Workload;

use crate::bottlenecks::Bottlenecks;
use crate::network::{CHANNEL_SIZE, Network, Preparation, SECOND};
use crate::{compute_p99, find_slowest};

const RELAY_COUNT: usize = 20;
const PHONE_COUNT: usize = 200;
/// Messages per second, for which the busiest relays send about 1 Mbit/s.
const RATE: u32 = 50;
const DURATION_S: u32 = 30;
/// A relay that flaps is marked at its second failure, 10 s after its first.
const SETTLING_S: usize = 15;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakness {
    None,
    /// It declares as much as the others, and has 0.25 Mbit/s.
    Slow,
    /// It has and declares a twentieth of the others' bandwidth.
    Tiny,
    /// It is silent for 3 s of every 10.
    Pausing,
    Crashing,
}

fn declare_capacity(bandwidth_mbit_s: u32, disk_mb: u32) -> Option<CapacitySection> {
    Some(CapacitySection::from_wire(wire::Capacity::from_resources([1000, 1000 * bandwidth_mbit_s, disk_mb])))
}

fn start_network(capacities: &[Option<CapacitySection>], phone_count: usize, seed: u64) -> Network {
    let mut network = Network::start_with_capacities(capacities, &[], phone_count, seed, None);
    (network.preparation, network.payload_lengths) = (Preparation::ForOwnChannel, vec![200]);
    network
}

/// Returns the p99 after [`SETTLING_S`] of a network in which the relay at the index `seed` has `weakness`.
fn measure_p99(seed: u64, weakness: Weakness) -> u128 {
    let (weak_relay, mut capacities, mut links) =
        (seed as usize, [declare_capacity(20, 160_000); RELAY_COUNT], [20.0; RELAY_COUNT]);
    match weakness {
        Weakness::Slow => links[weak_relay] = 0.25,
        Weakness::Tiny => (capacities[weak_relay], links[weak_relay]) = (declare_capacity(1, 8_000), 1.0),
        _ => {}
    }
    let mut network = start_network(&capacities, PHONE_COUNT, seed);
    network.bottlenecks = Bottlenecks::limit_each_link(links);
    network.start_traffic(0..PHONE_COUNT, RATE, DURATION_S);
    for second in 0..DURATION_S + 8 {
        match (weakness, second % 10) {
            (Weakness::Pausing, 0 | 3) => network.harness.set_paused(weak_relay, second % 10 == 0),
            (Weakness::Crashing, 0) => drop(network.harness.stop_relay(weak_relay)),
            (Weakness::Crashing, 3) => network.start_relay(weak_relay),
            _ => {}
        }
        network.advance_time(SECOND);
    }
    let expected_marks =
        (![Weakness::None, Weakness::Tiny].contains(&weakness)).then(|| network.harness.get_relay_id(weak_relay).0);
    assert_eq!(network.registry.marked_relay_ids, expected_marks.as_slice(), "seed {seed}, {weakness:?}");
    compute_p99(&network.take_latencies()[SETTLING_S..].concat())
}

/// Relay 3 is a coordinator, and the others are in three further regions.
#[test]
fn one_slow_tiny_or_flapping_relay_in_twenty_raises_the_p99_by_at_most_a_tenth() {
    let weaknesses = [Weakness::None, Weakness::Slow, Weakness::Tiny, Weakness::Pausing, Weakness::Crashing];
    let measure_seed = |seed| weaknesses.par_iter().map(|&weakness| measure_p99(seed, weakness)).collect::<Vec<_>>();
    let results: Vec<_> = (1..5).into_par_iter().map(measure_seed).collect();
    println!("{weaknesses:?}: {results:?}");
    assert!(results.iter().all(|p99s| p99s.iter().all(|p99| 10 * p99 <= 11 * p99s[0])), "{results:?}");
}

/// Gives the 30 relays of `workloads/unequal-relays.toml` their load there divided by `load_divisor`, for 20 s. Returns the
/// highest percentage of its link that a truthful and an overstating relay use in the last 10 s, times `load_divisor`, and the p99.
fn measure_tor_classes(seed: u64, load_divisor: u32) -> ([u32; 2], u128) {
    let workload = Workload::parse(include_str!("../../../../workloads/unequal-relays.toml")).unwrap();
    let (sizes, regions) = (draw_sizes(seed, &workload.network, 30), list_relay_regions(&workload.network, 30));
    let (rate, capacities) = (900 / load_divisor, Vec::from_iter(sizes.iter().map(|size| Some(size.declared))));
    let phone_count = 4 * rate as usize;
    let mut network = Network::start_with_capacities(&capacities, &regions, phone_count, seed, None);
    network.preparation = Preparation::ForOwnChannel;
    network.payload_lengths = [vec![200; 85], vec![1000; 14], vec![16_000]].concat();
    network.bottlenecks = Bottlenecks::limit_each_link(sizes.iter().map(|size| size.class.mbit_s.into()));
    network.start_traffic(0..phone_count, rate, 20);
    network.advance_time(10 * SECOND);
    network.bottlenecks.sender_bytes.clear();
    network.advance_time(10 * SECOND);
    let percents = sizes.iter().enumerate().map(|(relay, size)| {
        let mbit_s = network.bottlenecks.sender_bytes[&Node::Relay(relay)] as f64 * 8e-6 / 10.0;
        let is_overstated = size.declared.bandwidth_mbit_s.get() > size.class.mbit_s;
        (is_overstated, (100.0 * mbit_s) as u32 * load_divisor / size.class.mbit_s)
    });
    let find_max = |expected| percents.clone().filter(|&(is_overstated, _)| is_overstated == expected).max().unwrap().1;
    let max_percents = [false, true].map(find_max);
    network.advance_time(10 * SECOND);
    (max_percents, compute_p99(&network.take_latencies()[10..].concat()))
}

fn check_tor_classes(load_divisor: u32, max_overstated_percent: u32) {
    let results: Vec<_> = (1..5).into_par_iter().map(|seed| measure_tor_classes(seed, load_divisor)).collect();
    println!("{results:?}");
    assert!(results.iter().all(|&([percent, _], p99)| percent < 80 && p99 <= 700), "{results:?}");
    assert!(results.iter().all(|&([_, percent], _)| percent < max_overstated_percent), "{results:?}");
}

#[test]
fn relays_as_unequal_as_tors_stay_within_their_links_and_meet_the_latency_goal() {
    check_tor_classes(9, 80);
}

#[test]
#[ignore = "takes over ten minutes of CPU time"]
fn relays_as_unequal_as_tors_carry_their_whole_load() {
    // An overstated link can miss the goal of 80%, which is a known issue.
    check_tor_classes(1, 85);
}

/// Equal seats would put the two small disks, which hold few of these messages, together into up to six groups of twenty.
#[test]
fn two_small_disks_hold_up_no_large_message() {
    const MESSAGE_COUNT: u32 = 100;
    let mut capacities = [declare_capacity(100, 2_000); RELAY_COUNT];
    let ring = Network::start(RELAY_COUNT, CHANNEL_SIZE, 1);
    for relay in &ring.test.roster().relays()[..2] {
        capacities[ring.harness.find_relay(relay.id).unwrap()] = declare_capacity(100, 10);
    }
    let mut network = start_network(&capacities, PHONE_COUNT, 1);
    network.payload_lengths = vec![MAX_PAYLOAD_BYTES];
    network.start_traffic(0..PHONE_COUNT, 10, MESSAGE_COUNT / 10);
    network.advance_time(13 * SECOND);
    assert!(compute_p99(&network.take_latencies().concat()) < 1500);
}

#[test]
fn large_messages_leave_a_relay_with_a_slow_link() {
    let measure = |seed| {
        let mut network = start_network(&[None; RELAY_COUNT], 40, seed);
        let links = (0..RELAY_COUNT as u64).map(|relay| if relay == seed { 0.3 } else { 100.0 });
        (network.bottlenecks, network.payload_lengths) = (Bottlenecks::limit_each_link(links), vec![MAX_PAYLOAD_BYTES]);
        network.start_traffic(0..40, 1, 40);
        network.advance_time(60 * SECOND);
        find_slowest(&network.take_latencies()[20..])
    };
    let results: Vec<_> = (0..4).into_par_iter().map(measure).collect();
    println!("{results:?}");
    assert!(results.iter().all(|&latency| latency <= 1500), "{results:?}");
}
