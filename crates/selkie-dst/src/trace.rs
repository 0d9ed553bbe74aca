//! Describes packets for the traces of the simulations.

use selkie_harness::{Harness, Packet};
use selkie_protocol::wire::{client_frame, peer_frame::Body, proxy_frame};
use selkie_protocol::{RelayId, wire};
use selkie_sim::mutator::{get_frame_kind, reflect_message};

/// Describes `packet` with the indices that relays have in `harness`. Returns `None` for a ping or a pong.
pub fn describe_packet<T>(harness: &Harness<T>, packet: &Packet) -> Option<String> {
    let find_relay = |id: u32| harness.find_relay(RelayId(id));
    Some(match packet {
        Packet::Client(wire::ClientFrame { request_id, body: Some(client_frame::Body::Forward(forward)) }) => {
            let (target, second_hop) = (find_relay(forward.relay_id), forward.second_hop_id.and_then(find_relay));
            let (kind, length) = (forward.kind(), forward.sealed.len());
            format!("request {request_id}, {kind:?} of {length} bytes to {target:?} via {second_hop:?}")
        }
        Packet::Client(frame) => format!("request {}, {}", frame.request_id, get_frame_kind(&reflect_message(frame))),
        Packet::Proxy(wire::ProxyFrame { body: Some(proxy_frame::Body::View(view)), .. }) => {
            format!(
                "view without {:?}",
                Vec::from_iter(view.unreachable_relays.iter().filter_map(|&id| find_relay(id)))
            )
        }
        Packet::Proxy(wire::ProxyFrame { request_id, body: Some(proxy_frame::Body::Refusal(refusal)) }) => {
            format!("request {request_id}, refusal {:?}", refusal.code())
        }
        Packet::Proxy(frame) => format!("request {}, {}", frame.request_id, get_frame_kind(&reflect_message(frame))),
        Packet::Peer(frame) => match frame.body.as_ref()? {
            Body::Ping(_) | Body::Pong(_) => return None,
            body => describe_frame(body),
        },
        Packet::Open => "open".into(),
        Packet::Close => "close".into(),
    })
}

pub fn get_body_kind(body: &Body) -> String {
    get_frame_kind(&reflect_message(&wire::PeerFrame { body: Some(body.clone()) }))
}

pub fn describe_frame(body: &Body) -> String {
    format!("{} of {} bytes", get_body_kind(body), body.encoded_len())
}
