//! Stands in for the replicas: keeps the tree, signs checkpoints and answers calls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{registry_request, registry_response};
use selkie_protocol::{Evidence, Hash, Rejection, RejectionCode, Timestamp, encode_nodes, hash_bytes, wire};
use selkie_rln::{BUCKET_LEAF_COUNT, IdentitySecret, MerkleTree, TreeNode};

pub fn make_secret(number: u64) -> IdentitySecret {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    IdentitySecret::from_bytes(&bytes).unwrap()
}

fn to_bytes(node: TreeNode) -> Bytes {
    encode_nodes(&[node])
}

pub struct TestRegistry {
    network: Arc<TestNetwork>,
    /// The tree at each height, from 0.
    pub trees: Vec<MerkleTree>,
    pub updates: Vec<wire::ChainUpdate>,
    /// The encoded directory of the next checkpoint.
    pub directory: Bytes,
    head_hash: Hash,
    /// Member `number` has the secret `make_secret(number)` and the leaf index `number`.
    leaf_indices: BTreeMap<TreeNode, u32>,
    changes: BTreeMap<u32, TreeNode>,
    slashed_secrets: Vec<Bytes>,
}

impl TestRegistry {
    pub fn new(network: Arc<TestNetwork>) -> Self {
        Self {
            head_hash: network.network.id.0,
            directory: network.directory.encoded().clone(),
            network,
            trees: vec![MerkleTree::new()],
            updates: Vec::new(),
            leaf_indices: BTreeMap::new(),
            changes: BTreeMap::new(),
            slashed_secrets: Vec::new(),
        }
    }

    pub fn get_tree(&self) -> &MerkleTree {
        self.trees.last().unwrap()
    }

    pub fn add_member(&mut self, number: u32) {
        let leaf = make_secret(number.into()).compute_commitment().into();
        self.leaf_indices.insert(leaf, number);
        self.changes.insert(number, leaf);
    }

    pub fn remove_member(&mut self, number: u32) {
        self.changes.insert(number, TreeNode::EMPTY_LEAF);
    }

    /// Returns whether `secret` is a member's.
    pub fn slash_member(&mut self, secret: &IdentitySecret) -> bool {
        let Some(&number) = self.leaf_indices.get(&secret.compute_commitment().into()) else { return false };
        let is_active = self.get_tree().get_leaf(number) != Ok(TreeNode::EMPTY_LEAF);
        if is_active && self.changes.insert(number, TreeNode::EMPTY_LEAF).is_none() {
            self.slashed_secrets.push(secret.expose_bytes().to_vec().into());
        }
        true
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Signs the changes since the last checkpoint.
    pub fn make_update(&mut self, time: Timestamp, leaves_omitted: bool) -> wire::ChainUpdate {
        let changes = Vec::from_iter(std::mem::take(&mut self.changes));
        let (previous_tree, mut tree) = (self.get_tree().clone(), self.get_tree().clone());
        tree.apply_changes(&changes).unwrap();
        let describe_leaf = |&(index, value): &(u32, TreeNode)| wire::NodeChange {
            index,
            value: to_bytes(value),
            previous: to_bytes(previous_tree.get_leaf(index).unwrap()),
        };
        let describe_bucket = |index| wire::NodeChange {
            index,
            value: to_bytes(tree.get_bucket_root(index).unwrap()),
            previous: Bytes::new(),
        };
        let buckets: BTreeSet<_> = changes.iter().map(|(index, _)| index / BUCKET_LEAF_COUNT).collect();
        let delta = wire::TreeDelta {
            leaves: changes.iter().filter(|_| !leaves_omitted).map(describe_leaf).collect(),
            bucket_roots: buckets.into_iter().map(describe_bucket).collect(),
            leaves_omitted,
            registrations: Vec::new(),
        };
        let delta = Bytes::from(delta.encode_to_vec());
        let signed = self.network.sign_checkpoint(&wire::Checkpoint {
            height: self.trees.len() as u64,
            time_ms: time.0,
            previous_hash: self.head_hash.to_vec().into(),
            root: tree.get_root().as_bytes().to_vec().into(),
            directory_hash: hash_bytes(&self.directory).to_vec().into(),
            lease_end_epoch: (time + self.network.network.parameters().lease()).epoch().0,
            delta_hash: hash_bytes(&delta).to_vec().into(),
            slashed_secrets: std::mem::take(&mut self.slashed_secrets),
            ..wire::Checkpoint::default()
        });
        self.head_hash = hash_bytes(&signed.checkpoint);
        self.trees.push(tree);
        let previous = self.updates.iter().map(|update| &update.directory).rfind(|directory| !directory.is_empty());
        let directory = if previous == Some(&self.directory) { Bytes::new() } else { self.directory.clone() };
        self.updates.push(wire::ChainUpdate { checkpoint: Some(signed), delta, directory, directory_delta: None });
        self.updates[self.updates.len() - 1].clone()
    }

    pub fn make_snapshot(&self) -> wire::ChainSnapshot {
        wire::ChainSnapshot {
            checkpoint: self.updates.last().unwrap().checkpoint.clone(),
            directory: self.directory.clone(),
            bucket_roots: encode_nodes(&self.get_tree().get_bucket_roots()),
        }
    }

    /// A registration succeeds for a member's commitment. For any other, the voucher counts as spent.
    pub fn answer_request(&mut self, request: &registry_request::Body) -> registry_response::Body {
        let refuse = |code| registry_response::Body::Refusal(Rejection::new(code, "test").into());
        match request {
            registry_request::Body::Slash(evidence)
                if self.slash_member(Evidence::from_wire(evidence).unwrap().secret()) =>
            {
                let state = wire::MemberState::Slashed.into();
                registry_response::Body::MemberStatus(wire::MemberStatus { state, ..Default::default() })
            }
            &registry_request::Body::GetBucket(wire::GetBucket { bucket_index }) => {
                let leaves = encode_nodes(&self.get_tree().get_bucket(bucket_index).unwrap().get_leaves());
                registry_response::Body::Bucket(wire::Bucket {
                    bucket_index,
                    height: self.updates.len() as u64,
                    leaves,
                })
            }
            registry_request::Body::GetStatus(_) => {
                registry_response::Body::Status(wire::RegistryStatus { leader_id: Some(0), ..Default::default() })
            }
            registry_request::Body::Register(register)
                if self.leaf_indices.contains_key(&TreeNode::from_bytes(&register.commitment).unwrap()) =>
            {
                registry_response::Body::Registered(wire::Registered::default())
            }
            registry_request::Body::Register(_) => refuse(RejectionCode::VoucherSpent),
            _ => refuse(RejectionCode::Conflict),
        }
    }
}
