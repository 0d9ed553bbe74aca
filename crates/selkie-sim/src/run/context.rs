//! What the tasks of a run share.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Error, Result};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::RunClock;
use crate::fleet::Fleet;
use crate::history::{Event, Recorder, TimeMs};
use crate::phones::{Attachments, Sleepers, Subscribers};
use crate::plan::{Plan, PlannedMessage};
use crate::probes::Observations;
use crate::testbed::Testbed;

/// A run in progress on this machine.
pub struct Run {
    pub testbed: Arc<Testbed>,
    pub clock: RunClock,
    pub recorder: Recorder,
    pub fleet: Fleet,
    pub subscribers: Subscribers,
    pub sleepers: Sleepers,
    pub attachments: Attachments,
    pub schedule: Vec<PlannedMessage>,
    pub observations: Observations,
    pub(super) errors: mpsc::Sender<Error>,
    pub(super) cancellation: CancellationToken,
    /// The drain lasts until this time at least.
    pub(super) min_end_ms: AtomicI64,
}

impl Run {
    /// Returns the plan.
    pub fn get_plan(&self) -> &Plan {
        &self.testbed.plan
    }

    /// Runs `task` until it ends or the run does. An error is the simulator's own, and aborts the run.
    pub fn spawn_task(&self, task: impl Future<Output = Result<()>> + Send + 'static) {
        let (errors, cancellation) = (self.errors.clone(), self.cancellation.child_token());
        tokio::spawn(async move {
            if let Some(Err(error)) = cancellation.run_until_cancelled(task).await {
                // Only the first error is reported.
                let _ = errors.try_send(error);
            }
        });
    }

    /// Starts another Tokio runtime, with its own threads and task queues, which ends with the run.
    pub fn start_runtime(&self) -> Result<Handle> {
        let (runtime, cancellation) = (Runtime::new()?, self.cancellation.clone());
        let handle = runtime.handle().clone();
        std::thread::spawn(move || runtime.block_on(cancellation.cancelled()));
        Ok(handle)
    }

    /// Records the event that `build` makes from the current time.
    pub fn record_now(&self, build: impl FnOnce(TimeMs) -> Event) {
        self.recorder.record_event(build(self.clock.get_time_ms()));
    }

    /// Keeps a run on one machine going until `time_ms`, although its history may look complete before.
    pub fn postpone_end(&self, time_ms: TimeMs) {
        self.min_end_ms.fetch_max(time_ms, Ordering::Relaxed);
    }
}
