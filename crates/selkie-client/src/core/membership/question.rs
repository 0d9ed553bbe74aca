//! The requests that concern the member, and the checks of their answers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use selkie_protocol::wire::{self, MemberState, registry_request, registry_response, reply};
use selkie_protocol::{Checkpoint, Directory, EPOCH_DURATION, MAX_CHECKPOINT_LAG, Network, Rejection, Timestamp};
use selkie_voucher::Statement;

use crate::core::context::Context;
use crate::error::reject_unexpected_reply;
use crate::tree::{BucketVersion, check_newest_root};
use crate::{Identity, Membership, NetworkView, Result};

/// How long the registry accepts one request for a withdrawal.
const WITHDRAWAL_LIFETIME: Duration = Duration::from_secs(15);

pub enum Question {
    /// Whether the newest root has the member at this leaf. The request names only the bucket.
    Tree {
        leaf_index: u32,
    },
    /// The member's leaf or state.
    Locate,
    Register {
        voucher_signature: Vec<u8>,
    },
    Withdraw,
}

/// The plaintext of a [`Question`].
pub enum Request {
    Tree(wire::GetTree),
    Registry(registry_request::Body),
}

pub enum Answer {
    Listed(Listing),
    /// The newest root lacks the member at the leaf in question.
    Absent,
    /// One relay says that the member has this leaf.
    Location {
        leaf_index: u32,
    },
    Ended(Ending),
}

/// A signed root that holds the member.
pub struct Listing {
    pub leaf_index: u32,
    pub checkpoint: Arc<Checkpoint>,
    /// Of the checkpoint's chain.
    pub restore_time: Timestamp,
    /// The member's whole bucket.
    pub tree: Box<wire::Tree>,
}

/// The state of a member that has no leaf.
pub struct Ending {
    pub membership: Membership,
    /// The replicas' certificate, in each state after [`Membership::Leaving`].
    pub certificate: Bytes,
    /// Of the chain whose replicas have signed it.
    pub restore_time: Timestamp,
}

impl Question {
    /// Builds one attempt's request. `network_time` is the word of its proxy.
    pub fn build_request(
        &self,
        context: &mut Context,
        identity: &Identity,
        view: &NetworkView,
        network_time: Timestamp,
    ) -> Result<Request> {
        let (commitment, network_id) = (identity.secret.compute_commitment(), context.environment.network.id);
        let sign = |statement| Bytes::copy_from_slice(&identity.owner_key.sign_statement(&network_id.0, statement));
        let owner_key = Bytes::copy_from_slice(identity.owner_key.get_public_key().as_bytes());
        let (commitment, encoded) = (commitment.as_bytes(), Bytes::copy_from_slice(commitment.as_bytes()));
        Ok(Request::Registry(match self {
            &Self::Tree { leaf_index } => {
                return Ok(Request::Tree(BucketVersion::build_request(leaf_index, None, None)));
            }
            Self::Locate => registry_request::Body::Locate(wire::Locate {
                commitment: encoded,
                signature: sign(Statement::Locate { commitment, vacated_leaf_index: None }),
                owner_key,
                nonce: context.rng.random(),
                ..Default::default()
            }),
            Self::Register { voucher_signature } => registry_request::Body::Register(wire::Register {
                voucher: Some(wire::Voucher { owner_key, signature: Bytes::copy_from_slice(voucher_signature) }),
                commitment: encoded,
                signature: sign(Statement::Register { commitment }),
            }),
            Self::Withdraw => {
                // A proxy's false time must not leave the outcome open for long.
                let expiry_time = network_time.min(view.checkpoint.time + 2 * EPOCH_DURATION) + WITHDRAWAL_LIFETIME;
                context.store.extend_withdrawal_deadline(identity, expiry_time + MAX_CHECKPOINT_LAG)?;
                registry_request::Body::Withdraw(wire::Withdraw {
                    commitment: encoded,
                    signature: sign(Statement::WithdrawUntil { commitment, expiry_time_ms: expiry_time.0 }),
                    owner_key,
                    expiry_time_ms: Some(expiry_time.0),
                })
            }
        }))
    }

