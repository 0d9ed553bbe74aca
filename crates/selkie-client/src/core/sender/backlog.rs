//! Paces the messages that an overload or an outage has held up.
//!
//! All phones have such messages at the same time. If each retried on its own timer, the retries would use up the
//! relays and their links. A phone therefore offers one at a time, ever more rarely while none is accepted, and two
//! more for each that is. If no relay has reported an overload, one acceptance releases up to [`MAX_PERMITS`].

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::Timestamp;

use crate::core::context::{Context, SLOW_ANSWER_TIMEOUT};

/// The delay after a paced request, which doubles until one makes progress. In an outage, it is at most half of that
/// outage so far.
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(400)..Duration::from_secs(4);
/// Its replacement if the request is refused as overload. It doubles once more with each such refusal.
const OVERLOAD_DELAYS: Range<Duration> = RETRY_DELAYS.start..Duration::from_secs(5);
/// Cuts off the longest draws, which decide when the last phone has drained. The mean delay hardly changes.
const MAX_OVERLOAD_DELAY: Duration = Duration::from_millis(4250);
/// After a new message is refused as overload, those of this period join the backlog without a request of their own.
const SHED_PERIOD: Duration = Duration::from_secs(3);
/// A reservation that is granted sooner has found its coordinator's queue empty.
const MAX_UNQUEUED_GRANT_TIME: Duration = Duration::from_millis(500);
const MAX_PERMITS: u32 = 8;
/// Both delays have reached their maximum by then.
const MAX_DELAY_COUNT: u32 = 6;
/// An attempt's later requests are paced.
const MAX_UNPACED_REQUESTS: u32 = 4;

/// Why a publish request leaves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    /// A new message's first request.
    First,
    /// Its second, because the first coordinator is full.
    Diversion,
    /// One of its next few, instead of one whose proxy or coordinator is unreachable.
    Replacement,
    /// One of its next few, while an earlier one is open.
    Hedge,
    /// One of its next few, after the earlier ones have failed.
    Retry,
    /// It has waited for the [`Backlog`].
    Paced,
}

#[derive(Default)]
pub struct Backlog {
    /// Paced requests that may leave before `resume_time`.
    permit_count: u32,
    /// The number of the current delay, from 1.
    delay_count: u32,
    resume_time: Timestamp,
    /// When the first paced request left since any request last made progress.
    failure_start_time: Option<Timestamp>,
    /// When the last paced request left.
    request_time: Timestamp,
    /// Whether a paced request has been refused as overload since then.
    has_refusal: bool,
    shed_end_time: Timestamp,
    placeholder_resume_time: Timestamp,
    hold_end_time: Timestamp,
    next_diversion_time: Timestamp,
}

impl Backlog {
    /// Whether the next paced request may leave.
    pub fn is_send_due(&self, context: &mut Context) -> bool {
        self.permit_count > 0 || context.is_due(self.resume_time)
    }

    /// Whether new messages join the backlog without a request.
    pub fn is_shedding(&self, now: Timestamp) -> bool {
        now < self.shed_end_time
    }

    /// Notes a placeholder's refusal as overload. Another id's would only add to that.
    pub fn pause_placeholders(&mut self, now: Timestamp) {
        self.placeholder_resume_time = now + SHED_PERIOD;
    }

    /// Whether a placeholder may be requested. If not, the core runs again when it may.
    pub fn allows_placeholders(&self, context: &mut Context) -> bool {
        context.is_due(self.shed_end_time.max(self.placeholder_resume_time))
    }

    /// Whether the backlog's messages get no id and no proof, which would expire before their turn.
    pub fn is_holding(&self, context: &mut Context) -> bool {
        !context.is_due(self.hold_end_time)
    }

    /// Whether a new message's next request is paced, after its attempt has made `request_count`.
    pub fn is_paced(&self, request_count: u32) -> bool {
        request_count >= MAX_UNPACED_REQUESTS || (request_count > 0 && self.failure_start_time.is_some())
    }

