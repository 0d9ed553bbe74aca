//! Detects a disk that was rolled back to a copy from the same incarnation, which looks like downtime to its relay.
//!
//! A store signs each epoch that it has indexed and the last record that it has written. Its peers store the newest
//! such mark, and return it whenever a link comes up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{Epoch, Hash, RelayId, hash_parts};
use selkie_storage::{PreservedSegment, SegmentId, Storage, StorageError};

use super::rollbacks::Rollbacks;
use super::start_state::StartState;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::entry::Entry;
use crate::common::log_writer::{BackupRecords, LogWriter};
use crate::roles::shared::stores::send_to_store;
use crate::roles::store::Completion;
use crate::roles::store::lifecycle::Lifecycle;

const SEGMENT: PreservedSegment = PreservedSegment {
    segment: SegmentId { kind: "progress-marks-v1", number: 0 },
    backup_kind: "progress-marks-v1-unreadable",
};
/// Stretched by the same again for each [`MARKS_PER_WRITE_INTERVAL`] marks, which bounds the writes at 4 KB/s.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
const MARKS_PER_WRITE_INTERVAL: usize = 40;
const SIGNATURE_BYTES: usize = 64;

pub(crate) struct ProgressMarks {
    boot_nonce: u64,
    /// The newest epoch with an index on disk at the start, or 0.
    start_epoch: Epoch,
    /// This store's newest mark, and the last one from each peer. Only its signer checks a mark.
    marks: BTreeMap<RelayId, wire::ProgressMark>,
    writer: LogWriter<wire::ProgressMark>,
    has_unwritten_marks: bool,
    /// The earliest uptime of their write.
    write_time: Duration,
    /// The peers that have got a mark with the last durable record.
    informed_peers: BTreeSet<RelayId>,
}

fn hash_mark(context: &Context, mark: &wire::ProgressMark) -> Hash {
    let numbers = [mark.epoch, mark.boot_nonce, mark.log_epoch, mark.location].map(u64::to_le_bytes);
    hash_parts("selkie progress mark v1", &[&context.network.id.0, numbers.as_flattened()])
}

impl ProgressMarks {
    pub fn load(storage: &Storage, start: &StartState) -> Result<Self, StorageError> {
        let (writer, mark_lists) = LogWriter::open(storage, SEGMENT)?;
        let mut loaded = Self {
            boot_nonce: start.boot_nonce,
            start_epoch: Epoch(start.indexed_epoch),
            marks: BTreeMap::new(),
            writer,
            has_unwritten_marks: false,
            write_time: Duration::ZERO,
            informed_peers: BTreeSet::new(),
        };
        loaded.restore_marks(mark_lists);
        Ok(loaded)
    }

    /// Takes the last stored mark of each peer that has none yet.
    fn restore_marks(&mut self, mark_lists: Vec<Vec<wire::ProgressMark>>) {
        for mark in mark_lists.into_iter().flat_map(|marks| marks.into_iter().rev()) {
            self.marks.entry(RelayId(mark.relay_id)).or_insert(mark);
        }
    }

    /// Starts to write the peers' new marks, if that is due.
    pub fn start_write(&mut self, context: &mut Context, chain: &Chain) {
        if context.uptime >= self.write_time && std::mem::take(&mut self.has_unwritten_marks) {
            self.write_time =
                context.uptime + WRITE_INTERVAL * (1 + self.marks.len() / MARKS_PER_WRITE_INTERVAL) as u32;
            self.writer.request_rewrite();
        }
        let own_id = context.id;
        let is_peer = |relay_id| relay_id != own_id && chain.get_directory().get_relay(relay_id).is_some();
        let export_state = || self.marks.values().filter(|mark| is_peer(RelayId(mark.relay_id))).cloned().collect();
        self.writer.start_backup_read(context, Completion::MarkBackupRead);
        self.writer.start_write(context, export_state, |is_written| Completion::MarksWritten { is_written });
    }

    pub fn finish_write(&mut self, context: &Context, is_written: bool) {
        self.writer.finish_write(context, is_written);
    }

    pub fn finish_backup_read(&mut self, context: &Context, results: Vec<BackupRecords<wire::ProgressMark>>) {
        let mark_lists = self.writer.finish_backup_read(context, results);
        self.restore_marks(mark_lists);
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

    /// Signs that the log of `epoch` has the durable `entry`. The stores of its group can fail together, so a neighbor
    /// outside that group gets the mark at once.
    pub fn set_last_record(&mut self, context: &mut Context, chain: &Chain, epoch: Epoch, entry: Entry) {
        let mark = wire::ProgressMark { log_epoch: epoch.0, location: entry.location.0, ..self.get_own_mark(context) };
        self.sign_mark(context, mark);
        self.informed_peers.clear();
        let Ok(roster) = chain.get_roster(epoch) else { return };
        let group = roster.get_stores(entry.prefix);
        let mut neighbors = roster.list_neighbors(context.id).into_iter();
        if let Some(peer) = neighbors.find(|&peer| !group.contains(peer) && context.peers.is_reachable(peer)) {
            self.announce_record(context, peer);
        }
    }

    /// Tells `peer` of the last durable record, unless it knows. After a response, it shares that packet.
    pub fn announce_record(&mut self, context: &mut Context, peer: RelayId) {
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

    /// Either end may have restarted, so `peer` gets its own mark and this store's.
    pub fn handle_link_up(&self, context: &mut Context, peer: RelayId) {
        self.send_mark(context, peer, peer);
        self.send_mark(context, context.id, peer);
    }

    pub fn handle_mark(
        &mut self,
        context: &mut Context,
        lifecycle: &mut Lifecycle,
        rollbacks: &mut Rollbacks,
        peer: RelayId,
        mark: wire::ProgressMark,
    ) {
        if mark.relay_id == peer.0 && mark.signature.len() == SIGNATURE_BYTES {
            self.has_unwritten_marks = true;
            // The copy frees the receive buffer that the signature points into.
            self.marks.insert(peer, wire::ProgressMark { signature: mark.signature.to_vec().into(), ..mark });
        } else {
            let is_signed = |context: &Context| {
                context
                    .keys
                    .list_versions()
                    .any(|keys| keys.public_key().has_signed(&hash_mark(context, &mark), &mark.signature))
            };
            rollbacks.compare_mark(context, lifecycle, &mark, is_signed);
        }
    }
}
