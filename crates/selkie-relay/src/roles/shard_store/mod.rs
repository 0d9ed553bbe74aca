//! The shard store: keeps shards of attachments for three days, and serves them to whoever knows a part's name.
//!
//! Requests wait in queues that are fair by proxy. One task at a time checks, writes and reads a batch of them on
//! [`Lane::Shards`], which no text ever waits for.

mod archive;
mod intake;
mod quota;
#[cfg(test)]
mod tests;

use std::time::Duration;

use selkie_protocol::wire::reply;
use selkie_protocol::{Epoch, Part, PartName, Rejection, RejectionCode, RelayId, RequestKind, Timestamp, wire};
use selkie_storage::{Storage, StorageError};

use self::archive::{Archive, reject_disk_error};
use self::intake::{PendingWrite, write_shards};
use self::quota::Quota;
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
/// Writes in one task, and likewise reads.
const MAX_BATCH_LENGTH: usize = 32;
/// How often epochs are indexed and expired, and the disk is measured.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct ShardStore {
    writes: FairQueue<RelayId, SealedRequest>,
    reads: FairQueue<RelayId, SealedRequest>,
    /// `None` while a task has it.
    disk: Option<Box<ShardDisk>>,
    /// For the results of the task, in order.
    responders: Vec<Responder>,
    status: ShardStatus,
    maintenance_time: Duration,
}

/// All that the tasks keep between them.
struct ShardDisk {
    archive: Archive,
    quota: Quota,
}

/// The result of a batch: the replies to its writes, and then those to its reads.
pub(crate) struct Completion {
    disk: Box<ShardDisk>,
    results: Vec<Result<reply::Body, Rejection>>,
    stored_count: u64,
}

impl ShardDisk {
    fn run_maintenance(&mut self, storage: &Storage, now: Timestamp, retention: Duration, first_epoch: Epoch) {
        let expired = self.archive.remove_epochs_before(storage, first_epoch);
        let indexed = self.archive.write_indexes_before(storage, now.first_unfrozen_epoch());
        let measured = Quota::measure(storage, now, retention, &self.archive.list_lengths(storage));
        if let Err(error) = measured.map(|quota| self.quota = quota).and(expired).and(indexed) {
            tracing::warn!(%error, "cannot maintain the shards");
        }
    }

    fn read_shard(&mut self, storage: &Storage, read: &wire::ShardRead) -> Result<reply::Body, Rejection> {
        let shard = self.archive.read_shard(storage, Epoch(read.epoch), &PartName::from_bytes(&read.name)?);
        Ok(shard
            .map_err(reject_disk_error)?
            .map_or(reply::Body::ShardMissing(wire::ShardMissing {}), reply::Body::Shard))
    }

    fn get_status(&self) -> ShardStatus {
        let first_epoch = self.archive.get_first_epoch();
        ShardStatus { first_epoch, stored_bytes: self.quota.stored_bytes, pressure: self.quota.get_pressure() }
    }
}

impl ShardStore {
    pub fn load(storage: &Storage) -> Result<Self, StorageError> {
        let disk = Box::new(ShardDisk { archive: Archive::load(storage)?, quota: Quota::default() });
        Ok(Self {
            writes: FairQueue::new(MAX_QUEUED_WRITES),
            reads: FairQueue::new(MAX_QUEUED_READS),
            status: disk.get_status(),
            disk: Some(disk),
            responders: Vec::new(),
            maintenance_time: Duration::ZERO,
        })
    }

    pub fn get_status(&self) -> ShardStatus {
        self.status
    }

    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {
        let queue = if request.kind == RequestKind::ShardWrite { &mut self.writes } else { &mut self.reads };
        if let Some(shed) = queue.push(request.key.proxy, request) {
            shed.refuse(context, Rejection::new(RejectionCode::Overloaded, "the shard store's queue is full"));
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
        self.status = completion.disk.get_status();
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
        let has_work = needs_maintenance || self.writes.len() + self.reads.len() > 0;
        let Some(mut disk) = self.disk.take_if(|_| has_work) else { return };
        if needs_maintenance {
            self.maintenance_time = context.uptime + MAINTENANCE_INTERVAL;
        }
        let (writes, reads) = (self.take_writes(context, chain), self.take_reads(context));
        let (keys, checker, now) = (context.keys.clone(), context.checker.clone(), context.now);
        let (retention, own_entry) = (context.network.parameters().shard_retention(), context.own_entry.clone());
        let first_epoch = chain.get_first_retained_epoch(now, retention);
        context.spawn(Lane::Shards, move |services| {
            let storage = &services.storage;
            if needs_maintenance {
                disk.run_maintenance(storage, now, retention, first_epoch);
            }
            let ShardDisk { archive, quota } = &mut *disk;
            let (parts, stored_count) = write_shards(storage, archive, quota, &checker, keys.relay_id(), writes);
            let sign_receipt = |part: Part| part.sign_receipt(keys.select_for_epoch(own_entry.as_deref(), part.epoch));
            let receipts = parts.into_iter().map(|part| Ok(reply::Body::ShardReceipt(sign_receipt(part?))));
            let results = receipts.chain(reads.iter().map(|read| disk.read_shard(storage, read))).collect();
            Completion { disk, results, stored_count }
        });
    }

    fn handle_link_down(&mut self, _context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.writes.remove_source(peer);
        self.reads.remove_source(peer);
    }

    fn handle_cancel(&mut self, _context: &mut Context, stream: StreamKey) {
        self.reads.retain_from(stream.proxy, |request| request.key != stream);
    }
}
