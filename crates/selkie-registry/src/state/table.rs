//! A map of fixed-size records without per-record overhead, which is cheap to clone.

use std::io::{self, Read, Write};
use std::sync::Arc;

use bytes::Bytes;

use crate::codec::{read_item, to_invalid_data, write_item};

const SHARD_BITS: u32 = 12;
const SHARD_COUNT: usize = 1 << SHARD_BITS;
/// A full shard grows by this many records. Doubling would leave up to half of the table unused.
const GROWTH_RECORD_COUNT: usize = 16;

/// Records of `RECORD` bytes, whose first `KEY` bytes are a hash. Clones share the shards that neither has changed.
#[derive(Clone)]
pub struct Table<const KEY: usize, const RECORD: usize> {
    /// Sorted, and selected by the first bits of the key.
    shards: Vec<Arc<Vec<[u8; RECORD]>>>,
}

impl<const KEY: usize, const RECORD: usize> Table<KEY, RECORD> {
    /// Returns an empty table.
    pub fn new() -> Self {
        Self { shards: vec![Arc::default(); SHARD_COUNT] }
    }

    /// Returns the record that starts with `key`.
    pub fn get(&self, key: &[u8; KEY]) -> Option<&[u8; RECORD]> {
        let shard = &self.shards[get_shard_index(key)];
        shard.binary_search_by(|record| record[..KEY].cmp(key)).ok().map(|index| &shard[index])
    }

    /// Returns the number of records.
    pub fn len(&self) -> usize {
        self.shards.iter().map(|shard| shard.len()).sum()
    }

    /// Returns the records in the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = &[u8; RECORD]> {
        self.shards.iter().flat_map(|shard| shard.iter())
    }

    /// Adds `record`, or replaces the one with its key.
    pub fn insert(&mut self, record: [u8; RECORD]) {
        let shard = Arc::make_mut(&mut self.shards[get_shard_index(&record)]);
        match shard.binary_search_by(|other| other[..KEY].cmp(&record[..KEY])) {
            Ok(index) => shard[index] = record,
            Err(index) => {
                if shard.len() == shard.capacity() {
                    shard.reserve_exact(GROWTH_RECORD_COUNT);
                }
                shard.insert(index, record);
            }
        }
    }

    /// Appends the table to a snapshot.
    pub fn write_to(&self, output: &mut impl Write) -> io::Result<()> {
        let shards = self.shards.iter().filter(|shard| !shard.is_empty());
        write_item(output, &shards.clone().count())?;
        shards.into_iter().try_for_each(|shard| write_item(output, &Bytes::copy_from_slice(shard.as_flattened())))
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(input: &mut impl Read) -> io::Result<Self> {
        let mut table = Self::new();
        for _ in 0..read_item::<usize>(input)? {
            match read_item::<Bytes>(input)?.as_chunks() {
                (records @ [first, ..], []) => table.shards[get_shard_index(first)] = Arc::new(records.to_vec()),
                _ => return Err(to_invalid_data(format!("a shard is not a sequence of {RECORD}-byte records"))),
            }
        }
        Ok(table)
    }
}

/// Builds a large table with one sort of each shard.
pub struct TableBuilder<const KEY: usize, const RECORD: usize> {
    shards: Vec<Vec<[u8; RECORD]>>,
}

impl<const KEY: usize, const RECORD: usize> TableBuilder<KEY, RECORD> {
    /// Reserves the mean shard size plus three standard deviations.
    pub fn with_capacity(record_count: usize) -> Self {
        let mean = record_count / SHARD_COUNT;
        Self { shards: (0..SHARD_COUNT).map(|_| Vec::with_capacity(mean + 3 * mean.isqrt())).collect() }
    }

    /// Adds a record.
    pub fn push(&mut self, record: [u8; RECORD]) {
        self.shards[get_shard_index(&record)].push(record);
    }

    /// Returns the table, or `None` if two records have the same key.
    pub fn build(self) -> Option<Table<KEY, RECORD>> {
        let sort_shard = |mut shard: Vec<[u8; RECORD]>| {
            shard.sort_unstable();
            shard.is_sorted_by(|first, second| first[..KEY] < second[..KEY]).then(|| Arc::new(shard))
        };
        Some(Table { shards: self.shards.into_iter().map(sort_shard).collect::<Option<_>>()? })
    }
}

fn get_shard_index(key: &[u8]) -> usize {
    usize::from(u16::from_be_bytes([key[0], key[1]]) >> (u16::BITS - SHARD_BITS))
}
