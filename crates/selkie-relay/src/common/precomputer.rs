//! Does a frame's public-key operations ahead of the state machine, on the thread that has decoded it.
//!
//! The results go into caches that are keyed by their inputs. A role calls the same functions with or without them, and
//! decides the same, so frames keep their order, a skipped frame only costs time, and simulations stay deterministic.

use std::sync::Arc;

use parking_lot::RwLock;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::{
    CertifiedMessage, Directory, PreparedRequests, RelayId, RelayKeys, RequestKind, SignatureChecker, wire,
};

use super::context::Context;

/// Work for [`Precomputer::perform_work`].
pub(crate) enum Work<'a> {
    /// The key agreement of a sealed request.
    Request(&'a [u8]),
    Certificate(&'a wire::CertifiedEnvelope),
}

pub(crate) struct Precomputer {
    id: RelayId,
    keys: Arc<RelayKeys>,
    directory: RwLock<Arc<Directory>>,
    checker: Arc<SignatureChecker>,
    requests: Arc<PreparedRequests>,
}

/// Whether requests of `kind` come with every message or epoch. Only members can send those.
fn is_frequent(kind: RequestKind) -> bool {
    matches!(kind, RequestKind::Publish | RequestKind::Subscribe)
}

impl Precomputer {
    /// Fills the caches of `context`.
    pub fn new(context: &Context) -> Self {
        Self {
            id: context.id,
            keys: context.keys.clone(),
            directory: RwLock::new(context.network.genesis.clone()),
            checker: context.checker.clone(),
            requests: context.prepared_requests.clone(),
        }
    }

    pub fn set_directory(&self, directory: &Arc<Directory>) {
        self.directory.write().clone_from(directory);
    }

    /// Returns what this relay's roles will most likely do for a peer's `frame`.
    pub fn find_peer_work<'a>(&self, frame: &'a wire::PeerFrame) -> Option<Work<'a>> {
        match frame.body.as_ref()? {
            Body::StreamOpen(open) if open.next_relay_id.is_none() && is_frequent(open.kind()) => {
                Some(Work::Request(&open.sealed))
            }
            Body::Write(write) if write.entry_store == self.id.0 || write.attester.is_none_or(|id| id == self.id.0) => {
                write.message.as_ref().map(Work::Certificate)
            }
            _ => None,
        }
    }

    /// The same for a member's `frame`. In a small network, the proxy is often the request's target.
    pub fn find_member_work<'a>(&self, frame: &'a wire::ClientFrame) -> Option<Work<'a>> {
        match frame.body.as_ref()? {
            wire::client_frame::Body::Forward(forward)
                if forward.relay_id == self.id.0 && is_frequent(forward.kind()) =>
            {
                Some(Work::Request(&forward.sealed))
            }
            _ => None,
        }
    }

    /// Invalid input leaves no trace. Its role finds the error again, and answers it.
    pub fn perform_work(&self, work: Work) {
        match work {
            Work::Request(sealed) => self.requests.prepare_request(&self.keys, sealed),
            Work::Certificate(message) => {
                let roster = self.directory.read().get_roster(message.epoch()).cloned();
                _ = roster.map(|roster| CertifiedMessage::from_wire(message.clone(), &roster, &self.checker));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use selkie_protocol::Timestamp;
    use selkie_protocol::testing::TestNetwork;

    use super::*;
    use crate::Now;

    #[test]
    fn only_the_relay_that_will_open_or_check_a_frame_precomputes_it() {
        let (network, now) = (TestNetwork::new(5), Now { uptime: Duration::ZERO, wall_time: Timestamp(0) });
        let context = Context::new(network.network.clone(), network.relay_keys[0].clone().into(), [0; 32], now);
        let (own_id, other_id) = (context.id.0, !context.id.0);
        let create_open = |kind: RequestKind, next_relay_id| {
            Body::StreamOpen(wire::StreamOpen { kind: kind.into(), next_relay_id, ..Default::default() })
        };
        let create_write = |entry_store, attester| {
            Body::Write(wire::Write { message: Some(Default::default()), entry_store, attester })
        };
        for (index, (body, expected)) in [
            (create_open(RequestKind::Publish, None), true),
            (create_open(RequestKind::Subscribe, None), true),
            (create_open(RequestKind::Publish, Some(other_id)), false),
            (create_open(RequestKind::Tree, None), false),
            (create_write(own_id, Some(other_id)), true),
            (create_write(other_id, Some(own_id)), true),
            (create_write(other_id, None), true),
            (create_write(other_id, Some(other_id)), false),
        ]
        .into_iter()
        .enumerate()
        {
            let frame = wire::PeerFrame { body: Some(body) };
            assert_eq!(Precomputer::new(&context).find_peer_work(&frame).is_some(), expected, "{index}");
        }
    }
}
