//! How much of its declared capacity counts for a relay's weights.

use selkie_protocol::{Directory, RelayInfo, wire};

/// Gives a relay that is being admitted its declaration and its credit. `known` is its present entry.
///
/// A new declaration counts only up to the median relay's capacity, or as far as the relay has already earned more.
pub fn set_initial_credit(directory: &Directory, known: Option<&RelayInfo>, relay: &mut RelayInfo) {
    if let Some(known) = known.filter(|known| relay.capacity.is_none() || relay.capacity == known.capacity) {
        (relay.capacity, relay.credit) = (known.capacity, known.credit);
        return;
    }
    let median = compute_median_capacity(directory);
    let earned = known.map_or(median, |known| known.get_credited_capacity().combine_resources(median, u32::max));
    let declared = relay.get_declared_capacity().fold_traffic_limit();
    let credited = Some(declared.combine_resources(earned, u32::min)).filter(|&credited| credited != declared);
    relay.credit = credited.map(|capacity| wire::Credit { capacity: Some(capacity), ..Default::default() });
}

/// Returns the median of each credited resource.
fn compute_median_capacity(directory: &Directory) -> wire::Capacity {
    let staying = directory.relays().filter(|relay| relay.is_staying());
    let resources = Vec::from_iter(staying.map(|relay| relay.get_credited_capacity().list_resources()));
    wire::Capacity::from_resources(std::array::from_fn(|index| {
        let mut amounts = Vec::from_iter(resources.iter().map(|amounts| amounts[index]));
        *amounts.select_nth_unstable(resources.len() / 2).1
    }))
}
