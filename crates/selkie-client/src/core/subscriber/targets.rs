//! Which relays become an epoch's fanout and witness.
//!
//! A store sees which fanouts register a tag. If each were in its phone's region, the counts per region would identify a
//! group channel in every epoch. The draws therefore ignore the phone's region.
//!
//! Fanouts are in the hubs, which messages pass anyway. See `journal/fanout-regions.md`.

use std::collections::BTreeSet;

use rand::RngExt;
use selkie_protocol::{Epoch, RelayId, Timestamp};

use crate::core::connections::{MIN_SEPARATING_ROSTER, Proxy};
use crate::core::context::Context;
use crate::core::hubs::list_hubs;
use crate::core::requests::{Requests, Route};
use crate::draw::{draw_relay, draw_skipped_relays};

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
    /// The proxies that the request itself avoids.
    pub separated_proxy_ids: Vec<RelayId>,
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

/// Draws among the relays of the hubs. `degraded_fanouts` are a last resort.
pub fn draw_fanout(
    context: &mut Context,
    requests: &Requests,
    proxy: &Proxy,
    exclusions: Exclusions,
    degraded_fanouts: &[RelayId],
) -> Option<Route> {
    let (now, epoch) = (context.now, context.get_network_time().epoch());
    let roster = requests.view().directory().get_roster(epoch);
    let hubs = roster.map(|roster| list_hubs(roster)).unwrap_or_default();
    let coordinator_ids = roster.into_iter().flat_map(|roster| {
        roster.relays().iter().map(|relay| relay.id).filter(|&relay_id| roster.is_coordinator(relay_id))
    });
    let is_small = roster.is_some_and(|roster| roster.relays().len() < MIN_SEPARATING_ROSTER);
    let skipped_ids = BTreeSet::from_iter(coordinator_ids.filter(|_| !context.rng.random_bool(COORDINATOR_WEIGHT)));
    let light_ids = draw_skipped_relays(requests.view().directory(), epoch, &mut context.rng);
    let target = draw_relay(requests.view().directory(), epoch, &mut context.rng, |relay| {
        let is_excluded = (
            exclusions.counterpart == Some(relay.id),
            degraded_fanouts.contains(&relay.id),
            requests.view().shares_owner(relay.id, proxy.relay.id),
            exclusions.used_relays.rank_relay(relay.id),
        );
        let rank = (
            // At the start of a cut, every reachable relay of a small roster may have failed once.
            !requests.connections.is_undisputed(relay.id),
            requests.connections.is_avoided(now, relay.id),
            is_excluded,
            exclusions.second_hop_ids.contains(&relay.id),
            requests.connections.is_proxy(relay.id),
            light_ids.contains(&relay.id),
            // The hubs of a small roster have only coordinators.
            is_small && skipped_ids.contains(&relay.id),
            !hubs.contains(relay.region.as_str()),
            skipped_ids.contains(&relay.id),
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
            requests.view().shares_owner(relay.id, proxy.relay.id),
            exclusions.used_relays.rank_relay(relay.id),
            exclusions.second_hop_ids.contains(&relay.id),
            requests.connections.is_proxy(relay.id),
        );
        let rank =
            (requests.connections.is_unreachable(relay.id), requests.connections.is_avoided(now, relay.id), is_exposed);
        (relay.id != proxy.relay.id && Some(relay.id) != exclusions.counterpart).then_some(rank)
    })?;
    Some(Route { connection_id: proxy.connection_id, target })
}
