//! Serves the tree's buckets, which phones need in order to send, also while the registry has no leader.
//!
//! A replica that has restarted applies its log only once a leader says what is committed. Until then it replays the log
//! on a copy of its state, up to its relay's checkpoint. Relays verify each bucket, so a wrong entry misleads nobody.

use std::sync::Arc;

use selkie_protocol::{Rejection, RejectionCode, encode_nodes, wire};
use tokio::sync::Mutex;

use super::node::Node;
use crate::raft::LogId;
use crate::run_blocking;
use crate::state::CommittedCheckpoint;

/// The result of the last replay, with the relay's height and the end of the log that it was for.
#[derive(Default)]
pub struct ReplayCache(Arc<Mutex<Option<Replay>>>);

struct Replay {
    key: (u64, Option<LogId>),
    committed: Option<Arc<CommittedCheckpoint>>,
}

impl Node {
    /// Returns the leaves of a bucket at the newest published checkpoint that this replica can compute.
    pub async fn get_bucket(self: &Arc<Self>, bucket_index: u32) -> Result<wire::Bucket, Rejection> {
        let is_stuck = self.get_signed_height() < self.host.get_chain_height() && !self.has_running_leader();
        let committed = if is_stuck {
            self.replay_published_log().await
        } else {
            drop(self.replay_cache.0.try_lock().map(|mut replay| replay.take()));
            self.head.borrow().as_ref().map(|head| head.checkpoint.committed.clone())
        };
        let (height, tree) =
            (committed.as_ref().and_then(|committed| Some((committed.checkpoint.height, committed.tree.as_ref()?))))
                .ok_or_else(|| Rejection::new(RejectionCode::NotReady, "the replica has no signed checkpoint"))?;
        let bucket = tree.get_bucket(bucket_index).map_err(|error| Rejection::malformed(error.to_string()))?;
        Ok(wire::Bucket { bucket_index, height, leaves: encode_nodes(&bucket.get_leaves()) })
    }

    fn has_running_leader(&self) -> bool {
        let heartbeat = self.get_leader_id().and_then(|id| self.peers.list_reachable().remove(&id));
        heartbeat.is_some_and(|heartbeat| heartbeat.recovery_id.is_none()) && self.check_quorum().is_ok()
    }

    /// A long replay outlasts the call that has started it, and serves a later one.
    async fn replay_published_log(self: &Arc<Self>) -> Option<Arc<CommittedCheckpoint>> {
        let (node, mut replay) = (self.clone(), self.replay_cache.0.clone().lock_owned().await);
        let key = (self.host.get_chain_height(), self.log.read_log().get_last_log_id());
        run_blocking(move || {
            replay.take_if(|replay| replay.key != key);
            replay.get_or_insert_with(|| Replay { key, committed: node.replay_log(key.0) }).committed.clone()
        })
        .await
    }

    /// Returns the last checkpoint up to `max_height` that the log gives. Blocks.
    fn replay_log(&self, max_height: u64) -> Option<Arc<CommittedCheckpoint>> {
        let machine = self.machine.copy_state();
        let applied_end = machine.applied.borrow().meta.last_log_id;
        let entries =
            Vec::from_iter(self.log.read_log().list_entries_after(applied_end).into_iter().flatten().cloned());
        for entry in entries {
            let is_done = machine.applied.borrow().registry.get_height() >= max_height;
            if is_done || self.host.shutdown.is_cancelled() || machine.execute_entry(entry).is_err() {
                break;
            }
        }
        let applied = machine.applied.borrow();
        applied
            .registry
            .get_checkpoints()
            .iter()
            .rfind(|committed| committed.checkpoint.height <= max_height && committed.tree.is_some())
            .cloned()
    }
}
