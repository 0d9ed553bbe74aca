//! Phones' requests, served fairly among proxies and within a budget of work per tick.

use std::time::Duration;

use selkie_protocol::{Rejection, RejectionCode, RelayId};

use crate::context::Context;
use crate::fair_queue::FairQueue;
use crate::stream::SealedRequest;

const MAX_QUEUED_COUNT: usize = 512;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(900);
/// An idle queue saves up the credit of this many ticks.
const MAX_SAVED_TICK_COUNT: i64 = 8;

/// One unit of credit pays for opening and answering one request, about 0.1 ms.
pub struct RequestQueue {
    queue: FairQueue<RelayId, SealedRequest>,
    credit: i64,
    credit_per_tick: i64,
}

impl RequestQueue {
    pub fn new(credit_per_tick: i64) -> Self {
        Self { queue: FairQueue::new(MAX_QUEUED_COUNT), credit: credit_per_tick, credit_per_tick }
    }

    pub fn push_request(&mut self, context: &mut Context, request: SealedRequest) {
        if let Some(shed) = self.queue.push(request.key.proxy, request) {
            refuse_as_overloaded(context, shed);
        }
    }

    /// Takes the next request and charges one unit for it, unless the credit is used up.
    pub fn pop_request(&mut self) -> Option<SealedRequest> {
        if self.credit <= 0 {
            return None;
        }
        let request = self.queue.pop()?;
        self.charge_credit(1);
        Some(request)
    }

    pub fn charge_credit(&mut self, units: usize) {
        self.credit -= units as i64;
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.credit = (self.credit + self.credit_per_tick).min(self.credit_per_tick * MAX_SAVED_TICK_COUNT);
        for request in self.queue.take_expired(|request| request.arrival_time + MAX_QUEUE_DELAY <= context.uptime) {
            refuse_as_overloaded(context, request);
        }
    }
}

fn refuse_as_overloaded(context: &mut Context, request: SealedRequest) {
    request.refuse(context, Rejection::new(RejectionCode::Overloaded, "the queue for this request kind is full"));
}
