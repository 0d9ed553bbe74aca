//! The calls to `prepare` that no message has followed yet.
//!
//! Many never get one, so only a few of the older ones count. A burst of recent ones shows a sender that needs them all.

use std::collections::VecDeque;
use std::time::Duration;

use selkie_protocol::{Epoch, MESSAGE_LIMIT, Tag, Timestamp};

use crate::destination::Destination;

/// How long a call to `prepare` keeps a proof ready.
const LIFETIME: Duration = Duration::from_secs(120);
/// For this long it counts as part of a burst.
const BURST_DURATION: Duration = Duration::from_secs(5);
/// Only a burst can have more.
const MAX_COUNT: usize = 8;

/// The time of each call, and the message's channel if the application has named it. Oldest first.
#[derive(Default)]
pub struct Announcements(VecDeque<(Timestamp, Option<Destination>)>);

impl Announcements {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, time: Timestamp, destination: Option<Destination>) {
        if self.0.len() == usize::from(MESSAGE_LIMIT) {
            self.0.pop_front();
        }
        self.0.push_back((time, destination));
    }

    /// Removes the announcement of a message to `destination`, or else the oldest.
    pub fn remove(&mut self, destination: &Destination) {
        self.0.remove(self.0.iter().position(|(_, other)| other.as_ref() == Some(destination)).unwrap_or(0));
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|(time, _)| now < *time + LIFETIME);
        self.0.drain(..self.0.len().saturating_sub(MAX_COUNT.max(self.count_recent(now))));
    }

    /// Removes all but the current burst.
    pub fn retain_recent(&mut self, now: Timestamp) {
        self.0.retain(|(time, _)| now < *time + BURST_DURATION);
    }

    /// Returns the size of the current burst.
    pub fn count_recent(&self, now: Timestamp) -> usize {
        self.0.iter().filter(|(time, _)| now < *time + BURST_DURATION).count()
    }

    pub fn list_tags(&self, epoch: Epoch) -> Vec<Option<Tag>> {
        self.0.iter().map(|(_, destination)| Some(destination.as_ref()?.derive_tag(epoch))).collect()
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Option<Destination>> {
        self.0.drain(..).map(|(_, destination)| destination)
    }
}
