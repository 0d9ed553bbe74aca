//! Passes a sealed read from a proxy to a store, and the replies back.
//!
//! Phones read open epochs this way. The store then sees no proxy beside a tag under which the phone may be about to send,
//! and this relay sees no tag.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::stream_reply;
use selkie_protocol::{Rate, Rejection, RejectionCode, RelayId, RequestKind, TokenBucket, wire};

use crate::chain::Chain;
use crate::context::Context;
use crate::flow::{MIN_LARGE_BYTES, Subject};
use crate::proxy::{MIN_COUNTED_REPLY_BYTES, cancel_stream, get_request_limits};
use crate::role::Role;
use crate::stream::{SealedRequest, StreamKey};

/// A proxy can have at most as many streams as remain free.
const MAX_STREAMS: usize = 4096;
/// The small reads that one proxy gets through all second hops together. It bounds what a lying proxy can add to a store's
/// queue under other relays' names.
const NETWORK_READ_RATE: Rate = Rate { per_second: 1000.0, burst: 16_000.0 };

#[derive(Default)]
pub(crate) struct SecondHop {
    /// By the proxy's key.
    streams: BTreeMap<StreamKey, Stream>,
    /// The proxy's key for each store and stream id.
    proxy_keys: BTreeMap<(RelayId, u64), StreamKey>,
    quotas: BTreeMap<RelayId, TokenBucket>,
}

struct Stream {
    store: RelayId,
    stream_id: u64,
    deadline: Duration,
    reply_bytes: usize,
}

impl SecondHop {
    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest, store: RelayId) {
        self.handle_cancel(context, request.key);
        if let Err(rejection) = self.admit_request(context, &request, store) {
            return request.refuse(context, rejection);
        }
        let (stream_id, deadline) = (context.rng.next_u64(), context.uptime + get_request_limits(request.kind).timeout);
        self.streams.insert(request.key, Stream { store, stream_id, deadline, reply_bytes: 0 });
        self.proxy_keys.insert((store, stream_id), request.key);
        let open =
            wire::StreamOpen { stream_id, kind: request.kind.into(), sealed: request.sealed, ..Default::default() };
        context.send_payload(store, Subject::Stream(stream_id), Body::StreamOpen(open));
    }

    /// Returns `reply` unless it belongs to one of these streams.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        store: RelayId,
        reply: wire::StreamReply,
    ) -> Option<wire::StreamReply> {
        let Some(&key) = self.proxy_keys.get(&(store, reply.stream_id)) else { return Some(reply) };
        let (stream, body) = (self.streams.get_mut(&key)?, reply.body?);
        stream.reply_bytes += body.encoded_len().max(MIN_COUNTED_REPLY_BYTES);
        if stream.reply_bytes > get_request_limits(RequestKind::Read).max_reply_bytes {
            self.fail_streams(context, "has exceeded max_reply_bytes", |other| other.stream_id == reply.stream_id);
            return None;
        }
        if !matches!(&body, stream_reply::Body::Reply(sealed) if !sealed.is_last) {
            self.remove_stream(key);
        }
        key.send(context, body);
        None
    }

    /// Renews the timeout of a stream that a slow link is holding up, and tells its proxy.
    pub fn handle_delay(&mut self, context: &mut Context, store: RelayId, stream_id: u64) {
        if let Some(&key) = self.proxy_keys.get(&(store, stream_id)) {
            let deadline = context.uptime + get_request_limits(RequestKind::Read).timeout;
            self.streams.entry(key).and_modify(|stream| stream.deadline = deadline);
            key.report_delay(context);
        }
    }

    fn admit_request(&mut self, context: &Context, request: &SealedRequest, store: RelayId) -> Result<(), Rejection> {
        let proxy = request.key.proxy;
        if request.kind != RequestKind::Read || store == context.id {
            return Err(Rejection::malformed("next_relay_id must name another relay, and requires a Read"));
        }
        if !context.peers.is_reachable(store) {
            return Err(Rejection::new(
                RejectionCode::Unreachable,
                format!("the second hop cannot reach relay {store}"),
            ));
        }
        let [first_key, last_key] = [0, u64::MAX].map(|stream_id| StreamKey { proxy, stream_id });
        let quota = self.quotas.entry(proxy).or_insert_with(|| TokenBucket::new(NETWORK_READ_RATE));
        if quota.get_refill_delay(context.uptime).is_some()
            || self.streams.range(first_key..=last_key).count() >= MAX_STREAMS - self.streams.len()
        {
            return Err(Rejection::new(RejectionCode::Overloaded, "the proxy has used its share of the second hop"));
        }
        let cost = context.peers.count_reachable() * (1 + request.sealed.len() / MIN_LARGE_BYTES);
        quota.charge(context.uptime, cost as f64);
        Ok(())
    }

    fn remove_stream(&mut self, key: StreamKey) -> Option<Stream> {
        self.streams.remove(&key).inspect(|stream| _ = self.proxy_keys.remove(&(stream.store, stream.stream_id)))
    }

    fn fail_streams(&mut self, context: &mut Context, problem: &str, has_failed: impl Fn(&Stream) -> bool) {
        for (key, Stream { store, stream_id, .. }) in self.streams.extract_if(.., |_, stream| has_failed(stream)) {
            self.proxy_keys.remove(&(store, stream_id));
            cancel_stream(context, store, stream_id);
            key.refuse_openly(context, Rejection::new(RejectionCode::Unreachable, format!("relay {store} {problem}")));
        }
    }
}

