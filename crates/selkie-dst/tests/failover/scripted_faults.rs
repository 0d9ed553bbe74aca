//! Faults that random draws once found, and would show only by chance.

use std::sync::LazyLock;
use std::time::Duration;

use selkie_harness::{Model, Node};
use selkie_protocol::Group;

use crate::network::{CHANNEL_SIZE, Network, SECOND};
use crate::seeds::check_seeds;
use crate::{
    MAX_CRASH_P99_MS, MAX_P99_MS, MAX_TOLERATED_CRASH_P99_MS, RELAY_COUNT, check_crash, check_worst_second,
    compute_p99, crash_relays, fail_region, fail_tenth, find_slowest, isolate_relays, measure_worst_second,
    pause_relays, run_fault, start_network,
};

const FIRST_TWO_COORDINATORS: [usize; 2] = [0, 1];

#[test]
fn messages_leave_a_cell_that_has_lost_its_quorum() {
    let measure = |seed| measure_worst_second(seed, fail_tenth(&[0, 3, 4, 6], isolate_relays));
    check_worst_second(&[6], measure);
}

#[test]
fn messages_pass_two_isolated_coordinators() {
    let measure = |seed| measure_worst_second(seed, fail_tenth(&FIRST_TWO_COORDINATORS, isolate_relays));
    check_worst_second(&[], measure);
}

#[test]
fn messages_pass_two_paused_coordinators() {
    let measure = |seed| measure_worst_second(seed, fail_tenth(&FIRST_TWO_COORDINATORS, pause_relays));
    check_worst_second(&[], measure);
}

#[test]
fn messages_pass_a_crashed_coordinator() {
    check_crash(&[], &[0]);
}

/// Crashes the American seats of the Asian cells, which coordinate them and are fewer than a tenth of the relays.
fn crash_distant_coordinators(network: &mut Network) {
    let is_asian = |cell: &Group| cell.members().any(|relay| relay.region == "asia-east");
    let members = network.test.roster().list_cells().filter(is_asian).flat_map(|cell| cell.members());
    let american = members.filter(|relay| relay.region == "na-west");
    let relays = Vec::from_iter(american.map(|relay| network.harness.find_relay(relay.id).unwrap()));
    assert!(relays.len() <= RELAY_COUNT / 10);
    crash_relays(network, relays);
}

/// The p99 and the slowest message of each of three seeds.
static DISTANT_CRASH_LATENCIES: LazyLock<[(u128, u128); 3]> = LazyLock::new(|| {
    [1, 2, 3].map(|seed| {
        let seconds = run_fault(&mut start_network(seed), 5, crash_distant_coordinators);
        let later_p99 = compute_p99(&seconds[3..].concat());
        assert!(later_p99 <= MAX_CRASH_P99_MS, "later_p99 = {later_p99}");
        (compute_p99(&seconds.concat()), find_slowest(&seconds))
    })
});

#[test]
fn crash_of_a_cells_coordinators_keeps_the_p99_of_a_crash_and_delays_no_message_for_a_second() {
    let latencies = *DISTANT_CRASH_LATENCIES;
    println!("{latencies:?}");
    assert!(
        latencies.iter().all(|&(p99, slowest)| p99 <= MAX_TOLERATED_CRASH_P99_MS && slowest < 1000),
        "{latencies:?}"
    );
}

/// A fifth of the messages under way then cross an ocean again, so the miss rests on the propagation and on no seed.
#[test]
#[should_panic(expected = "known issue: messages")]
fn known_issue_crash_of_a_cells_coordinators_delays_messages_beyond_600_ms() {
    let latencies = DISTANT_CRASH_LATENCIES.map(|(_, slowest)| slowest);
    assert!(
        latencies.iter().all(|&latency| latency <= MAX_CRASH_P99_MS),
        "known issue: messages take {latencies:?} ms"
    );
}

/// Its phones have no other proxy in the region, and its relays no monitor.
#[test]
fn small_region_pauses() {
    let measure = |seed| measure_worst_second(seed, fail_region("oceania", pause_relays));
    check_seeds(&[], measure, |&p99| p99 <= 3000);
}

/// Pauses all proxies of a phone `quiet_time` after it has received a message, and returns the latency of the next one.
fn measure_pause_of_all_proxies(seed: u64, quiet_time: Duration) -> u128 {
    let mut network = Network::start(RELAY_COUNT / 2, CHANNEL_SIZE, seed);
    network.start_traffic(1..2, 1, 1);
    network.advance_time(quiet_time);
    network.start_traffic(1..2, 1, 1);
    let list_proxies =
        |(_, nodes): (_, [Node; 2])| if let [Node::Phone(0), Node::Relay(relay)] = nodes { Some(relay) } else { None };
    let proxies = network.harness.list_connections().filter_map(list_proxies).collect();
    pause_relays(&mut network, proxies);
    network.advance_time(10 * SECOND);
    find_slowest(&network.take_latencies())
}

#[test]
fn phone_in_a_conversation_soon_replaces_all_its_proxies() {
    check_seeds(&[], |seed| measure_pause_of_all_proxies(seed, SECOND), |&latency| latency <= 3000);
}

/// Nobody can alert the phone, and one of the pauses falls early into the 4 s between two of its probes.
#[test]
#[should_panic(expected = "known issue: a message")]
fn known_issue_pause_of_all_proxies_of_a_phone_exceeds_the_latency_goal() {
    let latency = (8..12).map(|quiet_s| measure_pause_of_all_proxies(1, quiet_s * SECOND)).max().unwrap();
    assert!(latency <= 6000, "latency = {latency} exceeds the probe interval and one failover");
    assert!(latency <= MAX_P99_MS, "known issue: a message takes {latency} ms");
}
