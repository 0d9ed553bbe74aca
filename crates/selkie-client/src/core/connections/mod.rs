//! The phone's connections to its proxies: dialing, admission and health.

mod admission;
mod cover;
mod dialing;
mod frames;
mod liveness;
mod marks;
mod minority;
mod outage;
mod pacer;
mod proxy;
mod refusals;
mod rotation;
mod spread;
mod tickets;
mod transfers;
mod views;
mod watch;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Epoch, Rejection, RelayId, RelayInfo, Timestamp};
use selkie_rln::IdentitySecret;

pub use self::admission::AdmissionJob;
pub use self::liveness::EPOCH_MARGIN;
use self::minority::MajoritySearch;
use self::outage::Outage;
pub use self::proxy::Proxy;
use self::refusals::AdmissionRefusals;
use self::spread::MAX_SPREAD_FAILURES;
pub use self::spread::MIN_SEPARATING_ROSTER;
pub use self::transfers::MIN_UPLOAD_BYTES;
use self::views::VIEW_MERGE_WINDOW;
use super::context::{Context, ProofJob};
use super::roots::Roots;
use super::view::ViewTracker;
use super::{Action, ConnectionId, RequestId};
use crate::Result;

/// A relay that failed is chosen last for this long.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);
/// A proxy that answers probes, but refuses this many requests in a row, is replaced.
const MAX_UNSEALED_REFUSALS: u32 = 32;
/// Proxies close a connection after 15 minutes of silence.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(600);

/// What a set of connections is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Member,
    /// Reads after a push, through one relay for which a proof is stored.
    Wakeup,
    /// Calls to the registry, which need no admission and do not set the network time.
    Registry,
    /// The shards of attachments, through one given relay. It is not replaced, and does not set the network time.
    Transfer,
}

pub struct Connections {
    pub view: ViewTracker,
    purpose: Purpose,
    /// Oldest first.
    proxies: Vec<Proxy>,
    /// The forwarded requests of the connections that have been closed.
    orphaned_ids: Vec<RequestId>,
    epoch_orders: BTreeMap<Epoch, Vec<RelayId>>,
    avoided_until: BTreeMap<RelayId, Timestamp>,
    refusals: AdmissionRefusals,
    /// Whether the proxies have changed since their spread on the ring was last checked.
    is_spread_stale: bool,
    /// From the loss of a proxy until its replacement, unless the phone sends.
    spread_pause: Range<Timestamp>,
    failed_dial_count: u32,
    redial_time: Timestamp,
    home_dial_time: Timestamp,
    /// Until then, no dial replaces the connection of another device.
    next_eviction_time: Timestamp,
    /// Set while no admitted proxy answers.
    outage: Option<Outage>,
    /// Set while proxies are cut off from most relays.
    majority_search: Option<MajoritySearch>,
    /// Until then the phone opens only the proxies that it needs at once.
    standby_time: Timestamp,
    /// When the phone went online, or last changed its network.
    arrival_time: Timestamp,
    /// Whether the proxies are to alert the phone when an unreachable relay returns.
    pub awaits_returning_relay: bool,
}

impl Connections {
    pub fn new(now: Timestamp, view: ViewTracker) -> Self {
        Self {
            view,
            purpose: Purpose::Member,
            proxies: Vec::new(),
            orphaned_ids: Vec::new(),
            epoch_orders: BTreeMap::new(),
            avoided_until: BTreeMap::new(),
            refusals: AdmissionRefusals::default(),
            is_spread_stale: false,
            spread_pause: Timestamp(0)..Timestamp(0),
            failed_dial_count: 0,
            redial_time: Timestamp(0),
            home_dial_time: Timestamp(0),
            next_eviction_time: Timestamp(0),
            outage: None,
            majority_search: None,
            standby_time: Timestamp(0),
            arrival_time: now,
            awaits_returning_relay: false,
        }
    }

    /// Creates connections for calls to the registry: one, and another after [`Self::request_standby`].
    pub fn without_admission(now: Timestamp, view: ViewTracker) -> Self {
        Self { purpose: Purpose::Registry, standby_time: now + KEEPALIVE_INTERVAL, ..Self::new(now, view) }
    }

    /// Creates connections that only read, and only for a minute: one, and another if that is late or fails. They use the
    /// stored proofs and compute none, so nothing is dialed unless [`Store::has_admission`](crate::Store::has_admission).
    pub fn for_wakeup(now: Timestamp, view: ViewTracker) -> Self {
        Self { purpose: Purpose::Wakeup, ..Self::without_admission(now, view) }
    }

