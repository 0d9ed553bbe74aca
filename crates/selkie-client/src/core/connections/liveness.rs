//! When an active phone probes a silent proxy.
//!
//! Silence can hide only deliveries, so a proxy is probed only while it carries those of an open epoch. The subscriptions
//! of earlier and later epochs, which mostly take other proxies, have deadlines of their own.

use std::time::Duration;

use selkie_protocol::Epoch;

use super::{Connections, Proxy};
use crate::core::RequestId;
use crate::core::context::Context;

const ACTIVE_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// The same during a conversation, when the radio is on anyway and the next message is likely.
const CONVERSATION_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A conversation lasts this long after the last sent or received message.
const CONVERSATION_TIMEOUT: Duration = Duration::from_secs(4);
/// Apart from retries, an epoch's messages are delivered within this time of it.
pub const EPOCH_MARGIN: Duration = Duration::from_secs(2);

impl Connections {
    /// Replaces the open requests to fanouts, each of which has the epoch beside it.
    pub fn set_fanout_requests(&mut self, requests: impl Iterator<Item = (RequestId, Epoch)> + Clone) {
        for proxy in &mut self.proxies {
            let carried = requests.clone().filter(|(request_id, _)| proxy.forwards.contains_key(request_id));
            proxy.delivery_epochs.clear();
            proxy.delivery_epochs.extend(carried.map(|(_, epoch)| epoch));
        }
    }
}

impl Proxy {
    pub(super) fn is_liveness_probe_due(&self, context: &mut Context) -> bool {
        if context.is_idle() {
            return false;
        }
        let is_conversing = context.now < context.last_activity_time + CONVERSATION_TIMEOUT && !context.is_overloaded();
        let network_time = context.get_network_time();
        self.delivery_epochs.iter().filter(|epoch| network_time < epoch.close_time()).any(|epoch| {
            let is_urgent = is_conversing && network_time < epoch.end_time() + EPOCH_MARGIN;
            let interval = if is_urgent { CONVERSATION_PROBE_INTERVAL } else { ACTIVE_PROBE_INTERVAL };
            context.is_network_time_due(epoch.open_time()) && context.is_due(self.last_frame_time + interval)
        })
    }
}
