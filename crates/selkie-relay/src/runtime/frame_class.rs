//! Which frames between relays overtake message traffic, in send queues and in the inbox, and which can wait.

use std::time::Duration;

use selkie_protocol::wire::{PeerFrame, chain_message, fanout_message, peer_frame::Body, registry_response};
use selkie_protocol::{RelayId, RequestKind};
use selkie_transport::FrameClass;

/// A link between two of 400 relays at the peak has a frame within this time in five cases of six.
const ANNOUNCE_DEFERRAL: Duration = Duration::from_millis(200);

/// Failure detection, the checkpoint chain and the registry are control traffic: their deadlines hold at any load, and
/// their volume does not grow with it. That of the tree's buckets does, so they are data.
pub(super) fn classify_frame(frame: &PeerFrame) -> FrameClass {
    let is_control = match &frame.body {
        Some(Body::Ping(_) | Body::Pong(_) | Body::FailureReport(_) | Body::Registry(_)) => true,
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

#[cfg(test)]
mod tests {
    use selkie_protocol::wire;

    use super::*;

    fn create_registry_reply(body: registry_response::Body) -> Body {
        let reply = wire::RegistryReply { call_id: 1, response: Some(wire::RegistryResponse { body: Some(body) }) };
        Body::Chain(wire::ChainMessage { body: Some(chain_message::Body::Reply(reply)) })
    }

    fn create_stream_open(kind: RequestKind) -> Body {
        Body::StreamOpen(wire::StreamOpen { kind: kind.into(), ..Default::default() })
    }

    #[test]
    fn registrations_overtake_messages_and_tree_data() {
        for (body, expected) in [
            (create_stream_open(RequestKind::Registry), FrameClass::Control),
            (create_registry_reply(registry_response::Body::Registered(Default::default())), FrameClass::Control),
            (create_stream_open(RequestKind::Publish), FrameClass::Data),
            (create_registry_reply(registry_response::Body::Bucket(Default::default())), FrameClass::Data),
        ] {
            assert_eq!(classify_frame(&PeerFrame { body: Some(body) }), expected);
        }
    }

    #[test]
    fn announcement_waits_only_if_other_stores_push_all_its_messages() {
        for (pushers, expected) in [(vec![2, 3], Some(ANNOUNCE_DEFERRAL)), (vec![2, 1], None)] {
            let announce = fanout_message::Body::Announce(wire::Announce { pushers, ..Default::default() });
            let frame = PeerFrame { body: Some(Body::Fanout(wire::FanoutMessage { body: Some(announce) })) };
            assert_eq!(get_max_deferral(&frame, RelayId(1)), expected);
        }
    }
}
