//! The queues from connections and workers to the driver.

use std::collections::VecDeque;
use std::iter;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use selkie_protocol::RelayId;
use selkie_protocol::wire::{ChainMessage, ClientFrame, PeerFrame};
use selkie_transport::{FrameClass, FrameSender};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::coop::{consume_budget, has_budget_remaining};
use tokio::time::Instant;

use super::event_loop::LoopHandle;
use super::frame_class::{classify_received_frame, is_reader_frame};
use crate::chain::Probe;
use crate::common::fair_queue::FairQueue;
use crate::{Completion, ConnectionId, Lane};

// What one burst takes from each queue, which is also each class's share of a saturated relay. Connections stop
// reading while their queue is full.
const MAX_CONTROL_INPUTS: usize = 512;
const MAX_DATA_BURST: usize = 512;
const MAX_MEMBER_INPUTS: usize = 128;
const MAX_UNAUTHENTICATED_INPUTS: usize = 32;

/// A burst spends at most this long on data frames. One frame can cost a thousand times as much as another, and
/// control frames, new connections and the replica's heartbeats all wait for the end of the burst.
const MAX_DATA_DURATION: Duration = Duration::from_millis(10);
/// A backlog gets as much time as all other work has taken since the last burst, up to this multiple of a burst's limits.
/// Phones and sockets could otherwise leave a fifth of the time to the messages that are under way.
const MAX_BACKLOG_FACTOR: f64 = 5.0;

/// Links read far ahead of the driver, because a control frame can overtake only what has left the socket.
const MAX_QUEUED_DATA_BYTES: usize = 48 << 20;
/// What a queued frame takes beyond its encoded length.
const DECODED_FRAME_BYTES: usize = 1024;

#[allow(clippy::large_enum_variant)]
pub(super) enum Input {
    Completed(Completion),
    TaskPanicked(Lane),
    /// From this relay's registry replica, to any relay.
    ReplicaFrame(RelayId, PeerFrame),
    LinkOpened {
        relay_id: RelayId,
        public_key: selkie_transport::PublicKey,
        link_id: u64,
        sender: FrameSender,
    },
    PeerFrame {
        relay_id: RelayId,
        link_id: u64,
        frame: PeerFrame,
    },
    LinkClosed {
        relay_id: RelayId,
        link_id: u64,
    },
    DialEnded(RelayId),
    UnknownRelayConnected(oneshot::Sender<Probe>),
    ChainProbe {
        relay_id: RelayId,
        probe: ChainMessage,
        answer: oneshot::Sender<Option<ChainMessage>>,
    },
    ChainProbeAnswer(ChainMessage),
    PhoneOpened(ConnectionId),
    PhoneFrame(ConnectionId, ClientFrame),
    PhoneClosed(ConnectionId),
}

/// The inputs whose number is limited, by priority.
#[derive(Clone, Copy)]
pub(super) enum InputClass {
    /// Links' control frames and changes of state.
    Control,
    Member,
    Unauthenticated,
}

/// A data frame that waits for the driver, with its sender and its share of [`MAX_QUEUED_DATA_BYTES`].
type QueuedFrame = (RelayId, usize, Input);

/// One lock covers all queues, so that a burst never has a link's frame without that link's opening.
#[derive(Default)]
struct Inputs {
    /// From workers and the replica, which bound their own output.
    local: Vec<Input>,
    /// By [`InputClass`].
    limited: [Vec<Input>; 3],
    data: VecDeque<QueuedFrame>,
}

/// A connection's input wakes only the loop that runs the connection, so the driver gets a whole round of them at once.
pub(super) struct InputQueues {
    pub(super) driver: Arc<LoopHandle>,
    inputs: Mutex<Inputs>,
    /// By [`InputClass`].
    permits: [Semaphore; 3],
    data_memory: Semaphore,
}

