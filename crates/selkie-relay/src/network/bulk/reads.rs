//! Paces a proxy's reads of shards, so that their replies fit into what other shards leave of its downlink.
//!
//! Each store paces only its own link to the proxy, and the stores of a few parts together would queue ahead of the texts.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use selkie_protocol::{RelayId, TokenBucket, wire};

use super::{MAX_DEBT_DURATION, create_bucket};

/// A reply counts as this long until some have arrived. It is the shard of a photo of 300 kB.
const INITIAL_REPLY_BYTES: f64 = 64_000.0;
/// The weight of each reply in the mean length.
const REPLY_WEIGHT: f64 = 0.25;

pub(super) struct Reads {
    /// By the number of the connection, which bounds them. None is empty.
    queues: BTreeMap<u64, VecDeque<(RelayId, wire::StreamOpen)>>,
    last_connection: u64,
    budget: TokenBucket,
    /// A request is sealed, so each is charged the recent mean.
    reply_bytes: f64,
}

impl Reads {
    pub fn new() -> Self {
        Self {
            queues: BTreeMap::new(),
            last_connection: 0,
            budget: create_bucket(1.0),
            reply_bytes: INITIAL_REPLY_BYTES,
        }
    }

    pub fn set_rate(&mut self, bytes_per_second: f64) {
        self.budget = create_bucket(bytes_per_second);
    }

    pub fn push_read(&mut self, connection: u64, target: RelayId, open: wire::StreamOpen) {
        self.queues.entry(connection).or_default().push_back((target, open));
    }

    pub fn cancel_read(&mut self, target: RelayId, stream_id: u64) {
        self.queues.retain(|_, queue| {
            queue.retain(|(other, open)| (*other, open.stream_id) != (target, stream_id));
            !queue.is_empty()
        });
    }

    pub fn record_reply(&mut self, byte_count: usize) {
        self.reply_bytes += REPLY_WEIGHT * (byte_count as f64 - self.reply_bytes);
    }

    /// Charges bytes of a shard that the relay has not asked for.
    pub fn record_arrival(&mut self, uptime: Duration, byte_count: usize) {
        if self.budget.get_refill_delay(uptime) < Some(MAX_DEBT_DURATION) {
            self.budget.charge(uptime, byte_count as f64);
        }
    }

    /// Returns a read that may leave now, and its target. Connections take turns.
    pub fn take_read(&mut self, uptime: Duration) -> Option<(RelayId, wire::StreamOpen)> {
        self.get_delay(uptime).filter(Duration::is_zero)?;
        let mut later = self.queues.range((Bound::Excluded(self.last_connection), Bound::Unbounded));
        self.last_connection = *later.next().or(self.queues.first_key_value())?.0;
        let queue = self.queues.get_mut(&self.last_connection)?;
        let read = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&self.last_connection);
        }
        self.budget.charge(uptime, self.reply_bytes);
        read
    }

    /// Returns the time until the next read may leave, if one waits.
    pub fn get_delay(&self, uptime: Duration) -> Option<Duration> {
        (!self.queues.is_empty()).then(|| self.budget.get_refill_delay(uptime).unwrap_or_default())
    }
}
