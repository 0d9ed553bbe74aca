//! The operator's root keys. Each names its one successor in advance, so a thief cannot keep the network.

use crate::{Hash, NetworkId, PublicKey, Rejection, RejectionCode, RelayKeys, Timestamp, hash_parts, wire};

/// Keeps a member certificate within the size of a response.
const MAX_ROOT_COUNT: usize = 32;
/// A restore's time has the index of its root key above this many bits, so that no time that a thief signs outranks a
/// restore by the successor.
const WALL_TIME_BITS: u32 = 48;

/// Returns the time on the operator's clock that `restore_time` contains.
pub fn extract_wall_time(restore_time: Timestamp) -> Timestamp {
    Timestamp(restore_time.0 % (1 << WALL_TIME_BITS))
}

/// Returns the least time of a restore by the root key that has signed the last of `record_count` records.
pub fn compute_root_start_time(record_count: usize) -> Timestamp {
    Timestamp((record_count.clamp(1, MAX_ROOT_COUNT) as u64 - 1) << WALL_TIME_BITS)
}

/// Verified [`wire::RootRecord`]s.
#[derive(Clone, Debug, PartialEq)]
pub struct RootChain {
    network_id: NetworkId,
    /// The network file's `operator_key`, and then the successor of each record.
    keys: Vec<PublicKey>,
    records: Vec<wire::RootRecord>,
}

impl RootChain {
    /// The chain of a network whose `operator_key` has no successor yet.
    pub(crate) fn new(network_id: NetworkId, operator_key: PublicKey) -> Self {
        Self { network_id, keys: vec![operator_key], records: Vec::new() }
    }

    pub(crate) fn network_id(&self) -> &NetworkId {
        &self.network_id
    }

    /// The signed records.
    pub fn records(&self) -> &[wire::RootRecord] {
        &self.records
    }

    /// The number of rotations so far.
    pub fn count_rotations(&self) -> usize {
        self.records.len().saturating_sub(1)
    }

    /// The current root key.
    pub fn get_root_key(&self) -> PublicKey {
        self.keys[self.count_rotations()]
    }

    /// The key that can replace the root key, if one is committed.
    pub fn get_successor_key(&self) -> Option<PublicKey> {
        self.keys.get(self.count_rotations() + 1).copied()
    }

    /// The least time of a restore by the current root key.
    pub fn get_start_time(&self) -> Timestamp {
        compute_root_start_time(self.records.len())
    }

    /// The current or former root key that signs a restore at `restore_time`.
    pub(crate) fn find_restore_key(&self, restore_time: Timestamp) -> Option<PublicKey> {
        self.keys[..=self.count_rotations()].get((restore_time.0 >> WALL_TIME_BITS) as usize).copied()
    }

    /// Whether this chain has every record of `other`.
    pub fn extends(&self, other: &Self) -> bool {
        self.records.starts_with(&other.records)
    }

    /// Whether the two chains have different records of one root key, of which a thief has signed one.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        !self.extends(other) && !other.extends(self)
    }

    /// Returns this chain with `records` from `first_index` on. Refuses a record that differs from a held one.
    pub(crate) fn merge_records(&self, first_index: usize, records: &[wire::RootRecord]) -> Result<Self, Rejection> {
        let to_conflict = |detail: String| Rejection::new(RejectionCode::Conflict, detail);
        let held = self.records.get(first_index..).ok_or_else(|| {
            to_conflict(format!("the key list omits {first_index} root records, and {} are known", self.records.len()))
        })?;
        if held.iter().zip(records).any(|(held, record)| held != record) {
            return Err(to_conflict("the root key has committed another successor, which cannot be replaced".into()));
        }
        let records = records.get(held.len()..).ok_or_else(|| to_conflict("the key list is outdated".into()))?;
        records.iter().cloned().try_fold(self.clone(), Self::append_record)
    }

    /// Appends the record in which `signer`, the last key that the chain names, commits to `successor_key`.
    pub(crate) fn sign_record(
        &self,
        signer: &RelayKeys,
        successor_key: PublicKey,
        restore_hash: Option<Hash>,
    ) -> Result<Self, Rejection> {
        let mut record = wire::RootRecord {
            successor_key: successor_key.to_wire(),
            restore_hash: Vec::from_iter(restore_hash.into_iter().flatten()).into(),
            ..Default::default()
        };
        record.signature = signer.sign_digest(&self.hash_next_record(&record));
        self.clone().append_record(record)
    }

    fn append_record(mut self, record: wire::RootRecord) -> Result<Self, Rejection> {
        let (index, successor_key) = (self.records.len(), PublicKey::from_bytes(&record.successor_key)?);
        if index == MAX_ROOT_COUNT {
            return Err(Rejection::malformed(format!("the network has had its limit of {MAX_ROOT_COUNT} root keys")));
        }
        if self.keys.contains(&successor_key) || ![0, size_of::<Hash>()].contains(&record.restore_hash.len()) {
            return Err(Rejection::malformed(format!("root record {index} repeats a key or has an invalid hash")));
        }
        if !self.keys[index].has_signed(&self.hash_next_record(&record), &record.signature) {
            let detail = format!("root record {index} is not signed by the committed key");
            return Err(Rejection::new(RejectionCode::Unauthorized, detail));
        }
        self.keys.push(successor_key);
        self.records.push(record);
        Ok(self)
    }

    fn hash_next_record(&self, record: &wire::RootRecord) -> Hash {
        let index = (self.records.len() as u32).to_le_bytes();
        hash_parts("selkie root record v1", &[&self.network_id.0, &index, &record.successor_key, &record.restore_hash])
    }

    /// Refuses a chain whose last restore is neither by the current root key nor the one that its rotation has named.
    pub(crate) fn check_last_restore(&self, time: Timestamp, hash: Option<Hash>) -> Result<(), Rejection> {
        let is_named = |record: &wire::RootRecord| record.restore_hash == hash.as_slice().as_flattened();
        if time >= self.get_start_time() || self.records.last().is_some_and(is_named) {
            return Ok(());
        }
        let detail = "the chain's last restore is not the one that the root key's rotation names";
        Err(Rejection::new(RejectionCode::BadCertificate, detail))
    }
}
