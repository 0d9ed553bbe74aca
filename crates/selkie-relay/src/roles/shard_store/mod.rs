//! The shard store: keeps shards of attachments for three days, and serves them to whoever knows a part's name.
//!
//! Requests wait in queues that are fair by proxy. One task at a time checks, writes and reads a batch of them on
//! [`Lane::Shards`], which no text ever waits for. The same tasks return each part to its full number of shards.

mod archive;
mod assignment;
mod audit;
mod auditor;
mod availability;
mod backup;
mod download;
mod intake;
mod manifests;
mod placements;
mod quota;
mod rebuild;
mod repair;
mod step;
mod survey;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::wire::{peer_frame, reply, shard_repair_message};
use selkie_protocol::{Epoch, Part, PartName, Rejection, RejectionCode, RelayId, RequestKind, Timestamp, wire};
use selkie_storage::{Storage, StorageError};

use self::archive::{Archive, reject_disk_error};
use self::intake::{PendingWrite, write_shards};
use self::quota::Quota;
use self::repair::Repair;
use self::step::Conditions;
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::fair_queue::FairQueue;
use crate::common::stream::{Responder, SealedRequest, StreamKey};
use crate::network::bulk::Destination;
use crate::roles::Role;
use crate::roles::shared::status::ShardStatus;

pub use self::archive::scan_stored_shards;

/// With a batch in progress, they take 10 MB among ten relays or more, and 50 MB among fewer than seven.
const MAX_QUEUED_WRITES: usize = 64;
const MAX_QUEUED_READS: usize = 1024;
const MAX_QUEUED_REPAIR_MESSAGES: usize = 64;
/// The bulk frames of the repair belong to no stream.
const REPAIR_STREAM_ID: u64 = u64::MAX;
/// Writes in one task, and likewise reads and messages of the repair.
const MAX_BATCH_LENGTH: usize = 32;
/// How often epochs are indexed and expired, and the disk is measured.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(10);
/// Covers the upload of a part and its first audit. Older epochs are left to the scrub, even while audits wait.
const MAX_VERIFIED_AGE: Duration = Duration::from_secs(300);
/// Anyone can ask for a verification, so the next one waits for the longer of this and the last one's bytes at this rate.
const MIN_VERIFICATION_INTERVAL: Duration = Duration::from_secs(1);
const VERIFIED_BYTES_PER_SECOND: f64 = 100e6;

pub(crate) struct ShardStore {
    writes: FairQueue<RelayId, SealedRequest>,
    reads: FairQueue<RelayId, SealedRequest>,
    repair_messages: FairQueue<RelayId, (RelayId, shard_repair_message::Body)>,
    /// The peers whose links have come up since the repair's last step.
    new_link_ids: BTreeSet<RelayId>,
    /// `None` while a task has it.
    disk: Option<Box<ShardDisk>>,
    /// For the results of the task, in order.
    responders: Vec<Responder>,
    status: ShardStatus,
    maintenance_time: Duration,
    /// Whether the message store has epochs to repair from reachable relays.
    pub has_message_backlog: bool,
    /// As `Statistics.lost_end_epoch`.
    pub lost_end_epoch: Epoch,
    /// Whether a request waits for [`ShardDisk::verify_unaudited_logs`].
    pub needs_verification: bool,
}

/// All that the tasks keep between them.
struct ShardDisk {
    archive: Archive,
    quota: Quota,
    repair: Repair,
    /// From the start of the last verification to the earliest start of the next.
    verification_times: Option<Range<Duration>>,
}

/// The result of a batch: the replies to its writes, and then those to its reads.
pub(crate) struct Completion {
    disk: Box<ShardDisk>,
    results: Vec<Result<reply::Body, Rejection>>,
    stored_count: u64,
    repair_messages: Vec<(RelayId, shard_repair_message::Body)>,
    status: ShardStatus,
}

impl ShardDisk {
    fn run_maintenance(
        &mut self,
        storage: &Storage,
        now: Timestamp,
        retention: Duration,
        first_epoch: Epoch,
        has_message_backlog: bool,
    ) {
        let expired = self.archive.remove_epochs_before(storage, first_epoch);
        let indexed = self.archive.write_indexes_before(storage, now.first_unfrozen_epoch());
        let saved = self.archive.write_rebuilt_lengths(storage);
        let (lengths, rebuilt_bytes) = self.archive.list_lengths(storage);
        let measured = Quota::measure(storage, now, retention, &lengths, rebuilt_bytes, has_message_backlog);
        if let Err(error) = measured.map(|quota| self.quota = quota).and(expired).and(indexed).and(saved) {
            tracing::warn!(%error, "cannot maintain the shards");
        }
    }