    /// Dials `relay` as a transfer proxy.
    pub fn for_transfers(
        context: &mut Context,
        view: ViewTracker,
        relay: Arc<RelayInfo>,
        timeout: Duration,
    ) -> (Self, ConnectionId) {
        let mut proxy = Proxy::dial(context, relay, Duration::ZERO, timeout);
        (proxy.admission.is_transfer, proxy.admission.is_urgent) = (true, true);
        let connection_id = proxy.connection_id;
        (Self { purpose: Purpose::Transfer, proxies: vec![proxy], ..Self::new(context.now, view) }, connection_id)
    }

    pub fn request_standby(&mut self, context: &Context) {
        self.standby_time = self.standby_time.min(context.now);
    }

    /// Whether `connection_id` is one of these connections or dials.
    pub fn has_connection(&self, connection_id: ConnectionId) -> bool {
        self.find_proxy(connection_id).is_some() || self.has_majority_dial(connection_id)
    }

    pub fn is_admitted(&self) -> bool {
        self.proxies.iter().any(Proxy::is_admitted)
    }

    /// Returns why the last relay has refused the phone, while none admits it.
    pub fn get_admission_refusal(&self) -> Option<&Rejection> {
        self.refusals.cause()
    }

    /// Whether one relay after another has refused the phone as overload.
    pub fn is_network_full(&self) -> bool {
        self.refusals.is_network_full()
    }

    /// Whether every connection is admitted and owes no answer to a probe.
    pub fn is_settled(&self) -> bool {
        self.proxies.iter().all(|proxy| proxy.is_admitted() && proxy.probe.is_none())
    }

    pub fn list_proxies(&self) -> impl Iterator<Item = &Proxy> {
        self.proxies.iter()
    }

    pub fn is_proxy(&self, relay_id: RelayId) -> bool {
        self.proxies.iter().any(|proxy| proxy.relay.id == relay_id)
    }

    pub fn find_proxy(&self, connection_id: ConnectionId) -> Option<&Proxy> {
        self.proxies.iter().find(|proxy| proxy.connection_id == connection_id)
    }

    /// Returns the best proxy that `rank` allows: a responsive one without a late upload, then by `rank`, then the one
    /// whose last failed request is older, then the nearest and oldest.
    pub fn choose_proxy<K: Ord>(&self, now: Timestamp, rank: impl Fn(&Proxy) -> Option<K>) -> Option<&Proxy> {
        (self.proxies.iter().filter(|proxy| proxy.view.is_some()))
            .filter_map(|proxy| {
                let health = (proxy.is_overdue(now), self.is_cut_off(now, proxy), proxy.is_suspected(now));
                let health = (proxy.is_stopping, health, proxy.is_reported(), proxy.has_late_upload(now));
                Some((
                    (health, rank(proxy)?, proxy.get_recent_failure(now), self.view.get_distance(&proxy.relay)),
                    proxy,
                ))
            })
            .min_by(|left, right| left.0.cmp(&right.0))
            .map(|(_, proxy)| proxy)
    }

    /// Whether `relay_id` is unreachable, has failed or is marked.
    pub fn is_avoided(&self, now: Timestamp, relay_id: RelayId) -> bool {
        self.has_failed(now, relay_id) || self.is_unreachable(relay_id) || self.is_marked(relay_id)
    }

    /// Draws rank this last, because every reachable relay of a small roster may have failed at the start of a cut.
    pub fn is_unreachable(&self, relay_id: RelayId) -> bool {
        self.view.merged().is_some_and(|view| !view.is_reachable(relay_id))
    }

    /// Whether `relay_id` has just failed this phone, or is a proxy that does not answer.
    fn has_failed(&self, now: Timestamp, relay_id: RelayId) -> bool {
        self.avoided_until.get(&relay_id).is_some_and(|&time| now < time)
            || self.proxies.iter().any(|proxy| proxy.relay.id == relay_id && proxy.is_overdue(now))
    }

    pub fn avoid_relay(&mut self, now: Timestamp, relay_id: RelayId) {
        self.avoided_until.retain(|_, time| now < *time);
        self.avoided_until.insert(relay_id, now + AVOIDANCE_PERIOD);
    }

