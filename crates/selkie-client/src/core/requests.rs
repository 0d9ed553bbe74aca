//! Sealed requests: their routes through the proxies, and their replies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use selkie_protocol::wire::{self, client_frame, proxy_frame, reply};
use selkie_protocol::{
    DELAY_NOTICE_VALIDITY, MAX_PART_BYTES, Rejection, RejectionCode, RelayId, RelayInfo, ReplyOpener, RequestKind,
    Ticket, Timestamp, seal_request,
};

use super::connections::{Connections, MIN_UPLOAD_BYTES, Proxy};
use super::context::{BusyPeriod, Context};
use super::roots::Roots;
use super::upload_backoff::UploadBackoff;
use super::view::ViewTracker;
use super::{ConnectionId, Event, RequestId};
use crate::Result;
use crate::draw::{draw_relay, draw_skipped_relays};
use crate::error::{make_retryable, reject_unexpected_reply};
use crate::timing::MAX_TIMEOUT_EXTENSION;
use crate::view::list_spare_relays;

/// In a small roster, a shard is as long as its part.
const MAX_SHARD_REPLY_BYTES: usize = 2 * MAX_PART_BYTES;

/// The top layer of the phone's network stack. It rests on [`Connections`], which rest on a [`ViewTracker`].
pub struct Requests {
    pub connections: Connections,
    open: BTreeMap<RequestId, OpenRequest>,
    replies: VecDeque<Reply>,
    upload_backoff: UploadBackoff,
}

struct OpenRequest {
    connection_id: ConnectionId,
    target: RelayId,
    /// That of a message.
    second_hop: Option<RelayId>,
    kind: RequestKind,
    opener: ReplyOpener,
    /// The pieces of a shard's reply that have arrived.
    pieces: Vec<u8>,
    /// Whether an honest proxy can report it as delayed.
    can_be_delayed: bool,
    /// When the proxy first reported the request as delayed.
    first_delay_time: Option<Timestamp>,
    /// Until when those reports postpone its timeouts.
    delay_end_time: Timestamp,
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
    /// A message, the second hop from which its coordinator gets it, and the ticket of the placeholder that it spends.
    Publish(Priority, Option<RelayId>, Option<Ticket>),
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

impl Reply {
    fn for_unreachable(request_id: RequestId, kind: RequestKind, target: RelayId, detail: &'static str) -> Self {
        let body = Err(Rejection::new(RejectionCode::Unreachable, detail));
        Self { request_id, kind, target, forwarder: None, body, is_last: true, is_corrupt: false }
    }
}

impl Requests {
    pub fn new(connections: Connections) -> Self {
        Self { connections, open: BTreeMap::new(), replies: VecDeque::new(), upload_backoff: UploadBackoff::default() }
    }

    pub fn view(&self) -> &ViewTracker {
        &self.connections.view
    }

    pub fn view_mut(&mut self) -> &mut ViewTracker {
        &mut self.connections.view
    }

    /// Whether a message of `byte_count` bytes may leave now.
    pub fn has_upload_capacity(&self, now: Timestamp, byte_count: usize) -> bool {
        byte_count < MIN_UPLOAD_BYTES
            || (now >= self.upload_backoff.resume_time && self.connections.has_upload_window(now))
    }

    /// Runs before a pass checks any timeout.
    pub fn start_pass(&mut self, context: &mut Context) {
        context.is_due(self.upload_backoff.resume_time);
        self.connections.update_busy_period(context);
    }

    /// Closes every connection, which fails every request.
    pub fn close_all(&mut self, context: &mut Context) {
        self.connections.close_all(context);
        self.fail_orphaned_requests();
    }

    /// Ends the requests whose connections have been closed.
    pub fn fail_orphaned_requests(&mut self) {
        for request_id in self.connections.take_orphaned_requests() {
            if let Some(OpenRequest { kind, target, .. }) = self.open.remove(&request_id) {
                let detail = "the connection to the proxy has ended";
                self.replies.push_back(Reply::for_unreachable(request_id, kind, target, detail));
            }
        }
    }

