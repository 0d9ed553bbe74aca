//! Which relays belong to which class.

use rand::seq::SliceRandom;
use selkie_protocol::CapacitySection;

use super::derive_rng;
use crate::workload::{NetworkSpec, RelayClass};
use crate::world::apportion_shares;

/// What one relay has and declares.
#[derive(Clone, Copy, Debug)]
pub struct RelaySize {
    pub class: RelayClass,
    pub declared: CapacitySection,
}

/// Returns the size of each of `relay_count` relays, or nothing if `network` has no classes. As an operator would, it
/// puts the registry replicas on relays with at least the median bandwidth.
pub fn draw_sizes(seed: u64, network: &NetworkSpec, relay_count: usize) -> Vec<RelaySize> {
    let classes = &network.relay_classes;
    if classes.is_empty() {
        return Vec::new();
    }
    let mut indices = apportion_shares(&Vec::from_iter(classes.iter().map(|class| class.share)), relay_count);
    indices.sort_unstable();
    // Rounding the running total keeps the overstaters of classes that have less than one each.
    let mut overstated_total = 0.0f64;
    let mut sizes = Vec::from_iter(indices.into_iter().map(|index| {
        let (class, previous_count) = (classes[index], overstated_total.round());
        overstated_total += class.overstated_share;
        RelaySize { class, declared: class.declare_capacity(overstated_total.round() > previous_count) }
    }));
    let mut bandwidths = Vec::from_iter(sizes.iter().map(|size| size.class.mbit_s));
    let median_mbit_s = *bandwidths.select_nth_unstable(relay_count / 2).1;
    sizes.shuffle(&mut derive_rng(seed, "relay classes", 0));
    for replica in 0..network.registry_replicas as usize {
        let offset = sizes[replica..].iter().position(|size| size.class.mbit_s >= median_mbit_s);
        sizes.swap(replica, replica + offset.unwrap_or(0));
    }
    sizes
}
