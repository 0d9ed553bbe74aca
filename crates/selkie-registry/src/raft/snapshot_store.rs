//! Snapshots on disk. Each is one segment: the state's bytes in chunks, then a descriptor that marks it complete.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::{Stream, TryStreamExt};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use selkie_protocol::Network;
use selkie_storage::{Location, SegmentId, Storage, StorageError};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{LogId, SnapshotMeta};
use crate::state::Registry;
use crate::{codec, run_blocking};

const SEGMENT_KIND: &str = "registry-snapshot";
const CHUNK_BYTES: usize = 128 * 1024;
const CHUNKS_PER_WRITE: usize = 16;
/// A superseded snapshot is kept if a peer has read from it this recently.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Describes a complete snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Descriptor {
    pub meta: SnapshotMeta,
    /// The height of its last checkpoint.
    pub height: u64,
    pub chunk_count: usize,
}

impl Descriptor {
    /// Returns the number of log entries that the snapshot covers, which names it on every replica.
    pub fn get_number(&self) -> u64 {
        self.meta.last_log_id.next_index()
    }
}

#[derive(Serialize, Deserialize)]
enum Record {
    Chunk(Bytes),
    End(Descriptor),
}

#[derive(Default)]
struct Catalog {
    /// The snapshot that the state machine has reached and that the log continues.
    current: Option<Descriptor>,
    /// By number.
    complete: BTreeMap<u64, Stored>,
}

struct Stored {
    chunks: Vec<Location>,
    last_read_time: Option<Instant>,
}

/// The snapshots of one replica. Clones share their state.
#[derive(Clone)]
pub struct SnapshotStore {
    storage: Storage,
    catalog: Arc<Mutex<Catalog>>,
    /// One snapshot is written at a time.
    writer_lock: Arc<tokio::sync::Mutex<()>>,
}

impl SnapshotStore {
    /// Finds the newest complete snapshot, and removes the others. Blocks.
    pub fn open(storage: Storage) -> io::Result<Self> {
        let mut catalog = Catalog::default();
        for number in storage.list(SEGMENT_KIND).map_err(io::Error::other)?.into_iter().rev() {
            if catalog.current.is_none()
                && let Some((descriptor, chunks)) = scan_snapshot(&storage, number)?
            {
                catalog.complete.insert(number, Stored { chunks, last_read_time: None });
                catalog.current = Some(descriptor);
            } else {
                remove_snapshot(&storage, number);
            }
        }
        Ok(Self { storage, catalog: Arc::new(Mutex::new(catalog)), writer_lock: Arc::default() })
    }

    /// Returns the current snapshot.
    pub fn get_current(&self) -> Option<Descriptor> {
        self.catalog.lock().current.clone()
    }

    /// Returns the last entry that the current snapshot covers.
    pub fn get_current_end(&self) -> Option<LogId> {
        self.catalog.lock().current.as_ref()?.meta.last_log_id
    }

    /// Makes a stored snapshot current unless a newer one is, and removes older ones that no peer is reading.
    pub async fn promote_snapshot(&self, descriptor: Descriptor) {
        let this = self.clone();
        let now = Instant::now();
        run_blocking(move || {
            let mut catalog = this.catalog.lock();
            let current = catalog.current.take().into_iter().chain([descriptor]).max_by_key(Descriptor::get_number);
            let current_number = current.as_ref().map_or(0, Descriptor::get_number);
            catalog.current = current;
            let is_idle = |_: &u64, stored: &mut Stored| {
                stored.last_read_time.is_none_or(|time| now.saturating_duration_since(time) > TRANSFER_IDLE_TIMEOUT)
            };
            let obsolete: Vec<_> = catalog.complete.extract_if(..current_number, is_idle).collect();
            drop(catalog);
            for (number, _) in obsolete {
                remove_snapshot(&this.storage, number);
            }
        })
        .await;
    }

    /// Stores `registry`, the state after `meta.last_log_id`, and makes it current.
    pub async fn save_snapshot(&self, registry: Registry, meta: SnapshotMeta) -> io::Result<()> {
        let _guard = self.writer_lock.lock().await;
        let descriptor = Descriptor { meta, height: registry.get_height(), chunk_count: 0 };
        if self.catalog.lock().complete.contains_key(&descriptor.get_number()) {
            return Ok(());
        }
        let mut writer = SnapshotWriter::new(self.clone(), descriptor);
        let descriptor =
            run_blocking(move || registry.write_snapshot(&mut writer).and_then(|()| writer.finish())).await?;
        self.promote_snapshot(descriptor).await;
        Ok(())
    }

    /// Stores a peer's snapshot from `chunks`, unless it is stored already. Fails at once during another write.
    pub async fn download_snapshot(
        &self,
        descriptor: &Descriptor,
        chunks: impl Stream<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        let _guard = self.writer_lock.try_lock().map_err(|_| io::Error::from(io::ErrorKind::ResourceBusy))?;
        if self.catalog.lock().complete.contains_key(&descriptor.get_number()) {
            return Ok(());
        }
        let write_chunk =
            |mut writer: SnapshotWriter, chunk: Bytes| run_blocking(move || writer.write_all(&chunk).map(|()| writer));
        let writer = chunks.try_fold(SnapshotWriter::new(self.clone(), descriptor.clone()), write_chunk).await?;
        run_blocking(move || writer.finish()).await.map(drop)
    }

