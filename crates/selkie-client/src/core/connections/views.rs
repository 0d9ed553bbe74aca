//! When the proxies are asked for their views, and what those say one by one. A [`ViewTracker`](crate::core::view::ViewTracker) combines them.

use std::time::Duration;

use selkie_protocol::{Checkpoint, Epoch, RelayId, RelayInfo, TagPrefix, Timestamp, wire};

use super::{Connections, Proxy};
use crate::NetworkView;
use crate::core::ConnectionId;
use crate::core::context::Context;
use crate::core::view::is_time_disputed;
use crate::rollback_counts::RollbackCounts;
use crate::view::ClockOffset;

/// The shortest time between two requests for a view.
const VIEW_INTERVAL: Duration = Duration::from_millis(100);
/// Views that arrive this close together describe the same moment.
pub(super) const VIEW_MERGE_WINDOW: Duration = Duration::from_secs(1);
/// A tree request that finds its proxy's view older than this asks for a new one.
const MAX_VIEW_AGE: Duration = Duration::from_secs(3);
/// A checkpoint's time is near its signers' clocks, so a network time that is further behind it is false.
const MAX_CHECKPOINT_LEAD: Duration = Duration::from_secs(15);
/// A view that has taken longer has waited in a queue, and replaces no earlier measurement.
const MAX_MEASUREMENT_TIME: Duration = Duration::from_secs(5);
const TIME_DISTRUST_PERIOD: Duration = Duration::from_secs(3600);

impl Proxy {
    /// Returns the clock offset after `view`, which was requested at `sent_time`.
    pub(super) fn measure_offset(&self, view: &wire::View, sent_time: Timestamp, now: Timestamp) -> ClockOffset {
        let earlier_offset = self.clock_offset.filter(|_| now > sent_time + MAX_MEASUREMENT_TIME);
        earlier_offset.unwrap_or_else(|| ClockOffset::measure(view, sent_time, now))
    }

    /// Notes the `offset` of a view with `checkpoint`. `known_time` is that of the newest checkpoint before it.
    pub(super) fn record_time(
        &mut self,
        now: Timestamp,
        offset: ClockOffset,
        checkpoint: &Checkpoint,
        known_time: Timestamp,
    ) {
        self.clock_offset = Some(offset);
        let time = offset.to_network_time(now);
        if time.epoch() >= checkpoint.lease_end_epoch || time < known_time.max(checkpoint.time) - MAX_CHECKPOINT_LEAD {
            self.distrust_end_time = now + TIME_DISTRUST_PERIOD;
        }
    }
}

impl Connections {
    /// Returns the view once a connected proxy has reported the network time.
    pub fn get_view(&self) -> Option<NetworkView> {
        self.view.merged().cloned().filter(|_| self.proxies.iter().any(|proxy| proxy.clock_offset.is_some()))
    }

    /// Whether the view reaches `relay_id`, and at most one other proxy on its side has lost it. At the start of a cut, one proxy
    /// can take seconds longer than the others to lose a relay, and the view is then that proxy's.
    pub fn is_undisputed(&self, relay_id: RelayId) -> bool {
        self.count_disputes(relay_id).is_some_and(|count| count < 2)
    }

    /// Returns those of `relay_ids` that no proxy on the view's side has lost, or else the undisputed ones.
    pub(super) fn select_least_disputed(&self, relay_ids: impl Iterator<Item = RelayId>) -> Vec<RelayId> {
        let undisputed = relay_ids.filter(|&relay_id| self.is_undisputed(relay_id));
        let (unanimous, others): (Vec<_>, Vec<_>) = undisputed.partition(|&id| self.count_disputes(id) == Some(0));
        if unanimous.is_empty() { others } else { unanimous }
    }

