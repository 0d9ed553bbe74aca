//! Reads a page of a store's messages of which the phone has more than a request can name, or which other reads
//! may be delivering.
//!
//! The phone then asks for the page's ids alone. If it has them all, the page is done. If not, it asks for the page
//! again and names those that it has, so no message is downloaded twice.

use std::collections::HashSet;

use selkie_protocol::MessageId;

use crate::core::receive_state::MAX_IDS_PER_REQUEST;

/// The ids that a store has listed without their messages, and that its cursor has not passed yet.
pub struct IdListing {
    known_ids: Vec<MessageId>,
    missing_ids: HashSet<MessageId>,
}

impl IdListing {
    /// Takes each listed id with whether the phone has its message. Returns `None` if it has them all.
    pub fn new(listed_ids: impl Iterator<Item = (MessageId, bool)>) -> Option<Self> {
        let mut id_listing = Self { known_ids: Vec::new(), missing_ids: HashSet::new() };
        for (id, is_known) in listed_ids {
            if is_known { id_listing.known_ids.push(id) } else { _ = id_listing.missing_ids.insert(id) }
        }
        (!id_listing.missing_ids.is_empty()).then_some(id_listing)
    }

    pub fn known_ids(&self) -> &[MessageId] {
        &self.known_ids[..self.known_ids.len().min(MAX_IDS_PER_REQUEST)]
    }

    /// Whether `known_ids`, which are distinct, include every missing id.
    pub fn is_covered_by(&self, known_ids: impl Iterator<Item = MessageId>) -> bool {
        known_ids.filter(|id| self.missing_ids.contains(id)).count() >= self.missing_ids.len()
    }

    /// Drops the ids that a reply with messages has listed. Returns `None` if no missing one is left.
    pub fn remove_ids(mut self, passed_ids: &[MessageId]) -> Option<Self> {
        let passed_ids: HashSet<_> = passed_ids.iter().collect();
        self.known_ids.retain(|id| !passed_ids.contains(id));
        self.missing_ids.retain(|id| !passed_ids.contains(id));
        (!self.missing_ids.is_empty()).then_some(self)
    }
}
