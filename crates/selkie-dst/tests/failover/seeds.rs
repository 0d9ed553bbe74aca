//! Runs a scenario with many seeds, so that no change passes or fails by the luck of one.
//!
//! `FAILOVER_SEEDS=1-3,27` runs other seeds instead.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rayon::prelude::*;

const DEFAULT_SEEDS: RangeInclusive<u64> = 1..=20;
const MAX_MISS_COUNT: usize = 4;

fn parse_seeds(text: &str) -> Option<Vec<u64>> {
    let parse_range = |range: &str| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    Some(text.split(',').map(parse_range).collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Returns each seed with its result. `further_seeds` can lie beyond the usual ones. A panic in any seed fails the test.
pub fn run_seeds<T: Debug + Send>(further_seeds: &[u64], run: impl Fn(u64) -> T + Sync) -> Vec<(u64, T)> {
    let seeds = match std::env::var("FAILOVER_SEEDS") {
        Ok(text) => parse_seeds(&text).expect("FAILOVER_SEEDS is a list of numbers and ranges, such as 1-3,27"),
        Err(_) => Vec::from_iter(BTreeSet::from_iter(DEFAULT_SEEDS.chain(further_seeds.iter().copied()))),
    };
    // The panic hook has printed the message, but perhaps into the output of the test that started the thread.
    let run_seed = |seed| {
        catch_unwind(AssertUnwindSafe(|| (seed, run(seed)))).map_err(|panic| match panic.downcast::<String>() {
            Ok(message) => format!("seed {seed}: {message}"),
            Err(panic) => format!("seed {seed}: {}", panic.downcast_ref::<&str>().unwrap_or(&"panic")),
        })
    };
    let (mut results, mut failures) = (Vec::new(), Vec::new());
    for result in seeds.into_par_iter().with_max_len(1).map(run_seed).collect::<Vec<_>>() {
        result.map_or_else(|failure| failures.push(failure), |result| results.push(result));
    }
    println!("{}: {results:?}", std::thread::current().name().unwrap());
    assert!(failures.is_empty(), "{failures:#?}");
    results
}

/// Expects `is_within_limit` to hold for the result of each seed.
pub fn check_seeds<T: Debug + Send>(
    further_seeds: &[u64],
    run: impl Fn(u64) -> T + Sync,
    is_within_limit: impl Fn(&T) -> bool,
) {
    let mut misses = run_seeds(further_seeds, run);
    misses.retain(|(_, result)| !is_within_limit(result));
    assert!(misses.is_empty(), "these seeds and results miss the limit: {misses:?}");
}

/// For a goal that a known issue misses in a few seeds. It must hold in `pinned_seeds` and in all but four of the others,
/// and `is_tolerable` in every seed.
pub fn check_most_seeds<T: Debug + Send>(
    pinned_seeds: &[u64],
    run: impl Fn(u64) -> T + Sync,
    meets_goal: impl Fn(&T) -> bool,
    is_tolerable: impl Fn(&T) -> bool,
) {
    let mut misses = run_seeds(pinned_seeds, run);
    misses.retain(|(_, result)| !meets_goal(result));
    let is_allowed = |(seed, result): &(u64, T)| !pinned_seeds.contains(seed) && is_tolerable(result);
    assert!(
        misses.len() <= MAX_MISS_COUNT && misses.iter().all(is_allowed),
        "these seeds and results miss the limit: {misses:?}"
    );
}
