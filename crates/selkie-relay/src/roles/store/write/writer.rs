//! Appends messages to the open epochs' logs in batches, and signs their receipts.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{Epoch, Hash, MessageId, Rejection, RejectionCode, RelayId, TagPrefix, sign_batches};
use selkie_storage::{Location, SegmentId, Storage, StorageError};

use super::notifier::Notice;
use crate::Lane;
use crate::common::context::Context;
use crate::common::entry::{Entry, MAX_PAGE_BYTES};
use crate::common::group_commit::GroupCommit;
use crate::common::pacer::WRITE_SLOT;
use crate::roles::shared::stores::send_to_store;
use crate::roles::store::Completion;
use crate::roles::store::log::{self, Record};
use crate::roles::store::markers::Marker;
use crate::roles::store::open_index::OpenIndexes;

/// Writes that wait for the next batch. Beyond either limit the store refuses.
const MAX_QUEUED_BYTES: usize = 16 << 20;
const MAX_QUEUED_WRITES: usize = 16_384;
/// After a failed write, the store tries a write to [`PROBE_SEGMENT`] this often, and refuses until one succeeds.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_SEGMENT: SegmentId = SegmentId { kind: "probe", number: 0 };

/// The result of one batch: for each epoch, the locations of its records in order.
pub(crate) type BatchResult = BTreeMap<Epoch, Result<Vec<Location>, StorageError>>;

/// A certified message on its way to the disk.
pub(crate) struct Write {
    /// The entry store, and the statement that it waits for. A backfilled message has none.
    pub receipt: Option<(RelayId, Hash)>,
    pub epoch: Epoch,
    pub prefix: TagPrefix,
    pub id: MessageId,
    /// `None` if the message is already on disk or on its way there.
    pub first_copy: Option<(Record, Notice)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteState {
    Pending,
    Durable,
}

pub(crate) struct Writer {
    pub indexes: OpenIndexes,
    states: BTreeMap<Epoch, HashMap<MessageId, WriteState>>,
    queued: Vec<Write>,
    queued_bytes: usize,
    /// The batch that is being synced.
    syncing: Vec<Write>,
    group_commit: GroupCommit,
    /// Has the next batch probe the disk, even without a write.
    pub needs_probe: bool,
}

/// Tells an entry store that this store will not sign a statement.
pub(crate) fn send_refusal(context: &mut Context, (entry_store, statement): (RelayId, Hash), rejection: Rejection) {
    let refusal =
        wire::ReceiptRefusal { statement: Bytes::copy_from_slice(&statement), refusal: Some(rejection.into()) };
    send_to_store(context, entry_store, store_message::Body::ReceiptRefusal(refusal));
}

fn reject_failed_disk() -> Rejection {
    Rejection::new(RejectionCode::DiskFailure, "the store cannot write to its disk")
}

fn probe_disk(storage: &Storage) -> Result<(), StorageError> {
    let storage = log::limit_to_message_budget(storage);
    let written = storage.append(PROBE_SEGMENT, [vec![0; MAX_PAGE_BYTES]]);
    storage.remove(PROBE_SEGMENT).and(written.map(drop))
}

/// Appends `records`, and then records the log's length, so that a later start notices the loss of its end.
fn append_batch(storage: &Storage, epoch: Epoch, records: &[Record]) -> Result<Vec<Location>, StorageError> {
    let locations = log::append_records(storage, epoch, records)?;
    // The records are durable, so an error here must not keep them out of the index in memory.
    if let Err(error) = Marker::WRITTEN.append_values(storage, epoch, [storage.get_length(log::get_log_segment(epoch))])
    {
        tracing::warn!(%epoch, %error, "cannot record the log's length; the next batch tries again");
    }
    Ok(locations)
}

impl Writer {
    /// Loads the logs of `epochs`.
    pub fn load(storage: &Storage, epochs: impl Iterator<Item = Epoch>) -> Result<Self, StorageError> {
        let (indexes, states, queued, syncing) = Default::default();
        let group_commit = GroupCommit::new(WRITE_SLOT, PROBE_INTERVAL);
        let mut writer = Self { indexes, states, queued, queued_bytes: 0, syncing, needs_probe: false, group_commit };
        for epoch in epochs {
            log::scan_log(storage, epoch, |entry, _| writer.record_durable(epoch, entry, Duration::ZERO))?;
        }
        Ok(writer)
    }

    /// Refuses a write that would need the disk or the queue when either is unavailable.
    pub fn check_capacity(&self, needs_disk: bool) -> Result<(), Rejection> {
        if needs_disk && self.group_commit.is_failing() {
            return Err(reject_failed_disk());
        }
        if self.queued_bytes >= MAX_QUEUED_BYTES || self.queued.len() >= MAX_QUEUED_WRITES {
            let detail = format!("{} writes of {} bytes wait for the disk", self.queued.len(), self.queued_bytes);
            return Err(Rejection::new(RejectionCode::Overloaded, detail));
        }
        Ok(())
    }

