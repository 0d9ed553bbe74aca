//! A slow link is only slow: nothing is sent twice, and an overload leaves the links busy with useful work.

use std::time::Duration;

use selkie_client::ClientCore;
use selkie_harness::{Model, Node};
use selkie_protocol::MAX_PAYLOAD_BYTES;

use crate::bottlenecks::Bottlenecks;
use crate::network::{CHANNEL_SIZE, Network, SECOND};
use crate::seeds::{check_most_seeds, check_seeds, run_seeds};

fn start_network(seed: u64, phone_count: usize, payload_lengths: Vec<usize>) -> Network {
    let mut network = Network::start(9, phone_count, seed);
    network.payload_lengths = payload_lengths;
    network
}

/// Returns how long it takes until `message_count` messages have reached all subscribers.
fn wait_for_deliveries(network: &mut Network, message_count: usize) -> Duration {
    let is_delivered = |_: &u32| {
        network.advance_time(SECOND);
        network.count_deliveries() == message_count * CHANNEL_SIZE
    };
    SECOND * (1..200).find(is_delivered).expect("all messages are delivered within 200 s")
}

fn deliver_large_messages(relay_count: usize, seed: u64, mbit_per_s: u32) -> Bottlenecks {
    let mut network = Network::start(relay_count, 12, seed);
    network.payload_lengths = vec![MAX_PAYLOAD_BYTES];
    network.bottlenecks = Bottlenecks::limit_links(mbit_per_s);
    for phone in 0..3 {
        network.start_traffic(phone..phone + 1, 1, 1);
        network.advance_time(20 * SECOND);
    }
    assert_eq!(wait_for_deliveries(&mut network, 3), SECOND);
    network.bottlenecks
}

/// Returns the bytes that three large messages cost at 100 and at 1 Mbit/s.
fn measure_large_message_bytes(relay_count: usize, seed: u64) -> [usize; 2] {
    [100, 1].map(|mbit_per_s| {
        let bottlenecks = deliver_large_messages(relay_count, seed, mbit_per_s);
        assert!(bottlenecks.max_delay < SECOND);
        bottlenecks.sent_bytes
    })
}

/// A message is sometimes repeated while a relay knows of few slow links.
fn check_large_message_bytes(relay_count: usize, pinned_seeds: &[u64]) {
    check_most_seeds(
        pinned_seeds,
        |seed| measure_large_message_bytes(relay_count, seed),
        |&[fast_bytes, slow_bytes]| 4 * slow_bytes <= 5 * fast_bytes,
        |&[fast_bytes, slow_bytes]| slow_bytes <= 2 * fast_bytes,
    );
}

#[test]
fn large_messages_cost_about_as_much_at_1_as_at_100_mbit_s() {
    check_large_message_bytes(9, &[1, 3]);
}

#[test]
fn large_messages_are_not_repeated_behind_a_second_hop() {
    check_large_message_bytes(20, &[1]);
}

/// About one seed in 25 shows it, and any change of timing moves them.
#[test]
#[should_panic(expected = "known issue: large messages")]
fn known_issue_large_message_is_repeated_while_a_relay_knows_of_few_slow_links() {
    for seed in 2..=100 {
        let [fast_bytes, slow_bytes] = measure_large_message_bytes(20, seed);
        assert!(slow_bytes <= 2 * fast_bytes, "seed {seed}: slow_bytes = {slow_bytes}, fast_bytes = {fast_bytes}");
        assert!(
            4 * slow_bytes <= 5 * fast_bytes,
            "known issue: large messages cost {slow_bytes} bytes with seed {seed}"
        );
    }
}

#[test]
fn catch_up_at_1_mbit_s_takes_at_most_twice_the_time_of_the_link() {
    let measure = |seed, offline_s: u32| {
        let mut network = start_network(seed, CHANNEL_SIZE, vec![MAX_PAYLOAD_BYTES]);
        network.update_phone(0, ClientCore::suspend);
        network.start_traffic(1..CHANNEL_SIZE, 4, 10);
        network.advance_time(offline_s * SECOND);
        network.bottlenecks = Bottlenecks::limit_links(1);
        network.update_phone(0, ClientCore::resume);
        wait_for_deliveries(&mut network, 40)
    };
    // A fanout replays an open epoch, and the stores serve a frozen one.
    let measure = |seed| measure(seed, 15).max(measure(seed, 130));
    check_most_seeds(&[1], measure, |&duration| duration <= 2 * 21 * SECOND, |&duration| duration <= 3 * 21 * SECOND);
}

/// Raises the round trips between relays by `rise`, and resumes a phone that lacks 20 large messages.
/// `seed` decides how many links they cross.
fn start_catch_up_after_rise(seed: u64, rise: Duration) -> Network {
    let mut network = Network::start(9, CHANNEL_SIZE, seed);
    network.payload_lengths = vec![MAX_PAYLOAD_BYTES];
    network.update_phone(0, ClientCore::suspend);
    network.start_traffic(1..CHANNEL_SIZE, 4, 5);
    network.advance_time(15 * SECOND);
    network.bottlenecks.route_delay = rise / 2;
    network.update_phone(0, ClientCore::resume);
    network
}

#[test]
fn catch_up_stays_fast_after_the_round_trips_rise() {
    let measure = |seed| wait_for_deliveries(&mut start_catch_up_after_rise(seed, SECOND / 2), 20);
    // The minimum window of 6 KiB per round trip would need about 100 s.
    check_seeds(&[], measure, |&duration| duration <= 40 * SECOND);
}

