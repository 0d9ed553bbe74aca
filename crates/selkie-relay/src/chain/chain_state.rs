//! The verified state of the chain: the head, the recent epoch roots, and what a peer needs to catch up.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::chain_message::Body;
use selkie_protocol::{
    Checkpoint, Directory, EPOCH_ROOT_AGE, Epoch, Network, Rejection, RejectionCode, decode_nodes, encode_nodes,
    hash_bytes, require_field, wire,
};
use selkie_rln::{BUCKET_COUNT, TreeNode, UpperTree};

use super::history::History;
use super::leaf_log::{LeafChange, LeafLog};
use super::paging::take_page;
use super::past_deltas::PastDeltas;

/// The roots of the previous, the current and the next epoch.
const MAX_EPOCH_ROOT_COUNT: usize = 3;

/// The chain's state at one checkpoint.
#[derive(Clone)]
pub struct Version {
    pub signed: wire::SignedCheckpoint,
    pub checkpoint: Arc<Checkpoint>,
    pub directory: Arc<Directory>,
    /// The encoded checkpoint after this one; empty for the head.
    pub successor: Bytes,
    pub tree: UpperTree,
}

impl Version {
    pub fn to_snapshot(&self) -> wire::ChainSnapshot {
        wire::ChainSnapshot {
            checkpoint: Some(self.signed.clone()),
            directory: self.directory.encoded().clone(),
            bucket_roots: encode_nodes(&self.tree.get_bucket_roots()),
        }
    }
}

pub struct ChainState {
    /// Its tree lacks `unhashed_bucket_roots`.
    head: Version,
    /// Hashed on demand, so that replaying an epoch's updates costs one pass over the tree.
    unhashed_bucket_roots: Vec<(u32, TreeNode)>,
    /// Oldest first. Each is the last checkpoint that precedes some epoch.
    epoch_roots: VecDeque<Version>,
    /// Where `updates` start: the oldest epoch root, or the snapshot.
    base: Version,
    updates: VecDeque<wire::ChainUpdate>,
    past_deltas: PastDeltas,
    pub history: History,
    pub leaf_log: LeafLog,
}

impl ChainState {
    /// Verifies `snapshot` and starts at it.
    pub fn from_snapshot(network: &Network, snapshot: &wire::ChainSnapshot) -> Result<Self, Rejection> {
        let snapshot = copy_message(snapshot)?;
        let signed = require_field("checkpoint", snapshot.checkpoint)?;
        let directory = Arc::new(Directory::decode(network, snapshot.directory)?);
        directory.replicas().check_under_roots(network.keys.roots())?;
        let checkpoint = Arc::new(directory.verify_head(&signed)?);
        let tree = UpperTree::from_bucket_roots(&decode_nodes("bucket_roots", &snapshot.bucket_roots)?)
            .ok()
            .filter(|tree| tree.get_root() == checkpoint.root)
            .ok_or_else(|| refuse_mismatch("bucket_roots", &checkpoint))?;
        Ok(Self::start_at(network, Version { signed, checkpoint, directory, successor: Bytes::new(), tree }))
    }

    /// Verifies the update at height 1 and starts at it.
    pub fn from_first_update(network: &Network, update: &wire::ChainUpdate) -> Result<Self, Rejection> {
        let verified = VerifiedUpdate::new(network, &network.genesis, &network.id.0, update)?;
        let mut chain_state = Self::start_at(network, verified.to_version(UpperTree::new()));
        chain_state.unhashed_bucket_roots = verified.bucket_roots;
        chain_state.base = chain_state.get_hashed_head().clone();
        Ok(chain_state)
    }

    fn start_at(network: &Network, head: Version) -> Self {
        Self {
            history: History::new(&head.checkpoint, &head.signed.checkpoint, network.parameters().unbonding()),
            past_deltas: PastDeltas::new(head.checkpoint.height),
            leaf_log: LeafLog::new(head.checkpoint.height),
            base: head.clone(),
            head,
            unhashed_bucket_roots: Vec::new(),
            epoch_roots: VecDeque::new(),
            updates: VecDeque::new(),
        }
    }

