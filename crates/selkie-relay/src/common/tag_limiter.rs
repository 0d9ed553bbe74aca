//! Limits the rate of each channel, so that a very busy one does not delay the other channels of its stores.
//!
//! Nullifiers spread a tag's messages evenly over the coordinators, so each enforces its share of the limit alone.
//! A validator without a seat has the same share, but only until the channel's stores report that it is at the limit.

use std::collections::HashMap;
use std::time::Duration;

use selkie_protocol::{Rejection, RejectionCode, STORE_GROUP_SIZE, Tag};

/// Messages per second that one channel may always send, over all coordinators.
const MIN_CHANNEL_RATE: f64 = 400.0;
/// In a busier network, a channel may send this many times the other writes of an average store. The busiest channel of
/// the peak sends as many as those.
const STORE_LOAD_FACTOR: f64 = 1.5;
/// How far a channel may run ahead of its rate.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// In a large roster a coordinator's share is a few messages per second, and chance alone must not exceed it.
const MIN_BURST_MESSAGES: f64 = 12.0;
/// The time constant of the average rate of other messages.
const AVERAGING_PERIOD: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct Bucket {
    /// The messages that the tag has sent beyond its rate.
    excess_count: f64,
    /// The share of the limit that the disks of the tag's stores allow.
    rate_share: f64,
}

const EMPTY_BUCKET: Bucket = Bucket { excess_count: 0.0, rate_share: 1.0 };

/// A leaky bucket for each tag.
#[derive(Default)]
pub struct TagLimiter {
    /// An empty bucket has no entry, so the recent messages bound the size.
    buckets: HashMap<Tag, Bucket>,
    /// The moving average of this coordinator's messages per second, without those of tags that are at their limit.
    background_rate: f64,
    /// A channel's limit, as of `update_time`.
    channel_rate: f64,
    /// This coordinator's share of it.
    local_rate: f64,
    update_time: Duration,
}

impl TagLimiter {
    /// Refuses a message of `tag` if the channel is over its limit.
    ///
    /// `count_unverified` returns the tag's messages whose proofs are being verified. They count only against the second
    /// half of the burst, so forged proofs cannot lower a channel's sustained rate.
    pub fn check_rate(&self, tag: Tag, count_unverified: impl FnOnce() -> usize) -> Result<(), Rejection> {
        let Bucket { excess_count, rate_share } = self.buckets.get(&tag).copied().unwrap_or(EMPTY_BUCKET);
        if !self.has_used_half_of_burst(tag)
            || excess_count + (count_unverified() as f64) < self.compute_burst_count(rate_share)
        {
            return Ok(());
        }
        let detail = format!("the channel exceeds {:.0} messages per second", self.channel_rate * rate_share);
        Err(Rejection::new(RejectionCode::QuotaExceeded, detail))
    }

    pub fn has_used_half_of_burst(&self, tag: Tag) -> bool {
        self.buckets
            .get(&tag)
            .is_some_and(|bucket| bucket.excess_count >= self.compute_burst_count(bucket.rate_share) / 2.0)
    }

    fn compute_burst_count(&self, rate_share: f64) -> f64 {
        (self.local_rate * rate_share * BURST_DURATION.as_secs_f64()).max(MIN_BURST_MESSAGES)
    }

    /// Counts a message of `tag`, whose stores allow `rate_share` of the limit.
    pub fn record_message(&mut self, tag: Tag, rate_share: f64) {
        let bucket = self.buckets.entry(tag).or_insert(EMPTY_BUCKET);
        if bucket.excess_count < 1.0 {
            self.background_rate += AVERAGING_PERIOD.as_secs_f64().recip();
        }
        *bucket = Bucket { excess_count: bucket.excess_count + 1.0, rate_share };
    }

