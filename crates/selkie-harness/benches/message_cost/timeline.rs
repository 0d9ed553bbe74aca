//! What happens in each second of a run, and how much that second counts.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp};

pub const FIRST_EPOCH: Epoch = Epoch(30_000_000);
/// Early enough for the phones to use the measured epoch's root.
pub const PHONE_START_S: Range<u32> = 3..15;
/// Phones go offline and return from then on.
pub const WORKLOAD_START_S: u32 = 20;
/// The measured epoch. It has the freeze of the previous one, and the subscriptions to the next.
pub const EPOCH_S: Range<u32> = 40..100;
pub const END_S: u32 = 105;
/// Each phone fetches the epoch's root then, so that a short run's messages do not each need a fetch.
pub const ROOT_FETCH_S: Range<u32> = 40..48;
/// When `--lose-provider` takes effect.
pub const LOSS_S: u32 = 55;
/// A short run's load, and the idle seconds before it, precede the freeze and the bursts of work that follow it.
const SHORT_LOAD_S: Range<u32> = 56..61;
/// The reservations precede their messages by 2 s, and these seconds have the full rate of both.
const SHORT_SAMPLE_S: Range<u32> = 57..59;
const BASELINE_S: Range<u32> = 49..54;
/// From the load's first reservations until its last announcements and listings.
const SHORT_BUSY_S: Range<u32> = 54..67;

pub fn get_wall_time(second: u32) -> Timestamp {
    FIRST_EPOCH.next().start_time() + Duration::from_secs(second.into()) - Duration::from_secs(EPOCH_S.start.into())
}

/// The weight of `second` in the mean of `range`.
fn get_share(range: Range<u32>, second: u32) -> f64 {
    f64::from(range.contains(&second)) / range.len() as f64
}

pub struct Timeline {
    pub load_s: Range<u32>,
    is_short: bool,
}

impl Timeline {
    pub fn new(is_short: bool) -> Self {
        Self { load_s: if is_short { SHORT_LOAD_S } else { WORKLOAD_START_S..EPOCH_S.end }, is_short }
    }

    /// The weight of `second` in the cost of a mean second under load. A short run adds the increase that its load causes
    /// to the mean of an epoch without messages, and so leaves out what the freeze costs for each message.
    pub fn get_weight(&self, second: u32) -> f64 {
        match self.is_short {
            true => self.get_idle_weight(second) + get_share(SHORT_SAMPLE_S, second) - get_share(BASELINE_S, second),
            false => get_share(EPOCH_S, second),
        }
    }

    /// The same for a short run's epoch without messages, in which the baseline stands in for the busy seconds.
    pub fn get_idle_weight(&self, second: u32) -> f64 {
        let correction = SHORT_BUSY_S.len() as f64 * (get_share(BASELINE_S, second) - get_share(SHORT_BUSY_S, second));
        get_share(EPOCH_S, second) * (1.0 + correction)
    }
}