/// Waits for `count` permits, and for the task's turn. The driver returns them.
async fn take_permits(event_loop: &LoopHandle, semaphore: &Semaphore, count: usize) {
    consume_budget().await;
    if !has_budget_remaining() {
        event_loop.record_unread_frames();
    }
    let permit = match semaphore.try_acquire_many(count as u32) {
        Ok(permit) => permit,
        Err(_) => {
            event_loop.record_unread_frames();
            semaphore.acquire_many(count as u32).await.expect("the semaphore is never closed")
        }
    };
    permit.forget();
}

impl InputQueues {
    /// Queues the input of a worker or the replica, for the driver's next round.
    pub(super) fn send_local(&self, input: Input) {
        self.inputs.lock().local.push(input);
        self.driver.request_round();
    }

    /// Queues a rare input, and has the driver handle it at once.
    pub(super) async fn send_control(&self, input: Input) {
        self.send_input(&self.driver, InputClass::Control, input).await;
        self.driver.start_round();
    }

    /// Queues the input of a connection on `event_loop`. Waits while the queue of `class` is full.
    pub(super) async fn send_input(&self, event_loop: &LoopHandle, class: InputClass, input: Input) {
        take_permits(event_loop, &self.permits[class as usize], 1).await;
        self.inputs.lock().limited[class as usize].push(input);
        event_loop.record_input();
    }

    /// The same for a frame of `frame_bytes` from a link.
    pub(super) async fn send_peer_frame(
        &self,
        event_loop: &LoopHandle,
        (relay_id, link_id): (RelayId, u64),
        frame: PeerFrame,
        frame_bytes: usize,
    ) {
        let (class, charged_bytes) = (classify_received_frame(&frame), frame_bytes + DECODED_FRAME_BYTES);
        let input = Input::PeerFrame { relay_id, link_id, frame };
        if class == FrameClass::Control {
            return self.send_input(event_loop, InputClass::Control, input).await;
        }
        take_permits(event_loop, &self.data_memory, charged_bytes).await;
        self.inputs.lock().data.push_back((relay_id, charged_bytes, input));
        event_loop.record_input();
    }
}

pub(super) struct Receivers {
    queues: Arc<InputQueues>,
    /// The current burst.
    taken: Inputs,
    data_backlog: DataBacklog,
    /// When the last burst ended, if it has left a backlog.
    backlog_time: Option<Instant>,
}

/// The data frames that did not fit into their burst. Relays take turns, so that one's backlog delays no other.
struct DataBacklog {
    /// The second has the frames for which [`is_reader_frame`] holds.
    queues: [FairQueue<RelayId, QueuedFrame>; 2],
    /// The time that has been spent on each queue.
    durations: [Duration; 2],
    /// The queue of the burst's last frame, and when that was taken.
    last_pop: Option<(usize, Instant)>,
}

impl DataBacklog {
    fn new() -> Self {
        Self { queues: [(); 2].map(|()| FairQueue::new(usize::MAX)), durations: Default::default(), last_pop: None }
    }

    fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.len() == 0)
    }

    fn take_frames(&mut self, frames: &mut VecDeque<QueuedFrame>) {
        for frame in frames.drain(..) {
            let is_reader = matches!(&frame.2, Input::PeerFrame { frame, .. } if is_reader_frame(frame));
            _ = self.queues[usize::from(is_reader)].push(frame.0, frame);
        }
        frames.shrink_to(2 * MAX_DATA_BURST);
    }

    /// Takes a frame of the queue that has had less time, so that each gets half of it if it needs that.
    fn pop_frame(&mut self, now: Instant) -> Option<QueuedFrame> {
        self.charge_last_frame(now);
        let index = (0..2).filter(|&index| self.queues[index].len() > 0).min_by_key(|&index| self.durations[index])?;
        self.last_pop = Some((index, now));
        self.queues[index].pop()
    }

    fn charge_last_frame(&mut self, now: Instant) {
        if let Some((index, time)) = self.last_pop.take() {
            // A queue that has had the relay to itself owes at most one burst.
            self.durations[index] =
                (self.durations[index] + (now - time)).min(self.durations[1 - index] + MAX_DATA_DURATION);
        }
    }
}

