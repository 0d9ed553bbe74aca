//! The machine that a relay runs on: an event loop, the lanes' workers, two clocks and one core.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use selkie_protocol::{RelayId, Timestamp};
use selkie_storage::StorageError;
use selkie_transport::FrameClass;

use super::scheduler::ItemKey;
use super::{ConnectionNumber, Harness, Item, Model, Node, Packet, Work};
use crate::runtime::{classify_received_frame, is_reader_frame};
use crate::{Action, ClientAction, Event, Lane, Now, Relay, RelaySetup, Services, Task};

/// What one burst spends on phones' events, on readers' frames and on other data frames. Further ones wait for the next.
const MAX_CLASS_DURATION: Duration = Duration::from_millis(10);

struct Process {
    relay: Relay,
    services: Services,
    /// The next burst.
    input_queue: Vec<Event>,
    /// When each worker of each lane finishes its last task.
    worker_end_times: BTreeMap<Lane, Vec<Duration>>,
    /// In the order of their end times.
    tasks: VecDeque<(Duration, Lane, Task)>,
    /// Until then the event loop does not notice frames.
    sleep_end_time: Duration,
    /// The relay's [`Relay::poll_timeout`] after its last flush.
    timeout: Duration,
}

impl Process {
    fn get_wake_time(&self, paces_reads: bool) -> Duration {
        let read_time = (!self.input_queue.is_empty()).then_some(self.sleep_end_time * u32::from(paces_reads));
        [read_time, self.tasks.front().map(|(time, ..)| *time)].into_iter().flatten().fold(self.timeout, Duration::min)
    }

    fn submit_task(&mut self, lane: Lane, task: Task, start_time: Duration, duration: Duration) {
        let end_time = self.worker_end_times.get_mut(&lane).into_iter().flatten().min().expect("a lane has a worker");
        *end_time = start_time.max(*end_time) + duration;
        self.tasks.insert(self.tasks.partition_point(|(time, ..)| time <= end_time), (*end_time, lane, task));
    }
}

pub(super) struct Host {
    pub relay_id: RelayId,
    /// By the peer's index.
    pub links: HashMap<usize, ConnectionNumber>,
    process: Option<Process>,
    is_paused: bool,
    skew_ms: i64,
    /// When the core has done all the work charged to it.
    cpu_idle_time: Duration,
    wake_up: Option<ItemKey>,
}

impl Host {
    pub fn new(relay_id: RelayId) -> Self {
        let (links, cpu_idle_time) = Default::default();
        Self { relay_id, links, process: None, is_paused: false, skew_ms: 0, cpu_idle_time, wake_up: None }
    }
}

impl<T> Harness<T> {
    /// Starts a relay, without links, on the host of `setup.keys`.
    pub fn start_relay(&mut self, setup: RelaySetup, services: Services) -> Result<(), StorageError> {
        let (index, verifier_threads) = (self.indices[&setup.keys.relay_id()], setup.verifier_threads);
        let count_workers = |lane| if lane == Lane::MessageProofs { verifier_threads } else { 1 };
        let mut relay = Relay::new(setup, &services.storage, self.read_clocks(index))?;
        relay.set_timer_resolution(self.timer_resolution);
        self.hosts[index].process = Some(Process {
            relay,
            services,
            input_queue: Vec::new(),
            worker_end_times: Lane::ALL.map(|lane| (lane, vec![Duration::ZERO; count_workers(lane)])).into(),
            tasks: VecDeque::new(),
            timeout: Duration::ZERO,
            sleep_end_time: Duration::ZERO,
        });
        self.schedule_wake_up(index);
        Ok(())
    }

    /// Kills the process of `relay`, with its unfinished tasks, and closes its connections. Returns its state machine.
    pub fn stop_relay(&mut self, relay: usize) -> Option<Relay> {
        self.close_connections(Node::Relay(relay));
        self.hosts[relay].links.clear();
        self.hosts[relay].process.take().map(|process| process.relay)
    }

