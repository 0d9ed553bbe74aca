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

/// Binds each claim, a credential or a refund, to the one blinded message that it pays for.
pub struct Ledger {
    storage: Storage,
    /// Held across the write, so that two requests cannot both spend a claim.
    claims: Mutex<HashMap<Digest, Digest>>,
}

impl Ledger {
    /// Reads the ledger, and refuses a damaged one: no replica can supply the lost claims. Blocks.
    pub fn open(storage: Storage) -> Result<Self, OpenError> {
        // A crash tears one record at most, so a longer tail without an intact record held synced ones.
        let record_bytes = Location(0).skip_record(codec::encode(&Record::default()).len()).0;
        let torn_bytes = storage.check_segment(SEGMENT)?;
        if torn_bytes > record_bytes {
            let offset = storage.get_length(SEGMENT) - torn_bytes;
            return Err(StorageError::Corrupt { segment: SEGMENT, offset }.into());
        }
        let records = storage.scan(SEGMENT)?;
        if storage.get_length(SEGMENT) == 0 {
            // This keeps the file header out of the first record's write.
            storage.replace(SEGMENT, std::iter::empty::<&[u8]>())?;
        }
        let claims = records
            .iter()
            .map(|(_, record)| codec::decode(record).map(|record: Record| (record.claim, record.blinded_message)));
        Ok(Self { claims: Mutex::new(claims.collect::<io::Result<_>>().map_err(OpenError::Ledger)?), storage })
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
        self.storage.append(SEGMENT, [codec::encode(&record)]).map_err(io::Error::other)?;
        claims.insert(record.claim, record.blinded_message);
        Ok(true)
    }
}

/// Drops the damaged records of the ledger in `storage`, whose claims can then be spent once more. Returns the number
/// of records that remain. Blocks.
pub fn repair_ledger(storage: &Storage) -> Result<usize, StorageError> {
    let records = storage.scan_intact(SEGMENT)?;
    Ok(storage.replace(SEGMENT, records.into_iter().map(|(_, record)| record))?.len())
}
