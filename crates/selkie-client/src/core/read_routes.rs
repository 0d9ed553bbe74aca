//! The proxy and the second hop of a read.

use std::collections::BTreeMap;
use std::sync::Arc;

use selkie_protocol::{RelayId, RelayInfo, Timestamp};

use super::connections::Proxy;
use super::context::Context;
use super::requests::Requests;
use crate::draw::{draw_relay, draw_skipped_relays, shuffle_relays};

pub fn choose_read_proxy(now: Timestamp, requests: &Requests, store_id: RelayId) -> Option<&Proxy> {
    requests.connections.choose_proxy(now, |proxy| {
        let shares_owner = requests.view().shares_owner(store_id, proxy.relay.id);
        (proxy.is_admitted() && proxy.relay.id != store_id).then_some(shares_owner)
    })
}

/// Draws a working relay with the lowest `rank`. One in the store's region is no detour, and says nothing about the phone's.
pub fn draw_second_hop<K: Ord>(
    context: &mut Context,
    requests: &Requests,
    proxy_id: RelayId,
    store: &RelayInfo,
    rank: impl Fn(RelayId) -> K,
) -> Option<RelayId> {
    let (now, epoch, directory) = (context.now, context.get_network_time().epoch(), requests.view().directory());
    let skipped_ids = draw_skipped_relays(directory, epoch, &mut context.rng);
    let second_hop = draw_relay(directory, epoch, &mut context.rng, |relay| {
        let rank = (
            requests.connections.is_avoided(now, relay.id),
            rank(relay.id),
            [proxy_id, store.id].map(|other_id| requests.view().shares_owner(relay.id, other_id)),
            skipped_ids.contains(&relay.id),
            relay.region != store.region,
        );
        (relay.id != proxy_id && relay.id != store.id).then_some(rank)
    });
    second_hop.map(|relay| relay.id)
}

/// Second hops for thousands of reads, for which [`draw_second_hop`] would rank all relays each time. A region's relays
/// take turns in a random order, which also keeps the reads within each one's quota.
#[derive(Default)]
pub struct SecondHopPools(BTreeMap<String, Vec<RelayId>>);

impl SecondHopPools {
    /// Avoids `failed_ids`, through which the read has got no answer.
    pub fn take_second_hop(
        &mut self,
        context: &mut Context,
        requests: &Requests,
        proxy_id: RelayId,
        store: &RelayInfo,
        failed_ids: &[RelayId],
    ) -> Option<RelayId> {
        let (now, epoch, directory) = (context.now, context.get_network_time().epoch(), requests.view().directory());
        let is_usable = |&relay_id: &RelayId| {
            let is_related = |other_id| other_id == relay_id || requests.view().shares_owner(relay_id, other_id);
            !(requests.connections.is_avoided(now, relay_id)
                || failed_ids.contains(&relay_id)
                || [proxy_id, store.id].into_iter().any(is_related))
        };
        let pool = self.0.entry(store.region.clone()).or_default();
        std::iter::from_fn(|| pool.pop()).find(is_usable).or_else(|| {
            let skipped_ids = draw_skipped_relays(directory, epoch, &mut context.rng);
            let is_candidate =
                |relay: &&Arc<RelayInfo>| relay.region == store.region && !skipped_ids.contains(&relay.id);
            let relays = directory.get_roster(epoch).into_iter().flat_map(|roster| roster.relays());
            let mut relays = Vec::from_iter(relays.filter(is_candidate));
            shuffle_relays(directory, epoch, &mut context.rng, &mut relays);
            pool.extend(relays.iter().rev().map(|relay| relay.id));
            let relay_id = std::iter::from_fn(|| pool.pop()).find(is_usable);
            relay_id.or_else(|| draw_second_hop(context, requests, proxy_id, store, |id| failed_ids.contains(&id)))
        })
    }
}
