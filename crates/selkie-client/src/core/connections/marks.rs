//! What the phone does about the relays that the checkpoint marks as slow. Every phone sees the same marks.

use std::time::Duration;

use selkie_protocol::RelayId;

use super::{Connections, Proxy};
use crate::core::context::Context;

/// The least time between two views that one proxy's announcements of marks cause. Checkpoints are no more frequent.
const MARK_VIEW_INTERVAL: Duration = Duration::from_secs(1);

impl Connections {
    pub fn is_marked(&self, relay_id: RelayId) -> bool {
        self.view.merged().is_some_and(|view| view.checkpoint.marked_relay_ids.contains(&relay_id))
    }

    /// Whether `proxy` has been marked since its dial. One that was marked before had no alternative.
    pub(super) fn is_newly_marked(&self, proxy: &Proxy) -> bool {
        !proxy.was_marked && self.is_marked(proxy.relay.id)
    }

    /// Asks one proxy that has announced a mark for its view, unless the phone has that checkpoint or awaits another view.
    pub(super) fn request_marks(&mut self, context: &mut Context) {
        let Some(height) = self.view.merged().map(|view| view.checkpoint.height) else { return };
        let awaits_view = |proxy: &Proxy| {
            proxy.probe.as_ref().is_some_and(|probe| probe.held_directory.is_some()) && !proxy.is_overdue(context.now)
        };
        if !self.proxies.iter().any(awaits_view)
            && let Some(proxy) =
                self.proxies.iter_mut().find(|proxy| proxy.mark_height > height && proxy.probe.is_none())
            && context.is_due(proxy.view_request_time + MARK_VIEW_INTERVAL)
        {
            proxy.send_probe(context, Some(self.view.directory().clone()));
        }
    }

    /// Closes a marked proxy once another can take its requests.
    pub(super) fn leave_marked_proxy(&mut self, context: &mut Context) {
        let is_usable =
            |other: &Proxy| other.is_admitted() && !other.is_overdue(context.now) && !self.is_marked(other.relay.id);
        if let Some(proxy) = self.proxies.iter().find(|proxy| self.is_newly_marked(proxy))
            && self.proxies.iter().any(is_usable)
        {
            self.close_proxy(context, proxy.connection_id);
            self.delay_spread(context);
        }
    }
}
