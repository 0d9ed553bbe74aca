//! The bounded queue between the code that produces frames and the task that owns the stream.

use std::{
    collections::VecDeque,
    mem,
    sync::{Arc, Mutex, MutexGuard},
    task::Waker,
};

use prost::Message;

use crate::{FrameLimits, TransportError, encode_frame, frame::HEADER_BYTES};

/// A batch takes no further frame once it is this long, so that a control frame never waits for a whole backlog.
const FULL_BATCH_BYTES: usize = 32 * 1024;
/// Leaves room for a last frame of the usual size.
const FULL_BATCH_CAPACITY: usize = FULL_BATCH_BYTES + MIN_BUSY_BATCH_BYTES;
const MIN_BUSY_BATCH_BYTES: usize = 4 * 1024;

/// Frames of one class keep their order. Control frames overtake the data frames that are still queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameClass {
    Control,
    Data,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum QueueStatus {
    Open,
    /// Queued frames are still written.
    Closing,
    Aborted,
    Overflowed,
}

/// Encoded frames that the connection has not taken yet.
#[derive(Default)]
struct QueuedFrames {
    control: Vec<u8>,
    data_batches: VecDeque<Vec<u8>>,
    byte_count: usize,
    /// Whether the last data batch was long. The next then starts with its full capacity, so that it never moves.
    is_busy: bool,
}

impl QueuedFrames {
    fn push_frame(&mut self, class: FrameClass, message: &impl Message, frame_bytes: usize) {
        let buffer = match (class, self.data_batches.back_mut()) {
            (FrameClass::Control, _) => &mut self.control,
            (_, Some(batch)) if batch.len() < FULL_BATCH_BYTES => batch,
            _ => {
                self.data_batches.push_back_mut(Vec::with_capacity(if self.is_busy { FULL_BATCH_CAPACITY } else { 0 }))
            }
        };
        buffer.reserve(frame_bytes);
        encode_frame(message, buffer);
        self.byte_count += frame_bytes;
    }

    /// Returns the control frames followed by the oldest data batch.
    fn pop_batch(&mut self) -> Vec<u8> {
        let mut batch = self.data_batches.pop_front().unwrap_or_default();
        self.is_busy = batch.len() >= MIN_BUSY_BATCH_BYTES;
        if !self.control.is_empty() {
            self.control.append(&mut batch);
            batch = mem::take(&mut self.control);
        }
        self.byte_count -= batch.len();
        batch
    }
}

pub(crate) struct SendQueue {
    pub(crate) limits: FrameLimits,
    pub(crate) status: QueueStatus,
    frames: QueuedFrames,
    /// Size of the batch that the connection has taken and is still writing.
    batch_bytes: usize,
    /// Size of the part of an inbound frame that has arrived.
    pub(crate) partial_frame_bytes: usize,
    pub(crate) waker: Option<Waker>,
}

impl SendQueue {
    pub(crate) fn has_frames(&self) -> bool {
        self.frames.byte_count > 0
    }

    /// Takes the bytes to write next, which are empty if nothing is queued. The previous batch counts as written.
    pub(crate) fn take_batch(&mut self) -> Vec<u8> {
        let batch = if self.has_frames() { self.frames.pop_batch() } else { Vec::new() };
        self.batch_bytes = batch.len();
        batch
    }

    fn get_unsent_bytes(&self) -> usize {
        self.batch_bytes + self.frames.byte_count
    }

    fn wake_connection(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    fn discard_frames(&mut self, status: QueueStatus) {
        self.status = status;
        (self.frames, self.batch_bytes, self.partial_frame_bytes) = (QueuedFrames::default(), 0, 0);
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
            frames: QueuedFrames::default(),
            batch_bytes: 0,
            partial_frame_bytes: 0,
            waker: None,
        };
        Self(Arc::new(Mutex::new(queue)))
    }

    pub(crate) fn lock_queue(&self) -> MutexGuard<'_, SendQueue> {
        self.0.lock().expect("no code panics while it holds the send queue")
    }

    /// Queues `message` as a data frame. See [`FrameSender::send_frame_as`].
    pub fn send_frame(&self, message: &impl Message) -> Result<usize, TransportError> {
        self.send_frame_as(FrameClass::Data, message)
    }

    /// Queues `message` and returns the frame's size. A full queue fails the connection, so the remote sees no gap.
    pub fn send_frame_as(&self, class: FrameClass, message: &impl Message) -> Result<usize, TransportError> {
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
        if queue.get_unsent_bytes() + frame_bytes > limits.max_queued_bytes {
            queue.discard_frames(QueueStatus::Overflowed);
            return Err(TransportError::SendQueueFull { maximum: limits.max_queued_bytes });
        }
        queue.frames.push_frame(class, message, frame_bytes);
        queue.wake_connection();
        Ok(frame_bytes)
    }

    /// Bytes that the remote makes this end hold: frames that it has not read, and one that it has not finished.
    pub fn get_buffered_bytes(&self) -> usize {
        let queue = self.lock_queue();
        queue.get_unsent_bytes() + queue.partial_frame_bytes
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

/// Aborts the connections that buffer the most, until the rest buffer at most `max_total_bytes`. Returns their number.
pub fn abort_slowest_connections<'a>(senders: impl Iterator<Item = &'a FrameSender>, max_total_bytes: usize) -> usize {
    let mut queues: Vec<_> = senders.map(|sender| (sender.get_buffered_bytes(), sender)).collect();
    queues.sort_unstable_by_key(|(buffered_bytes, _)| *buffered_bytes);
    let (mut total_bytes, mut aborted_count) = (0, 0);
    for (buffered_bytes, sender) in queues {
        total_bytes += buffered_bytes;
        if total_bytes > max_total_bytes {
            sender.abort();
            aborted_count += 1;
        }
    }
    aborted_count
}
