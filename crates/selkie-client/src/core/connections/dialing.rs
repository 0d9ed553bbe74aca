//! Which relays become proxies, and when to try another.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Group, RejectionCode, RelayId, RelayInfo, Timestamp};

use super::{Connections, Proxy, Purpose};
use crate::Result;
use crate::core::context::Context;
use crate::draw::{draw_relay, draw_skipped_relays, get_candidate_share};
use crate::redial::RedialPolicy;
use crate::timing::compute_backoff;

/// One proxy in use and one on standby.
pub(super) const TARGET_PROXY_COUNT: usize = 2;
/// Further ones serve messages whose groups contain all the others.
pub(super) const MAX_PROXIES: usize = 6;
/// The most regions that race to be the nearest.
const MAX_RACING_DIALS: usize = 8;
/// A phone counts as arriving for this long after it has gone online or changed its network.
const ARRIVAL_PERIOD: Duration = Duration::from_secs(10);
/// It doubles once `MAX_PROXIES` dials have failed and no connection shows how long the round trip is.
pub(super) const CONNECT_TIMEOUTS: Range<Duration> = Duration::from_secs(6)..Duration::from_secs(12);
/// When a region fails, its phones spread their first connections over all relays within this round trip. The nearest region alone would take
/// seconds for their handshakes.
const EVACUATION_DISTANCE: Duration = Duration::from_millis(100);
/// How often the view is fetched while proxies are losing their peers and a message waits for a new proxy. The alerts
/// of that loss may have used up the quota of views, so these are outside it.
const CUT_VIEW_INTERVAL: Duration = Duration::from_millis(500);
/// How often an active phone whose proxies are all distant tries a relay of its own region.
const HOME_DIAL_INTERVAL: Duration = Duration::from_secs(30);
/// More devices than slots take turns at this interval.
const EVICTION_INTERVAL: Duration = Duration::from_secs(10);
const REDIAL_DELAYS: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(4);
const IDLE_REDIAL_DELAYS: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(30);

impl Connections {
    /// Dials until one proxy has admitted the phone, then until a second has, and whenever none answers.
    pub(super) fn advance_dialing(&mut self, context: &mut Context) -> Result<()> {
        self.update_outage(context);
        // The standby waits, because its admission proof would compete with the first one. That needs tree data, which
        // a failing proxy may never supply.
        let has_failure = self.proxies.iter().any(|proxy| proxy.get_recent_failure(context.now).is_some());
        let needs_standby = has_failure || (self.is_admitted() && context.is_due(self.standby_time));
        let target_count = if needs_standby { TARGET_PROXY_COUNT } else { 1 };
        let target_count = target_count + usize::from(self.is_time_disputed());
        let is_viable =
            |proxy: &&Proxy| (proxy.view.is_some() || !proxy.is_overdue(context.now)) && !self.is_newly_marked(proxy);
        let needs_home_proxy = self.needs_home_proxy(context);
        let is_needed = self.proxies.iter().filter(is_viable).count() < target_count
            || self.proxies.iter().all(|proxy| proxy.is_overdue(context.now))
            || needs_home_proxy;
        if !is_needed || self.proxies.len() >= MAX_PROXIES || !context.is_due(self.redial_time) {
            return Ok(());
        }
        if self.outage.is_some() && self.is_admitted() && !context.try_failover() {
            return Ok(());
        }
        if self.proxies.is_empty() && !self.view.has_home_region() {
            return self.dial_each_region(context);
        }
        if needs_home_proxy {
            self.home_dial_time = context.now + HOME_DIAL_INTERVAL;
        }
        self.dial_relay(context, |_| true)?;
        self.record_dial(context.now);
        Ok(())
    }

    /// Whether all proxies are distant, as after an outage, and the phone's own region has a working relay. Distant ones
    /// delay every message, one cut can take them all, and their probes are the slowest to time out.
    fn needs_home_proxy(&self, context: &Context) -> bool {
        let (now, epoch) = (context.now, context.get_network_time().epoch());
        let is_due = !context.is_idle() && self.is_admitted() && now >= self.home_dial_time.max(self.standby_time);
        (is_due || self.proxies.iter().any(|proxy| proxy.is_overdue(now)))
            && self.proxies.iter().all(|proxy| proxy.view.is_some() && self.view.get_distance(&proxy.relay).is_some())
            && self.view.directory().relays().any(|relay| {
                relay.is_active(epoch)
                    && self.rank_relay(now, relay) == (false, None)
                    && !self.refusals.is_refusal_likely(relay)
                    && get_candidate_share(self.view.directory(), epoch, relay) == 1.0
            })
    }

