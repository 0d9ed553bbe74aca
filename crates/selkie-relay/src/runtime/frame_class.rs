//! Which frames between relays overtake message traffic, in send queues and in the input queue.

use selkie_protocol::RequestKind;
use selkie_protocol::wire::{
    PeerFrame, chain_message, peer_frame::Body, registry_message, registry_response, store_message,
};
use selkie_transport::FrameClass;

/// Failure detection, the checkpoint chain and the registry are control traffic: their deadlines hold at any load, and
/// their volume does not grow with it. The tree's buckets and the registry's snapshots are bulky, so they are data.
pub(super) fn classify_frame(frame: &PeerFrame) -> FrameClass {
    let is_control = match &frame.body {
        Some(Body::Ping(_) | Body::Pong(_) | Body::FailureReport(_) | Body::Acknowledgement(_)) => true,
        Some(Body::BulkAcknowledgement(_)) => true,
        Some(Body::Registry(message)) => !matches!(message.body, Some(registry_message::Body::BulkReplication(_))),
        Some(Body::Chain(message)) => !message.body.as_ref().is_some_and(is_bucket_transfer),
        Some(Body::StreamOpen(open)) => open.kind() == RequestKind::Registry,
        Some(Body::StreamReply(reply)) => reply.is_from_registry,
        _ => false,
    };
    if is_control { FrameClass::Control } else { FrameClass::Data }
}

/// A fragment that only asks for an acknowledgement follows its frames on the link, but overtakes them on input.
/// Otherwise a busy core would look like a slow link.
pub(crate) fn classify_received_frame(frame: &PeerFrame) -> FrameClass {
    match &frame.body {
        Some(Body::Fragment(fragment)) if fragment.data.is_empty() && !fragment.is_first && !fragment.is_last => {
            FrameClass::Control
        }
        _ => classify_frame(frame),
    }
}

/// Whether a data frame starts or ends a subscription or a read. A fault brings thousands of those at once, so in a backlog
/// they share the relay's time with the other data frames instead of preceding them.
pub(crate) fn is_reader_frame(frame: &PeerFrame) -> bool {
    match &frame.body {
        Some(Body::StreamOpen(open)) => matches!(open.kind(), RequestKind::Subscribe | RequestKind::Read),
        // It must not overtake those requests. Any other that it overtakes runs to its end.
        Some(Body::StreamCancel(_)) => true,
        Some(Body::Store(message)) => matches!(message.body, Some(store_message::Body::Register(_))),
        _ => false,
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
    fn only_a_fragment_without_content_overtakes_and_only_in_the_input_queue() {
        for (data, is_first, expected) in
            [("", false, FrameClass::Control), ("", true, FrameClass::Data), ("x", false, FrameClass::Data)]
        {
            let fragment = wire::Fragment { data: data.into(), is_first, ..Default::default() };
            let frame = PeerFrame { body: Some(Body::Fragment(fragment)) };
            assert_eq!((classify_frame(&frame), classify_received_frame(&frame)), (FrameClass::Data, expected));
        }
    }

    #[test]
    fn registrations_overtake_messages_and_tree_data() {
        let snapshot_chunk = registry_message::Body::BulkReplication(Default::default());
        for (body, expected) in [
            (create_stream_open(RequestKind::Registry), FrameClass::Control),
            (create_registry_reply(registry_response::Body::Registered(Default::default())), FrameClass::Control),
            (create_stream_open(RequestKind::Publish), FrameClass::Data),
            (Body::Registry(wire::RegistryMessage { body: Some(snapshot_chunk) }), FrameClass::Data),
            (create_registry_reply(registry_response::Body::Bucket(Default::default())), FrameClass::Data),
        ] {
            assert_eq!(classify_frame(&PeerFrame { body: Some(body) }), expected);
        }
    }
}
