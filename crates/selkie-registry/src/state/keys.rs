//! Changes of the operator's key list, and the limits of a delegate.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{Directory, Epoch, KeyList, Rejection, VERSION_5};

use super::roster::{DirectoryEditor, MAX_DIRECTORY_BYTES, UNSCHEDULED_EPOCH, to_conflict};
use crate::Request;
use crate::request::reject_routine_delegate;

/// The rest is for the root key, because the entries of a thief stay for the retention after their removal.
const MAX_ROUTINE_DIRECTORY_BYTES: usize = MAX_DIRECTORY_BYTES / 8 * 7;

impl DirectoryEditor<'_> {
    /// Replaces the key list at once.
    pub fn change_keys(&self, keys: &KeyList) -> Result<Arc<Directory>, Rejection> {
        if !keys.supersedes(self.directory.keys()) {
            return Err(to_conflict("the key list is outdated; `selkie keys fetch` gets the registry's"));
        }
        self.try_edit_directory(|directory| directory.keys = Some(keys.to_wire())).map_err(|rejection| {
            to_conflict(format!(
                "{}. Rotate in the network file of the last restore, or restore the registry if a thief has done so",
                rejection.detail
            ))
        })
    }

    /// Returns the epoch from which an admission, a removal or a cell layout applies. That of a routine delegate stays
    /// unleased for a lease, so that the root key can undo it. The next epoch's checkpoint leases any other.
    pub fn get_change_epoch(&self, controls_registry: bool) -> Epoch {
        if controls_registry || !self.has_version(VERSION_5) || self.lease_end_epoch == UNSCHEDULED_EPOCH {
            return self.lease_end_epoch;
        }
        (self.lease_end_epoch.start_time() + self.network.parameters().lease() - Duration::from_millis(1))
            .epoch()
            .next()
    }

    /// Refuses a routine delegate's rotation that the relay's present key has not signed, because no command undoes one.
    /// The log lacks that signature, so only a preview can check it.
    pub fn check_routine_rotation(&self, request: &Request) -> Result<(), Rejection> {
        let Request::Command {
            action: Action::RotateRelayKey(entry), controls_registry: false, relay_signature, ..
        } = request
        else {
            return Ok(());
        };
        match self.directory.get_relay(entry.decode_first_key()?.relay_id()) {
            Some(known) if known.public_key.has_signed(&entry.hash_keys(), relay_signature) => Ok(()),
            _ => Err(reject_routine_delegate("an entry without the signature that `selkie relay rotate-key` writes")),
        }
    }

    /// Refuses a routine delegate's command whose directory `next` grows into the root key's reserve. Stored logs can have
    /// such commands, so only a preview checks it.
    pub fn check_routine_size(&self, request: &Request, next: &Directory) -> Result<(), Rejection> {
        if matches!(request, Request::Command { controls_registry: false, .. })
            && next.encoded().len() > MAX_ROUTINE_DIRECTORY_BYTES.max(self.directory.encoded().len())
        {
            return Err(reject_routine_delegate(&format!("a directory of over {MAX_ROUTINE_DIRECTORY_BYTES} bytes")));
        }
        Ok(())
    }

    /// Refuses `next` if it changes a replica or standby. A stolen delegate could otherwise stop its own revocation.
    pub fn check_routine_change(&self, next: &Directory) -> Result<(), Rejection> {
        let mut ids = self.directory.replicas().ids().chain(self.directory.standby_ids().iter().copied());
        match ids.find(|&id| self.directory.get_relay(id) != next.get_relay(id)) {
            Some(id) => Err(reject_routine_delegate(&format!("a change of the replica or standby {id}"))),
            None => Ok(()),
        }
    }
}
