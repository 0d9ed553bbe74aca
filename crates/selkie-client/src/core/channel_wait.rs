//! Lets a phone write to a channel only if it has read its channels up to a recent time, and so knows of their rotations.
//!
//! That time moves only with evidence, so a sleep, an outage and a restart need no detection. The evidence is an epoch's
//! completion, the answer to a probe behind a subscription's deliveries, or a round of the catch-up. A frame's arrival is none,
//! because it can have waited in a buffer. A new secret is read first too, because its code can be outdated.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp};

use super::catch_up::{CatchUp, get_readable_epochs};
use super::context::Context;
use super::receive_state::ReceiveState;
use super::requests::Requests;
use super::subscriber::Subscriber;
use crate::Result;
use crate::store::{Channel, ChannelId, ChannelKind};

/// It bounds the delay that a long absence, a slow link or a lying store can cause.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// The epochs of a proxy that has not answered its probe by then are read from the stores.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How old [`ChannelWait::read_time`] may be when a share leaves.
const MAX_READ_AGE: Duration = Duration::from_secs(90);
/// From this age on, an active phone probes the proxies that constant deliveries have spared their probes.
const PROBE_READ_AGE: Duration = Duration::from_secs(75);
/// How often the evidence is examined while no message waits for it. That costs a hash for each channel.
const UPDATE_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct ChannelWait {
    state: State,
    /// The network time before which the messages of all joined channels have been read and saved, or waited for in vain.
    read_time: Option<Timestamp>,
    /// The network time of the last [`Self::update_read_time`].
    update_time: Timestamp,
    /// The verified epoch of the last [`Self::update_holds`].
    hold_epoch: Option<Epoch>,
    /// The joined channels that [`Self::start`] has examined, each with its number of rotations.
    rotation_counts: BTreeMap<ChannelId, usize>,
}

/// The times are network times.
#[derive(Clone, Copy, Default)]
enum State {
    /// The channels have yet to be examined.
    #[default]
    Unknown,
    /// The subscriptions of the epochs before that of `start_time` may have delivered everything, as they do for an idle phone.
    Probing {
        start_time: Timestamp,
    },
    Reading {
        start_time: Timestamp,
        is_retry: bool,
    },
    Ended,
}

impl ChannelWait {
    /// Whether no share of a channel's message may leave.
    pub fn is_active(&self, context: &Context) -> bool {
        !matches!(self.state, State::Ended) || self.is_older_than(context, MAX_READ_AGE)
    }

    fn is_older_than(&self, context: &Context, age: Duration) -> bool {
        self.read_time.is_some_and(|time| context.get_network_time() > time + age)
    }

    /// Makes the next [`Self::start`] examine the new and the rotated channels, and the next [`Self::update_holds`] run.
    pub fn handle_channel_change(&mut self) {
        self.hold_epoch = None;
        // A running wait starts again.
        if matches!(self.state, State::Reading { .. }) {
            self.rotation_counts.clear();
        }
        self.state = State::Unknown;
    }

    /// Starts the wait if a joined channel has an unread frozen epoch, and the phone has not examined its latest secret.
    pub fn start(
        &mut self,
        context: &Context,
        receive_state: &mut ReceiveState,
        catch_up: &mut CatchUp,
        is_admitted: bool,
        has_message: bool,
    ) {
        if !is_admitted || receive_state.is_stale || !matches!(self.state, State::Unknown) {
            return;
        }
        let time = context.get_network_time();
        let epochs = get_readable_epochs(&context.environment.network, time);
        let count_rotations = |channel: &Channel| channel.rotations.list_invites().len();
        let has_gap = list_joined_channels(receive_state).any(|channel| {
            self.rotation_counts.get(&channel.id) != Some(&count_rotations(channel))
                && !channel.list_unread_gaps(epochs.clone()).is_empty()
        });
        self.rotation_counts =
            list_joined_channels(receive_state).map(|channel| (channel.id, count_rotations(channel))).collect();
        self.state = State::Ended;
        if has_gap {
            catch_up.request_round(receive_state, has_message);
            self.state = State::Reading { start_time: time, is_retry: false };
        }
        self.read_time.get_or_insert(time);
    }

