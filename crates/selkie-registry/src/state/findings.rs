//! What the registry does about the relays, by what a majority of the replicas has found. No minority can cause any of it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{Directory, RelayId, wire};

use super::Registry;
use super::replica_changes::StandbyChange;
use super::suspensions::Absences;

/// The recent findings in an order, at most one for each replica.
pub struct Reports {
    pub findings: Vec<wire::Findings>,
    pub majority: usize,
}

impl Reports {
    /// Skips the findings that do not decode.
    pub fn decode<'a>(encoded_findings: impl Iterator<Item = &'a Bytes>, majority: usize) -> Self {
        Self { findings: encoded_findings.cloned().flat_map(wire::Findings::decode).collect(), majority }
    }

    /// Returns the relays that a majority names in the list that `get_ids` selects, sorted by id.
    pub fn list_agreed(&self, get_ids: impl Fn(&wire::Findings) -> &[u32]) -> Vec<RelayId> {
        let mut counts = BTreeMap::<u32, usize>::new();
        for &id in self.findings.iter().flat_map(|findings| BTreeSet::from_iter(get_ids(findings))) {
            *counts.entry(id).or_default() += 1;
        }
        counts.into_iter().filter(|&(_, count)| count >= self.majority).map(|(id, _)| RelayId(id)).collect()
    }

    /// Returns the replacement or cancellation that a majority asks for.
    pub fn find_replacement(&self) -> Option<wire::PendingReplacement> {
        let proposals = self.findings.iter().filter_map(|findings| findings.replacement);
        proposals.clone().find(|proposal| proposals.clone().filter(|other| other == proposal).count() >= self.majority)
    }

    fn list_absences(&self) -> Absences {
        Absences {
            silent_ids: self.list_agreed(|findings| &findings.silent_relay_ids),
            lost_ids: self.list_agreed(|findings| &findings.lost_relay_ids),
            returned_ids: self.list_agreed(|findings| &findings.returned_relay_ids),
        }
    }
}

impl Registry {
    /// Runs before each checkpoint that has a majority's observations. Those of releases up to 0.3.0 have empty findings,
    /// which must change nothing.
    pub(super) fn apply_findings(&mut self, reports: &Reports) {
        // A restored registry does not know yet which epochs are leased.
        if self.is_restore_pending() || !self.directory.has_seat_table() {
            return;
        }
        self.apply_replacement_findings(reports);
        if let Some(directory) = self.edit_directory().apply_absences(&reports.list_absences()) {
            log_suspensions(&self.directory, &directory);
            self.directory = directory;
        }
        self.apply_load_findings(reports);
    }

    /// Whether a checkpoint with `reports` would change a suspension or the pending replacement.
    pub fn are_findings_due(&self, reports: &Reports) -> bool {
        self.edit_directory().plan_absences(&reports.list_absences()).is_some()
            || self
                .plan_replacement(reports)
                .is_some_and(|change| !matches!(change, StandbyChange::Start { next_keys: Err(_), .. }))
    }

    /// Whether suspensions and returns may start with the next checkpoint.
    pub fn is_batch_due(&self) -> bool {
        self.edit_directory().is_batch_due()
    }
}

fn log_suspensions(previous: &Directory, directory: &Directory) {
    for (old, new) in previous.relays().zip(directory.relays()).filter(|(old, new)| old.suspensions != new.suspensions)
    {
        let (relay, Some(&wire::Suspension { first_epoch, end_epoch, handover_epoch })) =
            (&old.name, new.suspensions.last())
        else {
            continue;
        };
        match end_epoch {
            Some(end_epoch) => tracing::info!(relay, end_epoch, "a suspended relay returns to the roster"),
            None => tracing::warn!(relay, first_epoch, handover_epoch, "a silent relay is suspended"),
        }
    }
}
