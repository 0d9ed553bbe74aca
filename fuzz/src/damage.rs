//! Damages stored records in ways that no checksum shows.

use std::sync::Arc;

use arbitrary::Result;
use selkie_sim::mutator::Mutator;
use selkie_storage::{Disk, MemoryDisk, SegmentId, Storage};

/// Edits one record of one segment on `disk`, and gives it a valid checksum.
pub fn damage_record(disk: &Arc<MemoryDisk>, mutator: &mut Mutator) -> Result<()> {
    let mut files = disk.list_files().unwrap();
    files.sort();
    let Some(segment) = parse_segment_name(&mutator.input.choose(&files)?.0) else { return Ok(()) };
    let storage = Storage::new(disk.clone()).unwrap();
    let mut records: Vec<_> = storage.scan(segment).unwrap().into_iter().map(|(_, record)| record).collect();
    let index = mutator.input.choose_index(records.len())?;
    records[index] = mutator.edit_bytes(&records[index])?;
    storage.replace(segment, records).unwrap();
    Ok(())
}

fn parse_segment_name(name: &str) -> Option<SegmentId> {
    let (kind, number) = name.strip_suffix(".seg")?.rsplit_once('-')?;
    Some(SegmentId { kind: kind.to_owned().leak(), number: number.parse().ok()? })
}