    pub fn advance_time(&mut self, uptime: Duration, relay_count: usize, coordinator_count: usize) {
        let elapsed = uptime - std::mem::replace(&mut self.update_time, uptime);
        let store_rate = self.background_rate * (coordinator_count * STORE_GROUP_SIZE) as f64 / relay_count as f64;
        self.channel_rate = MIN_CHANNEL_RATE.max(STORE_LOAD_FACTOR * store_rate);
        self.local_rate = self.channel_rate / coordinator_count as f64;
        let allowed_count = self.local_rate * elapsed.as_secs_f64();
        self.buckets.retain(|_, bucket| {
            bucket.excess_count -= allowed_count * bucket.rate_share;
            bucket.excess_count > 0.0
        });
        self.background_rate *= (-elapsed.div_duration_f64(AVERAGING_PERIOD)).exp();
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha12Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::roles::coordinator::MAX_QUEUE_DELAY;

    const RUN_SECONDS: u32 = 200;

    /// Offers one coordinator its share of a channel's `channel_rate`, beside `background_rate` messages per second and relay of
    /// other channels, which start earlier and must all pass. Returns the share of the channel's messages that pass.
    fn measure_passed_share(relay_count: usize, channel_rate: f64, background_rate: f64) -> f64 {
        let coordinator_count = 3 * relay_count.div_ceil(8);
        let background_rate = background_rate * relay_count as f64 / coordinator_count as f64;
        let (mut limiter, mut rng) = (TagLimiter::default(), ChaCha12Rng::seed_from_u64(1));
        let (busy_tag, mut offered_count, mut passed_count) = (Tag::from([0; Tag::BYTES]), 0, 0);
        for uptime in (1..=RUN_SECONDS * 1000).map(|time_ms| Duration::from_millis(time_ms.into())) {
            if rng.random_bool(background_rate / 1000.0) {
                let tag = rng.random::<[u8; Tag::BYTES]>().into();
                limiter.check_rate(tag, || 0).unwrap();
                limiter.record_message(tag, 1.0);
            }
            if uptime > 4 * AVERAGING_PERIOD && rng.random_bool(channel_rate / coordinator_count as f64 / 1000.0) {
                offered_count += 1;
                if limiter.check_rate(busy_tag, || 0).is_ok() {
                    limiter.record_message(busy_tag, 1.0);
                    passed_count += 1;
                }
            }
            if uptime.as_millis().is_multiple_of(MAX_QUEUE_DELAY.as_millis()) {
                limiter.advance_time(uptime, relay_count, coordinator_count);
            }
        }
        assert!(limiter.buckets.len() < 200);
        f64::from(passed_count) / f64::from(offered_count)
    }

    #[test]
    fn busiest_channel_of_the_peak_and_of_five_times_the_peak_is_not_limited() {
        for (relay_count, load_factor) in [(20, 1.0), (400, 1.0), (400, 5.0)] {
            assert_eq!(measure_passed_share(relay_count, 342.0 * load_factor, 50.0 * load_factor), 1.0);
        }
    }

    #[test]
    fn unverified_messages_take_at_most_half_of_the_burst() {
        for (unverified_count, expected_count) in [(0, 12), (2, 10), (1000, 6)] {
            let (mut limiter, tag, mut passed_count) = (TagLimiter::default(), Tag::from([0; Tag::BYTES]), 0);
            while limiter.check_rate(tag, || unverified_count).is_ok() {
                limiter.record_message(tag, 1.0);
                passed_count += 1;
            }
            assert_eq!(passed_count, expected_count, "unverified_count = {unverified_count}");
        }
    }

    #[test]
    fn busier_channel_is_held_to_the_limit_and_cannot_raise_it() {
        for (relay_count, background_rate, expected_rate) in [(9, 0.0, 400.0), (20, 50.0, 525.0), (400, 50.0, 525.0)] {
            let passed_rate = 5000.0 * measure_passed_share(relay_count, 5000.0, background_rate);
            assert!((passed_rate / expected_rate - 1.0).abs() < 0.1, "{passed_rate}/s among {relay_count} relays");
        }
    }
}
