//! Additions, removals and replacements of replicas, and the handovers that perform them.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{
    Directory, PublicKey, RECOMMENDED_REPLICA_COUNT, Rejection, RelayId, RelayInfo, RelayKeys, check_replica_count,
    decode_replica_keys, encode_replica_keys, wire,
};

use super::Registry;
use super::findings::Reports;
use super::roster::{collect_key_ids, decode_directory, to_conflict};

/// A member certificate has every handover, and relays pass on responses of up to 128 KiB. The rest is for restores.
const MAX_HANDOVER_COUNT: u32 = 300;
/// What [`MAX_HANDOVER_COUNT`] handovers among five replicas take. Those of larger sets reach it first.
const MAX_HANDOVER_BYTES: usize = 115_000;

/// What a majority's findings do to the pending replacement.
pub(super) enum StandbyChange {
    Start { replica: Arc<RelayInfo>, standby: Arc<RelayInfo>, next_keys: Result<Vec<Bytes>, Rejection> },
    Cancel(Arc<RelayInfo>),
}

impl Registry {
    /// Returns the keys of the replica set that the operator has named, until it is installed.
    pub fn get_next_replicas(&self) -> Option<&Vec<Bytes>> {
        self.metadata.next_replicas.as_ref()
    }

    /// Returns those of a relay's `keys` that the replica set has, or else the newest.
    pub fn select_replica_keys<'a>(&self, keys: &'a RelayKeys) -> &'a RelayKeys {
        self.directory.replicas().find_signer(keys).map_or(keys, |(_, keys)| keys)
    }

    /// Returns the keys of the next handover: the one to a replica's rotated key, or else on the way to
    /// [`Self::get_next_replicas`].
    ///
    /// Two sets of six that differ in one replica have quorums that share only one, which could then get a chain signed
    /// by each. So such a replacement first adds the successor.
    pub fn list_handover_keys(&self) -> Option<Vec<Bytes>> {
        let mut replicas = self.list_replica_keys();
        if replicas.iter().map(|(_, key)| key).ne(self.directory.replicas().keys()) {
            return Some(encode_replica_keys(&replicas));
        }
        let next_keys = self.get_next_replicas()?;
        if replicas.len() != RECOMMENDED_REPLICA_COUNT || next_keys.len() != replicas.len() {
            return Some(next_keys.clone());
        }
        replicas.extend(decode_replica_keys(next_keys).ok()?.into_iter().find(|next| !replicas.contains(next)));
        Some(encode_replica_keys(&replicas))
    }

    /// Returns the directory in which a relay has the keys of `entry`. A replica's handover then follows by itself.
    pub(super) fn rotate_relay_key(&self, entry: &wire::RelayEntry) -> Result<Arc<Directory>, Rejection> {
        if self.directory.replicas().contains(entry.decode_first_key()?.relay_id()) {
            self.check_handover_limit()?;
        }
        self.edit_directory().rotate_relay_key(entry.clone())
    }

    /// Installs the replica set of [`Self::list_handover_keys`].
    pub fn apply_handover(&mut self, handover: wire::ReplicaHandover) -> Result<(), Rejection> {
        if self.list_handover_keys().as_ref() != Some(&handover.public_keys) {
            return Err(to_conflict("the operator has not named this replica set"));
        }
        // A refused handover also ends the change.
        let next_keys = self.metadata.next_replicas.take().filter(|keys| *keys != handover.public_keys);
        self.directory = self.edit_directory().add_handover(handover, self.directory.keys())?;
        self.metadata.next_replicas = next_keys;
        Ok(())
    }

    /// Returns the relay that the pending change makes a replica, until its handover.
    pub fn find_successor(&self) -> Option<RelayId> {
        collect_key_ids(self.get_next_replicas()?)
            .into_iter()
            .map(RelayId)
            .find(|&id| !self.directory.replicas().contains(id))
    }

    /// Returns the change that a majority asks for, if it concerns a standby and fits the state.
    pub(super) fn plan_replacement(&self, reports: &Reports) -> Option<StandbyChange> {
        let wire::PendingReplacement { old_id, new_id } = reports.find_replacement()?;
        let standby =
            self.directory.get_relay(RelayId(new_id?)).filter(|it| self.directory.standby_ids().contains(&it.id))?;
        let Some(old_id) = old_id else {
            return (self.find_successor() == Some(standby.id)).then(|| StandbyChange::Cancel(standby.clone()));
        };
        let replica = self.directory.get_relay(RelayId(old_id)).filter(|_| self.metadata.next_replicas.is_none())?;
        let [old_public_key, new_public_key] = [replica, standby].map(|it| it.to_wire().public_key);
        let next_keys = self.list_next_replicas(&wire::ReplaceReplica { old_public_key, new_public_key });
        Some(StandbyChange::Start { replica: replica.clone(), standby: standby.clone(), next_keys })
    }

    /// Starts or cancels a replacement by a standby, if a majority asks for the same one.
    pub(super) fn apply_replacement_findings(&mut self, reports: &Reports) {
        match self.plan_replacement(reports) {
            Some(StandbyChange::Cancel(standby)) => {
                tracing::warn!(standby = standby.name, "the standby has not caught up, and leaves the list");
                (self.directory, self.metadata.next_replicas) = (self.remove_successor_from_standbys(), None);
            }
            Some(StandbyChange::Start { replica, standby, next_keys }) => {
                let error = next_keys.as_ref().err().map(Rejection::to_string);
                tracing::warn!(replica = replica.name, standby = standby.name, error, "replacing a failed replica");
                self.metadata.next_replicas = next_keys.ok();
            }
            None => {}
        }
    }

    /// Returns the directory for a cancellation. A standby that stayed on the list would be the successor again at once.
    pub(super) fn remove_successor_from_standbys(&self) -> Arc<Directory> {
        match self.find_successor().filter(|id| self.directory.standby_ids().contains(id)) {
            Some(successor) => {
                self.edit_directory().edit_directory(|it| it.standby_ids.retain(|&id| id != successor.0))
            }
            None => self.directory.clone(),
        }
    }

    /// Returns the keys of the replica set after `replacement`.
    pub(super) fn list_next_replicas(&self, replacement: &wire::ReplaceReplica) -> Result<Vec<Bytes>, Rejection> {
        let replicas = self.directory.replicas();
        self.check_handover_limit()?;
        let resolve_key = |key: &Bytes| (!key.is_empty()).then(|| self.edit_directory().resolve_key(key)).transpose();
        let (old_id, new_id) = (resolve_key(&replacement.old_public_key)?, resolve_key(&replacement.new_public_key)?);
        let mut keys = self.list_replica_keys();
        let replaced_indices = match (old_id, new_id) {
            (Some(old_id), _) => (replicas.ids().position(|id| id == old_id).map(|index| index..index + 1))
                .ok_or_else(|| to_conflict(format!("relay {old_id} is not a registry replica")))?,
            (None, Some(_)) => keys.len()..keys.len(),
            (None, None) => return Err(Rejection::malformed("old_public_key and new_public_key are both empty")),
        };
        if let Some(new_id) = new_id.filter(|&id| replicas.contains(id)) {
            return Err(to_conflict(format!("relay {new_id} is a registry replica already")));
        }
        keys.splice(replaced_indices, new_id.zip(PublicKey::from_bytes(&replacement.new_public_key).ok()));
        if keys.len() != replicas.keys().len() {
            check_replica_count(keys.len())?;
        }
        Ok(encode_replica_keys(&keys))
    }

    fn check_handover_limit(&self) -> Result<(), Rejection> {
        let replicas = self.directory.replicas();
        let handover_bytes: usize = decode_directory(&self.directory).handovers.iter().map(Message::encoded_len).sum();
        if replicas.version() >= MAX_HANDOVER_COUNT || handover_bytes >= MAX_HANDOVER_BYTES {
            return Err(to_conflict(format!("the replica set has had its limit of {} changes", replicas.version())));
        }
        Ok(())
    }

    /// Returns the replicas with their newest keys.
    fn list_replica_keys(&self) -> Vec<(RelayId, PublicKey)> {
        let replicas = self.directory.replicas();
        let find_newest = |(id, &key)| (id, self.directory.get_relay(id).map_or(key, |relay| relay.public_key));
        replicas.ids().zip(replicas.keys()).map(find_newest).collect()
    }
}
