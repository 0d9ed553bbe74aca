//! The bounded queue between the code that produces frames and the task that owns the stream.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    task::Waker,
};

use prost::Message;

use crate::{FrameLimits, TransportError, encode_frame, frame::HEADER_BYTES};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum QueueStatus {
    Open,
    /// Queued frames are still written.
    Closing,
    Aborted,
    Overflowed,
}

pub(crate) struct SendQueue {
    pub(crate) limits: FrameLimits,
    pub(crate) status: QueueStatus,
    /// Encoded frames that the connection has not taken yet.
    pub(crate) bytes: Vec<u8>,
    /// Size of the batch that the connection has taken and is still writing.
    pub(crate) batch_bytes: usize,
    /// Size of the part of an inbound frame that has arrived.
    pub(crate) partial_frame_bytes: usize,
    pub(crate) waker: Option<Waker>,
}

impl SendQueue {
    fn wake_connection(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    fn discard_frames(&mut self, status: QueueStatus) {
        self.status = status;
        (self.bytes, self.batch_bytes, self.partial_frame_bytes) = (Vec::new(), 0, 0);
        self.wake_connection();
    }
}

/// Queues frames on a [`Connection`](crate::Connection) without blocking.
///
/// Frames that are queued before the connection's task next runs leave in one write.
#[derive(Clone)]
pub struct FrameSender(Arc<Mutex<SendQueue>>);

impl FrameSender {
    pub(crate) fn new(limits: FrameLimits) -> Self {
        let queue = SendQueue {
            limits,
            status: QueueStatus::Open,
            bytes: Vec::new(),
            batch_bytes: 0,
            partial_frame_bytes: 0,
            waker: None,
        };
        Self(Arc::new(Mutex::new(queue)))
    }

    pub(crate) fn lock_queue(&self) -> MutexGuard<'_, SendQueue> {
        self.0.lock().expect("no code panics while it holds the send queue")
    }

    /// Queues `message` and returns the frame's size. A full queue fails the connection, so the remote sees no gap.
    pub fn send_frame(&self, message: &impl Message) -> Result<usize, TransportError> {
        let length = message.encoded_len();
        let frame_bytes = HEADER_BYTES + length;
        let mut queue = self.lock_queue();
        let limits = queue.limits;
        if queue.status != QueueStatus::Open {
            return Err(TransportError::Closed);
        }
        if length > limits.max_outbound_frame_bytes {
            return Err(TransportError::FrameTooLarge { length, maximum: limits.max_outbound_frame_bytes });
        }
        if queue.batch_bytes + queue.bytes.len() + frame_bytes > limits.max_queued_bytes {
            queue.discard_frames(QueueStatus::Overflowed);
            return Err(TransportError::SendQueueFull { maximum: limits.max_queued_bytes });
        }
        queue.bytes.reserve(frame_bytes);
        encode_frame(message, &mut queue.bytes);
        queue.wake_connection();
        Ok(frame_bytes)
    }

    /// Bytes that the remote makes this end hold: frames that it has not read, and one that it has not finished.
    pub fn get_buffered_bytes(&self) -> usize {
        let queue = self.lock_queue();
        queue.batch_bytes + queue.bytes.len() + queue.partial_frame_bytes
    }

    /// Replaces the connection's limits, in both directions.
    pub fn set_limits(&self, limits: FrameLimits) {
        self.lock_queue().limits = limits;
    }

    /// Ends the connection once the queued frames are written.
    pub fn close(&self) {
        let mut queue = self.lock_queue();
        if queue.status == QueueStatus::Open {
            queue.status = QueueStatus::Closing;
            queue.wake_connection();
        }
    }

    /// Ends the connection at once and discards the queued frames.
    pub fn abort(&self) {
        self.lock_queue().discard_frames(QueueStatus::Aborted);
    }
}