pub(super) fn create_input_queues() -> (Arc<InputQueues>, Receivers) {
    let queues = Arc::new(InputQueues {
        driver: Arc::default(),
        inputs: Mutex::default(),
        permits: [MAX_CONTROL_INPUTS, MAX_MEMBER_INPUTS, MAX_UNAUTHENTICATED_INPUTS].map(Semaphore::new),
        data_memory: Semaphore::new(MAX_QUEUED_DATA_BYTES),
    });
    (
        queues.clone(),
        Receivers { queues, taken: Inputs::default(), data_backlog: DataBacklog::new(), backlog_time: None },
    )
}

impl Receivers {
    /// Waits until there may be an input. Cancel-safe.
    pub(super) async fn wait_for_input(&mut self) {
        if !self.has_backlog() {
            self.queues.driver.wait_for_request().await;
        }
    }

    /// Returns the next burst, by priority. The caller must exhaust it.
    pub(super) fn take_burst(&mut self) -> impl Iterator<Item = Input> {
        let Self { queues, taken, data_backlog, backlog_time } = self;
        queues.driver.take_new_inputs();
        std::mem::swap(taken, &mut queues.inputs.lock());
        let Inputs { local, limited, data } = taken;
        queues.permits.iter().zip(&*limited).for_each(|(permits, inputs)| permits.add_permits(inputs.len()));
        if !data_backlog.is_empty() {
            data_backlog.take_frames(data);
        }
        // The time counts from the first data frame, so that other inputs cannot starve those.
        let (mut limits, mut frame_count, mut taken_bytes) = (None, 0, 0);
        let pop_data_frame = move || {
            let now = Instant::now();
            let (max_frame_count, deadline) = *limits.get_or_insert_with(|| {
                let other_duration = now - backlog_time.unwrap_or(now);
                let factor = other_duration.div_duration_f64(MAX_DATA_DURATION).clamp(1.0, MAX_BACKLOG_FACTOR);
                ((MAX_DATA_BURST as f64 * factor) as usize, now + MAX_DATA_DURATION.mul_f64(factor))
            });
            if frame_count < max_frame_count
                && now < deadline
                && let Some((_, charged_bytes, input)) = data.pop_front().or_else(|| data_backlog.pop_frame(now))
            {
                (frame_count, taken_bytes) = (frame_count + 1, taken_bytes + charged_bytes);
                return Some(input);
            }
            data_backlog.charge_last_frame(now);
            data_backlog.take_frames(data);
            *backlog_time = (!data_backlog.is_empty()).then_some(now);
            queues.data_memory.add_permits(std::mem::take(&mut taken_bytes));
            None
        };
        local
            .drain(..)
            .chain(limited.iter_mut().flat_map(|inputs| inputs.drain(..)))
            .chain(iter::from_fn(pop_data_frame))
    }

    /// Whether data frames are left over from the last burst.
    pub(super) fn has_backlog(&self) -> bool {
        !self.data_backlog.is_empty()
    }
}

/// What the driver tells an unauthenticated connection's task about each frame that the proxy sends on it.
pub(super) struct Answer {
    pub(super) request_id: u64,
    pub(super) frame_bytes: usize,
    pub(super) is_admission: bool,
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use selkie_protocol::RequestKind;
    use selkie_protocol::wire::{Heartbeat, StreamOpen, Write, peer_frame::Body};
    use tokio::task::unconstrained;

    use super::*;