    /// Whether `proxy` is losing its peers, and another that has lost under half as many has lost `proxy`. Its own
    /// view must show the loss, so that a lying proxy cannot keep the phone away from the others.
    pub fn is_cut_off(&self, now: Timestamp, proxy: &Proxy) -> bool {
        let Some(own_view) = proxy.view.as_ref().filter(|_| proxy.is_losing_peers(now)) else {
            return false;
        };
        let recent = self.proxies.iter().filter(|other| other.view_time + VIEW_MERGE_WINDOW >= proxy.view_time);
        recent.filter_map(|other| other.view.as_ref()).any(|view| {
            !view.is_reachable(proxy.relay.id) && 2 * view.unreachable_member_count < own_view.unreachable_member_count
        })
    }

    /// Whether `proxy` is cut off or silent, while another could take its requests. A congested path delays all proxies
    /// alike, so the other must have answered a later probe, in half of the time or less.
    pub fn is_stalled(&self, now: Timestamp, proxy: &Proxy) -> bool {
        if self.is_cut_off(now, proxy) {
            let best = self.choose_proxy(now, |other| other.is_admitted().then_some(()));
            return best.is_some_and(|best| !self.is_cut_off(now, best) && !best.is_overdue(now));
        }
        proxy.get_silence_start().filter(|_| proxy.is_overdue(now)).is_some_and(|silence_start| {
            self.proxies.iter().any(|other| {
                other.is_admitted()
                    && other.flush_time >= silence_start
                    && now >= silence_start + other.round_trip.get_timeout().max(2 * other.last_probe_duration)
            })
        })
    }

    /// Keeps `connection_ids` open in place of the previous ones, because they have placeholders.
    pub fn set_placeholder_connections(&mut self, connection_ids: &[ConnectionId]) {
        self.proxies.iter_mut().for_each(|proxy| proxy.has_placeholder = connection_ids.contains(&proxy.connection_id));
    }

