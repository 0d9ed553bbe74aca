//! Which relays share a provider or an owner.

use rand::seq::SliceRandom;

use super::derive_rng;

/// Returns each relay's index into `shares`, or `None` for one with a domain of its own. Each domain gets about its share of
/// `capacities`, and at least one relay while any are left. `purpose` names the random stream.
pub(super) fn draw_domains(seed: u64, purpose: &str, shares: &[f64], capacities: &[f64]) -> Vec<Option<u32>> {
    let mut turns = Vec::from_iter(0..capacities.len());
    turns.shuffle(&mut derive_rng(seed, purpose, 0));
    let mut free_relays = Vec::from_iter(0..capacities.len());
    free_relays.sort_by_key(|&relay| turns[relay]);
    let mut domains = vec![None; capacities.len()];
    for (index, share) in (0..).zip(shares) {
        let mut remainder = share * capacities.iter().sum::<f64>();
        let mut members = Vec::from_iter(free_relays.extract_if(.., |&mut relay| {
            let is_closer = capacities[relay] / 2.0 <= remainder;
            remainder -= if is_closer { capacities[relay] } else { 0.0 };
            is_closer
        }));
        if members.is_empty() && !free_relays.is_empty() {
            members.push(free_relays.remove(0));
        }
        members.into_iter().for_each(|relay| domains[relay] = Some(index));
    }
    domains
}

/// Returns the label that `relay` declares. If no relay shares a domain, none declares one.
pub fn format_domain(domains: &[Option<u32>], relay: usize) -> String {
    match domains.get(relay) {
        Some(Some(index)) => format!("shared-{}", index + 1),
        _ if domains.iter().any(Option::is_some) => format!("own-{relay}"),
        _ => String::new(),
    }
}
