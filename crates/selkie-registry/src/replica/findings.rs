//! What this replica concludes about the relays. It is not replicated, so a release may change these rules.

use selkie_protocol::{RelayId, wire};
use tokio::time::Instant;

use super::confirmations::Confirmations;
use super::failures::Condition;
use super::node::Node;
use crate::state::{Absences, Registry};

/// The most ids in each list about absent relays, which together take up to 126 bytes. Further relays follow with the next checkpoint.
const MAX_LISTED_RELAY_COUNT: usize = 10;

impl Node {
    /// Returns the findings for the next observation.
    pub fn collect_findings(&self, registry: &Registry, confirmations: &Confirmations) -> wire::Findings {
        let (directory, time) = (registry.get_directory(), (Instant::now(), self.host.get_time().epoch()));
        let parameters = self.machine.network.parameters();
        let retentions = [parameters.retention(), parameters.evidence_retention()];
        let Absences { silent_ids, lost_ids, returned_ids } = match registry.is_batch_due() {
            true => confirmations.list_absences(directory, time, self.get_signed_height(), retentions),
            false => Absences::default(),
        };
        let encode_ids = |ids: Vec<RelayId>| ids.iter().take(MAX_LISTED_RELAY_COUNT).map(|id| id.0).collect();
        wire::Findings {
            silent_relay_ids: encode_ids(silent_ids),
            lost_relay_ids: encode_ids(lost_ids),
            returned_relay_ids: encode_ids(returned_ids),
            replacement: self.propose_replacement(registry, confirmations),
            ..self.collect_load_findings(registry)
        }
    }

    fn collect_load_findings(&self, registry: &Registry) -> wire::Findings {
        let ((start_time, reports), directory) = (&self.load_reports, registry.get_directory());
        let Some(roster) = directory.get_roster(self.host.get_time().epoch()) else { return wire::Findings::default() };
        let (marked_ids, can_halve) = (registry.list_marked_relays(), |relay_id| registry.can_halve_credit(relay_id));
        reports.lock().collect_findings(start_time.elapsed(), (directory, roster), marked_ids, can_halve)
    }

    pub fn record_load_report(&self, from: RelayId, report: wire::LoadReport) {
        let ((start_time, reports), directory) = (&self.load_reports, self.host.directory.borrow().clone());
        if let Some(roster) = directory.get_roster(self.host.get_time().epoch()) {
            reports.lock().record_report(start_time.elapsed(), roster, from, report);
        }
    }

    /// Returns the first failed replica that a running standby may replace, or else the cancellation of a successor that has
    /// failed. One that the operator has named stays pending unless it blocks such a replacement.
    fn propose_replacement(
        &self,
        registry: &Registry,
        confirmations: &Confirmations,
    ) -> Option<wire::PendingReplacement> {
        let (directory, heartbeats, now) = (registry.get_directory(), self.peers.list_reachable(), Instant::now());
        let (replicas, successor_id) = (directory.replicas(), registry.find_successor());
        let get_condition = |relay_id| match heartbeats.get(&relay_id) {
            None => Condition::Silent,
            Some(heartbeat) if heartbeat.recovery_id.is_none() && replicas.contains(relay_id) => Condition::Running,
            Some(_) => Condition::Recovering,
        };
        let mut failures = self.failures.lock();
        if replicas.ids().filter(|&id| get_condition(id) == Condition::Running).count() >= replicas.majority() {
            failures.record_conditions(replicas.ids().chain(successor_id).map(|id| (id, get_condition(id))), now);
        }
        let is_running = |&id: &RelayId| confirmations.get_presence(id, now, self.get_signed_height()).is_some();
        let mut failed_ids =
            replicas.ids().filter(|&id| failures.has_failed(id) && !directory.standby_ids().is_empty());
        let replacement = failed_ids.find_map(|replica_id| {
            let standby_id = directory.rank_standbys(replica_id).into_iter().find(is_running)?;
            Some(wire::PendingReplacement { old_id: Some(replica_id.0), new_id: Some(standby_id.0) })
        });
        if registry.get_next_replicas().is_none() {
            return replacement;
        }
        let is_cancellable = |id: &RelayId| replacement.is_some() || directory.standby_ids().contains(id);
        let successor_id = successor_id.filter(|&id| failures.has_failed(id)).filter(is_cancellable)?;
        Some(wire::PendingReplacement { old_id: None, new_id: Some(successor_id.0) })
    }
}
