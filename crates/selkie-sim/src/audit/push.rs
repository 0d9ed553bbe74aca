//! The audit of push tokens and of the gateway.

use aho_corasick::AhoCorasick;

use super::sample::{Evidence, Sample, Search};
use super::scanner::{Hit, Scanner};
use super::subjects::Prefix;
use crate::history::RelayIndex;

/// A smaller network has too few relays outside a message's stores to scatter its tokens.
pub const MIN_SCATTERING_RELAYS: usize = 20;
/// A liar or a partition can cause single cases, so a finding needs this many, and half of all.
const MIN_FINDING_CASES: usize = 20;

/// Finds the tokens of followed messages.
#[derive(Default)]
pub struct TokenScanner(Option<AhoCorasick>);

impl TokenScanner {
    pub fn new(prefixes: Vec<Prefix>) -> Self {
        Self((!prefixes.is_empty()).then(|| AhoCorasick::new(prefixes).expect("the number of subjects is bounded")))
    }

    pub fn has_match(&self, data: &[u8]) -> bool {
        self.0.as_ref().is_some_and(|automaton| automaton.is_match(data))
    }
}

/// The gateway's `files` may hold handles, and its `log` no private value at all. `scanners` are for binary data and text.
pub fn inspect_gateway(scanners: [&Scanner; 2], files: &[(String, Vec<u8>)], log: &[u8]) -> Sample {
    let mut search = Search::default();
    let mut inspect_data = |name: &str, hits: Vec<(usize, Hit)>, allows_handles: bool| {
        let is_leak = |hit: &Hit| !matches!((hit, allows_handles), (Hit::Mention(_), _) | (Hit::Handle(_), true));
        let leak = hits.into_iter().map(|(_, hit)| hit).find(is_leak);
        search.judged_count += 1;
        search.add_findings(leak.map(|hit| format!("{} is in the gateway's {name}", hit.describe())));
    };
    files.iter().for_each(|(name, contents)| inspect_data(name, scanners[0].find_hits(contents), true));
    inspect_data("log", scanners[1].find_hits(log), false);
    Sample { searches: [(Evidence::Gateway, search)].into(), ..Sample::default() }
}

/// The cases are the stores that have passed a followed message's tokens to forwarders.
pub fn judge_forwarders(sample: &Sample) -> Sample {
    let (mut case_count, mut batched_count, mut inside_count) = (0, 0, 0);
    for trace in sample.traces.values() {
        for (store, forwarders) in &trace.forwarders {
            let is_other_store = |relay: &RelayIndex| relay != store && trace.stores.contains(relay);
            case_count += 1;
            batched_count += usize::from(forwarders.len() == 1);
            inside_count += usize::from(forwarders.iter().any(is_other_store));
        }
    }
    let leaks = [
        (batched_count, "all tokens of a message to one forwarder"),
        (inside_count, "a token to another of its stores"),
    ];
    let describe_leak = |(count, leak)| {
        (count >= MIN_FINDING_CASES.max(case_count / 2))
            .then(|| format!("stores pass {leak} in {count} of {case_count} cases"))
    };
    let search =
        Search { judged_count: case_count as u64, findings: leaks.into_iter().filter_map(describe_leak).collect() };
    Sample { searches: [(Evidence::Forwarders, search)].into(), ..Sample::default() }
}
