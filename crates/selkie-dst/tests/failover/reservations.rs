//! When phones in memory reserve their nullifiers, and what that costs.

use selkie_client::Event;
use selkie_harness::Model;
use selkie_protocol::wire::{ValidationMessage, peer_frame::Body, validation_message::Body as Validation};

use crate::bottlenecks::Bottlenecks;
use crate::network::{Misbehavior, Network, SECOND};
use crate::{RATE, RELAY_COUNT, compute_p99, draw_tenth};

/// Each phone with a home keeps several files open.
const PHONE_COUNT: usize = 100;
const DURATION_S: u32 = 5;

/// Returns the p99 of `DURATION_S` seconds of traffic, after the first of which it calls `inject_fault`.
fn measure_p99(network: &mut Network, inject_fault: impl FnOnce(&mut Network)) -> u128 {
    network.start_traffic(0..PHONE_COUNT, RATE, DURATION_S);
    network.advance_time(SECOND);
    inject_fault(network);
    network.advance_time(SECOND * (DURATION_S + 3));
    let mut latencies = network.take_latencies().concat();
    latencies.sort_unstable();
    println!("p50 {} ms, p99 {} ms", latencies[latencies.len() / 2], compute_p99(&latencies));
    compute_p99(&latencies)
}

/// Restarts nine relays, `batch_size` at a time, and returns whether a phone then reserves a nullifier.
fn is_reserved_after_restarts(batch_size: usize) -> bool {
    let mut network = Network::start(9, 4, 1);
    for batch in Vec::from_iter(0..9).chunks(batch_size) {
        batch.iter().for_each(|&relay| drop(network.harness.stop_relay(relay)));
        network.advance_time(SECOND);
        batch.iter().for_each(|&relay| network.start_relay(relay));
        network.advance_time(4 * SECOND);
    }
    let is_reservation = |body: &Body| {
        matches!(body, Body::Validation(ValidationMessage { body: Some(Validation::ReservationRequest(_)) }))
    };
    network.misbehaviors = (0..9).map(|relay| (relay, Misbehavior::Withhold(is_reservation))).collect();
    network.start_traffic(0..1, 1, 1);
    network.advance_time(3 * SECOND);
    network.withheld_count > 0
}

#[test]
fn phone_in_memory_reserves_after_losing_all_connections() {
    assert!(is_reserved_after_restarts(9));
}

#[test]
#[should_panic(expected = "known issue: a share")]
fn known_issue_phone_in_memory_reserves_nothing_while_one_connection_remains() {
    assert!(is_reserved_after_restarts(1), "known issue: a share leaves without a reservation");
}

#[test]
fn reservation_costs_one_round_trip_and_under_a_tenth_more_bytes() {
    let [(usual_p99, usual_bytes), (p99, bytes)] = [0, PHONE_COUNT].map(|woken_count| {
        let mut network = Network::start(RELAY_COUNT, PHONE_COUNT, 1);
        (0..woken_count)
            .for_each(|phone| network.update_phone(phone, |core, now| core.handle_event(now, Event::Woken)));
        network.advance_time(SECOND);
        network.bottlenecks = Bottlenecks::limit_links(1000);
        (measure_p99(&mut network, |_| {}), network.bottlenecks.sent_bytes / (RATE * DURATION_S) as usize)
    });
    println!("{bytes} bytes per message with reservations, {usual_bytes} without");
    assert!((usual_p99 + 1..2 * usual_p99).contains(&p99) && 10 * bytes < 11 * usual_bytes);
}

#[test]
#[should_panic(expected = "known issue: the p99")]
fn known_issue_homes_that_lose_a_proxy_raise_the_p99_of_a_crash_above_600_ms() {
    let mut network = Network::start_with_homes(RELAY_COUNT, PHONE_COUNT, 1, Some(tempfile::tempdir().unwrap()));
    let p99 = measure_p99(&mut network, |network| {
        draw_tenth(network).into_iter().for_each(|relay| drop(network.harness.stop_relay(relay)));
    });
    assert!(p99 <= 1000, "p99 = {p99}");
    assert!(p99 <= 600, "known issue: the p99 is {p99} ms");
}
