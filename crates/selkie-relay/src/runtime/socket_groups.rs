//! Divides the connections among threads. `journal/threads.md` has the measurements.
//!
//! A group's thread does all that its connections need: system calls, TLS, decoding, precomputing and encoding. It exchanges whole
//! rounds of frames with the driver, and each side wakes the other at once. A relay without socket threads has one group,
//! on the driver's thread.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use selkie_protocol::{Rate, TokenBucket};
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::event_loop::{LoopHandle, build_runtime, run_ready_tasks};
use super::sender_table::{Output, SenderTable};
use crate::common::read_pacer::IDLE_READ_SLOT;

/// The seconds for which a thread may precompute. Beyond them it leaves that work to the core, whose queues are fair and
/// shed load, so a flood delays the thread's other connections by little more than the burst.
const WORK_BUDGET: Rate = Rate { per_second: 0.6, burst: 0.01 };

/// The outputs for which an empty batch keeps its memory.
const MAX_IDLE_BATCH_CAPACITY: usize = 2048;

/// The connections of one thread.
pub(super) struct SocketGroup {
    pub event_loop: Arc<LoopHandle>,
    pub senders: Mutex<SenderTable>,
    pub work_budget: Mutex<TokenBucket>,
    /// `None` on the driver's thread.
    pub runtime: Option<Handle>,
    /// What the driver has handed over.
    outputs: Mutex<Vec<Output>>,
}

/// A connection's id also names its group. The threads end when this is dropped.
pub(super) struct SocketGroups {
    groups: Vec<Arc<SocketGroup>>,
    connection_count: AtomicU64,
    _stop_guard: DropGuard,
}

impl SocketGroups {
    /// Starts `thread_count` threads, which can be zero.
    pub fn start(thread_count: usize, driver: &Arc<LoopHandle>) -> io::Result<Self> {
        let (stop_token, start_time) = (CancellationToken::new(), Instant::now());
        let create_group = |event_loop, runtime| {
            let senders = Mutex::new(SenderTable::new(thread_count.max(1)));
            let work_budget = Mutex::new(TokenBucket::new(WORK_BUDGET));
            Arc::new(SocketGroup { event_loop, senders, work_budget, runtime, outputs: Mutex::default() })
        };
        let (mut groups, _stop_guard) = (Vec::new(), stop_token.clone().drop_guard());
        for _ in 0..thread_count {
            let runtime = start_runtime(stop_token.clone())?;
            let group = create_group(Arc::default(), Some(runtime.clone()));
            runtime.spawn(run_rounds(group.clone(), driver.clone(), start_time));
            groups.push(group);
        }
        if groups.is_empty() {
            groups.push(create_group(driver.clone(), None));
        }
        Ok(Self { groups, connection_count: AtomicU64::new(0), _stop_guard })
    }

    pub fn has_threads(&self) -> bool {
        self.groups[0].runtime.is_some()
    }

    /// Returns an id that no other connection has had, in the group with the fewest connections.
    pub fn allocate_id(&self) -> u64 {
        let count_tasks =
            |group: &SocketGroup| group.runtime.as_ref().map(|runtime| runtime.metrics().num_alive_tasks());
        let index = (0..self.groups.len()).min_by_key(|&index| count_tasks(&self.groups[index])).unwrap_or(0);
        self.connection_count.fetch_add(1, Ordering::Relaxed) * self.groups.len() as u64 + index as u64
    }

    pub fn get_group(&self, connection_id: u64) -> &SocketGroup {
        &self.groups[self.get_index(connection_id)]
    }

    pub fn list_groups(&self) -> impl Iterator<Item = &SocketGroup> {
        self.groups.iter().map(|group| &**group)
    }

    fn get_index(&self, connection_id: u64) -> usize {
        (connection_id % self.groups.len() as u64) as usize
    }
}

/// The driver's outputs of the current round, for each group.
pub(super) struct OutputBatches(Vec<Vec<Output>>);

impl OutputBatches {
    pub fn new(groups: &SocketGroups) -> Self {
        Self(groups.list_groups().map(|_| Vec::new()).collect())
    }

