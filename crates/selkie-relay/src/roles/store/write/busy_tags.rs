//! Tells the validators without a coordinator's seat which channels are at their limit.
//!
//! A channel's seats have its whole rate between them, so the other validators may only carry what failed seats leave.
//! They cannot observe that, but each of the channel's stores counts all of its messages.

use std::collections::BTreeSet;
use std::time::Duration;

use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{COORDINATOR_SEATS, STORE_GROUP_SIZE, Tag};

use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::tag_limiter::TagLimiter;
use crate::common::timers::Timer;
use crate::roles::shared::stores::{MAX_NOTICE_TAGS, send_to_store};

/// At most one message per tag and interval counts as other traffic, which raises the limit.
const DRAIN_INTERVAL: Duration = Duration::from_millis(10);
const NOTICE_INTERVAL: Duration = Duration::from_millis(500);

/// A store's count of each tag's new messages.
#[derive(Default)]
pub(crate) struct TagMeter {
    limiter: TagLimiter,
    drain_time: Duration,
    /// The tags that have used half of their burst. The rest is for the seats.
    busy_tags: BTreeSet<Tag>,
    notice_time: Duration,
}

impl TagMeter {
    fn drain_buckets(&mut self, uptime: Duration) {
        if uptime >= self.drain_time {
            self.drain_time = uptime + DRAIN_INTERVAL;
            // A store sees what the only coordinator of one group of stores would.
            self.limiter.advance_time(uptime, STORE_GROUP_SIZE, 1);
        }
    }

    pub fn record_message(&mut self, uptime: Duration, tag: Tag) {
        self.drain_buckets(uptime);
        self.limiter.record_message(tag, 1.0);
        if self.limiter.has_used_half_of_burst(tag) {
            self.busy_tags.insert(tag);
        }
    }

    pub fn send_notices(&mut self, context: &mut Context, chain: &Chain) {
        if self.busy_tags.is_empty() || !context.is_due(self.notice_time) {
            return;
        }
        self.notice_time = context.uptime + NOTICE_INTERVAL;
        context.set_timer(Timer::Flush, self.notice_time);
        self.drain_buckets(context.uptime);
        self.busy_tags.retain(|&tag| self.limiter.has_used_half_of_burst(tag));
        let tags = self.busy_tags.iter().take(MAX_NOTICE_TAGS);
        let notice = wire::BusyTags { tags: tags.flat_map(|tag| *tag.as_bytes()).collect() };
        let Ok(roster) = chain.get_roster(context.now.epoch()) else { return };
        let seatless = roster.list_cells().flat_map(|cell| cell.ids().skip(COORDINATOR_SEATS));
        for relay_id in BTreeSet::from_iter(seatless.filter(|_| roster.has_cells())) {
            if context.peers.is_reachable(relay_id) {
                send_to_store(context, relay_id, store_message::Body::BusyTags(notice.clone()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha12Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns whether a channel at `channel_rate` becomes busy beside 20 others, which start earlier and send `other_rate` in all.
    fn is_reported(channel_rate: f64, other_rate: f64) -> bool {
        let (mut meter, mut rng) = (TagMeter::default(), ChaCha12Rng::seed_from_u64(1));
        for uptime in (0..60_000).map(Duration::from_millis) {
            if rng.random_bool(other_rate / 1000.0) {
                meter.record_message(uptime, Tag::from([rng.random_range(1..=20); Tag::BYTES]));
            }
            if uptime.as_secs() >= 20 && rng.random_bool(channel_rate / 1000.0) {
                meter.record_message(uptime, Tag::from([0; Tag::BYTES]));
            }
        }
        !meter.busy_tags.is_empty()
    }

    #[test]
    fn few_active_channels_raise_the_limit_of_a_store() {
        assert!(!is_reported(600.0, 500.0));
        assert!(is_reported(850.0, 500.0));
    }

    #[test]
    fn channel_does_not_raise_its_own_limit() {
        assert!(!is_reported(380.0, 0.0));
        assert!(is_reported(430.0, 0.0));
    }
}
