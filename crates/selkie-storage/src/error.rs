//! The crate's error type.

use std::io;
use std::path::PathBuf;

use crate::format::{FORMAT_VERSION, MAX_RECORD_BYTES, SegmentId};

/// Why a storage operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot open data directory {}: {source}", directory.display())]
    Open { directory: PathBuf, source: io::Error },
    #[error("data directory {} is locked by another process", directory.display())]
    Locked { directory: PathBuf },
    #[error("cannot list the data directory: {0}")]
    List(#[source] io::Error),
    #[error("cannot read the free space of the data directory: {0}")]
    FreeSpace(#[source] io::Error),
    #[error("I/O error on segment {segment}: {source}")]
    Io { segment: SegmentId, source: io::Error },
    #[error("segment {segment} has format version {version}, but this build reads up to version {FORMAT_VERSION}")]
    UnsupportedVersion { segment: SegmentId, version: u16 },
    #[error("segment {segment} is damaged: it has no intact record at offset {offset}")]
    Corrupt { segment: SegmentId, offset: u64 },
    #[error("record of {length} bytes exceeds the limit of {MAX_RECORD_BYTES} bytes")]
    RecordTooLarge { length: usize },
    #[error("writing {length} bytes would exceed the disk budget of {budget_bytes} bytes")]
    BudgetExceeded { length: u64, budget_bytes: u64 },
}

impl SegmentId {
    pub(crate) fn wrap_error(self) -> impl FnOnce(io::Error) -> StorageError {
        move |source| StorageError::Io { segment: self, source }
    }
}
