//! Paces the dials of a phone that has no working proxy.
//!
//! The phone cannot tell whether its region's relays, all relays or its own link have failed. It dials in pairs, one
//! nearby and one outside the regions that keep failing, and waits between pairs in proportion to the outage so far.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::Timestamp;

use super::Connections;
use crate::core::context::Context;
use crate::timing::compute_backoff;

/// The least upper bound of the jittered delay between two pairs.
const MIN_PAIR_DELAY: Duration = Duration::from_millis(600);
/// Between the dials that join two unfinished ones. The relays are then more likely busy or starting than silent.
const CONCURRENT_DIAL_DELAYS: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(4);
/// A region keeps failing once this many of its relays have just failed.
pub(super) const REGION_FAILURE_COUNT: usize = 3;
/// An outage that takes more dials than this is not the fault of the dialed relays.
const MAX_LOCAL_OUTAGE_DIALS: u32 = 3;
/// After such an outage standbys wait this long, so that the relays first admit one connection of every phone.
const STANDBY_DELAYS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(12);
/// By then restarted relays have taken their phones back, and a shed connection points to a flood.
const RESTART_PERIOD: Duration = Duration::from_secs(30);

pub struct Outage {
    start_time: Timestamp,
    dial_count: u32,
}

impl Outage {
    /// Returns when to dial after a failure.
    pub fn get_redial_time(&self, context: &mut Context, max_delay: Duration) -> Timestamp {
        if self.dial_count < MAX_LOCAL_OUTAGE_DIALS || self.is_within_pair() {
            return context.now;
        }
        let delay = (context.now.duration_since(self.start_time) / 2).clamp(MIN_PAIR_DELAY, max_delay);
        context.now + context.draw_duration(delay / 2..delay)
    }

    /// Whether the outage began after `min_start_time`, is recent, and has made several relays fail.
    pub fn is_like_restart(&self, now: Timestamp, min_start_time: Timestamp) -> bool {
        self.dial_count > MAX_LOCAL_OUTAGE_DIALS && self.start_time >= min_start_time.max(now - RESTART_PERIOD)
    }

    fn is_within_pair(&self) -> bool {
        self.dial_count % 2 == 1
    }
}

impl Connections {
    /// Starts or ends the outage.
    pub(super) fn update_outage(&mut self, context: &mut Context) {
        if !self.proxies.iter().any(|proxy| proxy.is_admitted() && !proxy.is_overdue(context.now)) {
            if self.outage.is_none() {
                (self.outage, self.redial_time) =
                    (Some(Outage { start_time: context.now, dial_count: 0 }), context.now);
            }
            return;
        }
        self.refusals.clear_outage_dials();
        if self.outage.take().is_some_and(|outage| outage.dial_count > MAX_LOCAL_OUTAGE_DIALS) {
            self.avoided_until.clear();
            self.standby_time = context.now + context.draw_duration(STANDBY_DELAYS);
        }
    }

    /// Counts the dial that has just started.
    pub(super) fn record_dial(&mut self, now: Timestamp) {
        let Some(outage) = &mut self.outage else { return };
        outage.dial_count += 1;
        if let Some(dial) = self.proxies.last().filter(|proxy| proxy.view.is_none()) {
            self.refusals.record_outage_dial(now, dial.relay.clone());
        }
        let unfinished_count = self.proxies.iter().filter(|proxy| proxy.view.is_none()).count() as u32;
        if let Some(exponent) = unfinished_count.checked_sub(2) {
            self.redial_time = now + compute_backoff(exponent, CONCURRENT_DIAL_DELAYS);
        }
    }

    /// Whether the view is that of a proxy that has failed or is losing its links. It then shows distant relays as the
    /// only reachable ones, because their pings time out last.
    pub(super) fn is_view_misleading(&self, now: Timestamp) -> bool {
        let mut connected = self.proxies.iter().filter(|proxy| proxy.view.is_some());
        connected.all(|proxy| proxy.is_overdue(now) || (proxy.is_losing_peers(now) && proxy.is_suspected(now)))
    }

    /// Whether several relays of the phone's own region are unreachable or have just failed.
    pub(super) fn has_home_region_failed(&self, now: Timestamp) -> bool {
        self.view.directory().relays().filter(|relay| self.rank_relay(now, relay) == (true, None)).count()
            >= REGION_FAILURE_COUNT
    }

    /// Returns the regions that the next dial should leave out.
    pub(super) fn list_skipped_regions(&self, now: Timestamp) -> Vec<&str> {
        let mut failure_counts = BTreeMap::<&str, usize>::new();
        if self.outage.as_ref().is_some_and(Outage::is_within_pair) {
            for relay in self.view.directory().relays().filter(|relay| self.has_failed(now, relay.id)) {
                *failure_counts.entry(&relay.region).or_default() += 1;
            }
        }
        failure_counts.into_iter().filter(|&(_, count)| count >= REGION_FAILURE_COUNT).map(|(name, _)| name).collect()
    }
}
