//! Applies committed entries to the [`Registry`], off the async threads, and shares the result with readers.

use std::cmp::Ordering;
use std::io;
use std::path::Path;
use std::sync::Arc;

use futures_util::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use openraft::type_config::alias;
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use selkie_protocol::{Network, Rejection, RejectionCode, RelayId};
use selkie_storage::Storage;
use tokio::sync::watch;

use super::snapshot_store::{Descriptor, SnapshotStore};
use super::{Command, Entry, LogId, MAX_ENTRIES_PER_MESSAGE, SnapshotMeta, StoredMembership, Types};
use crate::bulk_load::read_bulk_load_file;
use crate::request_verifier::RequestVerifier;
use crate::run_blocking;
use crate::state::{Outcome, Registry};

pub type Snapshot = alias::SnapshotOf<Types, Descriptor>;

/// Snapshots are at least this many entries apart: 200 s of peak churn.
const MIN_ENTRIES_PER_SNAPSHOT: usize = 10_000;
/// A large state is saved less often, so that it costs this much for each entry: 7 GB a day at peak.
const SNAPSHOT_BYTES_PER_ENTRY: usize = 1500;

/// The state after one log entry.
#[derive(Clone)]
pub struct Applied {
    pub registry: Registry,
    pub meta: SnapshotMeta,
    /// The entry after which every replica takes its next snapshot. `None` until the first attested order, which is the
    /// first entry that all replicas apply after an upgrade from version 1.
    pub next_snapshot_index: Option<u64>,
}

/// The state and its snapshots. Clones share both, and both outlive a restart of Raft.
#[derive(Clone)]
pub struct StateMachine {
    pub network: Arc<Network>,
    pub verifier: Arc<RequestVerifier>,
    pub snapshots: SnapshotStore,
    /// Signatures are checked and the tree is hashed outside this lock, so readers never wait long.
    pub applied: watch::Sender<Applied>,
    /// The state that is due to be saved as a snapshot.
    pub frozen: watch::Sender<Option<Applied>>,
    /// Held while blocks are written or removed, and taken before `apply_lock`.
    writer_lock: Arc<Mutex<()>>,
    /// Held by whoever changes `applied`.
    apply_lock: Arc<Mutex<()>>,
}

impl StateMachine {
    /// Loads the snapshot in `storage`, or else the initial state. Blocks.
    pub fn open(network: Arc<Network>, storage: Storage, bulk_load_file: Option<&Path>) -> io::Result<Self> {
        let (snapshots, applied) = SnapshotStore::open(storage, network.clone())?;
        let start_from = |mut registry: Registry| {
            registry.load_first_directory()?;
            io::Result::Ok(Applied { registry, meta: SnapshotMeta::default(), next_snapshot_index: None })
        };
        let applied = match (applied, bulk_load_file) {
            (Some(applied), _) => applied,
            (None, Some(path)) => start_from(read_bulk_load_file(network.clone(), path)?)?,
            (None, None) => start_from(Registry::new(network.clone()))?,
        };
        Ok(Self {
            verifier: Arc::new(RequestVerifier::new(network.clone())?),
            network,
            snapshots,
            applied: watch::Sender::new(applied),
            frozen: watch::Sender::new(None),
            writer_lock: Arc::default(),
            apply_lock: Arc::default(),
        })
    }

    /// Returns a machine with a copy of the applied state, on which only [`Self::execute_entry`] may be called.
    pub fn copy_state(&self) -> Self {
        Self { applied: watch::Sender::new(self.applied.borrow().clone()), ..self.clone() }
    }