    /// Handles `event` if it concerns one of these connections, and otherwise returns it. They must prove no admission.
    pub fn claim_event(&mut self, context: &mut Context, event: Event) -> Result<Option<Event>> {
        let connections = &mut self.connections;
        match event {
            Event::Connected(id, exporter) if connections.has_connection(id) => {
                connections.handle_connected(context, id, exporter)?
            }
            Event::Frame(id, frame) if connections.has_connection(id) => self.handle_frame(context, None, id, frame)?,
            Event::Resolving(id) if connections.has_connection(id) => connections.handle_resolving(context.now, id),
            Event::Progress(id) if connections.has_connection(id) => connections.handle_progress(context.now, id),
            Event::Disconnected(id) if connections.has_connection(id) => connections.fail_proxy(context, id),
            event => return Ok(Some(event)),
        }
        Ok(None)
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        roots: Option<&mut Roots>,
        connection_id: ConnectionId,
        frame: wire::ProxyFrame,
    ) -> Result<()> {
        let request_id = RequestId(frame.request_id);
        match self.connections.handle_frame(context, roots, connection_id, frame)? {
            Some(proxy_frame::Body::Delayed(_)) => self.handle_delay(context, connection_id, request_id),
            Some(body) => self.handle_reply(context, connection_id, request_id, body),
            None => {}
        }
        Ok(())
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
        let roster = self.view().directory().get_roster(epoch).filter(|_| !is_urgent);
        let spare_ids = roster.map(|roster| list_spare_relays(roster)).unwrap_or_default();
        let skipped_ids = draw_skipped_relays(self.view().directory(), epoch, &mut context.rng);
        let target = draw_relay(self.view().directory(), epoch, &mut context.rng, |relay| {
            let (is_avoided, distance) = self.connections.rank_relay(now, relay);
            let health = (self.connections.is_unreachable(relay.id), is_avoided);
            let distance = (skipped_ids.contains(&relay.id), (!spare_ids.contains(&relay.id)).then_some(distance));
            let shares_owner = self.view().shares_owner(relay.id, proxy.relay.id);
            (relay.id != proxy.relay.id)
                .then(|| (health, shares_owner, rank(relay.id), distance, self.connections.is_proxy(relay.id)))
        })?;
        Some(Route { connection_id: proxy.connection_id, target })
    }

    /// Whether `relay_id` is the target of an open request of `kind`.
    pub fn has_open_request(&self, kind: RequestKind, relay_id: RelayId) -> bool {
        self.open.values().any(|request| request.kind == kind && request.target == relay_id)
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
        match (sealed, self.connections.find_proxy_mut(route.connection_id)) {
            (Ok((sealed, opener)), Some(proxy)) => {
                let read_hop = if let Schedule::Via(relay_id) = schedule { Some(relay_id) } else { None };
                let (priority, second_hop, ticket) = match schedule {
                    Schedule::Publish(priority, second_hop, ticket) => (priority, second_hop, ticket),
                    _ => (Priority::First, None, None),
                };
                let can_be_delayed =
                    kind == RequestKind::Read || (kind == RequestKind::Publish && sealed.len() >= MIN_UPLOAD_BYTES);
                let forward = wire::Forward {
                    relay_id: target.0,
                    second_hop_id: second_hop.or(read_hop).map(|relay_id| relay_id.0),
                    kind: kind.into(),
                    sealed,
                    release_time_ms: if let Schedule::Held(release_time) = schedule { release_time.0 } else { 0 },
                    is_low_priority: priority != Priority::First,
                    is_retry: priority == Priority::Retry,
                    ticket: ticket.map(Ticket::to_wire),
                };
                proxy.send_forward(context, request_id, forward);
                self.open.insert(
                    request_id,
                    OpenRequest {
                        connection_id: route.connection_id,
                        target,
                        second_hop,
                        kind,
                        opener,
                        pieces: Vec::new(),
                        can_be_delayed,
                        first_delay_time: None,
                        delay_end_time: Timestamp(0),
                    },
                );
            }
            _ => {
                self.connections.avoid_relay(context.now, target);
                self.replies.push_back(Reply::for_unreachable(
                    request_id,
                    kind,
                    target,
                    "the relay's sealing_key is unusable",
                ));
            }
        }
        request_id
    }

