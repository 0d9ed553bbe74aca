//! Runs the store's sharing of push records while the phone is online.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp};

use super::context::Context;
use crate::Result;

/// A phone that stays online looks for aged records this often. It sets no timer for that.
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);
/// A member waits this long before a repeat, so that usually one of those online sends it, and the others see that.
const REPEAT_DELAYS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(40);

#[derive(Default)]
pub struct PushSharing {
    /// The local time of the next look at the store. It is zero after a change of the store.
    check_time: Timestamp,
    /// The first epoch in which a group's records need a repeat.
    repeat_epoch: Option<Epoch>,
    repeat_time: Option<Timestamp>,
    /// Whether the gateway lacks a change of the handles. The core cannot reach it, so its driver does.
    pub has_unsent_handles: bool,
}

impl PushSharing {
    pub fn handle_store_change(&mut self) {
        self.check_time = Timestamp(0);
    }

    /// Returns whether the outbox may have new items. The network time must be known. Unless the phone `is_caught_up`, it may
    /// not have read another member's repeat.
    pub fn advance(&mut self, context: &mut Context, is_caught_up: bool) -> Result<bool> {
        let (time, retention) = (context.get_network_time(), context.environment.network.parameters().retention());
        let is_repeat_due = self.repeat_time.take_if(|&mut time| context.is_due(time)).is_some() && is_caught_up;
        let is_check_due = is_repeat_due || context.now >= self.check_time;
        if is_repeat_due {
            for (channel_id, epoch) in context.store.list_repeat_epochs(retention)? {
                if epoch <= time.epoch() {
                    context.store.repeat_records(channel_id, time)?;
                }
            }
        }
        if is_check_due {
            self.check_time = context.now + CHECK_INTERVAL;
            context.store.share_push_address(time, retention)?;
            self.has_unsent_handles = context.store.has_unsent_handles()?;
            context.revision += u64::from(self.has_unsent_handles);
            self.repeat_epoch = context.store.list_repeat_epochs(retention)?.into_iter().map(|(_, epoch)| epoch).min();
        }
        if is_caught_up
            && self.repeat_time.is_none()
            && self.repeat_epoch.is_some_and(|epoch| context.is_network_time_due(epoch.start_time()))
        {
            let repeat_time = context.now + context.draw_duration(REPEAT_DELAYS);
            context.wake_at(*self.repeat_time.insert(repeat_time));
        }
        Ok(is_check_due)
    }
}
