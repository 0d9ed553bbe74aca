//! The phone's connections, and the sealed requests that pass through them.

mod admission;
mod cover;
mod delays;
mod dialing;
mod frames;
mod minority;
mod outage;
mod proxy;
mod refusals;
mod rotation;
mod spread;
mod time;
mod transfers;
mod watch;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::{self, client_frame, reply};
use selkie_protocol::{
    Directory, Epoch, Rate, Rejection, RejectionCode, RelayId, RelayInfo, ReplyOpener, RequestKind, Timestamp,
    TokenBucket, seal_request,
};
use selkie_rln::IdentitySecret;

use self::minority::MajoritySearch;
use self::outage::Outage;
pub use self::proxy::Proxy;
use self::refusals::AdmissionRefusals;
use self::spread::MAX_SPREAD_FAILURES;
pub use self::spread::MIN_SEPARATING_ROSTER;
use super::context::{Context, ProofJob};
use super::roots::Roots;
use super::{Action, ConnectionId, RequestId};
use crate::view::{ClockOffset, draw_relay, list_spare_relays};
use crate::{NetworkView, Result};

/// A relay that failed is chosen last for this long.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);
/// A proxy that answers probes, but refuses this many requests in a row, is replaced.
const MAX_UNSEALED_REFUSALS: u32 = 32;
/// The shortest time between two requests for a view.
const VIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Views that arrive this close together describe the same moment.
const VIEW_MERGE_WINDOW: Duration = Duration::from_secs(1);
/// A tree request that finds its proxy's view older than this asks for a new one.
const MAX_VIEW_AGE: Duration = Duration::from_secs(3);
/// Failures make every phone ask for views, so after a burst a phone asks only this often.
const VIEW_RATE: Rate = Rate { per_second: 0.5, burst: 12.0 };
/// An active phone probes a silent proxy that carries its subscriptions after this long.
const ACTIVE_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// Proxies close a connection after 15 minutes of silence.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(600);

pub struct Proxies {
    /// Oldest first.
    proxies: Vec<Proxy>,
    /// One proxy's measurements, with the newest checkpoint that any proxy has shown.
    view: Option<NetworkView>,
    /// That of `view`, or before the first view the last one known.
    directory: Arc<Directory>,
    home_region: Option<String>,
    /// By region, as the proxies of `home_region` have measured them. A distant or isolated proxy's view cannot tell.
    home_round_trips: BTreeMap<String, Duration>,
    /// The proxy that gave the network time.
    time_source: Option<ConnectionId>,
    /// The last clock offset that no single proxy can have advanced.
    confirmed_offset: Option<ClockOffset>,
    epoch_orders: BTreeMap<Epoch, Vec<RelayId>>,
    requests: BTreeMap<RequestId, OpenRequest>,
    replies: VecDeque<Reply>,
    avoided_until: BTreeMap<RelayId, Timestamp>,
    refusals: AdmissionRefusals,
    is_view_stale: bool,
    /// Set if the last view lacked a checkpoint that was due.
    checkpoint_poll_interval: Option<Duration>,
    /// Whether the proxies have changed since their spread on the ring was last checked.
    is_spread_stale: bool,
    view_quota: TokenBucket,
    failed_dial_count: u32,
    redial_time: Timestamp,
    /// Set while no admitted proxy answers.
    outage: Option<Outage>,
    /// Set while proxies are cut off from most relays.
    majority_search: Option<MajoritySearch>,
    /// Until then the phone opens only the proxies that it needs at once.
    standby_time: Timestamp,
    /// When the phone went online, or last changed its network.
    pub arrival_time: Timestamp,
    /// Since when the phone has been awake and admitted, and a home has lost no admitted connection.
    pub connected_time: Option<Timestamp>,
    upload_backoff: delays::UploadBackoff,
    /// Whether the proxies are to alert the phone when an unreachable relay returns.
    pub awaits_returning_relay: bool,
}

struct OpenRequest {
    connection_id: ConnectionId,
    target: RelayId,
    /// That of a message.
    second_hop: Option<RelayId>,
    kind: RequestKind,
    opener: ReplyOpener,
    /// When the proxy first reported the request as delayed.
    first_delay_time: Option<Timestamp>,
}

/// Where a sealed request goes.
pub struct Route {
    pub connection_id: ConnectionId,
    pub target: Arc<RelayInfo>,
}

/// When a request is served.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Schedule {
    Immediate,
    /// At once, and through this second hop, which hides the proxy from the target.
    Via(RelayId),
    /// A message, and the second hop from which its coordinator gets it.
    Publish(Priority, Option<RelayId>),
    /// The proxy holds the request until this network time.
    Held(Timestamp),
}

