//! The target's end of a phone's sealed request.

use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{reply, stream_reply};
use selkie_protocol::{EncodedReply, Rejection, RelayId, ReplySealer, RequestKind, wire};
use selkie_transport::FrameLimits;

use super::context::Context;
use crate::network::bulk::Destination;
use crate::network::flow::Subject;

/// Above the largest Publish. Only lists of tags, prefixes and ids make a request larger.
pub(crate) const MAX_REGULAR_REQUEST_BYTES: usize = 72 << 10;
/// Above the largest ShardRead.
const MAX_SHARD_READ_BYTES: usize = 1 << 10;

/// Identifies a request. It names the proxy, so it stays in this relay's memory and cannot be printed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct StreamKey {
    pub proxy: RelayId,
    pub stream_id: u64,
}

impl StreamKey {
    fn wrap_reply(self, body: stream_reply::Body, is_from_registry: bool) -> Body {
        Body::StreamReply(wire::StreamReply { stream_id: self.stream_id, body: Some(body), is_from_registry })
    }

    pub fn send(self, context: &mut Context, body: stream_reply::Body) {
        context.send_payload(self.proxy, Subject::Stream(self.stream_id), self.wrap_reply(body, false));
    }

    /// Sends a reply with a shard after all other frames, or ends the stream if too many wait.
    pub fn send_shard(self, context: &mut Context, body: stream_reply::Body) {
        match context.bulk.check_room(Destination::Peer(self.proxy)) {
            Ok(()) => context.send_shard(self.proxy, self.stream_id, self.wrap_reply(body, false)),
            Err(rejection) => self.refuse_openly(context, rejection),
        }
    }

    /// Tells the phone to keep waiting.
    pub fn report_delay(self, context: &mut Context) {
        context.flow.notices.report_delay(self.proxy, Subject::Stream(self.stream_id));
    }

    /// Ends the stream with a refusal that the proxy can read.
    pub fn refuse_openly(self, context: &mut Context, rejection: Rejection) {
        context.counters.count_rejection(rejection.code);
        self.send(context, stream_reply::Body::Refusal(rejection.into()));
    }
}

/// A request that has cost no cryptography yet.
pub(crate) struct SealedRequest {
    pub key: StreamKey,
    pub kind: RequestKind,
    /// The uptime at which it arrived.
    pub arrival_time: Duration,
    pub sealed: Bytes,
    /// The proxy's claim, for a request that needs no admission.
    pub is_from_member: bool,
    /// For a read: its member has another one open through the same proxy.
    pub is_low_priority: bool,
}

impl SealedRequest {
    /// Takes the request that `proxy` has forwarded, or refuses it for its size and returns `None`.
    pub fn from_wire(context: &mut Context, proxy: RelayId, open: &wire::StreamOpen) -> Option<Self> {
        let (key, kind, length) = (StreamKey { proxy, stream_id: open.stream_id }, open.kind(), open.sealed.len());
        let max_bytes = match kind {
            RequestKind::Subscribe | RequestKind::Read | RequestKind::ShardWrite => {
                FrameLimits::MEMBER.max_inbound_frame_bytes
            }
            RequestKind::ShardRead => MAX_SHARD_READ_BYTES,
            _ => MAX_REGULAR_REQUEST_BYTES,
        };
        if length > max_bytes {
            let detail = format!("the {kind:?} request has {length} bytes, of at most {max_bytes}");
            key.refuse_openly(context, Rejection::malformed(detail));
            return None;
        }
        // The copy lets go of the frame, which unknown fields can make larger than `sealed`.
        let sealed = Bytes::copy_from_slice(&open.sealed);
        Some(Self {
            key,
            kind,
            arrival_time: context.uptime,
            sealed,
            is_from_member: open.is_from_member,
            is_low_priority: open.is_low_priority,
        })
    }

    /// Refuses the request without opening it.
    pub fn refuse(self, context: &mut Context, rejection: Rejection) {
        self.key.refuse_openly(context, rejection);
    }

