//! Downloads a snapshot that two other replicas hold, from all of them at once.
//!
//! The descriptor fixes the hash of every block, so no source is trusted. A block that is on the disk is not fetched
//! again, whether it came before a restart or with an older snapshot.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::{FuturesOrdered, FuturesUnordered};
use parking_lot::Mutex;
use selkie_protocol::{RelayId, compute_backoff, hash_bytes};
use tokio::time::{Instant, sleep};

use super::messages::{PeerRequest, PeerResponse, Report};
use super::node::Node;
use crate::blocks::{BlockRef, PAGE_BYTES};
use crate::codec::to_invalid_data;
use crate::raft::snapshot_store::Descriptor;
use crate::run_blocking;

/// A chunk occupies a link of 1 Mbit/s for a quarter of a second, so heartbeats still pass in time.
const PAGES_PER_CHUNK: usize = 8;
pub const CHUNK_BYTES: usize = PAGES_PER_CHUNK * PAGE_BYTES;
pub const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);
/// For each source: 100 Mbit/s at a round trip of 310 ms, and a quarter of a link's send queue.
const MAX_WINDOW_CHUNKS: usize = 128;
/// The window grows while a chunk takes less than twice the shortest round trip plus this, and shrinks otherwise.
const QUEUE_DELAY_TOLERANCE: Duration = Duration::from_millis(50);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// How often a download checks that the peers still hold its snapshot, and how long it waits for their answers.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// An honest replica has its current snapshot, and at most one more for each peer.
pub const MAX_OFFERED_SNAPSHOT_COUNT: usize = 8;

impl Node {
    /// Returns a snapshot from `min_number` on that enough of `reports` list: the one in progress, or else the newest.
    pub fn select_snapshot(&self, reports: &BTreeMap<RelayId, Report>, min_number: u64) -> Option<Descriptor> {
        let (preferred, required_count) =
            (self.machine.snapshots.get_target_or_current(), self.count_required_holders());
        let count_holders =
            |descriptor| reports.values().filter(|report| report.snapshots.contains(descriptor)).count();
        (reports.values().flat_map(|report| report.snapshots.iter().rev().take(MAX_OFFERED_SNAPSHOT_COUNT)))
            .filter(|descriptor| count_holders(descriptor) >= required_count && descriptor.get_number() >= min_number)
            .max_by_key(|&descriptor| (preferred.as_ref() == Some(descriptor), descriptor.get_number()))
            .cloned()
    }

    /// Asks the peers for their snapshots, and returns the result of [`Self::select_snapshot`].
    pub async fn find_snapshot(&self, min_number: u64) -> io::Result<Descriptor> {
        self.select_snapshot(&self.collect_reports(REPORT_INTERVAL).await, min_number).ok_or_else(|| {
            io::Error::other(format!("no two reachable replicas hold the same snapshot from number {min_number} on"))
        })
    }

    /// Stores every block of a selected snapshot. Fails only if the peers stop offering it, or on a disk error.
    pub async fn download_snapshot(&self, descriptor: &Descriptor) -> io::Result<()> {
        let number = descriptor.get_number();
        let download = async {
            self.fetch_blocks(vec![descriptor.manifest]).await;
            let target = descriptor.clone();
            let set_target = self.machine.run_exclusively(|machine| {
                let blocks = machine.snapshots.set_target(target)?;
                machine.snapshots.remove_unused_files().map(|()| blocks)
            });
            let blocks = set_target.await?;
            tracing::info!(number, block_count = blocks.len(), "downloading a registry snapshot");
            self.fetch_blocks(blocks).await;
            Ok(())
        };
        let watch_holders = async {
            loop {
                sleep(REPORT_INTERVAL).await;
                if self.find_snapshot(number).await? != *descriptor {
                    return Err(io::Error::other(format!("the other replicas have replaced snapshot {number}")));
                }
            }
        };
        tokio::select! { result = download => result, result = watch_holders => result }
    }

    /// Reads one chunk of a block for a peer.
    pub async fn serve_chunk(&self, block_id: u64, index: u32) -> Option<Bytes> {
        let (block, store) = (self.machine.snapshots.find_block(block_id)?, self.machine.snapshots.blocks.clone());
        let first_page = index as usize * PAGES_PER_CHUNK;
        run_blocking(move || store.read_pages(&block, first_page..first_page + PAGES_PER_CHUNK))
            .await
            .ok()
            .map(Bytes::from)
    }

