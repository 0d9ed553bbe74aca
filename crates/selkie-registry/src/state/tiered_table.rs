//! A map of fixed-size records that is mostly on disk: sorted immutable blocks, and the newer records in memory.
//!
//! The layout depends only on the changes and on where snapshots fall between them, so all replicas have the same
//! blocks. `journal/registry-snapshots.md` compares this with embedded databases.

use std::io::{self, Read, Write};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::table::Table;
use crate::blocks::{BLOCK_BYTES, BlockRef, BlockStore, BlockWriter};

/// A compaction leaves at most one record in memory for this many on disk. In the steady state it then writes half
/// this many records for each changed one.
pub const DISK_TO_MEMORY_RATIO: usize = 64;

/// The block for the keys from `first_key` up to the next block's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TableBlock {
    /// As [`to_number`] gives it. 0 in the first block.
    first_key: u128,
    pub block: BlockRef,
}

/// Records of `RECORD` bytes, whose first `KEY` bytes are a hash. Each tier overrides the ones after it.
#[derive(Clone)]
pub struct TieredTable<const KEY: usize, const RECORD: usize> {
    /// The changes since [`Self::freeze_changes`]. They are apart so that a clone can be compacted meanwhile.
    recent: Table<KEY, RECORD>,
    frozen: Table<KEY, RECORD>,
    blocks: Arc<[TableBlock]>,
    /// Present if there are `blocks`.
    store: Option<BlockStore>,
}

impl<const KEY: usize, const RECORD: usize> TieredTable<KEY, RECORD> {
    /// Returns a table that has `records` in memory.
    pub fn new(records: Table<KEY, RECORD>) -> Self {
        Self { recent: Table::new(), frozen: records, blocks: Arc::default(), store: None }
    }

    /// Returns the record that starts with `key`. Usually reads one page from the disk.
    pub fn get(&self, key: &[u8; KEY]) -> io::Result<Option<[u8; RECORD]>> {
        if let Some(record) = self.recent.get(key).or_else(|| self.frozen.get(key)) {
            return Ok(Some(*record));
        }
        let index = self.find_block_index(key);
        let (Some(store), Some(TableBlock { first_key, block })) = (&self.store, self.blocks.get(index)) else {
            return Ok(None);
        };
        // Keys are uniform, so the search starts at the interpolated page and walks from there.
        let end_key = self.blocks.get(index + 1).map_or(u128::MAX, |next| next.first_key);
        let mut pages = 0..block.count_pages();
        let first_guess = ((to_number(key) - first_key) / ((end_key - first_key) / pages.end as u128).max(1)) as usize;
        while !pages.is_empty() {
            let page_index = first_guess.clamp(pages.start, pages.end - 1);
            let page = store.read_pages(block, page_index..page_index + 1)?;
            let records = page.as_chunks::<RECORD>().0;
            match records.binary_search_by(|record| record[..KEY].cmp(key)) {
                Ok(position) => return Ok(Some(records[position])),
                Err(0) => pages.end = page_index,
                Err(position) if position == records.len() => pages.start = page_index + 1,
                Err(_) => break,
            }
        }
        Ok(None)
    }

    /// Adds `record`, or replaces the one with its key.
    pub fn insert(&mut self, record: [u8; RECORD]) {
        self.recent.insert(record);
    }

    /// Returns the size of all tiers.
    pub fn count_bytes(&self) -> usize {
        (self.recent.len() + self.frozen.len() + self.count_stored_records()) * RECORD
    }

    /// Hands the changes so far to the next [`Self::compact_records`].
    pub fn freeze_changes(&mut self) {
        std::mem::replace(&mut self.recent, Table::new()).iter().for_each(|record| self.frozen.insert(*record));
    }

    /// Merges frozen records into the blocks that have the most for their size, until few enough are left.
    pub fn compact_records(&mut self, writer: &mut BlockWriter) -> io::Result<()> {
        let mut change_counts = vec![0; self.blocks.len().max(1)];
        self.frozen.iter().for_each(|record| change_counts[self.find_block_index(&record[..KEY])] += 1);
        let is_selected = self.select_blocks(&change_counts);

        let (mut blocks, mut retained) = (Vec::new(), Table::new());
        let mut frozen = self.frozen.iter();
        for (index, change_count) in change_counts.into_iter().enumerate() {
            let (old, changes) = (self.blocks.get(index), frozen.by_ref().take(change_count));
            if !is_selected[index] {
                blocks.extend(old);
                changes.for_each(|record| retained.insert(*record));
                continue;
            }
            let old_bytes = old.map_or(Ok(Vec::new()), |old| writer.store.read_block(&old.block))?;
            let max_record_count = old_bytes.len() / RECORD + change_count;
            let records_per_block = max_record_count.div_ceil(max_record_count.div_ceil(BLOCK_BYTES / RECORD));
            let mut records = Self::merge_records(changes, old_bytes.as_chunks().0).peekable();
            let mut range_start = Some(old.map_or(0, |old| old.first_key));
            while let Some(first) = records.peek() {
                let first_key = range_start.take().unwrap_or(to_number(&first[..KEY]));
                let block =
                    writer.write_block(Vec::from_iter(records.by_ref().take(records_per_block)).as_flattened())?;
                blocks.push(TableBlock { first_key, block });
            }
        }
        drop(frozen);
        self.frozen = retained;
        self.attach_blocks(&writer.store, &blocks);
        Ok(())
    }