    /// Checks a reply against the registry's signatures.
    pub fn verify_reply(
        &self,
        context: &Context,
        identity: &Identity,
        view: &NetworkView,
        network_time: Timestamp,
        body: reply::Body,
    ) -> Result<Answer, Rejection> {
        let restore_time = view.directory.replicas().revocation_time();
        let verify_tree = |leaf_index, tree: wire::Tree| {
            let path = BucketVersion::verify(&context.environment, &view.directory, leaf_index, None, &tree)?.path;
            let listing = Listing { leaf_index, checkpoint: path.checkpoint.clone(), restore_time, tree: tree.into() };
            Ok::<_, Rejection>((path.leaf == identity.secret.compute_commitment().into(), listing))
        };
        let response = match (self, body) {
            (&Self::Tree { leaf_index }, reply::Body::Tree(tree)) => {
                let (is_listed, listing) = verify_tree(leaf_index, tree)?;
                check_newest_root(&listing.checkpoint, &view.checkpoint, network_time)?;
                if !is_listed {
                    return Ok(Answer::Absent);
                }
                return check_checkpoint_age(&listing.checkpoint, network_time).map(|()| Answer::Listed(listing));
            }
            (_, reply::Body::Registry(wire::RegistryResponse { body: Some(response) })) => response,
            _ => return Err(reject_unexpected_reply()),
        };
        match (self, response) {
            (Self::Register { .. }, registry_response::Body::Registered(registered)) => {
                let wire::Registered { leaf_index, checkpoint, leaves, upper_path } = registered;
                let tree = wire::Tree { checkpoint, is_whole_bucket: true, leaves, upper_path, ..Default::default() };
                match verify_tree(leaf_index, tree)? {
                    (true, listing) => Ok(Answer::Listed(listing)),
                    (false, _) => Err(Rejection::malformed("the registration's root does not contain the member")),
                }
            }
            (Self::Locate, registry_response::Body::Location(wire::Location { leaf_index })) => {
                Ok(Answer::Location { leaf_index })
            }
            (Self::Locate | Self::Withdraw, registry_response::Body::MemberStatus(status)) => {
                let owner_key = identity.owner_key.get_public_key();
                let membership =
                    verify_status(&context.environment.network, &view.directory, owner_key.as_bytes(), &status)?;
                Ok(Answer::Ended(Ending { membership, certificate: status.certificate, restore_time }))
            }
            _ => Err(reject_unexpected_reply()),
        }
    }
}

/// Fails if `checkpoint` has lacked a successor for too long. Even an idle registry creates one at the start of each epoch.
pub fn check_checkpoint_age(checkpoint: &Checkpoint, network_time: Timestamp) -> Result<(), Rejection> {
    if (network_time - MAX_CHECKPOINT_LAG).epoch() > checkpoint.time.epoch() {
        return Err(reject_as_undecided("the relays within reach are cut off from the registry"));
    }
    Ok(())
}

pub fn reject_as_undecided(detail: &'static str) -> Rejection {
    Rejection::new(wire::RejectionCode::NotReady, detail)
}

fn verify_status(
    network: &Network,
    directory: &Directory,
    owner_key: &[u8; 32],
    status: &wire::MemberStatus,
) -> Result<Membership, Rejection> {
    status.verify(network, directory, owner_key)?;
    match status.state() {
        MemberState::Leaving => Ok(Membership::Leaving),
        MemberState::Removed => Ok(Membership::Removed { refund_time: Timestamp(status.refund_time_ms) }),
        MemberState::Refunded => Ok(Membership::Refunded),
        MemberState::Slashed => Ok(Membership::Slashed),
        MemberState::Unknown | MemberState::Active => Err(reject_unexpected_reply()),
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::StatusStatement;
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn final_state_needs_a_majority_that_attests_it_for_this_member() {
        let (test, owner_key) = (TestNetwork::new(5), [1; 32]);
        let verify = |StatusStatement { state, refund_time_ms }, certificate: Vec<u8>| {
            let status = wire::MemberStatus { state: state.into(), refund_time_ms, certificate: certificate.into() };
            verify_status(&test.network, &test.network.genesis, &owner_key, &status).ok()
        };
        let cases = [
            (MemberState::Removed, 7, Membership::Removed { refund_time: Timestamp(7) }),
            (MemberState::Removed, 8, Membership::Removed { refund_time: Timestamp(8) }),
            (MemberState::Refunded, 0, Membership::Refunded),
            (MemberState::Slashed, 0, Membership::Slashed),
        ]
        .map(|(state, refund_time_ms, expected)| (StatusStatement { state, refund_time_ms }, expected));
        for (claimed, expected) in cases {
            assert_eq!(verify(claimed, Vec::new()), None);
            assert_eq!(verify(claimed, test.certify_status(claimed, &owner_key, 2)), None);
            assert_eq!(verify(claimed, test.certify_status(claimed, &[2; 32], 3)), None);
            for (signed, _) in cases {
                let certificate = test.certify_status(signed, &owner_key, 3);
                assert_eq!(verify(claimed, certificate), (signed == claimed).then_some(expected));
            }
        }
    }
}
