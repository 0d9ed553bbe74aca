//! The thread that owns the pending wake-ups.
//!
//! Each round takes its commands, writes the changes to the journal, and only then answers and releases pushes. So an
//! acknowledged wake-up survives a kill, and no number is given twice.

mod device;
mod journal;
mod outages;
mod scheduler;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use flume::RecvTimeoutError;
use selkie_protocol::push::{TOKEN_LIFETIME, Wake};
use selkie_protocol::{Epoch, RelayId, Timestamp};
use tokio::sync::{mpsc, oneshot};

use self::device::HandleLimit;
use self::journal::Journal;
use self::outages::OutageDetector;
use self::scheduler::Scheduler;
use crate::Config;
use crate::devices::DeviceIndex;
use crate::gateway::{Threads, read_clock};
use crate::metrics::Metrics;
use crate::workers::receive_answer;

/// The least time between two commits.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(10);
const MAX_IDLE_DURATION: Duration = Duration::from_secs(1);

/// The epochs whose tokens are neither stale nor premature.
pub(crate) fn list_accepted_epochs(now: Timestamp) -> RangeInclusive<Epoch> {
    (now - TOKEN_LIFETIME).epoch()..=now.epoch().next()
}

/// An opened token of a registered handle.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub device_index: DeviceIndex,
    pub min_interval_s: u32,
    pub wake: Wake,
    /// The same for all copies of the token.
    pub fingerprint: u64,
}

/// A push to send. Its device gets no other until [`WakeQueue::report_delivery`].
pub(crate) struct Delivery {
    pub device_index: DeviceIndex,
    pub last_number: u32,
    pub wakes: Vec<Wake>,
}

/// How a [`Delivery`] has ended.
#[derive(Clone, Copy)]
pub(crate) enum Report {
    /// The service has accepted the push, or never will.
    Finished,
    Deferred {
        min_delay: Duration,
    },
}

enum Command {
    Accept(Vec<Arrival>, oneshot::Sender<()>),
    Report(DeviceIndex, Report),
    Retry(DeviceIndex),
    RecordLink,
    RecordLoss(RelayId),
    GetLastNumber(DeviceIndex, oneshot::Sender<u32>),
}

/// The thread ends when this is dropped. The links' windows and the pushes in flight bound its queue.
pub(crate) struct WakeQueue {
    commands: flume::Sender<Command>,
    /// When the journal was created, and with it the numbers began.
    pub start_time: Timestamp,
}

impl WakeQueue {
    /// Loads the journal, and returns the queue and the pushes that it releases. `is_restored` counts as an outage.
    pub fn start(
        threads: &mut Threads,
        config: &Config,
        is_restored: bool,
        metrics: Arc<Metrics>,
    ) -> Result<(Self, mpsc::UnboundedReceiver<Delivery>)> {
        let limit = HandleLimit {
            interval_s: config.handle_interval_s.get(),
            burst: config.handle_burst.get(),
            is_throttled: false,
        };
        let mut scheduler = Scheduler::new(limit);
        let journal = Journal::load(&config.data_directory, &mut scheduler)?;
        let mut record = journal.outage_record;
        if is_restored {
            record.contact_time = Some(Timestamp(0));
        }
        let outages = OutageDetector::new(read_clock(), record, config.min_outage_duration);
        let start_time = journal.read_start_time(read_clock())?;
        let ((sender, commands), (deliveries, receiver)) = (flume::unbounded(), mpsc::unbounded_channel());
        threads.spawn("wakes", move || run_rounds(scheduler, outages, journal, &commands, &deliveries, &metrics))?;
        Ok((Self { commands: sender, start_time }, receiver))
    }

    /// The returned future resolves once `arrivals` are on disk.
    pub fn submit_arrivals(&self, arrivals: Vec<Arrival>) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel();
        _ = self.commands.send(Command::Accept(arrivals, sender));
        receive_answer(receiver)
    }

    pub fn report_delivery(&self, device_index: DeviceIndex, report: Report) {
        _ = self.commands.send(Command::Report(device_index, report));
    }

    /// Notes that a relay has opened a link.
    pub fn report_link(&self) {
        _ = self.commands.send(Command::RecordLink);
    }

    /// Notes that the forwarder `relay_id` has lost tokens.
    pub fn report_loss(&self, relay_id: RelayId) {
        _ = self.commands.send(Command::RecordLoss(relay_id));
    }

    /// Ends the backoff of a device that has a new endpoint.
    pub fn retry_device(&self, device_index: DeviceIndex) {
        _ = self.commands.send(Command::Retry(device_index));
    }

    pub async fn fetch_last_number(&self, device_index: DeviceIndex) -> u32 {
        let (sender, receiver) = oneshot::channel();
        _ = self.commands.send(Command::GetLastNumber(device_index, sender));
        receive_answer(receiver).await
    }
}

fn run_rounds(
    mut scheduler: Scheduler,
    mut outages: OutageDetector,
    mut journal: Journal,
    commands: &flume::Receiver<Command>,
    deliveries: &mpsc::UnboundedSender<Delivery>,
    metrics: &Metrics,
) -> Result<()> {
    loop {
        let due_delay = scheduler.poll_timeout().duration_since(read_clock()).min(MAX_IDLE_DURATION);
        let first_command = match commands.recv_timeout(if journal.is_sweeping() { Duration::ZERO } else { due_delay })
        {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            result => result.ok(),
        };
        let (start_time, now) = (Instant::now(), read_clock());
        let (mut acknowledgements, mut numbers) = (Vec::new(), Vec::new());
        for command in first_command.into_iter().chain(commands.drain()) {
            match command {
                Command::Accept(arrivals, sender) => {
                    outages.record_batch(now);
                    let count = arrivals.iter().filter(|arrival| scheduler.accept_arrival(now, arrival)).count();
                    metrics.wakes.inc_by(count as u64);
                    acknowledgements.push(sender);
                }
                Command::Report(device_index, report) => scheduler.handle_report(now, device_index, report),
                Command::Retry(device_index) => scheduler.retry_device(device_index),
                Command::RecordLink => outages.record_link(now),
                Command::RecordLoss(relay_id) => outages.record_loss(relay_id),
                Command::GetLastNumber(device_index, sender) => {
                    numbers.push((sender, scheduler.get_last_number(device_index)))
                }
            }
        }
        let due_deliveries = scheduler.take_due_deliveries(now);
        journal.save_outage_record(outages.record)?;
        journal.commit_changes(now, &mut scheduler)?;
        for delivery in due_deliveries {
            _ = deliveries.send(Delivery { last_number: outages.add_offset(delivery.last_number), ..delivery });
        }
        acknowledgements.into_iter().for_each(|sender| _ = sender.send(()));
        numbers.into_iter().for_each(|(sender, number)| _ = sender.send(outages.add_offset(number)));
        metrics.waiting_devices.set(scheduler.count_devices() as u64);
        std::thread::sleep(MIN_ROUND_DURATION.saturating_sub(start_time.elapsed()));
    }
}