    /// Whether the message is on disk or on its way there.
    pub fn contains(&self, epoch: Epoch, id: MessageId) -> bool {
        self.get_state(epoch, id).is_some()
    }

    pub fn is_durable(&self, epoch: Epoch, id: MessageId) -> bool {
        self.get_state(epoch, id) == Some(WriteState::Durable)
    }

    /// Whether a message with [`Entry::get_short_id`] equal to `short_id` is on disk.
    pub fn has_short_id(&self, epoch: Epoch, short_id: u64) -> bool {
        self.indexes.get(&epoch).is_some_and(|index| index.contains_short_id(short_id))
    }

    /// Whether a write to the epoch's log has yet to finish.
    pub fn is_writing(&self, epoch: Epoch) -> bool {
        self.syncing.iter().chain(&self.queued).any(|write| write.epoch == epoch)
    }

    /// Drops the state of an epoch that now has an index on disk, or has expired.
    pub fn remove_epoch(&mut self, epoch: Epoch) {
        self.states.remove(&epoch);
        self.indexes.remove(&epoch);
    }

    pub fn queue_write(&mut self, write: Write) {
        if let Some((record, _)) = &write.first_copy {
            self.states.entry(write.epoch).or_default().insert(write.id, WriteState::Pending);
            self.queued_bytes += record.as_ref().len();
        }
        self.queued.push(write);
    }

    /// Whether the last batch or probe has failed.
    pub fn has_failed(&self) -> bool {
        self.group_commit.has_failed()
    }

    /// Starts the next batch if it is due and none is running.
    pub fn start_batch(&mut self, context: &mut Context) {
        if !self.group_commit.try_start(context, !self.queued.is_empty() || self.needs_probe) {
            return;
        }
        std::mem::swap(&mut self.queued, &mut self.syncing);
        self.queued_bytes = 0;
        let mut batch = BTreeMap::<Epoch, Vec<Record>>::new();
        for write in &self.syncing {
            if let Some((record, _)) = &write.first_copy {
                batch.entry(write.epoch).or_default().push(record.clone());
            }
        }
        let needs_probe = std::mem::take(&mut self.needs_probe) || self.group_commit.has_failed();
        context.spawn(Lane::Messages, move |services| {
            let probe_error = needs_probe.then(|| probe_disk(&services.storage)).and_then(Result::err);
            let append = |(epoch, records): (Epoch, Vec<_>)| (epoch, append_batch(&services.storage, epoch, &records));
            Completion::BatchWritten(batch.into_iter().map(append).collect(), probe_error)
        });
    }

    /// Answers the batch's writes, and returns the messages that are newly on disk. `failure` is that of its probe.
    pub fn finish_batch(
        &mut self,
        context: &mut Context,
        result: BatchResult,
        mut failure: Option<StorageError>,
    ) -> Vec<(Epoch, Entry, Notice)> {
        let mut locations = BTreeMap::new();
        for (epoch, result) in result {
            match result {
                Ok(epoch_locations) => drop(locations.insert(epoch, epoch_locations.into_iter())),
                Err(error) => failure = Some(error),
            }
        }
        match (&failure, self.group_commit.has_failed()) {
            (Some(error), false) => tracing::warn!(%error, "the store refuses writes until its disk recovers"),
            (None, true) => tracing::info!("the store accepts writes again"),
            _ => {}
        }
        self.group_commit.finish_write(context, failure.is_none());
        let (mut stored, mut durable) =
            (Vec::with_capacity(self.syncing.len()), BTreeMap::<(RelayId, Epoch), Vec<Hash>>::new());
        for Write { receipt, epoch, prefix, id, first_copy } in std::mem::take(&mut self.syncing) {
            if let Some((_, notice)) = first_copy {
                if let Some(location) = locations.get_mut(&epoch).and_then(Iterator::next) {
                    let entry = Entry { prefix, location, id };
                    self.record_durable(epoch, entry, context.uptime);
                    stored.push((epoch, entry, notice));
                } else {
                    self.states.entry(epoch).or_default().remove(&id);
                }
            }
            let Some((entry_store, statement)) = receipt else { continue };
            if self.is_durable(epoch, id) {
                durable.entry((entry_store, epoch)).or_default().push(statement);
            } else {
                send_refusal(context, (entry_store, statement), reject_failed_disk());
            }
        }
        for ((entry_store, epoch), statements) in durable {
            for batch in sign_batches(context.select_keys(epoch), &statements) {
                send_to_store(context, entry_store, store_message::Body::Receipts(batch));
            }
        }
        context.counters.stored_messages += stored.len() as u64;
        stored
    }

    fn record_durable(&mut self, epoch: Epoch, entry: Entry, uptime: Duration) {
        self.states.entry(epoch).or_default().insert(entry.id, WriteState::Durable);
        self.indexes.entry(epoch).or_default().insert(entry, uptime);
    }

    fn get_state(&self, epoch: Epoch, id: MessageId) -> Option<WriteState> {
        self.states.get(&epoch)?.get(&id).copied()
    }
}
