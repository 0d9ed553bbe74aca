//! Frames in both directions over one byte stream.

use std::{
    future::poll_fn,
    mem::MaybeUninit,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use prost::Message;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{FrameDecoder, FrameLimits, FrameSender, TransportError, send_queue::QueueStatus};

/// The largest TLS record. The buffer is on the stack, so an idle connection holds none.
const READ_CHUNK_BYTES: usize = 16 * 1024;

/// A framed connection. One task owns it, and any number of [`FrameSender`]s queue frames on it.
///
/// Queued frames are written while one of the async methods is awaited. All of them are cancel-safe.
pub struct Connection<S> {
    stream: S,
    decoder: FrameDecoder,
    sender: FrameSender,
    /// The batch that was last taken from the send queue, and how much of it the stream has accepted.
    batch: Vec<u8>,
    batch_offset: usize,
    needs_flush: bool,
    received_bytes: u64,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    /// Frames `stream`, which is usually the result of a TLS handshake.
    pub fn new(stream: S, limits: FrameLimits) -> Self {
        let sender = FrameSender::new(limits);
        Self {
            stream,
            decoder: FrameDecoder::default(),
            sender,
            batch: Vec::new(),
            batch_offset: 0,
            needs_flush: false,
            received_bytes: 0,
        }
    }

    /// The handle that queues frames. Clone it to send from elsewhere.
    pub fn sender(&self) -> &FrameSender {
        &self.sender
    }

    /// Plaintext bytes read from the stream so far.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// Bytes that have been read from the stream, and not yet returned in a frame.
    pub fn count_undecoded_bytes(&self) -> usize {
        self.decoder.get_buffered_bytes()
    }

    /// Waits for the next frame. Returns `None` once either end has closed the connection.
    pub async fn receive_frame<M: Message + Default>(&mut self) -> Result<Option<M>, TransportError> {
        Ok(self.receive_body().await?.map(M::decode).transpose()?)
    }

    /// Like [`Connection::receive_frame`], but leaves the frame's body encoded.
    pub async fn receive_body(&mut self) -> Result<Option<Bytes>, TransportError> {
        poll_fn(|context| match self.poll_closed(context) {
            Poll::Ready(result) => Poll::Ready(result.map(|()| None)),
            Poll::Pending => self.poll_frame(context),
        })
        .await
    }

    /// Waits until the stream has accepted every queued frame that is not deferred.
    pub async fn flush(&mut self) -> Result<(), TransportError> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Writes queued frames, without reading, until this end is closed. Use it to apply backpressure to the remote.
    pub async fn write_until_closed(&mut self) -> Result<(), TransportError> {
        poll_fn(|context| self.poll_closed(context)).await
    }

    fn poll_closed(&mut self, context: &mut Context<'_>) -> Poll<Result<(), TransportError>> {
        let mut queue = self.sender.lock_queue();
        let (status, is_idle) = (queue.status, !queue.has_frames() && !self.needs_flush);
        match status {
            QueueStatus::Aborted => return Poll::Ready(Ok(())),
            QueueStatus::Overflowed => {
                return Poll::Ready(Err(TransportError::SendQueueFull { maximum: queue.limits.max_queued_bytes }));
            }
            QueueStatus::Open | QueueStatus::Closing => queue.waker = Some(context.waker().clone()),
        }
        drop(queue);
        if !is_idle {
            ready!(self.poll_flush(context))?;
        }
        if status == QueueStatus::Open {
            return Poll::Pending;
        }
        Pin::new(&mut self.stream).poll_shutdown(context).map_err(Into::into)
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<(), TransportError>> {
        while self.batch_offset < self.batch.len() || self.take_batch() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.batch[self.batch_offset..]))? {
                0 => return Poll::Ready(Err(TransportError::Closed)),
                written_bytes => self.batch_offset += written_bytes,
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.needs_flush = false;
        Poll::Ready(Ok(()))
    }

    /// Replaces `batch` with the next one, and returns whether there was any.
    fn take_batch(&mut self) -> bool {
        (self.batch, self.batch_offset) = (self.sender.lock_queue().take_batch(), 0);
        self.needs_flush |= !self.batch.is_empty();
        !self.batch.is_empty()
    }

    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, TransportError>> {
        let max_frame_bytes = self.sender.lock_queue().limits.max_inbound_frame_bytes;
        loop {
            if let Some(body) = self.decoder.pop_frame(max_frame_bytes)? {
                return Poll::Ready(Ok(Some(body)));
            }
            self.sender.lock_queue().partial_frame_bytes = self.decoder.get_buffered_bytes();
            let mut storage = [const { MaybeUninit::uninit() }; READ_CHUNK_BYTES];
            let mut chunk = ReadBuf::uninit(&mut storage);
            match ready!(Pin::new(&mut self.stream).poll_read(context, &mut chunk)) {
                // Frames delimit themselves, so a missing TLS close_notify hides no truncation.
                Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {}
                result => result?,
            }
            if chunk.filled().is_empty() {
                return Poll::Ready(if self.decoder.is_empty() {
                    Ok(None)
                } else {
                    Err(TransportError::TruncatedFrame)
                });
            }
            self.received_bytes += chunk.filled().len() as u64;
            self.decoder.push_bytes(chunk.filled());
        }
    }
}

impl<S> Drop for Connection<S> {
    fn drop(&mut self) {
        self.sender.abort();
    }
}
