//! The gaps that were read from the reachable stores, which are too few to complete them.
//!
//! In a partition every phone has such gaps, and their retries would overload the stores. They wait for a view in which a
//! relay has returned.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Epoch, RelayId, Timestamp};

use super::gap::Gap;
use crate::NetworkView;
use crate::core::context::Context;
use crate::core::requests::Requests;
use crate::store::ChannelId;

/// How often an active phone with blocked gaps fetches the view.
const VIEW_INTERVAL: Duration = Duration::from_secs(4);
/// The gaps are read again after this long anyway, because the view can be wrong.
const BLOCK_DURATION: Range<Duration> = Duration::from_secs(120)..Duration::from_secs(240);

#[derive(Default)]
pub struct BlockedGaps {
    gaps: BTreeSet<(Epoch, ChannelId)>,
    /// Whether one of `gaps` has too few answers for a catch-up request.
    pub lacks_answers: bool,
    /// Whether one has too few for a confirmed result.
    pub lacks_confirmation: bool,
    end_time: Timestamp,
    /// Those of the last view.
    unreachable_relays: Vec<RelayId>,
    /// Whether one of them has returned since [`Self::take_release`].
    has_relay_returned: bool,
}

impl BlockedGaps {
    pub fn contains(&self, epoch: Epoch, channel_id: ChannelId) -> bool {
        self.gaps.contains(&(epoch, channel_id))
    }

    pub fn is_empty(&self) -> bool {
        self.gaps.is_empty()
    }

    pub fn clear(&mut self) {
        self.gaps.clear();
        (self.lacks_answers, self.lacks_confirmation) = (false, false);
    }

    pub fn add_gaps<'a>(&mut self, context: &mut Context, gaps: impl Iterator<Item = &'a Gap>) {
        let was_empty = self.is_empty();
        for gap in gaps {
            self.gaps.insert((gap.epoch, gap.channel_id));
            self.lacks_answers |= gap.lacks_answers();
            self.lacks_confirmation |= gap.lacks_confirmation();
        }
        if was_empty && !self.is_empty() {
            self.end_time = context.now + context.draw_duration(BLOCK_DURATION);
        }
    }

    pub fn watch_view(&mut self, context: &mut Context, requests: &mut Requests, view: &NetworkView) {
        if self.unreachable_relays != view.unreachable_relays {
            self.has_relay_returned |= self.unreachable_relays.iter().any(|&relay_id| view.is_reachable(relay_id));
            self.unreachable_relays.clone_from(&view.unreachable_relays);
        }
        requests.connections.awaits_returning_relay = !self.is_empty();
        if !self.is_empty() && !context.is_idle() {
            requests.connections.poll_view(context, VIEW_INTERVAL);
        }
    }

    /// Unblocks all gaps if it is time to, and returns whether there were any. Call it between rounds.
    pub fn take_release(&mut self, now: Timestamp) -> bool {
        let is_due = std::mem::take(&mut self.has_relay_returned) || now >= self.end_time;
        let is_released = is_due && !self.is_empty();
        if is_released {
            self.clear();
        }
        is_released
    }
}
