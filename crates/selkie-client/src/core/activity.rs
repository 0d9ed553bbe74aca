//! How much of the radio the phone uses while nobody looks at it.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::Timestamp;

use super::ClientCore;
use crate::Result;

/// How long [`ActivityMode::Push`] stays disconnected. A fixed interval would link a phone's returns.
const POLL_INTERVALS: Range<Duration> = Duration::from_secs(45 * 60)..Duration::from_secs(60 * 60);
/// How long it stays connected once its work is done, for the fanouts' replays and for callers that wait for that state.
const LINGER_TIME: Duration = Duration::from_secs(3);
/// Otherwise all phones whose items wait for the quota would connect at an epoch's first instant.
const MAX_ITEM_JITTER_MS: u64 = 5000;

/// What the application is doing, which decides between fast failover and a quiet radio.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ActivityMode {
    /// For five minutes after each message, the phone probes its proxies and holds spare ones.
    #[default]
    Foreground,
    /// Messages still arrive at once, but the phone probes only when it renews its subscriptions, every five minutes. If both
    /// of its proxies fall silent, messages wait until then.
    Background,
    /// For a phone that pushes wake. It connects only to send, when asked to, and once an hour for the messages that had no push.
    Push,
}

/// Where [`ActivityMode::Push`] is in its cycle.
#[derive(Clone, Copy, Default)]
pub(super) enum PollState {
    #[default]
    Working,
    Lingering {
        end_time: Timestamp,
    },
    Disconnected {
        poll_time: Timestamp,
    },
}

impl ClientCore {
    /// See [`crate::Client::set_activity_mode`].
    pub fn set_activity_mode(&mut self, now: Timestamp, mode: ActivityMode) {
        self.set_time(now);
        if std::mem::replace(&mut self.context.mode, mode) != mode {
            (self.poll_state, self.context.last_activity_time) = (PollState::Working, now);
        }
    }

    /// Whether the phone is [`PollState::Working`], and has nothing left to do.
    pub(super) fn is_poll_finished(&self) -> bool {
        matches!(self.poll_state, PollState::Working)
            && self.connectivity.is_caught_up
            && self.online.as_ref().is_some_and(|online| online.preparation.is_complete(&self.context))
            && !self.has_requested_work()
    }

    /// A failing store counts as work, so that the pass reports it.
    fn has_requested_work(&self) -> bool {
        self.context.is_catch_up_requested
            || !matches!(self.context.store.count_sendable(), Ok(0))
            || !matches!(self.context.store.has_transfer(), Ok(false))
            || self
                .find_item_send_time(Duration::ZERO)
                .map_or(true, |time| time.is_some_and(|time| time <= self.context.now))
    }

    /// Returns the phone's time at which a waiting item of the library or the application may take an id. `jitter` delays the library's.
    pub(super) fn find_item_send_time(&self, jitter: Duration) -> Result<Option<Timestamp>> {
        let (store, time) = (&self.context.store, self.context.get_network_time());
        let library_time = store.plan_library_message(time)?.map(|plan| plan.send_time + jitter);
        let application_time = store.plan_application_message(time)?.map(|(_, send_time)| send_time);
        let send_time = library_time.into_iter().chain(application_time).min();
        Ok(send_time.map(|send_time| self.context.clock_offset.to_local_time(send_time)))
    }

    /// Connects if a change of the store, such as a muted chat, needs a push record. Those are signed with the network's time.
    pub(super) fn check_push_records(&mut self) -> Result<()> {
        if matches!(self.poll_state, PollState::Disconnected { .. })
            && self.context.store.count_unshared_chats(self.context.get_network_time())? > 0
        {
            self.poll_state = PollState::Working;
        }
        Ok(())
    }

    /// Returns whether the phone is to stay disconnected in this pass, and disconnects it if it has just become so.
    pub(super) fn advance_poll(&mut self) -> bool {
        if self.context.mode != ActivityMode::Push {
            return false;
        }
        let (has_work, is_finished) = (self.has_requested_work(), self.is_poll_finished());
        let context = &mut self.context;
        self.poll_state = match self.poll_state {
            _ if has_work => PollState::Working,
            PollState::Working if is_finished => PollState::Lingering { end_time: context.now + LINGER_TIME },
            PollState::Lingering { end_time } if context.now >= end_time && context.is_idle() => {
                PollState::Disconnected { poll_time: context.now + context.draw_duration(POLL_INTERVALS) }
            }
            // The second condition covers a clock that was set back.
            PollState::Disconnected { poll_time }
                if context.now >= poll_time || context.now + POLL_INTERVALS.end < poll_time =>
            {
                PollState::Working
            }
            state => state,
        };
        match self.poll_state {
            PollState::Working => {}
            PollState::Lingering { end_time } => context.wake_at(end_time.max(context.get_idle_time())),
            PollState::Disconnected { poll_time } => {
                let jitter = Duration::from_millis(poll_time.0 % MAX_ITEM_JITTER_MS);
                let item_send_time = self.find_item_send_time(jitter).unwrap_or_default();
                self.context.wake_at(item_send_time.map_or(poll_time, |time| time.min(poll_time)));
                self.go_offline();
                return true;
            }
        }
        false
    }
}
