//! Which relays become an epoch's fanout and witness.
//!
//! A store sees which fanouts register a tag. If each were in its phone's region, the counts per region would identify a
//! group channel in every epoch. A phone therefore pools its region with the nearest hub, one of the few regions with the
//! most coordinators. Messages come from the hubs, so that is hardly a detour. See `journal/fanout-regions.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::RngExt;
use selkie_protocol::{COORDINATOR_SEATS, Epoch, RelayId, RelayInfo, Roster};

use crate::core::context::Context;
use crate::core::proxies::{Proxies, Proxy, Route};
use crate::view::draw_relay;

/// Each further hub multiplies the patterns that a store can tell apart.
const MAX_HUB_COUNT: usize = 3;
/// The share of draws that skip the phone's own region. More hides more, and moves more deliveries to the hubs.
const HUB_ONLY_SHARE: f64 = 1.0 / 3.0;

/// The relays that a request must not go to, or only as a last resort.
pub struct Exclusions<'a> {
    /// The relay that has the subscription's other role.
    pub counterpart: Option<RelayId>,
    /// The fanouts and witnesses of the same and the neighboring epochs.
    pub used_relays: &'a [RelayId],
}

/// Returns one coordinator of each hub.
fn list_hubs(roster: &Roster) -> impl Iterator<Item = &RelayInfo> {
    let mut regions = BTreeMap::<&str, (usize, &RelayInfo)>::new();
    for relay in roster.list_cells().flat_map(|cell| cell.members().take(COORDINATOR_SEATS)) {
        regions.entry(&relay.region).or_insert((0, relay)).0 += 1;
    }
    let mut regions = Vec::from_iter(regions.into_values());
    regions.sort_by_key(|&(seat_count, _)| Reverse(seat_count));
    regions.into_iter().take(MAX_HUB_COUNT).map(|(_, relay)| relay)
}

/// Draws among the relays of the proxy's region and of its nearest hub, or else takes the nearest other.
pub fn draw_fanout(context: &mut Context, proxies: &Proxies, proxy: &Proxy, exclusions: Exclusions) -> Option<Route> {
    let (now, epoch, view) = (context.now, context.get_network_time().epoch(), proxy.view.as_ref()?);
    let get_distance = |relay: &RelayInfo| view.get_distance(&proxy.relay.region, relay);
    let roster = proxies.directory().get_roster(epoch);
    let hub = roster.and_then(|roster| list_hubs(roster).min_by_key(|hub| get_distance(hub)));
    let is_hub_only = context.rng.random_bool(HUB_ONLY_SHARE);
    let target = draw_relay(proxies.directory(), epoch, &mut context.rng, |relay| {
        let is_exposed = (exclusions.counterpart == Some(relay.id), exclusions.used_relays.contains(&relay.id));
        let is_in_hub = hub.is_some_and(|hub| hub.region == relay.region);
        let detour = if is_in_hub { (None, false) } else { (get_distance(relay), is_hub_only) };
        let rank = (proxies.is_avoided(now, relay.id), is_exposed, detour, proxies.is_proxy(relay.id));
        (relay.id != proxy.relay.id).then_some(rank)
    })?;
    Some(Route { connection_id: proxy.connection_id, target })
}

/// A witness's distance delays nothing, so it leaves the nearby relays to the fanouts.
pub fn draw_witness(
    context: &mut Context,
    proxies: &Proxies,
    proxy: &Proxy,
    epoch: Epoch,
    exclusions: Exclusions,
) -> Option<Route> {
    let now = context.now;
    let target = draw_relay(proxies.directory(), epoch.next(), &mut context.rng, |relay| {
        let is_exposed = (exclusions.used_relays.contains(&relay.id), proxies.is_proxy(relay.id));
        let rank = (proxies.is_avoided(now, relay.id), is_exposed, relay.region == proxy.relay.region);
        (relay.id != proxy.relay.id && Some(relay.id) != exclusions.counterpart).then_some(rank)
    })?;
    Some(Route { connection_id: proxy.connection_id, target })
}
