//! Floods of reservations at one cell, each beside honest senders.

use std::collections::BTreeMap;

use selkie_protocol::ReplyOpener;
use selkie_rln::Nullifier;

use super::attestations::send_validation;
use super::reservations::derive_reservation;
use super::*;

const STEP: Duration = Duration::from_millis(10);
const STEP_COUNT: u32 = 400;
/// A seat's burst, and its rate during all steps and the 150 ms in which the last request arrives and waits.
const MAX_SEAT_GRANTS: usize = 2500 + 2500 * 415 / 100;
/// The longest link has 45 ms, and a reservation crosses it twice.
const MAX_HONEST_LATENCY: Duration = Duration::from_millis(200);

/// Sends reservations for one cell. The tester is the honest senders' proxy.
struct Load {
    cluster: Cluster,
    /// The first is the coordinator of all requests.
    validators: Vec<RelayId>,
    rng: ChaCha12Rng,
    /// The honest requests by stream id, with their start times.
    honest_requests: BTreeMap<u64, (ReplyOpener, Timestamp)>,
    /// Sealed replies that the coordinator has sent to other relays.
    forwarded_reply_count: Rc<Cell<usize>>,
}

impl Load {
    fn new() -> Self {
        let mut cluster = Cluster::start();
        let message = make_message(&cluster, EPOCH, 0, b"a");
        let validators = list_validators(&cluster, &message);
        let (coordinator, forwarded_reply_count) = (validators[0], Rc::new(Cell::new(0)));
        let count = forwarded_reply_count.clone();
        cluster.filter = Box::new(move |from, to, body| {
            let is_reply =
                matches!(body, Body::StreamReply(wire::StreamReply { body: Some(stream_reply::Body::Reply(_)), .. }));
            count.set(count.get() + usize::from(is_reply && from == coordinator && to != TESTER));
            true
        });
        let (rng, honest_requests) = (ChaCha12Rng::seed_from_u64(0), BTreeMap::new());
        Self { cluster, validators, rng, honest_requests, forwarded_reply_count }
    }

    fn create_reservation(&mut self) -> wire::Reservation {
        loop {
            let mut bytes = selkie_protocol::hash_bytes(&self.cluster.allocate_number().to_le_bytes());
            bytes[31] = 0;
            let (nullifier, roster) = (Nullifier::from_bytes(&bytes).unwrap(), self.cluster.network.roster());
            if roster.get_validators(&nullifier).ids().eq(self.validators.iter().copied()) {
                let (reservation, owned) = derive_reservation(roster, &nullifier, &bytes);
                return wire::Reservation {
                    key_proof: owned.build_proof(roster, self.validators[0]),
                    ..reservation.to_wire()
                };
            }
        }
    }

    fn send_request(&mut self, proxy: RelayId, second_hop: Option<RelayId>, is_low_priority: bool) {
        let (coordinator, stream_id) = (self.validators[0], self.cluster.allocate_number());
        let publish = wire::Publish { reservation: Some(self.create_reservation()), ..Default::default() };
        let key = self.cluster.network.get_keys(coordinator).sealing_key();
        let (sealed, opener) = seal_request(&key, RequestKind::Publish, &publish, &mut self.rng).unwrap();
        let (kind, next_relay_id) = (RequestKind::Publish.into(), second_hop.map(|_| coordinator.0));
        let open = wire::StreamOpen { stream_id, kind, sealed, is_low_priority, next_relay_id, ..Default::default() };
        self.cluster.send_frame(proxy, second_hop.unwrap_or(coordinator), Body::StreamOpen(open));
        if proxy == TESTER {
            self.honest_requests.insert(stream_id, (opener, self.cluster.get_time()));
        }
    }

    /// Takes the validators after the first two in turn.
    fn get_second_hop(&self, index: u32) -> Option<RelayId> {
        Some(self.validators[2 + index as usize % 6])
    }

