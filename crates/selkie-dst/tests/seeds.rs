//! A quick set of seeds. `selkie-dst --seed N --trace` replays one.

use rayon::prelude::*;
use selkie_dst::{Outcome, Scenario, Totals, run_replicas, run_scenario};

const QUICK_SEED_COUNT: u64 = 64;
const TAMPERING_SEED_COUNT: u64 = 32;
const PREPARATION_SEED_COUNT: u64 = 16;
const DEVICE_SEED_COUNT: u64 = 24;
const RING_SEED_COUNT: u64 = 12;
const ZONE_CUT_SEED_COUNT: u64 = 2;
const ZONE_CUT_START_SEED_COUNT: u64 = 80;
const REPLICA_SEED_COUNT: u64 = 15;

/// Expects no violation in the first `seed_count` seeds, and returns their totals.
fn run_seeds(seed_count: u64, run: impl Fn(u64) -> Outcome + Sync) -> Totals {
    let run_seed = |seed| {
        let outcome = run(seed);
        assert_eq!(outcome.violations, [""; 0], "seed {seed}");
        outcome.totals
    };
    (0..seed_count).into_par_iter().map(run_seed).reduce(Totals::default, Totals::merge)
}

#[test]
fn every_promise_holds() {
    let totals = run_seeds(QUICK_SEED_COUNT, |seed| run_scenario(&Scenario::generate(seed), false));
    for kind in ["crashes", "deliveries", "receipts", "offenders", "offenders' certificates", "messages after removal"]
    {
        assert!(totals.0[kind] >= QUICK_SEED_COUNT, "too few cases of {kind}: {totals}");
    }
}

#[test]
fn every_promise_holds_while_phones_prepare_their_messages() {
    let check_seeds = |seed_count, generate_scenario: fn(u64) -> Scenario| {
        let totals = run_seeds(seed_count, |seed| run_scenario(&generate_scenario(seed).prepare_messages(), false));
        // A seed has at least 20 messages, and each needs three answers besides the coordinator's own.
        assert!(totals.0.get("reservation answers") >= Some(&(60 * seed_count)), "too few reservations: {totals}");
    };
    check_seeds(2 * PREPARATION_SEED_COUNT, Scenario::generate);
    check_seeds(PREPARATION_SEED_COUNT, Scenario::generate_with_tampering);
    check_seeds(ZONE_CUT_SEED_COUNT, Scenario::generate_zone_cut);
}

/// Pitfall test (quota): Two devices that send side by side get nobody slashed, while offenders still are.
#[test]
fn every_promise_holds_while_each_member_has_two_devices() {
    let totals = run_seeds(DEVICE_SEED_COUNT, |seed| run_scenario(&Scenario::generate(seed).pair_devices(), false));
    for kind in ["crashes", "offenders", "reservation conflicts"] {
        assert!(totals.0[kind] >= DEVICE_SEED_COUNT, "too few cases of {kind}: {totals}");
    }
}

#[test]
fn every_promise_holds_across_the_switch_from_the_ring_to_the_seat_table() {
    run_seeds(RING_SEED_COUNT, |seed| run_scenario(&Scenario::generate(seed).pair_devices().start_on_ring(), false));
}

/// The lying proxy is in fewer of a message's groups than the phone's other proxy.
#[test]
fn retries_leave_a_lying_proxy_among_eight_relays() {
    assert_eq!(run_scenario(&Scenario::generate_with_tampering(30).pair_devices(), false).violations, [""; 0]);
}

/// In both, a store restarts between a failed fsync and a repeated write.
#[test]
fn seeds_that_once_failed_pass() {
    for seed in [8125, 9653] {
        assert_eq!(run_scenario(&Scenario::generate(seed), false).violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn store_that_restarts_after_a_failed_fsync_signs_only_for_durable_messages() {
    let totals = run_seeds(4, |seed| run_scenario(&Scenario::generate_restart_after_failed_fsync(seed), false));
    assert_eq!(totals.0["crashes"], 2 * 4);
}

#[test]
fn no_tampering_stops_or_bloats_the_network() {
    let totals = run_seeds(TAMPERING_SEED_COUNT, |seed| run_scenario(&Scenario::generate_with_tampering(seed), false));
    let lies = ["dropped", "repeated", "delayed", "broadcast", "padded", "mutated"].map(|lie| format!("{lie} frames"));
    for kind in lies.iter().map(String::as_str).chain(["forged refusals", "progress probes", "relay sizes"]) {
        assert!(totals.0[kind] >= TAMPERING_SEED_COUNT, "too few cases of {kind}: {totals}");
    }
}

/// A proxy repeats each publish, and passes on the coordinator's refusal of a copy.
#[test]
fn phone_leaves_a_proxy_that_provokes_sealed_refusals() {
    assert_eq!(run_scenario(&Scenario::generate_with_tampering(383), false).violations, [""; 0]);
}

#[test]
fn cut_off_zone_delivers_for_ten_minutes_and_the_heal_completes_its_messages() {
    let totals = run_seeds(ZONE_CUT_SEED_COUNT, |seed| run_scenario(&Scenario::generate_zone_cut(seed), false));
    let healed = ["out of", "into"].map(|direction| format!("deliveries {direction} a healed zone"));
    for kind in healed.iter().map(String::as_str).chain(["deliveries in a cut", "catch-ups in a cut"]) {
        assert!(totals.0[kind] >= 15 * ZONE_CUT_SEED_COUNT, "too few cases of {kind}: {totals}");
    }
}

/// In 75, 95 and 101 a message of the cut's first 2 s needs a new proxy or id. In 99 a fanout fails just before the heal.
/// In 151 the sender's dials across the cut fill its list of proxies. The rest send just after the cut.
#[test]
fn zone_cut_seeds_that_once_failed_pass() {
    [75, 95, 99, 101, 151, 157, 209, 409, 411].into_par_iter().for_each(|seed| {
        assert_eq!(run_scenario(&Scenario::generate_zone_cut(seed), false).violations, [""; 0], "seed {seed}");
    });
}

/// Such a message can need a new proxy and then a reservation.
#[test]
fn message_at_the_start_of_a_zone_cut_takes_at_most_two_seconds() {
    let list_violations = |seed| run_scenario(&Scenario::generate_zone_cut_start(seed), false).violations;
    let violations: Vec<_> = (0..ZONE_CUT_START_SEED_COUNT).into_par_iter().flat_map(list_violations).collect();
    assert_eq!(violations, [""; 0]);
}

#[test]
fn no_tampering_replica_stops_the_registry() {
    selkie_registry::exit_on_task_panic();
    assert!(run_seeds(REPLICA_SEED_COUNT, run_replicas).0["registrations"] >= REPLICA_SEED_COUNT);
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second, other] = [7, 7, 8].map(|seed| run_scenario(&Scenario::generate(seed), false));
    assert_eq!(first, second);
    assert_ne!(first.digest, other.digest);
    let [first, second] = [7, 7].map(|seed| run_scenario(&Scenario::generate_with_tampering(seed), false));
    assert_eq!(first, second);
}
