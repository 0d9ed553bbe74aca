//! A registry under full churn: the member's bucket changes with every checkpoint.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use selkie_client::Membership;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{MemberState, registry_response::Body as Response, reply};
use selkie_protocol::{
    Directory, EPOCH_ROOT_AGE, Epoch, Rejection, RejectionCode, StatusStatement, Timestamp, encode_nodes, hash_bytes,
    wire,
};
use selkie_rln::{BUCKET_LEAF_COUNT, MerkleRoot, MerkleTree, TreeNode};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
const LEASE_EPOCHS: u64 = 60;
const LEAF_COUNT: u32 = 64;

/// The member starts at leaf 0.
pub struct Chain {
    /// Whether a comparison of leaf prefixes misses one changed leaf.
    pub has_prefix_collision: bool,
    /// The next tree answer pretends that the chain ends at this time.
    pub false_end_time: Cell<Option<Timestamp>>,
    /// While set, the phone's side of a partition has no later checkpoint.
    pub cut_time: Option<Timestamp>,
    /// An idle registry cuts one checkpoint per epoch.
    pub is_idle: bool,
    pub restored_directory: Option<Arc<Directory>>,
    /// The member's leaf index, or the state that it has ended in.
    location: Result<u32, Membership>,
    checkpoints: Vec<(wire::Checkpoint, MerkleTree)>,
    tree: MerkleTree,
    next_time: Timestamp,
}

fn derive_leaf(seed: u32) -> TreeNode {
    let mut bytes = hash_bytes(&seed.to_le_bytes());
    bytes[31] = 1;
    TreeNode::from_bytes(&bytes).unwrap()
}

fn wrap_response(body: Response) -> reply::Body {
    reply::Body::Registry(wire::RegistryResponse { body: Some(body) })
}

impl Chain {
    pub fn new(member_leaf: TreeNode, start_time: Timestamp) -> Self {
        let leaves: Vec<_> = [member_leaf].into_iter().chain((1..LEAF_COUNT).map(derive_leaf)).collect();
        Self {
            has_prefix_collision: false,
            false_end_time: Cell::new(None),
            cut_time: None,
            is_idle: false,
            restored_directory: None,
            location: Ok(0),
            checkpoints: Vec::new(),
            tree: MerkleTree::from_leaves(&leaves).unwrap(),
            next_time: start_time,
        }
    }

    /// Adds the checkpoints that are due. Of a long gap it fills only the last two epochs.
    pub fn advance(&mut self, test: &TestNetwork, now: Timestamp) {
        self.next_time = self.next_time.max(now - Duration::from_secs(120));
        while self.next_time <= now {
            let height = self.checkpoints.len() as u32 + 1;
            self.tree.apply_changes(&[(1 + height % (LEAF_COUNT - 1), derive_leaf(LEAF_COUNT + height))]).unwrap();
            let previous_hash =
                self.checkpoints.last().map_or([0; 32], |(previous, _)| hash_bytes(&previous.encode_to_vec()));
            let directory = self.restored_directory.as_ref().unwrap_or(&test.directory);
            let checkpoint = wire::Checkpoint {
                height: height.into(),
                time_ms: self.next_time.0,
                previous_hash: previous_hash.to_vec().into(),
                root: self.tree.get_root().as_bytes().to_vec().into(),
                directory_hash: directory.hash().to_vec().into(),
                replica_set_version: directory.replicas().version(),
                lease_end_epoch: self.next_time.epoch().0 + LEASE_EPOCHS,
                delta_hash: vec![0; 32].into(),
                ..Default::default()
            };
            self.checkpoints.push((checkpoint, self.tree.clone()));
            self.next_time =
                if self.is_idle { self.next_time.epoch().end_time() } else { self.next_time + CHECKPOINT_INTERVAL };
        }
    }

    /// Replaces the whole chain with a restored one, which has other leaves at each height and the member at leaf 0.
    pub fn restore_registry(&mut self, test: &TestNetwork, now: Timestamp) {
        let (first, tree) = self.checkpoints.drain(..).next().unwrap();
        (self.tree, self.next_time, self.location) = (tree, Timestamp(first.time_ms), Ok(0));
        self.tree.apply_changes(&[(2 * LEAF_COUNT, derive_leaf(0))]).unwrap();
        self.restored_directory = Some(test.make_restored_directory(now));
        while self.next_time <= now {
            self.advance(test, self.next_time);
        }
    }

    /// Registers a further member that runs phones. `leaf_index` must be at least 64.
    pub fn add_member(&mut self, leaf_index: u32, leaf: TreeNode) {
        self.tree.apply_changes(&[(leaf_index, leaf)]).unwrap();
    }

    /// Registers a member in the phone's bucket, which a later restore loses.
    pub fn add_other_member(&mut self) {
        self.tree.apply_changes(&[(3 * LEAF_COUNT, derive_leaf(1))]).unwrap();
    }

    /// Gives every leaf of the phone's bucket but its own to a new member.
    pub fn fill_bucket(&mut self) {
        let changes = Vec::from_iter((1..BUCKET_LEAF_COUNT).map(|index| (index, derive_leaf(u32::MAX - index))));
        self.tree.apply_changes(&changes).unwrap();
    }

