//! For how long each other replica, and a pending successor, has failed while this one could have heard it.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::RelayId;
use tokio::time::Instant;

use super::confirmations::SUSPENSION_TIMEOUT;

/// A replica that sends heartbeats has this long to recover, and a successor to catch up.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(3600);
/// A longer time between two calls is a pause or an outage of this replica, which shows nothing about the others.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(30);

/// What the heartbeats of a replica show.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    Silent,
    /// Also a successor before its handover.
    Recovering,
    Running,
}

#[derive(Clone, Copy, Default)]
struct Failure {
    silence: Duration,
    /// Since it last ran.
    downtime: Duration,
}

#[derive(Default)]
pub struct Failures {
    failures: BTreeMap<RelayId, Failure>,
    last_time: Option<Instant>,
}

impl Failures {
    /// Takes the present `conditions`, and forgets the other relays. Call it only while a majority runs.
    pub fn record_conditions(&mut self, conditions: impl Iterator<Item = (RelayId, Condition)>, now: Instant) {
        let interval = self.last_time.replace(now).map_or(Duration::ZERO, |time| MAX_COUNTED_INTERVAL.min(now - time));
        let update = |(relay_id, condition)| {
            let Failure { silence, downtime } = self.failures.get(&relay_id).copied().unwrap_or_default();
            let silence = if condition == Condition::Silent { silence + interval } else { Duration::ZERO };
            (condition != Condition::Running).then_some((relay_id, Failure { silence, downtime: downtime + interval }))
        };
        self.failures = conditions.filter_map(update).collect();
    }

    /// Whether `relay_id` has failed for long enough to be replaced.
    pub fn has_failed(&self, relay_id: RelayId) -> bool {
        self.failures
            .get(&relay_id)
            .is_some_and(|it| it.silence >= SUSPENSION_TIMEOUT || it.downtime >= RECOVERY_TIMEOUT)
    }
}
