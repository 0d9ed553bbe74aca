//! The issuer's durable record of which credentials and refunds it has redeemed.

use std::collections::HashMap;
use std::io;

use parking_lot::Mutex;
use selkie_protocol::{Hash, hash_bytes, take_prefix};
use selkie_storage::{Location, SegmentId, Storage, StorageError};
use serde::{Deserialize, Serialize};

use super::OpenError;
use crate::codec;

const SEGMENT: SegmentId = SegmentId { kind: "issuer", number: 0 };
/// Its one record is a [`Pairing`].
const PAIRING_SEGMENT: SegmentId = SegmentId { kind: "issuer-pairing-v1", number: 0 };

/// A truncated hash, from which neither a credential nor an owner key can be recovered.
type Digest = [u8; 16];

/// A page of a ledger with ten million claims has 20 MB.
pub const PAGE_COUNT: u8 = 16;
/// Stands for the message of a claim that two ledgers have bound to different ones, so that neither is signed any more.
const NO_MESSAGE: Digest = [0; 16];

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
    /// The ledger has never had the partner's records.
    Joining,
    Paired,
}

type Claims = HashMap<Digest, Digest>;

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
    claims: Mutex<Claims>,
}

impl ClaimLedger {
    /// Reads both copies, and adds to each the claims that only the other has. Refuses a damaged copy. Blocks.
    pub fn open(storage: LedgerStorage) -> Result<Self, OpenError> {
        let data_claims = read_claims(&storage.data, "--data")?;
        let mirror_claims = read_claims(&storage.mirror, "--mirror")?;
        // The mirror is written first, so it has the later record of a claim whose first write has failed.
        let claims: Claims =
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
        Ok(Self { claims: Mutex::new(claims), storage })
    }

    /// Returns whether `claim` is spent. Blocks.
    pub fn is_spent(&self, claim: &Hash) -> bool {
        self.claims.lock().contains_key(&take_prefix(claim))
    }

    /// Returns whether the ledger has `record`. Blocks.
    pub fn has_record(&self, record: &Record) -> bool {
        self.claims.lock().get(&record.claim) == Some(&record.blinded_message)
    }

    /// Durably adds `record`. Returns false if its claim is spent on another message. Blocks.
    pub fn spend_claim(&self, record: Record) -> io::Result<bool> {
        let mut claims = self.claims.lock();
        if let Some(blinded_message) = claims.get(&record.claim) {
            return Ok(*blinded_message == record.blinded_message);
        }
        for copy in self.list_copies() {
            copy.append(SEGMENT, [codec::encode(&record)]).map_err(io::Error::other)?;
        }
        claims.insert(record.claim, record.blinded_message);
        Ok(true)
    }

    /// Returns the records of one of [`PAGE_COUNT`] pages. Blocks.
    pub fn list_page(&self, page_index: u8) -> Vec<Record> {
        list_records(&self.claims.lock()).filter(|record| record.claim[0] % PAGE_COUNT == page_index).collect()
    }

    /// Durably adds the `records` of the partner's ledger. Blocks.
    pub fn merge_records(&self, records: &[Record]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let mut claims = self.claims.lock();
        for record in records {
            let message = claims.entry(record.claim).or_insert(record.blinded_message);
            if *message != record.blinded_message {
                *message = NO_MESSAGE;
            }
        }
        self.list_copies().into_iter().try_for_each(|copy| write_claims(copy, &claims)).map_err(io::Error::other)
    }

    /// Returns the higher pairing of the two copies. Blocks.
    pub fn read_pairing(&self) -> io::Result<Pairing> {
        self.list_copies().into_iter().try_fold(Pairing::Single, |pairing, copy| {
            let record = copy.scan_intact(PAIRING_SEGMENT).map_err(io::Error::other)?.pop();
            Ok(record.map(|(_, record)| codec::decode(&record)).transpose()?.unwrap_or(pairing).max(pairing))
        })
    }

    /// Blocks.
    pub fn write_pairing(&self, pairing: Pairing) -> io::Result<()> {
        let write_copy = |copy: &Storage| copy.replace(PAIRING_SEGMENT, [codec::encode(&pairing)]).map(drop);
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
    claims.collect::<io::Result<_>>().map_err(|cause| OpenError::ClaimLedger { name, cause })
}

/// Drops the damaged records of the copy in `storage`. Their claims can be spent once more unless the other copy has
/// them. Returns the number of records that remain. Blocks.
pub fn repair_ledger(storage: &Storage) -> Result<usize, StorageError> {
    let records = storage.scan_intact(SEGMENT)?;
    Ok(storage.replace(SEGMENT, records.into_iter().map(|(_, record)| record))?.len())
}
