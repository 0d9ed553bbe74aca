//! Removes one safety mechanism at a time, and expects the oracle to notice. `scripts/check-mutations.sh` runs it.

use rayon::prelude::*;
use selkie_dst::{Scenario, run_scenario};

/// The search for a seed that detects a mutation ends here.
const MAX_SEED_COUNT: u64 = 1_000;
/// The name of the `fail_point!` that removes a mechanism, and a part of the expected violation.
const MUTATIONS: [(&str, &str); 8] = [
    ("vote_quorum", "two certificates"),
    ("incarnation_check", "two certificates"),
    ("record_merge", "two certificates"),
    ("second_verifier", "invalid proof got a vote"),
    ("share_forwarding", "is not removed"),
    ("blocklist", "after its removal"),
    ("fsync", "power loss would remove"),
    ("deduplication", "twice"),
];

fn has_violation(seed: u64, expected: &str) -> bool {
    run_scenario(&Scenario::generate(seed), false).violations.iter().any(|violation| violation.contains(expected))
}

/// Fail points are global to the process, so one test takes them in turn.
#[test]
fn oracle_detects_each_mutation() {
    let mut undetected_names = Vec::new();
    for (name, expected) in MUTATIONS {
        fail::cfg(name, "return").unwrap();
        let seed = (0..MAX_SEED_COUNT).par_bridge().find_any(|seed| has_violation(*seed, expected));
        fail::remove(name);
        match seed.filter(|seed| !has_violation(*seed, expected)) {
            Some(seed) => println!("{name}: detected by seed {seed}"),
            None => undetected_names.push(name),
        }
    }
    assert!(undetected_names.is_empty(), "the fail points {undetected_names:?} are missing, or cause no violation");
}
