//! What reservations cost, and that nothing replaces them.

use selkie_client::{ClientCore, Event};
use selkie_harness::Model;
use selkie_protocol::wire::{ValidationMessage, peer_frame::Body, validation_message::Body as Validation};

use crate::bottlenecks::Bottlenecks;
use crate::network::{Misbehavior, Network, SECOND};
use crate::seeds::check_seeds;
use crate::{MAX_CRASH_P99_MS, RATE, RELAY_COUNT, compute_p99, crash_tenth};

/// Each phone with a home keeps several files open.
const PHONE_COUNT: usize = 100;
const DURATION_S: u32 = 5;
/// A tenth more than the 26,695 bytes that a message took without a reservation.
const MAX_MESSAGE_BYTES: usize = 29_364;
const MAX_PROVING_TIME_MS: u128 = 200;

/// Returns the p99 of `DURATION_S` seconds of traffic, after the first of which it calls `inject_fault`.
fn measure_p99(network: &mut Network, inject_fault: impl FnOnce(&mut Network)) -> u128 {
    network.start_traffic(0..PHONE_COUNT, RATE, DURATION_S);
    network.advance_time(SECOND);
    inject_fault(network);
    network.advance_time(SECOND * (DURATION_S + 3));
    compute_p99(&network.take_latencies().concat())
}

#[test]
fn no_message_leaves_without_a_reservation_after_restarts() {
    for batch_size in [1, 9] {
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
        assert!(network.withheld_count > 0 && network.count_deliveries() == 0, "batch_size = {batch_size}");
    }
}

/// An unprepared message also waits for its proof.
#[test]
fn woken_phones_meet_the_latency_goal_and_unprepared_messages_take_one_more_round_trip() {
    let measure = |seed, is_prepared| {
        let mut network = Network::start(RELAY_COUNT, PHONE_COUNT, seed);
        (0..PHONE_COUNT)
            .for_each(|phone| network.update_phone(phone, |core, now| core.handle_event(now, Event::Woken)));
        network.advance_time(SECOND);
        (network.bottlenecks, network.is_prepared) = (Bottlenecks::limit_links(1000), is_prepared);
        (measure_p99(&mut network, |_| {}), network.bottlenecks.sent_bytes / (RATE * DURATION_S) as usize)
    };
    check_seeds(
        &[],
        |seed| [measure(seed, true), measure(seed, false)],
        |&[(p99, bytes), (unprepared_p99, _)]| {
            p99 <= MAX_CRASH_P99_MS && unprepared_p99 < 2 * p99 + MAX_PROVING_TIME_MS && bytes < MAX_MESSAGE_BYTES
        },
    );
}

#[test]
fn tenth_of_the_relays_crash_while_phones_have_homes() {
    let mut network = Network::start_with_homes(RELAY_COUNT, PHONE_COUNT, 1, Some(tempfile::tempdir().unwrap()));
    let p99 = measure_p99(&mut network, crash_tenth);
    assert!(p99 <= MAX_CRASH_P99_MS, "p99 = {p99}");
}

#[test]
fn quota_of_idle_phones_stays_whole_in_an_outage_of_the_registry() {
    let mut network = Network::start(9, 4, 1);
    network.advance_time(370 * SECOND);
    network.is_registry_down = true;
    for second in 0..150 {
        network.advance_time(SECOND);
        let get_limit = |core: &mut ClientCore, now| core.get_quota(now).unwrap().limit;
        assert_eq!([0, 1, 2, 3].map(|phone| network.update_phone(phone, get_limit)), [20; 4], "after {second} s");
    }
}
