//! Decides when a replica that cannot read its files may discard them. It does no I/O.
//!
//! A read error can be transient, and on several replicas at once. Only a majority that runs Raft is known to have every
//! committed entry: a replica that is still recovering can have an empty or old disk.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use selkie_protocol::{RelayId, ReplicaSet};
use tokio::time::Instant;

use super::encoding::decode_message;
use super::messages::Message;
use super::peers::SILENCE_TIMEOUT;

/// What a replica hears from the others before it has loaded its state.
#[derive(Default)]
pub struct DiscardGuard {
    /// The arrival of each replica's last heartbeat, if that says that its Raft runs.
    running_times: Mutex<BTreeMap<RelayId, Instant>>,
}

impl DiscardGuard {
    /// Records the replication message `encoded` if it is a heartbeat of one of `replicas`.
    pub fn record_message(&self, replicas: &ReplicaSet, from: RelayId, encoded: &[u8]) {
        if replicas.contains(from)
            && let Ok(Some(Message::Heartbeat(heartbeat))) = decode_message(encoded)
        {
            match heartbeat.recovery_id {
                None => self.running_times.lock().insert(from, Instant::now()),
                Some(_) => self.running_times.lock().remove(&from),
            };
        }
    }

    /// Returns whether a majority of `replicas` runs now.
    pub fn permits_discard(&self, replicas: &ReplicaSet) -> bool {
        let running_times = self.running_times.lock();
        let is_running = |id: &RelayId| running_times.get(id).is_some_and(|time| time.elapsed() < SILENCE_TIMEOUT);
        replicas.ids().filter(is_running).count() >= replicas.majority()
    }
}
