//! Relays with spare capacity whose machines stall, as virtual ones do on a busy host.

use std::time::Duration;

use selkie_harness::Model;
use selkie_protocol::RejectionCode;

use crate::network::{Network, SECOND};
use crate::seeds::check_seeds;
use crate::{compute_p99, list_first_cell};

const RELAY_COUNT: usize = 9;
const PHONE_COUNT: usize = 400;
/// Messages per second. Each of the three coordinators gets as many as at the peak.
const RATE: u32 = 400;
const DURATION_S: u32 = 6;
const STEP: Duration = Duration::from_millis(50);
/// A machine stalls for [`STALL_STEP_COUNT`] of these steps.
const CYCLE_STEP_COUNT: u32 = 18;
const STALL_STEP_COUNT: u32 = 6;

/// Sends traffic while the cell's first `seat_count` relays stall in turn, as they have for some time.
fn run_stalls(seed: u64, seat_count: u32) -> Network {
    let mut network = Network::start(RELAY_COUNT, PHONE_COUNT, seed);
    let cell = list_first_cell(&network);
    let run_for = |network: &mut Network, duration_s: u32| {
        for step in 0..(duration_s * SECOND).div_duration_f64(STEP) as u32 {
            if let Some(seat) = (0..seat_count).find(|seat| step % CYCLE_STEP_COUNT == seat * STALL_STEP_COUNT) {
                network.harness.stall_relay(cell[seat as usize], STEP * STALL_STEP_COUNT);
            }
            network.advance_time(STEP);
        }
    };
    run_for(&mut network, 6);
    network.start_traffic(0..PHONE_COUNT, RATE, DURATION_S);
    run_for(&mut network, DURATION_S);
    network.advance_time(10 * SECOND);
    network
}

#[test]
fn stalling_coordinators_refuse_nothing() {
    let measure = |seed| {
        let mut network = run_stalls(seed, 3);
        let counters = (0..RELAY_COUNT).map(|relay| network.harness.get_relay(relay).unwrap().get_counters());
        let refusal_count: u64 = counters.filter_map(|it| it.rejections.get(&RejectionCode::Overloaded)).sum();
        (refusal_count, compute_p99(&network.take_latencies().concat()))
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
