//! Group commit: while one write of a log is being synced, the next one collects.

use std::time::Duration;

use crate::context::Context;
use crate::pacer::Pacer;

/// Decides when a log's next write starts. Its owner has the data.
pub(crate) struct GroupCommit {
    pacer: Pacer,
    retry_delay: Duration,
    is_running: bool,
    /// Set after a failed write, until one succeeds.
    retry_time: Option<Duration>,
}

impl GroupCommit {
    /// Writes start at most once in each `slot`, and one starts `retry_delay` after a failure.
    pub fn new(slot: Duration, retry_delay: Duration) -> Self {
        Self { pacer: Pacer::new(slot), retry_delay, is_running: false, retry_time: None }
    }

    /// Whether the last write has failed.
    pub fn has_failed(&self) -> bool {
        self.retry_time.is_some()
    }

    /// Returns whether a write starts now, because the owner `has_work` or a retry is due. Call it in each flush.
    pub fn try_start(&mut self, context: &mut Context, has_work: bool) -> bool {
        let is_starting = !self.is_running
            && (has_work || self.retry_time.is_some_and(|time| context.is_due(time)))
            && self.pacer.take_slot(context);
        self.is_running |= is_starting;
        is_starting
    }

    pub fn finish_write(&mut self, context: &Context, is_durable: bool) {
        self.is_running = false;
        self.retry_time = (!is_durable).then(|| context.uptime + self.retry_delay);
    }
}
