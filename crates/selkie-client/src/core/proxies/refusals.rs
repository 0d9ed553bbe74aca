//! Remembers the relays that did not admit the phone, such as those at `max_member_connections`.
//!
//! Views show them as reachable, and trying them all outlasts their avoidance. The phone would then dial the nearest in
//! turn without end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{RelayId, RelayInfo, Timestamp};

use super::outage::REGION_FAILURE_COUNT;

/// At the longest redial delay of an active phone, this covers [`REGION_FAILURE_COUNT`] dials in each of ten regions.
const REFUSAL_MEMORY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct AdmissionRefusals(BTreeMap<RelayId, (Timestamp, Arc<RelayInfo>)>);

impl AdmissionRefusals {
    pub fn record_refusal(&mut self, now: Timestamp, relay: Arc<RelayInfo>) {
        self.0.insert(relay.id, (now, relay));
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|_, (time, _)| now < *time + REFUSAL_MEMORY);
    }

    /// Orders relays by their last refusal, then by whether several of their region have refused.
    pub fn rank_relay(&self, relay: &RelayInfo) -> (Option<Timestamp>, bool) {
        let region_count = self.0.values().filter(|(_, other)| other.region == relay.region).count();
        (self.0.get(&relay.id).map(|&(time, _)| time), region_count >= REGION_FAILURE_COUNT)
    }

    pub fn is_refusal_likely(&self, relay: &RelayInfo) -> bool {
        self.rank_relay(relay) != (None, false)
    }
}
