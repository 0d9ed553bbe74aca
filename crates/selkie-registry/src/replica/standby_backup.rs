//! A standby's backup, which outlasts the disks of all replicas. It has the form of a replica's own.
//!
//! The standby is no Raft learner: it only reads, and takes a snapshot or an entry only if two replicas have it.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use selkie_protocol::{RelayId, hash_bytes};
use selkie_storage::Storage;
use tokio::time::{Instant, sleep};

use super::backup::VERIFICATION_INTERVAL;
use super::encoding::decode_message;
use super::log_copy::hash_entry;
use super::messages::{Message, PeerRequest, PeerResponse};
use super::node::Node;
use super::transfer::{CHUNK_BYTES, CHUNK_TIMEOUT, MAX_OFFERED_SNAPSHOT_COUNT};
use super::{BackupOpener, Host};
use crate::blocks::{BlockRef, BlockStore};
use crate::raft::snapshot_store::{Descriptor, SnapshotStore};
use crate::raft::{Entry, LogId, MAX_ENTRIES_PER_MESSAGE, log_store};
use crate::run_blocking;

const FETCH_INTERVAL: Duration = Duration::from_secs(10);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// What the directory holds.
struct StandbyBackup {
    storage: Storage,
    snapshot: Descriptor,
    last_log_id: Option<LogId>,
    verification_time: Instant,
}

impl Node {
    /// Answers the message of a relay that is no replica, if it is a standby's read of the snapshots or the log.
    pub(super) fn answer_standby(self: &Arc<Self>, from: RelayId, encoded: &[u8]) {
        let is_standby = self.host.directory.borrow().standby_ids().contains(&from);
        if is_standby
            && let Ok(Some(message)) = decode_message(encoded)
            && message.has_valid_log_indices()
            && let Message::Request { id, request } = message
            && matches!(
                request,
                PeerRequest::GetReport
                    | PeerRequest::GetSnapshotChunk { .. }
                    | PeerRequest::GetEntries { .. }
                    | PeerRequest::GetEntryHashes { .. }
            )
        {
            self.handle_peer_request(from, id, request, encoded.len());
        }
    }
}

impl Host {
    /// Returns whether `encoded` is a replica's response, which is no invitation to become one.
    pub(super) fn handle_standby_response(&self, from: RelayId, encoded: &[u8]) -> bool {
        let is_replica = self.directory.borrow().replicas().contains(from);
        let Some(Ok(Some(message @ Message::Response { .. }))) = is_replica.then(|| decode_message(encoded)) else {
            return false;
        };
        if message.has_valid_log_indices()
            && let Message::Response { id, response } = message
        {
            self.standby_calls.handle_response(from, id, response);
        }
        true
    }

    /// Updates the backup for as long as this relay is a standby.
    pub(super) async fn maintain_standby_backup(&self) -> Infallible {
        let (mut backup, mut last_error) = (None, None);
        loop {
            sleep(FETCH_INTERVAL).await;
            let is_standby = self.directory.borrow().standby_ids().contains(&self.id);
            let Some(open_storage) = self.config.open_backup.as_ref().filter(|_| is_standby) else { continue };
            let error =
                self.update_standby_backup(open_storage, &mut backup).await.err().map(|error| error.to_string());
            if error.is_some() && error != last_error {
                tracing::warn!(error, "this standby cannot back up the registry");
            }
            last_error = error;
        }
    }

    async fn update_standby_backup(
        &self,
        open_storage: &BackupOpener,
        backup: &mut Option<StandbyBackup>,
    ) -> io::Result<()> {
        let Some((snapshot, holder_ids)) = self.find_shared_snapshot().await else { return Ok(()) };
        if backup.as_ref().is_some_and(|backup| backup.snapshot.get_number() > snapshot.get_number()) {
            return Ok(());
        }
        let is_continued = |backup: &StandbyBackup| {
            backup.snapshot == snapshot
                && backup.verification_time.elapsed() < VERIFICATION_INTERVAL
                && !backup.storage.has_lost_files()
        };
        // The holders lack the last entry if it was never committed.
        if let Some(previous) = backup.take().filter(is_continued)
            && let Some(entries) = self.fetch_entries(&holder_ids, previous.last_log_id).await
        {
            let last_log_id = entries.last().map(|entry| entry.log_id).or(previous.last_log_id);
            if !entries.is_empty() {
                let storage = previous.storage.clone();
                run_blocking(move || log_store::extend_log(&storage, &entries)).await?;
            }
            *backup = Some(StandbyBackup { last_log_id, ..previous });
            return Ok(());
        }
        let open_storage = open_storage.clone();
        let storage = run_blocking(move || open_storage()).await?;
        let (store, descriptor) = (SnapshotStore::new(storage.clone()), snapshot.clone());
        self.fetch_block(&holder_ids, &store.blocks, snapshot.manifest).await?;
        let target = store.clone();
        for block in run_blocking(move || target.set_target(descriptor)).await? {
            self.fetch_block(&holder_ids, &store.blocks, block).await?;
        }
        let snapshot_end = snapshot.meta.last_log_id;
        let entries = (self.fetch_entries(&holder_ids, snapshot_end).await)
            .ok_or_else(|| io::Error::other("no two replicas have the same log after their snapshot"))?;
        let last_log_id = entries.last().map(|entry| entry.log_id).or(snapshot_end);
        let written = StandbyBackup { storage, snapshot, last_log_id, verification_time: Instant::now() };
        let write_files = move || {
            store.promote_snapshot(written.snapshot.clone())?;
            log_store::write_log(&written.storage, snapshot_end, &entries)?;
            store.remove_unused_files().map(|()| written)
        };
        *backup = Some(run_blocking(write_files).await?);
        Ok(())
    }

