//! Makes a phone that returns from an absence read its channels before it writes to them, so that it learns of their rotations.

use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp};

use super::catch_up::get_readable_epochs;
use super::context::Context;
use super::receive_state::ReceiveState;
use crate::Result;
use crate::store::ChannelKind;

/// It bounds the delay that a long absence, a slow link or a lying store can cause.
const MAX_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct ChannelWait {
    state: State,
    /// The verified epoch of the last [`Self::update_holds`].
    hold_epoch: Option<Epoch>,
}

#[derive(Clone, Copy, Default)]
enum State {
    /// The channels are not loaded yet.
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

    /// Starts the wait if a joined channel has an unread frozen epoch. Call it once the channels are loaded.
    pub fn start(&mut self, context: &Context, receive_state: &ReceiveState) {
        if matches!(self.state, State::Unknown) {
            let epochs = get_readable_epochs(&context.environment.network, context.get_network_time());
            let mut channels = receive_state.channels.values();
            let has_gap = channels.any(|channel| {
                matches!(channel.kind, ChannelKind::Channel) && !channel.list_unread_gaps(epochs.clone()).is_empty()
            });
            self.state = if has_gap { State::Reading { start_time: context.now } } else { State::Ended };
        }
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
        let retention = context.environment.network.parameters().retention();
        let has_changed = context.store.update_channel_holds(verified_time, retention)?;
        context.revision += u64::from(has_changed);
        Ok(has_changed)
    }
}