    /// Applies one entry. An error means that the disk fails, or that this replica's state differs from the leader's.
    pub fn apply_entry(&self, entry: Entry) -> io::Result<Result<Outcome, Rejection>> {
        let index = entry.log_id.index;
        let is_attested_order = matches!(
            entry.payload,
            EntryPayload::Normal(
                Command::OrderV1(_) | Command::OrderV2(_) | Command::OrderV3(_) | Command::UpgradeOrder(_)
            )
        );
        let is_snapshot_due = || {
            let applied = self.applied.borrow();
            applied
                .next_snapshot_index
                .map_or(is_attested_order && applied.registry.get_height() > 0, |next| index >= next)
        };
        // Each snapshot builds on the one before it.
        if is_snapshot_due() {
            self.save_frozen_state()?;
        }
        let _guard = self.apply_lock.lock();
        let next_index = self.applied.borrow().meta.last_log_id.next_index();
        match index.cmp(&next_index) {
            // After a restart of Raft, the old worker may still finish its batch.
            Ordering::Less => return Ok(Ok(Outcome::Done)),
            Ordering::Equal => {}
            Ordering::Greater => {
                return Err(io::Error::other(format!("entry {index} is not the next one, {next_index}")));
            }
        }
        let result = self.execute_entry(entry)?;
        if let Some(rejection) = find_local_failure(&result) {
            return Err(io::Error::other(rejection.to_string()));
        }
        if is_snapshot_due() {
            self.freeze_state();
        }
        Ok(result)
    }

    /// Sets the applied state aside for [`Self::save_frozen_state`], and schedules the next snapshot.
    pub fn freeze_state(&self) {
        self.applied.send_modify(|applied| {
            let (registry, meta) = (applied.registry.freeze_members(), applied.meta.clone());
            let entry_count =
                MIN_ENTRIES_PER_SNAPSHOT.max(registry.estimate_snapshot_bytes() / SNAPSHOT_BYTES_PER_ENTRY);
            applied.next_snapshot_index = Some(meta.last_log_id.next_index() + entry_count as u64);
            self.frozen.send_replace(Some(Applied {
                registry,
                meta,
                next_snapshot_index: applied.next_snapshot_index,
            }));
        });
    }

    /// Saves the frozen state, if there is one, as the current snapshot. Entries are applied meanwhile. Blocks.
    pub fn save_frozen_state(&self) -> io::Result<()> {
        let _writer_guard = self.writer_lock.lock();
        let Some(mut frozen) = self.frozen.borrow().clone() else { return Ok(()) };
        self.snapshots.promote_snapshot(self.snapshots.write_snapshot(&mut frozen)?)?;
        let _apply_guard = self.apply_lock.lock();
        self.applied.send_modify(|applied| applied.registry.adopt_compaction(&frozen.registry));
        self.frozen.send_replace(None);
        Ok(())
    }

    /// Makes a downloaded snapshot the current one, and its state the applied one.
    pub async fn replace_state(&self, descriptor: Descriptor) -> io::Result<()> {
        self.run_exclusively(|this| {
            let applied = this.snapshots.load_state(this.network.clone(), &descriptor)?;
            this.snapshots.promote_snapshot(descriptor)?;
            let _guard = this.apply_lock.lock();
            this.applied.send_replace(applied);
            this.frozen.send_replace(None);
            Ok(())
        })
        .await
    }

