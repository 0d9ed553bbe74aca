//! Paces the messages that an overload or an outage has held up.
//!
//! All phones have such messages at the same time. If each retried on its own timer, refusing them would use up the
//! relays. A phone therefore offers one at a time, ever more rarely while it is refused, and two more for each that is
//! accepted. New messages do not wait here.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::Timestamp;

use crate::core::context::Context;

/// The delay after a refusal, which doubles with each one in a row.
const OVERLOAD_DELAYS: Range<Duration> = Duration::from_millis(400)..Duration::from_secs(8);
/// The next message leaves this long after one that has no answer yet.
const UNANSWERED_DELAY: Duration = Duration::from_secs(1);
const MAX_PERMITS: u32 = 8;

#[derive(Default)]
pub struct Backlog {
    /// Requests that may leave before `resume_time`.
    permit_count: u32,
    refusal_count: u32,
    resume_time: Timestamp,
}

impl Backlog {
    /// Whether the next request may leave.
    pub fn is_send_due(&self, context: &mut Context) -> bool {
        self.permit_count > 0 || context.is_due(self.resume_time)
    }

    pub fn record_request(&mut self, now: Timestamp) {
        self.permit_count = self.permit_count.saturating_sub(1);
        self.resume_time = now + UNANSWERED_DELAY;
    }

    pub fn record_acceptance(&mut self) {
        (self.permit_count, self.refusal_count) = ((self.permit_count + 2).min(MAX_PERMITS), 0);
    }

    /// Notes the refusal of a request that did not wait here. It starts a pause, but does not prolong one: a user who
    /// keeps sending must not starve the older messages.
    pub fn record_first_refusal(&mut self, context: &mut Context) {
        if self.refusal_count == 0 {
            self.record_refusal(context);
        }
    }

    pub fn record_refusal(&mut self, context: &mut Context) {
        (self.permit_count, self.refusal_count) = (0, self.refusal_count + 1);
        self.resume_time = context.get_retry_time(self.refusal_count + 1, OVERLOAD_DELAYS);
    }
}
