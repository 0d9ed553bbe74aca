//! Divides an epoch's relays into second hops and fanouts. A relay with both roles could match a request with a delivery by time.

use std::collections::BTreeSet;

use selkie_protocol::{Directory, Epoch, RelayId};

/// Each half of a smaller roster could lack a fanout and a witness beside the phone's two proxies.
const MIN_DIVIDED_ROSTER: usize = 8;

/// Returns every second relay of each region, the same for all phones. The halves swap with each epoch, so that even a
/// phone that has restarted gives no fanout two neighboring epochs. That also holds in a roster that uses no second hops.
pub fn list_second_hops(directory: &Directory, epoch: Epoch) -> BTreeSet<RelayId> {
    let roster = directory.get_roster(epoch).filter(|roster| roster.relays().len() >= MIN_DIVIDED_ROSTER);
    let relays = roster.into_iter().flat_map(|roster| roster.relays());
    let sorted = BTreeSet::from_iter(relays.map(|relay| (&relay.region, relay.id)));
    sorted.into_iter().skip((epoch.0 % 2) as usize).step_by(2).map(|(_, relay_id)| relay_id).collect()
}
