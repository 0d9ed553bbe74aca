//! The progress of withdrawals, tracked for each checkpoint that removed some and not for each member.

use std::collections::VecDeque;
use std::time::Duration;

use selkie_protocol::{Checkpoint, EPOCH_ROOT_AGE, Epoch, Timestamp};
use serde::{Deserialize, Serialize};

/// How far the withdrawals of one checkpoint have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// Some group may still certify a message under a root that contains them.
    Leaving,
    /// They can no longer send, but can be slashed.
    Unbonding { refund_time: Timestamp },
    /// Their stakes can be released.
    Refundable,
}

#[derive(Clone, Serialize, Deserialize)]
struct Leaving {
    height: u64,
    /// The freeze of the last epoch whose root window has a root from before `height`.
    window_end_ms: u64,
    /// The freeze of the last epoch that a relay can serve without knowing `height`.
    lease_end_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Unbonding {
    /// Covers the lower heights too.
    height: u64,
    refund_time_ms: u64,
}

/// The checkpoints whose withdrawals are not yet refundable, in order of height.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Withdrawals {
    leaving: VecDeque<Leaving>,
    unbonding: VecDeque<Unbonding>,
    refundable_height: u64,
}

impl Withdrawals {
    /// Tracks the withdrawals of `checkpoint`. `previous_lease_end` is the `lease_end_epoch` of the one before it.
    pub fn track_checkpoint(&mut self, checkpoint: &Checkpoint, previous_lease_end: Epoch) {
        self.leaving.push_back(Leaving {
            height: checkpoint.height,
            window_end_ms: (checkpoint.time + EPOCH_ROOT_AGE).epoch().freeze_time().0,
            lease_end_ms: previous_lease_end.previous().freeze_time().0,
        });
    }

    /// Returns the progress of the members that the checkpoint at `height` removes.
    pub fn get_progress(&self, height: u64) -> Progress {
        if height <= self.refundable_height {
            return Progress::Refundable;
        }
        let unbonding = self.unbonding.get(self.unbonding.partition_point(|batch| batch.height < height));
        unbonding
            .map_or(Progress::Leaving, |batch| Progress::Unbonding { refund_time: Timestamp(batch.refund_time_ms) })
    }

    /// Returns whether [`Self::advance_time`] would change anything.
    pub fn is_advance_due(&self, now: Timestamp, confirmed_height: u64) -> bool {
        self.leaving.front().is_some_and(|batch| batch.is_over(now, confirmed_height))
            || self.unbonding.front().is_some_and(|batch| batch.refund_time_ms <= now.0)
    }

    /// Makes no further stake refundable before `time`.
    pub fn postpone_refunds(&mut self, time: Timestamp) {
        self.unbonding.iter_mut().for_each(|batch| batch.refund_time_ms = batch.refund_time_ms.max(time.0));
    }

    /// Moves withdrawals on. All but one relay of every leased group hold the chain up to `confirmed_height`.
    pub fn advance_time(&mut self, now: Timestamp, confirmed_height: u64, unbonding_period: Duration) {
        let removed = std::iter::from_fn(|| self.leaving.pop_front_if(|batch| batch.is_over(now, confirmed_height)));
        if let Some(Leaving { height, .. }) = removed.last() {
            self.unbonding.push_back(Unbonding { height, refund_time_ms: (now + unbonding_period).0 });
        }
        while let Some(batch) = self.unbonding.pop_front_if(|batch| batch.refund_time_ms <= now.0) {
            self.refundable_height = batch.height;
        }
    }
}

impl Leaving {
    fn is_over(&self, now: Timestamp, confirmed_height: u64) -> bool {
        now.0 >= self.window_end_ms && (confirmed_height >= self.height || now.0 >= self.lease_end_ms)
    }
}
