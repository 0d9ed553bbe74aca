//! What this replica concludes about the relays. It is not replicated, so a release may change these rules.

use selkie_protocol::{RelayId, wire};
use tokio::time::Instant;

use super::confirmations::Confirmations;
use super::node::Node;
use crate::state::{Absences, Registry};

/// The most ids in each list about absent relays, which together take up to 126 bytes. Further relays follow with the next checkpoint.
const MAX_LISTED_RELAY_COUNT: usize = 10;

impl Node {
    /// Returns the findings for the next observation.
    pub fn collect_findings(&self, registry: &Registry, confirmations: &Confirmations) -> wire::Findings {
        let (directory, time) = (registry.get_directory(), (Instant::now(), self.host.get_time().epoch()));
        let evidence_retention = self.machine.network.parameters().evidence_retention();
        let Absences { silent_ids, lost_ids, returned_ids } = match registry.is_batch_due() {
            true => confirmations.list_absences(directory, time, self.get_signed_height(), evidence_retention),
            false => Absences::default(),
        };
        let encode_ids = |ids: Vec<RelayId>| ids.iter().take(MAX_LISTED_RELAY_COUNT).map(|id| id.0).collect();
        wire::Findings {
            silent_relay_ids: encode_ids(silent_ids),
            lost_relay_ids: encode_ids(lost_ids),
            returned_relay_ids: encode_ids(returned_ids),
            ..wire::Findings::default()
        }
    }
}
