//! The encoding of shares on disk and on the wire.

use std::collections::{BTreeSet, HashSet};

use bytes::Bytes;
use selkie_protocol::{Epoch, Evidence, Rejection, RelayId, Timestamp, split_chunks};
use selkie_rln::{Nullifier, Share, ShareValue, Signal};
use selkie_storage::{Integrity, PreservedSegment, SegmentId, Storage, StorageError};

const RECORD_BYTES: usize = 96;
/// The most records in one merge page, forwarded page or storage record.
pub const MAX_PAGE_RECORDS: usize = 2048;

/// A validator's peers in one cell then stay within the eighth of the disk that the store leaves.
const SINGLE_SOURCE_DISK_DIVISOR: u64 = 64;

/// How many records one peer can add to a disk of `capacity_bytes` by one merge or repair, although it can have made them up.
pub fn compute_single_source_limit(capacity_bytes: u64) -> u64 {
    capacity_bytes / SINGLE_SOURCE_DISK_DIVISOR / RECORD_BYTES as u64
}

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

/// How far a departed relay had forwarded a backlog when its data transfer was done.
///
/// It is stored as `record_count` in 8 little-endian bytes, the version, `is_delivered`, and each id in 4 little-endian
/// bytes. No page of records has that length, so earlier releases skip it.
pub struct ForwardingProgress {
    pub record_count: usize,
    /// Whether every peer has got the records, and only read errors have them repeated.
    pub is_delivered: bool,
    /// The peers that lack some of the records.
    pub pending_ids: BTreeSet<RelayId>,
}

impl ForwardingProgress {
    const VERSION: u8 = 1;

    fn encode(&self) -> Vec<u8> {
        let header =
            (self.record_count as u64).to_le_bytes().into_iter().chain([Self::VERSION, self.is_delivered.into()]);
        header.chain(self.pending_ids.iter().flat_map(|id| id.0.to_le_bytes())).collect()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (record_count, [Self::VERSION, is_delivered, ids @ ..]) = bytes.split_first_chunk()? else { return None };
        let ids = split_chunks("pending_ids", ids).ok()?;
        Some(Self {
            record_count: u64::from_le_bytes(*record_count).try_into().ok()?,
            is_delivered: *is_delivered != 0,
            pending_ids: ids.iter().map(|&id| RelayId(u32::from_le_bytes(id))).collect(),
        })
    }
}

/// A kind of segment that holds one epoch's records. Each storage record is the time of its write, as 8 little-endian
/// bytes, and then a page of records. A backlog can also have a [`ForwardingProgress`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordLog {
    kind: &'static str,
    backup_kind: &'static str,
}

impl RecordLog {
    /// Every share that the validator has recorded.
    pub const ALL: Self = Self { kind: "shares-v1", backup_kind: "shares-v1-unreadable" };
    /// The shares that got no certificate, until the rest of their groups have them.
    pub const UNCERTIFIED: Self = Self { kind: "handoff-v1", backup_kind: "handoff-v1-unreadable" };
    /// The same for the shares that other validators have forwarded, and can have made up.
    pub const KEPT: Self = Self { kind: "kept-shares-v1", backup_kind: "kept-shares-v1-unreadable" };
    /// Has the records of [`Self::ALL`] for an epoch in which a start could not read those, until their groups have them.
    /// Its own segment has no records.
    pub const REREAD: Self = Self { kind: "reread-shares-v1", backup_kind: "reread-shares-v1-unreadable" };

    fn get_segment(self, epoch: Epoch) -> PreservedSegment {
        PreservedSegment { segment: SegmentId { kind: self.kind, number: epoch.0 }, backup_kind: self.backup_kind }
    }

    pub fn append(
        self,
        storage: &Storage,
        epoch: Epoch,
        time: Timestamp,
        records: &[Record],
    ) -> Result<(), StorageError> {
        let encode_page = |page| [&time.0.to_le_bytes()[..], &Record::encode_list(page)].concat();
        let preserved = self.get_segment(epoch);
        let append_pages =
            || storage.append(preserved.segment, records.chunks(MAX_PAGE_RECORDS).map(encode_page)).map(drop);
        match append_pages() {
            Err(StorageError::Corrupt { .. }) => preserved.discard_damage(storage).and_then(|()| append_pages()),
            result => result,
        }
    }

