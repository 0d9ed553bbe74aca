//! A relay's view of the registry: the checkpoint chain, what follows from it, and the ways to reach the replicas.

mod blocklist;
mod broadcast;
mod bucket_cache;
mod calls;
mod chain_state;
mod conflicts;
mod damage;
mod evidence_pool;
mod follower;
mod gateway;
mod history;
mod kept_buckets;
mod leaf_log;
mod paging;
mod past_deltas;
mod peer_budget;
mod probe;
mod request_queue;
mod restore;
mod scan;
mod stored_buckets;
#[cfg(test)]
mod tests;
mod tree_service;

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::{chain_message::Body, peer_frame, registry_message};
use selkie_protocol::{
    Directory, Epoch, Evidence, Rejection, RejectionCode, RelayId, RequestKind, Roster, Timestamp, wire,
};
use selkie_rln::{MerkleRoot, Nullifier};
use selkie_storage::{Storage, StorageError};

use self::blocklist::{Blocklist, HashedBatch, OffenderId};
use self::bucket_cache::BucketCache;
use self::chain_state::ChainState;
use self::conflicts::Conflicts;
use self::evidence_pool::EvidencePool;
use self::follower::Follower;
use self::gateway::Gateway;
use self::peer_budget::PeerBudgets;
pub(crate) use self::probe::Probe;
pub use self::restore::{install_restore, restore_registry};
pub use self::scan::list_stored_checkpoints;
use self::stored_buckets::{BucketLeaves, StoredBuckets};
use self::tree_service::TreeService;
use crate::Lane;
use crate::common::context::Context;
use crate::common::log_writer::BackupRecords;
use crate::common::stream::SealedRequest;
use crate::common::timers::Timer;

/// A relay that has caught up may trail its peers by this many checkpoints, which are normally on their way to it.
/// Slashings make up to five in a second.
const MAX_LAG_HEIGHT: u64 = 5;
/// A relay compares its height with at least this many peers before it first votes.
const MIN_COMPARED_PEER_COUNT: usize = 2;

pub(crate) enum Completion {
    ChainWrite { height: u64, is_written: bool },
    EvidenceWrite { is_written: bool },
    BucketWrite { is_written: bool },
    MarkerWrite,
    ChainBackupRead(Vec<BackupRecords<wire::ChainMessage>>),
    EvidenceBackupRead(Vec<BackupRecords<wire::EvidenceReport>>),
    BucketBackupRead(Vec<BackupRecords<wire::Bucket>>),
    Hashing(HashedBatch),
    BucketVerification { bucket_index: u32, bucket: Option<BucketLeaves> },
}

pub(crate) struct Chain {
    follower: Follower,
    blocklist: Blocklist,
    evidence: EvidencePool,
    trees: TreeService,
    gateway: Gateway,
    budgets: PeerBudgets,
    is_caught_up: bool,
    conflict_height: Option<u64>,
    blocked_admissions: Vec<Nullifier>,
}

impl Chain {
    pub fn load(context: &mut Context, storage: &Storage) -> Result<Self, StorageError> {
        let mut follower = Follower::load(&context.network, storage)?;
        context.own_entry = follower.get_directory().get_relay(context.id).cloned();
        let mut blocklist = Blocklist::new(context.network.id, context.id);
        for checkpoint in follower.take_slashings() {
            for secret in &checkpoint.slashed_secrets {
                blocklist.add_slashing(secret, checkpoint.time);
            }
        }
        Ok(Self {
            evidence: EvidencePool::load(context, storage, &mut blocklist)?,
            trees: TreeService::new(BucketCache::new(StoredBuckets::load(storage, follower.chain_state())?)),
            follower,
            blocklist,
            gateway: Gateway::new(&context.network),
            budgets: PeerBudgets::default(),
            is_caught_up: false,
            conflict_height: None,
            blocked_admissions: Vec::new(),
        })
    }

    /// The height of the newest checkpoint, or 0.
    pub fn get_height(&self) -> u64 {
        self.follower.get_height()
    }

