//! A replica's upkeep of its snapshots: saving, installing, scrubbing and repairing them, and purging the log.
//!
//! All replicas save the same snapshot after the same entry: every 10,000 entries, or less often for a large state.
//!
//! - `registry-log-0.seg` has the vote, and the log from 30,000 entries before the snapshot.
//! - `registry-signed-v1-0.seg` has the highest checkpoint that the replica may have signed.
//! - `registry-state-0.seg` has the hash of the snapshot's manifest, which has the hash of every block.
//! - Each `registry-block-N.seg` has up to 254 KiB of the tree or of the member tables. Snapshots share the blocks that
//!   have not changed.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::LogIdOptionExt;
use rand::seq::IndexedRandom;
use selkie_storage::SCRUB_INTERVAL;
use tokio::time::{Instant, sleep, timeout};

use super::node::Node;
use crate::raft::state_machine::Snapshot;
use crate::raft::{LogId, MAX_RETAINED_ENTRY_COUNT, MIN_RETAINED_ENTRY_COUNT, Raft, Vote};
use crate::run_blocking;

/// One block is scrubbed in each interval: 4 GB a day.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(5);

impl Node {
    /// Saves each state that the state machine freezes, and removes the snapshots that no peer needs any more.
    pub async fn save_snapshots(&self) -> Infallible {
        let mut frozen = self.machine.frozen.subscribe();
        loop {
            let is_due = timeout(UPKEEP_INTERVAL, frozen.wait_for(Option::is_some)).await.is_ok();
            if self.machine.snapshots.release_snapshots(&self.peers.list_pinned_snapshots())
                && let Err(error) =
                    self.machine.run_exclusively(|machine| machine.snapshots.remove_unused_files()).await
            {
                tracing::warn!(%error, "cannot remove an old registry snapshot");
            }
            let machine = self.machine.clone();
            if is_due && let Err(error) = run_blocking(move || machine.save_frozen_state()).await {
                tracing::error!(%error, "cannot save a registry snapshot");
                sleep(SAVE_RETRY_DELAY).await;
            }
        }
    }

    /// Purges the log and scrubs all files. Returns when a block is damaged, or a repair fails.
    pub async fn maintain_storage(&self, raft: &Raft) -> io::Error {
        let snapshots = &self.machine.snapshots;
        let (mut announced_end, mut purged_count) = (None, self.log.read_log().purged.next_index());
        let mut last_scrub_time = Instant::now();
        loop {
            sleep(UPKEEP_INTERVAL).await;
            if last_scrub_time.elapsed() >= SCRUB_INTERVAL {
                last_scrub_time = Instant::now();
                if let Err(error) = self.scrub_segments().await {
                    return error;
                }
            }
            // Raft purges only what is in a snapshot that it has learned of, in an earlier iteration.
            let number = announced_end.next_index();
            let pinned_numbers = self.peers.list_pinned_snapshots();
            let oldest_pinned = pinned_numbers.range(number.saturating_sub(MAX_RETAINED_ENTRY_COUNT)..).next();
            let first_retained = number.saturating_sub(MIN_RETAINED_ENTRY_COUNT).min(*oldest_pinned.unwrap_or(&number));
            if first_retained > purged_count {
                purged_count = first_retained;
                raft.trigger().purge_log(first_retained - 1).await.ok();
            }
            if std::mem::replace(&mut announced_end, snapshots.get_current_end()) != announced_end {
                raft.trigger().snapshot().await.ok();
            }

            let (store, block) =
                (snapshots.blocks.clone(), snapshots.list_current_blocks().choose(&mut rand::rng()).copied());
            if let Some(Err(error)) = run_blocking(move || block.map(|block| store.read_block(&block))).await {
                tracing::warn!(%error, "the scrub of the registry snapshot failed");
            }
            if snapshots.is_damaged() {
                return io::Error::other("a block of the registry snapshot is damaged");
            }
        }
    }

    /// Repairs the log and the snapshot's descriptor, which are otherwise read only at a start.
    pub async fn scrub_segments(&self) -> io::Result<()> {
        self.log.scrub_segment().await?;
        self.machine.run_exclusively(|machine| machine.snapshots.scrub_descriptor()).await
    }

    /// Fetches the damaged blocks again, or a newer snapshot if the peers have no other. Raft must not be running.
    pub async fn repair_snapshot(&self) -> io::Result<()> {
        let _guard = self.download_lock.lock().await;
        let snapshots = &self.machine.snapshots;
        let descriptor = self.find_snapshot(snapshots.get_current_end().next_index()).await?;
        self.download_snapshot(&descriptor).await?;
        if snapshots.get_current().as_ref() != Some(&descriptor) {
            self.machine.replace_state(descriptor).await?;
        }
        Ok(())
    }

    /// Installs snapshots until the state has reached `purged`, after which the log of the leader `vote` starts.
    pub async fn catch_up_with_log(&self, vote: Vote, purged: Option<LogId>) -> io::Result<()> {
        let _guard = self.download_lock.try_lock().map_err(io::Error::other)?;
        loop {
            let applied_end = self.machine.applied.borrow().meta.last_log_id;
            if applied_end >= purged {
                return Ok(());
            }
            let descriptor = self.find_snapshot(applied_end.next_index() + 1).await?;
            if descriptor.meta.last_log_id.is_some_and(|log_id| log_id.leader_id > vote.leader_id) {
                return Err(io::Error::other(format!("the snapshot is newer than the leader {vote}")));
            }
            self.download_snapshot(&descriptor).await?;
            let raft = self.get_raft().ok_or_else(|| io::Error::other("Raft has stopped"))?;
            let snapshot = Snapshot { meta: descriptor.meta.clone(), snapshot: descriptor };
            if raft.install_full_snapshot(vote, snapshot).await.map_err(io::Error::other)?.vote != vote {
                return Err(io::Error::other(format!("the leader {vote} has been replaced")));
            }
        }
    }
}
