//! Which relays become an epoch's fanout and witness.
//!
//! A store sees which fanouts register a tag. If each were in its phone's region, the counts per region would identify a
//! group channel in every epoch. The draws therefore ignore regions.
//!
//! Only a fanout that fails during its epoch is replaced nearby, because deliveries are waiting. The phone then pools its
//! region with the nearest hub, one of the few regions with the most coordinators. See `journal/fanout-regions.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::RngExt;
use selkie_protocol::{COORDINATOR_SEATS, Epoch, RelayId, RelayInfo, Roster};

use crate::core::context::Context;
use crate::core::proxies::{Proxies, Proxy, Route};
use crate::view::draw_relay;

/// Each further hub multiplies the patterns that a store can tell apart.
const MAX_HUB_COUNT: usize = 3;
/// The share of draws in which a coordinator is a candidate. Coordinators limit the network's capacity, and with this
/// weight they serve fewer subscriptions than the average relay.
const COORDINATOR_WEIGHT: f64 = 0.25;

/// The relays that a request must not go to, or only as a last resort.
pub struct Exclusions<'a> {
    /// The relay that has the subscription's other role.
    pub counterpart: Option<RelayId>,
    /// The fanouts and witnesses of the same and the neighboring epochs.
    pub used_relays: &'a [RelayId],
}

fn list_coordinators(roster: &Roster) -> BTreeMap<RelayId, &RelayInfo> {
    let seats = roster.list_cells().flat_map(|cell| cell.members().take(COORDINATOR_SEATS));
    seats.map(|relay| (relay.id, &**relay)).collect()
}

/// Returns one of `coordinators` for each hub.
fn list_hubs<'a>(coordinators: impl Iterator<Item = &'a RelayInfo>) -> impl Iterator<Item = &'a RelayInfo> {
    let mut regions = BTreeMap::<&str, (usize, &RelayInfo)>::new();
    for relay in coordinators {
        regions.entry(&relay.region).or_insert((0, relay)).0 += 1;
    }
    let mut regions = Vec::from_iter(regions.into_values());
    regions.sort_by_key(|&(seat_count, _)| Reverse(seat_count));
    regions.into_iter().take(MAX_HUB_COUNT).map(|(_, relay)| relay)
}

/// Draws among the relays of all regions or, if `is_urgent`, of the proxy's region and its nearest hub.
pub fn draw_fanout(
    context: &mut Context,
    proxies: &Proxies,
    proxy: &Proxy,
    exclusions: Exclusions,
    is_urgent: bool,
) -> Option<Route> {
    let (now, epoch, view) = (context.now, context.get_network_time().epoch(), proxy.view.as_ref()?);
    let get_distance = |relay: &RelayInfo| view.get_distance(&proxy.relay.region, relay);
    let roster = proxies.directory().get_roster(epoch);
    let mut coordinators = roster.map(|roster| list_coordinators(roster)).unwrap_or_default();
    let hub = list_hubs(coordinators.values().copied()).min_by_key(|hub| get_distance(hub));
    coordinators.retain(|_, _| !context.rng.random_bool(COORDINATOR_WEIGHT));
    let target = draw_relay(proxies.directory(), epoch, &mut context.rng, |relay| {
        let is_exposed = (exclusions.counterpart == Some(relay.id), exclusions.used_relays.contains(&relay.id));
        let detour = get_distance(relay).filter(|_| is_urgent && hub.is_none_or(|hub| hub.region != relay.region));
        let is_skipped = coordinators.contains_key(&relay.id);
        let rank = (proxies.is_avoided(now, relay.id), is_exposed, detour, proxies.is_proxy(relay.id), is_skipped);
        (relay.id != proxy.relay.id).then_some(rank)
    })?;
    Some(Route { connection_id: proxy.connection_id, target })
}

/// Draws among the relays of all regions, except the fanout.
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
        let rank = (proxies.is_avoided(now, relay.id), is_exposed);
        (relay.id != proxy.relay.id && Some(relay.id) != exclusions.counterpart).then_some(rank)
    })?;
    Some(Route { connection_id: proxy.connection_id, target })
}
