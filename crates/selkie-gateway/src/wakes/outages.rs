//! Turns each outage into a gap in every device's numbers.
//!
//! While relays cannot reach the gateway, tokens wait in their memory, where they expire or end with a restart. The gateway
//! cannot learn whose tokens those were, so it adds an offset to all numbers, and each device's next push starts a catch-up.
//!
//! An outage is a time without any relay that ends in a new link. An idle network has such times, but keeps its links.
//! Forwarders that were cut off while others were not report their losses themselves.

use std::time::Duration;

use selkie_protocol::push::MAX_PUSH_WAKES;
use selkie_protocol::{RelayId, Timestamp};

/// More than a push holds, so the gap shows even in a push whose wake-ups the device has already.
const SKIPPED_NUMBER_COUNT: u32 = MAX_PUSH_WAKES as u32 + 1;
/// A surviving link can end an outage before the others return. A relay's dial and its backoff take at most this long.
const REDIAL_DURATION: Duration = Duration::from_secs(15);

/// What the journal stores.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct OutageRecord {
    /// The last link or batch of any relay, rounded down to a second. `None` before the first.
    pub contact_time: Option<Timestamp>,
    pub number_offset: u32,
}

pub(super) struct OutageDetector {
    pub record: OutageRecord,
    min_duration: Duration,
    /// The end of the last time without relays, unless that has caused a gap.
    silence_end_time: Option<Timestamp>,
    /// The forwarder that has reported a loss since the last gap.
    lossy_relay_id: Option<RelayId>,
}

impl OutageDetector {
    /// A start counts as a new link, because repeated pushes leave before any relay returns.
    pub fn new(now: Timestamp, record: OutageRecord, min_duration: Duration) -> Self {
        let mut detector = Self { record, min_duration, silence_end_time: None, lossy_relay_id: None };
        if record.contact_time.is_some() {
            detector.record_link(now);
        }
        detector
    }

    pub fn record_batch(&mut self, now: Timestamp) {
        let previous_time = self.record.contact_time.replace(Timestamp(now.0 / 1000 * 1000));
        if previous_time.is_some_and(|time| Duration::from_millis(now.0.abs_diff(time.0)) >= self.min_duration) {
            self.silence_end_time = Some(now);
        }
    }

    pub fn record_link(&mut self, now: Timestamp) {
        self.record_batch(now);
        if self.silence_end_time.take().is_some_and(|time| now <= time + REDIAL_DURATION) {
            self.skip_numbers();
        }
    }

    /// A token has two forwarders, so one relay's losses hide no wake-up, and one liar cannot make all devices catch up.
    pub fn record_loss(&mut self, relay_id: RelayId) {
        if self.lossy_relay_id.replace(relay_id).is_some_and(|other_id| other_id != relay_id) {
            self.skip_numbers();
        }
    }

    fn skip_numbers(&mut self) {
        self.record.number_offset = self.record.number_offset.wrapping_add(SKIPPED_NUMBER_COUNT);
        self.lossy_relay_id = None;
    }

    /// Returns the number that a device sees for the scheduler's `number`.
    pub fn add_offset(&self, number: u32) -> u32 {
        number.wrapping_add(self.record.number_offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each event is a time in seconds, and whether it is a new link or a batch.
    fn count_gaps(events: &[(u64, bool)]) -> u32 {
        let mut detector = OutageDetector::new(Timestamp(0), OutageRecord::default(), Duration::from_secs(5));
        for &(time_s, is_link) in events {
            let record = if is_link { OutageDetector::record_link } else { OutageDetector::record_batch };
            record(&mut detector, Timestamp(time_s * 1000));
        }
        detector.add_offset(0) / SKIPPED_NUMBER_COUNT
    }

    #[test]
    fn only_a_silence_that_ends_in_new_links_causes_a_gap() {
        assert_eq!(count_gaps(&[(100, true), (130, false), (160, false)]), 0, "a first start, and keepalives");
        assert_eq!(count_gaps(&[(0, true), (2, false), (4, true), (6, true)]), 0, "relays restart under load");
        assert_eq!(count_gaps(&[(0, true), (30, true), (31, true), (33, true)]), 1, "a partition");
        assert_eq!(count_gaps(&[(0, true), (30, false), (33, true)]), 1, "a pause that one link survives");
    }
}