    /// Makes sure that a proxy outside `groups`, for which `is_excluded` does not hold, is open or being dialed.
    /// Returns false if no relay qualifies.
    pub fn require_proxy_outside(
        &mut self,
        context: &mut Context,
        groups: [Group; 2],
        is_excluded: impl Fn(&Proxy) -> bool,
    ) -> Result<bool> {
        let is_outside = |relay_id| groups.iter().all(|group| !group.excludes_proxy(relay_id));
        let list_candidates = || {
            let epoch = context.get_network_time().epoch();
            let relays = self.view.directory().relays().filter(|relay| relay.is_active(epoch) && is_outside(relay.id));
            self.select_least_disputed(relays.map(|relay| relay.id))
        };
        let is_usable = |proxy: &Proxy| {
            !is_excluded(proxy)
                && !proxy.is_overdue(context.now)
                && (proxy.view.is_some() || list_candidates().contains(&proxy.relay.id))
        };
        let usable = || self.proxies.iter().filter(|proxy| is_outside(proxy.relay.id) && is_usable(proxy));
        let (has_usable, has_connected) = (usable().next().is_some(), usable().any(|proxy| proxy.view.is_some()));
        let candidate_ids = if has_usable { Vec::new() } else { list_candidates() };
        if !has_connected && self.proxies.iter().any(|proxy| proxy.is_losing_peers(context.now)) {
            // The view of a cut is incomplete at first, and the last candidates may be beyond it too.
            for proxy in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some()) {
                if context.is_due(proxy.view_request_time + CUT_VIEW_INTERVAL) {
                    proxy.send_probe(context, Some(self.view.directory().clone()));
                }
            }
        }
        if has_usable {
            return Ok(true);
        }
        if candidate_ids.is_empty() {
            return Ok(false);
        }
        if self.proxies.iter().any(|proxy| is_outside(proxy.relay.id)) && !context.try_failover() {
            return Ok(true);
        }
        // A dial that the view has ruled out yields before any working proxy.
        let is_ruled_out = |proxy: &&Proxy| proxy.view.is_none() && !self.is_undisputed(proxy.relay.id);
        if let Some(dial) = self.proxies.iter().find(is_ruled_out).filter(|_| self.proxies.len() >= MAX_PROXIES) {
            self.close_proxy(context, dial.connection_id);
        }
        self.close_unused_proxies(context, MAX_PROXIES - 1);
        if self.proxies.len() < MAX_PROXIES && context.is_due(self.redial_time) {
            let proxy_count = self.proxies.len();
            self.dial_relay(context, |relay| candidate_ids.contains(&relay.id))?;
            self.proxies[proxy_count..].iter_mut().for_each(|proxy| proxy.admission.is_urgent = true);
        }
        Ok(true)
    }

    /// Backs off after a connection has failed.
    pub(super) fn delay_redial(&mut self, context: &mut Context) {
        self.failed_dial_count += 1;
        let delays = if context.is_idle() { IDLE_REDIAL_DELAYS } else { REDIAL_DELAYS };
        self.redial_time = match self.outage.as_ref().filter(|_| self.view.has_home_region()) {
            Some(outage) => outage.get_redial_time(context, delays.end),
            None => context.get_retry_time(self.failed_dial_count, delays),
        };
    }

    pub(crate) fn get_redial_policy(&self, now: Timestamp) -> RedialPolicy {
        match &self.outage {
            _ if now < self.arrival_time + ARRIVAL_PERIOD => RedialPolicy::ARRIVAL,
            Some(outage) if outage.is_like_restart(now, self.arrival_time + ARRIVAL_PERIOD) => RedialPolicy::NONE,
            _ => RedialPolicy::REPLACEMENT,
        }
    }

    /// Returns the round trip to the region of `relay`, or zero if that is the phone's own or no view has arrived.
    pub(super) fn estimate_round_trip(&self, relay: &RelayInfo) -> Duration {
        self.view.merged().and_then(|_| self.view.get_distance(relay)).unwrap_or_default()
    }

    fn dial_each_region(&mut self, context: &mut Context) -> Result<()> {
        let mut relay_counts = BTreeMap::<String, usize>::new();
        for relay in self.view.directory().relays() {
            *relay_counts.entry(relay.region.clone()).or_default() += 1;
        }
        let mut regions: Vec<_> = relay_counts.into_iter().collect();
        regions.sort_by_key(|&(_, relay_count)| std::cmp::Reverse(relay_count));
        (regions.iter().take(MAX_RACING_DIALS))
            .try_for_each(|(region, _)| self.dial_relay(context, |relay| relay.region == *region))
    }

    pub(super) fn dial_relay(&mut self, context: &mut Context, is_allowed: impl Fn(&RelayInfo) -> bool) -> Result<()> {
        let (now, network_time) = (context.now, context.get_network_time());
        let admitting_ids = context.store.list_admitting_relays(network_time)?;
        let roster = self.view.directory().get_roster(network_time.epoch());
        // Two proxies in one store group would both be unusable for that group's tags.
        let shares_stores = |relay_id: RelayId| {
            let mut groups = roster.into_iter().flat_map(|roster| roster.list_store_groups_of(relay_id));
            groups.any(|group| self.proxies.iter().any(|proxy| group.contains(proxy.relay.id)))
        };
        let skipped_regions = self.list_skipped_regions(now);
        let ignores_view = self.is_view_misleading(now);
        let is_evacuating = ignores_view && self.has_home_region_failed(now);
        let min_distance = if is_evacuating { EVACUATION_DISTANCE } else { Duration::ZERO };
        let light_ids = draw_skipped_relays(self.view.directory(), network_time.epoch(), &mut context.rng);
        let rank = |relay: &RelayInfo| {
            let can_admit = self.purpose != Purpose::Wakeup || admitting_ids.contains(&relay.id);
            (can_admit && is_allowed(relay) && !self.is_proxy(relay.id)).then(|| {
                let (is_avoided, distance) = self.rank_relay(now, relay);
                (
                    if ignores_view { self.has_failed(now, relay.id) } else { is_avoided },
                    self.refusals.rank_relay(relay),
                    skipped_regions.contains(&relay.region.as_str()),
                    light_ids.contains(&relay.id) && !admitting_ids.contains(&relay.id),
                    distance.map(|distance| distance.max(min_distance)),
                    !admitting_ids.contains(&relay.id),
                    self.proxies.iter().any(|proxy| self.view.shares_owner(relay.id, proxy.relay.id)),
                    distance.is_none() && shares_stores(relay.id),
                )
            })
        };
        if let Some(relay) = draw_relay(self.view.directory(), network_time.epoch(), &mut context.rng, rank) {
            let connected = self.proxies.iter().filter(|proxy| proxy.view.is_some());
            let link_round_trip = connected.map(|proxy| proxy.round_trip.get_mean()).min();
            let round_trip = self.estimate_round_trip(&relay).max(link_round_trip.unwrap_or_default());
            let round_count = if link_round_trip.is_some() { 0 } else { self.failed_dial_count / MAX_PROXIES as u32 };
            let (was_marked, timeout) = (self.is_marked(relay.id), compute_backoff(round_count, CONNECT_TIMEOUTS));
            let evicts_device = self.try_eviction(now, relay.id);
            let proxy = self.proxies.push_mut(Proxy::dial(context, relay, round_trip, timeout));
            (proxy.was_marked, proxy.admission.evicts_device) = (was_marked, evicts_device);
        }
        Ok(())
    }

    /// Returns whether a dial of `relay_id` replaces a connection of the member's other devices, because those hold every slot.
    /// That device still has its standby, or else evicts in its turn.
    fn try_eviction(&mut self, now: Timestamp, relay_id: RelayId) -> bool {
        let is_due = now >= self.next_eviction_time
            && !self.is_admitted()
            && self.refusals.cause().is_some_and(|cause| cause.code == RejectionCode::AdmissionInUse)
            && self.refusals.has_refused(relay_id);
        if is_due {
            self.next_eviction_time = now + EVICTION_INTERVAL;
        }
        is_due
    }
}