    /// Calls `send_step` at each step. Returns the latencies of the honest requests that were granted.
    fn run_steps(&mut self, mut send_step: impl FnMut(&mut Self, u32)) -> Vec<Duration> {
        for step in 0..STEP_COUNT {
            send_step(self, step);
            self.cluster.run_for(STEP);
        }
        self.cluster.run_for(Duration::from_secs(1));
        let find_latency = |(_, time, body): &(_, Timestamp, Body)| {
            let Body::StreamReply(wire::StreamReply {
                stream_id, body: Some(stream_reply::Body::Reply(reply)), ..
            }) = body
            else {
                return None;
            };
            let (opener, start_time) = self.honest_requests.get_mut(stream_id)?;
            let reply::Body::Reserved(reserved) = opener.open_reply(&reply.ciphertext).unwrap() else { return None };
            (reserved.signer_mask.count_ones() == 5).then(|| time.duration_since(*start_time))
        };
        self.cluster.received.iter().filter_map(find_latency).collect()
    }
}

fn assert_all_granted(latencies: &[Duration], expected_count: u32, max_latency: Duration) {
    assert_eq!(latencies.len(), expected_count as usize);
    assert!(latencies.iter().all(|&latency| latency <= max_latency), "{:?}", latencies.iter().max());
}

/// At ten times the peak a seat has 1,333 messages a second, and 2,000 if another seat has failed.
#[test]
fn seat_grants_2400_honest_reservations_a_second() {
    let latencies = Load::new().run_steps(|load, _| (0..24).for_each(|_| load.send_request(TESTER, None, false)));
    assert_all_granted(&latencies, 24 * STEP_COUNT, MAX_HONEST_LATENCY);
}

#[test]
fn lying_second_hop_gets_only_the_rate_that_others_leave() {
    let mut load = Load::new();
    let latencies = load.run_steps(|load, _| {
        (0..60).for_each(|_| load.send_request(load.validators[1], None, false));
        (0..10).for_each(|_| load.send_request(TESTER, None, false));
    });
    assert_all_granted(&latencies, 10 * STEP_COUNT, MAX_HONEST_LATENCY);
    let grant_count = load.forwarded_reply_count.get() + latencies.len();
    assert!((MAX_SEAT_GRANTS - 500..=MAX_SEAT_GRANTS).contains(&grant_count), "{grant_count}");
}

/// The coordinator cannot tell the flood from the honest requests, which share its second hops.
#[test]
fn lying_proxy_is_throttled_by_the_second_hops() {
    let mut load = Load::new();
    let latencies = load.run_steps(|load, step| {
        load.send_request(TESTER, load.get_second_hop(step), false);
        (0..60).for_each(|index| load.send_request(load.validators[1], load.get_second_hop(index), false));
    });
    let (granted_count, flood_count) = (latencies.len(), load.forwarded_reply_count.get() - latencies.len());
    assert!(granted_count >= STEP_COUNT as usize * 97 / 100, "{granted_count}");
    assert!(flood_count < MAX_SEAT_GRANTS * 3 / 4, "{flood_count}");
}

/// Each proxy marks the excess of the member as hedges. No proxy forwards enough of them to be throttled.
#[test]
fn member_that_floods_through_every_proxy_gets_only_the_spare_rate() {
    let mut load = Load::new();
    let latencies = load.run_steps(|load, step| {
        load.send_request(TESTER, load.get_second_hop(step), false);
        (0..60).for_each(|index| load.send_request(load.get_second_hop(index).unwrap(), None, true));
    });
    assert_all_granted(&latencies, STEP_COUNT, MAX_HONEST_LATENCY + Duration::from_millis(90));
    assert!(load.forwarded_reply_count.get() <= MAX_SEAT_GRANTS);
}

#[test]
fn lying_coordinator_is_limited_by_each_validator_and_blocks_no_other() {
    let mut load = Load::new();
    let (liar, victim) = (load.validators[7], load.validators[0]);
    let latencies = load.run_steps(|load, _| {
        load.send_request(TESTER, None, false);
        for _ in 0..100 {
            let request = wire::ReservationRequest { request_id: 0, reservations: vec![load.create_reservation()] };
            send_validation(&mut load.cluster, liar, victim, Validation::ReservationRequest(request));
        }
    });
    assert_all_granted(&latencies, STEP_COUNT, MAX_HONEST_LATENCY);
    let segment = selkie_storage::SegmentId { kind: "reservations-v1", number: EPOCH.0 };
    load.cluster.kill_relay(victim);
    let stored_count = load.cluster.open_storage(victim).scan(segment).unwrap().len();
    // The burst, 1,000 a second and the honest ones.
    assert!((14_000..=10_000 + 4000 + 400).contains(&stored_count), "{stored_count}");
}