    /// Returns `None` if the view itself lacks `relay_id`.
    fn count_disputes(&self, relay_id: RelayId) -> Option<usize> {
        let view = self.view.merged().filter(|view| view.is_reachable(relay_id))?;
        // An isolated proxy loses the nearest relays first, long before the others have lost it.
        let best = list_recent_views(&self.proxies).min_by_key(|(_, own_view)| own_view.unreachable_member_count);
        let same_side = list_recent_views(&self.proxies).filter(|(relay, own_view)| {
            view.is_reachable(relay.id) && best.is_none_or(|(best_relay, _)| own_view.is_reachable(best_relay.id))
        });
        Some(same_side.filter(|(_, own_view)| !own_view.is_reachable(relay_id)).count())
    }

    /// Makes sure that the phone has a recent view from `connection_id` before the reply to its next request.
    pub fn refresh_view(&mut self, context: &mut Context, connection_id: ConnectionId) {
        let directory = self.view.directory().clone();
        if let Some(proxy) =
            self.find_proxy_mut(connection_id).filter(|proxy| context.now > proxy.view_time + MAX_VIEW_AGE)
        {
            proxy.send_probe(context, Some(directory));
        }
    }

    /// Asks for a new view every `interval`, for as long as each pass calls this.
    pub fn poll_view(&mut self, context: &mut Context, interval: Duration) {
        let request_time = self.proxies.iter().map(|proxy| proxy.view_request_time).max().unwrap_or_default();
        if context.is_due(request_time + interval) {
            self.view.invalidate();
        }
    }

