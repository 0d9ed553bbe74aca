//! The immutable files that snapshots consist of. A block has the same id and bytes on every replica.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use selkie_protocol::{Hash, hash_bytes};
use selkie_storage::{Location, SegmentId, Storage, StorageError};
use serde::{Deserialize, Serialize};

use crate::codec::to_invalid_data;

const SEGMENT_KIND: &str = "registry-block";
/// The unit of reading: one checksummed record, which with its header fits in 4 KiB.
pub const PAGE_BYTES: usize = 127 * 32;
/// The largest block, except for a manifest.
pub const BLOCK_BYTES: usize = 64 * PAGE_BYTES;
const IDS_PER_SNAPSHOT: u64 = 1_000_000;

/// Names a block and fixes its content.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRef {
    pub id: u64,
    pub length: usize,
    pub hash: Hash,
}

impl BlockRef {
    /// Returns the number of pages. Only the last one can be short.
    pub fn count_pages(&self) -> usize {
        self.length.div_ceil(PAGE_BYTES)
    }
}

/// The blocks on one replica's disk. Clones share their state. Methods that touch the disk block.
#[derive(Clone)]
pub struct BlockStore {
    storage: Storage,
    /// The blocks whose last read failed.
    unreadable_ids: Arc<Mutex<BTreeSet<u64>>>,
    /// Set once a read has failed with [`StorageError::Io`], which shows no damage.
    has_io_error: Arc<AtomicBool>,
}

impl BlockStore {
    pub fn new(storage: Storage) -> Self {
        Self { storage, unreadable_ids: Arc::default(), has_io_error: Arc::default() }
    }

    /// Durably stores `bytes` as the block `id`, in place of any file with that id.
    pub fn write_block(&self, id: u64, bytes: &[u8]) -> io::Result<BlockRef> {
        self.storage.replace(get_segment(id), bytes.chunks(PAGE_BYTES)).map_err(io::Error::other)?;
        self.unreadable_ids.lock().remove(&id);
        Ok(BlockRef { id, length: bytes.len(), hash: hash_bytes(bytes) })
    }

    /// Reads those of `pages` that the block has.
    pub fn read_pages(&self, block: &BlockRef, pages: Range<usize>) -> io::Result<Vec<u8>> {
        let stride = Location(0).skip_record(PAGE_BYTES).0;
        self.storage.read_with(get_segment(block.id), |reader| {
            let mut bytes = Vec::new();
            for index in pages.start..pages.end.min(block.count_pages()) {
                let location = Location(Location::FIRST.0 + index as u64 * stride);
                let page = reader.read(location).map_err(|error| {
                    self.has_io_error.fetch_or(matches!(error, StorageError::Io { .. }), Ordering::Relaxed);
                    self.mark_unreadable(block, &error.to_string())
                })?;
                if page.len() != PAGE_BYTES.min(block.length - index * PAGE_BYTES) {
                    return Err(self.mark_unreadable(block, &format!("page {index} has {} bytes", page.len())));
                }
                bytes.extend_from_slice(&page);
            }
            Ok(bytes)
        })
    }

    /// Reads a block and checks its hash.
    pub fn read_block(&self, block: &BlockRef) -> io::Result<Vec<u8>> {
        let bytes = self.read_pages(block, 0..block.count_pages())?;
        if hash_bytes(&bytes) != block.hash {
            return Err(self.mark_unreadable(block, "its hash is not the one in the manifest"));
        }
        self.unreadable_ids.lock().remove(&block.id);
        Ok(bytes)
    }

    /// Returns a reader of the concatenation of `blocks`.
    pub fn open_reader(&self, blocks: &[BlockRef]) -> impl Read {
        BlockReader { blocks: blocks.iter().map(|block| self.read_block(block)), unread: Bytes::new() }
    }

    /// Returns whether the last read of the block failed. It does not touch the disk.
    pub fn is_unreadable(&self, block: &BlockRef) -> bool {
        self.unreadable_ids.lock().contains(&block.id)
    }

    /// Returns whether [`Self::is_unreadable`] holds for any block, and only damage has failed reads.
    pub fn has_unreadable_block(&self) -> bool {
        !self.unreadable_ids.lock().is_empty() && !self.has_io_error.load(Ordering::Relaxed)
    }

    /// Removes every block that is not in `used_ids`.
    pub fn retain_blocks(&self, used_ids: &BTreeSet<u64>) -> io::Result<()> {
        self.unreadable_ids.lock().retain(|id| used_ids.contains(id));
        let ids = self.storage.list(SEGMENT_KIND).map_err(io::Error::other)?;
        let mut unused_ids = ids.into_iter().filter(|id| !used_ids.contains(id));
        unused_ids.try_for_each(|id| self.storage.remove(get_segment(id))).map_err(io::Error::other)
    }

    fn mark_unreadable(&self, block: &BlockRef, cause: &str) -> io::Error {
        self.unreadable_ids.lock().insert(block.id);
        to_invalid_data(format!("cannot read {}: {cause}", get_segment(block.id)))
    }
}

fn get_segment(id: u64) -> SegmentId {
    SegmentId { kind: SEGMENT_KIND, number: id }
}

/// Writes the new blocks of one snapshot under consecutive ids. As a [`Write`], it splits a stream into blocks.
pub struct BlockWriter {
    pub store: BlockStore,
    next_id: u64,
    buffer: Vec<u8>,
    stream_blocks: Vec<BlockRef>,
}

impl BlockWriter {
    pub fn new(store: BlockStore, snapshot_number: u64) -> Self {
        let next_id = snapshot_number.wrapping_mul(IDS_PER_SNAPSHOT);
        Self { store, next_id, buffer: Vec::new(), stream_blocks: Vec::new() }
    }

    /// Stores `bytes` as one block, which is not part of the stream.
    pub fn write_block(&mut self, bytes: &[u8]) -> io::Result<BlockRef> {
        self.next_id = self.next_id.wrapping_add(1);
        self.store.write_block(self.next_id, bytes)
    }

    /// Ends the stream, and returns its blocks.
    pub fn finish_stream(&mut self) -> io::Result<Vec<BlockRef>> {
        self.flush()?;
        Ok(std::mem::take(&mut self.stream_blocks))
    }
}

impl Write for BlockWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == BLOCK_BYTES {
            self.flush()?;
        }
        let length = bytes.len().min(BLOCK_BYTES - self.buffer.len());
        self.buffer.extend(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            let buffer = std::mem::take(&mut self.buffer);
            let block = self.write_block(&buffer)?;
            self.stream_blocks.push(block);
        }
        Ok(())
    }
}

struct BlockReader<I> {
    blocks: I,
    unread: Bytes,
}

impl<I: Iterator<Item = io::Result<Vec<u8>>>> Read for BlockReader<I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            self.unread = self.blocks.next().transpose()?.unwrap_or_default().into();
        }
        (&mut self.unread).reader().read(buffer)
    }
}
