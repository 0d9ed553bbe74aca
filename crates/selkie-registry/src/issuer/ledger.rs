//! The issuer's durable record of which credentials and refunds it has redeemed.

use std::collections::HashMap;
use std::io;

use parking_lot::Mutex;
use selkie_protocol::{Hash, take_prefix};
use selkie_storage::{Location, SegmentId, Storage, StorageError};
use serde::{Deserialize, Serialize};

use super::OpenError;
use crate::codec;

const SEGMENT: SegmentId = SegmentId { kind: "issuer", number: 0 };

/// A truncated hash, from which neither a credential nor an owner key can be recovered.
type Digest = [u8; 16];

#[derive(Default, Serialize, Deserialize)]
struct Record {
    claim: Digest,
    blinded_message: Digest,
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
                // An append of many records could be torn beyond what `read_claims` takes for a crash.
                let records =
                    claims.iter().map(|(&claim, &blinded_message)| codec::encode(&Record { claim, blinded_message }));
                copy.replace(SEGMENT, records).map_err(|cause| OpenError::from_storage(name, cause))?;
            }
        }
        Ok(Self { claims: Mutex::new(claims), storage })
    }

    /// Returns whether `claim` is spent. Blocks.
    pub fn is_spent(&self, claim: &Hash) -> bool {
        self.claims.lock().contains_key(&take_prefix(claim))
    }

    /// Durably spends `claim` on the message with `message_hash`. Returns false if it is spent on another. Blocks.
    pub fn spend_claim(&self, claim: &Hash, message_hash: &Hash) -> io::Result<bool> {
        let record = Record { claim: take_prefix(claim), blinded_message: take_prefix(message_hash) };
        let mut claims = self.claims.lock();
        if let Some(blinded_message) = claims.get(&record.claim) {
            return Ok(*blinded_message == record.blinded_message);
        }
        for copy in [&self.storage.mirror, &self.storage.data] {
            copy.append(SEGMENT, [codec::encode(&record)]).map_err(io::Error::other)?;
        }
        claims.insert(record.claim, record.blinded_message);
        Ok(true)
    }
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
