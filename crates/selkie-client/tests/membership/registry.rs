//! A model of the registry that cuts a checkpoint for each change and in each epoch.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_client::Membership;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, MemberState, registry_request, registry_response};
use selkie_protocol::{Directory, Rejection, RejectionCode, StatusStatement, Timestamp, encode_nodes};
use selkie_rln::{MerkleTree, TreeNode};

const LEASE_EPOCHS: u64 = 60;
pub const UNBONDING_PERIOD: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Entry {
    Active { leaf_index: u32 },
    Withdrawn { refund_time: Timestamp },
}

#[derive(Clone)]
pub struct Registry {
    test: Arc<TestNetwork>,
    pub directory: Arc<Directory>,
    /// By commitment.
    pub members: BTreeMap<Bytes, Entry>,
    /// In the order of allocation.
    pub free_leaves: VecDeque<u32>,
    tree: MerkleTree,
    height: u64,
    /// The newest checkpoint with the whole tree, and its time.
    head: (wire::Tree, Timestamp),
}

impl Registry {
    pub fn new(test: Arc<TestNetwork>, now: Timestamp) -> Self {
        let (members, free_leaves, head) = (BTreeMap::new(), (0..512).collect(), Default::default());
        let tree = MerkleTree::from_leaves(&[]).unwrap();
        let directory = test.directory.clone();
        let mut registry = Self { test, directory, members, free_leaves, tree, height: 0, head };
        registry.cut_checkpoint(now, &[]);
        registry
    }

    pub fn get_head(&mut self, now: Timestamp) -> wire::Tree {
        if self.head.1.epoch() < now.epoch() {
            self.cut_checkpoint(now, &[]);
        }
        self.head.0.clone()
    }

    pub fn get_membership(&self, commitment: &[u8], now: Timestamp) -> Membership {
        match self.members.get(commitment) {
            None => Membership::Unlisted,
            Some(Entry::Active { .. }) => Membership::Active,
            Some(&Entry::Withdrawn { refund_time }) if now < refund_time => Membership::Removed { refund_time },
            Some(Entry::Withdrawn { .. }) => Membership::Refunded,
        }
    }

    /// Drops every member, as the restore of an old backup does.
    pub fn forget_members(&mut self, now: Timestamp) {
        self.members.clear();
        self.tree = MerkleTree::from_leaves(&[]).unwrap();
        self.cut_checkpoint(now, &[]);
    }

    /// Gives a member another leaf, as the takeovers in a stored log have done.
    pub fn relocate_member(&mut self, now: Timestamp, commitment: &Bytes) {
        let Entry::Active { leaf_index } = self.members[commitment] else { panic!("the member is not active") };
        self.assign_leaf(now, commitment);
        self.release_leaf(now, leaf_index);
    }

    /// Continues the chain of `backup`, and loses every later checkpoint.
    pub fn restore_backup(&mut self, backup: Self, now: Timestamp) {
        *self = Self { directory: self.test.make_restored_directory(now), ..backup };
        self.cut_checkpoint(now, &[]);
    }

    pub fn apply_request(
        &mut self,
        now: Timestamp,
        request: &registry_request::Body,
    ) -> Result<registry_response::Body, Rejection> {
        match request {
            registry_request::Body::Register(wire::Register { commitment, .. }) => {
                let leaf_index = match self.members.get(commitment) {
                    None => self.assign_leaf(now, commitment),
                    Some(&Entry::Active { leaf_index }) => leaf_index,
                    Some(_) => return Err(Rejection::new(RejectionCode::CommitmentUsed, "registered before")),
                };
                let wire::Tree { checkpoint, leaves, upper_path, .. } = self.get_head(now);
                let registered = wire::Registered { leaf_index, checkpoint, leaves, upper_path };
                Ok(registry_response::Body::Registered(registered))
            }
            registry_request::Body::Withdraw(wire::Withdraw { commitment, owner_key, .. }) => {
                if let Some(&Entry::Active { leaf_index }) = self.members.get(commitment) {
                    self.members.insert(commitment.clone(), Entry::Withdrawn { refund_time: now + UNBONDING_PERIOD });
                    self.release_leaf(now, leaf_index);
                }
                self.certify_status(now, commitment, owner_key)
            }
            registry_request::Body::Locate(wire::Locate { commitment, owner_key, .. }) => {
                let Some(&Entry::Active { leaf_index }) = self.members.get(commitment) else {
                    return self.certify_status(now, commitment, owner_key);
                };
                Ok(registry_response::Body::Location(wire::Location { leaf_index }))
            }
            _ => unreachable!("a phone sends no other request"),
        }
    }

    fn assign_leaf(&mut self, now: Timestamp, commitment: &Bytes) -> u32 {
        let leaf_index = self.free_leaves.pop_front().unwrap();
        self.members.insert(commitment.clone(), Entry::Active { leaf_index });
        self.cut_checkpoint(now, &[(leaf_index, TreeNode::from_bytes(commitment).unwrap())]);
        leaf_index
    }

    fn release_leaf(&mut self, now: Timestamp, leaf_index: u32) {
        self.free_leaves.push_back(leaf_index);
        self.cut_checkpoint(now, &[(leaf_index, TreeNode::EMPTY_LEAF)]);
    }

    fn certify_status(
        &self,
        now: Timestamp,
        commitment: &[u8],
        owner_key: &[u8],
    ) -> Result<registry_response::Body, Rejection> {
        let (state, refund_time_ms) = match self.get_membership(commitment, now) {
            Membership::Removed { refund_time } => (MemberState::Removed, refund_time.0),
            Membership::Refunded => (MemberState::Refunded, 0),
            _ => return Err(Rejection::new(RejectionCode::Conflict, "not registered")),
        };
        let statement = StatusStatement { state, refund_time_ms };
        let certificate = self.test.certify_status(statement, owner_key.try_into().unwrap(), 3);
        let handovers = wire::Directory::decode(self.directory.encoded().clone()).unwrap().handovers;
        let certificate = wire::MemberCertificate { handovers, ..Message::decode(&certificate[..]).unwrap() };
        Ok(registry_response::Body::MemberStatus(wire::MemberStatus {
            state: state.into(),
            refund_time_ms,
            certificate: certificate.encode_to_vec().into(),
        }))
    }

    fn cut_checkpoint(&mut self, now: Timestamp, changes: &[(u32, TreeNode)]) {
        self.tree.apply_changes(changes).unwrap();
        self.height += 1;
        let checkpoint = wire::Checkpoint {
            height: self.height,
            time_ms: now.0,
            previous_hash: vec![0; 32].into(),
            root: self.tree.get_root().as_bytes().to_vec().into(),
            directory_hash: self.directory.hash().to_vec().into(),
            replica_set_version: self.directory.replicas().version(),
            lease_end_epoch: now.epoch().0 + LEASE_EPOCHS,
            delta_hash: vec![0; 32].into(),
            ..Default::default()
        };
        let tree = wire::Tree {
            checkpoint: Some(self.test.sign_checkpoint(&checkpoint)),
            is_whole_bucket: true,
            leaves: encode_nodes(&self.tree.get_bucket(0).unwrap().get_leaves()),
            upper_path: self.tree.get_upper_path(0).unwrap().to_bytes().into(),
            ..Default::default()
        };
        self.head = (tree, now);
    }
}
