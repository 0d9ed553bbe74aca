//! Passes a sealed request from a proxy to its target, and the replies back.
//!
//! Phones send messages and read open epochs this way. The target then sees no proxy beside a tag, and this relay no tag.
//!
//! A target's queues are fair by sender, and cannot tell one proxy behind many second hops from many proxies. The second
//! hops therefore limit each proxy: the rate of its reads, the number of its unanswered messages, and their rate while
//! their coordinator refuses them as overload.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::stream_reply;
use selkie_protocol::{Rate, Rejection, RejectionCode, RelayId, RequestKind, TokenBucket, wire};

use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::stream::{SealedRequest, StreamKey};
use crate::network::flow::{MIN_LARGE_BYTES, Subject};
use crate::roles::Role;
use crate::roles::shared::forwarding::{
    MIN_COUNTED_REPLY_BYTES, Priority, cancel_stream, check_backlog, get_request_limits, is_shard_reply,
};

/// The least limit on the weight of the open streams of one kind.
const MIN_OPEN_WEIGHT: usize = 4096;
/// The small reads that one proxy gets through all second hops together.
const NETWORK_READ_RATE: Rate = Rate { per_second: 5000.0, burst: 64_000.0 };
/// The small messages of a throttled [`FlowKey`] through all second hops together.
const NETWORK_THROTTLED_RATE: Rate = Rate { per_second: 200.0, burst: 400.0 };
/// The unanswered messages of a [`FlowKey`] through all second hops together: the length of a coordinator's queue.
const NETWORK_OPEN_MESSAGES: usize = 1024;
/// The least share of one hop. In a large network, an honest proxy would exceed a smaller one by chance.
const MIN_OPEN_MESSAGES: usize = 4;
/// A throttle lasts this long after the refusal of all that its flow may have open, and each refusal adds its share. An honest
/// flow uses few hops and can exceed the throttled rate, so a single refusal must not cause seconds of further ones.
const THROTTLE_DURATION: Duration = Duration::from_secs(5);

pub(crate) struct SecondHop {
    /// By the proxy's key.
    streams: BTreeMap<StreamKey, Stream>,
    /// The proxy's key for each target and stream id.
    proxy_keys: BTreeMap<(RelayId, u64), StreamKey>,
    /// The sums over `streams`, without those of zero.
    loads: BTreeMap<Load, usize>,
    /// For the streams of one kind. Those of a target can have as much as remains free, and those of a proxy half of that.
    max_open_weight: usize,
    read_quotas: BTreeMap<RelayId, TokenBucket>,
    throttles: BTreeMap<FlowKey, Throttle>,
}

/// A proxy, a coordinator and a priority.
type FlowKey = (RelayId, RelayId, Priority);

/// A set of open streams. A flow counts them, and the others add their weights.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Load {
    Total(RequestKind),
    Proxy(RequestKind, RelayId),
    Target(RequestKind, RelayId),
    Flow(RequestKind, FlowKey),
}

struct Throttle {
    quota: TokenBucket,
    end_time: Duration,
}

#[derive(Clone, Copy)]
struct Stream {
    target: RelayId,
    stream_id: u64,
    kind: RequestKind,
    priority: Priority,
    /// One, and one more for each [`MIN_LARGE_BYTES`] of the request.
    weight: usize,
    deadline: Duration,
    reply_bytes: usize,
}

impl Stream {
    fn list_loads(&self, proxy: RelayId) -> [(Load, usize); 4] {
        let &Self { kind, target, priority, weight, .. } = self;
        let flow = Load::Flow(kind, (proxy, target, priority));
        [
            (Load::Total(kind), weight),
            (Load::Proxy(kind, proxy), weight),
            (Load::Target(kind, target), weight),
            (flow, 1),
        ]
    }
}

