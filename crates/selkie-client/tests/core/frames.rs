//! What the filter of `relays.rs` exchanges with the cluster behind it.

use selkie_client::ConnectionId;
use selkie_protocol::wire::{self, peer_frame, reply, stream_reply};
use selkie_protocol::{RelayId, ReplySealer};

/// A frame of a stream between a proxy and its target.
pub struct StreamFrame {
    pub sender: RelayId,
    pub receiver: RelayId,
    pub body: peer_frame::Body,
}

impl StreamFrame {
    pub fn seal_reply(
        [sender, receiver]: [RelayId; 2],
        stream_id: u64,
        sealer: &mut ReplySealer,
        body: reply::Body,
    ) -> Self {
        let is_last = !matches!(body, reply::Body::Subscribed(_) | reply::Body::Delivery(_));
        let is_deferrable = matches!(
            body,
            reply::Body::Subscribed(wire::Subscribed { lacks_stores: false }) | reply::Body::EpochComplete(_)
        );
        let sealed = wire::SealedReply { ciphertext: sealer.seal_reply(body), is_last, is_deferrable };
        let reply =
            wire::StreamReply { stream_id, body: Some(stream_reply::Body::Reply(sealed)), ..Default::default() };
        Self { sender, receiver, body: peer_frame::Body::StreamReply(reply) }
    }
}

#[allow(clippy::large_enum_variant)]
pub enum Input {
    Connect(ConnectionId, RelayId),
    Frame(ConnectionId, wire::ClientFrame),
    Close(ConnectionId),
    Stream(StreamFrame),
    /// Another member's message.
    Store(wire::CertifiedEnvelope),
    /// Tells the relay that it is about to exit.
    AnnounceStop(RelayId),
    Kill(RelayId),
    Restart(RelayId),
    /// Restarts the relay on an empty disk.
    Wipe(RelayId),
}

#[allow(clippy::large_enum_variant)]
pub enum Output {
    /// A frame for the phone, or `None` for the end of the connection.
    Phone(ConnectionId, Option<wire::ProxyFrame>),
    /// It reaches its receiver only if it comes back as an input.
    Stream(StreamFrame),
}
