//! Snapshots of format version 1: one segment with the whole state in chunks, then a record that marks it complete.

use std::io::{self, Write};

use bytes::Bytes;
use selkie_storage::{SegmentId, Storage, StorageError};
use serde::Deserialize;

use super::SnapshotMeta;
use super::snapshot_store::{Descriptor, Manifest};
use crate::blocks::{BlockStore, BlockWriter};
use crate::codec;

const SEGMENT_KIND: &str = "registry-snapshot";

#[derive(Deserialize)]
enum Record {
    Chunk(Bytes),
    End { meta: SnapshotMeta, height: u64, _chunk_count: usize },
}

/// Copies the newest complete snapshot into `blocks`, if there is one. Blocks.
pub fn convert_snapshot(storage: &Storage, blocks: &BlockStore) -> io::Result<Option<Descriptor>> {
    for segment in list_segments(storage)?.rev() {
        let mut writer = BlockWriter::new(blocks.clone(), segment.number);
        let mut copy_record = |record: Bytes| match codec::decode(&record)? {
            Record::Chunk(chunk) => writer.write_all(&chunk).map(|()| None),
            Record::End { meta, height, .. } => Ok(Some((meta, height))),
        };
        let mut end = Ok(None);
        let visit_record = |_, record| end = std::mem::replace(&mut end, Ok(None)).and_then(|_| copy_record(record));
        match storage.scan_with(segment, visit_record) {
            Err(StorageError::Corrupt { .. }) => continue,
            result => result.map_err(io::Error::other)?,
        }
        if let Some((meta, height)) = end? {
            let manifest = Manifest::write(&mut writer, Default::default())?;
            return Ok(Some(Descriptor { meta, height, next_snapshot_index: None, manifest }));
        }
    }
    Ok(None)
}

/// Removes all snapshots of this format. Blocks.
pub fn remove_snapshots(storage: &Storage) -> io::Result<()> {
    list_segments(storage)?.try_for_each(|segment| storage.remove(segment)).map_err(io::Error::other)
}

/// Returns the snapshots of this format, oldest first.
pub fn list_segments(storage: &Storage) -> io::Result<impl DoubleEndedIterator<Item = SegmentId>> {
    let numbers = storage.list(SEGMENT_KIND).map_err(io::Error::other)?;
    Ok(numbers.into_iter().map(|number| SegmentId { kind: SEGMENT_KIND, number }))
}
