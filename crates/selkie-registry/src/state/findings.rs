//! What the registry does about the relays, by what a majority of the replicas has found. No minority can cause any of it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{RelayId, wire};

use super::Registry;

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
}

impl Registry {
    /// Runs before each checkpoint that has a majority's observations. Those of releases up to 0.3.0 have empty findings,
    /// which must change nothing.
    pub(super) fn apply_findings(&mut self, reports: &Reports) {
        let relay_ids = reports.list_agreed(|findings| &findings.lost_relay_ids);
        if let Some(relay_id) = relay_ids.into_iter().find(|&relay_id| self.drop_relay(relay_id).is_ok()) {
            tracing::warn!(%relay_id, "dropped a dead relay from the roster");
        }
    }
}