    /// Returns once all of `blocks` are stored.
    async fn fetch_blocks(&self, blocks: Vec<BlockRef>) {
        let store = self.machine.snapshots.blocks.clone();
        let missing =
            run_blocking(move || blocks.into_iter().filter(|block| store.read_block(block).is_err()).collect()).await;
        let missing = &Mutex::new(missing);
        let fetch_with_retries = |source| async move {
            let mut failure_count = 0;
            while let Err(error) = self.fetch_from_source(source, missing).await {
                tracing::debug!(%source, %error, "cannot fetch a block of a registry snapshot");
                sleep(compute_backoff(failure_count, MIN_RETRY_DELAY..MAX_RETRY_DELAY)).await;
                failure_count += 1;
            }
        };
        FuturesUnordered::from_iter(self.peers.list_other_ids().into_iter().map(fetch_with_retries)).next().await;
    }

    /// Fetches blocks from `source` until none is `missing`.
    async fn fetch_from_source(&self, source: RelayId, missing: &Mutex<VecDeque<BlockRef>>) -> io::Result<()> {
        let (mut requested_ids, mut chunks) = (HashSet::new(), VecDeque::new());
        let (mut calls, mut bytes) = (FuturesOrdered::new(), Vec::new());
        let (mut window, mut min_round_trip) = (2, CHUNK_TIMEOUT);
        while !missing.lock().is_empty() {
            while calls.len() < window {
                if chunks.is_empty()
                    && let Some(block) = take_next_block(&mut missing.lock(), &mut requested_ids)
                {
                    chunks.extend((0..block.length.div_ceil(CHUNK_BYTES)).map(|index| (block, index)));
                }
                let Some((block, index)) = chunks.pop_front() else { break };
                calls.push_back(self.fetch_chunk(source, block, index));
            }
            let Some((block, chunk, round_trip)) = calls.next().await.transpose()? else { break };
            min_round_trip = min_round_trip.min(round_trip);
            let is_queued = round_trip > 2 * min_round_trip + QUEUE_DELAY_TOLERANCE;
            window = if is_queued { window - 1 } else { window + 1 }.clamp(1, MAX_WINDOW_CHUNKS);

            bytes.extend_from_slice(&chunk);
            if bytes.len() == block.length {
                self.store_block(block, std::mem::take(&mut bytes)).await?;
                missing.lock().retain(|other| other.id != block.id);
            }
        }
        Ok(())
    }

    /// Returns `block`, its chunk `index` and the call's round trip.
    async fn fetch_chunk(
        &self,
        source: RelayId,
        block: BlockRef,
        index: usize,
    ) -> io::Result<(BlockRef, Bytes, Duration)> {
        let (start_time, expected_length) = (Instant::now(), CHUNK_BYTES.min(block.length - index * CHUNK_BYTES));
        let request = PeerRequest::GetSnapshotChunk { block_id: block.id, index: index as u32 };
        match self.peers.call_peer(source, request, CHUNK_TIMEOUT).await {
            PeerResponse::SnapshotChunk(chunk) if chunk.len() == expected_length => {
                Ok((block, chunk, start_time.elapsed()))
            }
            _ => Err(io::Error::other(format!("chunk {index} of block {} did not arrive", block.id))),
        }
    }

    async fn store_block(&self, block: BlockRef, bytes: Vec<u8>) -> io::Result<()> {
        let store = self.machine.snapshots.blocks.clone();
        let result = run_blocking(move || {
            if hash_bytes(&bytes) != block.hash {
                return Err(to_invalid_data(format!("the hash of block {} is not the one in the manifest", block.id)));
            }
            store.write_block(block.id, &bytes).map(drop)
        });
        result
            .await
            .inspect_err(|error| tracing::warn!(%error, "cannot store a downloaded block of a registry snapshot"))
    }
}

/// Returns the first block that is not in `requested_ids`, and moves it to the end of `missing`. Other sources thus
/// repeat it once they have nothing else to do, and a slow source delays nothing.
fn take_next_block(missing: &mut VecDeque<BlockRef>, requested_ids: &mut HashSet<u64>) -> Option<BlockRef> {
    let block = missing.remove(missing.iter().position(|block| requested_ids.insert(block.id))?)?;
    missing.push_back(block);
    Some(block)
}
