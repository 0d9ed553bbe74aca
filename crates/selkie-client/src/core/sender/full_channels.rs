//! The channels whose stores have had no room for a message.
//!
//! Each channel has stores of its own, so a refusal holds up only that channel's messages of the same size or more. Every
//! refused message has spent an id, though. Once many channels are full, all such messages wait, and the quota remains for
//! smaller ones.

use crate::destination::Destination;

const MAX_FULL_CHANNELS: usize = 8;

/// Filled in each pass over the queue, oldest message first. Each entry has the index of a size class.
#[derive(Default)]
pub struct FullChannels(Vec<(Destination, usize)>);

impl FullChannels {
    pub fn record_refusal(&mut self, destination: &Destination, class_index: usize) {
        if !self.is_blocked(destination, class_index) {
            self.0.push((destination.clone(), class_index));
        }
    }

    /// Whether a message takes no id for now.
    pub fn is_blocked(&self, destination: &Destination, class_index: usize) -> bool {
        let is_network_full = self.0.len() >= MAX_FULL_CHANNELS;
        self.0.iter().any(|(other, full_index)| class_index >= *full_index && (is_network_full || other == destination))
    }
}