    /// Without socket threads, the frame is encoded while it is in the cache, and its memory serves the next input.
    pub fn add_output(&mut self, groups: &SocketGroups, output: Output) {
        match groups.has_threads() {
            true => self.0[groups.get_index(output.get_connection_id())].push(output),
            false => groups.groups[0].senders.lock().perform_output(&output),
        }
    }

    pub fn hand_over(&mut self, groups: &SocketGroups) {
        for (batch, group) in self.0.iter_mut().zip(groups.list_groups()).filter(|(batch, _)| !batch.is_empty()) {
            match &mut *group.outputs.lock() {
                outputs if outputs.is_empty() => std::mem::swap(outputs, batch),
                outputs => outputs.append(batch),
            }
            group.event_loop.start_round();
        }
    }
}

/// Runs a Tokio runtime on a new thread until `stop_token` is cancelled.
fn start_runtime(stop_token: CancellationToken) -> io::Result<Handle> {
    let (sender, receiver) = std::sync::mpsc::channel();
    thread::Builder::new().name("Sockets".into()).spawn(move || match build_runtime() {
        Ok(runtime) => {
            _ = sender.send(Ok(runtime.handle().clone()));
            runtime.block_on(stop_token.cancelled());
        }
        Err(error) => _ = sender.send(Err(error)),
    })?;
    receiver.recv().map_err(io::Error::other)?
}

/// Reads the sockets at most once in each slot, and writes as soon as the driver has outputs. All groups count their
/// slots from `start_time`, so that their inputs often share a round of the driver.
async fn run_rounds(group: Arc<SocketGroup>, driver: Arc<LoopHandle>, start_time: Instant) {
    let (event_loop, mut outputs) = (&group.event_loop, Vec::new());
    let hand_over_inputs = || event_loop.take_new_inputs().then(|| driver.start_round());
    loop {
        event_loop.wait_for_request().await;
        let slot_count = start_time.elapsed().div_duration_f64(IDLE_READ_SLOT).ceil();
        let read_time = start_time + IDLE_READ_SLOT.mul_f64(slot_count);
        loop {
            hand_over_inputs();
            std::mem::swap(&mut outputs, &mut group.outputs.lock());
            if !outputs.is_empty() {
                let mut senders = group.senders.lock();
                outputs.drain(..).for_each(|output| senders.perform_output(&output));
                outputs.shrink_to(MAX_IDLE_BATCH_CAPACITY);
            }
            run_ready_tasks().await;
            hand_over_inputs();
            match read_time.saturating_duration_since(Instant::now()) {
                pause if event_loop.take_unread_frames() || pause == Duration::ZERO => break,
                pause => thread::park_timeout(pause),
            }
        }
        tokio::task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::RelayId;
    use selkie_protocol::wire::{Heartbeat, PeerFrame, peer_frame::Body};
    use selkie_transport::{Connection, FrameLimits};

    use super::*;

    #[tokio::test]
    async fn connections_spread_over_the_threads_and_get_their_own_frames_in_order() {
        let groups = SocketGroups::start(3, &Arc::default()).unwrap();
        let open_link = |_| {
            let (link_id, (local, remote)) = (groups.allocate_id(), tokio::io::duplex(256));
            let (group, mut connection) = (groups.get_group(link_id), Connection::new(local, FrameLimits::PEER));
            group.senders.lock().links.insert(link_id, (RelayId(0), connection.sender().clone()));
            group.runtime.as_ref().unwrap().spawn(async move { connection.write_until_closed().await });
            (link_id, Connection::new(remote, FrameLimits::PEER))
        };
        let (links, mut batches) = (Vec::from_iter((0..6).map(open_link)), OutputBatches::new(&groups));
        assert!(groups.list_groups().all(|group| group.senders.lock().links.len() == 2));
        let create_frame = |link_id, sequence| PeerFrame {
            body: Some(Body::Ping(Heartbeat { sequence, time_ms: link_id, ..Heartbeat::default() })),
        };
        for sequence in 0..500 {
            links.iter().for_each(|&(id, _)| batches.add_output(&groups, Output::Link(id, create_frame(id, sequence))));
            batches.hand_over(&groups);
        }
        for (link_id, mut remote) in links {
            for sequence in 0..500 {
                assert!(remote.receive_frame().await.unwrap() == Some(create_frame(link_id, sequence)));
            }
        }
    }
}
