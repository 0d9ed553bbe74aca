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
