//! The issuer's durable record of which credentials and refunds it has redeemed.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;

use parking_lot::Mutex;
use selkie_protocol::{Hash, hash_bytes, take_prefix};
use selkie_storage::{Location, SegmentId, Storage, StorageError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::OpenError;
use super::replicas::ReplicaSetId;
use super::takeover::{Generation, TakeoverAttempt, to_ledger_error};
use crate::codec;

const SEGMENT: SegmentId = SegmentId { kind: "issuer", number: 0 };
/// Its one record is a [`Pairing`].
const PAIRING_SEGMENT: SegmentId = SegmentId { kind: "issuer-pairing-v1", number: 0 };
/// Exists from a takeover until the next merge, or until the partner takes over too.
const TAKEOVER_SEGMENT: SegmentId = SegmentId { kind: "issuer-takeover-v1", number: 0 };
/// Its one record is a [`Generation`].
const GENERATION_SEGMENT: SegmentId = SegmentId { kind: "issuer-generation-v1", number: 0 };
/// Its one record is a set of [`TakeoverAttempt`].
const ATTEMPTS_SEGMENT: SegmentId = SegmentId { kind: "issuer-attempts-v1", number: 0 };
/// Its one record is a [`ReplicaSetId`].
const REPLICAS_SEGMENT: SegmentId = SegmentId { kind: "issuer-replicas-v1", number: 0 };

/// A truncated hash, from which neither a credential nor an owner key can be recovered.
type Digest = [u8; 16];

/// A page of a ledger with ten million claims has 20 MB.
pub const PAGE_COUNT: u8 = 16;
/// Stands for the message of a claim that two ledgers have bound to different ones, so that neither is signed any more.
const NO_MESSAGE: Digest = [0; 16];
/// Stands for the message in a stored record that cancels the earlier ones of its claim, for which nothing was signed.
const RELEASED: Digest = [0xff; 16];
/// Starts the claim of a record that holds a [`Generation`]. Its first byte selects page 0, which a merge reads first.
const GENERATION_PREFIX: [u8; 12] = *b"\0generation1";

/// A spent claim.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Record {
    claim: Digest,
    blinded_message: Digest,
}

impl Record {
    pub fn new(claim: &Hash, blinded_message: &[u8]) -> Self {
        Self { claim: take_prefix(claim), blinded_message: take_prefix(&hash_bytes(blinded_message)) }
    }

    /// Returns a record that release 0.4.0 merges like a spent claim, so that its ledger has `generation` after an upgrade.
    pub fn encode_generation(generation: Generation) -> Self {
        let claim = [&GENERATION_PREFIX[..], &generation.takeover_count.to_le_bytes()[..4]].concat();
        Self { claim: std::array::from_fn(|index| claim[index]), blinded_message: generation.seed }
    }

    /// Reverses [`Self::encode_generation`].
    pub fn decode_generation(&self) -> Option<Generation> {
        let takeover_count = u32::from_le_bytes(self.claim.strip_prefix(&GENERATION_PREFIX)?.try_into().ok()?);
        Some(Generation { takeover_count: takeover_count.into(), seed: self.blinded_message })
    }
}

/// A response of release 0.4.0 has no other field that could carry a generation.
impl From<Generation> for Record {
    fn from(generation: Generation) -> Self {
        Self { claim: generation.seed, blinded_message: generation.takeover_count.to_le_bytes() }
    }
}

impl From<Record> for Generation {
    fn from(record: Record) -> Self {
        Self { seed: record.claim, takeover_count: u128::from_le_bytes(record.blinded_message) }
    }
}

impl From<TakeoverAttempt> for Record {
    fn from(attempt: TakeoverAttempt) -> Self {
        Self { claim: attempt.nonce, blinded_message: attempt.takeover_count.to_le_bytes() }
    }
}

impl From<Record> for TakeoverAttempt {
    fn from(record: Record) -> Self {
        Self { nonce: record.claim, takeover_count: u128::from_le_bytes(record.blinded_message) }
    }
}

/// Returns a value that does not depend on the order of `records`.
pub fn compute_fingerprint(records: &[Record]) -> u128 {
    let hash_record = |record: &Record| hash_bytes([record.claim, record.blinded_message].as_flattened());
    records.iter().fold(0, |sum, record| sum ^ u128::from_le_bytes(take_prefix(&hash_record(record))))
}

/// Whether a second issuer can be spending the same claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pairing {
    Single,
    /// The ledger can lack records of the partner.
    Joining,
    Paired,
}

