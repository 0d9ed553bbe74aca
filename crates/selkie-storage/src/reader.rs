//! Decodes a segment file, and tells its damaged ranges from a torn tail.

use std::ops::Range;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;

use crate::disk::read_surviving;
use crate::format::{
    END_MARKER, FILE_HEADER_BYTES, FORMAT_VERSION, FileHeader, PADDING_FLAG, RECORD_HEADER_BYTES, split_version,
};
use crate::{Disk, Location, SegmentId, StorageError};

/// Bounds the checksum work per byte of a search. A longer record is found by its end instead.
const MAX_SEARCHED_RECORD_BYTES: usize = 256 * 1024;
/// Bounds the checksum work for bytes that only look like the length of such a record.
const MAX_FALSE_LONG_RECORDS: usize = 16;

enum Item {
    Record(Bytes),
    Padding { length: u64 },
    EndMarker,
}

/// What a pass over a whole file has found.
#[derive(Default)]
pub(crate) struct Layout {
    /// The offset of the next append.
    pub end: u64,
    /// In ascending order. Only the last range can reach past `end`.
    pub damaged_ranges: Vec<Range<u64>>,
    /// The length of the unfinished append after `end`.
    pub torn_bytes: u64,
    pub has_end_marker: bool,
    /// The start of the first read that has met a bad block, or an early end of the file.
    pub unreadable_offset: Option<u64>,
    pub has_bad_block: bool,
}

/// Whether a pass over a segment has missed records, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Integrity {
    /// It has seen every record.
    Intact,
    /// Bytes are wrong, missing or torn. Another pass finds no more.
    Damaged,
    /// A read has failed with `EIO`, so a later pass may find more records.
    Unreadable,
}

impl Layout {
    pub fn get_integrity(&self) -> Integrity {
        if self.has_bad_block {
            Integrity::Unreadable
        } else if self.damaged_ranges.is_empty() && self.unreadable_offset.is_none() && self.torn_bytes == 0 {
            Integrity::Intact
        } else {
            Integrity::Damaged
        }
    }
}

/// Decodes a segment's records through a read-ahead buffer.
pub struct SegmentReader<'a> {
    disk: &'a dyn Disk,
    segment: SegmentId,
    cached_header: &'a Mutex<Option<FileHeader>>,
    file_name: String,
    file_bytes: u64,
    read_ahead_bytes: usize,
    buffer: Bytes,
    buffer_offset: u64,
    unreadable_offset: Option<u64>,
    has_bad_block: bool,
    is_strict: bool,
}

impl<'a> SegmentReader<'a> {
    pub(crate) fn new(
        disk: &'a dyn Disk,
        segment: SegmentId,
        cached_header: &'a Mutex<Option<FileHeader>>,
        file_bytes: u64,
        read_ahead_bytes: usize,
        is_strict: bool,
    ) -> Self {
        let (file_name, buffer) = (segment.to_string(), Bytes::new());
        Self {
            disk,
            segment,
            cached_header,
            file_name,
            file_bytes,
            read_ahead_bytes,
            buffer,
            buffer_offset: 0,
            unreadable_offset: None,
            has_bad_block: false,
            is_strict,
        }
    }

    /// Returns whether the segment is missing or has no bytes.
    pub fn is_empty(&self) -> bool {
        self.file_bytes == 0
    }

    /// Returns the record at `location`.
    pub fn read(&mut self, location: Location) -> Result<Bytes, StorageError> {
        let segment = self.segment;
        let header = self.load_header()?.ok_or(StorageError::Corrupt { segment, offset: 0 })?;
        let offset = header.get_offset(location);
        match self.read_item(header, offset)? {
            Some(Item::Record(record)) => Ok(record),
            _ => Err(StorageError::Corrupt { segment, offset }),
        }
    }

    /// Calls `visit` with every intact record. `is_synced` says that the file cannot end in a torn write.
    pub(crate) fn visit_records(
        &mut self,
        is_synced: bool,
        mut visit: impl FnMut(Location, Bytes),
    ) -> Result<Layout, StorageError> {
        let mut layout = Layout::default();
        let header = self.load_header()?;
        let start = self.read_up_to(0, self.read_ahead_bytes)?;
        if header.is_none_or(|header| !start.starts_with(&header.encode())) {
            let has_records = start.iter().skip(FILE_HEADER_BYTES).any(|&byte| byte != 0);
            if !has_records && header != Some(FileHeader::VERSION_1) && (!is_synced || self.is_empty()) {
                return Ok(self.add_read_errors(Layout { torn_bytes: self.file_bytes, ..layout }));
            }
            layout.damaged_ranges.push(0..header.map_or(self.file_bytes, FileHeader::get_first_offset));
        }
        let Some(header) = header else { return Ok(self.add_read_errors(layout)) };
        layout.end = header.get_first_offset();
        while layout.end < self.file_bytes {
            let offset = layout.end;
            match self.read_item(header, offset)? {
                Some(Item::EndMarker) => {
                    layout.has_end_marker = true;
                    break;
                }
                Some(Item::Padding { length }) => layout.end += RECORD_HEADER_BYTES as u64 + length,
                Some(Item::Record(record)) => {
                    layout.end += (RECORD_HEADER_BYTES + record.len()) as u64;
                    visit(header.get_location(offset), record);
                }
                None => {
                    let Some(next_offset) = self.find_next_item(header, offset)? else {
                        if is_synced || header == FileHeader::VERSION_1 && self.is_version_1_tail_damaged(offset)? {
                            layout.damaged_ranges.push(offset..self.file_bytes);
                        } else {
                            layout.torn_bytes = self.file_bytes - offset;
                        }
                        break;
                    };
                    layout.damaged_ranges.push(offset..next_offset);
                    layout.end = next_offset;
                }
            }
        }
        Ok(self.add_read_errors(layout))
    }