    /// Appends a page without records, if the segment of `epoch` exists. A damaged segment is left as it is.
    pub fn append_empty_page(self, storage: &Storage, epoch: Epoch, time: Timestamp) -> Result<(), StorageError> {
        let segment = self.get_segment(epoch).segment;
        if storage.get_length(segment) == 0 {
            Ok(())
        } else {
            storage.append(segment, [time.0.to_le_bytes()]).map(drop)
        }
    }

    pub fn append_progress(
        self,
        storage: &Storage,
        epoch: Epoch,
        progress: &ForwardingProgress,
    ) -> Result<(), StorageError> {
        storage.append(self.get_segment(epoch).segment, [progress.encode()]).map(drop)
    }

    /// Returns the progress at the end of the intact segment of `epoch`. A later page has outdated any other.
    pub fn read_progress(self, storage: &Storage, epoch: Epoch) -> Option<ForwardingProgress> {
        let mut progress = None;
        let keep_last = |_, bytes: Bytes| progress = ForwardingProgress::decode(&bytes);
        let integrity = storage.inspect_segment(self.get_segment(epoch).segment, keep_last).ok()?;
        progress.filter(|_| integrity == Integrity::Intact)
    }

    /// Makes the records that an earlier process has written to the intact segment of `epoch` durable.
    pub fn sync_inherited(self, storage: &Storage, epoch: Epoch) -> Result<(), StorageError> {
        match storage.scan_with(self.get_segment(epoch).segment, |_, _| {}) {
            Err(StorageError::Corrupt { .. }) => Ok(()),
            result => result,
        }
    }

    /// Calls `visit` once with each intact page of `epoch`. Returns false if a later call may find more.
    pub fn scan_pages(
        self,
        storage: &Storage,
        epoch: Epoch,
        mut visit: impl FnMut(Timestamp, Vec<Record>),
    ) -> Result<bool, StorageError> {
        let preserved = if self == Self::REREAD { Self::ALL } else { self }.get_segment(epoch);
        let (backups, mut seen_pages, mut is_complete) = (preserved.list_backups(storage), HashSet::new(), true);
        for &segment in backups.iter().chain([&preserved.segment]) {
            let integrity = storage.inspect_segment(segment, |_, bytes| {
                if (backups.is_empty() || seen_pages.insert(bytes.clone()))
                    && let Some((time, records)) = bytes.split_first_chunk()
                    && let Ok(records) = Record::decode_list(records)
                {
                    visit(Timestamp(u64::from_le_bytes(*time)), records);
                }
            })?;
            if integrity == Integrity::Unreadable {
                tracing::warn!(%segment, "some shares are unreadable, and will be read again");
                is_complete = false;
            }
        }
        Ok(is_complete)
    }

    #[cfg(test)]
    pub fn read_pages(self, storage: &Storage, epoch: Epoch) -> Result<Vec<(Timestamp, Vec<Record>)>, StorageError> {
        let mut pages = Vec::new();
        self.scan_pages(storage, epoch, |time, records| pages.push((time, records)))?;
        Ok(pages)
    }

    #[cfg(test)]
    pub fn read_records(self, storage: &Storage, epoch: Epoch) -> Result<Vec<Record>, StorageError> {
        Ok(self.read_pages(storage, epoch)?.into_iter().flat_map(|(_, records)| records).collect())
    }

    /// The epochs that have a segment or a backup, oldest first.
    pub fn list_epochs(self, storage: &Storage) -> Result<Vec<Epoch>, StorageError> {
        let mut numbers = BTreeSet::from_iter(storage.list(self.kind)?);
        numbers.extend(PreservedSegment::list_segment_numbers(storage, self.backup_kind)?);
        Ok(numbers.into_iter().map(Epoch).collect())
    }

    pub fn remove(self, storage: &Storage, epoch: Epoch) -> Result<(), StorageError> {
        let preserved = self.get_segment(epoch);
        let mut segments = preserved.list_backups(storage).into_iter().chain([preserved.segment]);
        segments.try_for_each(|segment| storage.remove(segment))
    }

    pub fn remove_before(self, storage: &Storage, first_kept: Epoch) -> Result<(), StorageError> {
        let mut expired = self.list_epochs(storage)?.into_iter().filter(|&epoch| epoch < first_kept);
        expired.try_for_each(|epoch| self.remove(storage, epoch))
    }
}
