//! What the phone does about the relays that the checkpoint marks as slow. Every phone sees the same marks.

use selkie_protocol::RelayId;

use super::{Connections, Proxy};
use crate::core::context::Context;

impl Connections {
    pub fn is_marked(&self, relay_id: RelayId) -> bool {
        self.view.merged().is_some_and(|view| view.checkpoint.marked_relay_ids.contains(&relay_id))
    }

    /// Whether `proxy` has been marked since its dial. One that was marked before had no alternative.
    pub(super) fn is_newly_marked(&self, proxy: &Proxy) -> bool {
        !proxy.was_marked && self.is_marked(proxy.relay.id)
    }

    /// Closes a marked proxy once another can take its requests.
    pub(super) fn leave_marked_proxy(&mut self, context: &mut Context) {
        let is_usable =
            |other: &Proxy| other.is_admitted() && !other.is_overdue(context.now) && !self.is_marked(other.relay.id);
        if let Some(proxy) = self.proxies.iter().find(|proxy| self.is_newly_marked(proxy))
            && self.proxies.iter().any(is_usable)
        {
            self.close_proxy(context, proxy.connection_id);
        }
    }
}
