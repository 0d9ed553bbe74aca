//! Phones' requests, served fairly among proxies and within a budget of work per second.

use std::time::Duration;

use selkie_protocol::{Rate, Rejection, RejectionCode, RelayId, TokenBucket};

use crate::common::context::Context;
use crate::common::fair_queue::FairQueue;
use crate::common::stream::SealedRequest;
use crate::common::timers::Timer;

const MAX_QUEUED_COUNT: usize = 512;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(900);
/// An idle queue saves up the credit of this many seconds.
const MAX_SAVED_SECONDS: f64 = 0.2;

/// One unit of credit pays for opening and answering one request, about 0.1 ms.
pub struct RequestQueue {
    queue: FairQueue<RelayId, SealedRequest>,
    credit: TokenBucket,
}

impl RequestQueue {
    pub fn new(credit_per_second: f64) -> Self {
        let rate = Rate { per_second: credit_per_second, burst: credit_per_second * MAX_SAVED_SECONDS };
        Self { queue: FairQueue::new(MAX_QUEUED_COUNT), credit: TokenBucket::new(rate) }
    }

    pub fn push_request(&mut self, context: &mut Context, request: SealedRequest) {
        if let Some(shed) = self.queue.push(request.key.proxy, request) {
            refuse_as_overloaded(context, shed);
        }
    }

    /// Takes the next request and charges one unit for it. Once the credit is used up, refuses the expired ones instead.
    pub fn pop_request(&mut self, context: &mut Context) -> Option<SealedRequest> {
        if let Some(delay) = self.credit.get_refill_delay(context.uptime) {
            context.set_timer(Timer::Flush, context.uptime + delay);
            self.refuse_expired(context);
            return None;
        }
        let request = self.queue.pop()?;
        self.charge_credit(context, 1);
        Some(request)
    }

    pub fn charge_credit(&mut self, context: &Context, units: usize) {
        self.credit.charge(context.uptime, units as f64);
    }

    pub fn refuse_expired(&mut self, context: &mut Context) {
        for request in self.queue.take_expired(|request| context.is_due(request.arrival_time + MAX_QUEUE_DELAY)) {
            refuse_as_overloaded(context, request);
        }
    }
}

fn refuse_as_overloaded(context: &mut Context, request: SealedRequest) {
    request.refuse(context, Rejection::new(RejectionCode::Overloaded, "the queue for this request kind is full"));
}