    fn add_read_errors(&self, layout: Layout) -> Layout {
        Layout { unreadable_offset: self.unreadable_offset, has_bad_block: self.has_bad_block, ..layout }
    }

    /// Returns `None` if the header is torn or damaged beyond recovery. A header of a later version is an error.
    fn load_header(&mut self) -> Result<Option<FileHeader>, StorageError> {
        let mut header = self.cached_header.lock();
        if header.is_none() {
            let bytes = self.read_up_to(0, FILE_HEADER_BYTES)?;
            *header = match (FileHeader::decode(&bytes), split_version(&bytes)) {
                (Some(header), _) => Some(header),
                (None, Some((version, _))) if version > FORMAT_VERSION => {
                    return Err(StorageError::UnsupportedVersion { segment: self.segment, version });
                }
                (None, _) if self.read_item(FileHeader::VERSION_1, Location::FIRST.0)?.is_some() => {
                    Some(FileHeader::VERSION_1)
                }
                (None, _) => {
                    let offset = self.file_bytes.saturating_sub(RECORD_HEADER_BYTES as u64);
                    let marker = self.read_up_to(offset, RECORD_HEADER_BYTES)?;
                    FileHeader::recover_from_end_marker(offset, &marker).filter(|_| offset >= FILE_HEADER_BYTES as u64)
                }
            };
        }
        Ok(*header)
    }

    /// Returns `None` if nothing intact starts at `offset`.
    fn read_item(&mut self, header: FileHeader, offset: u64) -> Result<Option<Item>, StorageError> {
        let Some(record_header) = self.read_bytes(offset, RECORD_HEADER_BYTES)? else { return Ok(None) };
        let (length_field, data_offset) = ((&record_header[..]).get_u32_le(), offset + RECORD_HEADER_BYTES as u64);
        let data = self.read_bytes(data_offset, get_checksummed_length(length_field))?;
        let data = data.filter(|data| header.encode_record_header(offset, length_field, data) == record_header[..]);
        Ok(data.and_then(|data| match length_field {
            END_MARKER => Some(Item::EndMarker),
            ..PADDING_FLAG => Some(Item::Record(data)),
            _ => {
                let length = u64::from(length_field - PADDING_FLAG);
                (data_offset + length <= self.file_bytes).then_some(Item::Padding { length })
            }
        }))
    }

    /// Returns the offset of the first intact item after the damaged one at `offset`.
    fn find_next_item(&mut self, header: FileHeader, offset: u64) -> Result<Option<u64>, StorageError> {
        // Without a salt, the result of a search may be part of a payload.
        let found_offset = if header == FileHeader::VERSION_1 {
            None
        } else {
            let short_offset = self.search_item(header, offset)?;
            self.search_long_records(header, offset, short_offset.unwrap_or(self.file_bytes))?.or(short_offset)
        };
        match self.read_declared_end(offset)?.filter(|&end| found_offset.is_none_or(|found| end < found)) {
            Some(end) if self.read_item(header, end)?.is_some() => Ok(Some(end)),
            _ => Ok(found_offset),
        }
    }

    fn read_declared_end(&mut self, offset: u64) -> Result<Option<u64>, StorageError> {
        let record_header = self.read_bytes(offset, RECORD_HEADER_BYTES)?;
        Ok(record_header.map(|mut bytes| offset + RECORD_HEADER_BYTES as u64 + u64::from(bytes.get_u32_le())))
    }