    /// Verifies the update that follows the head and applies it. On error nothing changes.
    pub fn apply_update(&mut self, network: &Network, update: &wire::ChainUpdate) -> Result<(), Rejection> {
        let verified = VerifiedUpdate::new(network, &self.head.directory, &self.head.checkpoint.hash, update)?;
        let epoch = (self.head.checkpoint.time + EPOCH_ROOT_AGE).epoch();
        let is_epoch_root =
            |epoch| self.head.checkpoint.precedes_epoch(epoch) && !verified.checkpoint.precedes_epoch(epoch);
        if [epoch, epoch.next()].into_iter().any(is_epoch_root) {
            self.retain_epoch_root(verified.signed.checkpoint.clone());
        }
        self.head = verified.to_version(self.head.tree.clone());
        self.history.append_checkpoint(&verified.checkpoint, &verified.signed.checkpoint);
        for change in verified.leaves {
            self.leaf_log.record_change(change);
        }
        if verified.are_leaves_omitted {
            for &(bucket_index, _) in &verified.bucket_roots {
                self.leaf_log.record_omission(bucket_index, verified.checkpoint.height);
            }
        }
        self.unhashed_bucket_roots.extend(verified.bucket_roots);
        self.updates.push_back(verified.update);
        Ok(())
    }

    fn retain_epoch_root(&mut self, successor: Bytes) {
        let version = Version { successor, ..self.get_hashed_head().clone() };
        self.epoch_roots.push_back(version);
        if self.epoch_roots.len() > MAX_EPOCH_ROOT_COUNT {
            self.epoch_roots.pop_front();
            let base = self.epoch_roots[0].clone();
            let retained = self.updates.split_off((base.checkpoint.height - self.base.checkpoint.height) as usize);
            for (height, update) in (self.base.checkpoint.height + 1..).zip(mem::replace(&mut self.updates, retained)) {
                self.past_deltas.append_delta(height, &update.delta);
            }
            self.base = base;
        }
    }

    /// Adds the prefix of `deltas` that continues the held deltas backward, and returns its length.
    pub fn prepend_deltas(&mut self, deltas: &[Bytes]) -> usize {
        self.past_deltas.prepend_deltas(&self.history, deltas)
    }

    /// Returns the height below which the history lacks deltas that there is room for.
    pub fn find_delta_gap_height(&mut self) -> Option<u64> {
        self.past_deltas.find_gap_height(&self.history)
    }

    /// The encoded deltas below `height` that are held and not empty, newest first.
    pub fn list_deltas_before(&self, height: u64) -> impl Iterator<Item = &Bytes> {
        let update_count = height.saturating_sub(self.base.checkpoint.height + 1).try_into().unwrap_or(usize::MAX);
        let recent = self.updates.iter().take(update_count).rev().map(|update| &update.delta);
        recent.filter(|delta| !delta.is_empty()).chain(self.past_deltas.list_before(height))
    }

    /// The newest checkpoint.
    pub fn checkpoint(&self) -> &Arc<Checkpoint> {
        &self.head.checkpoint
    }

    /// The newest checkpoint with its signatures.
    pub fn signed_checkpoint(&self) -> &wire::SignedCheckpoint {
        &self.head.signed
    }

    /// The newest directory.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.head.directory
    }

    pub fn get_hashed_head(&mut self) -> &Version {
        let bucket_roots = mem::take(&mut self.unhashed_bucket_roots);
        self.head.tree.apply_changes(&bucket_roots).expect("VerifiedUpdate has checked the bucket indices");
        &self.head
    }

    /// The version with the root of `epoch`, as far as this chain reaches, or the head.
    pub fn get_version(&mut self, epoch: Option<Epoch>) -> Result<&Version, Rejection> {
        let Some(epoch) = epoch.filter(|&epoch| !self.head.checkpoint.precedes_epoch(epoch)) else {
            return Ok(self.get_hashed_head());
        };
        let version = self.epoch_roots.iter().rfind(|version| version.checkpoint.precedes_epoch(epoch));
        version.ok_or_else(|| Rejection::new(RejectionCode::NotReady, "the root of the requested epoch is not held"))
    }

    /// What a relay at `height` lacks: a snapshot if it is below the retained updates, then the updates.
    pub fn export_after(&self, height: u64) -> (Option<wire::ChainSnapshot>, impl Iterator<Item = &wire::ChainUpdate>) {
        let base_height = self.base.checkpoint.height;
        let snapshot = (height < base_height).then(|| self.base.to_snapshot());
        (snapshot, self.updates.iter().skip(height.saturating_sub(base_height).try_into().unwrap_or(usize::MAX)))
    }

    /// Returns whether this chain stays in place of the one whose head is `restored`, which names `directory`.
    pub fn blocks_restore(&self, restored: &Checkpoint, directory: &Directory) -> bool {
        self.directory().replicas().revocation_time() < directory.replicas().revocation_time()
            && restored.is_blocked_by(self.checkpoint())
    }

    /// Returns the head if the oldest retained state does not replace every revoked chain: it precedes the last restore,
    /// or is a conditional one.
    pub fn export_restored_head(&mut self) -> Option<wire::ChainSnapshot> {
        let [base_time, head_time] =
            [&self.base, &self.head].map(|version| version.directory.replicas().revocation_time());
        let is_conditional = self.base.checkpoint.restore_kind == wire::RestoreKind::Conditional;
        (base_time < head_time || is_conditional).then(|| self.get_hashed_head().to_snapshot())
    }

    /// The records that rebuild this chain state: its oldest state, what precedes that, and the updates after it.
    pub fn export_records(&self) -> Vec<wire::ChainMessage> {
        let (snapshot, updates) = self.export_after(0);
        let mut checkpoints = self.history.list_before(self.base.checkpoint.height).cloned().peekable();
        let pages = std::iter::from_fn(|| Some(take_page(&mut checkpoints, 0)).filter(|page| !page.is_empty()));
        let mut deltas = self.past_deltas.list_before(u64::MAX).cloned().peekable();
        let delta_pages = std::iter::from_fn(|| Some(take_page(&mut deltas, 0)).filter(|page| !page.is_empty()));
        let bodies = (snapshot.map(Body::Snapshot).into_iter())
            .chain(pages.map(|checkpoints| Body::History(wire::ChainHistory { checkpoints })))
            .chain(delta_pages.map(|deltas| Body::Deltas(wire::ChainDeltas { deltas })))
            .chain(updates.cloned().map(Body::Update));
        bodies.map(|body| wire::ChainMessage { body: Some(body) }).collect()
    }
}

