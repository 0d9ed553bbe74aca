//! Checkpoints, and the replica sets that sign them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_rln::{IdentitySecret, MerkleRoot};

use crate::{
    Epoch, Hash, NetworkId, PublicKey, Rejection, RejectionCode, RelayId, RelayKeys, Timestamp, hash_bytes, hash_parts,
    to_array, wire,
};

/// An epoch's root is that of the last checkpoint at least this much older than the epoch.
pub const EPOCH_ROOT_AGE: Duration = Duration::from_secs(10);

/// A decoded checkpoint. It is authentic if [`crate::Directory::verify_checkpoint`] returned it, or if its `hash` is
/// the `previous_hash` of an authentic one. `proto/checkpoint.proto` describes the fields.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    /// The hash of the encoded checkpoint.
    pub hash: Hash,
    /// The position in the chain, from 1.
    pub height: u64,
    /// When the registry made it.
    pub time: Timestamp,
    /// The `hash` of the checkpoint before it.
    pub previous_hash: Hash,
    /// The root of the membership tree.
    pub root: MerkleRoot,
    /// The hash of the encoded directory.
    pub directory_hash: Hash,
    /// The first epoch whose roster is not fixed.
    pub lease_end_epoch: Epoch,
    /// The hash of the encoded tree delta.
    pub delta_hash: Hash,
    /// The secrets of the members that it removes for exceeding their limit.
    pub slashed_secrets: Vec<IdentitySecret>,
    /// The index of the replica set that signs it.
    pub replica_set_version: u32,
}

impl Checkpoint {
    /// Decodes a checkpoint without authenticating it.
    pub fn decode(encoded: &[u8]) -> Result<Self, Rejection> {
        let checkpoint = wire::Checkpoint::decode(encoded)?;
        let secrets = checkpoint.slashed_secrets.iter().map(|secret| IdentitySecret::from_bytes(secret));
        Ok(Self {
            hash: hash_bytes(encoded),
            height: checkpoint.height,
            time: Timestamp(checkpoint.time_ms),
            previous_hash: to_array("previous_hash", &checkpoint.previous_hash)?,
            root: MerkleRoot::from_bytes(&checkpoint.root)?,
            directory_hash: to_array("directory_hash", &checkpoint.directory_hash)?,
            lease_end_epoch: Epoch(checkpoint.lease_end_epoch),
            delta_hash: to_array("delta_hash", &checkpoint.delta_hash)?,
            slashed_secrets: secrets.collect::<Result<_, _>>()?,
            replica_set_version: checkpoint.replica_set_version,
        })
    }

    /// Whether this checkpoint is old enough to give the root of `epoch`. The last such checkpoint does.
    pub fn precedes_epoch(&self, epoch: Epoch) -> bool {
        self.time + EPOCH_ROOT_AGE <= epoch.start_time()
    }
}

fn hash_checkpoint(network_id: &NetworkId, encoded: &[u8]) -> Hash {
    hash_parts("selkie checkpoint v1", &[&network_id.0, &hash_bytes(encoded)])
}

fn hash_handover(network_id: &NetworkId, next_version: u32, next_keys: &[Bytes]) -> Hash {
    hash_parts("selkie replica handover v1", &[&network_id.0, &next_version.to_le_bytes(), &next_keys.concat()])
}

/// One replica's signature on an encoded checkpoint.
pub fn sign_checkpoint(keys: &RelayKeys, network_id: &NetworkId, encoded: &[u8]) -> Bytes {
    keys.sign_digest(&hash_checkpoint(network_id, encoded))
}

/// One replica's signature on the handover to the replica set `next_version`, which has `next_keys`.
pub fn sign_handover(keys: &RelayKeys, network_id: &NetworkId, next_version: u32, next_keys: &[Bytes]) -> Bytes {
    keys.sign_digest(&hash_handover(network_id, next_version, next_keys))
}

/// The relays that run the registry during one stretch of the chain.
#[derive(Clone, Debug)]
pub struct ReplicaSet {
    network_id: NetworkId,
    version: u32,
    keys: Vec<PublicKey>,
}

impl ReplicaSet {
    /// Refuses an empty set, and one that repeats a key.
    pub fn new(network_id: NetworkId, version: u32, keys: Vec<PublicKey>) -> Result<Self, Rejection> {
        if keys.is_empty() || keys.iter().map(PublicKey::relay_id).collect::<BTreeSet<_>>().len() != keys.len() {
            return Err(Rejection::malformed(format!("replica set {version} is empty or repeats a relay")));
        }
        Ok(Self { network_id, version, keys })
    }

    /// The number of handovers before this set.
    pub fn version(&self) -> u32 {
        self.version
    }

    /// The replicas' keys, in `signer_index` order.
    pub fn keys(&self) -> &[PublicKey] {
        &self.keys
    }

    /// The replicas' ids, in `signer_index` order.
    pub fn ids(&self) -> impl Iterator<Item = RelayId> + Clone + '_ {
        self.keys.iter().map(PublicKey::relay_id)
    }

    /// Whether `relay_id` is one of the replicas.
    pub fn contains(&self, relay_id: RelayId) -> bool {
        self.ids().any(|id| id == relay_id)
    }

    /// The size of a majority.
    pub fn majority(&self) -> usize {
        self.keys.len() / 2 + 1
    }

    /// Whether `signature` is a replica's signature on the encoded checkpoint.
    pub fn is_checkpoint_signature(&self, encoded: &[u8], signature: &wire::ReplicaSignature) -> bool {
        self.is_signature(&hash_checkpoint(&self.network_id, encoded), signature)
    }

    /// Whether `signature` is a replica's signature on the handover to `next_keys`.
    pub fn is_handover_signature(&self, next_keys: &[Bytes], signature: &wire::ReplicaSignature) -> bool {
        self.is_signature(&hash_handover(&self.network_id, self.version + 1, next_keys), signature)
    }

    /// Verifies `handover`, and returns the set that it installs.
    pub fn apply_handover(&self, handover: &wire::ReplicaHandover) -> Result<Self, Rejection> {
        let keys = handover.public_keys.iter().map(|key| PublicKey::from_bytes(key)).collect::<Result<_, _>>()?;
        let digest = hash_handover(&self.network_id, self.version + 1, &handover.public_keys);
        self.verify_majority("replica handover", &digest, &handover.signatures)?;
        Self::new(self.network_id, self.version + 1, keys)
    }

    pub(crate) fn verify_checkpoint(&self, signed: &wire::SignedCheckpoint) -> Result<(), Rejection> {
        self.verify_majority("checkpoint", &hash_checkpoint(&self.network_id, &signed.checkpoint), &signed.signatures)
    }

    /// Whether `signature` is a replica's signature on `digest`.
    pub fn is_signature(&self, digest: &Hash, signature: &wire::ReplicaSignature) -> bool {
        self.keys.get(signature.signer_index as usize).is_some_and(|key| key.has_signed(digest, &signature.signature))
    }

    /// Checks that a majority has signed `digest`. `name` says what it is the digest of.
    pub fn verify_majority(
        &self,
        name: &str,
        digest: &Hash,
        signatures: &[wire::ReplicaSignature],
    ) -> Result<(), Rejection> {
        let mut signers = BTreeSet::new();
        for signature in
            signatures.iter().take(self.keys.len()).filter(|signature| self.is_signature(digest, signature))
        {
            signers.insert(signature.signer_index);
            if signers.len() == self.majority() {
                return Ok(());
            }
        }
        let detail = format!("{name} has {} valid signatures, expected {}", signers.len(), self.majority());
        Err(Rejection::new(RejectionCode::BadCertificate, detail))
    }
}
