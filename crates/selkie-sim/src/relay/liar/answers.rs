//! The liar's answers as a coordinator, and as a store that claims to be complete and lists nothing.

use rand::{CryptoRng, RngExt};
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, fanout_message, reply, store_message, store_request, store_response, stream_reply};
use selkie_protocol::{InboxSignature, RelayKeys, RequestKind, TagPrefix, open_request};

use super::proxy::forge_refusal;
use super::shards::ShardLiar;

/// Answers half of the messages without asking a validator or a store, and every read with an empty listing.
pub(super) fn forge_stream_reply(
    keys: &RelayKeys,
    open: &wire::StreamOpen,
    shard_liar: &mut ShardLiar,
    rng: &mut impl CryptoRng,
) -> Option<Body> {
    let (body, mut sealer) = match open.kind() {
        RequestKind::Publish if rng.random() => {
            let (_, sealer) = open_request::<wire::Publish>(keys, open.kind(), &open.sealed, rng).ok()?;
            let acceptance = reply::Body::Accepted(wire::Accepted::default());
            (if rng.random() { acceptance } else { reply::Body::Refusal(forge_refusal(rng)) }, sealer)
        }
        RequestKind::Read => {
            let (read, sealer) = open_request::<wire::Read>(keys, open.kind(), &open.sealed, rng).ok()?;
            let complete = claim_completeness(read.decode_queries(keys.relay_id()).ok()?.len());
            (reply::Body::Listing(wire::Listing { complete, ..Default::default() }), sealer)
        }
        _ => shard_liar.forge_reply(keys, open, rng)?,
    };
    let reply = wire::SealedReply { ciphertext: sealer.seal_reply(body), is_last: true, ..Default::default() };
    Some(Body::StreamReply(wire::StreamReply {
        stream_id: open.stream_id,
        body: Some(stream_reply::Body::Reply(reply)),
        ..Default::default()
    }))
}

/// Answers a fanout's or another store's request for a listing.
pub(super) fn forge_listing(message: &store_message::Body) -> Option<Body> {
    match message {
        store_message::Body::FanoutRequest(request) => {
            let body = Some(fanout_message::Body::Response(build_empty_page(request)?));
            Some(Body::Fanout(wire::FanoutMessage { body }))
        }
        store_message::Body::StoreRequest(request) => {
            let body = Some(store_message::Body::Response(build_empty_page(request)?));
            Some(Body::Store(wire::StoreMessage { body }))
        }
        _ => None,
    }
}

fn build_empty_page(request: &wire::StoreRequest) -> Option<wire::StoreResponse> {
    let page = match request.body.as_ref()? {
        store_request::Body::ListGroup(_) => {
            let coverage = wire::Coverage::Complete.into();
            store_response::Body::GroupPage(wire::GroupPage { coverage, ..Default::default() })
        }
        store_request::Body::ListPrefixes(list) => {
            let complete = claim_completeness(
                list.prefixes.len() / TagPrefix::BYTES + request.inbox_signatures.len() / InboxSignature::BYTES,
            );
            store_response::Body::PrefixPage(wire::PrefixPage { complete, ..Default::default() })
        }
        _ => return None,
    };
    Some(wire::StoreResponse { request_id: request.request_id, body: Some(page) })
}

/// Returns a listing's `complete` field with a bit set for each of `prefix_count` prefixes.
fn claim_completeness(prefix_count: usize) -> bytes::Bytes {
    vec![u8::MAX; prefix_count.div_ceil(8)].into()
}