/// How a busy coordinator treats a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    First,
    /// It serves new messages first, but keeps a share for these.
    Retry,
    /// It refuses these.
    Hedge,
}

/// One decrypted reply, or the refusal that ends a request.
pub struct Reply {
    pub request_id: RequestId,
    pub kind: RequestKind,
    pub target: RelayId,
    /// The proxy, if `body` is a refusal without the target's seal. Either of the two can have written it.
    pub forwarder: Option<RelayId>,
    pub body: Result<reply::Body, Rejection>,
    pub is_last: bool,
    /// Whether a sealed reply did not open. The proxy has then altered it, or dropped an earlier one.
    pub is_corrupt: bool,
}

impl Proxies {
    pub fn new(now: Timestamp, directory: Arc<Directory>, home_region: Option<String>) -> Self {
        Self {
            proxies: Vec::new(),
            view: None,
            directory,
            home_region,
            home_round_trips: BTreeMap::new(),
            time_source: None,
            confirmed_offset: None,
            epoch_orders: BTreeMap::new(),
            requests: BTreeMap::new(),
            replies: VecDeque::new(),
            avoided_until: BTreeMap::new(),
            refusals: AdmissionRefusals::default(),
            is_view_stale: false,
            checkpoint_poll_interval: None,
            is_spread_stale: false,
            view_quota: TokenBucket::new(VIEW_RATE),
            failed_dial_count: 0,
            redial_time: Timestamp(0),
            outage: None,
            majority_search: None,
            standby_time: Timestamp(0),
            arrival_time: now,
            connected_time: None,
            upload_backoff: Default::default(),
            awaits_returning_relay: false,
        }
    }

