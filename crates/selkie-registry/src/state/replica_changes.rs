//! The operator's additions, removals and replacements of replicas, and the handovers that perform them.

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{RECOMMENDED_REPLICA_COUNT, Rejection, check_replica_count, wire};

use super::Registry;
use super::roster::{decode_directory, to_conflict};

/// A member certificate has every handover, and relays pass on responses of up to 128 KiB. The rest is for restores.
const MAX_HANDOVER_COUNT: u32 = 300;
/// What [`MAX_HANDOVER_COUNT`] handovers among five replicas take. Those of larger sets reach it first.
const MAX_HANDOVER_BYTES: usize = 115_000;

impl Registry {
    /// Returns the keys of the replica set that the operator has named, until it is installed.
    pub fn get_next_replicas(&self) -> Option<&Vec<Bytes>> {
        self.metadata.next_replicas.as_ref()
    }

    /// Returns the keys of the next handover on the way to [`Self::get_next_replicas`].
    ///
    /// Two sets of six that differ in one replica have quorums that share only one, which could then get a chain signed
    /// by each. So such a replacement first adds the successor.
    pub fn list_handover_keys(&self) -> Option<Vec<Bytes>> {
        let (mut keys, next_keys) = (self.list_replica_keys(), self.get_next_replicas()?);
        if keys.len() != RECOMMENDED_REPLICA_COUNT || next_keys.len() != keys.len() {
            return Some(next_keys.clone());
        }
        keys.extend(next_keys.iter().find(|key| !keys.contains(key)).cloned());
        Some(keys)
    }

    /// Installs the replica set of [`Self::list_handover_keys`].
    pub fn apply_handover(&mut self, handover: wire::ReplicaHandover) -> Result<(), Rejection> {
        if self.list_handover_keys().as_ref() != Some(&handover.public_keys) {
            return Err(to_conflict("the operator has not named this replica set"));
        }
        // A refused handover also ends the change.
        let next_keys = self.metadata.next_replicas.take().filter(|keys| *keys != handover.public_keys);
        self.directory = self.edit_directory().add_handover(handover)?;
        self.metadata.next_replicas = next_keys;
        Ok(())
    }

    /// Returns the keys of the replica set after `replacement`.
    pub(super) fn list_next_replicas(&self, replacement: &wire::ReplaceReplica) -> Result<Vec<Bytes>, Rejection> {
        let replicas = self.directory.replicas();
        let handover_bytes: usize = decode_directory(&self.directory).handovers.iter().map(Message::encoded_len).sum();
        if replicas.version() >= MAX_HANDOVER_COUNT || handover_bytes >= MAX_HANDOVER_BYTES {
            return Err(to_conflict(format!("the replica set has had its limit of {} changes", replicas.version())));
        }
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
        keys.splice(replaced_indices, new_id.map(|_| replacement.new_public_key.clone()));
        if keys.len() != replicas.keys().len() {
            check_replica_count(keys.len())?;
        }
        Ok(keys)
    }

    fn list_replica_keys(&self) -> Vec<Bytes> {
        self.directory.replicas().keys().iter().map(|key| Bytes::copy_from_slice(key.as_bytes())).collect()
    }
}
