//! A model of the registry: one state, which a replica reaches while it is connected to a majority of the replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{chain_message, peer_frame, registry_message, registry_request, registry_response};
use selkie_protocol::{
    Directory, Epoch, Evidence, Hash, Rejection, RejectionCode, Roster, Timestamp, encode_nodes, hash_bytes, wire,
};
use selkie_relay::Event;
use selkie_relay::harness::Harness;
use selkie_rln::{BUCKET_LEAF_COUNT, IdentitySecret, MerkleRoot, MerkleTree, TreeNode};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
/// Long enough to outlast most faults, and short enough for a roster change to take effect within a run.
pub const LEASE_EPOCHS: u64 = 2;

pub struct Registry {
    pub lease_epochs: u64,
    leaves: Vec<TreeNode>,
    /// The tree of the newest checkpoint.
    tree: MerkleTree,
    /// The first root, which contains every member.
    pub first_root: MerkleRoot,
    /// The members that evidence has removed, by leaf index.
    pub slashed: BTreeSet<usize>,
    unpublished_slashings: Vec<IdentitySecret>,
    /// The new leaves of the next checkpoint, by index.
    pub leaf_changes: BTreeMap<u32, TreeNode>,
    /// The marks of the next checkpoint.
    pub marked_relay_ids: Vec<u32>,
    directory: wire::Directory,
    published_directory: Arc<Directory>,
    pub updates: Vec<wire::ChainUpdate>,
    head: wire::Checkpoint,
    head_hash: Hash,
}

fn to_bytes(node: TreeNode) -> Bytes {
    Bytes::copy_from_slice(node.as_bytes())
}

impl Registry {
    /// The members have the first leaves, from the first checkpoint on.
    pub fn new(test: &TestNetwork, members: &[IdentitySecret]) -> Self {
        let leaves: Vec<TreeNode> = members.iter().map(|secret| secret.compute_commitment().into()).collect();
        let tree = MerkleTree::from_leaves(&leaves).expect("the members fit into the tree");
        Self {
            lease_epochs: LEASE_EPOCHS,
            leaves,
            first_root: tree.get_root(),
            tree,
            slashed: BTreeSet::new(),
            unpublished_slashings: Vec::new(),
            leaf_changes: BTreeMap::new(),
            marked_relay_ids: Vec::new(),
            directory: prost::Message::decode(test.directory.encoded().clone()).expect("the directory is valid"),
            published_directory: test.directory.clone(),
            updates: Vec::new(),
            head: wire::Checkpoint::default(),
            head_hash: test.network.id.0,
        }
    }

    /// The first epoch in which a roster change can take effect.
    pub fn get_lease_end(&self) -> Epoch {
        Epoch(self.head.lease_end_epoch)
    }

    /// The roster of `epoch` under the newest checkpoint.
    pub fn get_roster(&self, epoch: Epoch) -> Option<Arc<Roster>> {
        self.published_directory.get_roster(epoch).cloned()
    }

    pub fn is_published(&self) -> bool {
        self.unpublished_slashings.is_empty()
    }

    pub fn admit_relay(&mut self, entry: wire::RelayEntry) {
        self.directory.relays.push(wire::RelayEntry { first_epoch: self.head.lease_end_epoch, ..entry });
    }

    pub fn remove_relay(&mut self, public_key: &[u8]) {
        let entries = self.directory.relays.iter_mut().filter(|entry| entry.public_key == public_key);
        for entry in entries {
            entry.end_epoch = Some(self.head.lease_end_epoch);
        }
    }

    /// Makes a checkpoint if one is due.
    pub fn make_checkpoint(&mut self, test: &TestNetwork, now: Timestamp) -> Option<wire::ChainUpdate> {
        let mut directory = Bytes::from(self.directory.encode_to_vec());
        if directory != self.published_directory.encoded() && self.published_directory.has_seat_table() {
            let edited = Directory::decode(&test.network, directory).expect("the directory is valid");
            directory =
                edited.plan_seats(self.get_lease_end().max(Epoch(test.network.file.first_epoch))).encoded().clone();
            self.directory = prost::Message::decode(directory.clone()).expect("the directory is valid");
        }
        let is_directory_new = self.head.directory_hash[..] != hash_bytes(&directory);
        let lease_end_epoch = now.epoch().0 + self.lease_epochs + 1;
        let has_changes = is_directory_new
            || self.marked_relay_ids != self.head.marked_relay_ids
            || !self.leaf_changes.is_empty()
            || lease_end_epoch > self.head.lease_end_epoch;
        if !has_changes || now < Timestamp(self.head.time_ms) + CHECKPOINT_INTERVAL {
            return None;
        }
        let slashings = std::mem::take(&mut self.unpublished_slashings);
        let delta = Bytes::from(self.apply_leaf_changes().encode_to_vec());
        self.head = wire::Checkpoint {
            height: self.head.height + 1,
            time_ms: now.0,
            previous_hash: self.head_hash.to_vec().into(),
            root: self.tree.get_root().as_bytes().to_vec().into(),
            directory_hash: hash_bytes(&directory).to_vec().into(),
            lease_end_epoch,
            delta_hash: hash_bytes(&delta).to_vec().into(),
            slashed_secrets: slashings.iter().map(|secret| secret.expose_bytes().to_vec().into()).collect(),
            marked_relay_ids: self.marked_relay_ids.clone(),
            ..wire::Checkpoint::default()
        };
        self.published_directory =
            Arc::new(Directory::decode(&test.network, directory.clone()).expect("the directory is valid"));
        let signed = test.sign_checkpoint(&self.head);
        self.head_hash = hash_bytes(&signed.checkpoint);
        let directory = if is_directory_new { directory } else { Bytes::new() };
        self.updates.push(wire::ChainUpdate { checkpoint: Some(signed), delta, directory, directory_delta: None });
        self.updates.last().cloned()
    }

