//! The exchange between a relay and one outside its directory that has dialed it: a head, and at most one answer.
//!
//! The answer authenticates itself through the handovers. Anyone can send one, so only a relay without a recent checkpoint
//! reads a snapshot, and it decodes no directory before it has verified the signatures on its hash.

use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::{self, chain_message::Body};
use selkie_protocol::{Checkpoint, Network, RelayId, Timestamp, hash_bytes};

use super::Chain;
use super::conflicts::{make_head, verify_handovers};
use crate::common::context::Context;

/// A running registry signs a checkpoint in every epoch.
const MIN_STALE_AGE: Duration = Duration::from_secs(120);

/// What a relay sends to one outside its directory.
pub(crate) struct Probe {
    pub message: wire::ChainMessage,
    /// Whether the answer may be a snapshot.
    pub accepts_snapshot: bool,
}

fn is_stale(context: &Context, head_time: Timestamp) -> bool {
    head_time + MIN_STALE_AGE < context.now
}

/// Returns whether replicas that `network` has not revoked have signed the directory of `snapshot`.
fn has_signed_directory(network: &Network, snapshot: &wire::ChainSnapshot) -> Option<bool> {
    let wire::Directory { handovers, keys, .. } = wire::Directory::decode(snapshot.directory.clone()).ok()?;
    let signers = verify_handovers(network, handovers, keys).ok()?;
    network.check_unrevoked(signers.replicas(), &signers).ok()?;
    let checkpoint = signers.verify_checkpoint(snapshot.checkpoint.as_ref()?).ok()?;
    Some(checkpoint.directory_hash == hash_bytes(&snapshot.directory))
}

impl Chain {
    pub fn make_probe(&self, context: &Context) -> Probe {
        let message = wire::ChainMessage { body: Some(Body::Head(make_head(self.follower.chain_state()))) };
        Probe { message, accepts_snapshot: is_stale(context, self.get_head_time()) }
    }

    /// Returns this relay's head if `probe` conflicts with it, and otherwise a snapshot if `peer` needs one.
    pub fn answer_probe(
        &mut self,
        context: &mut Context,
        peer: RelayId,
        probe: wire::ChainMessage,
    ) -> Option<wire::ChainMessage> {
        let Some(Body::Head(head)) = probe.body else { return None };
        if !self.budgets.admit_message(peer, &Body::GetUpdatesAfter(0), context.uptime) {
            return None;
        }
        let claimed = head.checkpoint.as_ref().and_then(|signed| Checkpoint::decode(&signed.checkpoint).ok());
        let peer_time = claimed.map(|checkpoint| checkpoint.time).unwrap_or_default();
        self.follower.handle_head(context, Some(peer), head);
        let body = if self.follower.conflicts.is_diverged(peer) {
            Body::Head(make_head(self.follower.chain_state()))
        } else if is_stale(context, peer_time) && peer_time < self.get_head_time() {
            Body::Snapshot(self.follower.chain_state_mut()?.get_hashed_head().to_snapshot())
        } else {
            return None;
        };
        Some(wire::ChainMessage { body: Some(body) })
    }

    pub fn handle_probe_answer(&mut self, context: &mut Context, answer: wire::ChainMessage) {
        self.update_chain(context, |chain, context| match answer.body {
            Some(Body::Head(head)) => chain.follower.handle_head(context, None, head),
            Some(Body::Snapshot(snapshot))
                if is_stale(context, chain.get_head_time())
                    && has_signed_directory(&context.network, &snapshot) == Some(true) =>
            {
                if let Err(error) = chain.follower.handle_snapshot(context, None, snapshot) {
                    tracing::debug!(%error, "refused the snapshot of a relay outside the directory");
                }
            }
            _ => {}
        });
    }
}
