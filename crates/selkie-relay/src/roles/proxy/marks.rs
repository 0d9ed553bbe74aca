//! Tells phones that the checkpoint marks another relay as slow. An idle phone is woken only if its messages pass that relay.

use std::time::Duration;

use selkie_protocol::wire::proxy_frame::Body;
use selkie_protocol::{Rate, RelayId, RequestKind, TokenBucket, wire};

use super::Proxy;
use super::connection::Route;
use crate::chain::Chain;
use crate::common::context::Context;

/// A phone counts as awake for this long after a frame.
const AWAKE_PERIOD: Duration = Duration::from_secs(5);
/// Marks of which all phones that are awake learn. A large network has more, which they get with their next views.
const ANNOUNCEMENT_RATE: Rate = Rate { per_second: 1.0 / 30.0, burst: 4.0 };
/// The alerts are spread over up to this many sweeps. Each can move subscriptions, and marks come when the network is busy.
const SWEEP_COUNT: usize = 8;
const MIN_SWEEP_ALERTS: usize = 16;

pub(super) struct MarkAlerts {
    /// As of the last sweep.
    marked_ids: Vec<RelayId>,
    /// The chain's height at the newest mark, and at the newest that [`ANNOUNCEMENT_RATE`] has allowed.
    mark_height: u64,
    announced_height: u64,
    budget: TokenBucket,
}

impl Default for MarkAlerts {
    fn default() -> Self {
        Self {
            marked_ids: Vec::new(),
            mark_height: 0,
            announced_height: 0,
            budget: TokenBucket::new(ANNOUNCEMENT_RATE),
        }
    }
}

impl Proxy {
    pub(super) fn send_mark_alerts(&mut self, context: &mut Context, chain: &Chain) {
        let alerts = &mut self.mark_alerts;
        let previous_ids = std::mem::replace(&mut alerts.marked_ids, context.marked_ids.clone());
        if alerts.marked_ids.is_empty() {
            return;
        }
        if alerts.marked_ids.iter().any(|relay_id| !previous_ids.contains(relay_id)) {
            alerts.mark_height = chain.get_height();
        }
        if alerts.announced_height < alerts.mark_height && alerts.budget.try_take(context.uptime, 1.0) {
            alerts.announced_height = alerts.mark_height;
        }
        let is_marked = |relay_id| alerts.marked_ids.contains(&relay_id);
        let (max_count, mut alerted) = (MIN_SWEEP_ALERTS.max(self.connections.len() / SWEEP_COUNT), Vec::new());
        for connection in self.connections.values_mut() {
            if connection.member.is_none()
                || connection.purpose != super::connection::Purpose::Regular
                || connection.view_height >= alerts.mark_height
            {
                continue;
            }
            let is_awake = context.uptime < connection.last_activity_time + AWAKE_PERIOD;
            let mut subscriptions =
                connection.requests.by_id().values().filter(|request| request.kind == RequestKind::Subscribe);
            let is_affected = subscriptions.any(|request| {
                is_marked(context.id) || matches!(request.route, Route::Forwarded { target, .. } if is_marked(target))
            });
            if is_affected || (is_awake && connection.view_height < alerts.announced_height) {
                alerted.push(connection);
            }
        }
        alerted.sort_by_key(|connection| connection.view_height);
        for connection in alerted.into_iter().take(max_count) {
            connection.view_height = chain.get_height();
            connection.send_frame(context, 0, Body::Alert(wire::Alert { mark_height: alerts.mark_height }));
        }
    }
}
