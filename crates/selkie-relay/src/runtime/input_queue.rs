//! The queues from connections and workers to the driver.

use std::future::poll_fn;
use std::iter;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use selkie_protocol::RelayId;
use selkie_protocol::wire::{ChainMessage, ClientFrame, PeerFrame};
use selkie_transport::{FrameClass, FrameSender};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use super::frame_class::classify_received_frame;
use crate::chain::Probe;
use crate::common::fair_queue::FairQueue;
use crate::{Completion, ConnectionId, Lane};

// What one burst takes from each queue, which is also each class's share of a saturated relay. Connections stop
// reading while their queue is full.
const MAX_LOCAL_BURST: usize = 1024;
const MAX_CONTROL_INPUTS: usize = 512;
const MAX_DATA_BURST: usize = 512;
const MAX_MEMBER_INPUTS: usize = 128;
const MAX_UNAUTHENTICATED_INPUTS: usize = 32;

/// A burst spends at most this long on data frames. One frame can cost a thousand times as much as another, and
/// control frames, new connections and the replica's heartbeats all wait for the end of the burst.
const MAX_DATA_DURATION: Duration = Duration::from_millis(10);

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
    PhoneOpened {
        id: ConnectionId,
        sender: FrameSender,
        answers: mpsc::UnboundedSender<Answer>,
    },
    PhoneFrame(ConnectionId, ClientFrame),
    PhoneClosed(ConnectionId),
}

/// A data frame that waits for the driver, with its share of [`MAX_QUEUED_DATA_BYTES`].
type QueuedFrame = (Input, OwnedSemaphorePermit);

/// Sending fails only once the driver has stopped, and every sender is about to be stopped too.
pub(super) struct InputQueues {
    /// From workers and the replica, which bound their own output.
    pub(super) local: mpsc::UnboundedSender<Input>,
    /// Links' control frames and changes of state.
    pub(super) control: mpsc::Sender<Input>,
    data: mpsc::UnboundedSender<(RelayId, QueuedFrame)>,
    data_memory: Arc<Semaphore>,
    pub(super) members: mpsc::Sender<Input>,
    pub(super) unauthenticated: mpsc::Sender<Input>,
}

impl InputQueues {
    /// Queues a frame of `frame_bytes` from a link. Waits while the queue of its class is full.
    pub(super) async fn send_peer_frame(&self, relay_id: RelayId, link_id: u64, frame: PeerFrame, frame_bytes: usize) {
        let (class, charged_bytes) = (classify_received_frame(&frame), frame_bytes + DECODED_FRAME_BYTES);
        let input = Input::PeerFrame { relay_id, link_id, frame };
        if class == FrameClass::Control {
            _ = self.control.send(input).await;
        } else if let Ok(permit) = self.data_memory.clone().acquire_many_owned(charged_bytes as u32).await {
            _ = self.data.send((relay_id, (input, permit)));
        }
    }
}

pub(super) struct Receivers {
    local: mpsc::UnboundedReceiver<Input>,
    control: mpsc::Receiver<Input>,
    data: mpsc::UnboundedReceiver<(RelayId, QueuedFrame)>,
    /// What has left `data`. Relays take turns, so that one's backlog delays no other. The frames' permits bound it.
    data_backlog: FairQueue<RelayId, QueuedFrame>,
    /// Members first.
    phones: [mpsc::Receiver<Input>; 2],
}

pub(super) fn create_input_queues() -> (InputQueues, Receivers) {
    let (local, local_receiver) = mpsc::unbounded_channel();
    let (data, data_receiver) = mpsc::unbounded_channel();
    let [(control, control_receiver), (members, member_receiver), (unauthenticated, unauthenticated_receiver)] =
        [MAX_CONTROL_INPUTS, MAX_MEMBER_INPUTS, MAX_UNAUTHENTICATED_INPUTS].map(mpsc::channel);
    let receivers = Receivers {
        local: local_receiver,
        control: control_receiver,
        data: data_receiver,
        data_backlog: FairQueue::new(usize::MAX),
        phones: [member_receiver, unauthenticated_receiver],
    };
    let data_memory = Arc::new(Semaphore::new(MAX_QUEUED_DATA_BYTES));
    (InputQueues { local, control, data, data_memory, members, unauthenticated }, receivers)
}

