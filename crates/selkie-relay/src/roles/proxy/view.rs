//! What the proxy tells a phone about the network.

use std::collections::BTreeMap;

use prost::Message;
use selkie_protocol::wire::proxy_frame::Body;
use selkie_protocol::{Rate, Rejection, RejectionCode, RelayId, TokenBucket, compress_directory, wire};

use super::{ConnectionId, Proxy};
use crate::chain::Chain;
use crate::common::context::Context;

/// A cell that flaps must not keep idle phones awake.
const QUORUM_ALERT_RATE: Rate = Rate { per_second: 1.0 / 300.0, burst: 4.0 };
/// The loss of one relay in this many, and of at least [`MIN_MASS_FAILURE_COUNT`], affects a tenth of the messages.
const MASS_FAILURE_DIVISOR: usize = 20;
const MIN_MASS_FAILURE_COUNT: usize = 4;
const MIN_COMPRESSED_DIRECTORY_BYTES: usize = 8192;

pub(super) struct QuorumAlerts {
    /// The peers' reachability version at the last check, and whether this relay was isolated.
    peer_state: (u64, bool),
    /// At the last check: the cells without a quorum, and one more if many relays were unreachable.
    loss_count: usize,
    budget: TokenBucket,
}

impl Default for QuorumAlerts {
    fn default() -> Self {
        Self { peer_state: (0, false), loss_count: usize::MAX, budget: TokenBucket::new(QUORUM_ALERT_RATE) }
    }
}

impl Proxy {
    /// Alerts the admitted phones when this relay is isolated, or has lost many relays or another cell's quorum. With
    /// their old views, their next messages would fail.
    pub(super) fn send_quorum_alerts(&mut self, context: &mut Context, chain: &Chain) {
        let (alerts, is_isolated) = (&mut self.quorum_alerts, context.peers.is_isolated());
        let peer_state = (context.peers.get_reachability_version(), is_isolated);
        let last_state @ (_, was_isolated) = std::mem::replace(&mut alerts.peer_state, peer_state);
        if last_state == peer_state {
            return;
        }
        self.cached_view = None;
        let Some(roster) = chain.get_directory().get_roster(context.now.epoch()) else { return };
        let lost_cell_count = (roster.list_cells())
            .filter(|cell| cell.ids().filter(|&id| context.peers.is_reachable(id)).count() < cell.vote_quorum())
            .count();
        let unreachable_count = roster.count_unreachable(|id| context.peers.is_reachable(id));
        let is_mass_failure =
            unreachable_count >= (roster.relays().len() / MASS_FAILURE_DIVISOR).max(MIN_MASS_FAILURE_COUNT);
        let loss_count = lost_cell_count + usize::from(is_mass_failure);
        let has_new_loss = std::mem::replace(&mut alerts.loss_count, loss_count) < loss_count;
        if !was_isolated && (is_isolated || has_new_loss) && alerts.budget.try_take(context.uptime, 1.0) {
            self.alert_members(context);
        }
    }

    /// Alerts the admitted phones to new `rollback_ranges`, which they would otherwise get only with their next view.
    pub(super) fn send_rollback_alerts(&mut self, context: &mut Context) {
        if self.alerted_ranges != self.status.store.rollback_ranges {
            let previous_ranges =
                std::mem::replace(&mut self.alerted_ranges, self.status.store.rollback_ranges.clone());
            if self.alerted_ranges.iter().any(|range| !previous_ranges.contains(range)) {
                self.alert_members(context);
            }
        }
    }

    fn alert_members(&mut self, context: &mut Context) {
        for connection in self.connections.values_mut().filter(|connection| connection.member.is_some()) {
            connection.send_frame(context, 0, Body::Alert(wire::Alert::default()));
        }
    }

    pub(super) fn send_view(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        id: ConnectionId,
        request_id: u64,
        request: &wire::GetView,
    ) -> Result<(), Rejection> {
        let directory = chain.get_directory();
        let Some(checkpoint) = chain.get_signed_head().filter(|_| context.is_clock_checked) else {
            return Err(Rejection::new(RejectionCode::NotReady, "the relay has no checkpoint or network time yet"));
        };
        let mut view = self.cached_view.get_or_insert_with(|| describe_peers(context, chain)).clone();
        view.time_ms = context.now.0;
        view.rollback_ranges.clone_from(&self.status.store.rollback_ranges);
        view.checkpoint = Some(checkpoint.clone());
        if request.directory_hash != directory.hash()[..] {
            self.attach_directory(&mut view, chain, &request.directory_hash);
        }
        if let Some(member) = self.get_member_mut(id) {
            member.quotas.take_bytes(context.uptime, view.encoded_len())?;
        }
        self.send_frame(context, id, request_id, Body::View(view));
        Ok(())
    }

    /// Adds the shortest form of the newest directory for a phone that holds the one with `held_hash`.
    fn attach_directory(&mut self, view: &mut wire::View, chain: &Chain, held_hash: &[u8]) {
        let directory = chain.get_directory();
        let delta = chain.build_directory_delta(held_hash);
        // Compression saves less than half, because of the keys.
        view.directory_delta = delta.filter(|delta| delta.encoded_len() < directory.encoded().len() / 2);
        if view.directory_delta.is_some() {
            return;
        }
        if directory.encoded().len() < MIN_COMPRESSED_DIRECTORY_BYTES {
            return view.directory = directory.encoded().clone();
        }
        self.compressed_directory.take_if(|(hash, _)| hash != directory.hash());
        let compress = || (*directory.hash(), compress_directory(directory.encoded()));
        view.compressed_directory = self.compressed_directory.get_or_insert_with(compress).1.clone();
    }
}

fn is_shown_reachable(context: &Context, relay_id: RelayId) -> bool {
    relay_id == context.id || (context.peers.is_reachable(relay_id) && !context.peers.is_isolated())
}

fn describe_peers(context: &Context, chain: &Chain) -> wire::View {
    let mut view = wire::View::default();
    let mut region_round_trips = BTreeMap::new();
    for relay in chain.get_directory().relays() {
        if is_shown_reachable(context, relay.id) {
            let round_trip_ms = context.peers.get_round_trip(relay.id).as_millis() as u32;
            let shortest_ms = region_round_trips.entry(&relay.region).or_insert(round_trip_ms);
            *shortest_ms = round_trip_ms.min(*shortest_ms);
        } else {
            view.unreachable_relays.push(relay.id.0);
        }
    }
    let to_wire =
        |(region, round_trip_ms): (&String, _)| wire::RegionRoundTrip { region: region.clone(), round_trip_ms };
    view.round_trips = region_round_trips.into_iter().map(to_wire).collect();
    view
}
