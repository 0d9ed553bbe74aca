//! Random operations and faults of several members and devices, checked against a model.
//!
//! `MODEL_SEEDS=0-499` selects other seeds. `MODEL_SHRINK=1` prints the steps that each failure needs, which takes minutes.

mod devices;
mod oracle;
mod run;
mod steps;

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::panic::catch_unwind;

use self::oracle::Violations;
use self::steps::Step;

const DEFAULT_SEEDS: RangeInclusive<u64> = 0..=15;
/// The number of tests among which the seeds are divided, so that they run in parallel.
const SHARD_COUNT: u64 = 4;

fn find_violations(seed: u64, steps: &[Step]) -> Violations {
    catch_unwind(|| run::run_steps(seed, steps)).unwrap_or_else(|payload| {
        let detail = payload.downcast_ref::<String>().map(|text| &**text).or(payload.downcast_ref().copied());
        Violations([("no panic", detail.unwrap_or_default().into())].into())
    })
}

/// Removes each kind of step, and then ever shorter runs of steps, as long as `rule` is violated.
fn shrink_steps(seed: u64, mut steps: Vec<Step>, rule: &str) -> Vec<Step> {
    for kind in HashSet::<_>::from_iter(steps.iter().map(Step::get_kind)) {
        let candidate = Vec::from_iter(steps.iter().copied().filter(|step| step.get_kind() != kind));
        if find_violations(seed, &candidate).0.contains_key(rule) {
            steps = candidate;
        }
    }
    let mut run_length = steps.len().div_ceil(2);
    while run_length > 0 {
        let step_count = steps.len();
        for start_index in (0..step_count).step_by(run_length).rev() {
            let candidate = [&steps[..start_index], &steps[steps.len().min(start_index + run_length)..]].concat();
            if find_violations(seed, &candidate).0.contains_key(rule) {
                steps = candidate;
            }
        }
        if run_length > 1 || steps.len() == step_count {
            run_length /= 2;
        }
    }
    steps
}

fn check_shard(shard_index: u64) {
    let seeds = std::env::var("MODEL_SEEDS").map_or(DEFAULT_SEEDS, |range| {
        let (first, last) = range.split_once('-').unwrap_or((&range, &range));
        first.parse().unwrap()..=last.parse().unwrap()
    });
    let failed_seeds = Vec::from_iter(seeds.filter(|seed| seed % SHARD_COUNT == shard_index).filter(|&seed| {
        let steps = steps::generate_steps(seed);
        let Violations(violations) = find_violations(seed, &steps);
        violations.iter().for_each(|(rule, detail)| println!("seed {seed} violates \"{rule}\": {detail}"));
        let Some(rule) = violations.keys().next() else { return false };
        if std::env::var_os("MODEL_SHRINK").is_some() {
            let steps = shrink_steps(seed, steps, rule);
            let lines = String::from_iter(steps.iter().map(|step| format!("\n  {step:?}")));
            println!("seed {seed}, shrunk: {:?}{lines}", find_violations(seed, &steps).0);
        }
        true
    }));
    assert_eq!(failed_seeds, [0; 0]);
}

#[test]
fn random_histories_keep_every_rule_in_shard_0() {
    check_shard(0);
}

#[test]
fn random_histories_keep_every_rule_in_shard_1() {
    check_shard(1);
}

#[test]
fn random_histories_keep_every_rule_in_shard_2() {
    check_shard(2);
}

#[test]
fn random_histories_keep_every_rule_in_shard_3() {
    check_shard(3);
}
