//! What this replica concludes about the relays. It is not replicated, so a release may change these rules.

use selkie_protocol::wire;
use tokio::time::Instant;

use super::confirmations::Confirmations;
use super::node::Node;
use crate::state::Registry;

/// The most ids in the lists about absent relays. Further relays follow with the next checkpoint.
const MAX_LISTED_RELAY_COUNT: usize = 32;

impl Node {
    /// Returns the findings for the next observation.
    pub fn collect_findings(&self, registry: &Registry, confirmations: &Confirmations) -> wire::Findings {
        let partition_timeout = self.machine.network.parameters().evidence_retention();
        let dead_ids = confirmations.list_dead_relays(registry.get_directory(), Instant::now(), partition_timeout);
        wire::Findings {
            lost_relay_ids: dead_ids.iter().take(MAX_LISTED_RELAY_COUNT).map(|id| id.0).collect(),
            ..wire::Findings::default()
        }
    }
}
