//! Detects a disk that was rolled back to a copy from the same incarnation, which looks like downtime to its relay.
//!
//! A store signs each epoch that it has indexed and the last record that it has written. Its peers return the newest
//! such mark whenever a link comes up.

use std::collections::{BTreeMap, BTreeSet};

use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{Epoch, Hash, RelayId, hash_parts};
use selkie_storage::Location;

use super::lifecycle::Lifecycle;
use super::open_index::OpenIndexes;
use super::send_to_store;
use crate::context::Context;

const SIGNATURE_BYTES: usize = 64;
/// Less than any record of a log, and more than the file header and end marker that a location does not count.
const MIN_RECORD_BYTES: u64 = 64;

pub(super) struct ProgressMarks {
    boot_nonce: u64,
    /// The newest epoch with an index on disk at the start, or 0.
    start_epoch: Epoch,
    /// The last record of each log that had no index at the start.
    start_locations: BTreeMap<Epoch, Location>,
    /// This store's newest mark, and the last one from each peer. Only its signer checks a mark.
    marks: BTreeMap<RelayId, wire::ProgressMark>,
    /// The last durable record, if this store's mark lacks it.
    unsigned_record: Option<(Epoch, Location)>,
    /// The peers that have got a mark with the last durable record.
    informed_peers: BTreeSet<RelayId>,
}

fn hash_mark(context: &Context, mark: &wire::ProgressMark) -> Hash {
    let numbers = [mark.epoch, mark.boot_nonce, mark.log_epoch, mark.location].map(u64::to_le_bytes);
    hash_parts("selkie progress mark v1", &[&context.network.id.0, numbers.as_flattened()])
}

impl ProgressMarks {
    pub fn new(boot_nonce: u64, newest_indexed_epoch: Option<Epoch>, open_indexes: &OpenIndexes) -> Self {
        let start_locations =
            open_indexes.iter().filter_map(|(&epoch, index)| Some((epoch, index.get_last_location()?))).collect();
        Self {
            boot_nonce,
            start_epoch: newest_indexed_epoch.unwrap_or_default(),
            start_locations,
            marks: BTreeMap::new(),
            unsigned_record: None,
            informed_peers: BTreeSet::new(),
        }
    }

    /// Tells the peers that the index of `epoch` is durable, unless they know of a later one.
    pub fn announce_index(&mut self, context: &mut Context, epoch: Epoch) {
        let mark = self.get_own_mark(context);
        if epoch.0 > mark.epoch {
            self.sign_mark(context, wire::ProgressMark { epoch: epoch.0, ..mark });
            for peer in Vec::from_iter(context.peers.list_reachable()) {
                self.send_mark(context, context.id, peer);
            }
        }
    }

    /// Notes that the log of `epoch` has a durable record at `location`.
    pub fn set_last_record(&mut self, epoch: Epoch, location: Location) {
        self.unsigned_record = Some((epoch, location));
        self.informed_peers.clear();
    }

    /// Tells `peer` of the last durable record, unless it knows. Call it with a response, whose packet it then shares.
    pub fn announce_record(&mut self, context: &mut Context, peer: RelayId) {
        if let Some((Epoch(log_epoch), Location(location))) = self.unsigned_record.take() {
            self.sign_mark(context, wire::ProgressMark { log_epoch, location, ..self.get_own_mark(context) });
        }
        if self.informed_peers.insert(peer) {
            self.send_mark(context, context.id, peer);
        }
    }

    fn get_own_mark(&self, context: &Context) -> wire::ProgressMark {
        let (relay_id, epoch, boot_nonce) = (context.id.0, self.start_epoch.0, self.boot_nonce);
        let first_mark = wire::ProgressMark { relay_id, epoch, boot_nonce, ..Default::default() };
        self.marks.get(&context.id).cloned().unwrap_or(first_mark)
    }

    fn sign_mark(&mut self, context: &Context, mut mark: wire::ProgressMark) {
        mark.signature = context.keys.sign_digest(&hash_mark(context, &mark));
        self.marks.insert(context.id, mark);
    }

    fn send_mark(&self, context: &mut Context, signer: RelayId, peer: RelayId) {
        if let Some(mark) = self.marks.get(&signer) {
            send_to_store(context, peer, store_message::Body::ProgressMark(mark.clone()));
        }
    }

    /// Whether the disk lacked something at the start that `mark` names, and that is not known to be lost.
    fn is_ahead_of_disk(&self, lifecycle: &Lifecycle, mark: &wire::ProgressMark) -> bool {
        let log_epoch = Epoch(mark.log_epoch);
        let lacks_record = match self.start_locations.get(&log_epoch) {
            Some(location) => location.0 < mark.location,
            None => log_epoch > self.start_epoch,
        };
        let backup_length = lifecycle.get_full_backup_length(log_epoch).filter(|_| !lifecycle.has_lost_disk(log_epoch));
        let is_beyond_backup =
            backup_length.is_some_and(|length| mark.location > length.saturating_sub(MIN_RECORD_BYTES));
        Epoch(mark.epoch) > self.start_epoch || is_beyond_backup || (lacks_record && !lifecycle.has_lost_log(log_epoch))
    }

    /// Either end may have restarted, so `peer` gets its own mark and this store's.
    pub fn handle_link_up(&self, context: &mut Context, peer: RelayId) {
        self.send_mark(context, peer, peer);
        self.send_mark(context, context.id, peer);
    }

    pub fn handle_mark(
        &mut self,
        context: &mut Context,
        lifecycle: &Lifecycle,
        peer: RelayId,
        mark: wire::ProgressMark,
    ) {
        if mark.relay_id == peer.0 && mark.signature.len() == SIGNATURE_BYTES {
            // The copy frees the receive buffer that the signature points into.
            self.marks.insert(peer, wire::ProgressMark { signature: mark.signature.to_vec().into(), ..mark });
        } else if !context.has_lost_disk
            && mark.boot_nonce != self.boot_nonce
            && self.is_ahead_of_disk(lifecycle, &mark)
            && context.keys.public_key().has_signed(&hash_mark(context, &mark), &mark.signature)
        {
            tracing::warn!(
                epoch = mark.epoch.max(mark.log_epoch),
                "data_directory lacks an index or a message that this relay has stored"
            );
            context.has_lost_disk = true;
        }
    }
}