    /// Tries every offset after the record header at `damaged_offset`.
    fn search_item(&mut self, header: FileHeader, damaged_offset: u64) -> Result<Option<u64>, StorageError> {
        let offsets = damaged_offset + RECORD_HEADER_BYTES as u64..self.file_bytes;
        for window_offset in offsets.step_by(MAX_SEARCHED_RECORD_BYTES) {
            let window = self.read_up_to(window_offset, 2 * MAX_SEARCHED_RECORD_BYTES + RECORD_HEADER_BYTES)?;
            let mut candidates = window.windows(RECORD_HEADER_BYTES).take(MAX_SEARCHED_RECORD_BYTES).enumerate();
            let intact_offset = candidates.find_map(|(index, record_header)| {
                let (offset, length_field) = (window_offset + index as u64, { record_header }.get_u32_le());
                let length = get_checksummed_length(length_field);
                let data = window[index + RECORD_HEADER_BYTES..].get(..length)?;
                let is_intact = length <= MAX_SEARCHED_RECORD_BYTES
                    && header.encode_record_header(offset, length_field, data) == record_header;
                is_intact.then_some(offset)
            });
            if intact_offset.is_some() {
                return Ok(intact_offset);
            }
        }
        Ok(None)
    }

    /// Returns the start of the run of long records after the record header at `damaged_offset` that ends at `end`.
    fn search_long_records(
        &mut self,
        header: FileHeader,
        damaged_offset: u64,
        mut end: u64,
    ) -> Result<Option<u64>, StorageError> {
        let (first_offset, mut found_offset) = (damaged_offset + RECORD_HEADER_BYTES as u64, None);
        let last_offset = end.saturating_sub((RECORD_HEADER_BYTES + MAX_SEARCHED_RECORD_BYTES) as u64);
        let mut false_count = 0;
        for window_offset in
            Vec::from_iter((first_offset..last_offset).step_by(MAX_SEARCHED_RECORD_BYTES)).into_iter().rev()
        {
            let window = self.read_up_to(window_offset, MAX_SEARCHED_RECORD_BYTES + RECORD_HEADER_BYTES - 1)?;
            for (index, record_header) in window.windows(RECORD_HEADER_BYTES).enumerate().rev() {
                let (offset, length) =
                    (window_offset + index as u64, get_checksummed_length({ record_header }.get_u32_le()));
                if length <= MAX_SEARCHED_RECORD_BYTES || offset + (RECORD_HEADER_BYTES + length) as u64 != end {
                    continue;
                }
                if self.read_item(header, offset)?.is_some() {
                    (end, found_offset) = (offset, Some(offset));
                } else if false_count == MAX_FALSE_LONG_RECORDS {
                    return Ok(found_offset);
                } else {
                    false_count += 1;
                }
            }
        }
        Ok(found_offset)
    }

    /// Version 1 wrote no end marker, so only the shape of the tail shows that it is not a torn write: a torn record
    /// is short or ends in zeroes, and nothing follows it.
    fn is_version_1_tail_damaged(&mut self, offset: u64) -> Result<bool, StorageError> {
        let header = FileHeader::VERSION_1;
        let tail = self.read_up_to(offset, MAX_SEARCHED_RECORD_BYTES)?;
        let Some((record_header, data)) = tail.split_at_checked(RECORD_HEADER_BYTES) else { return Ok(false) };
        let has_damaged_length =
            header.encode_record_header(offset, data.len() as u32, data)[4..] == record_header[4..];
        let is_complete = self.read_declared_end(offset)? == Some(self.file_bytes)
            && self.read_up_to(self.file_bytes - 1, 1)? != [0][..];
        Ok(has_damaged_length || is_complete || self.search_item(header, offset)?.is_some())
    }

    fn read_up_to(&mut self, offset: u64, max_length: usize) -> Result<Bytes, StorageError> {
        let length = self.file_bytes.saturating_sub(offset).min(max_length as u64);
        Ok(self.read_bytes(offset, length as usize)?.unwrap_or_default())
    }

    fn read_bytes(&mut self, offset: u64, length: usize) -> Result<Option<Bytes>, StorageError> {
        let available_bytes = self.file_bytes.saturating_sub(offset);
        if length as u64 > available_bytes {
            return Ok(None);
        }
        if offset < self.buffer_offset || offset + length as u64 > self.buffer_offset + self.buffer.len() as u64 {
            let read_bytes = available_bytes.min(length.max(self.read_ahead_bytes) as u64) as usize;
            let (data, has_bad_block) =
                read_surviving(self.disk, &self.file_name, offset, read_bytes).map_err(self.segment.wrap_error())?;
            let is_lost = has_bad_block || data.len() < read_bytes;
            self.has_bad_block |= has_bad_block;
            if is_lost && self.is_strict {
                let detail = format!("some of the {read_bytes} bytes at offset {offset} are unreadable");
                return Err(self.segment.wrap_error()(std::io::Error::other(detail)));
            }
            self.unreadable_offset = self.unreadable_offset.or(is_lost.then_some(offset));
            (self.buffer, self.buffer_offset) = (data.into(), offset);
        }
        let start = (offset - self.buffer_offset) as usize;
        Ok((start + length <= self.buffer.len()).then(|| self.buffer.slice(start..start + length)))
    }
}

/// Returns how many bytes after a record header its checksum covers.
fn get_checksummed_length(length_field: u32) -> usize {
    if length_field < PADDING_FLAG { length_field as usize } else { 0 }
}
