//! A quick set of seeds. `selkie-dst --seed N --trace` replays one.

use rayon::prelude::*;
use selkie_dst::{Scenario, Totals, run_scenario};

const QUICK_SEED_COUNT: u64 = 64;

#[test]
fn every_promise_holds() {
    let run_seed = |seed| {
        let outcome = run_scenario(&Scenario::generate(seed), false);
        assert_eq!(outcome.violations, [""; 0], "seed {seed}");
        outcome.totals
    };
    let totals = (0..QUICK_SEED_COUNT).into_par_iter().map(run_seed).reduce(Totals::default, Totals::merge);
    for kind in ["crashes", "deliveries", "receipts", "offenders", "offenders' certificates", "messages after removal"]
    {
        assert!(totals.0[kind] >= QUICK_SEED_COUNT, "too few cases of {kind}: {totals}");
    }
}

/// In both, a store restarts between a failed fsync and a repeated write.
#[test]
fn seeds_that_once_failed_pass() {
    for seed in [8125, 9653] {
        assert_eq!(run_scenario(&Scenario::generate(seed), false).violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second, other] = [7, 7, 8].map(|seed| run_scenario(&Scenario::generate(seed), false));
    assert_eq!(first, second);
    assert_ne!(first.digest, other.digest);
}