    /// Reads one chunk for a peer.
    pub async fn serve_chunk(&self, number: u64, index: usize) -> io::Result<Bytes> {
        if let Some(stored) = self.catalog.lock().complete.get_mut(&number) {
            stored.last_read_time = Some(Instant::now());
        }
        let this = self.clone();
        run_blocking(move || this.read_chunk(number, index)).await
    }

    /// Reads the state in a stored snapshot. Blocks.
    pub fn load_registry(&self, network: Arc<Network>, descriptor: &Descriptor) -> io::Result<Registry> {
        let chunks = (0..descriptor.chunk_count).map(|index| self.read_chunk(descriptor.get_number(), index));
        Registry::read_snapshot(network, &mut ChunkReader { chunks, chunk: Bytes::new() })
    }

    fn read_chunk(&self, number: u64, index: usize) -> io::Result<Bytes> {
        let make_error = || io::Error::new(io::ErrorKind::NotFound, format!("snapshot {number} has no chunk {index}"));
        let location = self.catalog.lock().complete.get(&number).and_then(|stored| stored.chunks.get(index).copied());
        let record =
            self.storage.read(get_segment(number), location.ok_or_else(make_error)?).map_err(io::Error::other)?;
        match codec::decode(&record)? {
            Record::Chunk(chunk) => Ok(chunk),
            Record::End(_) => Err(make_error()),
        }
    }
}

fn get_segment(number: u64) -> SegmentId {
    SegmentId { kind: SEGMENT_KIND, number }
}

/// Returns the snapshot's descriptor and chunks, or `None` if it is incomplete or damaged.
fn scan_snapshot(storage: &Storage, number: u64) -> io::Result<Option<(Descriptor, Vec<Location>)>> {
    let (mut chunks, mut last_record) = (Vec::new(), None);
    let visit_record = |location, record| {
        chunks.push(location);
        last_record = Some(record);
    };
    match storage.scan_with(get_segment(number), visit_record) {
        Err(StorageError::Corrupt { .. }) => return Ok(None),
        result => result.map_err(io::Error::other)?,
    }
    chunks.pop();
    Ok(match last_record.as_deref().map(codec::decode).transpose()? {
        Some(Record::End(descriptor)) => Some((descriptor, chunks)),
        _ => None,
    })
}

/// A leftover only wastes space until the next start.
fn remove_snapshot(storage: &Storage, number: u64) {
    if let Err(error) = storage.remove(get_segment(number)) {
        tracing::warn!(%error, "cannot remove a registry snapshot");
    }
}

/// Writes one snapshot's segment, and removes it if dropped before [`Self::finish`].
struct SnapshotWriter {
    store: SnapshotStore,
    descriptor: Descriptor,
    buffer: Vec<u8>,
    chunks: Vec<Location>,
    is_finished: bool,
}

impl SnapshotWriter {
    fn new(store: SnapshotStore, descriptor: Descriptor) -> Self {
        Self { store, descriptor, buffer: Vec::new(), chunks: Vec::new(), is_finished: false }
    }

    fn finish(mut self) -> io::Result<Descriptor> {
        self.flush()?;
        self.descriptor.chunk_count = self.chunks.len();
        self.append_records([Record::End(self.descriptor.clone())])?;
        let stored = Stored { chunks: std::mem::take(&mut self.chunks), last_read_time: None };
        self.store.catalog.lock().complete.insert(self.descriptor.get_number(), stored);
        self.is_finished = true;
        Ok(self.descriptor.clone())
    }

    fn append_records(&self, records: impl IntoIterator<Item = Record>) -> io::Result<Vec<Location>> {
        let segment = get_segment(self.descriptor.get_number());
        let records = records.into_iter().map(|record| codec::encode(&record));
        // The first write replaces whatever a failed attempt could not remove.
        let storage = &self.store.storage;
        let result =
            if self.chunks.is_empty() { storage.replace(segment, records) } else { storage.append(segment, records) };
        result.map_err(io::Error::other)
    }
}

impl Write for SnapshotWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        const CAPACITY: usize = CHUNK_BYTES * CHUNKS_PER_WRITE;
        if self.buffer.len() == CAPACITY {
            self.flush()?;
        }
        let length = bytes.len().min(CAPACITY - self.buffer.len());
        self.buffer.extend(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        let records = self.buffer.chunks(CHUNK_BYTES).map(|chunk| Record::Chunk(Bytes::copy_from_slice(chunk)));
        let locations = self.append_records(records)?;
        self.chunks.extend(locations);
        self.buffer.clear();
        Ok(())
    }
}

impl Drop for SnapshotWriter {
    fn drop(&mut self) {
        if !self.is_finished {
            remove_snapshot(&self.store.storage, self.descriptor.get_number());
        }
    }
}

struct ChunkReader<I> {
    chunks: I,
    chunk: Bytes,
}

impl<I: Iterator<Item = io::Result<Bytes>>> Read for ChunkReader<I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() {
            self.chunk = self.chunks.next().transpose()?.unwrap_or_default();
        }
        (&mut self.chunk).reader().read(buffer)
    }
}