    /// The state machine of `relay`, if it is started.
    pub fn get_relay(&self, relay: usize) -> Option<&Relay> {
        self.hosts[relay].process.as_ref().map(|process| &process.relay)
    }

    /// Like [`Self::get_relay`], for what a runtime takes from the relay.
    pub fn get_relay_mut(&mut self, relay: usize) -> Option<&mut Relay> {
        self.hosts[relay].process.as_mut().map(|process| &mut process.relay)
    }

    /// Whether `relay` is started and not paused.
    pub fn is_running(&self, relay: usize) -> bool {
        self.hosts[relay].process.is_some() && !self.hosts[relay].is_paused
    }

    /// Freezes or resumes all threads of `relay`. Its connections stay open.
    pub fn set_paused(&mut self, relay: usize, is_paused: bool) {
        self.hosts[relay].is_paused = is_paused;
        self.schedule_wake_up(relay);
    }

    /// Takes the core away from `relay` for `duration`, as the host of a virtual machine does.
    pub fn stall_relay(&mut self, relay: usize, duration: Duration) {
        self.hosts[relay].cpu_idle_time = self.get_cpu_idle_time(relay) + duration;
        self.schedule_wake_up(relay);
    }

    /// Sets how far the wall clock of `relay` is ahead.
    pub fn set_skew(&mut self, relay: usize, skew_ms: i64) {
        self.hosts[relay].skew_ms = skew_ms;
    }

    /// Rounds the roles' deadlines up further than the runtime does, so that a test can skip idle time.
    pub fn set_timer_resolution(&mut self, resolution: Duration) {
        let resolution = Duration::from_millis(resolution.as_millis() as u64);
        if std::mem::replace(&mut self.timer_resolution, resolution) == resolution {
            return;
        }
        for relay in 0..self.hosts.len() {
            if let Some(process) = &mut self.hosts[relay].process {
                process.relay.set_timer_resolution(resolution);
                process.timeout = process.timeout.min(process.relay.poll_timeout());
            }
            self.schedule_wake_up(relay);
        }
    }

    /// Adds `event` to the next burst of `relay`, if it is started.
    pub fn push_event(&mut self, relay: usize, event: Event) {
        if let Some(process) = &mut self.hosts[relay].process {
            process.input_queue.push(event);
            self.schedule_wake_up(relay);
        }
    }

    /// The first time from now at which the core of `relay` is idle.
    pub fn get_cpu_idle_time(&self, relay: usize) -> Duration {
        self.hosts[relay].cpu_idle_time.max(self.now())
    }

    fn read_clocks(&self, relay: usize) -> Now {
        let uptime = self.get_cpu_idle_time(relay);
        let wall_time_ms = (self.start_time + uptime).0.saturating_add_signed(self.hosts[relay].skew_ms);
        Now { uptime, wall_time: Timestamp(wall_time_ms) }
    }

    fn get_process(&mut self, relay: usize) -> &mut Process {
        self.hosts[relay].process.as_mut().expect("a model does not stop a relay during its wake-up")
    }

    fn schedule_wake_up(&mut self, relay: usize) {
        let (idle_time, host) = (self.get_cpu_idle_time(relay), &mut self.hosts[relay]);
        let process = host.process.as_ref().filter(|_| !host.is_paused);
        let wake_time = process.map(|process| process.get_wake_time(self.paces_reads).max(idle_time));
        if wake_time != host.wake_up.map(|(time, _)| time) {
            host.wake_up.inspect(|&key| self.scheduler.cancel_item(key));
            host.wake_up = wake_time.map(|time| self.scheduler.schedule_at(time, Item::WakeUp(relay)));
        }
    }
}

/// Runs the tasks that end now, and then a burst unless they have occupied the core.
pub(super) fn wake_relay(model: &mut impl Model, relay: usize) {
    let (now, harness) = (model.get_harness().now(), model.get_harness());
    harness.hosts[relay].wake_up.take().inspect(|&key| harness.scheduler.cancel_item(key));
    if !harness.is_running(relay) {
        return;
    }
    while let Some((_, lane, task)) = model.get_harness().get_process(relay).tasks.pop_front_if(|task| task.0 <= now) {
        model.start_work(Work::Task(lane));
        run_work(model, relay, |process, _| {
            process.input_queue.push(Event::Completed(task(&process.services)));
            process.sleep_end_time = now;
        });
    }
    if model.get_harness().get_cpu_idle_time(relay) == now {
        run_burst(model, relay);
    }
    model.get_harness().schedule_wake_up(relay);
}