impl SecondHop {
    /// A machine with room for `max_member_connections` can hold as many small streams of each kind.
    pub fn new(max_member_connections: usize) -> Self {
        let (streams, proxy_keys, loads, read_quotas, throttles) = Default::default();
        let max_open_weight = max_member_connections.max(MIN_OPEN_WEIGHT);
        Self { streams, proxy_keys, loads, max_open_weight, read_quotas, throttles }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        request: SealedRequest,
        target: RelayId,
        priority: Priority,
    ) {
        self.handle_cancel(context, request.key);
        if self.streams.contains_key(&request.key) {
            return;
        }
        if let Err(rejection) = self.admit_request(context, &request, target, priority) {
            return request.refuse(context, rejection);
        }
        let (stream_id, kind, weight) = (context.rng.next_u64(), request.kind, compute_weight(&request));
        let deadline = context.uptime + get_request_limits(kind).timeout;
        let stream = Stream { target, stream_id, kind, priority, weight, deadline, reply_bytes: 0 };
        for (load, amount) in stream.list_loads(request.key.proxy) {
            *self.loads.entry(load).or_default() += amount;
        }
        self.streams.insert(request.key, stream);
        self.proxy_keys.insert((target, stream_id), request.key);
        let open = wire::StreamOpen {
            stream_id,
            kind: kind.into(),
            sealed: request.sealed,
            is_low_priority: priority != Priority::First,
            is_retry: priority == Priority::Retry,
            ..Default::default()
        };
        context.send_payload(target, Subject::Stream(stream_id), Body::StreamOpen(open));
        if kind == RequestKind::Publish {
            let confirmation = wire::StreamReply { stream_id: request.key.stream_id, ..Default::default() };
            context.send(request.key.proxy, Body::StreamReply(confirmation));
        }
    }

