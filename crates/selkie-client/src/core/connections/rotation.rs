//! Which of the equally near proxies carries an epoch's messages.
//!
//! Fanouts and second hops see the proxy, so a fixed choice would hint at a phone's epochs. Subscriptions follow the same
//! order, or a fanout that is also a second hop would see a pair of proxies. See `journal/privacy-audit.md`.

use rand::seq::SliceRandom;
use selkie_protocol::Epoch;

use super::{Connections, MIN_SEPARATING_ROSTER, Proxy};
use crate::core::ConnectionId;
use crate::core::context::Context;

impl Connections {
    /// Like [`Self::choose_proxy`], but an order that is drawn once for `epoch` breaks the ties. An idle phone draws none,
    /// so that only one connection's end wakes it. Nor does one in a small roster, which would run out of fresh fanouts.
    pub fn choose_epoch_proxy<K: Ord>(
        &mut self,
        context: &mut Context,
        epoch: Epoch,
        rank: impl Fn(&Proxy) -> Option<K>,
    ) -> Option<ConnectionId> {
        let (now, first_epoch) = (context.now, context.get_network_time().first_unfrozen_epoch());
        self.epoch_orders.retain(|&other, _| other >= first_epoch);
        self.epoch_orders.entry(epoch).or_insert_with(|| {
            let is_rotating = !context.is_idle() && self.view.directory().relays().count() >= MIN_SEPARATING_ROSTER;
            let admitted = self.proxies.iter().filter(|proxy| proxy.is_admitted() && is_rotating);
            let mut order = Vec::from_iter(admitted.map(|proxy| proxy.relay.id));
            order.shuffle(&mut context.rng);
            order
        });
        let order = &self.epoch_orders[&epoch];
        let best = self.choose_proxy(now, |proxy| {
            let index = order.iter().position(|&relay_id| relay_id == proxy.relay.id).unwrap_or(order.len());
            Some((rank(proxy)?, proxy.get_recent_failure(now), self.view.get_distance(&proxy.relay), index))
        });
        best.map(|proxy| proxy.connection_id)
    }
}
