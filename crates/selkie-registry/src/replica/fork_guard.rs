//! Keeps a replica from starting or continuing a second chain.
//!
//! Replicas on empty or old disks agree with each other, so only the other relays can show that the chain has gone
//! further. A registry therefore starts from nothing only on relays that have never held a checkpoint, and resumes from
//! its disks only once enough relays have confirmed a height that it has. A replica that still finds itself on another
//! chain than its relay, or whose relay has seen two, stops until a restore or a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use selkie_protocol::{Checkpoint, Directory, RelayId, RelayInfo};
use tokio::sync::watch;

use super::node::Node;

/// Relays redial within 2 s. The ones that have not answered get this long, and so do those that no old directory lists.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

/// What the relays have told a replica about the published chain.
#[derive(Default)]
pub struct ForkGuard {
    /// The newest checkpoint of the replica's own relay.
    head: Mutex<Option<Checkpoint>>,
    /// The last height that each relay of the directory has confirmed.
    heights: Mutex<BTreeMap<RelayId, u64>>,
    /// The relays that have lost their chain. They may since have copied the chain from a rolled-back replica.
    empty_relay_ids: Mutex<BTreeSet<RelayId>>,
    /// The last checkpoint that the replica's own relay has reported as blocking a restore.
    pub blocking_checkpoint: Mutex<Option<Checkpoint>>,
    /// Set once there are two chains, until a restore replaces both.
    pub has_conflict: watch::Sender<bool>,
}

impl ForkGuard {
    pub fn record_head(&self, head: Checkpoint) {
        *self.head.lock() = Some(head);
    }

    pub fn record_height(&self, directory: &Directory, relay_id: RelayId, height: u64, is_first_start: bool) {
        if directory.get_relay(relay_id).is_some() {
            self.heights.lock().insert(relay_id, height);
            self.empty_relay_ids.lock().extend((height == 0 && !is_first_start).then_some(relay_id));
        }
    }

    /// Forgets the relays that `directory` lacks, and the head, which can be that of a chain before a restore.
    pub fn follow_directory(&self, previous: &Directory, directory: &Directory) {
        if directory.replicas().restore_time() > previous.replicas().restore_time() {
            self.has_conflict.send_replace(false);
        }
        self.heights.lock().retain(|&relay_id, _| directory.get_relay(relay_id).is_some());
        self.empty_relay_ids.lock().retain(|&relay_id| directory.get_relay(relay_id).is_some());
        *self.head.lock() = None;
    }

    pub fn get_head(&self) -> Option<Checkpoint> {
        self.head.lock().clone()
    }

    /// Stops the replica.
    pub fn report_conflict(&self, height: u64) {
        if !self.has_conflict.send_replace(true) {
            tracing::error!(
                height,
                "the registry has two chains; this relay's replica signs nothing. See \"Two chains\" in docs/restore.md"
            );
        }
    }
}

impl Node {
    /// Returns whether this replica must stop, because its checkpoints and its relay's are not one chain.
    pub fn detect_fork(&self) -> bool {
        let guard = &self.host.fork_guard;
        let restore_time = self.host.directory.borrow().replicas().restore_time();
        if let Some(head) = guard.get_head() {
            let is_contradicted = self.read_registry(|registry| {
                registry.get_directory().replicas().restore_time() == restore_time
                    && registry.get_checkpoints().iter().any(|committed| committed.checkpoint.contradicts(&head))
            });
            if is_contradicted {
                guard.report_conflict(head.height);
            }
        }
        *guard.has_conflict.borrow()
    }

    /// Fails if this replica would continue a conditional restore that lacks a checkpoint of its own relay or another.
    pub fn check_restore_unblocked(&self) -> io::Result<()> {
        let guard = &self.host.fork_guard;
        let restore_time = self.host.directory.borrow().replicas().restore_time();
        let last_committed = self.read_registry(|registry| registry.get_checkpoints().back().cloned());
        let Some((head, committed)) = guard.get_head().zip(last_committed) else { return Ok(()) };
        let blocking = if restore_time < committed.directory.replicas().restore_time() {
            Some(head).filter(|head| committed.checkpoint.is_blocked_by(head))
        } else {
            guard.blocking_checkpoint.lock().clone().filter(|revoked| head.is_blocked_by(revoked))
        };
        let Some(Checkpoint { height, .. }) = blocking else { return Ok(()) };
        Err(io::Error::other(format!(
            "a relay holds a checkpoint at height {height} that the restore lacks; run `selkie network restore` with its chain"
        )))
    }

    /// Fails unless the relays that are no replicas allow a registry without a running majority to resume at `height`.
    ///
    /// It takes half of the active ones, rounded up, unless `waives_silent_relays` is set. Any two that are ahead
    /// prevent it; one may lie.
    pub fn check_relay_heights(&self, height: u64, elapsed: Duration, waives_silent_relays: bool) -> io::Result<()> {
        let (directory, epoch) = (self.host.directory.borrow().clone(), self.host.get_time().epoch());
        let relays = directory.relays().filter(|relay| !directory.replicas().contains(relay.id));
        let active_relays = relays.clone().filter(|relay| relay.is_active(epoch) && relay.is_staying());
        let has_timed_out = elapsed >= CONFIRMATION_TIMEOUT;
        let active_relays = active_relays.filter(|_| !(has_timed_out && waives_silent_relays));
        let active_count = active_relays.clone().count();
        let heights = self.host.fork_guard.heights.lock().clone();
        let empty_relay_ids = self.host.fork_guard.empty_relay_ids.lock().clone();
        // A kill can leave the first order in the log before any relay has its checkpoint. Replicas sign it while they recover.
        let is_unpublished = self.host.config.is_first_start
            && self.host.get_chain_height() <= 1
            && self.get_newest_directory().replicas().version() == 0;
        let is_covered = |relay: &RelayInfo| {
            heights.get(&relay.id).is_some_and(|&confirmed| confirmed <= height)
                && (height == 0 || is_unpublished || !empty_relay_ids.contains(&relay.id))
        };
        let covered_count = active_relays.filter(|relay| is_covered(relay)).count();
        let ahead_count = relays.filter(|relay| heights.get(&relay.id) > Some(&height)).count();
        if ahead_count >= 2 {
            return Err(io::Error::other(format!("{ahead_count} relays hold checkpoints above height {height}")));
        }
        let required_count = if has_timed_out { active_count.div_ceil(2) } else { active_count.max(1) };
        if covered_count < required_count {
            return Err(io::Error::other(format!(
                "{covered_count} of {required_count} other relays have confirmed that the chain ends at height {height}; \
                 if the rest will not return, run `selkie roster force-recovery`"
            )));
        }
        Ok(())
    }
}
