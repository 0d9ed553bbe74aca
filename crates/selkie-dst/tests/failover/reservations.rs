//! What reservations cost, and that nothing replaces them.

use std::collections::BTreeSet;

use selkie_client::{ClientCore, Event};
use selkie_harness::{ConnectionNumber, Model, Packet, Route};
use selkie_protocol::RequestKind;
use selkie_protocol::wire::{
    self, ValidationMessage, client_frame, peer_frame::Body, proxy_frame, validation_message::Body as Validation,
};

use crate::bottlenecks::Bottlenecks;
use crate::network::{Misbehavior, Network, Preparation, SECOND};
use crate::seeds::check_seeds;
use crate::{MAX_CRASH_P99_MS, MAX_TOLERATED_CRASH_P99_MS, RATE, RELAY_COUNT, compute_p99, crash_relays, fail_tenth};

/// Each phone with a home keeps several files open.
const PHONE_COUNT: usize = 100;
const DURATION_S: u32 = 5;
const MAX_PROVING_TIME_MS: u128 = 200;
/// A sealed request that is shorter has no envelope.
const MIN_SEALED_MESSAGE_BYTES: usize = 256;

/// Counts the bytes of the frames that serve reservations.
#[derive(Default)]
pub struct ReservationMeter {
    byte_count: usize,
    /// Each with its connection.
    request_ids: BTreeSet<(ConnectionNumber, u64)>,
}

impl ReservationMeter {
    pub fn record_packet(&mut self, route: Route, packet: &Packet, byte_count: usize) {
        let is_reservation =
            |kind, sealed: &[u8]| kind == RequestKind::Publish && sealed.len() < MIN_SEALED_MESSAGE_BYTES;
        let is_counted = match packet {
            Packet::Client(wire::ClientFrame { request_id, body: Some(client_frame::Body::Forward(forward)) }) => {
                is_reservation(forward.kind(), &forward.sealed) && self.request_ids.insert((route.number, *request_id))
            }
            Packet::Client(frame) => matches!(frame.body, Some(client_frame::Body::Ticket(_))),
            Packet::Proxy(wire::ProxyFrame { request_id, body }) => {
                matches!(body, Some(proxy_frame::Body::Echo(_)))
                    || self.request_ids.contains(&(route.number, *request_id))
            }
            Packet::Peer(wire::PeerFrame { body: Some(Body::StreamOpen(open)) }) => {
                is_reservation(open.kind(), &open.sealed) && self.request_ids.insert((route.number, open.stream_id))
            }
            Packet::Peer(wire::PeerFrame { body: Some(Body::StreamReply(reply)) }) => {
                self.request_ids.contains(&(route.number, reply.stream_id))
            }
            Packet::Peer(wire::PeerFrame { body: Some(Body::Validation(message)) }) => {
                matches!(message.body, Some(Validation::ReservationRequest(_) | Validation::ReservationAnswer(_)))
            }
            _ => false,
        };
        self.byte_count += if is_counted { byte_count } else { 0 };
    }
}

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
fn reservation_costs_under_a_tenth_more_bytes_and_a_round_trip_unless_it_is_prepared() {
    let measure = |seed, preparation| {
        let mut network = Network::start(RELAY_COUNT, PHONE_COUNT, seed);
        (0..PHONE_COUNT)
            .for_each(|phone| network.update_phone(phone, |core, now| core.handle_event(now, Event::Woken)));
        network.advance_time(SECOND);
        (network.bottlenecks, network.preparation) = (Bottlenecks::limit_links(1000), preparation);
        let p99 = measure_p99(&mut network, |_| {});
        let Bottlenecks { sent_bytes, reservation_meter: ReservationMeter { byte_count, .. }, .. } =
            network.bottlenecks;
        (p99, byte_count as f32 / (sent_bytes - byte_count) as f32)
    };
    let measure =
        |seed| [Preparation::ForAnyChannel, Preparation::Nothing].map(|preparation| measure(seed, preparation));
    check_seeds(&[], measure, |&[(p99, extra_share), (unprepared_p99, _)]| {
        p99 <= MAX_CRASH_P99_MS && unprepared_p99 < 2 * p99 + MAX_PROVING_TIME_MS && extra_share < 0.1
    });
}

#[test]
fn tenth_of_the_relays_crash_while_phones_have_homes() {
    let mut network = Network::start_with_homes(RELAY_COUNT, PHONE_COUNT, 1, Some(tempfile::tempdir().unwrap()));
    let p99 = measure_p99(&mut network, fail_tenth(&[], crash_relays));
    assert!(p99 <= MAX_TOLERATED_CRASH_P99_MS, "p99 = {p99}");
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
