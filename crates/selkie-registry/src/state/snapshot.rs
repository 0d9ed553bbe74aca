//! The state as a byte stream, written and read a bucket or shard at a time so that it is never in memory twice.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::sync::Arc;

use bytes::Bytes;
use selkie_protocol::{Checkpoint, Directory, Epoch, Network};
use selkie_rln::{BUCKET_LEAF_COUNT, Bucket, MerkleTree};
use serde::{Deserialize, Serialize};

use super::members::Members;
use super::{CommittedCheckpoint, Registry};
use crate::codec::{read_item, to_invalid_data, write_item};

/// A leaf and its share of the stored inner nodes.
const BYTES_PER_LEAF: usize = 37;

#[derive(Serialize, Deserialize)]
struct StoredCheckpoint {
    encoded: Bytes,
    delta: Bytes,
    has_new_directory: bool,
    /// Absent if it equals that of the previous stored checkpoint.
    directory: Option<Bytes>,
}

impl Registry {
    /// Returns about how much [`Self::write_snapshot`] writes once the member tables are compacted.
    pub fn estimate_snapshot_bytes(&self) -> usize {
        let leaf_count = self.tree.get_bucket_roots().len() * BUCKET_LEAF_COUNT as usize;
        leaf_count * BYTES_PER_LEAF + self.members.estimate_snapshot_bytes()
    }

    /// Writes the state except for the blocks of the member tables. Equal states give equal bytes.
    pub fn write_snapshot(&self, output: &mut impl Write) -> io::Result<()> {
        write_item(output, &(self.network.id.0, &self.metadata, self.directory.encoded()))?;
        let bucket_count = self.tree.get_bucket_roots().len() as u32;
        write_item(output, &bucket_count)?;
        for bucket_index in 0..bucket_count {
            write_item(output, &Bytes::from(self.tree.get_bucket(bucket_index).map_err(to_invalid_data)?.to_bytes()))?;
        }
        self.members.write_to(output)?;
        let store_checkpoint = |(index, committed): (usize, &Arc<CommittedCheckpoint>)| StoredCheckpoint {
            encoded: committed.encoded.clone(),
            delta: committed.delta.clone(),
            has_new_directory: committed.has_new_directory,
            directory: (index == 0 || committed.has_new_directory).then(|| committed.directory.encoded().clone()),
        };
        write_item(output, &self.checkpoints.iter().enumerate().map(store_checkpoint).collect::<Vec<_>>())?;
        if self.publishes_registrations() {
            write_item(output, &(&self.metadata.pending.registrations, self.metadata.leaves.min_relocation_index))?;
        }
        Ok(())
    }

    /// Reads what [`Self::write_snapshot`] wrote.
    pub fn read_snapshot(network: Arc<Network>, input: &mut impl Read) -> io::Result<Self> {
        let (network_id, metadata, directory): ([u8; 32], _, _) = read_item(input)?;
        if network_id != network.id.0 {
            return Err(to_invalid_data("the registry snapshot belongs to another network"));
        }
        let decode_directory = |encoded| Directory::decode(&network, encoded).map(Arc::new).map_err(to_invalid_data);
        let bucket_count: u32 = read_item(input)?;
        let read_bucket = |_| Bucket::from_trusted_bytes(&read_item::<Bytes>(input)?).map_err(to_invalid_data);
        let buckets = (0..bucket_count).map(read_bucket).collect::<io::Result<_>>()?;
        let tree = MerkleTree::from_buckets(buckets).map_err(to_invalid_data)?;
        let members = Members::read_from(input)?;

        let mut checkpoints = VecDeque::new();
        let mut checkpoint_directory = network.genesis.clone();
        for StoredCheckpoint { encoded, delta, has_new_directory, directory } in
            read_item::<Vec<StoredCheckpoint>>(input)?
        {
            checkpoint_directory = directory.map_or(Ok(checkpoint_directory), decode_directory)?;
            let checkpoint = Checkpoint::decode(&encoded).map_err(to_invalid_data)?;
            let tree = (checkpoint.root == tree.get_root()).then(|| tree.clone());
            let directory = checkpoint_directory.clone();
            checkpoints.push_back(Arc::new(CommittedCheckpoint {
                checkpoint,
                encoded,
                delta,
                directory,
                has_new_directory,
                tree,
            }));
        }
        if checkpoints.back().is_some_and(|committed| committed.tree.is_none()) {
            return Err(to_invalid_data("the registry snapshot's tree does not have the root of its last checkpoint"));
        }
        let directory = decode_directory(directory)?;
        directory.versions().check_supported(Epoch(u64::MAX)).map_err(to_invalid_data)?;
        let mut registry = Self { network, members, tree, directory, checkpoints, metadata };
        if registry.publishes_registrations() {
            (registry.metadata.pending.registrations, registry.metadata.leaves.min_relocation_index) =
                read_item(input)?;
        }
        Ok(registry)
    }
}
