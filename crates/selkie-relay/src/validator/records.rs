//! The shares that a validator has seen in one epoch, and their encoding on disk and on the wire.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use bytes::Bytes;
use selkie_protocol::{Epoch, Evidence, Rejection, Timestamp, split_chunks};
use selkie_rln::{Nullifier, Share, ShareValue, Signal};
use selkie_storage::{SegmentId, Storage, StorageError};

const RECORD_BYTES: usize = 96;
/// The most records in one frame or storage record.
pub const MAX_PAGE_RECORDS: usize = 2048;
/// The most handed-off shares remembered per epoch.
const MAX_UNVERIFIED_SHARES: usize = 100_000;

/// A share and its nullifier.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Record {
    pub nullifier: Nullifier,
    pub share: Share,
}

impl Record {
    pub fn encode_list<'a>(records: impl IntoIterator<Item = &'a Self>) -> Bytes {
        let fields =
            |record: &Self| [*record.nullifier.as_bytes(), *record.share.x.as_bytes(), *record.share.y.as_bytes()];
        records.into_iter().map(fields).collect::<Vec<_>>().into_flattened().into_flattened().into()
    }

    pub fn decode_list(bytes: &[u8]) -> Result<Vec<Self>, Rejection> {
        let chunks = split_chunks::<RECORD_BYTES>("records", bytes)?;
        if chunks.len() > MAX_PAGE_RECORDS {
            return Err(Rejection::malformed(format!(
                "{} records exceed the page size {MAX_PAGE_RECORDS}",
                chunks.len()
            )));
        }
        let decode = |chunk: &[u8; RECORD_BYTES]| {
            let share = Share { x: Signal::from_bytes(&chunk[32..64])?, y: ShareValue::from_bytes(&chunk[64..])? };
            Ok(Self { nullifier: Nullifier::from_bytes(&chunk[..32])?, share })
        };
        chunks.iter().map(decode).collect()
    }

    /// The evidence that this record and `other`, a share of the same nullifier, give. There is none if the signals
    /// are equal, or if a lying peer made up one of the shares.
    pub fn find_evidence(&self, other: Share) -> Option<Evidence> {
        if self.nullifier.has_shares(self.share, other) { Evidence::new(self.share, other).ok() } else { None }
    }
}

