//! One question and its attempts, each through a proxy to a *gateway*, so that no single relay can block or refuse it.
//!
//! Another attempt starts after a failure, and whenever the newest is late. Earlier ones continue, so a lost one delays
//! nothing and a slow one can still succeed.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::wire::{self, registry_response, reply};
use selkie_protocol::{Rejection, RejectionCode, RelayId, RelayInfo, RequestKind, RetryClass, Timestamp};

use super::question::{Answer, Question, Request};
use crate::core::RequestId;
use crate::core::connections::Proxy;
use crate::core::context::Context;
use crate::core::requests::{Reply, Requests, Route, Schedule};
use crate::draw::{draw_relay, draw_skipped_relays};
use crate::error::make_retryable;
use crate::view::ClockOffset;
use crate::{Error, Identity, Result};

/// No attempt starts this long after the first.
pub const RETRY_PERIOD: Duration = Duration::from_secs(30);
pub const RETRY_DELAYS: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(1);
/// A registration usually takes one checkpoint interval.
const HEDGE_DELAY: Duration = Duration::from_millis(2500);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Exchange {
    pub question: Question,
    /// The open ones, oldest first.
    attempts: Vec<Attempt>,
    /// The proxy and the gateway of each attempt so far.
    routes: Vec<[RelayId; 2]>,
    /// Each final refusal that no other gateway has confirmed.
    refusals: Vec<(RelayId, RejectionCode)>,
    last_rejection: Option<Rejection>,
    failure_count: u32,
    next_time: Timestamp,
    deadline: Timestamp,
}

struct Attempt {
    request_id: RequestId,
    /// As its proxy has reported it.
    clock_offset: ClockOffset,
    sent_time: Timestamp,
}

impl Exchange {
    pub fn new(question: Question, now: Timestamp) -> Self {
        Self {
            question,
            attempts: Vec::new(),
            routes: Vec::new(),
            refusals: Vec::new(),
            last_rejection: None,
            failure_count: 0,
            next_time: now,
            deadline: now + RETRY_PERIOD,
        }
    }

    /// Starts the attempt that is due. Fails once the last one has.
    pub fn advance(&mut self, context: &mut Context, requests: &mut Requests, identity: &Identity) -> Result<()> {
        while let Some(late) =
            self.attempts.first().filter(|late| context.is_timed_out(late.sent_time + ATTEMPT_TIMEOUT))
        {
            // Its proxy may withhold the reply.
            if let Some(connection_id) = requests.find_request_proxy(late.request_id).map(|proxy| proxy.connection_id) {
                requests.connections.fail_proxy(context, connection_id);
            }
            self.attempts.remove(0);
        }
        if context.is_timed_out(self.deadline) {
            let error = self.last_rejection.clone().map_or(Error::Timeout(RETRY_PERIOD), Error::from);
            return if self.attempts.is_empty() { Err(error) } else { Ok(()) };
        }
        let newest_id = self.attempts.last().map(|attempt| attempt.request_id);
        if !requests.is_request_due(context, newest_id, self.next_time) {
            return Ok(());
        }
        if !self.routes.is_empty() {
            requests.connections.request_standby(context);
        }
        let Some((proxy, view)) = self.choose_proxy(context, requests).zip(requests.connections.get_view()) else {
            return Ok(());
        };
        let (Some(clock_offset), Some(route)) = (proxy.clock_offset, self.draw_route(context, requests, proxy)) else {
            return Ok(());
        };
        self.routes.push([proxy.relay.id, route.target.id]);
        // The proxy's checkpoint exposes an outdated answer.
        requests.connections.refresh_view(context, route.connection_id);
        let network_time = clock_offset.to_network_time(context.now);
        let request_id = match self.question.build_request(context, identity, &view, network_time)? {
            Request::Tree(request) => {
                requests.send_request(context, &route, RequestKind::Tree, &request, Schedule::Immediate)
            }
            Request::Registry(body) => {
                let request = wire::RegistryRequest { body: Some(body) };
                requests.send_request(context, &route, RequestKind::Registry, &request, Schedule::Immediate)
            }
        };
        self.attempts.push(Attempt { request_id, clock_offset, sent_time: context.now });
        self.next_time = context.now + HEDGE_DELAY;
        context.wake_at(self.next_time);
        Ok(())
    }

