//! The worker threads that run the core's tasks.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle, Thread};

use super::cpu_meter::meter_work;
use super::{Input, Shared};
use crate::{Lane, Services, Task};

/// So many verify over 1 Gbit/s of texts.
const MAX_REPAIR_THREADS: usize = 8;

/// One queue for each lane. The roles bound them, by the number of tasks that they have in flight.
pub(super) struct Lanes(BTreeMap<Lane, flume::Sender<Task>>);

impl Lanes {
    /// Starts the threads. They finish their queued tasks and end once the result is dropped.
    pub(super) fn start(
        shared: &Arc<Shared>,
        services: Services,
        verifier_threads: usize,
    ) -> io::Result<(Self, Vec<JoinHandle<()>>)> {
        let (services, mut queues, mut threads) = (Arc::new(services), BTreeMap::new(), Vec::new());
        for lane in Lane::ALL {
            let (queue, tasks) = flume::unbounded();
            queues.insert(lane, queue);
            let thread_count = match lane {
                Lane::MessageProofs => verifier_threads,
                Lane::Repair => thread::available_parallelism().map_or(1, NonZeroUsize::get).min(MAX_REPAIR_THREADS),
                _ => 1,
            };
            for _ in 0..thread_count {
                let (shared, services, tasks) = (shared.clone(), services.clone(), tasks.clone());
                let builder = thread::Builder::new().name(format!("{lane:?}"));
                let event_loop = thread::current();
                threads.push(builder.spawn(move || run_tasks(lane, &tasks, &shared, &services, &event_loop))?);
            }
        }
        Ok((Self(queues), threads))
    }

    pub(super) fn submit_task(&self, lane: Lane, task: Task) {
        // Workers outlive their queue, even after a panic.
        _ = self.0[&lane].send(task);
    }
}

fn run_tasks(lane: Lane, tasks: &flume::Receiver<Task>, shared: &Shared, services: &Services, event_loop: &Thread) {
    // Only Linux has a nice value for each thread.
    #[cfg(target_os = "linux")]
    if lane == Lane::Repair
        && let Err(error) = rustix::process::nice(19)
    {
        tracing::warn!(%error, "cannot lower the priority of repairs");
    }
    for task in tasks {
        let run_task = || catch_unwind(AssertUnwindSafe(|| task(services)));
        let result = match lane {
            Lane::AdmissionProofs => {
                meter_work(run_task, |cost| shared.public_tier.cpu_gate.charge(cost / shared.useful_core_count))
            }
            _ => run_task(),
        };
        _ = shared.input_queues.local.send(result.map_or(Input::TaskPanicked(lane), Input::Completed));
        if lane != Lane::Messages {
            event_loop.unpark();
        }
    }
}