    /// Returns the newest snapshot that two running replicas have, and its holders in random order.
    async fn find_shared_snapshot(&self) -> Option<(Descriptor, Vec<RelayId>)> {
        let mut replica_ids = Vec::from_iter(self.directory.borrow().replicas().ids());
        replica_ids.shuffle(&mut rand::rng());
        let list_snapshots =
            async |relay_id| match self.standby_calls.call_peer(relay_id, PeerRequest::GetReport, REPORT_TIMEOUT).await
            {
                PeerResponse::Report(report) if report.is_running => (relay_id, report.snapshots),
                _ => (relay_id, Vec::new()),
            };
        let offers = join_all(replica_ids.into_iter().map(list_snapshots)).await;
        let list_holders = |snapshot| {
            Vec::from_iter(offers.iter().filter(|(_, snapshots)| snapshots.contains(snapshot)).map(|&(id, _)| id))
        };
        (offers.iter().flat_map(|(_, snapshots)| snapshots.iter().rev().take(MAX_OFFERED_SNAPSHOT_COUNT)))
            .map(|snapshot| (snapshot.clone(), list_holders(snapshot)))
            .filter(|(_, holder_ids)| holder_ids.len() >= 2)
            .max_by_key(|(snapshot, _)| snapshot.get_number())
    }

    /// Stores `block`, unless it is intact in `store`.
    async fn fetch_block(&self, holder_ids: &[RelayId], store: &BlockStore, block: BlockRef) -> io::Result<()> {
        let (reader, writer) = (store.clone(), store.clone());
        if run_blocking(move || reader.read_block(&block).is_ok()).await {
            return Ok(());
        }
        for &holder_id in holder_ids {
            let mut bytes = Vec::new();
            // One chunk at a time leaves the links to the messages.
            for index in 0..block.length.div_ceil(CHUNK_BYTES) as u32 {
                let request = PeerRequest::GetSnapshotChunk { block_id: block.id, index };
                match self.standby_calls.call_peer(holder_id, request, CHUNK_TIMEOUT).await {
                    PeerResponse::SnapshotChunk(chunk) => bytes.extend_from_slice(&chunk),
                    _ => break,
                }
            }
            if hash_bytes(&bytes) == block.hash {
                return run_blocking(move || writer.write_block(block.id, &bytes).map(drop)).await;
            }
        }
        Err(io::Error::other("no replica sends a block of its snapshot"))
    }

    /// Returns the entries after `previous` that two of `holder_ids` have, or `None` unless two continue `previous`.
    async fn fetch_entries(&self, holder_ids: &[RelayId], previous: Option<LogId>) -> Option<Vec<Entry>> {
        let mut entries = Vec::<Entry>::new();
        loop {
            let page = self.fetch_page(holder_ids, entries.last().map(|entry| entry.log_id).or(previous)).await?;
            let is_last_page = page.len() < MAX_ENTRIES_PER_MESSAGE;
            entries.extend(page);
            if is_last_page {
                return Some(entries);
            }
        }
    }

    async fn fetch_page(&self, holder_ids: &[RelayId], previous: Option<LogId>) -> Option<Vec<Entry>> {
        let call_holder = |holder_id, request| self.standby_calls.call_peer(holder_id, request, CHUNK_TIMEOUT);
        let list_hashes =
            async |&holder_id: &RelayId| match call_holder(holder_id, PeerRequest::GetEntryHashes { previous }).await {
                PeerResponse::EntryHashes(hashes) => Some((holder_id, hashes)),
                _ => None,
            };
        let pages = Vec::from_iter(join_all(holder_ids.iter().map(list_hashes)).await.into_iter().flatten());
        let pairs =
            pages.iter().enumerate().flat_map(|(index, page)| pages[..index].iter().map(move |other| (page, other)));
        let shared_prefixes = pairs.map(|((_, hashes), (_, other_hashes))| {
            &hashes[..hashes.iter().zip(other_hashes).take_while(|(hash, other)| hash == other).count()]
        });
        let expected = shared_prefixes.max_by_key(|hashes| hashes.len())?;
        if expected.is_empty() {
            return Some(Vec::new());
        }
        for &(holder_id, _) in pages.iter().filter(|(_, hashes)| hashes.starts_with(expected)) {
            if let PeerResponse::Entries(Some(mut entries)) =
                call_holder(holder_id, PeerRequest::GetEntries { previous }).await
            {
                entries.truncate(expected.len());
                if entries.iter().map(hash_entry).eq(expected.iter().copied()) {
                    return Some(entries);
                }
            }
        }
        None
    }
}
