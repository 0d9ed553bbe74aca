//! Changes of the operator's key list, and the limits of a delegate.

use std::sync::Arc;

use selkie_protocol::{Directory, KeyList, Rejection};

use super::roster::{DirectoryEditor, to_conflict};
use crate::request::reject_routine_delegate;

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

    /// Refuses `next` if it changes a replica or standby. A stolen delegate could otherwise stop its own revocation.
    pub fn check_routine_change(&self, next: &Directory) -> Result<(), Rejection> {
        let mut ids = self.directory.replicas().ids().chain(self.directory.standby_ids().iter().copied());
        match ids.find(|&id| self.directory.get_relay(id) != next.get_relay(id)) {
            Some(id) => Err(reject_routine_delegate(&format!("a change of the replica or standby {id}"))),
            None => Ok(()),
        }
    }
}
