//! Snapshots on disk. A descriptor names a manifest, which names the other blocks, so it fixes the whole state.
//! Successive snapshots share most blocks of the member tables.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use selkie_protocol::Network;
use selkie_storage::{SegmentId, Storage};
use serde::{Deserialize, Serialize};

use super::state_machine::Applied;
use super::{LogId, SnapshotMeta, snapshot_v1};
use crate::blocks::{BlockRef, BlockStore, BlockWriter};
use crate::codec;
use crate::state::{MemberBlocks, Registry};

/// Holds the descriptor of the current snapshot.
const SEGMENT: SegmentId = SegmentId { kind: "registry-state", number: 0 };

/// Describes a snapshot. Replicas that have applied the same log have equal descriptors.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Descriptor {
    pub meta: SnapshotMeta,
    /// The height of its last checkpoint.
    pub height: u64,
    pub next_snapshot_index: Option<u64>,
    pub manifest: BlockRef,
}

impl Descriptor {
    /// Returns the index after the snapshot's last log entry, which names it on every replica.
    pub fn get_number(&self) -> u64 {
        self.meta.last_log_id.next_index()
    }
}

/// The blocks of one snapshot.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// The output of [`Registry::write_snapshot`].
    stream: Vec<BlockRef>,
    members: MemberBlocks,
}

impl Manifest {
    /// Ends the stream of `writer`, and writes the manifest.
    pub fn write(writer: &mut BlockWriter, members: MemberBlocks) -> io::Result<BlockRef> {
        let manifest = Self { stream: writer.finish_stream()?, members };
        writer.write_block(&codec::encode(&manifest))
    }
}

struct Listing {
    descriptor: Descriptor,
    /// By id.
    blocks: BTreeMap<u64, BlockRef>,
}

#[derive(Default)]
struct Catalog {
    /// By number. The last is the current snapshot, which the log continues. The others are kept for peers.
    complete: BTreeMap<u64, Listing>,
    /// The snapshot that is being downloaded.
    target: Option<Listing>,
}

/// The snapshots of one replica. Clones share their state.
///
/// Methods that return [`io::Result`] block. Those that write or remove blocks must not run concurrently.
#[derive(Clone)]
pub struct SnapshotStore {
    pub blocks: BlockStore,
    storage: Storage,
    catalog: Arc<Mutex<Catalog>>,
}

impl SnapshotStore {
    /// Returns whether `storage` has a snapshot of any format.
    pub fn exists(storage: &Storage) -> io::Result<bool> {
        Ok(storage.get_length(SEGMENT) > 0 || snapshot_v1::list_segments(storage)?.next().is_some())
    }

    /// Returns a store that knows no snapshot yet, whatever blocks `storage` has.
    pub fn new(storage: Storage) -> Self {
        Self { blocks: BlockStore::new(storage.clone()), storage, catalog: Arc::default() }
    }

