//! What proxies and second hops share with each other and with the targets of their requests.

use std::time::Duration;

use selkie_protocol::wire::peer_frame;
use selkie_protocol::{
    MAX_OPEN_READS, MAX_OPEN_SHARD_REQUESTS, Rate, Rejection, RejectionCode, RelayId, RequestKind, wire,
};

use crate::common::context::Context;
use crate::network::flow::MIN_LARGE_BYTES;

/// A reply counts as at least this size, which bounds the number of replies.
pub(crate) const MIN_COUNTED_REPLY_BYTES: usize = 256;

/// The class of a publish request, in the order of service.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// A new message's first request.
    First,
    /// A message that was refused or delayed. Beyond their share, these use only capacity that delays no new message.
    Retry,
    /// A second request for a message that is probably under way.
    Hedge,
}

impl From<&wire::StreamOpen> for Priority {
    fn from(open: &wire::StreamOpen) -> Self {
        match (open.is_low_priority, open.is_retry) {
            (false, _) => Self::First,
            (true, true) => Self::Retry,
            (true, false) => Self::Hedge,
        }
    }
}

/// The limits for one kind of forwarded request.
pub(crate) struct RequestLimits {
    /// Open at once on a member's connection, held ones included.
    pub max_open: usize,
    /// From the moment that the request is forwarded.
    pub timeout: Duration,
    pub needs_admission: bool,
    /// Of all the replies together.
    pub max_reply_bytes: usize,
    pub rate: Rate,
}

pub(crate) fn get_request_limits(kind: RequestKind) -> RequestLimits {
    let (max_open, timeout_s, per_second, burst, needs_admission) = match kind {
        RequestKind::Publish => (64, 30, 4.0, 200.0, true),
        RequestKind::Subscribe => (64, 600, 1.0, 128.0, true),
        RequestKind::Read => (MAX_OPEN_READS, 60, 20.0, 24_000.0, true),
        RequestKind::Tree => (32, 30, 2.0, 120.0, false),
        RequestKind::Registry => (8, 60, 2.0, 60.0, false),
        RequestKind::Pass => (64, 10, 0.02, 100.0, true),
        RequestKind::ShardWrite => (MAX_OPEN_SHARD_REQUESTS, 60, 8.0, 800.0, true),
        RequestKind::ShardRead => (MAX_OPEN_SHARD_REQUESTS, 60, 40.0, 4000.0, true),
        RequestKind::Unspecified => (0, 0, 0.0, 0.0, true),
    };
    RequestLimits {
        max_open,
        timeout: Duration::from_secs(timeout_s),
        needs_admission,
        max_reply_bytes: if kind == RequestKind::Subscribe { usize::MAX } else { 1 << 20 },
        rate: Rate { per_second, burst },
    }
}

/// Whether a reply to a request of `kind` is long enough to be a shard. It then ends its stream.
pub(crate) fn is_shard_reply(kind: RequestKind, reply: &wire::SealedReply) -> bool {
    kind == RequestKind::ShardRead && reply.is_last && reply.ciphertext.len() >= MIN_LARGE_BYTES
}

pub(crate) fn cancel_stream(context: &mut Context, target: RelayId, stream_id: u64) {
    context.cancel_frames(target, stream_id);
    context.send(target, peer_frame::Body::StreamCancel(wire::StreamCancel { stream_id }));
}

/// Refuses a small message if the link to `peer` has a backlog. Flow control holds back a large one, whose refusal would only
/// cost another upload.
pub(crate) fn check_backlog(
    context: &Context,
    peer: RelayId,
    kind: RequestKind,
    sealed_bytes: usize,
) -> Result<(), Rejection> {
    if kind == RequestKind::Publish && sealed_bytes < MIN_LARGE_BYTES && context.peers.is_backlogged(peer) {
        return Err(Rejection::new(RejectionCode::Overloaded, "a link toward the coordinator has a backlog"));
    }
    Ok(())
}