    /// Reads back the shards whose parts may still lack the two that an upload can miss, and so have no margin for unknown damage.
    fn verify_unaudited_logs(&mut self, storage: &Storage, now: Timestamp, uptime: Duration) {
        let is_unaudited =
            |epoch: &Epoch| self.archive.suspect_epochs.contains(epoch) || !self.repair.is_audited(*epoch);
        let recent_epochs = self.archive.list_epochs().filter(|epoch| now < epoch.end_time() + MAX_VERIFIED_AGE);
        let epochs = Vec::from_iter(recent_epochs.filter(is_unaudited));
        epochs.iter().for_each(|&epoch| self.archive.verify_log(storage, epoch));
        let byte_count: u64 = epochs.iter().map(|&epoch| self.archive.get_log_length(storage, epoch)).sum();
        let interval = Duration::from_secs_f64(byte_count as f64 / VERIFIED_BYTES_PER_SECOND);
        self.verification_times = Some(uptime..uptime + interval.max(MIN_VERIFICATION_INTERVAL));
    }

    fn read_shard(&mut self, storage: &Storage, read: &wire::ShardRead) -> Result<reply::Body, Rejection> {
        let shard = self.archive.read_shard(storage, Epoch(read.epoch), &PartName::from_bytes(&read.name)?);
        Ok(shard
            .map_err(reject_disk_error)?
            .map_or(reply::Body::ShardMissing(wire::ShardMissing {}), reply::Body::Shard))
    }

    fn get_status(&self) -> ShardStatus {
        let first_epoch = self.archive.get_first_epoch();
        ShardStatus {
            first_epoch,
            stored_bytes: self.quota.stored_bytes,
            pressure: self.quota.get_pressure(),
            lost_end_epoch: self.archive.get_damaged_end_epoch(),
            verification_time: self.verification_times.as_ref().map(|times| times.start),
            ..Default::default()
        }
    }
}

impl ShardStore {
    pub fn load(storage: &Storage) -> Result<Self, StorageError> {
        let disk = Box::new(ShardDisk {
            archive: Archive::load(storage)?,
            quota: Quota::default(),
            repair: Repair::default(),
            verification_times: None,
        });
        Ok(Self {
            writes: FairQueue::new(MAX_QUEUED_WRITES),
            reads: FairQueue::new(MAX_QUEUED_READS),
            repair_messages: FairQueue::new(MAX_QUEUED_REPAIR_MESSAGES),
            new_link_ids: BTreeSet::new(),
            status: disk.get_status(),
            disk: Some(disk),
            responders: Vec::new(),
            maintenance_time: Duration::ZERO,
            has_message_backlog: true,
            lost_end_epoch: Epoch(0),
            needs_verification: false,
        })
    }

    pub fn get_status(&self) -> ShardStatus {
        self.status.clone()
    }

    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {
        let queue = if request.kind == RequestKind::ShardWrite { &mut self.writes } else { &mut self.reads };
        if let Some(shed) = queue.push(request.key.proxy, request) {
            shed.refuse(context, Rejection::new(RejectionCode::Overloaded, "the shard store's queue is full"));
        }
    }

    /// A message that the queue sheds is requested again after a timeout.
    pub fn handle_repair_message(&mut self, peer: RelayId, message: wire::ShardRepairMessage) {
        if let Some(body) = message.body {
            _ = self.repair_messages.push(peer, (peer, body));
        }
    }

    fn take_conditions(&mut self, context: &Context, chain: &Chain, first_epoch: Epoch) -> Conditions {
        let is_legacy = |&peer: &RelayId| {
            context.peers.get_heartbeat(peer).is_some_and(|it| it.is_clock_checked && !it.repairs_shards)
        };
        Conditions {
            uptime: context.uptime,
            current_epoch: context.now.epoch(),
            frozen_epochs: first_epoch..context.now.first_unfrozen_epoch(),
            lost_end_epoch: self.lost_end_epoch,
            keys: context.keys.clone(),
            own_entry: context.own_entry.clone(),
            directory: chain.get_directory().clone(),
            reachable_ids: context.peers.list_reachable().filter(|&peer| peer != context.id).collect(),
            legacy_ids: context.peers.list_reachable().filter(is_legacy).collect(),
            new_link_ids: std::mem::take(&mut self.new_link_ids).into_iter().collect(),
            messages: std::iter::from_fn(|| self.repair_messages.pop()).take(MAX_BATCH_LENGTH).collect(),
        }
    }

    fn take_writes(&mut self, context: &mut Context, chain: &Chain) -> Vec<PendingWrite> {
        let mut writes = Vec::new();
        for request in std::iter::from_fn(|| self.writes.pop()).take(MAX_BATCH_LENGTH) {
            let Some((write, responder)) = request.open(context) else { continue };
            match PendingWrite::new(context, chain, write) {
                Ok(write) => {
                    writes.push(write);
                    self.responders.push(responder);
                }
                Err(rejection) => responder.refuse(context, rejection),
            }
        }
        writes
    }

