//! Paces the messages that an overload or an outage has held up.
//!
//! All phones have such messages at the same time. If each retried on its own timer, the retries would use up the
//! relays and their links. A phone therefore offers one at a time, ever more rarely while none is accepted, and two
//! more for each that is. A new message's first request does not wait here.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::Timestamp;

use crate::core::context::Context;

/// The delay after a request, which doubles until one is accepted.
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(400)..Duration::from_secs(4);
/// Its replacement if the request is refused as overload.
const OVERLOAD_DELAYS: Range<Duration> = RETRY_DELAYS.start..Duration::from_secs(8);
const MAX_PERMITS: u32 = 8;

#[derive(Default)]
pub struct Backlog {
    /// Requests that may leave before `resume_time`.
    permit_count: u32,
    /// Delays since a paced request last made progress.
    delay_count: u32,
    resume_time: Timestamp,
    /// Whether a paced request has left since any request last made progress.
    pub is_failing: bool,
}

impl Backlog {
    /// Whether the next request may leave.
    pub fn is_send_due(&self, context: &mut Context) -> bool {
        self.permit_count > 0 || context.is_due(self.resume_time)
    }

    pub fn record_request(&mut self, context: &mut Context) {
        self.is_failing = true;
        self.permit_count = self.permit_count.saturating_sub(1);
        if self.permit_count == 0 {
            self.delay_count += 1;
            self.resume_time = context.get_retry_time(self.delay_count + 1, RETRY_DELAYS);
        }
    }

    /// Notes an acceptance, or an answer that leads to a better request.
    pub fn record_progress(&mut self, was_paced: bool) {
        self.is_failing = false;
        if was_paced {
            (self.permit_count, self.delay_count) = ((self.permit_count + 2).min(MAX_PERMITS), 0);
        }
    }

    /// A new message's refusal prolongs no delay: a user who keeps sending must not starve the older messages.
    pub fn record_overload(&mut self, context: &mut Context, was_paced: bool) {
        if was_paced || self.delay_count == 0 {
            (self.permit_count, self.delay_count) = (0, self.delay_count.max(1));
            self.resume_time = context.get_retry_time(self.delay_count + 1, OVERLOAD_DELAYS);
        }
    }
}
