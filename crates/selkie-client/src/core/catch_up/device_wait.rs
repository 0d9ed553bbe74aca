//! Makes a device that returns from an absence apply the blocks, removals, rotations and addresses of the member's other
//! devices before it shows or sends a message.
//!
//! The devices' channel is read in the same requests as the other channels, because a read of its own would single out its tags.

use std::collections::BTreeMap;
use std::time::Duration;

use rangemap::RangeSet;
use selkie_protocol::{Epoch, Timestamp};

use super::get_readable_epochs;
use crate::core::context::Context;
use crate::core::subscriber::Subscriber;
use crate::store::{Channel, ChannelId};

/// The wait ends if no read makes progress for this long. It exceeds the time in which a round replaces a silent store.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
/// It bounds the delay that a slow link or a lying store can cause.
const MAX_WAIT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct DeviceWait {
    /// The devices' channel, if the member may have another device.
    pub channel_id: Option<ChannelId>,
    /// The epochs of that channel that a store or a fanout has delivered.
    answered_epochs: RangeSet<u64>,
    timed_out_epochs: RangeSet<u64>,
    /// Whether all frozen epochs are answered.
    pub is_answered: bool,
    /// When the current wait has started.
    start_time: Option<Timestamp>,
    /// When a read has last delivered a new message or a listing.
    progress_time: Timestamp,
}

impl DeviceWait {
    pub fn is_active(&self) -> bool {
        self.start_time.is_some()
    }

    pub fn record_progress(&mut self, now: Timestamp) {
        self.progress_time = now;
    }

    pub fn record_answer(&mut self, channel_id: ChannelId, epoch: Epoch) {
        if self.channel_id == Some(channel_id) {
            self.answered_epochs.insert(epoch.0..epoch.next().0);
        }
    }

    /// Starts the wait if a frozen epoch of the devices' channel has no answer, and ends it if none is left or it has timed out.
    pub fn update(
        &mut self,
        context: &mut Context,
        channels: &BTreeMap<ChannelId, Channel>,
        subscriber: &Subscriber,
        is_admitted: bool,
    ) {
        let Some(channel) = self.channel_id.and_then(|id| channels.get(&id)) else {
            self.start_time = None;
            return;
        };
        let time = context.get_network_time();
        let (epochs, is_subscribed) =
            (get_readable_epochs(&context.environment.network, time), is_admitted && subscriber.is_subscribed(time));
        if is_subscribed && epochs.end < time.epoch() {
            self.answered_epochs.insert(epochs.end.0..time.epoch().0);
        }
        // A clock that was fast can have left these.
        self.answered_epochs.remove(time.epoch().0..u64::MAX);
        self.timed_out_epochs.remove(time.epoch().0..u64::MAX);
        let gaps = channel.list_unread_gaps(epochs);
        let list_unanswered = || gaps.iter().flat_map(|gap| self.answered_epochs.gaps(gap));
        let is_covered = |epoch| is_subscribed && subscriber.covers(Epoch(epoch), channel);
        self.is_answered = list_unanswered().flatten().all(is_covered);
        if self.is_answered || list_unanswered().all(|gap| self.timed_out_epochs.gaps(&gap).flatten().all(is_covered)) {
            self.start_time = None;
            return;
        }
        // The clock may have been set back.
        let start_time = self.start_time.filter(|&time| is_admitted && time <= context.now).unwrap_or(context.now);
        (self.start_time, self.progress_time) = (Some(start_time), self.progress_time.clamp(start_time, context.now));
        if is_admitted
            && (context.is_timed_out(self.progress_time + PROGRESS_TIMEOUT) || context.is_due(start_time + MAX_WAIT))
        {
            self.timed_out_epochs.extend(gaps);
            self.start_time = None;
        }
    }
}
