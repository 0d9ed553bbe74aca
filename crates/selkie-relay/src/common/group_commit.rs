//! Group commit: while one write of a log is being synced, the next one collects.

use std::time::Duration;

use super::context::Context;
use super::pacer::Pacer;

/// A write that has run for this long counts as failing until it ends.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Decides when a log's next write starts. Its owner has the data.
pub(crate) struct GroupCommit {
    pacer: Pacer,
    retry_delay: Duration,
    /// The uptime at which the running write has started.
    start_time: Option<Duration>,
    is_stalled: bool,
    /// Set after a failed write, until one succeeds.
    retry_time: Option<Duration>,
}

impl GroupCommit {
    /// Writes start at most once in each `slot`, and one starts `retry_delay` after a failure.
    pub fn new(slot: Duration, retry_delay: Duration) -> Self {
        Self { pacer: Pacer::new(slot), retry_delay, start_time: None, is_stalled: false, retry_time: None }
    }

    /// See [`Pacer::expedite_batch`].
    pub fn expedite_write(&mut self) {
        self.pacer.expedite_batch();
    }

    /// Whether the last write has failed.
    pub fn has_failed(&self) -> bool {
        self.retry_time.is_some()
    }

    /// Whether the last write has failed, or the running one hangs.
    pub fn is_failing(&self) -> bool {
        self.has_failed() || self.is_stalled
    }

    /// Returns whether a write starts now, because the owner `has_work` or a retry is due. Call it in each flush.
    pub fn try_start(&mut self, context: &mut Context, has_work: bool) -> bool {
        // Every relay flushes each second, so this needs no timer.
        let is_stalled = self.start_time.is_some_and(|time| context.uptime >= time + STALL_TIMEOUT);
        if is_stalled && !std::mem::replace(&mut self.is_stalled, true) {
            tracing::warn!(timeout = ?STALL_TIMEOUT, "a write to the disk has not finished");
        }
        let is_starting = self.start_time.is_none()
            && (has_work || self.retry_time.is_some_and(|time| context.is_due(time)))
            && self.pacer.take_slot(context);
        self.start_time = self.start_time.or(is_starting.then_some(context.uptime));
        is_starting
    }

    pub fn finish_write(&mut self, context: &Context, is_durable: bool) {
        (self.start_time, self.is_stalled) = (None, false);
        self.retry_time = (!is_durable).then(|| context.uptime + self.retry_delay);
    }
}