    /// Runs `work` off the async threads, while no snapshot is being saved or installed.
    pub async fn run_exclusively<T: Send + 'static>(&self, work: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let this = self.clone();
        run_blocking(move || {
            let _guard = this.writer_lock.lock();
            work(&this)
        })
        .await
    }

    /// Like [`Self::apply_entry`], but it neither checks the order nor saves a snapshot.
    pub fn execute_entry(&self, Entry { log_id, payload }: Entry) -> io::Result<Result<Outcome, Rejection>> {
        let command = match payload {
            EntryPayload::Normal(command) => command,
            EntryPayload::Blank => return Ok(self.modify_state(log_id, |_| Ok(Outcome::Done))),
            EntryPayload::Membership(membership) => {
                return Ok(self.modify_state(log_id, |applied| {
                    applied.meta.last_membership = StoredMembership::new(Some(log_id), membership);
                    Ok(Outcome::Done)
                }));
            }
        };
        Ok(match command {
            Command::Request(request) => {
                let keys = self.applied.borrow().registry.get_directory().keys().clone();
                let request = self.verifier.verify_blocking(&keys, &request);
                self.modify_state(log_id, |applied| applied.registry.apply_request(&*request?))
            }
            Command::UnattestedOrder(order) => {
                self.apply_order(log_id, |registry| registry.apply_unattested_order(order))?
            }
            Command::OrderV1(attested) => {
                self.apply_order(log_id, |registry| registry.apply_attested_order(&attested, 1))?
            }
            Command::OrderV2(attested) => {
                self.apply_order(log_id, |registry| registry.apply_attested_order(&attested, 2))?
            }
            Command::OrderV3(attested) => self.apply_order(log_id, |registry| {
                registry.activate_seat_table();
                registry.apply_attested_order(&attested, 2)
            })?,
            Command::UpgradeOrder(attested) => {
                self.apply_order(log_id, |registry| registry.apply_upgrade_order(&attested))?
            }
            Command::Handover(handover) => {
                self.modify_state(log_id, |applied| applied.registry.apply_handover(handover).map(|()| Outcome::Done))
            }
            Command::DropRelay { relay_id } => self.modify_state(log_id, |applied| {
                applied.registry.apply_unattested_drop(RelayId(relay_id)).map(|()| Outcome::Done)
            }),
        })
    }

    /// Runs `apply`, which hashes the tree, on a copy of the state.
    fn apply_order(
        &self,
        log_id: LogId,
        apply: impl FnOnce(&mut Registry) -> io::Result<()>,
    ) -> io::Result<Result<Outcome, Rejection>> {
        let mut registry = self.applied.borrow().registry.clone();
        apply(&mut registry)?;
        Ok(self.modify_state(log_id, |applied| {
            std::mem::swap(&mut applied.registry, &mut registry);
            Ok(Outcome::Done)
        }))
    }

    /// Runs `modify`, and counts the entry `log_id` as applied unless the failure is this replica's own.
    fn modify_state(
        &self,
        log_id: LogId,
        modify: impl FnOnce(&mut Applied) -> Result<Outcome, Rejection>,
    ) -> Result<Outcome, Rejection> {
        let mut result = Ok(Outcome::Done);
        self.applied.send_if_modified(|applied| {
            result = modify(applied);
            let is_applied = find_local_failure(&result).is_none();
            if is_applied {
                applied.meta.last_log_id = Some(log_id);
            }
            is_applied
        });
        result
    }

    fn get_snapshot(&self) -> Option<Snapshot> {
        self.snapshots.get_current().map(|descriptor| Snapshot { meta: descriptor.meta.clone(), snapshot: descriptor })
    }
}

/// Returns a rejection that other replicas may not have, so that the entry must not count as applied.
fn find_local_failure(result: &Result<Outcome, Rejection>) -> Option<&Rejection> {
    let is_local = |code| matches!(code, RejectionCode::DiskFailure | RejectionCode::UpgradeRequired);
    result.as_ref().err().filter(|rejection| is_local(rejection.code))
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Descriptor;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = self.applied.borrow().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send>(
        &mut self,
        entries: S,
    ) -> io::Result<()> {
        let mut batches = entries.ready_chunks(MAX_ENTRIES_PER_MESSAGE);
        while let Some(batch) = batches.next().await {
            let this = self.clone();
            let apply_item = move |item: io::Result<EntryResponder<Types>>| {
                let (entry, responder) = item?;
                let result = this.apply_entry(entry)?;
                if let Some(responder) = responder {
                    responder.send(result.map_err(Into::into));
                }
                io::Result::Ok(())
            };
            run_blocking(move || batch.into_iter().try_for_each(apply_item)).await?;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, descriptor: Descriptor) -> io::Result<()> {
        self.replace_state(descriptor).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.get_snapshot())
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Descriptor;

    /// Returns the snapshot that the replica saved before it triggered this call.
    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.get_snapshot().ok_or_else(|| io::Error::other("no registry snapshot has been saved"))
    }
}