    /// Asks every proxy, so that a standby takes over when the first has lost its links.
    pub(super) fn request_view(&mut self, context: &mut Context) {
        if !self.view.is_refresh_due(context) {
            return;
        }
        let mut has_asked = false;
        for proxy in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some() && proxy.probe.is_none()) {
            if context.is_due(proxy.view_request_time + VIEW_INTERVAL) {
                proxy.send_probe(context, Some(self.view.directory().clone()));
                has_asked = true;
            }
        }
        if has_asked {
            self.view.record_refresh(context.now);
        }
    }

    /// Returns whether a view has arrived since `min_time` and within [`MAX_VIEW_AGE`], and asks every proxy if not.
    pub fn require_recent_view(&mut self, context: &mut Context, min_time: Timestamp) -> bool {
        let has_view = self.proxies.iter().any(|proxy| proxy.view_time >= min_time.max(context.now - MAX_VIEW_AGE));
        for proxy in self.proxies.iter_mut().filter(|proxy| !has_view && proxy.view.is_some()) {
            if context.is_due(proxy.view_request_time + VIEW_INTERVAL) {
                proxy.send_probe(context, Some(self.view.directory().clone()));
            }
        }
        has_view
    }

    /// Starts a round of views, unless one has just started. Every proxy alerts the phone to the same silent relay, and
    /// after the first alert only the sender has news.
    pub(super) fn handle_alert(&mut self, now: Timestamp) {
        let recent_times = now - VIEW_MERGE_WINDOW / 2..=now;
        if self.proxies.iter().any(|proxy| proxy.view.is_some() && !recent_times.contains(&proxy.view_request_time)) {
            self.view.invalidate();
        }
    }

    /// A round of views skips a proxy that has just been probed. If that one has sent the alert, only its view has the news.
    pub(super) fn request_alerted_views(&mut self, context: &mut Context) {
        for proxy in self.proxies.iter_mut().filter(|proxy| proxy.has_alerted && proxy.view.is_some()) {
            if !self.view.is_stale() && context.is_due(proxy.view_request_time + VIEW_INTERVAL) {
                proxy.send_probe(context, Some(self.view.directory().clone()));
            }
        }
    }

    /// Lists the counts that two proxies report. One liar could make the phone download and name all epochs repeatedly.
    pub fn list_rollback_ranges(&self) -> impl Iterator<Item = wire::RollbackRange> {
        self.list_rollback_reports().flat_map(|(relay_id, counts)| {
            let others = self.list_rollback_reports().filter(move |&(other_id, _)| other_id < relay_id);
            others.flat_map(|(_, other_counts)| counts.list_common_ranges(other_counts))
        })
    }

    /// Whether two proxies report the rollback of a write quorum among the stores of `prefix`.
    pub fn has_quorum_rollback(&self, epoch: Epoch, prefix: TagPrefix) -> bool {
        let views = self.proxies.iter().filter_map(|proxy| Some((proxy.relay.id, proxy.view.as_ref()?)));
        let mut reporters = views.filter(|(_, view)| view.reports_quorum_rollback(epoch, prefix));
        reporters.next().is_some_and(|(first_id, _)| reporters.any(|(relay_id, _)| relay_id != first_id))
    }

    /// Whether a proxy reports rollbacks, and no other has sent a view yet.
    pub fn lacks_second_rollback_report(&self) -> bool {
        self.list_rollback_reports().count() == 1 && self.list_rollback_reports().any(|(_, counts)| !counts.is_empty())
    }

    fn list_rollback_reports(&self) -> impl Iterator<Item = (RelayId, &RollbackCounts)> {
        self.proxies.iter().filter_map(|proxy| Some((proxy.relay.id, &proxy.view.as_ref()?.rollback_counts)))
    }

    /// Asks the proxies that have not given the time since a wake. In a partition, polls can have used up the quota of views.
    pub fn request_missing_times(&mut self, context: &mut Context) {
        for proxy in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some() && proxy.clock_offset.is_none()) {
            if proxy.probe.is_none() && context.is_due(proxy.view_request_time + VIEW_INTERVAL) {
                proxy.send_probe(context, Some(self.view.directory().clone()));
            }
        }
    }

    /// Keeps the connections after the phone's clock has jumped ahead. Their silence meanwhile does not count, and the
    /// network time is measured again, because a sleep and a change of the clock look the same.
    pub fn handle_wake(&mut self, context: &mut Context) {
        self.view.handle_wake();
        let source_id = self.choose_proxy(context.now, |_| Some(())).map(|proxy| proxy.connection_id);
        for proxy in &mut self.proxies {
            (proxy.last_frame_time, proxy.clock_offset) = (context.now, None);
            proxy.admission.restart_timeout(context.now);
            let awaits_view = proxy.probe.take().is_some_and(|probe| probe.held_directory.is_some());
            if awaits_view || proxy.view.is_some() {
                let needs_view = awaits_view || Some(proxy.connection_id) == source_id;
                proxy.send_probe(context, needs_view.then(|| self.view.directory().clone()));
            }
        }
    }

    /// Whether two proxies disagree about the time, so that a third has to decide.
    pub(super) fn is_time_disputed(&self) -> bool {
        is_time_disputed(&self.list_offsets())
    }

    /// Takes the network time from another proxy, unless a second has confirmed it: the refusal may be the lie.
    pub fn distrust_time_source(&mut self, context: &Context) {
        let source_id = self.view.get_unconfirmed_time_source();
        if let Some(source) = source_id.and_then(|connection_id| self.find_proxy_mut(connection_id)) {
            source.distrust_end_time = context.now + TIME_DISTRUST_PERIOD;
        }
        self.view.invalidate();
    }

    /// Returns the proxies' clock offsets in ascending order.
    pub(super) fn list_offsets(&self) -> Vec<ClockOffset> {
        let mut offsets: Vec<_> = self.proxies.iter().filter_map(|proxy| proxy.clock_offset).collect();
        offsets.sort_unstable_by_key(|offset| offset.0);
        offsets
    }
}

/// Returns the views that describe the same moment as the newest, with their proxies' relays.
pub(super) fn list_recent_views(proxies: &[Proxy]) -> impl Iterator<Item = (&RelayInfo, &NetworkView)> {
    let newest_time = proxies.iter().map(|proxy| proxy.view_time).max().unwrap_or_default();
    let recent = proxies.iter().filter(move |proxy| proxy.view_time + VIEW_MERGE_WINDOW >= newest_time);
    recent.filter_map(|proxy| Some((&*proxy.relay, proxy.view.as_ref()?)))
}
