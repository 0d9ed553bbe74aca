//! The layout of a segment file.
//!
//! ```text
//! file   = "selkie" version:u16le record*
//! record = length:u32le crc:u32le data        crc = CRC-32 of offset:u64le, length and data
//! ```
//!
//! The checksum covers the record's offset, so neither zeroes nor a misplaced copy pass as a record.

use std::fmt;

use bytes::{Buf, Bytes};

use crate::{Disk, StorageError};

pub(crate) const FORMAT_VERSION: u16 = 1;
/// The largest record.
pub const MAX_RECORD_BYTES: usize = 1 << 30;

const MAGIC: &[u8; 6] = b"selkie";
const FILE_HEADER_BYTES: usize = 8;
const RECORD_HEADER_BYTES: usize = 8;

/// Names a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentId {
    /// What the segment holds. It is part of the file name.
    pub kind: &'static str,
    /// Distinguishes segments of one kind; usually the epoch.
    pub number: u64,
}

impl fmt::Display for SegmentId {
    /// Formats the segment's file name.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}.seg", self.kind, self.number)
    }
}

/// Returns the kind and number of a segment's file name.
pub(crate) fn parse_file_name(name: &str) -> Option<(&str, u64)> {
    let (kind, number) = name.strip_suffix(".seg")?.rsplit_once('-')?;
    Some((kind, number.parse().ok()?))
}

/// A record's byte offset in its segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Location(pub u64);

impl Location {
    /// The location of a segment's first record.
    pub const FIRST: Self = Self(FILE_HEADER_BYTES as u64);

    /// Returns the location that follows a record of `record_bytes` bytes at this one.
    pub const fn skip_record(self, record_bytes: usize) -> Self {
        Self(self.0 + (RECORD_HEADER_BYTES + record_bytes) as u64)
    }
}

/// Encodes `records` for a file of `file_bytes` bytes, with the file header if it is empty.
pub(crate) fn encode_records(
    file_bytes: u64,
    records: impl IntoIterator<Item: AsRef<[u8]>>,
) -> Result<(Vec<u8>, Vec<Location>), StorageError> {
    let records = Vec::from_iter(records);
    let end = records.iter().fold(Location::FIRST, |end, record| end.skip_record(record.as_ref().len()));
    let mut buffer = Vec::with_capacity(end.0 as usize);
    if file_bytes == 0 {
        buffer.extend_from_slice(MAGIC);
        buffer.extend_from_slice(&FORMAT_VERSION.to_le_bytes());
    }
    let mut locations = Vec::with_capacity(records.len());
    for record in records {
        let record = record.as_ref();
        if record.len() > MAX_RECORD_BYTES {
            return Err(StorageError::RecordTooLarge { length: record.len() });
        }
        let location = Location(file_bytes + buffer.len() as u64);
        buffer.extend_from_slice(&(record.len() as u32).to_le_bytes());
        buffer.extend_from_slice(&compute_checksum(location, record).to_le_bytes());
        buffer.extend_from_slice(record);
        locations.push(location);
    }
    Ok((buffer, locations))
}

fn compute_checksum(location: Location, record: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&location.0.to_le_bytes());
    hasher.update(&(record.len() as u32).to_le_bytes());
    hasher.update(record);
    hasher.finalize()
}

/// Decodes a segment's records through a read-ahead buffer.
pub struct SegmentReader<'a> {
    disk: &'a dyn Disk,
    segment: SegmentId,
    file_name: String,
    file_bytes: u64,
    read_ahead_bytes: usize,
    buffer: Bytes,
    buffer_offset: u64,
}

impl<'a> SegmentReader<'a> {
    pub(crate) fn new(disk: &'a dyn Disk, segment: SegmentId, file_bytes: u64, read_ahead_bytes: usize) -> Self {
        let file_name = segment.to_string();
        Self { disk, segment, file_name, file_bytes, read_ahead_bytes, buffer: Bytes::new(), buffer_offset: 0 }
    }

    /// Returns whether the segment is missing or has no bytes.
    pub fn is_empty(&self) -> bool {
        self.file_bytes == 0
    }

    /// Returns the record at `location`.
    pub fn read(&mut self, location: Location) -> Result<Bytes, StorageError> {
        self.read_record(location)?.ok_or(StorageError::Corrupt { segment: self.segment, offset: location.0 })
    }

    /// Returns whether the file header is intact. A header of another version is an error.
    pub(crate) fn check_header(&mut self) -> Result<bool, StorageError> {
        let header = self.read_bytes(0, FILE_HEADER_BYTES)?;
        match header.as_deref().and_then(|header| header.strip_prefix(MAGIC)) {
            Some(&[low, high]) => match u16::from_le_bytes([low, high]) {
                0 => Ok(false),
                FORMAT_VERSION => Ok(true),
                version => Err(StorageError::UnsupportedVersion { segment: self.segment, version }),
            },
            _ => Ok(false),
        }
    }

    /// Returns the record at `location`, or `None` if no intact record starts there.
    pub(crate) fn read_record(&mut self, location: Location) -> Result<Option<Bytes>, StorageError> {
        let Some(mut header) = self.read_bytes(location.0, RECORD_HEADER_BYTES)? else { return Ok(None) };
        let length = header.get_u32_le() as usize;
        let checksum = header.get_u32_le();
        let record = self.read_bytes(location.0 + RECORD_HEADER_BYTES as u64, length)?;
        Ok(record.filter(|record| compute_checksum(location, record) == checksum))
    }

    fn read_bytes(&mut self, offset: u64, length: usize) -> Result<Option<Bytes>, StorageError> {
        let available_bytes = self.file_bytes.saturating_sub(offset);
        if length as u64 > available_bytes {
            return Ok(None);
        }
        if offset < self.buffer_offset || offset + length as u64 > self.buffer_offset + self.buffer.len() as u64 {
            let read_bytes = available_bytes.min(length.max(self.read_ahead_bytes) as u64) as usize;
            let data = self.disk.read_at(&self.file_name, offset, read_bytes).map_err(self.segment.wrap_error())?;
            (self.buffer, self.buffer_offset) = (data.into(), offset);
        }
        let start = (offset - self.buffer_offset) as usize;
        Ok((start + length <= self.buffer.len()).then(|| self.buffer.slice(start..start + length)))
    }
}