    /// Returns the view once a connected proxy has reported the network time.
    pub fn get_view(&self) -> Option<NetworkView> {
        self.view.clone().filter(|_| self.proxies.iter().any(|proxy| proxy.clock_offset.is_some()))
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// Whether the client can be a snapshot that was restored after `epoch` opened. That would have cost it its connections.
    pub fn needs_reservation(&self, context: &Context, epoch: Epoch) -> bool {
        self.connected_time.is_none_or(|time| time >= context.clock_offset.to_local_time(epoch.open_time()))
    }

    pub fn is_admitted(&self) -> bool {
        self.proxies.iter().any(Proxy::is_admitted)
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
                let health = (health, proxy.has_late_upload(now));
                Some(((health, rank(proxy)?, proxy.get_recent_failure(now), self.get_distance(&proxy.relay)), proxy))
            })
            .min_by(|left, right| left.0.cmp(&right.0))
            .map(|(_, proxy)| proxy)
    }

    /// Draws a relay to serve a request through `proxy`: a working one, then by `rank`, then the nearest. It is never
    /// the proxy itself, which knows the phone's address, and another proxy of this phone only as a last resort. Unless
    /// the request `is_urgent`, relays with spare capacity go before the nearest.
    pub fn draw_route<K: Ord>(
        &self,
        context: &mut Context,
        proxy: &Proxy,
        is_urgent: bool,
        rank: impl Fn(RelayId) -> K,
    ) -> Option<Route> {
        let (now, epoch) = (context.now, context.get_network_time().epoch());
        let roster = self.directory.get_roster(epoch).filter(|_| !is_urgent);
        let spare_ids = roster.map(|roster| list_spare_relays(roster)).unwrap_or_default();
        let target = draw_relay(&self.directory, epoch, &mut context.rng, |relay| {
            let (is_avoided, distance) = self.rank_relay(now, relay);
            let distance = (!spare_ids.contains(&relay.id)).then_some(distance);
            (relay.id != proxy.relay.id).then(|| (is_avoided, rank(relay.id), distance, self.is_proxy(relay.id)))
        })?;
        Some(Route { connection_id: proxy.connection_id, target })
    }

    /// Whether `relay_id` is unreachable or has failed.
    pub fn is_avoided(&self, now: Timestamp, relay_id: RelayId) -> bool {
        self.has_failed(now, relay_id) || self.view.as_ref().is_some_and(|view| !view.is_reachable(relay_id))
    }

    /// Whether the view reaches `relay_id`, and at most one other proxy on its side has lost it. At the start of a cut, one proxy
    /// can take seconds longer than the others to lose a relay, and the view is then that proxy's.
    pub fn is_undisputed(&self, relay_id: RelayId) -> bool {
        let Some(view) = self.view.as_ref().filter(|view| view.is_reachable(relay_id)) else { return false };
        let same_side = self.list_recent_views().filter(|(proxy, _)| view.is_reachable(proxy.relay.id));
        same_side.filter(|(_, own_view)| !own_view.is_reachable(relay_id)).count() < 2
    }

    /// Returns the views that describe the same moment as the newest, with their proxies.
    fn list_recent_views(&self) -> impl Iterator<Item = (&Proxy, &NetworkView)> {
        let newest_time = self.proxies.iter().map(|proxy| proxy.view_time).max().unwrap_or_default();
        let recent = self.proxies.iter().filter(move |proxy| proxy.view_time + VIEW_MERGE_WINDOW >= newest_time);
        recent.filter_map(|proxy| Some((proxy, proxy.view.as_ref()?)))
    }

    /// Whether `relay_id` has just failed this phone, or is a proxy that does not answer.
    fn has_failed(&self, now: Timestamp, relay_id: RelayId) -> bool {
        self.avoided_until.get(&relay_id).is_some_and(|&time| now < time)
            || self.proxies.iter().any(|proxy| proxy.relay.id == relay_id && proxy.is_overdue(now))
    }

    /// Whether `relay_id` is the target of an open request of `kind`.
    pub fn has_open_request(&self, kind: RequestKind, relay_id: RelayId) -> bool {
        self.requests.values().any(|request| request.kind == kind && request.target == relay_id)
    }

    pub fn avoid_relay(&mut self, now: Timestamp, relay_id: RelayId) {
        self.avoided_until.retain(|_, time| now < *time);
        self.avoided_until.insert(relay_id, now + AVOIDANCE_PERIOD);
    }

    /// Seals `plaintext` to the route's target.
    pub fn send_request(
        &mut self,
        context: &mut Context,
        route: &Route,
        kind: RequestKind,
        plaintext: &impl prost::Message,
        schedule: Schedule,
    ) -> RequestId {
        let (request_id, target) = (RequestId(context.allocate_id()), route.target.id);
        let sealed = seal_request(&route.target.sealing_key, kind, plaintext, &mut context.rng);
        match (sealed, self.find_proxy_mut(route.connection_id)) {
            (Ok((sealed, opener)), Some(proxy)) => {
                let read_hop = if let Schedule::Via(relay_id) = schedule { Some(relay_id) } else { None };
                let (priority, second_hop) = match schedule {
                    Schedule::Publish(priority, second_hop) => (priority, second_hop),
                    _ => (Priority::First, None),
                };
                let forward = wire::Forward {
                    relay_id: read_hop.unwrap_or(target).0,
                    next_relay_id: read_hop.map(|_| target.0),
                    second_hop_id: second_hop.map(|relay_id| relay_id.0),
                    kind: kind.into(),
                    sealed,
                    release_time_ms: if let Schedule::Held(release_time) = schedule { release_time.0 } else { 0 },
                    is_low_priority: priority != Priority::First,
                    is_retry: priority == Priority::Retry,
                };
                proxy.send_forward(context, request_id, forward);
                self.requests.insert(
                    request_id,
                    OpenRequest {
                        connection_id: route.connection_id,
                        target,
                        second_hop,
                        kind,
                        opener,
                        first_delay_time: None,
                    },
                );
            }
            _ => {
                self.avoid_relay(context.now, target);
                let body = Err(Rejection::new(RejectionCode::Unreachable, "the relay's sealing_key is unusable"));
                self.replies.push_back(Reply {
                    request_id,
                    kind,
                    target,
                    forwarder: None,
                    body,
                    is_last: true,
                    is_corrupt: false,
                });
            }
        }
        request_id
    }

    /// Ends a request, if it is still open.
    pub fn cancel_request(&mut self, context: &mut Context, request_id: RequestId) {
        let connection_id = self.requests.remove(&request_id).map(|request| request.connection_id);
        if let Some(proxy) = connection_id.and_then(|connection_id| self.find_proxy_mut(connection_id)) {
            proxy.send_frame(context, request_id, client_frame::Body::Cancel(wire::Cancel {}));
        }
    }

    /// Ends a request whose replies have not come. Its proxy may withhold them, so the retry takes another.
    pub fn expire_request(&mut self, context: &mut Context, request_id: RequestId) {
        let connection_id = self.requests.get(&request_id).map(|request| request.connection_id);
        if let Some(proxy) = connection_id.and_then(|connection_id| self.find_proxy_mut(connection_id)) {
            proxy.request_failure_time = Some(context.now);
        }
        self.cancel_request(context, request_id);
    }

    /// Returns the proxy of an open request.
    pub fn find_request_proxy(&self, request_id: RequestId) -> Option<&Proxy> {
        self.find_proxy(self.requests.get(&request_id)?.connection_id)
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

    /// Whether the proxy of an open request is cut off or silent, while another could take the request. A congested
    /// path delays all proxies alike, so the other must have answered a later probe, in half of the time or less.
    pub fn is_stalled(&self, now: Timestamp, request_id: RequestId) -> bool {
        let Some(proxy) = self.find_request_proxy(request_id) else { return false };
        if self.is_cut_off(now, proxy) {
            let best = self.choose_proxy(now, |other| other.is_admitted().then_some(()));
            return best.is_some_and(|best| !self.is_cut_off(now, best) && !best.is_overdue(now));
        }
        proxy.get_silence_start().filter(|_| proxy.is_overdue(now)).is_some_and(|silence_start| {
            self.proxies.iter().any(|other| {
                other.is_admitted()
                    && other.flush_time >= silence_start
                    && now >= silence_start + other.round_trip.get_timeout()
            })
        })
    }

    /// Whether a request that is planned for `time` should leave. It is a hedge if the request `open_id` is unanswered.
    pub fn is_request_due(&self, context: &mut Context, open_id: Option<RequestId>, time: Timestamp) -> bool {
        match open_id {
            Some(request_id) => self.is_stalled(context.now, request_id) || context.is_timed_out(time),
            None => context.is_due(time),
        }
    }

    /// Checks that the proxy of a late request still answers, which also makes it send the replies that it holds back.
    pub fn probe_request_proxy(&mut self, context: &mut Context, request_id: RequestId) {
        let connection_id = self.requests.get(&request_id).map(|request| request.connection_id);
        if let Some(proxy) = connection_id.and_then(|connection_id| self.find_proxy_mut(connection_id)) {
            proxy.send_probe(context, None);
        }
    }

    /// Checks that every proxy still answers.
    pub fn probe_all(&mut self, context: &mut Context) {
        for proxy in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some()) {
            proxy.send_probe(context, None);
        }
    }

    /// Asks for a new view, because a reply has contradicted this one.
    pub fn invalidate_view(&mut self) {
        self.is_view_stale = true;
    }

    /// Makes sure that the phone has a recent view from `connection_id` before the reply to its next request.
    pub fn refresh_view(&mut self, context: &mut Context, connection_id: ConnectionId) {
        let directory = self.directory.clone();
        if let Some(proxy) =
            self.find_proxy_mut(connection_id).filter(|proxy| context.now > proxy.view_time + MAX_VIEW_AGE)
        {
            proxy.send_probe(context, Some(directory));
        }
    }

    /// Asks for a new view every `interval`, for as long as each pass calls this.
    pub fn poll_view(&mut self, context: &mut Context, interval: Duration) {
        let request_time = self.proxies.iter().map(|proxy| proxy.view_request_time).max().unwrap_or_default();
        self.is_view_stale |= context.is_due(request_time + interval);
    }

    pub fn poll_reply(&mut self) -> Option<Reply> {
        self.replies.pop_front()
    }

    pub fn has_replies(&self) -> bool {
        !self.replies.is_empty()
    }

    pub fn list_proof_jobs(&mut self) -> impl Iterator<Item = &mut ProofJob> {
        self.proxies.iter_mut().filter_map(|proxy| proxy.admission.job.as_mut())
    }

    /// Closes every connection and forgets what was learned about the old network path.
    pub fn close_all(&mut self, context: &mut Context) {
        self.connected_time = None;
        while let Some(proxy) = self.proxies.last() {
            self.close_proxy(context, proxy.connection_id);
        }
        self.end_majority_search(context);
        self.home_region.clone_from(&context.environment.region);
        self.home_round_trips.clear();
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
        (self.proxies.iter_mut().filter(|proxy| proxy.view.is_some()))
            .try_for_each(|proxy| proxy.advance_admission(context, roots, secret))
    }

    /// Probes, gives up on and replaces connections. It runs last in a pass, after the requests that it watches.
    pub fn advance_connections(&mut self, context: &mut Context) -> Result<()> {
        // After a wake only one proxy was asked for the time.
        self.is_view_stale |= self.proxies.iter().all(|proxy| proxy.clock_offset.is_none())
            && self.proxies.iter().any(|proxy| proxy.view.is_some() && proxy.is_overdue(context.now));
        if let Some(interval) = self.checkpoint_poll_interval
            && self.proxies.iter().any(|proxy| proxy.view.is_some())
        {
            self.poll_view(context, interval);
        }
        self.refusals.remove_expired(context.now);
        self.advance_watches(context);
        self.request_view(context);
        self.request_alerted_views(context);
        self.proxies.iter_mut().for_each(|proxy| proxy.poll_readiness(context, &self.directory));
        let overdue = self.proxies.iter().filter(|proxy| proxy.is_overdue(context.now));
        let silence_start = overdue.filter_map(Proxy::get_silence_start).max().unwrap_or_default();
        for proxy in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some() && proxy.probe.is_none()) {
            let is_subscription = |request: &OpenRequest| {
                request.kind == RequestKind::Subscribe && request.connection_id == proxy.connection_id
            };
            let is_watched = !context.is_idle() && self.requests.values().any(is_subscription);
            if proxy.flush_time < silence_start
                || context.is_due(proxy.flush_time + KEEPALIVE_INTERVAL)
                || (is_watched && context.is_due(proxy.last_frame_time + ACTIVE_PROBE_INTERVAL))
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
                || proxy.admission.has_failed(context, proxy.round_trip)
        }) {
            self.fail_proxy(context, failed.connection_id);
        }
        self.advance_majority_search(context);
        let proxy_count = self.proxies.len();
        self.advance_dialing(context)?;
        self.advance_spread(context)?;
        // A new dial has deadlines of its own.
        if self.proxies.len() > proxy_count { self.advance_connections(context) } else { Ok(()) }
    }

    /// Asks every proxy, so that a standby takes over when the first has lost its links.
    fn request_view(&mut self, context: &mut Context) {
        let now = Duration::from_millis(context.now.0);
        let quota_time = context.now + self.view_quota.get_refill_delay(now).unwrap_or_default();
        if !self.is_view_stale || !context.is_due(quota_time) {
            return;
        }
        for proxy in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some() && proxy.probe.is_none()) {
            if context.is_due(proxy.view_request_time + VIEW_INTERVAL) {
                proxy.send_probe(context, Some(self.directory.clone()));
                self.is_view_stale = false;
            }
        }
        if !self.is_view_stale {
            self.view_quota.charge(now, 1.0);
        }
    }

    /// Orders relays by whether they work, then by distance. `None` is the phone's own region.
    fn rank_relay(&self, now: Timestamp, relay: &RelayInfo) -> (bool, Option<Duration>) {
        (self.is_avoided(now, relay.id), self.get_distance(relay))
    }

    fn get_distance(&self, relay: &RelayInfo) -> Option<Duration> {
        let home_region = self.home_region.as_deref().unwrap_or_default();
        (relay.region != home_region).then(|| match (self.home_round_trips.get(&relay.region), &self.view) {
            (Some(&round_trip), _) => round_trip,
            (None, Some(view)) => view.get_round_trip(&relay.region),
            (None, None) => Duration::MAX,
        })
    }

    fn find_proxy_mut(&mut self, connection_id: ConnectionId) -> Option<&mut Proxy> {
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
        // An idle standby can outlive the restore of a snapshot. A client in memory counts only the loss of its last proxy.
        if context.store.is_persistent() && self.find_proxy(connection_id).is_some_and(Proxy::is_admitted) {
            self.connected_time = None;
        }
        // Its refusals can have made the phone avoid every relay, and the next dial would then return to it.
        if has_blamed_others {
            self.avoided_until.clear();
        }
        self.avoid_relay(context.now, relay_id);
        self.close_proxy(context, connection_id);
        self.delay_redial(context);
        self.invalidate_view();
    }

    fn close_proxy(&mut self, context: &mut Context, connection_id: ConnectionId) {
        let was_admitted = self.find_proxy(connection_id).is_some_and(Proxy::is_admitted);
        self.is_spread_stale |= was_admitted || self.failed_dial_count < MAX_SPREAD_FAILURES;
        self.proxies.retain(|proxy| proxy.connection_id != connection_id);
        if !self.is_admitted() {
            // An identity that was just adopted keeps its time of zero through its first dials.
            self.connected_time.take_if(|time| was_admitted || *time > Timestamp(0));
        }
        context.actions.push_back(Action::Close(connection_id));
        for (request_id, request) in self.requests.extract_if(.., |_, request| request.connection_id == connection_id) {
            let body = Err(Rejection::new(RejectionCode::Unreachable, "the connection to the proxy has ended"));
            self.replies.push_back(Reply {
                request_id,
                kind: request.kind,
                target: request.target,
                forwarder: None,
                body,
                is_last: true,
                is_corrupt: false,
            });
        }
    }
}