    /// Returns `reply` unless it belongs to one of these streams.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        target: RelayId,
        reply: wire::StreamReply,
    ) -> Option<wire::StreamReply> {
        let Some(&key) = self.proxy_keys.get(&(target, reply.stream_id)) else { return Some(reply) };
        let (stream, body) = (self.streams.get_mut(&key)?, reply.body?);
        let kind = stream.kind;
        stream.reply_bytes += body.encoded_len().max(MIN_COUNTED_REPLY_BYTES);
        if stream.reply_bytes > get_request_limits(stream.kind).max_reply_bytes {
            self.fail_streams(context, "has exceeded max_reply_bytes", |other| other.stream_id == reply.stream_id);
            return None;
        }
        if stream.kind == RequestKind::Publish
            && matches!(&body, stream_reply::Body::Refusal(refusal) if refusal.code() == RejectionCode::Overloaded)
        {
            let (quota, uptime) = (TokenBucket::new(NETWORK_THROTTLED_RATE), context.uptime);
            let throttle = self.throttles.entry((key.proxy, target, stream.priority));
            let Throttle { end_time, .. } = throttle.or_insert(Throttle { quota, end_time: uptime });
            let extension = THROTTLE_DURATION / count_max_open_messages(context) as u32;
            *end_time = (uptime.max(*end_time) + extension).min(uptime + THROTTLE_DURATION);
        }
        if !matches!(&body, stream_reply::Body::Reply(sealed) if !sealed.is_last) {
            self.remove_stream(key);
        }
        match &body {
            stream_reply::Body::Reply(sealed) if is_shard_reply(kind, sealed) => key.send_shard(context, body),
            _ => key.send(context, body),
        }
        None
    }

    /// Renews the timeout of a stream that a slow link is holding up, and tells its proxy.
    pub fn handle_delay(&mut self, context: &mut Context, target: RelayId, stream_id: u64) {
        if let Some(&key) = self.proxy_keys.get(&(target, stream_id))
            && let Some(stream) = self.streams.get_mut(&key)
        {
            stream.deadline = context.uptime + get_request_limits(stream.kind).timeout;
            key.report_delay(context);
        }
    }

    fn admit_request(
        &mut self,
        context: &Context,
        request: &SealedRequest,
        target: RelayId,
        priority: Priority,
    ) -> Result<(), Rejection> {
        let (proxy, kind) = (request.key.proxy, request.kind);
        if !matches!(kind, RequestKind::Read | RequestKind::ShardRead | RequestKind::Publish) || target == context.id {
            return Err(Rejection::malformed(
                "next_relay_id must name another relay, and requires a Read, a ShardRead or a Publish",
            ));
        }
        if !context.peers.is_reachable(target) {
            return Err(Rejection::new(
                RejectionCode::Unreachable,
                format!("the second hop cannot reach relay {target}"),
            ));
        }
        check_backlog(context, target, kind, request.sealed.len())?;
        let has_capacity = self.has_capacity(kind, proxy, target)
            && (kind != RequestKind::Publish || self.has_flow_capacity(context, (proxy, target, priority)));
        let quota = match kind {
            RequestKind::Read | RequestKind::ShardRead => {
                Some(self.read_quotas.entry(proxy).or_insert_with(|| TokenBucket::new(NETWORK_READ_RATE)))
            }
            _ => (self.throttles.get_mut(&(proxy, target, priority)))
                .and_then(|throttle| (context.uptime < throttle.end_time).then_some(&mut throttle.quota)),
        };
        if !has_capacity || quota.as_ref().is_some_and(|quota| quota.get_refill_delay(context.uptime).is_some()) {
            let detail = "the proxy or the target has used its share of the second hop";
            return Err(Rejection::new(RejectionCode::Overloaded, detail));
        }
        if let Some(quota) = quota {
            quota.charge(context.uptime, (context.peers.count_reachable() * compute_weight(request)) as f64);
        }
        Ok(())
    }

    fn get_load(&self, load: Load) -> usize {
        self.loads.get(&load).copied().unwrap_or(0)
    }

    fn has_capacity(&self, kind: RequestKind, proxy: RelayId, target: RelayId) -> bool {
        // A proxy's weight counts twice, so that it cannot use up a target's share alone.
        let own_weight = self.get_load(Load::Target(kind, target)).max(2 * self.get_load(Load::Proxy(kind, proxy)));
        self.get_load(Load::Total(kind)) + own_weight < self.max_open_weight
    }

    fn has_flow_capacity(&self, context: &Context, flow_key: FlowKey) -> bool {
        self.get_load(Load::Flow(RequestKind::Publish, flow_key)) < count_max_open_messages(context)
    }

    fn remove_stream(&mut self, key: StreamKey) {
        let Some(stream) = self.streams.remove(&key) else { return };
        self.proxy_keys.remove(&(stream.target, stream.stream_id));
        for (load, amount) in stream.list_loads(key.proxy) {
            match self.get_load(load) - amount {
                0 => self.loads.remove(&load),
                rest => self.loads.insert(load, rest),
            };
        }
    }

    fn fail_streams(&mut self, context: &mut Context, problem: &str, has_failed: impl Fn(&Stream) -> bool) {
        let failed = self.streams.iter().filter(|(_, stream)| has_failed(stream)).map(|(&key, &stream)| (key, stream));
        for (key, Stream { target, stream_id, .. }) in Vec::from_iter(failed) {
            self.remove_stream(key);
            cancel_stream(context, target, stream_id);
            key.refuse_openly(context, Rejection::new(RejectionCode::Unreachable, format!("relay {target} {problem}")));
        }
    }
}

/// This hop's share of [`NETWORK_OPEN_MESSAGES`].
fn count_max_open_messages(context: &Context) -> usize {
    (NETWORK_OPEN_MESSAGES / context.peers.count_reachable().max(1)).max(MIN_OPEN_MESSAGES)
}

fn compute_weight(request: &SealedRequest) -> usize {
    1 + request.sealed.len() / MIN_LARGE_BYTES
}

impl Role for SecondHop {
    fn handle_timeout(&mut self, context: &mut Context, _chain: &Chain) {
        let uptime = context.uptime;
        self.throttles.retain(|_, throttle| uptime < throttle.end_time);
        self.fail_streams(context, "did not answer the second hop", |stream| stream.deadline <= uptime);
    }

    fn handle_link_down(&mut self, context: &mut Context, _chain: &Chain, peer: RelayId) {
        for key in Vec::from_iter(self.streams.keys().copied().filter(|key| key.proxy == peer)) {
            self.handle_cancel(context, key);
        }
    }

    fn handle_unreachable(&mut self, context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.fail_streams(context, "is unreachable for the second hop", |stream| stream.target == peer);
    }

