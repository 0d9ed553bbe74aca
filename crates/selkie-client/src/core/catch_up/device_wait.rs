//! Makes a device that returns from an absence apply the blocks, removals, rotations and addresses of the member's other
//! devices before it shows or sends a message.
//!
//! The devices' channel is read in the same requests as the other channels, because a read of its own would single out its tags.
//! That includes the epochs that are not frozen, because nothing marks the end of a subscription's replay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rangemap::RangeSet;
use selkie_protocol::{Epoch, Timestamp};

use super::get_readable_epochs;
use crate::core::context::Context;
use crate::core::requests::Requests;
use crate::core::subscriber::Subscriber;
use crate::store::{Channel, ChannelId};

/// The wait ends if no read makes progress for this long. It exceeds the time in which a round replaces a silent store.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
/// It bounds the delay that a slow link or a lying store can cause.
const MAX_WAIT: Duration = Duration::from_secs(15);
/// A subscription that replaces one whose deliveries are known up to this long ago needs no live read.
const MAX_DELIVERY_AGE: Duration = Duration::from_secs(10);

/// The read of the epochs that were not frozen when the device came online, or when its deliveries resumed.
#[derive(Default)]
enum LiveRead {
    /// The channels are not loaded, or the device is not admitted.
    Waiting,
    /// The next round has to start it.
    Due,
    /// These epochs of the devices' channel lack an answer.
    Running(BTreeSet<Epoch>),
    #[default]
    Ended,
}

#[derive(Default)]
pub struct DeviceWait {
    live_read: LiveRead,
    /// The devices' channel, if the member may have another device.
    pub channel_id: Option<ChannelId>,
    /// The epochs of that channel that a store or a fanout has delivered.
    answered_epochs: RangeSet<u64>,
    timed_out_epochs: RangeSet<u64>,
    /// The network time up to which subscriptions have delivered that channel. `None` from an interruption until they do again.
    delivery_time: Option<Timestamp>,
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

    /// Requires a live read if the device is not admitted, or a replay has to make up for more than [`MAX_DELIVERY_AGE`]. A dead
    /// connection can count as admitted until another one is.
    pub fn check_deliveries(
        &mut self,
        context: &Context,
        requests: &Requests,
        channels: &BTreeMap<ChannelId, Channel>,
        subscriber: &Subscriber,
    ) {
        if !requests.connections.is_admitted() {
            return self.require_live_read();
        }
        let Some(channel) = self.channel_id.and_then(|id| channels.get(&id)) else { return };
        let time = context.get_network_time();
        if !subscriber.awaits_replay(context, time.epoch(), channel) {
            let delivery_time = subscriber.get_delivery_time(context, requests, time.epoch(), channel);
            self.delivery_time = self.delivery_time.max(Some(delivery_time)).min(Some(time));
        } else if self.delivery_time.is_some_and(|delivery_time| time > delivery_time + MAX_DELIVERY_AGE) {
            self.require_live_read();
        }
    }

    /// Call it when the device comes online.
    pub fn require_live_read(&mut self) {
        (self.live_read, self.delivery_time) = (LiveRead::Waiting, None);
        self.timed_out_epochs.clear();
    }

    /// Call it while the device is admitted and its channels are loaded.
    pub fn schedule_live_read(&mut self) {
        if matches!(self.live_read, LiveRead::Waiting) {
            self.live_read = if self.channel_id.is_some() { LiveRead::Due } else { LiveRead::Ended };
        }
    }

    pub fn is_live_read_due(&self) -> bool {
        matches!(self.live_read, LiveRead::Due)
    }

    /// Notes that a round reads the subscribed epochs up to `current_epoch`.
    pub fn start_live_read(&mut self, subscriber: &Subscriber, current_epoch: Epoch) {
        let covered =
            subscriber.list_covered().filter(|&(epoch, id)| epoch <= current_epoch && Some(id) == self.channel_id);
        self.live_read = LiveRead::Running(covered.map(|(epoch, _)| epoch).collect());
    }

    pub fn record_progress(&mut self, now: Timestamp) {
        self.progress_time = now;
    }

    pub fn record_answer(&mut self, channel_id: ChannelId, epoch: Epoch) {
        if self.channel_id == Some(channel_id) {
            self.answered_epochs.insert(epoch.0..epoch.next().0);
            if let LiveRead::Running(epochs) = &mut self.live_read {
                epochs.remove(&epoch);
            }
        }
    }

    /// Starts the wait if a frozen epoch or the live read of the devices' channel has no answer, and ends it if none is left or it has timed out.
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
        let awaits_live_read = match &self.live_read {
            LiveRead::Running(epochs) => !epochs.is_empty(),
            live_read => matches!(live_read, LiveRead::Due),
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
        let has_timed_out = || list_unanswered().all(|gap| self.timed_out_epochs.gaps(&gap).flatten().all(is_covered));
        if !awaits_live_read && (self.is_answered || has_timed_out()) {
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
            (self.start_time, self.live_read) = (None, LiveRead::Ended);
        }
    }
}
