//! The certificate with which the registry tells a phone or the issuer what has become of a stake.

use std::sync::Arc;

use prost::Message;

use crate::wire::{self, MemberState};
use crate::{Directory, Hash, Network, NetworkId, Rejection, ReplicaSet, hash_parts, to_array};

/// What a [`wire::MemberCertificate`] attests about its owner key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatusStatement {
    /// The state that the member has reached.
    pub state: MemberState,
    /// When the stake can be refunded, or 0 unless `state` is [`MemberState::Removed`].
    pub refund_time_ms: u64,
}

impl StatusStatement {
    /// The stake is released and can no longer be slashed.
    pub const REFUNDED: Self = Self { state: MemberState::Refunded, refund_time_ms: 0 };

    /// Returns the digest that the replicas sign.
    pub fn compute_digest(&self, network_id: &NetworkId, owner_key: &[u8; 32]) -> Hash {
        let (state, refund_time_ms) = (i32::from(self.state).to_le_bytes(), self.refund_time_ms.to_le_bytes());
        hash_parts("selkie member status v1", &[&network_id.0, owner_key, &state, &refund_time_ms])
    }

    /// Checks that the certificate `encoded` attests this statement, and returns the owner key that it is about.
    /// `directory` is the newest one that the caller holds.
    pub fn verify_certificate(
        &self,
        network: &Network,
        directory: &Directory,
        encoded: &[u8],
    ) -> Result<[u8; 32], Rejection> {
        self.verify_certificate_chain(network, directory, encoded).map(|(owner_key, _)| owner_key)
    }

    /// Like [`Self::verify_certificate`], and also returns the certificate's replica sets by version.
    pub fn verify_certificate_chain(
        &self,
        network: &Network,
        directory: &Directory,
        encoded: &[u8],
    ) -> Result<([u8; 32], Vec<ReplicaSet>), Rejection> {
        let certificate = wire::MemberCertificate::decode(encoded)?;
        let owner_key = to_array("owner_key", &certificate.owner_key)?;
        let first = network.genesis.replicas();
        let roots = Arc::new(first.roots().merge_records(0, &certificate.roots)?);
        let sets = first.follow_handovers(roots, &certificate.handovers)?;
        let replicas = &sets[sets.len() - 1];
        network.check_unrevoked(replicas, directory)?;
        let digest = self.compute_digest(&network.id, &owner_key);
        replicas.verify_quorum("member certificate", &digest, &certificate.signatures)?;
        Ok((owner_key, sets))
    }
}

impl wire::MemberStatus {
    /// Checks that the replicas attest this answer to a withdrawal by `owner_key`. [`MemberState::Leaving`] needs no
    /// certificate: it promises nothing, and the phone asks again.
    pub fn verify(&self, network: &Network, directory: &Directory, owner_key: &[u8; 32]) -> Result<(), Rejection> {
        let statement = StatusStatement { state: self.state(), refund_time_ms: self.refund_time_ms };
        if statement.state == MemberState::Leaving
            || statement.verify_certificate(network, directory, &self.certificate)? == *owner_key
        {
            return Ok(());
        }
        Err(Rejection::malformed("the member certificate is for another owner_key"))
    }
}