    /// Ends a request, if it is still open.
    pub fn cancel_request(&mut self, context: &mut Context, request_id: RequestId) {
        if let Some(proxy) = self.remove_request(request_id) {
            proxy.send_frame(context, request_id, client_frame::Body::Cancel(wire::Cancel {}));
        }
    }

    /// Ends a request whose replies have not come. Its proxy may withhold them, so the retry takes another.
    pub fn expire_request(&mut self, context: &mut Context, request_id: RequestId) {
        if let Some(proxy) = self.find_request_proxy_mut(request_id) {
            proxy.request_failure_time = Some(context.now);
        }
        self.cancel_request(context, request_id);
    }

    /// Returns the proxy of an open request.
    pub fn find_request_proxy(&self, request_id: RequestId) -> Option<&Proxy> {
        self.connections.find_proxy(self.open.get(&request_id)?.connection_id)
    }

    /// Whether the proxy of an open request is cut off or silent, while another could take the request.
    pub fn is_stalled(&self, now: Timestamp, request_id: RequestId) -> bool {
        self.find_request_proxy(request_id).is_some_and(|proxy| self.connections.is_stalled(now, proxy))
    }

    /// Whether a request that is planned for `time` should leave. It is a hedge if the request `open_id` is unanswered.
    pub fn is_request_due(&self, context: &mut Context, open_id: Option<RequestId>, time: Timestamp) -> bool {
        match open_id {
            Some(request_id) => self.is_stalled(context.now, request_id) || self.is_timed_out(context, open_id, time),
            None => context.is_due(time),
        }
    }

    /// Like [`Context::is_timed_out`], for a `deadline` that also waits while a proxy reports one of `request_ids` as delayed.
    pub fn is_timed_out(
        &self,
        context: &mut Context,
        request_ids: impl IntoIterator<Item = RequestId>,
        deadline: Timestamp,
    ) -> bool {
        let end_times = request_ids.into_iter().filter_map(|id| Some(self.open.get(&id)?.delay_end_time));
        let end_time = end_times.fold(context.busy_period.0, Timestamp::max);
        context.is_due(BusyPeriod(end_time).extend_deadline(deadline))
    }

    /// Checks that the proxy of a late request still answers, which also makes it send the replies that it holds back.
    pub fn probe_request_proxy(&mut self, context: &mut Context, request_id: RequestId) {
        if let Some(proxy) = self.find_request_proxy_mut(request_id) {
            proxy.send_probe(context, None);
        }
    }

    pub fn poll_reply(&mut self) -> Option<Reply> {
        self.replies.pop_front()
    }

    pub fn has_replies(&self) -> bool {
        !self.replies.is_empty()
    }

