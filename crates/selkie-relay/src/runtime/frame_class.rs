//! Which frames between relays overtake message traffic, in send queues and in the inbox.

use selkie_protocol::RequestKind;
use selkie_protocol::wire::{PeerFrame, chain_message, peer_frame::Body, registry_response};
use selkie_transport::FrameClass;

/// Failure detection, the checkpoint chain and the registry are control traffic: their deadlines hold at any load, and
/// their volume does not grow with it. That of the tree's buckets does, so they are data.
pub(super) fn classify_frame(frame: &PeerFrame) -> FrameClass {
    let is_control = match &frame.body {
        Some(Body::Ping(_) | Body::Pong(_) | Body::Registry(_)) => true,
        Some(Body::Chain(message)) => !message.body.as_ref().is_some_and(is_bucket_transfer),
        Some(Body::StreamOpen(open)) => open.kind() == RequestKind::Registry,
        Some(Body::StreamReply(reply)) => reply.is_from_registry,
        _ => false,
    };
    if is_control { FrameClass::Control } else { FrameClass::Data }
}

fn is_bucket_transfer(body: &chain_message::Body) -> bool {
    match body {
        chain_message::Body::Call(_) => true,
        chain_message::Body::Reply(reply) => {
            let response = reply.response.as_ref().and_then(|response| response.body.as_ref());
            matches!(response, Some(registry_response::Body::Bucket(_)))
        }
        _ => false,
    }
}