type Claims = HashMap<Digest, Digest>;

struct LedgerState {
    claims: Claims,
    /// The claims that only this ledger is known to have. Nothing is signed for them yet, so they can be released.
    provisional_claims: HashSet<Digest>,
}

impl LedgerState {
    fn get_final_message(&self, claim: &Digest) -> Option<&Digest> {
        self.claims.get(claim).filter(|_| !self.provisional_claims.contains(claim))
    }
}

/// The two copies of the ledger. Each restores what a loss, a rollback or a truncation has taken from the other.
pub struct LedgerStorage {
    /// The only copy that earlier releases wrote.
    pub data: Storage,
    /// The second copy, in another directory.
    pub mirror: Storage,
}

/// Binds each claim, a credential or a refund, to the one blinded message that it pays for.
pub struct ClaimLedger {
    storage: LedgerStorage,
    /// Held across the write, so that two requests cannot both spend a claim.
    state: Mutex<LedgerState>,
}

impl ClaimLedger {
    /// Reads both copies, and adds to each the claims that only the other has. Refuses a damaged copy. Blocks.
    pub fn open(storage: LedgerStorage) -> Result<Self, OpenError> {
        let data_claims = read_claims(&storage.data, "--data")?;
        let mirror_claims = read_claims(&storage.mirror, "--mirror")?;
        // The mirror is written first, so it has the later record of a claim whose first write has failed.
        let mut claims: Claims =
            data_claims.iter().chain(&mirror_claims).map(|(claim, message)| (*claim, *message)).collect();
        for (copy, held, name) in [(&storage.data, data_claims, "--data"), (&storage.mirror, mirror_claims, "--mirror")]
        {
            if held != claims {
                tracing::warn!(
                    record_count = claims.len() - held.len(),
                    "copying the ledger's missing records to {name}"
                );
                write_claims(copy, &claims).map_err(|cause| OpenError::from_storage(name, cause))?;
            }
        }
        let generations = list_records(&claims).filter_map(|record| record.decode_generation());
        let merged_generation = generations.filter(|generation| generation.seed != NO_MESSAGE).max();
        claims.retain(|claim, _| !claim.starts_with(&GENERATION_PREFIX));
        let ledger = Self { state: Mutex::new(LedgerState { claims, provisional_claims: HashSet::new() }), storage };
        if let Some(generation) = merged_generation
            && ledger.read_generation().map_err(to_ledger_error)? < merged_generation
        {
            ledger.write_generation(generation).map_err(to_ledger_error)?;
        }
        Ok(ledger)
    }

    /// Returns whether no claim is spent. Blocks.
    pub fn is_empty(&self) -> bool {
        self.state.lock().claims.is_empty()
    }

    /// Returns whether `claim` is spent. Blocks.
    pub fn is_spent(&self, claim: &Hash) -> bool {
        self.state.lock().get_final_message(&take_prefix(claim)).is_some()
    }

    /// Returns whether the ledger has `record`. Blocks.
    pub fn has_record(&self, record: &Record) -> bool {
        self.state.lock().get_final_message(&record.claim) == Some(&record.blinded_message)
    }

    /// Durably adds `record`. Returns false if its claim is spent on another message, and `None` while the claim is
    /// provisional for another. Blocks.
    pub fn spend_claim(&self, record: Record) -> io::Result<Option<bool>> {
        let mut state = self.state.lock();
        let is_spent = self.add_record(&mut state, record)?;
        if is_spent == Some(true) {
            state.provisional_claims.remove(&record.claim);
        }
        Ok(is_spent)
    }

    /// Like [`Self::spend_claim`], but a new record is provisional until that or [`Self::release_claim`] follows. Blocks.
    pub fn propose_claim(&self, record: Record) -> io::Result<Option<bool>> {
        self.add_record(&mut self.state.lock(), record)
    }

    fn add_record(&self, state: &mut LedgerState, record: Record) -> io::Result<Option<bool>> {
        if let Some(blinded_message) = state.claims.get(&record.claim) {
            let is_same = *blinded_message == record.blinded_message;
            return Ok((is_same || !state.provisional_claims.contains(&record.claim)).then_some(is_same));
        }
        for copy in self.list_copies() {
            copy.append(SEGMENT, [codec::encode(&record)])
                .map_err(io::Error::other)
                .inspect_err(|_| self.append_release(record.claim))?;
        }
        state.claims.insert(record.claim, record.blinded_message);
        state.provisional_claims.insert(record.claim);
        Ok(Some(true))
    }

