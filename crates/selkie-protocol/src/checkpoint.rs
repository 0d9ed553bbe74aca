//! Checkpoints, and the replica sets that sign them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_rln::{IdentitySecret, MerkleRoot};

use crate::{
    Epoch, Hash, NetworkId, PublicKey, Rejection, RejectionCode, RelayId, RelayKeys, RootChain, Timestamp, hash_bytes,
    hash_parts, to_array, wire,
};

/// The fewest replicas with which the registry survives two crashes.
pub const MIN_REPLICA_COUNT: usize = 5;
/// The fewest replicas with which, in addition, one liar cannot get two chains signed.
pub const RECOMMENDED_REPLICA_COUNT: usize = 6;
/// The most replicas whose observations fit into one log entry.
pub const MAX_REPLICA_COUNT: usize = 7;

/// Refuses a new replica set of `replica_count` relays if that is too few or too many.
pub fn check_replica_count(replica_count: usize) -> Result<(), Rejection> {
    if (MIN_REPLICA_COUNT..=MAX_REPLICA_COUNT).contains(&replica_count) {
        return Ok(());
    }
    let detail = format!("the replica count {replica_count} is outside {MIN_REPLICA_COUNT}..={MAX_REPLICA_COUNT}");
    Err(Rejection::new(RejectionCode::Conflict, detail))
}

/// Returns how many of `replica_count` replicas must sign a checkpoint, a handover or a member certificate.
///
/// From six replicas on, any two quorums share two replicas, and so an honest one. Five would need four signatures for
/// that, and could not sign after two crashes, so they take a majority.
pub fn compute_signing_quorum(replica_count: usize) -> usize {
    if replica_count < RECOMMENDED_REPLICA_COUNT { replica_count / 2 + 1 } else { replica_count.div_ceil(2) + 1 }
}