impl Receivers {
    /// Waits for an input, and returns the next burst, by priority. `buffer` must be empty. Cancel-safe.
    pub(super) async fn receive_burst<'a>(&'a mut self, buffer: &'a mut Vec<Input>) -> impl Iterator<Item = Input> {
        poll_fn(|context| {
            _ = self.local.poll_recv_many(context, buffer, MAX_LOCAL_BURST);
            _ = self.control.poll_recv_many(context, buffer, MAX_CONTROL_INPUTS);
            for receiver in &mut self.phones {
                _ = receiver.poll_recv_many(context, buffer, receiver.max_capacity());
            }
            self.collect_data_frames(context);
            if buffer.is_empty() && !self.has_backlog() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
        // The time counts from the first data frame, so that other inputs cannot starve those.
        let mut deadline = None;
        let pop_data_frame = move || {
            let now = Instant::now();
            (now < *deadline.get_or_insert(now + MAX_DATA_DURATION)).then(|| self.data_backlog.pop())?
        };
        buffer.drain(..).chain(iter::from_fn(pop_data_frame).take(MAX_DATA_BURST).map(|(input, _permit)| input))
    }

    /// Whether data frames are left over from the last burst.
    pub(super) fn has_backlog(&self) -> bool {
        self.data_backlog.len() > 0
    }

    fn collect_data_frames(&mut self, context: &mut Context) {
        let Poll::Ready(first) = self.data.poll_recv(context) else { return };
        for (relay_id, frame) in first.into_iter().chain(iter::from_fn(|| self.data.try_recv().ok())) {
            _ = self.data_backlog.push(relay_id, frame);
        }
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
    use selkie_protocol::wire::{Heartbeat, Write, peer_frame::Body};
    use tokio::task::unconstrained;

    use super::*;

    /// Returns whether the input queue had room for the frame.
    fn try_send_frame(input_queues: &InputQueues, body: Body, frame_bytes: usize) -> bool {
        let frame = PeerFrame { body: Some(body) };
        unconstrained(input_queues.send_peer_frame(RelayId(1), 1, frame, frame_bytes)).now_or_never().is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn ping_overtakes_a_full_backlog_of_data_frames() {
        let (input_queues, mut receivers) = create_input_queues();
        let send_write = || try_send_frame(&input_queues, Body::Write(Write::default()), 3 * DECODED_FRAME_BYTES);
        let queued_count = std::iter::repeat_with(send_write).take_while(|is_queued| *is_queued).count();
        assert_eq!(queued_count, MAX_QUEUED_DATA_BYTES / (4 * DECODED_FRAME_BYTES));
        assert!(try_send_frame(&input_queues, Body::Ping(Heartbeat::default()), 20));

        let burst = Vec::from_iter(receivers.receive_burst(&mut Vec::new()).await);
        assert!(matches!(burst[0], Input::PeerFrame { frame: PeerFrame { body: Some(Body::Ping(_)) }, .. }));
        assert_eq!(burst.len(), 1 + MAX_DATA_BURST);
        assert!(receivers.has_backlog() && send_write());
    }

    #[tokio::test(start_paused = true)]
    async fn expensive_data_frames_end_a_burst_early() {
        let (input_queues, mut receivers) = create_input_queues();
        assert!((0..100).all(|_| try_send_frame(&input_queues, Body::Write(Write::default()), 500)));
        let mut frame_count = 0;
        for _ in receivers.receive_burst(&mut Vec::new()).await {
            frame_count += 1;
            tokio::time::advance(MAX_DATA_DURATION / 2).await;
        }
        assert_eq!((frame_count, receivers.has_backlog()), (2, true));
    }

    #[tokio::test(start_paused = true)]
    async fn one_link_cannot_delay_the_data_frames_of_another() {
        let (input_queues, mut receivers) = create_input_queues();
        let frame = || PeerFrame { body: Some(Body::Write(Write::default())) };
        while try_send_frame(&input_queues, Body::Write(Write::default()), 500) {}
        let mut send = Box::pin(unconstrained(input_queues.send_peer_frame(RelayId(2), 2, frame(), 500)).fuse());
        let mut preceding_count = 0;
        loop {
            _ = (&mut send).now_or_never();
            let burst = Vec::from_iter(receivers.receive_burst(&mut Vec::new()).await);
            if burst.iter().any(|input| matches!(input, Input::PeerFrame { link_id: 2, .. })) {
                break;
            }
            preceding_count += burst.len();
        }
        assert!(preceding_count <= 2 * MAX_DATA_BURST, "{preceding_count} frames of one link came first");
    }
}
