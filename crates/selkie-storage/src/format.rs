//! The layout of a segment file.
//!
//! ```text
//! file     = preamble preamble preamble (record | padding)* end?
//! preamble = "selkie" version:u16le salt:u32le
//! record   = length:u32le crc:u32le data        crc = CRC-32, from the salt, of offset:u64le, length and data
//! padding  = (2^31 + length):u32le crc:u32le    followed by `length` ignored bytes
//! end      = (2^32 - 1):u32le crc:u32le
//! ```
//!
//! The checksum covers the offset, so neither zeroes nor a misplaced copy pass as a record. The salt is random and
//! never leaves the disk, so no payload can imitate a record. The end marker is written after the fsync, which proves
//! that the bytes before it are not a torn write. The next append overwrites it. Its checksum also yields the salt
//! of a file whose preambles are lost.
//!
//! Version 1 starts with `"selkie" version:u16le` alone, and its salt is 0.

use std::{array, fmt};

use crate::StorageError;

pub(crate) const FORMAT_VERSION: u16 = 2;
/// The largest record.
pub const MAX_RECORD_BYTES: usize = 1 << 30;

const MAGIC: &[u8; 6] = b"selkie";
const VERSION_1_HEADER: &[u8; 8] = b"selkie\x01\x00";
/// That of CRC-32, with the bits reversed.
const CRC_POLYNOMIAL: u32 = 0xedb8_8320;
const PREAMBLE_BYTES: usize = 12;
pub(crate) const FILE_HEADER_BYTES: usize = 3 * PREAMBLE_BYTES;
pub(crate) const RECORD_HEADER_BYTES: usize = 8;
pub(crate) const PADDING_FLAG: u32 = 1 << 31;
pub(crate) const END_MARKER: u32 = u32::MAX;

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

/// A record's position in its segment: its byte offset, with the file header of any version counted as 8 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Location(pub u64);

impl Location {
    /// The location of a segment's first record.
    pub const FIRST: Self = Self(VERSION_1_HEADER.len() as u64);

    /// Returns the location that follows a record of `record_bytes` bytes at this one.
    pub const fn skip_record(self, record_bytes: usize) -> Self {
        Self(self.0 + (RECORD_HEADER_BYTES + record_bytes) as u64)
    }
}

/// Splits the start of a file into its version and the bytes after it.
pub(crate) fn split_version(bytes: &[u8]) -> Option<(u16, &[u8])> {
    let (version, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    Some((u16::from_le_bytes(*version), rest))
}

/// The parameters with which one file's records are encoded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileHeader {
    salt: u32,
}

impl FileHeader {
    pub const VERSION_1: Self = Self { salt: 0 };

    /// Returns the header for a new file.
    pub fn generate() -> Self {
        Self { salt: rand::random_range(1..=u32::MAX) }
    }

    /// Decodes the start of a file. Each bit of the preamble is the majority of its three copies.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if let [first, second, third, ..] = bytes.as_chunks::<PREAMBLE_BYTES>().0 {
            let preamble: [u8; PREAMBLE_BYTES] =
                array::from_fn(|index| first[index] & (second[index] | third[index]) | second[index] & third[index]);
            if let Some((FORMAT_VERSION, salt)) = split_version(&preamble) {
                let salt = u32::from_le_bytes(*salt.first_chunk()?);
                return (salt != 0).then_some(Self { salt });
            }
        }
        bytes.starts_with(VERSION_1_HEADER).then_some(Self::VERSION_1)
    }

    /// Returns the header for which `bytes` is the end marker at `offset`, by running the CRC backward.
    pub fn recover_from_end_marker(offset: u64, bytes: &[u8]) -> Option<Self> {
        let checksum = u32::from_le_bytes(bytes.strip_prefix(&END_MARKER.to_le_bytes())?.try_into().ok()?);
        let undo_bit = |state: u32, _| if state >> 31 == 1 { (state ^ CRC_POLYNOMIAL) << 1 | 1 } else { state << 1 };
        let input = offset.to_le_bytes().into_iter().chain(END_MARKER.to_le_bytes());
        Some(Self { salt: !input.rfold(!checksum, |state, byte| (0..8).fold(state, undo_bit) ^ u32::from(byte)) })
    }

    pub fn encode(self) -> Vec<u8> {
        if self == Self::VERSION_1 {
            return VERSION_1_HEADER.to_vec();
        }
        [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &self.salt.to_le_bytes()].concat().repeat(3)
    }

    pub fn get_first_offset(self) -> u64 {
        if self == Self::VERSION_1 { Location::FIRST.0 } else { FILE_HEADER_BYTES as u64 }
    }

    pub fn get_offset(self, location: Location) -> u64 {
        location.0.saturating_add(self.get_first_offset() - Location::FIRST.0)
    }

    pub fn get_location(self, offset: u64) -> Location {
        Location(offset - self.get_first_offset() + Location::FIRST.0)
    }

    /// Returns the bytes that precede `data` at `offset`.
    pub fn encode_record_header(self, offset: u64, length_field: u32, data: &[u8]) -> [u8; RECORD_HEADER_BYTES] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt);
        hasher.update(&offset.to_le_bytes());
        hasher.update(&length_field.to_le_bytes());
        hasher.update(data);
        (u64::from(hasher.finalize()) << 32 | u64::from(length_field)).to_le_bytes()
    }

    pub fn encode_end_marker(self, offset: u64) -> [u8; RECORD_HEADER_BYTES] {
        self.encode_record_header(offset, END_MARKER, &[])
    }

    /// Encodes `records` for a file of `file_bytes` bytes, with the file header if it is empty.
    pub fn encode_records(
        self,
        file_bytes: u64,
        records: impl IntoIterator<Item: AsRef<[u8]>>,
    ) -> Result<(Vec<u8>, Vec<Location>), StorageError> {
        let records = Vec::from_iter(records);
        let record_bytes: usize = records.iter().map(|record| RECORD_HEADER_BYTES + record.as_ref().len()).sum();
        let mut buffer = Vec::with_capacity(FILE_HEADER_BYTES + record_bytes + RECORD_HEADER_BYTES);
        if file_bytes == 0 {
            buffer.extend(self.encode());
        }
        let mut locations = Vec::with_capacity(records.len());
        for record in records {
            let record = record.as_ref();
            if record.len() > MAX_RECORD_BYTES {
                return Err(StorageError::RecordTooLarge { length: record.len() });
            }
            let offset = file_bytes + buffer.len() as u64;
            buffer.extend(self.encode_record_header(offset, record.len() as u32, record));
            buffer.extend_from_slice(record);
            locations.push(self.get_location(offset));
        }
        Ok((buffer, locations))
    }
}