    /// Takes the result of compacting a clone that was made at the last [`Self::freeze_changes`].
    pub fn adopt_compaction(&mut self, compacted: &Self) {
        *self = Self { recent: self.recent.clone(), ..compacted.clone() };
    }

    /// Returns the blocks, in the order of their keys.
    pub fn list_blocks(&self) -> Vec<TableBlock> {
        self.blocks.to_vec()
    }

    /// Sets the tier on disk to what [`Self::list_blocks`] returned.
    pub fn attach_blocks(&mut self, store: &BlockStore, blocks: &[TableBlock]) {
        (self.store, self.blocks) = (Some(store.clone()), blocks.into());
    }

    /// Appends the records in memory to a snapshot.
    pub fn write_to(&self, output: &mut impl Write) -> io::Result<()> {
        let mut table = self.clone();
        table.freeze_changes();
        table.frozen.write_to(output)
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(input: &mut impl Read) -> io::Result<Self> {
        Table::read_from(input).map(Self::new)
    }

    fn count_stored_records(&self) -> usize {
        self.blocks.iter().map(|entry| entry.block.length / RECORD).sum()
    }

    fn find_block_index(&self, key: &[u8]) -> usize {
        let key = to_number(key);
        self.blocks.partition_point(|entry| entry.first_key <= key).saturating_sub(1)
    }

    /// Returns for each block whether to merge its `change_counts` frozen records into it.
    fn select_blocks(&self, change_counts: &[usize]) -> Vec<bool> {
        let get_length = |index: usize| self.blocks.get(index).map_or(1, |entry| entry.block.length as u64);
        let mut indices = Vec::from_iter(0..change_counts.len());
        indices.sort_by_key(|&index| change_counts[index] as u64 * BLOCK_BYTES as u64 / get_length(index));
        let mut excess_count = self.frozen.len().saturating_sub(self.count_stored_records() / DISK_TO_MEMORY_RATIO);
        let mut is_selected = vec![false; change_counts.len()];
        while let Some(index) = indices.pop_if(|_| excess_count > 0) {
            is_selected[index] = true;
            excess_count = excess_count.saturating_sub(change_counts[index]);
        }
        is_selected
    }

    /// Merges two sorted sequences. One of `changes` replaces the record of `old` with its key.
    fn merge_records<'a>(
        changes: impl Iterator<Item = &'a [u8; RECORD]>,
        old: &[[u8; RECORD]],
    ) -> impl Iterator<Item = [u8; RECORD]> {
        let (mut changes, mut old) = (changes.copied().peekable(), old.iter().copied().peekable());
        std::iter::from_fn(move || {
            old.next_if(|record| changes.peek().is_none_or(|change| record[..KEY] < change[..KEY])).or_else(|| {
                let change = changes.next()?;
                old.next_if(|record| record[..KEY] == change[..KEY]);
                Some(change)
            })
        })
    }
}

/// Returns a number that orders keys as their bytes do.
fn to_number(key: &[u8]) -> u128 {
    let mut bytes = [0; size_of::<u128>()];
    bytes[..key.len()].copy_from_slice(key);
    u128::from_be_bytes(bytes)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::ChaCha20Rng;
    use rand::{RngExt, SeedableRng};
    use selkie_storage::{MemoryDisk, Storage};

    use super::*;

    /// Repeats keys, includes the extreme ones, and puts half of them in a narrow range, which misleads interpolation.
    fn generate_key(rng: &mut ChaCha20Rng) -> [u8; 8] {
        let number = rng.random_range(0..40_000);
        if rng.random() { number } else { u64::MAX - number * (u64::MAX / 40_000) }.to_be_bytes()
    }

    #[test]
    fn table_matches_a_map_through_compactions_that_overlap_changes() {
        let store = BlockStore::new(Storage::new(Arc::new(MemoryDisk::new())).unwrap());
        let (mut table, mut expected) = (TieredTable::<8, 32>::new(Table::new()), BTreeMap::new());
        let (rng, mut compacted) = (&mut ChaCha20Rng::seed_from_u64(1), table.clone());
        for (number, change_count) in (1..).zip([1, 0, 30_000, 20_000, 400, 400, 400, 400]) {
            for _ in 0..change_count {
                let (key, mut record) = (generate_key(rng), rng.random::<[u8; 32]>());
                record[..8].copy_from_slice(&key);
                table.insert(record);
                expected.insert(key, record);
            }
            table.adopt_compaction(&compacted);
            store.retain_blocks(&table.blocks.iter().map(|entry| entry.block.id).collect()).unwrap();
            for key in (0..1000).map(|_| generate_key(rng)).chain([[0; 8], [u8::MAX; 8]]) {
                assert_eq!(table.get(&key).unwrap(), expected.get(&key).copied());
            }
            table.freeze_changes();
            compacted = table.clone();
            compacted.compact_records(&mut BlockWriter::new(store.clone(), number)).unwrap();
            assert!(compacted.frozen.len() <= expected.len() / DISK_TO_MEMORY_RATIO);
            assert!(compacted.blocks.iter().all(|entry| entry.block.length <= BLOCK_BYTES));
        }
        assert!(expected.iter().all(|(key, record)| compacted.get(key).unwrap() == Some(*record)));
        let is_shared = |entry: &&TableBlock| table.blocks.iter().any(|old| old.block == entry.block);
        assert!(compacted.blocks.iter().filter(is_shared).count() >= table.blocks.len() / 2);
    }
}
