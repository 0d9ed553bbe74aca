//! Remembers the relays that did not admit the phone, such as those at `max_member_connections`.
//!
//! Views show them as reachable, and trying them all outlasts their avoidance. The phone would then dial the nearest in
//! turn without end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Rejection, RejectionCode, RelayId, RelayInfo, Timestamp};

use super::outage::REGION_FAILURE_COUNT;

/// At the longest redial delay of an active phone, this covers [`REGION_FAILURE_COUNT`] dials in each of ten regions.
const REFUSAL_MEMORY: Duration = Duration::from_secs(120);
/// After this many full relays in a row the network counts as full. One full region causes fewer.
const FULL_NETWORK_REFUSAL_COUNT: usize = 2 * REGION_FAILURE_COUNT;

type AttemptTimes = BTreeMap<RelayId, (Timestamp, Arc<RelayInfo>)>;

#[derive(Default)]
pub struct AdmissionRefusals {
    refusals: AttemptTimes,
    /// These rank like refusals, or an unreachable relay would always precede one that has refused.
    outage_dials: AttemptTimes,
    /// The last refusal since the phone was admitted anywhere.
    cause: Option<Rejection>,
    /// Those refusals that were for overload.
    overload_count: usize,
}

impl AdmissionRefusals {
    pub fn record_refusal(&mut self, now: Timestamp, relay: Arc<RelayInfo>) {
        self.outage_dials.remove(&relay.id);
        self.refusals.insert(relay.id, (now, relay));
    }

    pub fn record_cause(&mut self, rejection: Rejection) {
        self.overload_count += usize::from(rejection.code == RejectionCode::Overloaded);
        self.cause = Some(rejection);
    }

    pub fn clear_cause(&mut self) {
        (self.cause, self.overload_count) = (None, 0);
    }

    pub fn cause(&self) -> Option<&Rejection> {
        self.cause.as_ref()
    }

    /// Whether `relay_id` has refused the phone lately. Dials then return to it only after all other relays.
    pub fn has_refused(&self, relay_id: RelayId) -> bool {
        self.refusals.contains_key(&relay_id)
    }

    pub fn is_network_full(&self) -> bool {
        self.overload_count >= FULL_NETWORK_REFUSAL_COUNT
    }

    /// Has no effect unless a refusal is on record.
    pub fn record_outage_dial(&mut self, now: Timestamp, relay: Arc<RelayInfo>) {
        if !self.refusals.is_empty() {
            self.outage_dials.insert(relay.id, (now, relay));
        }
    }

    pub fn clear_outage_dials(&mut self) {
        self.outage_dials.clear();
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.refusals.retain(|_, (time, _)| now < *time + REFUSAL_MEMORY);
        if self.refusals.is_empty() {
            self.clear_outage_dials();
        }
    }

    /// Orders relays by their last attempt. A region with several attempts ranks by its last, so such regions alternate.
    pub fn rank_relay(&self, relay: &RelayInfo) -> (Option<Timestamp>, Option<Timestamp>) {
        let attempts = self.refusals.values().chain(self.outage_dials.values());
        let own_time = attempts.clone().filter(|(_, other)| other.id == relay.id).map(|&(time, _)| time).max();
        let region_times = attempts.filter(|(_, other)| other.region == relay.region).map(|&(time, _)| time);
        (if region_times.clone().count() >= REGION_FAILURE_COUNT { region_times.max() } else { own_time }, own_time)
    }

    pub fn is_refusal_likely(&self, relay: &RelayInfo) -> bool {
        self.rank_relay(relay) != (None, None)
    }
}