    /// Removes `record` if it is provisional. Blocks.
    pub fn release_claim(&self, record: Record) {
        let mut state = self.state.lock();
        if state.claims.get(&record.claim) == Some(&record.blinded_message)
            && state.provisional_claims.remove(&record.claim)
        {
            state.claims.remove(&record.claim);
            self.append_release(record.claim);
        }
    }

    /// After a failure, the next start can find `claim` spent on its message, as after a lost response.
    fn append_release(&self, claim: Digest) {
        for copy in self.list_copies() {
            _ = copy.append(SEGMENT, [codec::encode(&Record { claim, blinded_message: RELEASED })]);
        }
    }

    /// Returns the records of one of [`PAGE_COUNT`] pages. They become final, because a merge relies on them. Blocks.
    pub fn list_page(&self, page_index: u8) -> Vec<Record> {
        let (mut state, is_in_page) = (self.state.lock(), |claim: &Digest| claim[0] % PAGE_COUNT == page_index);
        state.provisional_claims.retain(|claim| !is_in_page(claim));
        list_records(&state.claims).filter(|record| is_in_page(&record.claim)).collect()
    }

    /// Durably adds the `records` of the partner's ledger. After a failure, the next merge finds them missing. Blocks.
    pub fn merge_records(&self, records: &[Record]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let mut state = self.state.lock();
        let mut claims = state.claims.clone();
        for record in records {
            let message = claims.entry(record.claim).or_insert(record.blinded_message);
            if *message != record.blinded_message {
                *message = NO_MESSAGE;
            }
            state.provisional_claims.remove(&record.claim);
        }
        self.list_copies().into_iter().try_for_each(|copy| write_claims(copy, &claims)).map_err(io::Error::other)?;
        state.claims = claims;
        Ok(())
    }

    /// Returns whether both copies record a takeover that no merge has followed. Blocks.
    pub fn has_taken_over(&self) -> bool {
        self.list_copies().into_iter().all(|copy| copy.get_length(TAKEOVER_SEGMENT) > 0)
    }

    /// Returns whether release 0.4.0 has taken over with this ledger, which the registry has not recorded. Blocks.
    pub fn has_unrecorded_takeover(&self) -> io::Result<bool> {
        Ok(self.read_max_value(PAIRING_SEGMENT)? == Some(Pairing::Single) && !self.has_taken_over())
    }

    /// Records a takeover with which `generation` starts. Blocks.
    pub fn record_takeover(&self, generation: Generation) -> io::Result<()> {
        self.write_generation(generation)?;
        let write_copy = |copy: &Storage| copy.replace(TAKEOVER_SEGMENT, [[]]).map(drop);
        self.list_copies().into_iter().try_for_each(write_copy).map_err(io::Error::other)?;
        self.write_pairing(Pairing::Single)?;
        self.list_copies().into_iter().try_for_each(|copy| copy.remove(ATTEMPTS_SEGMENT)).map_err(io::Error::other)
    }

    /// Records what an answer of the partner has shown, which outdates an own takeover. Blocks.
    pub fn record_contact(&self, pairing: Pairing) -> io::Result<()> {
        if self.read_pairing()? != pairing || pairing == Pairing::Paired {
            self.write_pairing(pairing)?;
        }
        self.list_copies().into_iter().try_for_each(|copy| copy.remove(TAKEOVER_SEGMENT)).map_err(io::Error::other)
    }

    /// Returns the higher pairing of the two copies. Blocks.
    pub fn read_pairing(&self) -> io::Result<Pairing> {
        Ok(self.read_max_value(PAIRING_SEGMENT)?.unwrap_or(Pairing::Single))
    }

    /// Blocks.
    pub fn write_pairing(&self, pairing: Pairing) -> io::Result<()> {
        self.write_value(PAIRING_SEGMENT, &pairing)
    }

    /// Returns `None` before the first merge or takeover. Blocks.
    pub fn read_generation(&self) -> io::Result<Option<Generation>> {
        self.read_max_value(GENERATION_SEGMENT)
    }

    /// The ledger must have every claim of the earlier generations. Blocks.
    pub fn write_generation(&self, generation: Generation) -> io::Result<()> {
        self.write_value(GENERATION_SEGMENT, &generation)
    }

    /// Returns the attempts that are stored until [`Self::record_takeover`]. Blocks.
    pub fn read_attempts(&self) -> io::Result<BTreeSet<TakeoverAttempt>> {
        Ok(self.read_max_value(ATTEMPTS_SEGMENT)?.unwrap_or_default())
    }

