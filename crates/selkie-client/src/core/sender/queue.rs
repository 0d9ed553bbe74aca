//! Which pending messages the sender holds in memory, and in which order they get ids.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use selkie_protocol::{Epoch, SIZE_CLASSES};

use crate::store::{ChatKey, PendingEntry};
use crate::{Priority, Result, Store};

/// How much of the outbox is in memory, for each size class and [`ChatState`]. Messages with a receipt come on top, because a
/// long partition holds up all of them.
const MAX_QUEUED_MESSAGES: usize = 128;

/// Orders the kinds of message, first to last: the library's urgent ones, texts, and other silent messages.
pub fn rank_message(is_silent: bool, priority: Priority) -> impl Ord {
    let is_urgent = is_silent && priority == Priority::High;
    (!is_urgent, is_silent, Reverse(priority))
}

/// What the chats have had of the ids. It lasts for one epoch.
#[derive(Default)]
pub struct Turns {
    /// The texts of each chat that were accepted in this epoch.
    accepted_counts: BTreeMap<ChatKey, usize>,
    /// The results of [`Store::find_previous_epoch`].
    previous_epochs: BTreeMap<ChatKey, Option<Epoch>>,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.accepted_counts.is_empty()
    }

    pub fn record_acceptance(&mut self, chat: ChatKey, is_silent: bool) {
        *self.accepted_counts.entry(chat).or_default() += usize::from(!is_silent);
    }

    /// Sorts `entries`, which are oldest first: by [`rank_message`], and then one of each chat in turn. Within a turn, the chat
    /// that has waited for the most epochs goes first.
    pub fn sort_entries(&mut self, store: &Store, entries: Vec<PendingEntry>) -> Result<Vec<PendingEntry>> {
        let has_competition = entries.iter().any(|entry| entry.chat != entries[0].chat);
        let (mut turns, mut ranked) = (BTreeMap::new(), Vec::new());
        for entry in entries {
            if has_competition && !entry.is_silent && !self.previous_epochs.contains_key(&entry.chat) {
                self.previous_epochs.insert(entry.chat, store.find_previous_epoch(entry.sequence)?);
            }
            let previous_epoch = self.previous_epochs.get(&entry.chat).copied().flatten().filter(|_| !entry.is_silent);
            let first_turn = self.accepted_counts.get(&entry.chat).copied().unwrap_or_default();
            let turn =
                turns.entry((entry.chat, entry.priority, entry.is_silent, entry.has_receipt)).or_insert(first_turn);
            *turn += 1;
            ranked.push(((rank_message(entry.is_silent, entry.priority), *turn, previous_epoch), entry));
        }
        ranked.sort_by(|(first, _), (second, _)| first.cmp(second));
        Ok(ranked.into_iter().map(|(_, entry)| entry).collect())
    }
}

/// Each has its own room in memory, so that messages which cannot leave hold up no others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChatState {
    Open,
    /// Relays have refused its last message, or had no room for it.
    Refused,
    /// Its secret starts in a later epoch.
    Delayed,
}

/// Counts the messages that are taken into memory.
#[derive(Default)]
pub struct Window(BTreeMap<(ChatState, usize), usize>);

impl Window {
    /// Returns whether `entry` has room.
    pub fn admit_entry(&mut self, entry: &PendingEntry, state: ChatState) -> bool {
        let count = self.0.entry((state, get_class_index(entry.length))).or_default();
        *count += usize::from(!entry.has_receipt);
        entry.has_receipt || *count <= MAX_QUEUED_MESSAGES
    }
}

/// Returns the index in [`SIZE_CLASSES`] for a text of `length` bytes.
pub fn get_class_index(length: usize) -> usize {
    SIZE_CLASSES.partition_point(|&capacity| capacity < length).min(SIZE_CLASSES.len() - 1)
}
