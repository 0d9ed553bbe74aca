//! Which pending messages the sender holds in memory, and in which order they get ids.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use selkie_protocol::SIZE_CLASSES;

use crate::store::{ChatKey, PendingEntry};

/// How much of the outbox is in memory, for each size class. Several epochs' worth, so that blocked channels hold up
/// no others. Messages with a receipt come on top, because a long partition holds up all of them.
const MAX_QUEUED_MESSAGES: usize = 128;

/// Sorts `entries`, which are oldest first: texts before silent messages, then by priority, and then one of each chat in turn.
/// A chat has had a turn for each of its `accepted_counts`.
pub fn sort_entries(entries: Vec<PendingEntry>, accepted_counts: &BTreeMap<ChatKey, usize>) -> Vec<PendingEntry> {
    let mut turns = BTreeMap::new();
    let mut ranked = Vec::from_iter(entries.into_iter().map(|entry| {
        let first_turn = accepted_counts.get(&entry.chat).copied().unwrap_or_default();
        let turn = turns.entry((entry.chat, entry.priority, entry.is_silent, entry.has_receipt)).or_insert(first_turn);
        *turn += 1;
        ((entry.is_silent, Reverse(entry.priority), *turn), entry)
    }));
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, entry)| entry).collect()
}

/// Counts the messages that are taken into memory.
#[derive(Default)]
pub struct Window([usize; SIZE_CLASSES.len()]);

impl Window {
    /// Returns whether `entry` has room.
    pub fn admit_entry(&mut self, entry: &PendingEntry) -> bool {
        let count = &mut self.0[get_class_index(entry.length)];
        *count += usize::from(!entry.has_receipt);
        entry.has_receipt || *count <= MAX_QUEUED_MESSAGES
    }
}

/// Returns the index in [`SIZE_CLASSES`] for a text of `length` bytes.
pub fn get_class_index(length: usize) -> usize {
    SIZE_CLASSES.partition_point(|&capacity| capacity < length).min(SIZE_CLASSES.len() - 1)
}