    fn apply_leaf_changes(&mut self) -> wire::TreeDelta {
        let (changes, is_bulk_load) = (Vec::from_iter(std::mem::take(&mut self.leaf_changes)), self.updates.is_empty());
        let describe_leaf = |&(index, value): &(u32, TreeNode)| {
            let previous = to_bytes(self.tree.get_leaf(index).expect("the leaf is in the tree"));
            wire::NodeChange { index, value: to_bytes(value), previous }
        };
        let leaves = changes.iter().map(describe_leaf).collect();
        self.tree.apply_changes(&changes).expect("the leaves are in the tree");
        let loaded_indices = (0..self.leaves.len() as u32).filter(|_| is_bulk_load);
        let leaf_indices = changes.iter().map(|&(index, _)| index).chain(loaded_indices);
        let describe_bucket = |index| {
            wire::NodeChange::new(
                index,
                self.tree.get_bucket_root(index).expect("the bucket is in the tree").as_bytes(),
            )
        };
        let bucket_indices = BTreeSet::from_iter(leaf_indices.map(|index| index / BUCKET_LEAF_COUNT));
        let bucket_roots = bucket_indices.into_iter().map(describe_bucket).collect();
        wire::TreeDelta { leaves, bucket_roots, leaves_omitted: is_bulk_load, registrations: Vec::new() }
    }

    /// The frame in which a replica sends `body`.
    pub fn wrap_message(body: chain_message::Body) -> wire::PeerFrame {
        wire::PeerFrame { body: Some(peer_frame::Body::Chain(wire::ChainMessage { body: Some(body) })) }
    }

    /// Answers `event` if it is a frame for the replica of `relay`, and otherwise returns it.
    pub fn serve_event<T>(&mut self, harness: &mut Harness<T>, relay: usize, event: Event) -> Option<Event> {
        let Event::Frame(caller, wire::PeerFrame { body: Some(peer_frame::Body::Registry(message)) }) = event else {
            return Some(event);
        };
        for body in self.handle_message(message, true) {
            harness.send_frame(relay, harness.find_relay(caller)?, Self::wrap_message(body));
        }
        None
    }

    /// A replica's answers to `message`. Without `has_majority` it answers no call.
    pub fn handle_message(&mut self, message: wire::RegistryMessage, has_majority: bool) -> Vec<chain_message::Body> {
        match message.body.filter(|_| has_majority) {
            Some(registry_message::Body::GetUpdatesAfter(height)) => {
                self.updates.iter().skip(height as usize).cloned().map(chain_message::Body::Update).collect()
            }
            Some(registry_message::Body::Call(call)) => {
                let body = self
                    .answer_call(call.request)
                    .unwrap_or_else(|rejection| registry_response::Body::Refusal(rejection.into()));
                let response = Some(wire::RegistryResponse { body: Some(body) });
                vec![chain_message::Body::Reply(wire::RegistryReply { call_id: call.call_id, response })]
            }
            _ => Vec::new(),
        }
    }

    fn answer_call(&mut self, request: Option<wire::RegistryRequest>) -> Result<registry_response::Body, Rejection> {
        match request.and_then(|request| request.body) {
            Some(registry_request::Body::GetBucket(wire::GetBucket { bucket_index })) => {
                let bucket =
                    self.tree.get_bucket(bucket_index).map_err(|error| Rejection::malformed(error.to_string()))?;
                let (height, leaves) = (self.head.height, encode_nodes(&bucket.get_leaves()));
                Ok(registry_response::Body::Bucket(wire::Bucket { bucket_index, height, leaves }))
            }
            Some(registry_request::Body::Slash(evidence)) => {
                let secret = Evidence::from_wire(&evidence)?.secret().clone();
                let leaf = TreeNode::from(secret.compute_commitment());
                let index = self.leaves.iter().position(|known| *known == leaf);
                let index =
                    index.ok_or_else(|| Rejection::new(RejectionCode::Conflict, "the commitment is unknown"))?;
                if self.slashed.insert(index) {
                    self.unpublished_slashings.push(secret);
                    self.leaf_changes.insert(index as u32, TreeNode::EMPTY_LEAF);
                }
                let status = wire::MemberStatus { state: wire::MemberState::Slashed.into(), ..Default::default() };
                Ok(registry_response::Body::MemberStatus(status))
            }
            _ => Err(Rejection::malformed("the model does not serve this request")),
        }
    }
}