    pub fn mark_first_start(&mut self) {
        self.follower.is_first_start = true;
    }

    /// The height of a signed checkpoint that this relay's chain cannot have, as of the last flush.
    pub fn get_conflict_height(&self) -> Option<u64> {
        self.conflict_height
    }

    /// See [`Follower::may_lack_head`].
    pub fn may_lack_head(&self) -> bool {
        self.follower.may_lack_head()
    }

    /// The relay that has shown a checkpoint which blocks the restore at the head, if the directory has it.
    pub fn get_blocking_relay_id(&self) -> Option<RelayId> {
        self.follower.conflicts.blocker?.relay_id
    }

    /// The time of the newest checkpoint, or 0.
    pub fn get_head_time(&self) -> Timestamp {
        self.follower.chain_state().map(|chain_state| chain_state.checkpoint().time).unwrap_or_default()
    }

    /// The marks of the newest checkpoint.
    pub fn list_marked_relays(&self) -> &[RelayId] {
        self.follower.chain_state().map_or(&[], |chain_state| &chain_state.checkpoint().marked_relay_ids)
    }

    /// The newest directory, or that of the network file.
    pub fn get_directory(&self) -> &Arc<Directory> {
        self.follower.get_directory()
    }

    /// The newest checkpoint, which names [`Chain::get_directory`].
    pub fn get_signed_head(&self) -> Option<&wire::SignedCheckpoint> {
        self.follower.chain_state().map(ChainState::signed_checkpoint)
    }

    /// The roster of `epoch`, if a checkpoint has fixed it.
    pub fn get_roster(&self, epoch: Epoch) -> Result<&Arc<Roster>, Rejection> {
        let chain_state = self.get_chain_state()?;
        chain_state.directory().get_leased_roster(chain_state.checkpoint(), epoch)
    }

    /// The first epoch whose roster no checkpoint has fixed, or whose protocol version this program lacks.
    pub fn get_lease_end_epoch(&self) -> Epoch {
        let end_epoch =
            self.follower.chain_state().map_or(Epoch(0), |chain_state| chain_state.checkpoint().lease_end_epoch);
        self.get_directory().versions().find_unsupported().map_or(end_epoch, |error| error.first_epoch.min(end_epoch))
    }

    /// Returns the first epoch within `retention` of `now`. Nothing expires after the lease, which bounds the harm of a wrong clock.
    pub fn get_first_retained_epoch(&self, now: Timestamp, retention: Duration) -> Epoch {
        (now.min(self.get_lease_end_epoch().start_time()) - retention).epoch()
    }