/// A kind of segment that holds one epoch's records. Each storage record is the time of its write, as 8 little-endian
/// bytes, and then a page of records.
#[derive(Clone, Copy)]
pub struct RecordLog(&'static str);

impl RecordLog {
    /// Every share that the validator has recorded.
    pub const ALL: Self = Self("shares-v1");
    /// The shares that got no certificate, until the rest of their groups have them.
    pub const UNCERTIFIED: Self = Self("handoff-v1");

    fn get_segment(self, epoch: Epoch) -> SegmentId {
        SegmentId { kind: self.0, number: epoch.0 }
    }

    pub fn append(
        self,
        storage: &Storage,
        epoch: Epoch,
        time: Timestamp,
        records: &[Record],
    ) -> Result<(), StorageError> {
        let encode_page = |page| [&time.0.to_le_bytes()[..], &Record::encode_list(page)].concat();
        storage.append(self.get_segment(epoch), records.chunks(MAX_PAGE_RECORDS).map(encode_page)).map(drop)
    }

    /// Reads the pages of `epoch`, each with the time of its write.
    pub fn read_pages(self, storage: &Storage, epoch: Epoch) -> Result<Vec<(Timestamp, Vec<Record>)>, StorageError> {
        let decode_page = |(_, bytes): (_, Bytes)| {
            let (time, records) = bytes.split_first_chunk()?;
            Some((Timestamp(u64::from_le_bytes(*time)), Record::decode_list(records).ok()?))
        };
        Ok(storage.scan(self.get_segment(epoch))?.into_iter().filter_map(decode_page).collect())
    }

    pub fn read_records(self, storage: &Storage, epoch: Epoch) -> Result<Vec<Record>, StorageError> {
        Ok(self.read_pages(storage, epoch)?.into_iter().flat_map(|(_, records)| records).collect())
    }

    /// The epochs that have a segment, oldest first.
    pub fn list_epochs(self, storage: &Storage) -> Result<Vec<Epoch>, StorageError> {
        Ok(storage.list(self.0)?.into_iter().map(Epoch).collect())
    }

    pub fn remove(self, storage: &Storage, epoch: Epoch) -> Result<(), StorageError> {
        storage.remove(self.get_segment(epoch))
    }

    pub fn remove_before(self, storage: &Storage, first_kept: Epoch) -> Result<(), StorageError> {
        let mut expired = self.list_epochs(storage)?.into_iter().filter(|&epoch| epoch < first_kept);
        expired.try_for_each(|epoch| self.remove(storage, epoch))
    }
}

struct Slot {
    index: u32,
    has_conflict: bool,
    is_certified: bool,
}

/// What [`EpochRecords::insert`] found.
pub enum Insertion {
    First,
    Repeated,
    /// The nullifier has another share, so it gets no more votes.
    Conflict(Option<Evidence>),
}

/// One epoch's records. They only grow, so an index into them is a stable cursor.
#[derive(Default)]
pub struct EpochRecords {
    /// The first share of each nullifier, and the first that conflicts with it.
    records: Vec<Record>,
    slots: HashMap<Nullifier, Slot>,
    /// Shares that peers have handed off. They are unverified, so they can expose an offender but block no vote.
    unverified_shares: HashMap<Nullifier, Share>,
    /// How many of `records` are on disk.
    pub written_count: usize,
}

impl EpochRecords {
    /// Restores the records that a segment holds.
    pub fn restore(records: Vec<Record>) -> Self {
        let mut restored = Self::default();
        for record in records {
            restored.insert(record);
        }
        restored.written_count = restored.records.len();
        restored
    }

    pub fn as_slice(&self) -> &[Record] {
        &self.records
    }

    pub fn insert(&mut self, record: Record) -> Insertion {
        match self.slots.entry(record.nullifier) {
            Entry::Vacant(entry) => {
                let evidence =
                    self.unverified_shares.remove(&record.nullifier).and_then(|share| record.find_evidence(share));
                let has_conflict = evidence.is_some();
                entry.insert(Slot { index: self.records.len() as u32, has_conflict, is_certified: false });
                self.records.push(record);
                if has_conflict { Insertion::Conflict(evidence) } else { Insertion::First }
            }
            Entry::Occupied(entry) => {
                let slot = entry.into_mut();
                let first = self.records[slot.index as usize];
                if first == record && !slot.has_conflict {
                    return Insertion::Repeated;
                }
                if !std::mem::replace(&mut slot.has_conflict, true) {
                    self.records.push(record);
                }
                Insertion::Conflict(record.find_evidence(first.share))
            }
        }
    }

    /// Matches a handed-off share against the known ones, and remembers it if there is none.
    pub fn match_handoff(&mut self, record: Record) -> Option<Evidence> {
        let recorded = self.slots.get(&record.nullifier).map(|slot| self.records[slot.index as usize].share);
        let known = recorded.or_else(|| self.unverified_shares.get(&record.nullifier).copied());
        if known.is_none() && self.unverified_shares.len() < MAX_UNVERIFIED_SHARES {
            self.unverified_shares.insert(record.nullifier, record.share);
        }
        record.find_evidence(known?)
    }

    pub fn has_one_share(&self, nullifier: &Nullifier) -> bool {
        self.slots.get(nullifier).is_some_and(|slot| !slot.has_conflict)
    }

    pub fn mark_certified(&mut self, nullifier: &Nullifier) {
        if let Some(slot) = self.slots.get_mut(nullifier) {
            slot.is_certified = true;
        }
    }

    pub fn is_certified(&self, nullifier: &Nullifier) -> bool {
        self.slots.get(nullifier).is_some_and(|slot| slot.is_certified)
    }
}
