//! Bounds the work and the traffic that one peer's chain messages cause.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::wire::chain_message::Body;
use selkie_protocol::{Rate, RelayId, TokenBucket};

use super::paging::MAX_PAGE_BYTES;

/// In bytes: 15 pages, 28 buckets or 256 small messages per second. A sender repeats or reroutes what is dropped.
const RATE: Rate = Rate { per_second: (4 << 20) as f64, burst: (8 << 20) as f64 };
/// What the signature checks of any message count for.
const MESSAGE_COST_BYTES: usize = 16 << 10;
/// What a bucket or a page of evidence counts for, with its hashing or sorting.
const LOOKUP_COST_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct PeerBudgets(BTreeMap<RelayId, TokenBucket>);

impl PeerBudgets {
    /// Charges `peer` for `body` and for the largest answer to it, or returns `false` if it is over its budget.
    pub fn admit_message(&mut self, peer: RelayId, body: &Body, uptime: Duration) -> bool {
        let answer_bytes = match body {
            // This relay's own calls bound the replies that it reads.
            Body::Reply(_) => return true,
            Body::GetUpdatesAfter(_) | Body::GetHistoryBefore(_) | Body::GetDeltasBefore(_) => MAX_PAGE_BYTES,
            Body::Call(_) | Body::GetEvidence(_) => LOOKUP_COST_BYTES,
            _ => 0,
        };
        let cost = MESSAGE_COST_BYTES + body.encoded_len() + answer_bytes;
        self.0.entry(peer).or_insert_with(|| TokenBucket::new(RATE)).try_take(uptime, cost as f64)
    }
}