    fn take_reads(&mut self, context: &mut Context) -> Vec<wire::ShardRead> {
        let mut reads = Vec::new();
        for request in std::iter::from_fn(|| self.reads.pop()).take(MAX_BATCH_LENGTH) {
            if let Err(rejection) = context.bulk.check_room(Destination::Peer(request.key.proxy)) {
                request.refuse(context, rejection);
            } else if let Some((read, responder)) = request.open(context) {
                reads.push(read);
                self.responders.push(responder);
            }
        }
        reads
    }

    pub fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        self.status = completion.status;
        for (peer, body) in completion.repair_messages {
            if context.peers.is_linked(peer) && context.bulk.check_room(Destination::Peer(peer)).is_ok() {
                let message = wire::ShardRepairMessage { body: Some(body) };
                context.send_shard(peer, REPAIR_STREAM_ID, peer_frame::Body::ShardRepair(message));
            }
        }
        self.disk = Some(completion.disk);
        context.counters.stored_shards += completion.stored_count;
        for (responder, result) in self.responders.drain(..).zip(completion.results) {
            context.counters.served_shards += u64::from(matches!(result, Ok(reply::Body::Shard(_))));
            match result {
                Ok(body) => responder.finish(context, body),
                Err(rejection) => responder.refuse(context, rejection),
            }
        }
    }
}

impl Role for ShardStore {
    /// The clock's timer causes a flush every second, which is often enough for [`MAINTENANCE_INTERVAL`].
    fn handle_timeout(&mut self, _context: &mut Context, _chain: &Chain) {}

    fn flush(&mut self, context: &mut Context, chain: &Chain) {
        let needs_maintenance = context.is_clock_checked && context.uptime >= self.maintenance_time;
        let has_repair_work =
            self.repair_messages.len() > 0 || self.disk.as_ref().is_some_and(|it| it.repair.has_due_epoch());
        // The chain says which epochs are retained, and which key has encrypted their manifests.
        let needs_repair = (needs_maintenance || has_repair_work) && context.is_clock_checked && chain.is_caught_up();
        let uptime = context.uptime;
        let can_verify = |disk: &ShardDisk| disk.verification_times.as_ref().is_none_or(|times| uptime >= times.end);
        let needs_verification = self.needs_verification && self.disk.as_deref().is_some_and(can_verify);
        let has_work =
            needs_maintenance || needs_repair || needs_verification || self.writes.len() + self.reads.len() > 0;
        let Some(mut disk) = self.disk.take_if(|_| has_work) else { return };
        self.needs_verification &= !needs_verification;
        if needs_maintenance {
            self.maintenance_time = context.uptime + MAINTENANCE_INTERVAL;
        }
        let (writes, reads) = (self.take_writes(context, chain), self.take_reads(context));
        let (keys, checker, now) = (context.keys.clone(), context.checker.clone(), context.now);
        let (retention, own_entry) = (context.network.parameters().shard_retention(), context.own_entry.clone());
        let first_epoch = chain.get_first_retained_epoch(now, retention);
        let conditions = needs_repair.then(|| self.take_conditions(context, chain, first_epoch));
        let has_message_backlog = self.has_message_backlog;
        context.spawn(Lane::Shards, move |services| {
            let storage = &services.storage;
            if needs_maintenance {
                disk.run_maintenance(storage, now, retention, first_epoch, has_message_backlog);
            }
            let ShardDisk { archive, quota, .. } = &mut *disk;
            let (parts, stored_count) = write_shards(storage, archive, quota, &checker, keys.relay_id(), writes);
            let sign_receipt = |part: Part| part.sign_receipt(keys.select_for_epoch(own_entry.as_deref(), part.epoch));
            let receipts = parts.into_iter().map(|part| Ok(reply::Body::ShardReceipt(sign_receipt(part?))));
            let results = receipts.chain(reads.iter().map(|read| disk.read_shard(storage, read))).collect();
            let repair_messages = conditions
                .map_or_else(Vec::new, |it| disk.repair.run_step(storage, &mut disk.archive, &mut disk.quota, it));
            if needs_verification {
                disk.verify_unaudited_logs(storage, now, uptime);
            }
            let status = disk.repair.add_losses(keys.relay_id(), disk.get_status());
            Completion { disk, results, stored_count, repair_messages, status }
        });
    }

    fn handle_link_up(&mut self, _context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.new_link_ids.insert(peer);
    }

    fn handle_link_down(&mut self, _context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.writes.remove_source(peer);
        self.reads.remove_source(peer);
    }

    fn handle_cancel(&mut self, _context: &mut Context, stream: StreamKey) {
        self.reads.retain_from(stream.proxy, |request| request.key != stream);
    }
}
