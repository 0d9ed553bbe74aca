//! Relays whose machines stall, as virtual ones do on a busy host.

use std::time::Duration;

use selkie_harness::Model;
use selkie_protocol::RejectionCode;

use crate::network::{CHANNEL_SIZE, Network, SECOND, Timer};
use crate::seeds::check_seeds;
use crate::{compute_p99, list_first_cell};

const RELAY_COUNT: usize = 9;
const PHONE_COUNT: usize = 400;
/// Messages per second. Each of the three coordinators gets as many as at the peak.
const RATE: u32 = 400;
const DURATION_S: u32 = 6;
const STALL_DURATION: Duration = Duration::from_millis(300);

/// Returns a network whose cell's first `seat_count` relays each stall for a third of the time, for `duration` at once.
fn start_stalls(seed: u64, seat_count: usize, duration: Duration) -> Network {
    let mut network = Network::start(RELAY_COUNT, PHONE_COUNT, seed);
    for (seat, relay) in (0..).zip(list_first_cell(&network)).take(seat_count) {
        network.harness.schedule_after(duration * seat, Timer::Stall { relay, duration, period: 3 * duration });
    }
    network.advance_time(6 * SECOND);
    network
}

fn run_stalls(seed: u64, seat_count: usize) -> Network {
    let mut network = start_stalls(seed, seat_count, STALL_DURATION);
    network.start_traffic(0..PHONE_COUNT, RATE, DURATION_S);
    network.advance_time((DURATION_S + 10) * SECOND);
    network
}

fn count_refusals(network: &Network) -> u64 {
    let counters = (0..RELAY_COUNT).map(|relay| network.harness.get_relay(relay).unwrap().get_counters());
    counters.filter_map(|counters| counters.rejections.get(&RejectionCode::Overloaded)).sum()
}

#[test]
fn stalling_coordinators_refuse_nothing() {
    let measure = |seed| {
        let mut network = run_stalls(seed, 3);
        (count_refusals(&network), compute_p99(&network.take_latencies().concat()))
    };
    check_seeds(&[], measure, |&(refusal_count, p99)| refusal_count == 0 && p99 <= 1500);
}

#[test]
fn messages_avoid_a_stalling_coordinator() {
    let measure = |seed| {
        let network = run_stalls(seed, 1);
        network.harness.get_relay(list_first_cell(&network)[0]).unwrap().get_counters().accepted_messages
    };
    check_seeds(&[], measure, |&accepted_count| accepted_count <= u64::from(RATE * DURATION_S) / 20);
}

/// The links carry about 240 messages per second, and the drain takes 22 s without stalls.
#[test]
fn stalling_relays_refuse_an_overload_and_drain_it() {
    let measure = |seed| {
        let mut network = start_stalls(seed, 8, STALL_DURATION / 3);
        network.packet_duration = SECOND * 6 / 10_000;
        network.start_traffic(0..PHONE_COUNT, 1000, 4);
        let drain_time_s = (1..=120).find(|_| {
            network.advance_time(SECOND);
            network.count_deliveries() >= 4000 * CHANNEL_SIZE * 99 / 100
        });
        (count_refusals(&network), drain_time_s)
    };
    check_seeds(&[], measure, |&(refusal_count, time_s)| {
        refusal_count > 0 && time_s.is_some_and(|time_s| time_s <= 30)
    });
}

#[test]
#[should_panic(expected = "known issue: stalls raise the p99")]
fn known_issue_phones_keep_a_proxy_or_fanout_that_stalls() {
    let [quiet_p99, p99] = [0, 1].map(|seat_count| compute_p99(&run_stalls(1, seat_count).take_latencies().concat()));
    assert!(p99 <= quiet_p99 + 50, "known issue: stalls raise the p99 from {quiet_p99} to {p99} ms");
}
