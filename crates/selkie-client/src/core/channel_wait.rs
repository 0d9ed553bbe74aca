//! Makes a phone that returns from an absence read its channels before it writes to them, so that it learns of their rotations.
//! The same holds for a new secret, whose code can be outdated.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp};

use super::ConnectionId;
use super::catch_up::get_readable_epochs;
use super::connections::Connections;
use super::context::Context;
use super::receive_state::ReceiveState;
use crate::Result;
use crate::store::{Channel, ChannelId, ChannelKind};

/// It bounds the delay that a long absence, a slow link or a lying store can cause.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// After a shorter outage, the subscriptions deliver all that the phone has missed.
const MIN_ABSENCE: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct ChannelWait {
    state: State,
    /// The verified epoch of the last [`Self::update_holds`].
    hold_epoch: Option<Epoch>,
    /// The joined channels that [`Self::start`] has examined, each with its number of rotations.
    rotation_counts: BTreeMap<ChannelId, usize>,
    /// The time of the last pass in which the phone was admitted, and whether a later one has found it disconnected.
    last_admission: Option<(Timestamp, bool)>,
    /// When the last frame has arrived from any proxy.
    last_frame_time: Option<Timestamp>,
    /// Whether the subscriptions had lapsed at the last [`Self::record_lapse`].
    has_lapsed: bool,
    /// Whether [`Self::start`] has yet to handle an absence.
    was_absent: bool,
}

#[derive(Clone, Copy, Default)]
enum State {
    /// The channels have yet to be examined.
    #[default]
    Unknown,
    Reading {
        start_time: Timestamp,
    },
    Ended,
}

impl ChannelWait {
    /// Whether no share of a channel's message may leave.
    pub fn is_active(&self) -> bool {
        matches!(self.state, State::Reading { .. })
    }

    /// Makes the next [`Self::start`] examine the new and the rotated channels, and the next [`Self::update_holds`] run.
    pub fn handle_channel_change(&mut self) {
        self.hold_epoch = None;
        // A running wait starts again.
        if self.is_active() {
            self.rotation_counts.clear();
        }
        self.state = State::Unknown;
    }

    /// Call it before `connections` handles a frame of `connection_id`. A dead connection counts as admitted until its probe times
    /// out, so a silence that only a new connection ends is an absence too.
    /// Returns whether this frame ends one.
    pub fn record_frame(&mut self, context: &Context, connections: &Connections, connection_id: ConnectionId) -> bool {
        let is_late = self.last_frame_time.replace(context.now).is_some_and(|time| context.now > time + MIN_ABSENCE);
        let list_admitted = || connections.list_proxies().filter(|proxy| proxy.is_admitted());
        // An idle phone also dials while its connections are intact and silent.
        let was_absent = is_late
            && list_admitted().all(|proxy| proxy.connection_id != connection_id)
            && (!context.is_idle()
                || !connections.is_admitted()
                || list_admitted().any(|proxy| proxy.get_silence_start().is_some()));
        self.was_absent |= was_absent;
        was_absent
    }

    /// Takes [`Subscriber::has_lapsed`](super::subscriber::Subscriber::has_lapsed), which shows that the process was suspended.
    pub fn record_lapse(&mut self, has_lapsed: bool) {
        self.was_absent |= !std::mem::replace(&mut self.has_lapsed, has_lapsed) && has_lapsed;
    }

    /// Starts the wait if a joined channel has an unread frozen epoch, and the phone was absent or has not examined its latest
    /// secret. Returns whether it did, which then needs a new round of the catch-up.
    pub fn start(&mut self, context: &Context, receive_state: &ReceiveState, is_admitted: bool) -> bool {
        if !is_admitted {
            self.last_admission = self.last_admission.map(|(time, _)| (time, true));
            return false;
        }
        if let Some((time, true)) = self.last_admission.replace((context.now, false)) {
            self.was_absent |= context.now > time + MIN_ABSENCE;
        }
        if std::mem::take(&mut self.was_absent) {
            (self.state, self.rotation_counts) = (State::Unknown, BTreeMap::new());
        }
        if receive_state.is_stale || !matches!(self.state, State::Unknown) {
            return false;
        }
        let epochs = get_readable_epochs(&context.environment.network, context.get_network_time());
        let channels = receive_state.channels.values().filter(|channel| matches!(channel.kind, ChannelKind::Channel));
        let count_rotations = |channel: &Channel| channel.rotations.list_invites().len();
        let has_gap = channels.clone().any(|channel| {
            self.rotation_counts.get(&channel.id) != Some(&count_rotations(channel))
                && !channel.list_unread_gaps(epochs.clone()).is_empty()
        });
        self.rotation_counts = channels.map(|channel| (channel.id, count_rotations(channel))).collect();
        self.state = if has_gap { State::Reading { start_time: context.now } } else { State::Ended };
        has_gap
    }

    /// Ends the wait once all `is_read` and saved, or it has timed out. The timeout runs only while the phone `is_admitted`.
    pub fn advance(&mut self, context: &mut Context, is_admitted: bool, is_read: bool) {
        if self.is_active() && !is_admitted {
            self.state = State::Reading { start_time: context.now };
            return;
        }
        // The clock may have been set back.
        if let State::Reading { start_time } = self.state
            && (is_read || context.now < start_time || context.is_due(start_time + MAX_WAIT))
        {
            self.state = State::Ended;
            context.wake_at(context.now);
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