    pub fn record_paced_request(&mut self, context: &mut Context) {
        let failure_duration = context.now.duration_since(*self.failure_start_time.get_or_insert(context.now));
        let max_delay = (failure_duration / 2).clamp(2 * RETRY_DELAYS.start, RETRY_DELAYS.end);
        let delays = if context.is_overloaded() { RETRY_DELAYS } else { RETRY_DELAYS.start..max_delay };
        self.permit_count = self.permit_count.saturating_sub(1);
        (self.request_time, self.has_refusal) = (context.now, false);
        if self.permit_count == 0 {
            self.start_delay(context, self.delay_count + 1, delays);
        }
    }

    /// Lets a message follow its granted reservation without a second delay, and releases two others. The rate then
    /// doubles with each round trip, although a message takes two. A grant that has waited in no queue releases the most.
    pub fn record_reservation(&mut self, now: Timestamp, turn: Turn) {
        if turn == Turn::Paced {
            let is_unqueued = now < self.request_time + MAX_UNQUEUED_GRANT_TIME;
            self.permit_count = if is_unqueued { MAX_PERMITS } else { (self.permit_count + 3).min(MAX_PERMITS) };
        }
    }

    /// Notes an acceptance, or an answer that leads to a better request.
    pub fn record_progress(&mut self, context: &Context, turn: Turn) {
        self.failure_start_time = None;
        if turn == Turn::Paced {
            let added_count = if context.is_overloaded() { 2 } else { MAX_PERMITS };
            // One acceptance does not show that the overload is over, so a part of the delay remains for the next refusal.
            let (permit_count, delay_count) =
                ((self.permit_count + added_count).min(MAX_PERMITS), self.delay_count / 2);
            *self = Self { permit_count, delay_count, request_time: self.request_time, ..Self::default() };
        }
    }

    /// Returns whether a new message that was refused as overload may go to its next coordinator at once. A single refusal
    /// shows only that one coordinator is full, and the diversion moves its excess to the rest of its cell.
    pub fn take_diversion(&mut self, context: &Context) -> bool {
        let allowed_time = std::mem::replace(&mut self.next_diversion_time, context.now + SHED_PERIOD);
        context.now >= allowed_time && !context.is_overloaded()
    }

    pub fn record_overload(&mut self, context: &mut Context, turn: Turn) {
        // The delays of a preceding outage say nothing about this overload.
        let is_repeated = context.is_overloaded();
        context.overload_time = context.now;
        if matches!(turn, Turn::First | Turn::Diversion) {
            self.shed_end_time = context.now + SHED_PERIOD;
        }
        // The refusals of requests that were under way together show one overload.
        if turn == Turn::Paced && std::mem::replace(&mut self.has_refusal, true) {
            return;
        }
        // A new message's refusal prolongs no delay: a user who keeps sending must not starve the older messages.
        if turn == Turn::Paced || self.hold_end_time <= context.now {
            let delay_count = if turn == Turn::Paced && is_repeated { self.delay_count + 1 } else { 1 };
            self.start_delay(context, delay_count, OVERLOAD_DELAYS);
            // The request has already waited for a part of the delay in the coordinator's queue.
            let queue_delay =
                if turn == Turn::Paced { context.now.duration_since(self.request_time) } else { Duration::ZERO };
            self.resume_time = self.resume_time - queue_delay.min(self.resume_time.duration_since(context.now) / 2);
            self.resume_time = self.resume_time.min(context.now + MAX_OVERLOAD_DELAY);
            self.hold_end_time = self.resume_time + SLOW_ANSWER_TIMEOUT;
        }
    }

    /// Makes the next paced request wait for the delay number `delay_count` of `delays`.
    fn start_delay(&mut self, context: &mut Context, delay_count: u32, delays: Range<Duration>) {
        (self.permit_count, self.delay_count) = (0, delay_count.min(MAX_DELAY_COUNT));
        self.resume_time = context.get_retry_time(delay_count + 1, delays);
    }
}
