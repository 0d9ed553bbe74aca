//! Leaves proxies that are cut off from most relays, if the phone itself is not.
//!
//! A view says which relays its proxy reaches, and nothing about the phone. So the phone dials a relay that such a proxy
//! has lost. That dial stays outside the list of proxies until it connects, which in a real partition it never does.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::Timestamp;

use super::dialing::{CONNECT_TIMEOUTS, MAX_PROXIES, TARGET_PROXY_COUNT};
use super::{Connections, Proxy};
use crate::NetworkView;
use crate::core::context::Context;
use crate::core::{Action, ConnectionId};
use crate::draw::draw_relay;

/// The first delay also outlasts the incomplete views of relays that have just restarted.
const DIAL_DELAYS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(30);
const IDLE_DIAL_DELAYS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(600);

/// The attempts to reach the majority since a proxy has been on a minority side.
pub(super) struct MajoritySearch {
    dial: Option<Proxy>,
    dial_count: u32,
    next_dial_time: Timestamp,
}

impl Connections {
    pub(super) fn advance_majority_search(&mut self, context: &mut Context) {
        self.close_minority_proxies(context);
        let now = context.now;
        let responsive = || self.proxies.iter().filter(|proxy| !proxy.is_overdue(now));
        let needs_proxy = responsive().filter(|proxy| get_minority_view(proxy).is_none()).count() < TARGET_PROXY_COUNT;
        let Some(view) = responsive().find_map(get_minority_view).filter(|_| needs_proxy).cloned() else {
            // The dial that has just connected may turn out to be on a minority side too.
            if self.proxies.iter().all(|proxy| proxy.view.is_some()) {
                self.end_majority_search(context);
            }
            return;
        };
        let mut search = self.majority_search.take().unwrap_or_else(|| MajoritySearch {
            dial: None,
            dial_count: 0,
            next_dial_time: context.get_retry_time(1, DIAL_DELAYS),
        });
        let is_expired = |dial: &mut Proxy| dial.get_failure_time().is_some_and(|time| context.is_due(time));
        if let Some(dial) = search.dial.take_if(is_expired) {
            context.actions.push_back(Action::Close(dial.connection_id));
        }
        if search.dial.is_none() && context.is_due(search.next_dial_time) {
            let relay =
                draw_relay(self.view.directory(), context.get_network_time().epoch(), &mut context.rng, |relay| {
                    // The nearest of the lost relays may really be down.
                    let distance = self.view.get_distance(relay).filter(|_| search.dial_count.is_multiple_of(2));
                    (!view.is_reachable(relay.id) && !self.is_proxy(relay.id)).then_some(distance)
                });
            search.dial = relay.map(|relay| Proxy::dial(context, relay, Duration::ZERO, CONNECT_TIMEOUTS.start));
            search.dial_count += 1;
            let delays = if context.is_idle() { IDLE_DIAL_DELAYS } else { DIAL_DELAYS };
            search.next_dial_time = context.get_retry_time(search.dial_count, delays);
            search.dial.as_ref().and_then(Proxy::get_failure_time).inspect(|&time| context.wake_at(time));
        }
        self.majority_search = Some(search);
    }

    pub(super) fn has_majority_dial(&self, connection_id: ConnectionId) -> bool {
        let dial = self.majority_search.as_ref().and_then(|search| search.dial.as_ref());
        dial.is_some_and(|dial| dial.connection_id == connection_id)
    }

    /// Takes the search's dial out of the search, if it has `connection_id`.
    pub(super) fn take_majority_dial(&mut self, connection_id: ConnectionId) -> Option<Proxy> {
        self.majority_search.as_mut()?.dial.take_if(|dial| dial.connection_id == connection_id)
    }

    /// Makes the search's dial a proxy, if it has `connection_id`.
    pub(super) fn adopt_majority_dial(&mut self, context: &mut Context, connection_id: ConnectionId) {
        let Some(dial) = self.take_majority_dial(connection_id) else { return };
        if self.is_proxy(dial.relay.id) {
            return context.actions.push_back(Action::Close(connection_id));
        }
        if self.proxies.len() >= MAX_PROXIES
            && let Some(surplus) = self.proxies.iter().rfind(|proxy| get_minority_view(proxy).is_some())
        {
            self.close_proxy(context, surplus.connection_id);
        }
        self.proxies.push(dial);
    }

    pub(super) fn end_majority_search(&mut self, context: &mut Context) {
        if let Some(dial) = self.majority_search.take().and_then(|search| search.dial) {
            context.actions.push_back(Action::Close(dial.connection_id));
        }
    }

    /// Whether a proxy is on a minority side and another awaits its admission. Closing the former takes the standby's view too.
    pub(super) fn is_leaving_minority(&self) -> bool {
        self.proxies.iter().any(|proxy| get_minority_view(proxy).is_some())
            && !self.proxies.iter().all(Proxy::is_admitted)
    }

    /// Closing a proxy moves its requests. One relay may lie about its view, so the last one needs two others' word.
    fn close_minority_proxies(&mut self, context: &mut Context) {
        loop {
            let is_working = |proxy: &&Proxy| proxy.is_admitted() && !proxy.is_overdue(context.now);
            let views = || self.proxies.iter().filter(is_working).filter_map(|proxy| proxy.view.as_ref());
            let minority = || self.proxies.iter().filter(|proxy| get_minority_view(proxy).is_some());
            let required_count = if minority().count() > 1 { 1 } else { 2 };
            let Some(lost) = minority().find(|proxy| {
                views().filter(|view| !view.is_minority() && !view.is_reachable(proxy.relay.id)).count()
                    >= required_count
            }) else {
                return;
            };
            self.close_proxy(context, lost.connection_id);
        }
    }
}

/// For a call to the registry, the majority that counts is that of the replicas.
fn get_minority_view(proxy: &Proxy) -> Option<&NetworkView> {
    proxy
        .view
        .as_ref()
        .filter(|view| if proxy.admission.is_waived { !view.can_reach_registry() } else { view.is_minority() })
}
