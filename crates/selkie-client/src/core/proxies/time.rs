//! Which proxy's word gives the network time, and when that time is certain enough to reveal a share.

use std::time::Duration;

use selkie_protocol::{Checkpoint, Epoch, Timestamp, wire};

use super::{Proxies, Proxy};
use crate::Result;
use crate::core::ConnectionId;
use crate::core::context::Context;
use crate::view::ClockOffset;

/// A new measurement replaces the clock offset if it differs by this much, plus its own uncertainty.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(250);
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

impl Proxies {
    /// Whether a signed checkpoint or two proxies show that `epoch` has opened. A share for a later epoch would outlive
    /// its binding if the identity moved to another home before then.
    pub fn has_opened(&self, now: Timestamp, epoch: Epoch) -> bool {
        let signed_time = self.view.as_ref().map(|view| view.checkpoint.time);
        signed_time.max(self.confirmed_offset.map(|offset| offset.to_network_time(now))) >= Some(epoch.open_time())
    }

    /// Asks the proxies that have not given the time since a wake. In a partition, polls can have used up the quota of views.
    pub fn request_missing_times(&mut self, context: &mut Context) {
        for proxy in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some() && proxy.clock_offset.is_none()) {
            if proxy.probe.is_none() && context.is_due(proxy.view_request_time + super::VIEW_INTERVAL) {
                proxy.send_probe(context, Some(self.directory.clone()));
            }
        }
    }

    /// Keeps the connections after the phone's clock has jumped ahead. Their silence meanwhile does not count, and the
    /// network time is measured again, because a sleep and a change of the clock look the same.
    pub fn handle_wake(&mut self, context: &mut Context) {
        (self.confirmed_offset, self.connected_time) = (None, None);
        let source_id = self.choose_proxy(context.now, |_| Some(())).map(|proxy| proxy.connection_id);
        for proxy in &mut self.proxies {
            (proxy.last_frame_time, proxy.clock_offset) = (context.now, None);
            proxy.admission.restart_timeout(context.now);
            let awaits_view = proxy.probe.take().is_some_and(|probe| probe.held_directory.is_some());
            if awaits_view || proxy.view.is_some() {
                let needs_view = awaits_view || Some(proxy.connection_id) == source_id;
                proxy.send_probe(context, needs_view.then(|| self.directory.clone()));
            }
        }
    }

    /// Whether two proxies disagree about the time, so that a third has to decide.
    pub(super) fn is_time_disputed(&self) -> bool {
        matches!(self.list_offsets()[..], [earlier, later] if !earlier.agrees_with(later))
    }

    /// Takes in the `offset` of the view that was requested from `connection_id` at `sent_time`.
    pub(super) fn adopt_time(
        &mut self,
        context: &mut Context,
        connection_id: ConnectionId,
        offset: ClockOffset,
        sent_time: Timestamp,
    ) -> Result<()> {
        let offsets = self.list_offsets();
        if offsets.len() >= 2 && !self.is_time_disputed() {
            self.confirmed_offset = Some(offsets[(offsets.len() - 1) / 2]);
        }
        let mut adopted = context.clock_offset;
        if self.choose_proxy(context.now, |_| Some(())).is_some_and(|best| best.connection_id == connection_id) {
            (self.time_source, adopted) = (Some(connection_id), offset);
        }
        let adopted = self.confirmed_offset.filter(|confirmed| !confirmed.agrees_with(adopted)).unwrap_or(adopted);
        let uncertainty = context.now.duration_since(sent_time) / 2;
        if adopted.get_distance(context.clock_offset) > CLOCK_TOLERANCE + uncertainty {
            context.store.save_clock_offset(adopted, context.now)?;
            context.clock_offset = adopted;
        }
        Ok(())
    }

    /// Takes the network time from another proxy, unless a second has confirmed it: the refusal may be the lie.
    pub(super) fn distrust_time_source(&mut self, context: &Context) {
        let source_id = self.time_source.filter(|_| self.confirmed_offset.is_none());
        if let Some(source) = source_id.and_then(|connection_id| self.find_proxy_mut(connection_id)) {
            source.distrust_end_time = context.now + TIME_DISTRUST_PERIOD;
        }
        self.invalidate_view();
    }

    /// Returns the proxies' clock offsets in ascending order.
    fn list_offsets(&self) -> Vec<ClockOffset> {
        let mut offsets: Vec<_> = self.proxies.iter().filter_map(|proxy| proxy.clock_offset).collect();
        offsets.sort_unstable_by_key(|offset| offset.0);
        offsets
    }
}
