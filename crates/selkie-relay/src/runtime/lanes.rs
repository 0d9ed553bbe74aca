//! The worker threads that run the core's tasks.

use std::collections::BTreeMap;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;

use super::cpu_meter::meter_work;
use super::repair_pacer::{CpuBudget, sample_cpu_time, wait_for_turn};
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
        cores: f64,
    ) -> io::Result<(Self, Vec<JoinHandle<()>>)> {
        let (services, mut queues, mut threads) = (Arc::new(services), BTreeMap::new(), Vec::new());
        let cpu_budget = Arc::new(Mutex::new(CpuBudget::new(cores, sample_cpu_time())));
        for lane in Lane::ALL {
            let (queue, tasks) = flume::unbounded();
            queues.insert(lane, queue);
            let thread_count = match lane {
                Lane::MessageProofs => verifier_threads,
                Lane::Repair => (cores.ceil() as usize).clamp(1, MAX_REPAIR_THREADS),
                _ => 1,
            };
            for _ in 0..thread_count {
                let (shared, services, tasks) = (shared.clone(), services.clone(), tasks.clone());
                let builder = thread::Builder::new().name(format!("{lane:?}"));
                let cpu_budget = cpu_budget.clone();
                threads.push(builder.spawn(move || run_tasks(lane, &tasks, &shared, &services, &cpu_budget))?);
            }
        }
        Ok((Self(queues), threads))
    }

    pub(super) fn submit_task(&self, lane: Lane, task: Task) {
        // Workers outlive their queue, even after a panic.
        _ = self.0[&lane].send(task);
    }
}

fn run_tasks(
    lane: Lane,
    tasks: &flume::Receiver<Task>,
    shared: &Shared,
    services: &Services,
    cpu_budget: &Mutex<CpuBudget>,
) {
    // Only Linux has a nice value for each thread.
    #[cfg(target_os = "linux")]
    if lane == Lane::Repair
        && let Err(error) = rustix::process::nice(19)
    {
        tracing::warn!(%error, "cannot lower the priority of repairs");
    }
    let has_spare_capacity = || match lane {
        Lane::Repair => cpu_budget.lock().has_spare_time(sample_cpu_time()),
        Lane::RepairReads => shared.send_limiter.has_spare_bytes(),
        _ => true,
    };
    for task in tasks {
        wait_for_turn(|| has_spare_capacity() || tasks.is_disconnected());
        let run_task = || catch_unwind(AssertUnwindSafe(|| task(services)));
        let result = match lane {
            Lane::AdmissionProofs => {
                meter_work(run_task, |cost| shared.public_tier.cpu_gate.charge(cost / shared.useful_core_count))
            }
            _ => run_task(),
        };
        shared.input_queues.send_local(result.map_or(Input::TaskPanicked(lane), Input::Completed));
        if lane != Lane::Messages {
            shared.input_queues.driver.start_round();
        }
    }
}