    pub fn has_request(&self, request_id: RequestId) -> bool {
        self.attempts.iter().any(|attempt| attempt.request_id == request_id)
    }

    /// Returns a verified answer, or a final refusal that two gateways have sealed.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        identity: &Identity,
        reply: Reply,
    ) -> Option<Result<Answer, Rejection>> {
        let attempt = self.attempts.extract_if(.., |attempt| attempt.request_id == reply.request_id).next()?;
        requests.cancel_request(context, reply.request_id);
        let network_time = attempt.clock_offset.to_network_time(context.now);
        let body = reply.body.and_then(|body| match body {
            reply::Body::Registry(wire::RegistryResponse { body: Some(registry_response::Body::Refusal(refusal)) }) => {
                Err(refusal.into())
            }
            body => Ok(body),
        });
        let rejection = match body {
            Ok(body) => {
                let view = requests.view().merged().expect("no attempt starts without a view");
                match self.question.verify_reply(context, identity, view, network_time, body) {
                    Ok(answer) => return Some(Ok(answer)),
                    Err(rejection) => {
                        // The answer can be from after a change of the replicas.
                        requests.view_mut().invalidate();
                        rejection
                    }
                }
            }
            Err(rejection) if reply.forwarder.is_none() && rejection.code.retry_class() == RetryClass::Never => {
                if self.refusals.iter().any(|&(gateway_id, code)| code == rejection.code && gateway_id != reply.target)
                {
                    return Some(Err(rejection));
                }
                self.refusals.push((reply.target, rejection.code));
                rejection
            }
            Err(rejection) => rejection,
        };
        tracing::debug!(%rejection, "a request about the member has failed");
        let is_final = rejection.code.retry_class() == RetryClass::Never;
        self.last_rejection = Some(if is_final { make_retryable(rejection) } else { rejection });
        self.failure_count += 1;
        self.next_time = self.next_time.min(context.get_retry_time(self.failure_count, RETRY_DELAYS));
        None
    }

    pub fn cancel_attempts(&mut self, context: &mut Context, requests: &mut Requests) {
        self.attempts.drain(..).for_each(|attempt| requests.cancel_request(context, attempt.request_id));
    }

    /// Prefers a responsive proxy that reaches the registry, and otherwise takes them in turn.
    fn choose_proxy<'a>(&self, context: &Context, requests: &'a Requests) -> Option<&'a Proxy> {
        let ranked = requests.connections.list_proxies().filter_map(|proxy| {
            let (view, _) = proxy.view.as_ref().zip(proxy.clock_offset)?;
            let last_use = self.routes.iter().rposition(|&[proxy_id, _]| proxy_id == proxy.relay.id);
            Some(((proxy.is_overdue(context.now), !view.can_reach_registry(), last_use), proxy))
        });
        ranked.min_by_key(|&(rank, _)| rank).map(|(_, proxy)| proxy)
    }

    /// Draws a nearby gateway that `proxy` reaches, other than itself, because it knows the phone's address. It is a
    /// joining one only if the proxy reaches no relay of the roster, as after a restore on new replicas.
    fn draw_route(&self, context: &mut Context, requests: &Requests, proxy: &Proxy) -> Option<Route> {
        let (view, epoch) = (proxy.view.as_ref()?, proxy.clock_offset?.to_network_time(context.now).epoch());
        let skipped_ids = draw_skipped_relays(requests.view().directory(), epoch, &mut context.rng);
        let rank = |relay: &RelayInfo| {
            let has_refused = self.refusals.iter().any(|&(gateway_id, _)| gateway_id == relay.id);
            let is_recent = self.routes.iter().rev().take(2).any(|&[_, gateway_id]| gateway_id == relay.id);
            let distance = (skipped_ids.contains(&relay.id), view.get_distance(&proxy.relay.region, relay));
            let shares_owner = requests.view().shares_owner(relay.id, proxy.relay.id);
            (view.is_reachable(relay.id) && relay.id != proxy.relay.id)
                .then(|| (has_refused, is_recent, shares_owner, distance, requests.connections.is_proxy(relay.id)))
        };
        let target = draw_relay(requests.view().directory(), epoch, &mut context.rng, rank)?;
        Some(Route { connection_id: proxy.connection_id, target })
    }
}
