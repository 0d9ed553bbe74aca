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
/// A queue's first reads, which are those of one part, pass the queues of longer downloads in all turns but one of this many.
const FIRST_READ_COUNT: usize = 5;
const TURN_CYCLE_LENGTH: u64 = 4;
/// The reads have a backlog while such first reads wait this long.
const MAX_FIRST_READ_DELAY: Duration = Duration::from_secs(1);
/// A queue is starved once no read has left it for this long, as when uploads have filled the downlink.
const STARVATION_PERIOD: Duration = Duration::from_secs(1);

struct ReadQueue {
    reads: VecDeque<(RelayId, wire::StreamOpen)>,
    /// When it was created, and its reads that have left since.
    start_time: Duration,
    sent_count: usize,
    /// Of its creation, or when the last read left.
    progress_time: Duration,
}

pub(super) struct Reads {
    /// By the number of the connection, which bounds them. None is empty.
    queues: BTreeMap<u64, ReadQueue>,
    turn: u64,
    last_connection: u64,
    budget: TokenBucket,
    /// A request is sealed, so each is charged the recent mean.
    reply_bytes: f64,
}

impl Reads {
    pub fn new() -> Self {
        Self {
            queues: BTreeMap::new(),
            turn: 0,
            last_connection: 0,
            budget: create_bucket(1.0),
            reply_bytes: INITIAL_REPLY_BYTES,
        }
    }

    pub fn set_rate(&mut self, bytes_per_second: f64) {
        self.budget = create_bucket(bytes_per_second);
    }

    pub fn push_read(&mut self, uptime: Duration, connection: u64, target: RelayId, open: wire::StreamOpen) {
        let queue = ReadQueue { reads: VecDeque::new(), start_time: uptime, sent_count: 0, progress_time: uptime };
        self.queues.entry(connection).or_insert(queue).reads.push_back((target, open));
    }

    /// Returns the start time and the connection of the oldest queue whose first reads have not all left.
    fn find_first_new_queue(&self) -> Option<(Duration, u64)> {
        let new_queues = self.queues.iter().filter(|(_, queue)| queue.sent_count < FIRST_READ_COUNT);
        new_queues.map(|(&connection, queue)| (queue.start_time, connection)).min()
    }

    /// Whether a read of `connection` would start a queue behind a backlog.
    pub fn has_backlog(&self, uptime: Duration, connection: u64) -> bool {
        let is_late = |(start_time, _)| uptime > start_time + MAX_FIRST_READ_DELAY;
        !self.queues.contains_key(&connection)
            && (self.budget.get_refill_delay(uptime) > Some(MAX_FIRST_READ_DELAY)
                || self.find_first_new_queue().is_some_and(is_late))
    }

    /// Returns the target and the stream id of each read.
    pub fn list_streams(&self) -> impl Iterator<Item = (RelayId, u64)> {
        self.queues.values().flat_map(|queue| &queue.reads).map(|(target, open)| (*target, open.stream_id))
    }

    /// Returns those of the starved queues.
    pub fn list_starved_streams(&self, uptime: Duration) -> impl Iterator<Item = (RelayId, u64)> {
        let queues = self.queues.values().filter(move |queue| uptime > queue.progress_time + STARVATION_PERIOD);
        queues.flat_map(|queue| &queue.reads).map(|(target, open)| (*target, open.stream_id))
    }

    pub fn cancel_read(&mut self, target: RelayId, stream_id: u64) {
        self.queues.retain(|_, queue| {
            queue.reads.retain(|(other, open)| (*other, open.stream_id) != (target, stream_id));
            !queue.reads.is_empty()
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
        self.turn += 1;
        let connection = match self.find_first_new_queue() {
            Some((_, connection)) if !self.turn.is_multiple_of(TURN_CYCLE_LENGTH) => connection,
            _ => {
                let mut later = self.queues.range((Bound::Excluded(self.last_connection), Bound::Unbounded));
                self.last_connection = *later.next().or(self.queues.first_key_value())?.0;
                self.last_connection
            }
        };
        let queue = self.queues.get_mut(&connection)?;
        let read = queue.reads.pop_front();
        (queue.sent_count, queue.progress_time) = (queue.sent_count + 1, uptime);
        if queue.reads.is_empty() {
            self.queues.remove(&connection);
        }
        self.budget.charge(uptime, self.reply_bytes);
        read
    }

    /// Returns the time until the next read may leave, if one waits.
    pub fn get_delay(&self, uptime: Duration) -> Option<Duration> {
        (!self.queues.is_empty()).then(|| self.budget.get_refill_delay(uptime).unwrap_or_default())
    }
}