    /// A message that has left stays open for its verdict, so that cancelling does not avoid the throttle.
    fn handle_cancel(&mut self, context: &mut Context, key: StreamKey) {
        if let Some(&Stream { target, stream_id, kind, .. }) = self.streams.get(&key)
            && (kind != RequestKind::Publish || context.flow.is_queued(target, Subject::Stream(stream_id)))
        {
            self.remove_stream(key);
            cancel_stream(context, target, stream_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::Timestamp;
    use selkie_protocol::testing::TestNetwork;

    use super::*;
    use crate::Now;

    const STORE: RelayId = RelayId(1);
    const PEER_COUNT: u32 = 100;

    fn create_context() -> Context {
        let (test, now) = (TestNetwork::new(5), Now { uptime: Duration::ZERO, wall_time: Timestamp(0) });
        let mut context = Context::new(test.network.clone(), test.relay_keys[0].clone().into(), [0; 32], now);
        (1..=PEER_COUNT).for_each(|id| context.peers.get_writable().handle_link_up(RelayId(id), now.uptime));
        for (peer, sequence) in context.peers.get_writable().take_due_pings() {
            context.peers.get_writable().handle_pong(
                peer,
                wire::Heartbeat { sequence, ..Default::default() },
                now.uptime,
            );
        }
        context
    }

    fn send_request(hop: &mut SecondHop, context: &mut Context, proxy: RelayId, stream_id: u64, kind: RequestKind) {
        let open = wire::StreamOpen { stream_id, kind: kind.into(), ..Default::default() };
        let request = SealedRequest::from_wire(context, proxy, &open).unwrap();
        hop.handle_request(context, request, STORE, Priority::First);
    }

    #[test]
    fn subscriptions_do_not_pass_and_each_proxy_has_its_own_read_quota() {
        let (mut hop, context) = (SecondHop::new(0), &mut create_context());
        (0..1000).for_each(|stream_id| send_request(&mut hop, context, RelayId(2), stream_id, RequestKind::Read));
        send_request(&mut hop, context, RelayId(3), 0, RequestKind::Read);
        send_request(&mut hop, context, RelayId(3), 1, RequestKind::Subscribe);
        let counts = [2, 3].map(|id| hop.streams.keys().filter(|key| key.proxy == RelayId(id)).count());
        // The last admitted read overdraws the quota.
        assert_eq!(counts, [NETWORK_READ_RATE.burst as usize / PEER_COUNT as usize + 1, 1]);
    }

    #[test]
    fn refusal_as_overload_throttles_only_its_proxy_even_after_a_cancel() {
        let (mut hop, context) = (SecondHop::new(0), &mut create_context());
        send_request(&mut hop, context, RelayId(2), 0, RequestKind::Publish);
        hop.handle_cancel(context, StreamKey { proxy: RelayId(2), stream_id: 0 });
        let &(_, stream_id) = hop.proxy_keys.keys().next().unwrap();
        let body = Some(stream_reply::Body::Refusal(Rejection::new(RejectionCode::Overloaded, "").into()));
        hop.handle_reply(context, STORE, wire::StreamReply { stream_id, body, is_from_registry: false });
        let counts = [2, 3].map(RelayId).map(|proxy| {
            (0..1000).for_each(|stream_id| send_request(&mut hop, context, proxy, stream_id, RequestKind::Publish));
            hop.streams.keys().filter(|key| key.proxy == proxy).count()
        });
        let throttled_count = NETWORK_THROTTLED_RATE.burst as usize / PEER_COUNT as usize + 1;
        assert_eq!(counts, [throttled_count, NETWORK_OPEN_MESSAGES / PEER_COUNT as usize]);
    }

    #[test]
    fn throttle_lasts_longer_with_each_refusal() {
        for (refusal_count, delay_ms, expected_count) in [(1, 400, 5), (1, 600, 10), (10, 4900, 5), (10, 5100, 10)] {
            let (mut hop, context) = (SecondHop::new(0), &mut create_context());
            (0..refusal_count)
                .for_each(|index| send_request(&mut hop, context, RelayId(2), index, RequestKind::Publish));
            for (_, stream_id) in Vec::from_iter(hop.proxy_keys.keys().copied()) {
                let body = Some(stream_reply::Body::Refusal(Rejection::new(RejectionCode::Overloaded, "").into()));
                hop.handle_reply(context, STORE, wire::StreamReply { stream_id, body, is_from_registry: false });
            }
            context.uptime += Duration::from_millis(delay_ms);
            (0..100).for_each(|index| send_request(&mut hop, context, RelayId(2), index, RequestKind::Publish));
            assert_eq!(hop.streams.len(), expected_count, "refusal_count = {refusal_count}, delay_ms = {delay_ms}");
        }
    }

    #[test]
    fn burst_of_a_proxy_is_limited_until_its_coordinator_answers() {
        let (mut hop, context) = (SecondHop::new(0), &mut create_context());
        let mut stream_ids = 0..;
        let mut send_burst = |hop: &mut SecondHop, context: &mut Context| {
            let previous_count = hop.streams.len();
            for stream_id in stream_ids.by_ref().take(1000) {
                send_request(hop, context, RelayId(2), stream_id, RequestKind::Publish);
                hop.handle_cancel(context, StreamKey { proxy: RelayId(2), stream_id });
            }
            hop.streams.len() - previous_count
        };
        // That many through each relay fit into the coordinator's queue.
        assert_eq!(send_burst(&mut hop, context), 10);
        let &(_, stream_id) = hop.proxy_keys.keys().next().unwrap();
        let body = Some(stream_reply::Body::Reply(wire::SealedReply { is_last: true, ..Default::default() }));
        hop.handle_reply(context, STORE, wire::StreamReply { stream_id, body, is_from_registry: false });
        assert_eq!(send_burst(&mut hop, context), 1);
    }

    #[test]
    fn flooding_proxy_or_silent_coordinator_leaves_capacity_to_the_others() {
        for proxy_count in [1, 50] {
            let (mut hop, context) = (SecondHop::new(0), &mut create_context());
            for index in 0..MIN_OPEN_WEIGHT as u32 {
                send_request(&mut hop, context, RelayId(2 + index % proxy_count), index.into(), RequestKind::Publish);
            }
            assert!(hop.streams.len() <= MIN_OPEN_WEIGHT / 2);
            let target = if proxy_count == 1 { STORE } else { RelayId(99) };
            assert!(hop.has_capacity(RequestKind::Publish, RelayId(100), target));
            assert!(hop.has_capacity(RequestKind::Read, RelayId(2), STORE));
        }
    }

    #[test]
    fn only_a_message_is_confirmed_to_its_proxy() {
        for (kind, expected) in [(RequestKind::Publish, true), (RequestKind::Read, false)] {
            let (mut hop, context) = (SecondHop::new(0), &mut create_context());
            send_request(&mut hop, context, RelayId(2), 7, kind);
            let confirmation = Some(Body::StreamReply(wire::StreamReply { stream_id: 7, ..Default::default() }));
            let is_confirmation =
                |action| matches!(action, crate::Action::Send(RelayId(2), frame) if frame.body == confirmation);
            assert_eq!(context.actions.drain(..).any(is_confirmation), expected);
        }
    }

    #[test]
    fn stream_takes_a_bounded_number_of_replies_and_only_from_its_store() {
        let (mut hop, context) = (SecondHop::new(0), &mut create_context());
        send_request(&mut hop, context, RelayId(2), 0, RequestKind::Read);
        let &(_, stream_id) = hop.proxy_keys.keys().next().unwrap();
        let sealed = wire::SealedReply { ciphertext: vec![0; 400_000].into(), ..Default::default() };
        let reply =
            wire::StreamReply { stream_id, body: Some(stream_reply::Body::Reply(sealed)), is_from_registry: false };
        let taken = [RelayId(3), STORE, STORE, STORE, STORE]
            .map(|peer| hop.handle_reply(context, peer, reply.clone()).is_none());
        assert_eq!((taken, hop.streams.len()), ([false, true, true, true, false], 0));
    }
}
