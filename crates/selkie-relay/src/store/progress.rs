//! Detects a disk that was rolled back to a copy from the same incarnation, which looks like downtime to its relay.
//!
//! A store signs each epoch that it has indexed, and its peers return the newest such mark whenever a link comes up.

use std::collections::BTreeMap;

use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{Epoch, Hash, RelayId, hash_parts};

use super::send_to_store;
use crate::context::Context;

const SIGNATURE_BYTES: usize = 64;

pub(super) struct ProgressMarks {
    boot_nonce: u64,
    /// The newest epoch with an index on disk at the start.
    start_epoch: Option<Epoch>,
    /// This store's newest mark, and the last one from each peer. Only its signer checks a mark.
    marks: BTreeMap<RelayId, wire::ProgressMark>,
}

fn hash_mark(context: &Context, mark: &wire::ProgressMark) -> Hash {
    let numbers = [mark.epoch, mark.boot_nonce].map(u64::to_le_bytes);
    hash_parts("selkie progress mark v1", &[&context.network.id.0, numbers.as_flattened()])
}

impl ProgressMarks {
    pub fn new(boot_nonce: u64, newest_indexed_epoch: Option<Epoch>) -> Self {
        Self { boot_nonce, start_epoch: newest_indexed_epoch, marks: BTreeMap::new() }
    }

    /// Tells the peers that the index of `epoch` is durable, unless they know of a later one.
    pub fn announce_index(&mut self, context: &mut Context, epoch: Epoch) {
        if Some(epoch) <= self.marks.get(&context.id).map(|mark| Epoch(mark.epoch)).max(self.start_epoch) {
            return;
        }
        let (relay_id, boot_nonce) = (context.id.0, self.boot_nonce);
        let mut mark = wire::ProgressMark { relay_id, epoch: epoch.0, boot_nonce, ..Default::default() };
        mark.signature = context.keys.sign_digest(&hash_mark(context, &mark));
        for peer in Vec::from_iter(context.peers.list_reachable()) {
            send_to_store(context, peer, store_message::Body::ProgressMark(mark.clone()));
        }
        self.marks.insert(context.id, mark);
    }

    /// Either end may have restarted, so `peer` gets its own mark and this store's.
    pub fn handle_link_up(&self, context: &mut Context, peer: RelayId) {
        for mark in [peer, context.id].iter().filter_map(|relay_id| self.marks.get(relay_id)) {
            send_to_store(context, peer, store_message::Body::ProgressMark(mark.clone()));
        }
    }

    pub fn handle_mark(&mut self, context: &mut Context, peer: RelayId, mark: wire::ProgressMark) {
        if mark.relay_id == peer.0 && mark.signature.len() == SIGNATURE_BYTES {
            // The copy frees the receive buffer that the signature points into.
            self.marks.insert(peer, wire::ProgressMark { signature: mark.signature.to_vec().into(), ..mark });
        } else if !context.has_lost_disk
            && mark.boot_nonce != self.boot_nonce
            && Some(Epoch(mark.epoch)) > self.start_epoch
            && context.keys.public_key().has_signed(&hash_mark(context, &mark), &mark.signature)
        {
            tracing::warn!(epoch = mark.epoch, "data_directory lacks an epoch that this relay has stored");
            context.has_lost_disk = true;
        }
    }
}