/// Raises the round trips between relays by 400 to 520 ms, and resumes a phone that lacks 20 large messages `delay` later.
fn measure_catch_up_with_jitter(seed: u64, delay: Duration) -> Duration {
    let mut network = Network::start(9, CHANNEL_SIZE, seed);
    network.payload_lengths = vec![MAX_PAYLOAD_BYTES];
    network.update_phone(0, ClientCore::suspend);
    network.start_traffic(1..CHANNEL_SIZE, 4, 5);
    network.advance_time(15 * SECOND);
    (network.bottlenecks.route_delay, network.bottlenecks.route_jitter) = (SECOND / 5, 60 * SECOND / 1000);
    network.advance_time(delay);
    network.update_phone(0, ClientCore::resume);
    wait_for_deliveries(&mut network, 20)
}

#[test]
fn catch_up_stays_fast_after_the_round_trips_rise_with_jitter() {
    check_seeds(&[], |seed| measure_catch_up_with_jitter(seed, 30 * SECOND), |&duration| duration <= 20 * SECOND);
}

#[test]
#[should_panic(expected = "known issue: catch-ups")]
fn known_issue_catch_up_is_slow_if_it_starts_as_the_round_trips_rise_with_jitter() {
    let durations = run_seeds(&[], |seed| measure_catch_up_with_jitter(seed, Duration::ZERO));
    assert!(
        durations.iter().all(|&(_, duration)| duration <= 40 * SECOND),
        "known issue: catch-ups take {durations:?}"
    );
}

#[test]
fn overload_of_large_messages_drains_and_keeps_the_queues_short() {
    let measure = |seed| {
        let mut network = start_network(seed, 40, [vec![5; 4], vec![MAX_PAYLOAD_BYTES]].concat());
        network.bottlenecks = Bottlenecks::limit_links(1);
        // With 17 copies of each of the 40 large messages, the nine uplinks need 40 s.
        network.start_traffic(0..40, 20, 10);
        let duration = wait_for_deliveries(&mut network, 200);
        assert!(network.bottlenecks.max_delay < 2 * SECOND, "max_delay = {:?}", network.bottlenecks.max_delay);
        duration
    };
    check_most_seeds(&[1], measure, |&duration| duration <= 120 * SECOND, |&duration| duration <= 160 * SECOND);
}

#[test]
fn old_epochs_are_repaired_beside_an_overload() {
    let measure_percent = |seed| {
        let mut network = start_network(seed, 40, [vec![4000; 9], vec![MAX_PAYLOAD_BYTES]].concat());
        network.harness.stop_relay(2);
        for _ in 0..4 {
            network.start_traffic(0..40, 30, 1);
            network.advance_time(60 * SECOND);
        }
        (network.bottlenecks, network.payload_lengths) = (Bottlenecks::limit_links(1), vec![MAX_PAYLOAD_BYTES]);
        network.start_traffic(0..40, 1, 80);
        network.advance_time(20 * SECOND);
        network.start_relay(2);
        network.advance_time(60 * SECOND);
        let repaired_count = network.count_stored_texts(2);
        network.bottlenecks = Bottlenecks::default();
        network.advance_time(20 * SECOND);
        let total_count = network.count_stored_texts(2);
        assert!(total_count > 60, "total_count = {total_count}");
        100 * repaired_count / total_count
    };
    check_most_seeds(&[1], measure_percent, |&percent| percent >= 90, |&percent| percent >= 50);
}

#[test]
fn overload_of_texts_drains() {
    let measure = |seed| {
        let mut network = start_network(seed, 200, vec![5]);
        network.bottlenecks = Bottlenecks::limit_links(1);
        // At 22 KB each, the nine uplinks need 20 s.
        network.start_traffic(0..200, 200, 5);
        wait_for_deliveries(&mut network, 1000)
    };
    check_seeds(&[], measure, |&duration| duration <= 50 * SECOND);
}

#[test]
#[should_panic(expected = "known issue: catch-up")]
fn known_issue_catch_up_is_slow_after_the_round_trips_rise_above_1_s() {
    let counts = run_seeds(&[], |seed| {
        let mut network = start_catch_up_after_rise(seed, 14 * SECOND / 10);
        network.advance_time(120 * SECOND);
        network.count_deliveries()
    });
    assert!(counts.iter().all(|&(_, count)| count == 20 * CHANNEL_SIZE), "known issue: catch-up stalls: {counts:?}");
}

/// Raises the round trips of three of nine relays by 500 ms, and returns the catch-up time of 12 phones that resume `delay` later.
fn measure_catch_up_after_rise(seed: u64, delay: Duration) -> Duration {
    let mut network = Network::start(9, 16, seed);
    network.payload_lengths = vec![60_000];
    (0..12).for_each(|phone| network.update_phone(phone, ClientCore::suspend));
    network.start_traffic(12..16, 6, 5);
    network.advance_time(15 * SECOND);
    network.bottlenecks.route_delay = SECOND / 4;
    network.bottlenecks.undelayed_relays = (3..9).map(Node::Relay).collect();
    network.advance_time(delay);
    (0..12).for_each(|phone| network.update_phone(phone, ClientCore::resume));
    wait_for_deliveries(&mut network, 30)
}

#[test]
#[should_panic(expected = "known issue: a catch-up")]
fn known_issue_catch_up_is_slow_if_it_starts_as_the_round_trips_rise() {
    let results = run_seeds(&[], |seed| {
        let [duration, later_duration] =
            [Duration::ZERO, 15 * SECOND].map(|delay| measure_catch_up_after_rise(seed, delay));
        assert!(duration <= 40 * SECOND && later_duration <= 10 * SECOND, "{duration:?} and {later_duration:?}");
        (duration, later_duration)
    });
    let is_fast = |&(_, (duration, later_duration)): &(_, (Duration, Duration))| duration <= 3 * later_duration;
    assert!(results.iter().all(is_fast), "known issue: a catch-up takes {results:?}");
}
