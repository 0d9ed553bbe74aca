//! Which proxy and second hop carry an attempt's next request.

use std::sync::Arc;

use selkie_protocol::{Group, RelayId, RelayInfo, Roster};

use super::Attempt;
use crate::core::connections::{MIN_SEPARATING_ROSTER, Proxy};
use crate::core::context::Context;
use crate::core::hubs::list_hubs;
use crate::core::requests::Requests;
use crate::core::second_hops::list_second_hops;
use crate::draw::{draw_relay, draw_skipped_relays};
use crate::{NetworkView, Result};

/// After this many requests in a row through one proxy without a sealed answer, the next takes another, even a new one.
const MAX_UNANSWERED_REQUESTS: u32 = 4;

/// The validators and stores of a message.
#[derive(Clone, Copy)]
pub struct Groups<'a> {
    pub validators: Group<'a>,
    pub stores: Group<'a>,
    /// Whether the roster is large enough that the proxy must be in neither.
    pub is_strict: bool,
}

impl<'a> Groups<'a> {
    pub fn new(roster: &'a Roster, validators: Group<'a>, stores: Group<'a>) -> Self {
        Self { validators, stores, is_strict: roster.relays().len() >= MIN_SEPARATING_ROSTER }
    }

    /// How many of the groups exclude `proxy`, which would see both the phone's address and its message.
    pub fn count_overlaps(&self, proxy: &Proxy) -> usize {
        [self.validators, self.stores].iter().filter(|group| group.excludes_proxy(proxy.relay.id)).count()
    }

    /// In how many of the groups the owner of `relay_id` has a seat.
    fn count_owner_overlaps(&self, relay_id: RelayId) -> usize {
        [self.validators, self.stores].iter().filter(|group| group.has_owner_of(relay_id)).count()
    }
}

impl Attempt {
    /// Draws the relay from which `coordinator` gets the next request, if the roster is large enough. It is outside both
    /// groups, whose members could match the message with its proxy by time. If possible it is no fanout of the epoch,
    /// has none of their owners, and is in the coordinator's region, or else in a hub.
    ///
    /// The draw must not depend on the proxies, so it can give the request's own, which the coordinator cannot tell.
    pub(super) fn draw_second_hop(
        &mut self,
        context: &mut Context,
        requests: &Requests,
        coordinator: &RelayInfo,
    ) -> Option<Arc<RelayInfo>> {
        let reservation_hop = self.reservation_hop.take();
        let (groups @ Groups { validators, stores, .. }, now) =
            (Some(self.get_groups()).filter(|groups| groups.is_strict)?, context.now);
        let hop_ids = list_second_hops(requests.view().directory(), self.epoch());
        let (hubs, is_retry) = (list_hubs(&self.roster), self.has_failed_request());
        let skipped_ids = draw_skipped_relays(requests.view().directory(), self.epoch(), &mut context.rng);
        let second_hop = draw_relay(requests.view().directory(), self.epoch(), &mut context.rng, |relay| {
            let is_outside_cell_regions = validators.members().all(|member| member.region != relay.region);
            let is_outside_hubs = !hubs.contains(relay.region.as_str());
            let distance = (relay.region != coordinator.region, is_outside_hubs, is_outside_cell_regions);
            let distance = (skipped_ids.contains(&relay.id), distance);
            let health = (requests.connections.is_avoided(now, relay.id), self.second_hop_counts.get(&relay.id));
            // A retry can follow a cut, which the cell's regions are the likeliest to share with the coordinator.
            let role = (is_retry && is_outside_cell_regions, !hop_ids.contains(&relay.id));
            let rank =
                (reservation_hop != Some(relay.id), health, role, groups.count_owner_overlaps(relay.id), distance);
            (requests.connections.is_undisputed(relay.id)
                && !validators.contains(relay.id)
                && !stores.contains(relay.id))
            .then_some(rank)
        })?;
        *self.second_hop_counts.entry(second_hop.id).or_default() += 1;
        Some(second_hop)
    }

    /// Returns the best proxy for a request to `coordinator_id`. In a large roster it opens one if none qualifies.
    pub(super) fn choose_proxy<'a>(
        &self,
        context: &mut Context,
        requests: &'a mut Requests,
        view: &NetworkView,
        groups: Groups,
        coordinator_id: RelayId,
    ) -> Result<Option<&'a Proxy>> {
        let withholder = self.unanswered.filter(|&(_, count)| count >= MAX_UNANSWERED_REQUESTS).map(|(id, _)| id);
        // An isolated proxy answers probes. One other proxy's word against it counts only beside an unanswered request.
        let (now, last_proxy) = (context.now, self.unanswered.map(|(id, _)| id));
        let isolated = requests.connections.list_proxies().filter(|proxy| {
            let has_failed =
                last_proxy == Some(proxy.relay.id) || proxy.get_recent_failure(now).is_some() || proxy.probe.is_some();
            let lost_count = proxy.view.as_ref().map_or(0, |own_view| own_view.unreachable_member_count);
            let reaches_fewer = lost_count > view.unreachable_member_count + self.roster.relays().len() / 4;
            proxy.is_stopping
                || requests.connections.is_cut_off(now, proxy)
                || (has_failed && (reaches_fewer || !view.is_reachable(proxy.relay.id)))
        });
        let isolated_ids = Vec::from_iter(isolated.map(|proxy| proxy.relay.id));
        let is_isolated = |proxy: &Proxy| isolated_ids.contains(&proxy.relay.id);
        let needs_replacement = |proxy: &Proxy| withholder == Some(proxy.relay.id) || is_isolated(proxy);
        let needs_outside_proxy = groups.is_strict
            && requests.connections.require_proxy_outside(
                context,
                [groups.validators, groups.stores],
                needs_replacement,
            )?;
        let late_proxy = self
            .requests
            .last()
            .and_then(|request| requests.find_request_proxy(request.id))
            .map(|proxy| proxy.relay.id);
        let placeholder_id = self.reservation.get_connection_id();
        let connection_id = requests.connections.choose_epoch_proxy(context, self.epoch(), |proxy| {
            let overlap_count = groups.count_overlaps(proxy);
            let is_suspect = [late_proxy, withholder].contains(&Some(proxy.relay.id));
            let is_other = placeholder_id.is_some_and(|connection_id| connection_id != proxy.connection_id);
            // A small roster promises no separation, and a lone ticket would show a store the message's time anyway.
            let overlap_rank = (groups.is_strict || placeholder_id.is_none())
                .then(|| (overlap_count, groups.count_owner_overlaps(proxy.relay.id)));
            // Retries alternate, also if a lying proxy is in fewer groups than the others.
            let failure_time = proxy.get_recent_failure(now).filter(|_| self.has_failed_request());
            let record = (failure_time, self.reservation_connection_id != Some(proxy.connection_id));
            // The proxy yields to the coordinator, because skipped coordinators would hint at the phone's proxy.
            let rank = (is_suspect, proxy.relay.id == coordinator_id, record, overlap_rank, is_other);
            // A placeholder's grant is of no use without its connection, and would only make the id's loss certain.
            let is_excluded = (needs_outside_proxy && (overlap_count > 0 || is_isolated(proxy)))
                || (is_other && self.reservation.is_requested());
            (proxy.is_admitted() && !proxy.is_overdue(now) && !is_excluded).then_some(rank)
        });
        Ok(connection_id.and_then(|connection_id| requests.connections.find_proxy(connection_id)))
    }
}
