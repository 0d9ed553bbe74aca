//! Takes silent relays out of the roster, hands their messages to successors, and brings them back.
//!
//! Each of these starts when the lease ends. `journal/suspension.md` has the alternatives.

use std::sync::Arc;

use selkie_protocol::{Directory, Epoch, RelayId, RelayInfo, VERSION_5, wire};

use super::roster::{DirectoryEditor, MAX_DIRECTORY_BYTES};

/// Each batch adds a roster, which relays and phones hold for the retention. So a batch waits an epoch for each so many relays.
const RELAYS_PER_BATCH_EPOCH: usize = 100;
/// A relay that has been suspended for this many epochs, which are 90 days, leaves the directory. It can be admitted again.
const MAX_SUSPENDED_EPOCHS: u64 = 90 * 24 * 60;
/// What suspensions leave free in the directory, for the seats of the relays that return.
const RESERVED_DIRECTORY_BYTES: usize = 16 * 1024;

/// The relays that a majority of the replicas has named.
#[derive(Default)]
pub struct Absences {
    pub silent_ids: Vec<RelayId>,
    pub lost_ids: Vec<RelayId>,
    pub returned_ids: Vec<RelayId>,
}

/// Returns the entry of `relay_id`, unless it is removed.
fn find_entry(entries: &mut [RelayInfo], relay_id: RelayId) -> Option<&mut RelayInfo> {
    entries.iter_mut().find(|relay| relay.id == relay_id && relay.end_epoch.is_none())
}

/// Whether the directory no longer needs `relay`, because it has been suspended for too long.
pub fn has_suspension_expired(directory: &Directory, relay: &RelayInfo, first_retained_epoch: Epoch) -> bool {
    let handover_epoch = relay.get_open_suspension().and_then(|suspension| suspension.handover_epoch);
    handover_epoch.is_some_and(|epoch| epoch + MAX_SUSPENDED_EPOCHS <= first_retained_epoch.0)
        && !directory.replicas().contains(relay.id)
}

impl DirectoryEditor<'_> {
    /// Whether a change that the operator has not ordered may start now: it joins the last one, or follows it at a distance.
    pub fn is_batch_due(&self) -> bool {
        let interval = self.directory.relays().count().div_ceil(RELAYS_PER_BATCH_EPOCH) as u64;
        let is_delayed = |epoch: &Epoch| self.has_version(VERSION_5) && *epoch > self.lease_end_epoch;
        let last_change =
            self.directory.list_roster_changes().filter(|epoch| !is_delayed(epoch)).last().unwrap_or_default();
        last_change == self.lease_end_epoch || last_change.0 + interval <= self.lease_end_epoch.0
    }

    /// Returns the directory after `absences`, or `None` if they change nothing.
    pub fn apply_absences(&self, absences: &Absences) -> Option<Arc<Directory>> {
        let entries = self.plan_absences(absences)?;
        Some(self.edit_roster(|directory| directory.relays = entries.iter().map(RelayInfo::to_wire).collect()))
    }

    /// Returns all entries after `absences`, or `None` if they change nothing.
    pub fn plan_absences(&self, absences: &Absences) -> Option<Vec<RelayInfo>> {
        let Absences { silent_ids, lost_ids, returned_ids } = absences;
        if [silent_ids, lost_ids, returned_ids].iter().all(|ids| ids.is_empty()) || !self.is_batch_due() {
            return None;
        }
        let epoch = self.lease_end_epoch.0;
        let mut entries = Vec::from_iter(self.directory.relays().map(|relay| RelayInfo::clone(relay)));
        for &relay_id in returned_ids {
            // The roster of a handover must lack the relay, because it gives the successors.
            if let Some(suspension) = find_entry(&mut entries, relay_id).and_then(|relay| relay.suspensions.last_mut())
                && suspension.end_epoch.is_none()
                && suspension.handover_epoch.unwrap_or(suspension.first_epoch) < epoch
            {
                suspension.end_epoch = Some(epoch);
            }
        }
        let has_room = self.directory.encoded().len() + RESERVED_DIRECTORY_BYTES <= MAX_DIRECTORY_BYTES;
        for &relay_id in silent_ids.iter().filter(|_| has_room) {
            if self.can_spare_relay(entries.iter(), relay_id, self.lease_end_epoch)
                && let Some(relay) = find_entry(&mut entries, relay_id).filter(|relay| relay.is_staying())
            {
                relay.suspensions.push(wire::Suspension { first_epoch: epoch, ..wire::Suspension::default() });
            }
        }
        for &relay_id in lost_ids {
            if let Some(suspension) = find_entry(&mut entries, relay_id).and_then(|relay| relay.suspensions.last_mut())
                && suspension.end_epoch.is_none()
            {
                suspension.handover_epoch.get_or_insert(epoch);
            }
        }
        let has_changes =
            entries.iter().zip(self.directory.relays()).any(|(new, old)| new.suspensions != old.suspensions);
        has_changes.then_some(entries)
    }

    /// Returns the suspensions that `known` has after a new admission. If its removal has been leased, that becomes one,
    /// until `return_epoch`.
    pub(super) fn list_suspensions_at_admission(
        &self,
        known: &RelayInfo,
        return_epoch: Epoch,
    ) -> Vec<wire::Suspension> {
        let mut suspensions = known.suspensions.clone();
        if let Some(Epoch(removal_epoch)) = known.end_epoch.filter(|&epoch| epoch < self.lease_end_epoch) {
            let open = suspensions.pop_if(|suspension| suspension.end_epoch.is_none());
            suspensions.push(wire::Suspension {
                first_epoch: open.map_or(removal_epoch, |open| open.first_epoch),
                handover_epoch: open.and_then(|open| open.handover_epoch).or(Some(removal_epoch)),
                end_epoch: Some(return_epoch.0),
            });
        }
        suspensions
    }
}