    /// Returns whether the input queue had room for the frame.
    fn try_send_frame(input_queues: &InputQueues, body: Body, frame_bytes: usize) -> bool {
        let frame = PeerFrame { body: Some(body) };
        unconstrained(input_queues.send_peer_frame(&input_queues.driver, (RelayId(1), 1), frame, frame_bytes))
            .now_or_never()
            .is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn ping_overtakes_a_full_backlog_of_data_frames() {
        let (input_queues, mut receivers) = create_input_queues();
        let send_write = || try_send_frame(&input_queues, Body::Write(Write::default()), 3 * DECODED_FRAME_BYTES);
        let queued_count = std::iter::repeat_with(send_write).take_while(|is_queued| *is_queued).count();
        assert_eq!(queued_count, MAX_QUEUED_DATA_BYTES / (4 * DECODED_FRAME_BYTES));
        assert!(try_send_frame(&input_queues, Body::Ping(Heartbeat::default()), 20));

        let burst = Vec::from_iter(receivers.take_burst());
        assert!(matches!(burst[0], Input::PeerFrame { frame: PeerFrame { body: Some(Body::Ping(_)) }, .. }));
        assert_eq!(burst.len(), 1 + MAX_DATA_BURST);
        assert!(receivers.has_backlog() && send_write());
    }

    #[tokio::test(start_paused = true)]
    async fn expensive_data_frames_end_a_burst_early() {
        let (input_queues, mut receivers) = create_input_queues();
        assert!((0..100).all(|_| try_send_frame(&input_queues, Body::Write(Write::default()), 500)));
        let mut frame_count = 0;
        for _ in receivers.take_burst() {
            frame_count += 1;
            tokio::time::advance(MAX_DATA_DURATION / 2).await;
        }
        assert_eq!((frame_count, receivers.has_backlog()), (2, true));
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_gets_as_much_time_as_the_other_work_of_a_round() {
        let (input_queues, mut receivers) = create_input_queues();
        assert!((0..200).all(|_| try_send_frame(&input_queues, Body::Write(Write::default()), 500)));
        for (other_ms, expected_ms) in [(40, 10), (40, 40), (3, 10), (500, 50)] {
            tokio::time::advance(Duration::from_millis(other_ms)).await;
            let start_time = Instant::now();
            for _ in receivers.take_burst() {
                tokio::time::advance(Duration::from_millis(1)).await;
            }
            assert_eq!(start_time.elapsed().as_millis(), expected_ms, "after {other_ms} ms of other work");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn backlogs_of_subscriptions_and_writes_each_get_half_of_the_time() {
        let (input_queues, mut receivers) = create_input_queues();
        let subscribe = Body::StreamOpen(StreamOpen { kind: RequestKind::Subscribe.into(), ..Default::default() });
        for body in [subscribe, Body::Write(Write::default())] {
            assert!((0..200).all(|_| try_send_frame(&input_queues, body.clone(), 500)));
        }
        let mut durations_ms = [0; 2];
        for _ in 0..11 {
            for input in receivers.take_burst() {
                let is_write =
                    matches!(input, Input::PeerFrame { frame: PeerFrame { body: Some(Body::Write(_)) }, .. });
                let duration_ms = if is_write { 1 } else { 5 };
                durations_ms[usize::from(is_write)] += duration_ms;
                tokio::time::advance(Duration::from_millis(duration_ms)).await;
            }
        }
        // The first burst has no backlog, and takes its frames in order.
        assert_eq!(durations_ms, [60, 50]);
    }

    #[tokio::test(start_paused = true)]
    async fn one_link_cannot_delay_the_data_frames_of_another() {
        let (input_queues, mut receivers) = create_input_queues();
        let frame = || PeerFrame { body: Some(Body::Write(Write::default())) };
        while try_send_frame(&input_queues, Body::Write(Write::default()), 500) {}
        let mut send = Box::pin(
            unconstrained(input_queues.send_peer_frame(&input_queues.driver, (RelayId(2), 2), frame(), 500)).fuse(),
        );
        let mut preceding_count = 0;
        loop {
            _ = (&mut send).now_or_never();
            let burst = Vec::from_iter(receivers.take_burst());
            if burst.iter().any(|input| matches!(input, Input::PeerFrame { link_id: 2, .. })) {
                break;
            }
            preceding_count += burst.len();
        }
        assert!(preceding_count <= 2 * MAX_DATA_BURST, "{preceding_count} frames of one link came first");
    }
}
