//! Which relays share a provider or an owner.

use rand::seq::SliceRandom;

use super::derive_rng;

/// Returns each relay's index into `shares`, or `None` for one with a domain of its own. Each share gets at least one of the
/// `relay_count` first relays while any are left. `purpose` names the random stream.
pub(super) fn draw_domains(seed: u64, purpose: &str, shares: &[f64], relay_count: u32) -> Vec<Option<u32>> {
    let count_relays = |share: f64| ((share * f64::from(relay_count)).round() as usize).max(1);
    let members = (0..).zip(shares).flat_map(|(index, &share)| vec![Some(index); count_relays(share)]);
    let mut domains = Vec::from_iter(members.chain(std::iter::repeat(None)).take(relay_count as usize));
    domains.shuffle(&mut derive_rng(seed, purpose, 0));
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