impl Role for SecondHop {
    fn handle_timeout(&mut self, context: &mut Context, _chain: &Chain) {
        let uptime = context.uptime;
        self.fail_streams(context, "did not answer the second hop", |stream| stream.deadline <= uptime);
    }

    fn handle_link_down(&mut self, context: &mut Context, _chain: &Chain, peer: RelayId) {
        for key in Vec::from_iter(self.streams.keys().copied().filter(|key| key.proxy == peer)) {
            self.handle_cancel(context, key);
        }
    }

    fn handle_unreachable(&mut self, context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.fail_streams(context, "is unreachable for the second hop", |stream| stream.store == peer);
    }

    fn handle_cancel(&mut self, context: &mut Context, key: StreamKey) {
        if let Some(stream) = self.remove_stream(key) {
            cancel_stream(context, stream.store, stream.stream_id);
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
        (1..=PEER_COUNT).for_each(|id| context.peers.handle_link_up(RelayId(id), now.uptime));
        for (peer, sequence) in context.peers.take_due_pings() {
            context.peers.handle_pong(peer, wire::Heartbeat { sequence, ..Default::default() }, now.uptime);
        }
        context
    }

    fn send_request(hop: &mut SecondHop, context: &mut Context, proxy: RelayId, stream_id: u64, kind: RequestKind) {
        let open = wire::StreamOpen { stream_id, kind: kind.into(), ..Default::default() };
        let request = SealedRequest::from_wire(context, proxy, &open).unwrap();
        hop.handle_request(context, request, STORE);
    }

    #[test]
    fn only_reads_pass_and_each_proxy_has_its_own_quota() {
        let (mut hop, context) = (SecondHop::default(), &mut create_context());
        (0..1000).for_each(|stream_id| send_request(&mut hop, context, RelayId(2), stream_id, RequestKind::Read));
        send_request(&mut hop, context, RelayId(3), 0, RequestKind::Read);
        send_request(&mut hop, context, RelayId(3), 1, RequestKind::Publish);
        let counts = [2, 3].map(|id| hop.streams.keys().filter(|key| key.proxy == RelayId(id)).count());
        // The last admitted read overdraws the quota.
        assert_eq!(counts, [NETWORK_READ_RATE.burst as usize / PEER_COUNT as usize + 1, 1]);
    }

    #[test]
    fn stream_takes_a_bounded_number_of_replies_and_only_from_its_store() {
        let (mut hop, context) = (SecondHop::default(), &mut create_context());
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
