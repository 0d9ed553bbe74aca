//! The queues from connections and workers to the driver.

use std::future::poll_fn;
use std::task::Poll;

use selkie_protocol::RelayId;
use selkie_protocol::wire::{ClientFrame, PeerFrame};
use selkie_transport::FrameSender;
use tokio::sync::mpsc;

use super::phone::Answer;
use crate::{Completion, ConnectionId, Lane};

// A burst empties every queue, so these sizes are also each class's share of a saturated relay. Connections stop
// reading while their queue is full.
const MAX_LOCAL_BURST: usize = 1024;
const MAX_PEER_INPUTS: usize = 512;
const MAX_MEMBER_INPUTS: usize = 128;
const MAX_UNAUTHENTICATED_INPUTS: usize = 32;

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
    PhoneOpened {
        id: ConnectionId,
        sender: FrameSender,
        answers: mpsc::UnboundedSender<Answer>,
    },
    PhoneFrame(ConnectionId, ClientFrame),
    PhoneClosed(ConnectionId),
}

/// Sending fails only once the driver has stopped, and every sender is about to be stopped too.
pub(super) struct Inboxes {
    /// From workers and the replica, which bound their own output.
    pub(super) local: mpsc::UnboundedSender<Input>,
    pub(super) peers: mpsc::Sender<Input>,
    pub(super) members: mpsc::Sender<Input>,
    pub(super) unauthenticated: mpsc::Sender<Input>,
}

pub(super) struct Receivers {
    local: mpsc::UnboundedReceiver<Input>,
    /// In order of priority.
    connections: [mpsc::Receiver<Input>; 3],
}

pub(super) fn create_inboxes() -> (Inboxes, Receivers) {
    let (local, local_receiver) = mpsc::unbounded_channel();
    let [(peers, first), (members, second), (unauthenticated, third)] =
        [MAX_PEER_INPUTS, MAX_MEMBER_INPUTS, MAX_UNAUTHENTICATED_INPUTS].map(mpsc::channel);
    let receivers = Receivers { local: local_receiver, connections: [first, second, third] };
    (Inboxes { local, peers, members, unauthenticated }, receivers)
}

impl Receivers {
    /// Waits for an input, and moves all that are waiting into the empty `burst`, by priority. Cancel-safe.
    pub(super) async fn receive_burst(&mut self, burst: &mut Vec<Input>) {
        poll_fn(|context| {
            _ = self.local.poll_recv_many(context, burst, MAX_LOCAL_BURST);
            for receiver in &mut self.connections {
                _ = receiver.poll_recv_many(context, burst, receiver.max_capacity());
            }
            if burst.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }
}