    /// Checks that every proxy still answers.
    pub fn probe_all(&mut self, context: &mut Context) {
        for proxy in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some()) {
            proxy.send_probe(context, None);
        }
    }

    pub fn list_proof_jobs(&mut self) -> impl Iterator<Item = &mut ProofJob> {
        self.proxies.iter_mut().filter_map(|proxy| proxy.admission.job.as_mut()?.proof.as_mut())
    }

    /// Closes every connection and forgets what was learned about the old network path.
    pub fn close_all(&mut self, context: &mut Context) {
        while let Some(proxy) = self.proxies.last() {
            self.close_proxy(context, proxy.connection_id);
        }
        self.end_majority_search(context);
        self.view.reset_distances(context.environment.region.clone());
        self.avoided_until.clear();
        self.refusals = AdmissionRefusals::default();
        (self.outage, self.standby_time) = (None, context.now);
        (self.failed_dial_count, self.redial_time, self.arrival_time) = (0, context.now, context.now);
    }

    pub fn advance_admissions(
        &mut self,
        context: &mut Context,
        roots: &mut Roots,
        secret: &IdentitySecret,
    ) -> Result<()> {
        (self.proxies.iter_mut().filter(|proxy| proxy.view.is_some() || proxy.admission.is_urgent))
            .try_for_each(|proxy| proxy.advance_admission(context, roots, secret))
    }

    /// Probes, gives up on and replaces connections. It runs last in a pass, after the requests that it watches.
    pub fn advance(&mut self, context: &mut Context) -> Result<()> {
        self.proxies.iter_mut().for_each(|proxy| proxy.pacer.send_due_frames(context, proxy.connection_id));
        // After a wake only one proxy was asked for the time.
        if self.proxies.iter().all(|proxy| proxy.clock_offset.is_none())
            && self.proxies.iter().any(|proxy| proxy.view.is_some() && proxy.is_overdue(context.now))
        {
            self.view.invalidate();
        }
        self.refusals.remove_expired(context.now);
        if self.purpose == Purpose::Member {
            self.advance_watches(context);
        }
        self.request_view(context);
        self.request_alerted_views(context);
        self.request_marks(context);
        self.proxies.iter_mut().for_each(|proxy| proxy.poll_readiness(context, self.view.directory()));
        let overdue = self.proxies.iter().filter(|proxy| proxy.is_overdue(context.now));
        let silence_start = overdue.filter_map(Proxy::get_silence_start).max().unwrap_or_default();
        for proxy in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some() && proxy.probe.is_none()) {
            if proxy.flush_time < silence_start
                || proxy.owes_echo()
                || context.is_due(proxy.flush_time + KEEPALIVE_INTERVAL)
                || proxy.is_liveness_probe_due(context)
            {
                proxy.send_probe(context, None);
            }
        }
        for time in self.proxies.iter().filter_map(Proxy::get_overdue_time) {
            context.is_due(time);
        }
        while let Some(failed) = self.proxies.iter().find(|proxy| {
            proxy.get_failure_time().is_some_and(|time| context.is_due(time))
                || proxy.unsealed_refusal_count >= MAX_UNSEALED_REFUSALS
                || (proxy.is_stopping && !proxy.has_placeholder)
                // A refused wake-up awaits its view, whose time can correct the hour for the next relay.
                || (!(proxy.admission.is_wakeup && proxy.view.is_none()) && proxy.admission.has_failed(context, proxy.round_trip))
        }) {
            self.fail_proxy(context, failed.connection_id);
        }
        if self.purpose == Purpose::Transfer {
            return Ok(());
        }
        if self.purpose != Purpose::Wakeup {
            self.leave_marked_proxy(context);
            self.advance_majority_search(context);
        }
        let proxy_count = self.proxies.len();
        self.advance_dialing(context)?;
        if self.purpose == Purpose::Member {
            self.advance_spread(context)?;
        }
        // A new dial has deadlines of its own.
        if self.proxies.len() > proxy_count { self.advance(context) } else { Ok(()) }
    }

    /// Orders relays by whether they work, then by distance. `None` is the phone's own region.
    pub fn rank_relay(&self, now: Timestamp, relay: &RelayInfo) -> (bool, Option<Duration>) {
        (self.is_avoided(now, relay.id), self.view.get_distance(relay))
    }

    pub fn find_proxy_mut(&mut self, connection_id: ConnectionId) -> Option<&mut Proxy> {
        self.proxies.iter_mut().find(|proxy| proxy.connection_id == connection_id)
    }

    /// Closes a connection that does not work, and prefers other relays for a while.
    pub fn fail_proxy(&mut self, context: &mut Context, connection_id: ConnectionId) {
        if self.take_majority_dial(connection_id).is_some() {
            return context.actions.push_back(Action::Close(connection_id));
        }
        let Some(proxy) = self.find_proxy(connection_id) else { return };
        let relay_id = proxy.relay.id;
        let has_blamed_others = proxy.unsealed_refusal_count >= MAX_UNSEALED_REFUSALS;
        // A failed dial counts only if dials keep failing although the phone's link works.
        let has_refused =
            proxy.view.is_some() || (self.outage.is_none() && self.failed_dial_count >= MAX_SPREAD_FAILURES);
        if has_refused && !proxy.is_admitted() {
            self.refusals.record_refusal(context.now, proxy.relay.clone());
        }
        // Its refusals can have made the phone avoid every relay, and the next dial would then return to it.
        if has_blamed_others {
            self.avoided_until.clear();
        }
        self.avoid_relay(context.now, relay_id);
        self.close_proxy(context, connection_id);
        self.delay_redial(context);
        self.delay_spread(context);
        self.view.invalidate();
    }

    /// Closes a connection, and avoids its relay until `end_time`.
    pub fn replace_proxy(&mut self, context: &mut Context, connection_id: ConnectionId, end_time: Timestamp) {
        let Some(relay_id) = self.find_proxy(connection_id).map(|proxy| proxy.relay.id) else { return };
        self.fail_proxy(context, connection_id);
        self.avoided_until.insert(relay_id, end_time);
    }

    /// Returns the forwarded requests of the connections that were closed since the last call.
    pub fn take_orphaned_requests(&mut self) -> Vec<RequestId> {
        std::mem::take(&mut self.orphaned_ids)
    }

    fn close_proxy(&mut self, context: &mut Context, connection_id: ConnectionId) {
        let was_admitted = self.find_proxy(connection_id).is_some_and(Proxy::is_admitted);
        self.is_spread_stale |= was_admitted || self.failed_dial_count < MAX_SPREAD_FAILURES;
        let closed = self.proxies.extract_if(.., |proxy| proxy.connection_id == connection_id);
        self.orphaned_ids.extend(closed.flat_map(|proxy| proxy.forwards.into_keys()));
        context.actions.push_back(Action::Close(connection_id));
    }
}
