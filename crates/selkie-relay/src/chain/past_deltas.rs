//! The deltas of the checkpoints in the history, which a restore of the registry replays on a backup.

use std::collections::VecDeque;

use bytes::Bytes;
use selkie_protocol::hash_bytes;
use selkie_protocol::wire::{self, chain_message::Body};

use super::history::History;

/// At least 70,000 changes of leaves.
const MAX_PAST_DELTA_BYTES: usize = 12 << 20;

/// The deltas of consecutive checkpoints, up to the one that precedes the chain state's updates.
pub struct PastDeltas {
    /// By height, oldest first, without the empty ones.
    deltas: VecDeque<(u64, Bytes)>,
    /// Every delta from this height on is held or empty.
    first_height: u64,
    used_bytes: usize,
}

impl PastDeltas {
    /// Starts without the delta of `base_height`.
    pub fn new(base_height: u64) -> Self {
        Self { deltas: VecDeque::new(), first_height: base_height + 1, used_bytes: 0 }
    }

    /// Adds the verified delta of the next checkpoint, and drops the oldest deltas that exceed the limit.
    pub fn append_delta(&mut self, height: u64, delta: &[u8]) {
        self.deltas.extend((!delta.is_empty()).then(|| (height, Bytes::copy_from_slice(delta))));
        self.used_bytes += delta.len();
        while let Some((height, oldest)) =
            self.deltas.pop_front_if(|(_, oldest)| self.used_bytes - oldest.len() >= MAX_PAST_DELTA_BYTES)
        {
            self.used_bytes -= oldest.len();
            self.first_height = height + 1;
        }
    }

    /// Adds the prefix of `deltas`, newest first, that continues the held ones backward. Returns its length.
    pub fn prepend_deltas(&mut self, history: &History, deltas: &[Bytes]) -> usize {
        let is_added = |delta: &&Bytes| {
            let is_next = (self.find_gap_height(history))
                .is_some_and(|gap_height| history.get_delta_hash(gap_height - 1) == Some(hash_bytes(delta)));
            if is_next {
                self.first_height -= 1;
                self.used_bytes += delta.len();
                self.deltas.push_front((self.first_height, Bytes::copy_from_slice(delta)));
            }
            is_next
        };
        deltas.iter().take_while(is_added).count()
    }

    /// Returns the height after the newest checkpoint of `history` whose delta is missing, if there is room for it.
    pub fn find_gap_height(&mut self, history: &History) -> Option<u64> {
        // The first checkpoint changes no member.
        while self.used_bytes < MAX_PAST_DELTA_BYTES && self.first_height > 2 {
            if history.get_delta_hash(self.first_height - 1)? != hash_bytes(&[]) {
                return Some(self.first_height);
            }
            self.first_height -= 1;
        }
        None
    }

    /// The deltas below `height`, newest first.
    pub fn list_before(&self, height: u64) -> impl Iterator<Item = &Bytes> {
        let count = self.deltas.partition_point(|(delta_height, _)| *delta_height < height);
        self.deltas.range(..count).rev().map(|(_, delta)| delta)
    }
}

/// Replaces the `PastDelta` records of release 0.2.0, which are adjacent, with one page.
pub fn convert_past_deltas(records: impl Iterator<Item = Body>) -> Vec<Body> {
    let mut records = records.peekable();
    let convert_record = || {
        let mut deltas = Vec::new();
        while let Some(Body::PastDelta(delta)) = records.next_if(|record| matches!(record, Body::PastDelta(_))) {
            deltas.push(delta);
        }
        deltas.reverse();
        if deltas.is_empty() { records.next() } else { Some(Body::Deltas(wire::ChainDeltas { deltas })) }
    };
    std::iter::from_fn(convert_record).collect()
}
