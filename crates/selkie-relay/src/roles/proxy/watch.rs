//! Alerts phones when a relay falls silent that may be another of their proxies, when this relay loses most of the
//! others, or when a partition heals.
//!
//! A phone cannot tell a silent proxy from a quiet channel without waking its radio, but this relay knows within a second.

use std::collections::BTreeMap;

use selkie_protocol::wire::proxy_frame::Body;
use selkie_protocol::{Directory, Epoch, Hash, Rate, Rejection, RejectionCode, RelayId, TokenBucket, wire};

use super::limits::MAX_WATCHED_RELAYS;
use super::{ConnectionId, Proxy};
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::entry::check_count;

/// Alerts about one relay. One that flaps must not keep idle phones awake.
const ALERT_RATE: Rate = Rate { per_second: 1.0 / 300.0, burst: 4.0 };

#[derive(Default)]
pub(super) struct Alerts {
    /// The relays that have fallen silent since the last flush.
    silent_ids: Vec<u32>,
    budgets: BTreeMap<RelayId, TokenBucket>,
    /// Whether this relay has reached most others since its start or its last alert about their loss.
    had_majority: bool,
    reachability: Option<Reachability>,
}

/// What a scan of the directory has found.
#[derive(Clone, Copy)]
struct Reachability {
    /// The peers' reachability version, the directory's hash and the epoch.
    inputs: (u64, Hash, Epoch),
    unreachable_count: usize,
    is_minority: bool,
}

impl Alerts {
    /// Scans the directory only after a change.
    fn update_reachability(&mut self, context: &Context, directory: &Directory) -> Reachability {
        let inputs = (context.peers.get_reachability_version(), *directory.hash(), context.now.epoch());
        self.reachability.take_if(|reachability| reachability.inputs != inputs);
        let is_reachable = |relay_id| context.peers.is_reachable(relay_id);
        *self.reachability.get_or_insert_with(|| Reachability {
            inputs,
            unreachable_count: directory.relays().filter(|relay| !is_reachable(relay.id)).count(),
            is_minority: directory
                .get_roster(context.now.epoch())
                .is_some_and(|roster| roster.is_minority(is_reachable)),
        })
    }
}

impl Proxy {
    pub(super) fn set_watch(&mut self, id: ConnectionId, watch: wire::Watch) -> Result<(), Rejection> {
        check_count("relay_ids", watch.relay_ids.len(), MAX_WATCHED_RELAYS)?;
        let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.member.is_some()) else {
            return Err(Rejection::new(RejectionCode::NotAdmitted, "a Watch needs an admission"));
        };
        connection.watch = watch;
        Ok(())
    }

    /// A relay that has closed its link has closed its phones' connections too, so that needs no alert.
    pub(super) fn queue_alert(&mut self, context: &Context, peer: RelayId) {
        let budget = self.alerts.budgets.entry(peer).or_insert_with(|| TokenBucket::new(ALERT_RATE));
        if context.peers.is_linked(peer) && budget.try_take(context.uptime, 1.0) {
            self.alerts.silent_ids.push(peer.0);
        }
    }

    /// Alerts the phones that wait for an unreachable relay to return, and all watchers once most relays are unreachable.
    /// A phone whose proxies and fanout are cut off together sees no request fail.
    pub(super) fn send_reachability_alerts(&mut self, context: &mut Context, chain: &Chain) {
        let Reachability { unreachable_count, is_minority, .. } =
            self.alerts.update_reachability(context, chain.get_directory());
        let budget = self.alerts.budgets.entry(context.id).or_insert_with(|| TokenBucket::new(ALERT_RATE));
        let has_lost_majority = is_minority && self.alerts.had_majority && budget.try_take(context.uptime, 1.0);
        self.alerts.had_majority = !is_minority || (self.alerts.had_majority && !has_lost_majority);
        for connection in self.connections.values_mut() {
            if has_lost_majority && !connection.watch.relay_ids.is_empty() {
                connection.send_frame(context, 0, Body::Alert(wire::Alert::default()));
            } else if unreachable_count < connection.watch.unreachable_count as usize {
                connection.watch.unreachable_count = 0;
                connection.send_frame(context, 0, Body::Alert(wire::Alert::default()));
            }
        }
    }

    pub(super) fn send_alerts(&mut self, context: &mut Context) {
        if self.alerts.silent_ids.is_empty() {
            return;
        }
        let silent_ids = std::mem::take(&mut self.alerts.silent_ids);
        for connection in self.connections.values_mut() {
            if silent_ids.iter().any(|relay_id| connection.watch.relay_ids.contains(relay_id)) {
                connection.send_frame(context, 0, Body::Alert(wire::Alert::default()));
            }
        }
    }
}
