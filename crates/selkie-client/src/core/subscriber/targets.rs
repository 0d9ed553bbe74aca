//! Which relays become an epoch's fanout and witness.
//!
//! A store sees which fanouts register a tag. If each were in its phone's region, the counts per region would identify a
//! group channel in every epoch. The draws therefore ignore the phone's region.
//!
//! A fanout that fails during its epoch is replaced in a hub, one of the few regions with the most coordinators. Deliveries
//! are waiting, and messages pass the hubs anyway. All phones draw from the same hubs. See `journal/fanout-regions.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use selkie_protocol::{COORDINATOR_SEATS, Epoch, RelayId, RelayInfo, Roster, Timestamp};

use crate::core::connections::{MIN_SEPARATING_ROSTER, Proxy};
use crate::core::context::Context;
use crate::core::requests::{Requests, Route};
use crate::view::draw_relay;

const MAX_HUB_COUNT: usize = 3;
/// The share of draws in which a coordinator is a candidate. Coordinators limit the network's capacity, and with this
/// weight they serve fewer subscriptions than the average relay.
const COORDINATOR_WEIGHT: f64 = 0.25;
/// The request's proxy, which cannot be its fanout, and a neighboring epoch's fanout and witness.
const RESERVED_RELAY_COUNT: usize = 3;

/// The relays that a request must not go to, or only as a last resort.
pub struct Exclusions<'a> {
    /// The relay that has the subscription's other role.
    pub counterpart: Option<RelayId>,
    pub used_relays: &'a UsedRelays,
    /// Those of the subscription's epoch.
    pub second_hop_ids: BTreeSet<RelayId>,
}

/// The fanouts and witnesses that a draw for one epoch avoids.
#[derive(Default)]
pub struct UsedRelays {
    /// The last ones of each subscription of the same and the neighboring epochs.
    pub latest_ids: Vec<RelayId>,
    /// All of the neighboring epochs, including replaced ones.
    pub neighboring_ids: Vec<RelayId>,
}

impl UsedRelays {
    fn rank_relay(&self, relay_id: RelayId) -> (bool, bool) {
        (self.latest_ids.contains(&relay_id), self.neighboring_ids.contains(&relay_id))
    }
}

/// Whether a replacement of a fanout of `epoch` leaves enough unused relays for the next requests. A small roster has too few
/// to spare any, and promises no separation.
pub fn has_spare_fanout(
    now: Timestamp,
    requests: &Requests,
    epoch: Epoch,
    used_relays: &UsedRelays,
    degraded_fanouts: &[RelayId],
) -> bool {
    let relays = requests.view().directory().get_roster(epoch).map_or(&[][..], |roster| roster.relays());
    let unused = relays.iter().filter(|relay| {
        !requests.connections.is_avoided(now, relay.id)
            && !degraded_fanouts.contains(&relay.id)
            && used_relays.rank_relay(relay.id) == (false, false)
    });
    relays.len() < MIN_SEPARATING_ROSTER || unused.count() > RESERVED_RELAY_COUNT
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
    requests: &Requests,
    proxy: &Proxy,
    exclusions: Exclusions,
    degraded_fanouts: &[RelayId],
    is_urgent: bool,
) -> Option<Route> {
    let (now, epoch) = (context.now, context.get_network_time().epoch());
    let roster = requests.view().directory().get_roster(epoch);
    let mut coordinators = roster.map(|roster| list_coordinators(roster)).unwrap_or_default();
    let hubs = list_hubs(coordinators.values().copied());
    coordinators.retain(|_, _| !context.rng.random_bool(COORDINATOR_WEIGHT));
    let target = draw_relay(requests.view().directory(), epoch, &mut context.rng, |relay| {
        let is_excluded = (
            exclusions.counterpart == Some(relay.id),
            degraded_fanouts.contains(&relay.id),
            exclusions.used_relays.rank_relay(relay.id),
        );
        let is_detour = is_urgent && !hubs.contains(&relay.region.as_str());
        let is_skipped = coordinators.contains_key(&relay.id);
        let rank = (
            requests.connections.is_avoided(now, relay.id),
            is_excluded,
            exclusions.second_hop_ids.contains(&relay.id),
            is_detour,
            requests.connections.is_proxy(relay.id),
            is_skipped,
        );
        (relay.id != proxy.relay.id).then_some(rank)
    })?;
    Some(Route { connection_id: proxy.connection_id, target })
}

/// Draws among the relays of all regions, except the fanout.
pub fn draw_witness(
    context: &mut Context,
    requests: &Requests,
    proxy: &Proxy,
    epoch: Epoch,
    exclusions: Exclusions,
) -> Option<Route> {
    let now = context.now;
    let target = draw_relay(requests.view().directory(), epoch.next(), &mut context.rng, |relay| {
        let is_exposed = (
            exclusions.used_relays.rank_relay(relay.id),
            exclusions.second_hop_ids.contains(&relay.id),
            requests.connections.is_proxy(relay.id),
        );
        let rank = (requests.connections.is_avoided(now, relay.id), is_exposed);
        (relay.id != proxy.relay.id && Some(relay.id) != exclusions.counterpart).then_some(rank)
    })?;
    Some(Route { connection_id: proxy.connection_id, target })
}