    /// Blocks.
    pub fn write_attempts(&self, attempts: &BTreeSet<TakeoverAttempt>) -> io::Result<()> {
        self.write_value(ATTEMPTS_SEGMENT, attempts)
    }

    /// Adds `new_attempts`, and drops the attempts of generations before the stored one. Blocks.
    pub fn add_attempts(&self, new_attempts: impl IntoIterator<Item = TakeoverAttempt>) -> io::Result<()> {
        let takeover_count = self.read_generation()?.map_or(0, |generation| generation.takeover_count);
        let stored_attempts = self.read_attempts()?;
        let attempts = stored_attempts.iter().copied().chain(new_attempts);
        let attempts = attempts.filter(|attempt| attempt.takeover_count >= takeover_count).collect();
        if stored_attempts == attempts { Ok(()) } else { self.write_attempts(&attempts) }
    }

    /// Drops the attempts of generations before the stored one. Blocks.
    pub fn prune_attempts(&self) -> io::Result<()> {
        self.add_attempts([])
    }

    /// Blocks.
    pub fn read_replica_set(&self) -> io::Result<Option<ReplicaSetId>> {
        self.read_max_value(REPLICAS_SEGMENT)
    }

    /// Blocks.
    pub fn write_replica_set(&self, id: ReplicaSetId) -> io::Result<()> {
        self.write_value(REPLICAS_SEGMENT, &id)
    }

    fn read_max_value<T: DeserializeOwned + Ord>(&self, segment: SegmentId) -> io::Result<Option<T>> {
        self.list_copies().into_iter().try_fold(None, |value, copy| {
            let record = copy.scan_intact(segment).map_err(io::Error::other)?.pop();
            Ok(record.map(|(_, record)| codec::decode(&record)).transpose()?.max(value))
        })
    }

    fn write_value(&self, segment: SegmentId, value: &impl Serialize) -> io::Result<()> {
        let write_copy = |copy: &Storage| copy.replace(segment, [codec::encode(value)]).map(drop);
        self.list_copies().into_iter().try_for_each(write_copy).map_err(io::Error::other)
    }

    /// In the order of writing.
    fn list_copies(&self) -> [&Storage; 2] {
        [&self.storage.mirror, &self.storage.data]
    }
}

fn list_records(claims: &Claims) -> impl Iterator<Item = Record> {
    claims.iter().map(|(&claim, &blinded_message)| Record { claim, blinded_message })
}

/// An append of many records could be torn beyond what [`read_claims`] takes for a crash.
fn write_claims(copy: &Storage, claims: &Claims) -> Result<(), StorageError> {
    copy.replace(SEGMENT, list_records(claims).map(|record| codec::encode(&record))).map(drop)
}

/// Reads the copy in the directory of the option `name`. The last record of a claim counts. Blocks.
fn read_claims(storage: &Storage, name: &'static str) -> Result<Claims, OpenError> {
    let read_records = || {
        // A crash tears one record at most, so a longer tail without an intact record held synced ones.
        let record_bytes = Location(0).skip_record(codec::encode(&Record::default()).len()).0;
        let torn_bytes = storage.check_segment(SEGMENT)?;
        if torn_bytes > record_bytes {
            return Err(StorageError::Corrupt { segment: SEGMENT, offset: storage.get_length(SEGMENT) - torn_bytes });
        }
        let records = storage.scan(SEGMENT)?;
        if storage.get_length(SEGMENT) == 0 {
            // This keeps the file header out of the first record's write.
            storage.replace(SEGMENT, std::iter::empty::<&[u8]>())?;
        }
        Ok(records)
    };
    let records = read_records().map_err(|cause| OpenError::from_storage(name, cause))?;
    let claims = records
        .iter()
        .map(|(_, record)| codec::decode(record).map(|record: Record| (record.claim, record.blinded_message)));
    let mut claims = claims.collect::<io::Result<Claims>>().map_err(|cause| OpenError::ClaimLedger { name, cause })?;
    // The other copy can have a later record of a released claim.
    claims.retain(|_, blinded_message| *blinded_message != RELEASED);
    Ok(claims)
}

/// Drops the damaged records of the copy in `storage`. Their claims can be spent once more unless the other copy has
/// them. Returns the number of records that remain. Blocks.
pub fn repair_ledger(storage: &Storage) -> Result<usize, StorageError> {
    let records = storage.scan_intact(SEGMENT)?;
    Ok(storage.replace(SEGMENT, records.into_iter().map(|(_, record)| record))?.len())
}
