//! What one step of the repair works with.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::shard_repair_message::Body;
use selkie_protocol::{Directory, Epoch, RelayId, RelayInfo, RelayKeys};
use selkie_storage::Storage;

use super::archive::Archive;
use super::manifests::{ManifestKey, Manifests};
use super::quota::Quota;

/// What the event loop knew when it started the task.
pub(super) struct Conditions {
    pub uptime: Duration,
    pub current_epoch: Epoch,
    /// The epochs that are frozen and retained.
    pub frozen_epochs: Range<Epoch>,
    /// As `Statistics.lost_end_epoch`.
    pub lost_end_epoch: Epoch,
    pub keys: Arc<RelayKeys>,
    pub own_entry: Option<Arc<RelayInfo>>,
    pub directory: Arc<Directory>,
    /// Sorted, and without the relay itself.
    pub reachable_ids: Vec<RelayId>,
    /// Those of them that run release 0.4.0.
    pub legacy_ids: BTreeSet<RelayId>,
    /// The peers whose links have come up since the last step.
    pub new_link_ids: Vec<RelayId>,
    pub messages: Vec<(RelayId, Body)>,
}

impl Conditions {
    pub fn is_reachable(&self, peer_id: RelayId) -> bool {
        self.reachable_ids.binary_search(&peer_id).is_ok()
    }
}

pub(super) struct Step<'a> {
    pub storage: &'a Storage,
    pub archive: &'a mut Archive,
    pub quota: &'a mut Quota,
    pub manifests: &'a mut Manifests,
    pub conditions: &'a Conditions,
    pub own_id: RelayId,
    /// The peers that have left a search unanswered, each with the uptime until which it gets no other.
    pub silent_peers: &'a mut BTreeMap<RelayId, Duration>,
    pub outputs: &'a mut Vec<(RelayId, Body)>,
}

impl Step<'_> {
    pub fn derive_key(&self, epoch: Epoch) -> ManifestKey {
        let Conditions { keys, own_entry, .. } = self.conditions;
        ManifestKey::new(keys.select_for_epoch(own_entry.as_deref(), epoch), epoch)
    }

    /// Includes the open epochs, because the clocks of two relays differ.
    pub fn is_retained(&self, epoch: Epoch) -> bool {
        (self.conditions.frozen_epochs.start..=self.conditions.current_epoch).contains(&epoch)
    }
}