/// An epoch's root is that of the last checkpoint at least this much older than the epoch.
pub const EPOCH_ROOT_AGE: Duration = Duration::from_secs(10);
/// Every connected relay has a checkpoint this long after its time.
pub const MAX_CHECKPOINT_LAG: Duration = Duration::from_secs(10);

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
    /// Set if it is the checkpoint of a restore.
    pub restore_kind: wire::RestoreKind,
    /// The relays that are slow or keep failing.
    pub marked_relay_ids: Vec<RelayId>,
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
            restore_kind: checkpoint.restore_kind(),
            marked_relay_ids: checkpoint.marked_relay_ids.iter().copied().map(RelayId).collect(),
        })
    }

    /// Whether no chain can have both checkpoints. Times rise with heights, so they show it at any distance.
    pub fn contradicts(&self, other: &Self) -> bool {
        let (lower, higher) = if self.height <= other.height { (self, other) } else { (other, self) };
        match higher.height - lower.height {
            0 => lower.hash != higher.hash,
            1 => lower.hash != higher.previous_hash,
            _ => lower.time >= higher.time,
        }
    }

    /// Whether this is a conditional restore from a chain that ends before `revoked`, a checkpoint of replicas that it
    /// revokes. Unlike heights, times are comparable across forks and earlier restores.
    pub fn is_blocked_by(&self, revoked: &Self) -> bool {
        // Another restore from the same chain has the same time and version.
        let is_later = revoked.time > self.time
            || revoked.time == self.time && revoked.replica_set_version < self.replica_set_version;
        self.restore_kind == wire::RestoreKind::Conditional && is_later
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

fn hash_restore(previous: &ReplicaSet, next_keys: &[Bytes], restore_time_ms: u64) -> Hash {
    let handover = hash_handover(previous.network_id(), previous.version + 1, next_keys);
    hash_parts("selkie registry restore v1", &[&handover, &restore_time_ms.to_le_bytes()])
}

fn is_signed_by(root_key: PublicKey, digest: &Hash, signatures: &[wire::ReplicaSignature]) -> bool {
    matches!(signatures, [only] if root_key.has_signed(digest, &only.signature))
}

/// The operator's handover from `previous`, which has lost its majority, to the replicas with `public_keys`.
pub fn sign_restore(
    operator_keys: &RelayKeys,
    previous: &ReplicaSet,
    public_keys: Vec<Bytes>,
    restore_time: Timestamp,
) -> wire::ReplicaHandover {
    let signature = operator_keys.sign_digest(&hash_restore(previous, &public_keys, restore_time.0));
    let signatures = vec![wire::ReplicaSignature { signer_index: 0, signature }];
    wire::ReplicaHandover { public_keys, signatures, restore_time_ms: restore_time.0 }
}

/// One replica's signature on an encoded checkpoint.
pub fn sign_checkpoint(keys: &RelayKeys, network_id: &NetworkId, encoded: &[u8]) -> Bytes {
    keys.sign_digest(&hash_checkpoint(network_id, encoded))
}

/// One replica's signature on the handover to the replica set `next_version`, which has `next_keys`.
pub fn sign_handover(keys: &RelayKeys, network_id: &NetworkId, next_version: u32, next_keys: &[Bytes]) -> Bytes {
    keys.sign_digest(&hash_handover(network_id, next_version, next_keys))
}

/// Returns the `public_keys` of a handover to `replicas`.
pub fn encode_replica_keys(replicas: &[(RelayId, PublicKey)]) -> Vec<Bytes> {
    let has_ids = replicas.iter().any(|(id, key)| *id != key.relay_id());
    let encode_key = |(id, key): &(RelayId, PublicKey)| match has_ids {
        true => [&key.as_bytes()[..], &id.0.to_be_bytes()].concat().into(),
        false => key.to_wire(),
    };
    replicas.iter().map(encode_key).collect()
}

/// Decodes a handover's `public_keys`. Signatures cover their concatenation, so each set has only one encoding.
pub fn decode_replica_keys(public_keys: &[Bytes]) -> Result<Vec<(RelayId, PublicKey)>, Rejection> {
    let decode_key = |encoded: &Bytes| {
        let (key, id) = encoded.split_at(encoded.len().min(32));
        let key = PublicKey::from_bytes(key)?;
        Ok((id.try_into().map_or(key.relay_id(), |id| RelayId(u32::from_be_bytes(id))), key))
    };
    let replicas = public_keys.iter().map(decode_key).collect::<Result<Vec<_>, Rejection>>()?;
    if encode_replica_keys(&replicas) != public_keys {
        return Err(Rejection::malformed("the handover's public_keys have unexpected lengths"));
    }
    Ok(replicas)
}

/// The relays that run the registry during one stretch of the chain.
#[derive(Clone, Debug)]
pub struct ReplicaSet {
    /// The same for all sets of a directory.
    roots: Arc<RootChain>,
    version: u32,
    restore_time: Timestamp,
    restore_hash: Option<Hash>,
    keys: Vec<PublicKey>,
    /// In the order of `keys`.
    ids: Vec<RelayId>,
}

impl ReplicaSet {
    /// The set of a network file. Refuses an empty set, and one that repeats a key.
    pub fn new(network_id: NetworkId, operator_key: PublicKey, keys: Vec<PublicKey>) -> Result<Self, Rejection> {
        let roots = Arc::new(RootChain::new(network_id, operator_key));
        let ids = keys.iter().map(PublicKey::relay_id).collect();
        Self { roots, version: 0, restore_time: Timestamp(0), restore_hash: None, keys, ids }.check_keys()
    }

    /// Verifies `handovers` from this first set under `roots`, and returns all sets by version.
    pub(crate) fn follow_handovers(
        &self,
        roots: Arc<RootChain>,
        handovers: &[wire::ReplicaHandover],
    ) -> Result<Vec<Self>, Rejection> {
        let mut sets = vec![Self { roots, ..self.clone() }];
        for handover in handovers {
            sets.push(sets[sets.len() - 1].apply_handover(handover)?);
        }
        let last = &sets[sets.len() - 1];
        last.check_under_roots(&last.roots)?;
        Ok(sets)
    }

    fn network_id(&self) -> &NetworkId {
        self.roots.network_id()
    }

    fn check_keys(self) -> Result<Self, Rejection> {
        if self.keys.is_empty() || self.ids().collect::<BTreeSet<_>>().len() != self.keys.len() {
            return Err(Rejection::malformed(format!("replica set {} is empty or repeats a relay", self.version)));
        }
        Ok(self)
    }

    /// When the operator last restored the registry, or 0. [`crate::extract_wall_time`] gives the real time.
    pub fn restore_time(&self) -> Timestamp {
        self.restore_time
    }

    /// Identifies that restore.
    pub fn restore_hash(&self) -> Option<Hash> {
        self.restore_hash
    }

    /// Grows with each restore and each rotation of the root key. Of two chains, the one with the later time is valid.
    pub fn revocation_time(&self) -> Timestamp {
        self.restore_time.max(self.roots.get_start_time())
    }

    /// The root keys of the set's directory.
    pub fn roots(&self) -> &Arc<RootChain> {
        &self.roots
    }

    /// Refuses a set of a chain that lacks a restore or a root record of `held`, because stolen keys may have signed it.
    pub fn check_continues(&self, held: &Self) -> Result<(), Rejection> {
        self.check_unrevoked(held.restore_time, &held.roots)
    }

    pub(crate) fn check_unrevoked(&self, restore_time: Timestamp, roots: &RootChain) -> Result<(), Rejection> {
        let detail = if !self.roots.extends(roots) {
            "the chain lacks a successor or a rotation of the root key; see `selkie keys publish`".into()
        } else if self.restore_time < restore_time && self.roots.get_start_time() == roots.get_start_time() {
            format!("a restore of the registry has revoked replica set {}", self.version)
        } else {
            return Ok(());
        };
        Err(Rejection::new(RejectionCode::NotReady, detail))
    }

    /// Refuses a set that only a thief of one of `roots` can have installed. Its chain may still lack records of them.
    pub fn check_under_roots(&self, roots: &RootChain) -> Result<(), Rejection> {
        if self.roots.conflicts_with(roots) {
            return Err(Rejection::new(RejectionCode::BadCertificate, "the chain has another successor of a root key"));
        }
        let newest = if self.roots.extends(roots) { &self.roots } else { roots };
        newest.check_last_restore(self.restore_time, self.restore_hash)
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
        self.ids.iter().copied()
    }

    /// The `signer_index` of the relay with `keys`, and those of its keys that this set has.
    pub fn find_signer<'a>(&self, keys: &'a RelayKeys) -> Option<(u32, &'a RelayKeys)> {
        let signer_index = self.ids().position(|id| id == keys.relay_id())?;
        Some((signer_index as u32, keys.find_version(&self.keys[signer_index])?))
    }

    /// Whether `relay_id` is one of the replicas.
    pub fn contains(&self, relay_id: RelayId) -> bool {
        self.ids().any(|id| id == relay_id)
    }

    /// The number of signatures that a statement of this set needs.
    pub fn signing_quorum(&self) -> usize {
        compute_signing_quorum(self.keys.len())
    }

    /// The size of a majority, which commits a log entry.
    pub fn majority(&self) -> usize {
        self.keys.len() / 2 + 1
    }

    /// Whether `signature` is a replica's signature on the encoded checkpoint.
    pub fn is_checkpoint_signature(&self, encoded: &[u8], signature: &wire::ReplicaSignature) -> bool {
        self.is_signature(&hash_checkpoint(self.network_id(), encoded), signature)
    }

    /// Whether `signature` is a replica's signature on the handover to `next_keys`.
    pub fn is_handover_signature(&self, next_keys: &[Bytes], signature: &wire::ReplicaSignature) -> bool {
        self.is_signature(&hash_handover(self.network_id(), self.version + 1, next_keys), signature)
    }

    /// Verifies `handover`, and returns the set that it installs.
    pub fn apply_handover(&self, handover: &wire::ReplicaHandover) -> Result<Self, Rejection> {
        let (ids, keys) = decode_replica_keys(&handover.public_keys)?.into_iter().unzip();
        let wire::ReplicaHandover { public_keys, signatures, restore_time_ms } = handover;
        let next = Self { version: self.version + 1, keys, ids, ..self.clone() };
        if *restore_time_ms == 0 {
            let digest = hash_handover(self.network_id(), next.version, public_keys);
            self.verify_quorum("replica handover", &digest, signatures)?;
            return next.check_keys();
        }
        let (restore_time, digest) = (Timestamp(*restore_time_ms), hash_restore(self, public_keys, *restore_time_ms));
        let root_key = self.roots.find_restore_key(restore_time).filter(|_| restore_time > self.restore_time);
        if !root_key.is_some_and(|key| is_signed_by(key, &digest, signatures)) {
            let detail = "the restore is not signed by the root key of its time, or precedes an earlier restore";
            return Err(Rejection::new(RejectionCode::BadCertificate, detail));
        }
        Self { restore_time, restore_hash: Some(digest), ..next }.check_keys()
    }

    /// The operator signs the first checkpoint after a restore, because relays link only with replicas that they know.
    pub(crate) fn verify_checkpoint(&self, signed: &wire::SignedCheckpoint) -> Result<(), Rejection> {
        let digest = hash_checkpoint(self.network_id(), &signed.checkpoint);
        if self.restore_time.0 > 0 && is_signed_by(self.roots.get_root_key(), &digest, &signed.signatures) {
            return Ok(());
        }
        self.verify_quorum("checkpoint", &digest, &signed.signatures)
    }

    /// Whether `signature` is a replica's signature on `digest`.
    pub fn is_signature(&self, digest: &Hash, signature: &wire::ReplicaSignature) -> bool {
        self.keys.get(signature.signer_index as usize).is_some_and(|key| key.has_signed(digest, &signature.signature))
    }

    /// Checks that a quorum has signed `digest`, and that `signatures` holds nothing else, since the receiver keeps
    /// it and passes it on. `name` says what it is the digest of.
    pub fn verify_quorum(
        &self,
        name: &str,
        digest: &Hash,
        signatures: &[wire::ReplicaSignature],
    ) -> Result<(), Rejection> {
        let mut signers = BTreeSet::new();
        let is_valid = |signature: &wire::ReplicaSignature| {
            signers.insert(signature.signer_index) && self.is_signature(digest, signature)
        };
        let (count, expected) = (signatures.len(), self.signing_quorum()..=self.keys.len());
        let detail = if !expected.contains(&count) {
            format!("{name} has {count} signatures, expected {expected:?}")
        } else if !signatures.iter().all(is_valid) {
            format!("{name} has an invalid or repeated signature")
        } else {
            return Ok(());
        };
        Err(Rejection::new(RejectionCode::BadCertificate, detail))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestNetwork;

    #[test]
    fn quorum_survives_two_crashes_and_from_six_replicas_on_shares_an_honest_one_with_any_other() {
        for count in MIN_REPLICA_COUNT..=MAX_REPLICA_COUNT {
            let quorum = compute_signing_quorum(count);
            assert!(quorum <= count - 2, "count {count}");
            assert_eq!(2 * quorum - count >= 2, count >= RECOMMENDED_REPLICA_COUNT, "count {count}");
        }
    }

    #[test]
    fn checkpoint_needs_the_signatures_of_a_quorum() {
        for (replica_count, quorum) in [(5, 3), (6, 4), (7, 5)] {
            let test = TestNetwork::with_edit(9, |file| {
                file.relays[..replica_count].iter_mut().for_each(|relay| relay.is_replica = true)
            });
            let mut signed = test.sign_checkpoint(&wire::Checkpoint::default());
            for signature_count in (0..=replica_count).rev() {
                signed.signatures.truncate(signature_count);
                let is_valid = test.network.genesis.replicas().verify_checkpoint(&signed).is_ok();
                assert_eq!(is_valid, signature_count >= quorum, "{signature_count} of {replica_count}");
            }
        }
    }
}