    pub fn remove_member(&mut self) {
        self.end_membership(Membership::Slashed);
    }

    pub fn end_membership(&mut self, membership: Membership) {
        self.tree.apply_changes(&[(self.location.unwrap(), TreeNode::EMPTY_LEAF)]).unwrap();
        self.location = Err(membership);
    }

    /// Answers the phone's `Locate`.
    pub fn locate_member(&self, test: &TestNetwork, request: wire::RegistryRequest) -> reply::Body {
        let Some(wire::registry_request::Body::Locate(locate)) = request.body else { panic!("expected a Locate") };
        let (state, refund_time_ms) = match self.location {
            Ok(leaf_index) => return wrap_response(Response::Location(wire::Location { leaf_index })),
            Err(Membership::Leaving) => (MemberState::Leaving, 0),
            Err(Membership::Removed { refund_time }) => (MemberState::Removed, refund_time.0),
            Err(Membership::Refunded) => (MemberState::Refunded, 0),
            Err(Membership::Slashed) => (MemberState::Slashed, 0),
            Err(_) => return reply::Body::Refusal(Rejection::new(RejectionCode::Conflict, "not registered").into()),
        };
        let owner_key = locate.owner_key[..].try_into().unwrap();
        let certificate = test.certify_status(StatusStatement { state, refund_time_ms }, owner_key, 3).into();
        wrap_response(Response::MemberStatus(wire::MemberStatus { state: state.into(), refund_time_ms, certificate }))
    }

    /// Gives the member a new leaf in the next checkpoint, as a repeated registration does. Returns it with that height.
    pub fn relocate_member(&mut self) -> (u32, usize) {
        let old_index = self.location.unwrap();
        let (leaf_index, leaf) = (LEAF_COUNT.max(old_index + 1), self.tree.get_leaf(old_index).unwrap());
        self.tree.apply_changes(&[(old_index, TreeNode::EMPTY_LEAF), (leaf_index, leaf)]).unwrap();
        self.location = Ok(leaf_index);
        (leaf_index, self.checkpoints.len() + 1)
    }

    pub fn sign_head(&self, test: &TestNetwork) -> wire::SignedCheckpoint {
        test.sign_checkpoint(&self.list_checkpoints(self.cut_time).last().unwrap().0)
    }

    pub fn get_epoch_root(&self, epoch: Epoch) -> MerkleRoot {
        self.checkpoints[self.find_epoch_index(epoch)].1.get_root()
    }

    /// Returns when `root` was published.
    pub fn get_root_time(&self, root: MerkleRoot) -> Timestamp {
        Timestamp(self.checkpoints.iter().rfind(|(_, tree)| tree.get_root() == root).unwrap().0.time_ms)
    }

    pub fn answer_request(&self, test: &TestNetwork, request: &wire::GetTree) -> wire::Tree {
        let index = request.epoch.map_or(self.checkpoints.len() - 1, |epoch| self.find_epoch_index(Epoch(epoch)));
        let shown = self.list_checkpoints(self.false_end_time.take().or(self.cut_time));
        let index = index.min(shown.len() - 1);
        let (checkpoint, tree) = &shown[index];
        let upper_path = tree.get_upper_path(request.bucket_index).unwrap().to_bytes();
        let mut answer = wire::Tree {
            checkpoint: Some(test.sign_checkpoint(checkpoint)),
            successor: shown.get(index + 1).map(|(next, _)| next.encode_to_vec()).unwrap_or_default().into(),
            is_whole_bucket: request.known_height == 0,
            ..Default::default()
        };
        if request.sibling_prefixes.is_empty() {
            answer.upper_path = upper_path.into();
        } else {
            answer.path_changes = Some(request.compute_path_changes(&upper_path).unwrap());
        }
        if answer.is_whole_bucket {
            answer.leaves = encode_nodes(&tree.get_leaves());
        } else if !request.leaf_prefixes.is_empty() {
            answer.changes = request.compute_leaf_changes(&encode_nodes(&tree.get_leaves())).unwrap();
            answer.changes.drain(..usize::from(self.has_prefix_collision));
        } else {
            let known_leaves = self.checkpoints[request.known_height as usize - 1].1.get_leaves();
            // The known version can be later, and longer.
            let mut leaves = tree.get_leaves();
            leaves.resize(leaves.len().max(known_leaves.len()), TreeNode::EMPTY_LEAF);
            let changed = (0..).zip(leaves).filter(|&(index, leaf)| known_leaves.get(index as usize) != Some(&leaf));
            answer.changes = changed.map(|(index, leaf)| wire::NodeChange::new(index, leaf.as_bytes())).collect();
        }
        answer
    }

    fn list_checkpoints(&self, end_time: Option<Timestamp>) -> &[(wire::Checkpoint, MerkleTree)] {
        let end_time = end_time.unwrap_or(self.next_time);
        &self.checkpoints[..self.checkpoints.partition_point(|(checkpoint, _)| checkpoint.time_ms <= end_time.0)]
    }

    fn find_epoch_index(&self, epoch: Epoch) -> usize {
        let latest_time = epoch.start_time() - EPOCH_ROOT_AGE;
        self.checkpoints.iter().rposition(|(checkpoint, _)| checkpoint.time_ms <= latest_time.0).unwrap()
    }
}
