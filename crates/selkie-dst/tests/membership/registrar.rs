//! Adds registrations and withdrawals to the harness's model of the registry.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use selkie_harness::Registry;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, MemberState, registry_request, registry_response};
use selkie_protocol::{Rejection, RejectionCode, StatusStatement, Timestamp, encode_nodes};
use selkie_rln::{MerkleTree, TreeNode};

pub const LEAVING_PERIOD: Duration = Duration::from_secs(100);
pub const UNBONDING_PERIOD: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
enum Entry {
    Active { leaf_index: u32 },
    Withdrawn { time: Timestamp },
}

pub struct Registrar {
    pub chain: Registry,
    /// By commitment.
    members: BTreeMap<Bytes, Entry>,
    pub registration_count: u32,
    /// The tree of the newest checkpoint.
    tree: MerkleTree,
}

impl Registrar {
    pub fn new(test: &TestNetwork) -> Self {
        let (chain, tree) = (Registry::new(test, &[]), MerkleTree::from_leaves(&[]).unwrap());
        Self { chain, members: BTreeMap::new(), registration_count: 0, tree }
    }

    pub fn make_checkpoint(&mut self, test: &TestNetwork, now: Timestamp) -> Option<wire::ChainUpdate> {
        let changes = Vec::from_iter(self.chain.leaf_changes.clone());
        self.chain.make_checkpoint(test, now).inspect(|_| self.tree.apply_changes(&changes).unwrap())
    }

    /// Drops every member, as the restore of an old backup does.
    pub fn forget_members(&mut self) {
        self.members.clear();
        self.chain.leaf_changes.extend((0..self.registration_count).map(|index| (index, TreeNode::EMPTY_LEAF)));
    }

    /// Applies a member's request. Returns `None` until a checkpoint has its change.
    pub fn answer_request(
        &mut self,
        test: &TestNetwork,
        now: Timestamp,
        request: &registry_request::Body,
    ) -> Option<Result<registry_response::Body, Rejection>> {
        let (commitment, owner_key) = match request {
            registry_request::Body::Register(wire::Register { commitment, .. }) => {
                if !self.members.contains_key(commitment) {
                    let leaf_index = self.registration_count;
                    self.registration_count += 1;
                    self.members.insert(commitment.clone(), Entry::Active { leaf_index });
                    self.chain.leaf_changes.insert(leaf_index, TreeNode::from_bytes(commitment).unwrap());
                }
                (commitment, None)
            }
            registry_request::Body::Withdraw(wire::Withdraw { commitment, owner_key, .. }) => {
                if let Some(&Entry::Active { leaf_index }) = self.members.get(commitment) {
                    self.members.insert(commitment.clone(), Entry::Withdrawn { time: now });
                    self.chain.leaf_changes.insert(leaf_index, TreeNode::EMPTY_LEAF);
                }
                (commitment, Some(owner_key))
            }
            registry_request::Body::Locate(wire::Locate { commitment, owner_key, .. }) => (commitment, Some(owner_key)),
            _ => unreachable!("a phone sends no other request"),
        };
        self.chain.leaf_changes.is_empty().then(|| match (self.members.get(commitment), owner_key) {
            (None, _) => Err(Rejection::new(RejectionCode::Conflict, "the commitment is unknown")),
            (Some(&Entry::Active { leaf_index }), None) => Ok(registry_response::Body::Registered(wire::Registered {
                leaf_index,
                checkpoint: self.chain.updates.last().unwrap().checkpoint.clone(),
                leaves: encode_nodes(&self.tree.get_bucket(0).unwrap().get_leaves()),
                upper_path: self.tree.get_upper_path(0).unwrap().to_bytes().into(),
            })),
            (Some(&Entry::Active { leaf_index }), _) => {
                Ok(registry_response::Body::Location(wire::Location { leaf_index }))
            }
            (Some(_), None) => Err(Rejection::new(RejectionCode::CommitmentUsed, "registered before")),
            (Some(&Entry::Withdrawn { time }), Some(owner_key)) => Ok(certify_status(test, now, time, owner_key)),
        })
    }
}

fn certify_status(
    test: &TestNetwork,
    now: Timestamp,
    withdrawal_time: Timestamp,
    owner_key: &[u8],
) -> registry_response::Body {
    let refund_time = withdrawal_time + LEAVING_PERIOD + UNBONDING_PERIOD;
    let (state, refund_time_ms) = match now {
        _ if now < withdrawal_time + LEAVING_PERIOD => (MemberState::Leaving, 0),
        _ if now < refund_time => (MemberState::Removed, refund_time.0),
        _ => (MemberState::Refunded, 0),
    };
    let certificate = test.certify_status(StatusStatement { state, refund_time_ms }, owner_key.try_into().unwrap(), 3);
    let status = wire::MemberStatus { state: state.into(), refund_time_ms, certificate: certificate.into() };
    registry_response::Body::MemberStatus(status)
}
