//! Applies committed entries to the [`Registry`], off the async threads, and shares the result with readers.

use std::io;
use std::path::Path;
use std::sync::Arc;

use futures_util::{Stream, StreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use openraft::type_config::alias;
use selkie_protocol::{Network, Rejection, RelayId};
use tokio::sync::watch;

use super::snapshot_store::{Descriptor, SnapshotStore};
use super::{Command, Entry, LogId, MAX_ENTRIES_PER_MESSAGE, SnapshotMeta, StoredMembership, Types};
use crate::bulk_load::read_bulk_load_file;
use crate::request_verifier::RequestVerifier;
use crate::run_blocking;
use crate::state::{Outcome, Registry};

pub type Snapshot = alias::SnapshotOf<Types, Descriptor>;

/// The state after one log entry.
#[derive(Clone)]
pub struct Applied {
    pub registry: Registry,
    pub meta: SnapshotMeta,
}

/// The state and its snapshots. Clones share both, and both outlive a restart of Raft.
#[derive(Clone)]
pub struct StateMachine {
    pub network: Arc<Network>,
    pub verifier: Arc<RequestVerifier>,
    pub snapshots: SnapshotStore,
    /// Signatures are checked and the tree is hashed outside this lock, so readers never wait long.
    pub applied: watch::Sender<Applied>,
}

impl StateMachine {
    /// Loads the newest snapshot, or else the initial state. Blocks.
    pub fn open(network: Arc<Network>, snapshots: SnapshotStore, bulk_load_file: Option<&Path>) -> io::Result<Self> {
        let verifier = Arc::new(RequestVerifier::new(network.clone())?);
        let snapshot = snapshots.get_current();
        let registry = match (&snapshot, bulk_load_file) {
            (Some(descriptor), _) => snapshots.load_registry(network.clone(), descriptor)?,
            (None, Some(path)) => read_bulk_load_file(network.clone(), path)?,
            (None, None) => Registry::new(network.clone()),
        };
        let applied = watch::Sender::new(Applied { registry, meta: snapshot.unwrap_or_default().meta });
        Ok(Self { network, verifier, snapshots, applied })
    }

    /// Applies one entry. An error means that this replica's state differs from the leader's.
    pub fn apply_entry(&self, Entry { log_id, payload }: Entry) -> io::Result<Result<Outcome, Rejection>> {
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
                let request = self.verifier.verify_blocking(&request);
                self.modify_state(log_id, |applied| applied.registry.apply_request(&*request?))
            }
            Command::Cut(order) => self.apply_cut(log_id, |registry| registry.apply_unattested_cut(order))?,
            Command::AttestedCut(cut) => self.apply_cut(log_id, |registry| registry.apply_attested_cut(&cut))?,
            Command::Handover(handover) => {
                self.modify_state(log_id, |applied| applied.registry.apply_handover(handover).map(|()| Outcome::Done))
            }
            Command::DropRelay { relay_id } => self.modify_state(log_id, |applied| {
                applied.registry.apply_unattested_drop(RelayId(relay_id)).map(|()| Outcome::Done)
            }),
        })
    }

    /// Runs `cut`, which hashes the tree, on a copy of the state.
    fn apply_cut(
        &self,
        log_id: LogId,
        cut: impl FnOnce(&mut Registry) -> io::Result<()>,
    ) -> io::Result<Result<Outcome, Rejection>> {
        let mut registry = self.applied.borrow().registry.clone();
        cut(&mut registry)?;
        Ok(self.modify_state(log_id, |applied| {
            std::mem::swap(&mut applied.registry, &mut registry);
            Ok(Outcome::Done)
        }))
    }

    /// Skips an entry that is applied already: after a restart of Raft, the old worker may still finish its batch.
    fn modify_state(
        &self,
        log_id: LogId,
        modify: impl FnOnce(&mut Applied) -> Result<Outcome, Rejection>,
    ) -> Result<Outcome, Rejection> {
        let mut result = Ok(Outcome::Done);
        self.applied.send_if_modified(|applied| {
            let is_new = applied.meta.last_log_id < Some(log_id);
            if is_new {
                result = modify(applied);
                applied.meta.last_log_id = Some(log_id);
            }
            is_new
        });
        result
    }

    fn get_snapshot(&self) -> Option<Snapshot> {
        self.snapshots.get_current().map(|descriptor| Snapshot { meta: descriptor.meta.clone(), snapshot: descriptor })
    }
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
        let this = self.clone();
        let installed = descriptor.clone();
        run_blocking(move || {
            let registry = this.snapshots.load_registry(this.network.clone(), &installed)?;
            this.applied.send_replace(Applied { registry, meta: installed.meta });
            io::Result::Ok(())
        })
        .await?;
        self.snapshots.promote_snapshot(descriptor).await;
        Ok(())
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