fn run_burst(model: &mut impl Model, relay: usize) {
    let (mut durations, mut backlog) = ([Duration::ZERO; 3], Vec::new());
    for event in std::mem::take(&mut model.get_harness().get_process(relay).input_queue) {
        // No data frame overtakes a change of a link, or is overtaken by one.
        if matches!(event, Event::LinkUp(_) | Event::LinkDown(_))
            && durations[1].max(durations[2]) >= MAX_CLASS_DURATION
        {
            durations[1..].fill(MAX_CLASS_DURATION);
        }
        let class_index = find_limited_class(&event);
        if class_index.is_some_and(|index| durations[index] >= MAX_CLASS_DURATION) {
            backlog.push(event);
        } else if let Some(event) = model.intercept_event(relay, event) {
            let start_time = model.get_harness().get_cpu_idle_time(relay);
            model.start_work(Work::Event(&event));
            run_work(model, relay, |process, now| process.relay.handle_event(now, event));
            let duration = model.get_harness().get_cpu_idle_time(relay) - start_time;
            class_index.inspect(|&index| durations[index] += duration);
        }
    }
    let has_backlog = !backlog.is_empty();
    model.get_harness().get_process(relay).input_queue.splice(..0, backlog);
    model.start_work(Work::Flush);
    run_work(model, relay, |process, now| {
        process.relay.flush(now);
        process.timeout = process.relay.poll_timeout();
    });
    let harness = model.get_harness();
    let duration = harness.get_cpu_idle_time(relay) - harness.now();
    let process = harness.get_process(relay);
    process.sleep_end_time = process.relay.finish_round(duration) * u32::from(!has_backlog);
}

/// Returns 0 for a phone's event, 2 for a reader's frame and 1 for a link's other events, unless it overtakes those as in the runtime.
fn find_limited_class(event: &Event) -> Option<usize> {
    match event {
        Event::Client(_) => Some(0),
        Event::Frame(_, frame) if classify_received_frame(frame) == FrameClass::Control => None,
        Event::Frame(_, frame) if is_reader_frame(frame) => Some(2),
        Event::Frame(..) | Event::LinkUp(_) | Event::LinkDown(_) => Some(1),
        _ => None,
    }
}

/// Runs and charges `work`, and carries out the actions that it has queued.
fn run_work(model: &mut impl Model, relay: usize, work: impl FnOnce(&mut Process, Now)) {
    let now = model.get_harness().read_clocks(relay);
    work(model.get_harness().get_process(relay), now);
    let cpu_time = model.finish_work(relay);
    model.get_harness().hosts[relay].cpu_idle_time = now.uptime + cpu_time;
    while let Some(action) = model.get_harness().get_process(relay).relay.poll_action() {
        if let Some(action) = model.intercept_action(relay, action) {
            perform_action(model, relay, action);
        }
    }
}

pub(super) fn perform_action(model: &mut impl Model, relay: usize, action: Action) {
    let (harness, node) = (model.get_harness(), Node::Relay(relay));
    match action {
        Action::Send(relay_id, frame) => {
            if let Some(receiver) = harness.find_relay(relay_id) {
                harness.send_frame(relay, receiver, frame);
            }
        }
        Action::Client(ClientAction::Send(id, frame)) => harness.send_packet(id.0, node, Packet::Proxy(frame)),
        Action::Client(ClientAction::Close(id)) => harness.send_packet(id.0, node, Packet::Close),
        Action::Spawn(lane, task) => {
            let (start_time, duration) = (harness.get_cpu_idle_time(relay), model.get_task_duration(lane));
            model.get_harness().get_process(relay).submit_task(lane, task, start_time, duration);
        }
    }
}