/// An update whose signatures, link, directory and delta have been checked.
struct VerifiedUpdate {
    update: wire::ChainUpdate,
    signed: wire::SignedCheckpoint,
    checkpoint: Arc<Checkpoint>,
    directory: Arc<Directory>,
    leaves: Vec<LeafChange>,
    bucket_roots: Vec<(u32, TreeNode)>,
    are_leaves_omitted: bool,
}

impl VerifiedUpdate {
    fn new(
        network: &Network,
        previous_directory: &Arc<Directory>,
        previous_hash: &[u8; 32],
        update: &wire::ChainUpdate,
    ) -> Result<Self, Rejection> {
        let update = copy_message(update)?;
        let signed = require_field("checkpoint", update.checkpoint.clone())?;
        let directory = if update.directory.is_empty() {
            previous_directory.clone()
        } else {
            Arc::new(Directory::decode(network, update.directory.clone())?)
        };
        directory.replicas().check_continues(previous_directory.replicas())?;
        directory.replicas().check_under_roots(network.keys.roots())?;
        let checkpoint = Arc::new(directory.verify_head(&signed)?);
        if checkpoint.previous_hash != *previous_hash {
            return Err(refuse_mismatch("the head", &checkpoint));
        }
        if checkpoint.delta_hash != hash_bytes(&update.delta) {
            return Err(refuse_mismatch("delta", &checkpoint));
        }
        let delta = wire::TreeDelta::decode(update.delta.clone())?;
        let decode_leaf = |change: &wire::NodeChange| {
            let (previous, value) = (TreeNode::from_bytes(&change.previous)?, TreeNode::from_bytes(&change.value)?);
            Ok(LeafChange { height: checkpoint.height, leaf_index: change.index, previous, value })
        };
        let decode_bucket_root = |change: &wire::NodeChange| match change.index {
            ..BUCKET_COUNT => Ok((change.index, TreeNode::from_bytes(&change.value)?)),
            index => Err(Rejection::malformed(format!("bucket index {index} is not below {BUCKET_COUNT}"))),
        };
        Ok(Self {
            leaves: delta.leaves.iter().map(decode_leaf).collect::<Result<_, Rejection>>()?,
            bucket_roots: delta.bucket_roots.iter().map(decode_bucket_root).collect::<Result<_, _>>()?,
            are_leaves_omitted: delta.leaves_omitted,
            update,
            signed,
            checkpoint,
            directory,
        })
    }

    fn to_version(&self, tree: UpperTree) -> Version {
        let (signed, checkpoint, directory) = (self.signed.clone(), self.checkpoint.clone(), self.directory.clone());
        Version { signed, checkpoint, directory, successor: Bytes::new(), tree }
    }
}

fn refuse_mismatch(name: &str, checkpoint: &Checkpoint) -> Rejection {
    let detail = format!("{name} does not match the checkpoint at height {}", checkpoint.height);
    Rejection::new(RejectionCode::BadCertificate, detail)
}

/// Copies `message` into a buffer of its own, so that retaining it does not retain a link's receive buffer.
fn copy_message<M: Message + Default>(message: &M) -> Result<M, Rejection> {
    Ok(M::decode(Bytes::from(message.encode_to_vec()))?)
}
