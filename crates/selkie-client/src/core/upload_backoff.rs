//! Requests that a slow link between relays is holding up, according to their proxy.
//!
//! Their timeouts wait, as for a transfer on the phone's own link. A large message costs those links its bytes even if it
//! is refused, so the phone sends none while one is delayed, and waits ever longer after each such refusal.
//!
//! A proxy cannot tell a slow link of its own from a slow network. The phone finds out by trying another proxy.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{DELAY_NOTICE_VALIDITY, Timestamp};

use super::context::Context;

const REFUSAL_DELAYS: Range<Duration> = Duration::from_secs(8)..Duration::from_secs(32);
/// The phone replaces a proxy that has reported one message as delayed for this long. The largest takes 6 s at 1 Mbit/s.
const MAX_PUBLISH_DELAY: Duration = Duration::from_secs(8);
/// It then avoids that relay for this long, and attributes further delays to the network.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(120);

/// When the next large message may leave.
#[derive(Default)]
pub struct UploadBackoff {
    pub resume_time: Timestamp,
    refusal_count: u32,
    /// Until then, no proxy is replaced for a delay.
    next_replacement_time: Timestamp,
}

impl UploadBackoff {
    /// Notes that a proxy reports a message as delayed since `first_delay_time`. If that proxy is to be replaced, returns
    /// until when to avoid it.
    pub fn record_delay(&mut self, now: Timestamp, first_delay_time: Timestamp) -> Option<Timestamp> {
        if now < (first_delay_time + MAX_PUBLISH_DELAY).max(self.next_replacement_time) {
            self.resume_time = self.resume_time.max(now + DELAY_NOTICE_VALIDITY);
            return None;
        }
        (self.resume_time, self.next_replacement_time) = (now, now + REPLACEMENT_INTERVAL);
        Some(self.next_replacement_time)
    }

    /// Notes the end of a delayed upload.
    pub fn record_result(&mut self, context: &mut Context, is_overloaded: bool) {
        self.refusal_count = if is_overloaded { self.refusal_count + 1 } else { 0 };
        self.resume_time = context.get_retry_time(self.refusal_count + 1, REFUSAL_DELAYS);
    }
}