    fn handle_reply(
        &mut self,
        context: &mut Context,
        connection_id: ConnectionId,
        request_id: RequestId,
        body: proxy_frame::Body,
    ) {
        let Some(request) = self.open.get_mut(&request_id).filter(|request| request.connection_id == connection_id)
        else {
            return;
        };
        let (kind, target, second_hop) = (request.kind, request.target, request.second_hop);
        let is_delayed_upload = kind == RequestKind::Publish && request.first_delay_time.is_some();
        let is_sealed = matches!(body, proxy_frame::Body::Reply(_));
        let (opened, has_ended) = match body {
            proxy_frame::Body::Reply(piece)
                if kind == RequestKind::ShardRead && request.pieces.len() < MAX_SHARD_REPLY_BYTES =>
            {
                request.pieces.extend_from_slice(&piece.ciphertext);
                if !piece.is_last {
                    return;
                }
                (request.opener.open_reply(&std::mem::take(&mut request.pieces)).map_err(make_retryable), true)
            }
            proxy_frame::Body::Reply(sealed) => {
                (request.opener.open_reply(&sealed.ciphertext).map_err(make_retryable), sealed.is_last)
            }
            proxy_frame::Body::Refusal(refusal) => (Err(refusal.into()), true),
            _ => (Err(make_retryable(reject_unexpected_reply())), false),
        };
        if let Some(proxy) = self.connections.find_proxy_mut(connection_id) {
            // `is_last` is not sealed, and no honest fanout sets it on a delivery.
            if has_ended && kind == RequestKind::Subscribe && matches!(opened, Ok(reply::Body::Delivery(_))) {
                proxy.request_failure_time = Some(context.now);
            }
            proxy.unsealed_refusal_count = if opened.is_ok() {
                0
            } else {
                proxy.unsealed_refusal_count
                    + u32::from(!matches!(kind, RequestKind::Read | RequestKind::ShardRead | RequestKind::Pass))
            };
        }
        let forwarder = self.connections.find_proxy_mut(connection_id).filter(|_| opened.is_err()).map(|proxy| {
            proxy.request_failure_time = Some(context.now);
            proxy.relay.id
        });
        let body = opened.and_then(|body| match body {
            reply::Body::Refusal(refusal) => Err(refusal.into()),
            body => Ok(body),
        });
        if has_ended {
            self.remove_request(request_id);
        } else if body.is_err() {
            self.cancel_request(context, request_id);
        }
        let result = body.as_ref().map_err(|rejection| rejection.code);
        if is_delayed_upload {
            self.upload_backoff.record_result(context, matches!(result, Err(RejectionCode::Overloaded)));
        }
        match result {
            Err(RejectionCode::Unreachable) => {
                second_hop
                    .into_iter()
                    .chain([target])
                    .for_each(|relay_id| self.connections.avoid_relay(context.now, relay_id));
                self.view_mut().invalidate();
            }
            Err(RejectionCode::BadEpoch) => self.connections.distrust_time_source(context),
            // The phone's proofs are valid, so this refusal is forged.
            Err(RejectionCode::BadProof) if kind == RequestKind::Publish && forwarder.is_some() => {
                self.end_subscriptions(context, connection_id)
            }
            _ => {}
        }
        self.replies.push_back(Reply {
            request_id,
            kind,
            target,
            forwarder,
            is_last: has_ended || body.is_err(),
            is_corrupt: is_sealed && forwarder.is_some(),
            body,
        });
    }

    /// Makes the subscriptions of a proxy that may lie start again through another. If it dropped their latest delivery, nothing
    /// would show that before the epoch's end.
    fn end_subscriptions(&mut self, context: &mut Context, connection_id: ConnectionId) {
        let kind = RequestKind::Subscribe;
        let requests =
            self.open.iter().filter(|(_, request)| (request.connection_id, request.kind) == (connection_id, kind));
        for (request_id, target) in Vec::from_iter(requests.map(|(&id, request)| (id, request.target))) {
            self.cancel_request(context, request_id);
            let detail = "the proxy has passed on a forged refusal";
            self.replies.push_back(Reply::for_unreachable(request_id, kind, target, detail));
        }
    }

    /// The request's timeouts wait, and no others, because the notice can be a lie.
    fn handle_delay(&mut self, context: &mut Context, connection_id: ConnectionId, request_id: RequestId) {
        let now = context.now;
        if let Some(request) = self.open.get_mut(&request_id)
            && request.connection_id == connection_id
            && request.can_be_delayed
            && let first_delay_time = *request.first_delay_time.get_or_insert(now)
            && now < first_delay_time + MAX_TIMEOUT_EXTENSION
        {
            if request.kind == RequestKind::Publish
                && let Some(end_time) = self.upload_backoff.record_delay(now, first_delay_time)
            {
                return self.connections.replace_proxy(context, connection_id, end_time);
            }
            request.delay_end_time = now + DELAY_NOTICE_VALIDITY;
        }
    }

    fn find_request_proxy_mut(&mut self, request_id: RequestId) -> Option<&mut Proxy> {
        self.connections.find_proxy_mut(self.open.get(&request_id)?.connection_id)
    }

    /// Returns the request's proxy.
    fn remove_request(&mut self, request_id: RequestId) -> Option<&mut Proxy> {
        let proxy = self.connections.find_proxy_mut(self.open.remove(&request_id)?.connection_id)?;
        proxy.forwards.remove(&request_id);
        Some(proxy)
    }
}