    /// Returns the store and the state in its snapshot. A damaged snapshot counts as none, like an empty disk.
    pub fn open(storage: Storage, network: Arc<Network>) -> io::Result<(Self, Option<Applied>)> {
        let store = Self::new(storage);
        let descriptor = match store.storage.scan_prefix(SEGMENT).map_err(io::Error::other)?.pop() {
            Some((_, record)) => codec::decode(&record)?,
            None => match snapshot_v1::convert_snapshot(&store.storage, &store.blocks)? {
                Some(descriptor) => store.write_descriptor(&descriptor).map(|()| descriptor)?,
                None => return Ok((store, None)),
            },
        };
        match store.load_state(network, &descriptor) {
            Ok(applied) => {
                store.add_complete(store.read_listing(descriptor)?);
                Ok((store, Some(applied)))
            }
            Err(error) if store.blocks.has_unreadable_block() => {
                tracing::warn!(%error, "ignoring the damaged registry snapshot");
                Ok((store, None))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the current snapshot.
    pub fn get_current(&self) -> Option<Descriptor> {
        self.catalog.lock().complete.values().next_back().map(|listing| listing.descriptor.clone())
    }

    /// Returns the last entry that the current snapshot covers.
    pub fn get_current_end(&self) -> Option<LogId> {
        self.get_current()?.meta.last_log_id
    }

    /// Returns the snapshot that is being downloaded, or else the current one.
    pub fn get_target_or_current(&self) -> Option<Descriptor> {
        let target = self.catalog.lock().target.as_ref().map(|listing| listing.descriptor.clone());
        target.or_else(|| self.get_current())
    }

    /// Returns the snapshots that peers can download.
    pub fn list_complete(&self) -> Vec<Descriptor> {
        self.catalog.lock().complete.values().map(|listing| listing.descriptor.clone()).collect()
    }

    /// Returns the block `id` of a complete snapshot.
    pub fn find_block(&self, id: u64) -> Option<BlockRef> {
        self.catalog.lock().complete.values().find_map(|listing| listing.blocks.get(&id).copied())
    }

    /// Returns the blocks of the current snapshot.
    pub fn list_current_blocks(&self) -> Vec<BlockRef> {
        let catalog = self.catalog.lock();
        catalog.complete.values().next_back().iter().flat_map(|listing| listing.blocks.values()).copied().collect()
    }

    /// Returns whether a block of the current snapshot has failed a read.
    pub fn is_damaged(&self) -> bool {
        self.list_current_blocks().iter().any(|block| self.blocks.is_unreadable(block))
    }

    /// Compacts the member tables of `applied`, and writes its blocks. The snapshot counts once it is promoted.
    pub fn write_snapshot(&self, applied: &mut Applied) -> io::Result<Descriptor> {
        let Applied { registry, meta, next_snapshot_index } = applied;
        let mut writer = BlockWriter::new(self.blocks.clone(), meta.last_log_id.next_index());
        let members = registry.compact_members(&mut writer)?;
        registry.write_snapshot(&mut writer)?;
        let (manifest, height) = (Manifest::write(&mut writer, members)?, registry.get_height());
        Ok(Descriptor { meta: meta.clone(), height, next_snapshot_index: *next_snapshot_index, manifest })
    }

    /// Reads the state in a snapshot whose blocks are stored.
    pub fn load_state(&self, network: Arc<Network>, descriptor: &Descriptor) -> io::Result<Applied> {
        let manifest = self.read_manifest(descriptor)?;
        let mut registry = Registry::read_snapshot(network, &mut self.blocks.open_reader(&manifest.stream))?;
        registry.attach_member_blocks(&self.blocks, &manifest.members);
        Ok(Applied { registry, meta: descriptor.meta.clone(), next_snapshot_index: descriptor.next_snapshot_index })
    }

    /// Durably makes a snapshot whose blocks are stored the current one, unless a newer one is.
    pub fn promote_snapshot(&self, descriptor: Descriptor) -> io::Result<()> {
        if descriptor.get_number() >= self.get_current_end().next_index() {
            let listing = self.read_listing(descriptor)?;
            self.write_descriptor(&listing.descriptor)?;
            self.add_complete(listing);
        }
        Ok(())
    }

    /// Durably makes a snapshot whose blocks are stored the only one, whatever the numbers of the others.
    pub fn replace_snapshots(&self, descriptor: Descriptor) -> io::Result<()> {
        *self.catalog.lock() = Catalog::default();
        self.promote_snapshot(descriptor)
    }

    /// Makes the complete snapshot `descriptor` the only one in `storage`. Blocks that are intact there are not written again.
    pub fn copy_snapshot(&self, descriptor: &Descriptor, storage: &Storage) -> io::Result<()> {
        let copy = Self::new(storage.clone());
        for block in self.read_listing(descriptor.clone())?.blocks.values() {
            if copy.blocks.read_block(block).is_err() {
                copy.blocks.write_block(block.id, &self.blocks.read_block(block)?)?;
            }
        }
        copy.promote_snapshot(descriptor.clone())?;
        copy.remove_unused_files()
    }

    /// Makes a snapshot whose manifest is stored the download target, so that its blocks are kept. Returns them.
    pub fn set_target(&self, descriptor: Descriptor) -> io::Result<Vec<BlockRef>> {
        let listing = self.read_listing(descriptor)?;
        Ok(self.catalog.lock().target.insert(listing).blocks.values().copied().collect())
    }

    /// Forgets the superseded snapshots that are not in `pinned_numbers`. Returns whether there were any.
    pub fn release_snapshots(&self, pinned_numbers: &BTreeSet<u64>) -> bool {
        let superseded = ..self.get_current_end().next_index();
        self.catalog.lock().complete.extract_if(superseded, |number, _| !pinned_numbers.contains(number)).count() > 0
    }

    /// Removes the files that neither a complete snapshot nor the download target uses.
    pub fn remove_unused_files(&self) -> io::Result<()> {
        let catalog = self.catalog.lock();
        let listings = catalog.complete.values().chain(&catalog.target);
        let used_ids = listings.flat_map(|listing| listing.blocks.keys().copied()).collect();
        drop(catalog);
        self.blocks.retain_blocks(&used_ids)?;
        snapshot_v1::remove_snapshots(&self.storage)
    }

    /// Rewrites the descriptor of the current snapshot from memory if its segment is damaged.
    pub fn scrub_descriptor(&self) -> io::Result<()> {
        let Some(descriptor) = self.get_current().filter(|_| self.storage.is_damaged(SEGMENT)) else { return Ok(()) };
        tracing::warn!(segment = %SEGMENT, "rewriting a damaged segment");
        self.write_descriptor(&descriptor)
    }

    fn add_complete(&self, listing: Listing) {
        let (mut catalog, number) = (self.catalog.lock(), listing.descriptor.get_number());
        catalog.target.take_if(|target| target.descriptor.get_number() <= number);
        catalog.complete.insert(number, listing);
    }

    fn write_descriptor(&self, descriptor: &Descriptor) -> io::Result<()> {
        self.storage.replace(SEGMENT, [codec::encode(descriptor)]).map(drop).map_err(io::Error::other)
    }

    fn read_manifest(&self, descriptor: &Descriptor) -> io::Result<Manifest> {
        codec::decode(&self.blocks.read_block(&descriptor.manifest)?)
    }

    fn read_listing(&self, descriptor: Descriptor) -> io::Result<Listing> {
        let Manifest { stream, members } = self.read_manifest(&descriptor)?;
        let blocks = members.list_blocks().chain(stream).chain([descriptor.manifest]);
        Ok(Listing { blocks: blocks.map(|block| (block.id, block)).collect(), descriptor })
    }
}