    /// Whether the root window and the blocklist are as current as the reachable peers'.
    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }

    /// Whether the write of a checkpoint hangs or has failed, which shows a bad disk while no message is stored.
    pub fn is_disk_failing(&self) -> bool {
        self.follower.is_disk_failing()
    }

    /// Accepts the root of `epoch` and every later one.
    pub fn check_root(&self, epoch: Epoch, root: &MerkleRoot) -> Result<(), Rejection> {
        self.get_chain_state()?.history.check_root(epoch, root)
    }

    /// Returns the delta from the directory with `base_hash` to the newest, if this relay has held that directory.
    pub fn build_directory_delta(&self, base_hash: &[u8]) -> Option<wire::DirectoryDelta> {
        self.follower.directory_history.build_delta(base_hash)
    }

    /// Accepts every root of the last 24 hours.
    pub fn check_admission_root(&self, now: Timestamp, root: &MerkleRoot) -> Result<(), Rejection> {
        self.get_chain_state()?.history.check_admission_root(now, root)
    }

    /// Whether `nullifier` is an offender's in `epoch`, which must be open.
    pub fn is_blocked(&self, epoch: Epoch, nullifier: &Nullifier) -> bool {
        self.blocklist.contains_message_nullifier(epoch, nullifier)
    }

    /// Whether `nullifier` admits an offender to this relay in the previous, the current or the next hour.
    pub fn is_admission_blocked(&self, nullifier: &Nullifier) -> bool {
        self.blocklist.contains_admission_nullifier(nullifier)
    }

    /// Takes the admission nullifiers that have been blocked since the last call, those of past hours included.
    pub fn take_blocked_admissions(&mut self) -> Vec<Nullifier> {
        std::mem::take(&mut self.blocked_admissions)
    }

    /// The validator has checked that the secret reproduces the nullifier of the two shares.
    pub fn report_evidence(&mut self, context: &mut Context, evidence: Evidence) {
        self.evidence.report_evidence(context, &mut self.blocklist, &evidence);
        context.trigger_timer(Timer::Chain);
    }

    pub fn handle_link_up(&mut self, context: &mut Context, peer: RelayId) {
        self.follower.handle_link_up(context, peer);
    }

    pub fn handle_link_down(&mut self, peer: RelayId) {
        self.evidence.handle_link_down(peer);
    }

    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {
        match (request.kind, self.get_chain_state()) {
            (RequestKind::Registry, _) => self.gateway.handle_request(context, request),
            (_, Ok(_)) => self.trees.handle_request(context, request),
            (_, Err(rejection)) => request.refuse(context, rejection),
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, peer: RelayId, message: wire::ChainMessage) {
        self.update_chain(context, |chain, context| {
            if let Some(Err(error)) = message.body.map(|body| chain.dispatch_message(context, peer, body)) {
                tracing::debug!(%peer, %error, "refused chain message");
            }
        });
    }

    /// Runs `update`, and then acts on the restore and the slashings that it has added to the chain.
    fn update_chain(&mut self, context: &mut Context, update: impl FnOnce(&mut Self, &mut Context)) {
        context.trigger_timer(Timer::Chain);
        let restore_time = self.get_directory().replicas().revocation_time();
        update(self, context);
        context.own_entry = self.get_directory().get_relay(context.id).cloned();
        if restore_time != self.get_directory().replicas().revocation_time() {
            self.trees.cache.clear_buckets();
            self.follower.conflicts = Conflicts::default();
            self.follower.announce_restore(context);
        }
        for checkpoint in self.follower.take_slashings() {
            for secret in &checkpoint.slashed_secrets {
                self.blocklist.add_slashing(secret, checkpoint.time);
                self.evidence.remove_report(OffenderId::derive(secret));
            }
        }
    }

    fn dispatch_message(&mut self, context: &mut Context, peer: RelayId, body: Body) -> Result<(), Rejection> {
        if peer != context.id && !self.budgets.admit_message(peer, &body, context.uptime) {
            return Err(Rejection::new(RejectionCode::Overloaded, "the peer is over its budget of chain messages"));
        }
        match body {
            Body::Update(update) => self.follower.handle_update(context, peer, update),
            Body::Snapshot(snapshot) => {
                self.follower.handle_page(context, peer, wire::ChainPage { snapshot: Some(snapshot), updates: vec![] });
            }
            Body::Head(head) => self.follower.handle_head(context, Some(peer), head),
            Body::AnnouncedHeight(height) => self.follower.handle_announcement(context, peer, height),
            Body::Page(page) => self.follower.handle_page(context, peer, page),
            Body::History(history) => self.follower.handle_history(context, history),
            Body::GetUpdatesAfter(height) => self.follower.serve_updates(context, peer, height),
            Body::GetHistoryBefore(height) => self.follower.serve_history(context, peer, height),
            Body::Deltas(page) => self.follower.handle_deltas(context, page),
            Body::GetDeltasBefore(height) => self.follower.serve_deltas(context, peer, height),
            Body::Call(call) => self.trees.handle_call(context, self.follower.chain_state_mut(), peer, call),
            Body::Reply(reply) => {
                self.gateway.handle_reply(context, peer, &reply);
                self.evidence.handle_reply(context, peer, &reply);
                self.trees.cache.handle_reply(context, peer, &reply);
            }
            Body::Evidence(wire::EvidenceReports { reports }) => {
                self.evidence.handle_reports(context, self.follower.get_directory(), &mut self.blocklist, &reports)?;
            }
            Body::GetEvidence(request) => self.evidence.serve_pull(context, peer, &request)?,
            Body::PastDelta(_) | Body::HasOnlyRestore(_) | Body::DirectoryHistory(_) => {
                return Err(Rejection::malformed("the message is a record of a relay's file"));
            }
        }
        Ok(())
    }

    pub fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        match completion {
            Completion::ChainWrite { height, is_written } => self.follower.finish_write(context, height, is_written),
            Completion::EvidenceWrite { is_written } => self.evidence.finish_write(context, is_written),
            Completion::BucketWrite { is_written } => self.trees.cache.stored.writer.finish_write(context, is_written),
            Completion::MarkerWrite => {}
            Completion::ChainBackupRead(results) => {
                self.update_chain(context, |chain, context| chain.follower.finish_backup_read(context, results));
            }
            Completion::EvidenceBackupRead(results) => {
                self.evidence.finish_backup_read(context, &mut self.blocklist, results);
            }
            Completion::BucketBackupRead(results) => {
                self.trees.cache.stored.finish_backup_read(context, self.follower.chain_state(), results);
            }
            Completion::Hashing(batch) => self.blocked_admissions.extend(self.blocklist.finish_batch(batch)),
            Completion::BucketVerification { bucket_index, bucket } => {
                self.trees.cache.finish_verification(context, bucket_index, bucket);
            }
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let head_time = self.get_head_time();
        self.follower.handle_timeout(context);
        if context.is_clock_checked {
            self.blocklist.advance_time(context.now);
        }
        self.evidence.handle_timeout(context, self.follower.get_directory(), &mut self.blocklist, head_time);
        self.trees.cache.handle_timeout(context);
        self.gateway.handle_timeout(context);
    }

    pub fn flush(&mut self, context: &mut Context) {
        if let Some(batch) = self.blocklist.start_batch() {
            context.spawn(Lane::Chain, |_| Completion::Hashing(batch.compute_nullifiers()));
        }
        self.is_caught_up = self.compute_is_caught_up(context);
        self.conflict_height = self.follower.conflicts.find_height(context);
        self.follower.fetch_updates(context);
        self.follower.start_write(context);
        self.evidence.start_write(context);
        self.gateway.flush(context, self.follower.get_directory());
        if let Some(chain_state) = self.follower.chain_state_mut() {
            self.trees.flush(context, chain_state);
        }
    }

    /// Heights in heartbeats are unproven, so it takes over a third of the reachable peers to hold a relay back. Liars
    /// are at most one in a group of seven.
    fn compute_is_caught_up(&self, context: &Context) -> bool {
        let peer_count = context.peers.count_reachable();
        let is_behind = |height| context.peers.list_above(height).count() > (peer_count / 3).max(1);
        if self.is_caught_up {
            !is_behind(self.get_height() + MAX_LAG_HEIGHT)
        } else {
            self.get_height() > 0
                && context.is_clock_checked
                && peer_count >= MIN_COMPARED_PEER_COUNT
                && !is_behind(self.get_height())
                && !self.blocklist.has_slashing_backlog()
        }
    }

    fn get_chain_state(&self) -> Result<&ChainState, Rejection> {
        self.follower.chain_state().ok_or_else(refuse_without_checkpoint)
    }
}

fn refuse_without_checkpoint() -> Rejection {
    Rejection::new(RejectionCode::NotReady, "this relay has no checkpoint yet")
}

fn send_chain_message(context: &mut Context, peer: RelayId, body: Body) {
    context.send(peer, peer_frame::Body::Chain(wire::ChainMessage { body: Some(body) }));
}

fn send_registry_message(context: &mut Context, replica: RelayId, body: registry_message::Body) {
    context.send(replica, peer_frame::Body::Registry(wire::RegistryMessage { body: Some(body) }));
}