    /// Call it once the received messages are saved. `has_message` is whether one is queued for a channel.
    pub fn advance(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &mut ReceiveState,
        subscriber: &mut Subscriber,
        catch_up: &mut CatchUp,
        has_message: bool,
    ) {
        let (time, was_active) = (context.get_network_time(), self.is_active(context));
        if was_active || time < self.update_time || time >= self.update_time + UPDATE_INTERVAL {
            self.update_read_time(context, requests, receive_state, subscriber);
        }
        let (is_admitted, read_time) = (requests.connections.is_admitted(), self.read_time.unwrap_or(time));
        if matches!(self.state, State::Ended) && is_admitted && (has_message || !context.is_idle()) {
            if self.is_older_than(context, MAX_READ_AGE) {
                self.state = State::Probing { start_time: time };
            } else if self.is_older_than(context, PROBE_READ_AGE) {
                subscriber.probe_ended_epochs(context, requests, read_time.epoch()..time.epoch());
            }
        }
        match self.state {
            State::Probing { start_time } if read_time.epoch() >= start_time.epoch() => self.state = State::Ended,
            State::Probing { start_time } => {
                let epochs = read_time.epoch()..start_time.epoch();
                // The clock may have been set back.
                if !subscriber.probe_ended_epochs(context, requests, epochs.clone())
                    || time < start_time
                    || context.is_network_time_due(start_time + PROBE_TIMEOUT)
                {
                    subscriber.cancel_unflushed_epochs(context, requests, epochs);
                    self.state = State::Reading { start_time: time, is_retry: false };
                    catch_up.request_round(receive_state, has_message);
                    context.wake_at(context.now);
                }
            }
            // The timeout runs only while the phone is admitted.
            State::Reading { start_time, is_retry } if !is_admitted || time < start_time => {
                self.state = State::Reading { start_time: time, is_retry: is_retry && is_admitted }
            }
            // Connections that had died unnoticed can have used up the round's waves.
            State::Reading { start_time, is_retry: false }
                if catch_up.has_finished_round && catch_up.has_unanswered_gaps =>
            {
                self.state = State::Reading { start_time, is_retry: true };
                catch_up.request_round(receive_state, has_message);
                context.wake_at(context.now);
            }
            State::Reading { start_time, .. } => {
                let is_read = catch_up.has_finished_round && !receive_state.device_wait.is_active();
                if is_read || context.is_network_time_due(start_time + MAX_WAIT) {
                    // A process can sleep during the wait, and a dead connection can outlast it.
                    let is_answered = is_read && !catch_up.has_unanswered_gaps;
                    let end_time =
                        if is_answered { start_time } else { start_time.min(get_flush_time(context, requests)) };
                    (self.state, self.read_time) = (State::Ended, Some(read_time.max(end_time)));
                    context.wake_at(context.now);
                }
            }
            State::Unknown | State::Ended => {}
        }
        if was_active && !self.is_active(context) {
            context.wake_at(context.now);
        }
    }

    /// Moves `read_time` through the epochs that are complete or that subscriptions have delivered.
    fn update_read_time(
        &mut self,
        context: &Context,
        requests: &Requests,
        receive_state: &ReceiveState,
        subscriber: &Subscriber,
    ) {
        let time = context.get_network_time();
        let Some(read_time) = self.read_time.as_mut() else { return };
        let oldest_epoch = get_readable_epochs(&context.environment.network, time).start;
        (*read_time, self.update_time) = ((*read_time).max(oldest_epoch.start_time()).min(time), time);
        for epoch in read_time.epoch().through(time.epoch()) {
            let unread = list_joined_channels(receive_state).filter(|channel| channel.needs_epoch(epoch));
            let delivery_times = unread.map(|channel| subscriber.get_delivery_time(context, requests, epoch, channel));
            *read_time = delivery_times.fold(epoch.end_time().min(time), Timestamp::min).max(*read_time);
            if *read_time < epoch.end_time() {
                break;
            }
        }
    }

    /// Calls [`Store::update_channel_holds`](crate::Store::update_channel_holds) once in each verified epoch.
    pub fn update_holds(&mut self, context: &mut Context, verified_time: Timestamp) -> Result<bool> {
        if self.hold_epoch.replace(verified_time.epoch()) == Some(verified_time.epoch()) {
            return Ok(false);
        }
        let has_changed = context.store.update_channel_holds(&context.environment.network, verified_time)?;
        context.revision += u64::from(has_changed);
        Ok(has_changed)
    }
}

fn list_joined_channels(receive_state: &ReceiveState) -> impl Iterator<Item = &Channel> {
    receive_state.channels.values().filter(|channel| matches!(channel.kind, ChannelKind::Channel))
}

/// Returns the network time at which the latest probe has left that an admitted proxy has answered.
fn get_flush_time(context: &Context, requests: &Requests) -> Timestamp {
    let proxies = requests.connections.list_proxies().filter(|proxy| proxy.is_admitted());
    proxies.map(|proxy| context.clock_offset.to_network_time(proxy.flush_time)).max().unwrap_or_default()
}
