//! Which relays become an epoch's fanout and witness.
//!
//! A store sees which fanouts register a tag. If each were in its phone's region, the counts per region would identify a
//! group channel in every epoch. The draws therefore ignore the phone's region.
//!
//! A fanout that fails during its epoch is replaced in a hub, one of the few regions with the most coordinators. Deliveries
//! are waiting, and messages pass the hubs anyway. All phones draw from the same hubs. See `journal/fanout-regions.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::RngExt;
use selkie_protocol::{COORDINATOR_SEATS, Epoch, RelayId, RelayInfo, Roster};

use crate::core::context::Context;
use crate::core::proxies::{Proxies, Proxy, Route};
use crate::view::draw_relay;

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

fn list_hubs<'a>(coordinators: impl Iterator<Item = &'a RelayInfo>) -> Vec<&'a str> {
    let mut seat_counts = BTreeMap::<&str, usize>::new();
    for relay in coordinators {
        *seat_counts.entry(&relay.region).or_default() += 1;
    }
    let mut regions = Vec::from_iter(seat_counts.keys().copied());
    regions.sort_by_key(|region| Reverse(seat_counts[region]));
    regions.truncate(MAX_HUB_COUNT);
    regions
}

/// Draws among the relays of all regions or, if `is_urgent`, of the hubs. `degraded_fanouts` are a last resort.
pub fn draw_fanout(
    context: &mut Context,
    proxies: &Proxies,
    proxy: &Proxy,
    exclusions: Exclusions,
    degraded_fanouts: &[RelayId],
    is_urgent: bool,
) -> Option<Route> {
    let (now, epoch) = (context.now, context.get_network_time().epoch());
    let roster = proxies.directory().get_roster(epoch);
    let mut coordinators = roster.map(|roster| list_coordinators(roster)).unwrap_or_default();
    let hubs = list_hubs(coordinators.values().copied());
    coordinators.retain(|_, _| !context.rng.random_bool(COORDINATOR_WEIGHT));
    let target = draw_relay(proxies.directory(), epoch, &mut context.rng, |relay| {
        let is_excluded = (
            exclusions.counterpart == Some(relay.id),
            degraded_fanouts.contains(&relay.id),
            exclusions.used_relays.contains(&relay.id),
        );
        let is_detour = is_urgent && !hubs.contains(&relay.region.as_str());
        let is_skipped = coordinators.contains_key(&relay.id);
        let rank = (proxies.is_avoided(now, relay.id), is_excluded, is_detour, proxies.is_proxy(relay.id), is_skipped);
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
