//! Which frames between relays overtake message traffic, in send queues and in the inbox, and which can wait.

use std::time::Duration;

use selkie_protocol::wire::{PeerFrame, chain_message, fanout_message, peer_frame::Body, registry_response};
use selkie_protocol::{RelayId, RequestKind};
use selkie_transport::FrameClass;

/// A link between two of 400 relays at the peak has a frame within this time in five cases of six.
const ANNOUNCE_DEFERRAL: Duration = Duration::from_millis(200);
/// The coordinator's own vote follows a body without votes after one fsync, and precedes the other validators'.
const BODY_DEFERRAL: Duration = Duration::from_millis(10);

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

/// How long `frame` may wait for another frame to share its packet, if no delivery waits for it unless a relay fails.
pub(super) fn get_max_deferral(frame: &PeerFrame, sender: RelayId) -> Option<Duration> {
    match frame.body.as_ref()? {
        Body::Write(write) if write.message.as_ref()?.votes.is_empty() => Some(BODY_DEFERRAL),
        Body::Fanout(message) => match message.body.as_ref()? {
            // The sender names itself for a message that no store pushes.
            fanout_message::Body::Announce(announce) if !announce.pushers.contains(&sender.0) => {
                Some(ANNOUNCE_DEFERRAL)
            }
            _ => None,
        },
        _ => None,
    }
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