    /// Decrypts and decodes the request, or refuses it and returns `None`.
    pub fn open<T: prost::Message + Default>(self, context: &mut Context) -> Option<(T, Responder)> {
        match context.prepared_requests.open_request(&context.keys, self.kind, &self.sealed, &mut context.rng) {
            Ok((request, sealer)) => Some((request, Responder { key: self.key, sealer })),
            Err(rejection) => {
                self.refuse(context, rejection);
                None
            }
        }
    }
}

/// Sends sealed replies to the phone.
pub(crate) struct Responder {
    pub key: StreamKey,
    sealer: ReplySealer,
}

impl Responder {
    /// Sends a reply that is not the last.
    pub fn send(&mut self, context: &mut Context, body: reply::Body) {
        self.send_reply(context, body, false);
    }

    /// Sends a delivery that was encoded once for all its subscribers.
    pub fn send_delivery(&mut self, context: &mut Context, delivery: &EncodedReply) {
        context.counters.deliveries += 1;
        let reply = wire::SealedReply { ciphertext: self.sealer.seal_encoded(delivery), ..Default::default() };
        self.key.send(context, stream_reply::Body::Reply(reply));
    }

    /// Sends the last reply.
    pub fn finish(mut self, context: &mut Context, body: reply::Body) {
        self.send_reply(context, body, true);
    }

    /// Ends the stream with a refusal that only the phone can read.
    pub fn refuse(self, context: &mut Context, rejection: Rejection) {
        context.counters.count_rejection(rejection.code);
        self.finish(context, reply::Body::Refusal(rejection.into()));
    }

    /// Ends the stream with a refusal that the proxy acts on. `rejection` must hold nothing from the plaintext.
    pub fn refuse_openly(self, context: &mut Context, rejection: Rejection) {
        self.key.refuse_openly(context, rejection);
    }

    fn send_reply(&mut self, context: &mut Context, body: reply::Body, is_last: bool) {
        context.counters.deliveries += u64::from(matches!(body, reply::Body::Delivery(_)));
        let is_deferrable = matches!(
            body,
            reply::Body::Subscribed(wire::Subscribed { lacks_stores: false }) | reply::Body::EpochComplete(_)
        );
        let is_from_registry = matches!(body, reply::Body::Registry(_));
        // These are their streams' only replies, and a new member must not wait for them behind large messages.
        let is_urgent = is_from_registry || matches!(body, reply::Body::Tree(_));
        let is_shard = matches!(body, reply::Body::Shard(_));
        let reply = wire::SealedReply { ciphertext: self.sealer.seal_reply(body), is_last, is_deferrable };
        match stream_reply::Body::Reply(reply) {
            body if is_urgent => context.send(self.key.proxy, self.key.wrap_reply(body, is_from_registry)),
            body if is_shard => self.key.send_shard(context, body),
            body => self.key.send(context, body),
        }
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::Timestamp;
    use selkie_protocol::testing::TestNetwork;

    use super::*;
    use crate::Now;

    #[test]
    fn oversized_request_is_refused_before_it_is_queued() {
        let (network, now) = (TestNetwork::new(5), Now { uptime: Duration::ZERO, wall_time: Timestamp(0) });
        let mut context = Context::new(network.network.clone(), network.relay_keys[0].clone().into(), [0; 32], now);
        let max_read_bytes = FrameLimits::MEMBER.max_inbound_frame_bytes;
        for (kind, max_bytes) in
            [(RequestKind::Publish, MAX_REGULAR_REQUEST_BYTES), (RequestKind::Read, max_read_bytes)]
        {
            for length in [max_bytes, max_bytes + 1] {
                let open = wire::StreamOpen { kind: kind.into(), sealed: vec![0; length].into(), ..Default::default() };
                assert_eq!(SealedRequest::from_wire(&mut context, RelayId(0), &open).is_some(), length == max_bytes);
            }
        }
    }
}
