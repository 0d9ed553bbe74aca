//! Gives up on a second hop that does not confirm a message.
//!
//! A second hop is one more relay that can fail. Its confirmation takes one round trip, so the phone can take another path
//! long before a ping or an acceptance is late.

use std::collections::BTreeSet;
use std::time::Duration;

use selkie_protocol::{Rate, RelayId, TokenBucket};

use crate::common::context::Context;
use crate::network::flow::MIN_LARGE_BYTES;

/// Added to the round trip. Both relays read their sockets in batches.
const CONFIRMATION_MARGIN: Duration = Duration::from_millis(80);
/// Overload delays confirmations too, and each timeout adds a request to it. Beyond this rate the phones keep waiting.
const TIMEOUT_RATE: Rate = Rate { per_second: 1.0, burst: 32.0 };

pub(super) struct HopTimeouts {
    /// Each with its second hop and stream id.
    deadlines: BTreeSet<(Duration, (RelayId, u64))>,
    budget: TokenBucket,
}

impl Default for HopTimeouts {
    fn default() -> Self {
        Self { deadlines: BTreeSet::new(), budget: TokenBucket::new(TIMEOUT_RATE) }
    }
}

impl HopTimeouts {
    /// Returns the deadline of the stream `key`, or `None` if its request may have to wait for the link.
    pub fn start_timeout(&mut self, context: &Context, key: (RelayId, u64), sealed_bytes: usize) -> Option<Duration> {
        let deadline = context.uptime + context.peers.get_round_trip(key.0) + CONFIRMATION_MARGIN;
        let is_prompt = sealed_bytes < MIN_LARGE_BYTES && !context.peers.are_links_slow();
        is_prompt.then_some(deadline).inspect(|&deadline| _ = self.deadlines.insert((deadline, key)))
    }

    pub fn cancel_timeout(&mut self, key: (RelayId, u64), deadline: Duration) {
        self.deadlines.remove(&(deadline, key));
    }

    /// Takes the next stream that has timed out and for which `is_awaited` holds.
    pub fn pop_expired(
        &mut self,
        context: &mut Context,
        is_awaited: impl Fn(&(RelayId, u64)) -> bool,
    ) -> Option<(RelayId, u64)> {
        while context.is_due(self.deadlines.first()?.0) {
            let (_, key) = self.deadlines.pop_first()?;
            if is_awaited(&key) && self.budget.try_take(context.uptime, 1.0) {
                return Some(key);
            }
        }
        None
    }
}
