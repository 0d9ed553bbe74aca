//! A stream whose incoming bytes arrive late, or not at all while the link is cut.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use selkie_transport::BoxedStream;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Instant, Sleep};

use super::path::{Delay, Path};
use super::stamp::{StampedStream, WriteTime};

/// The bytes in transit, like a TCP window. Beyond it the sender blocks.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const CHUNK_BYTES: usize = 16 << 10;
const CUT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// tokio rounds each timer up to a whole millisecond, which adds this much on average.
const TIMER_ROUNDING: Duration = Duration::from_micros(500);

/// Delays what is read from `stream` as `path` says, and holds it while `is_cut`, as TCP would. Writes pass unchanged.
pub fn delay_reads(stream: BoxedStream, path: Path, is_cut: impl Fn() -> bool + Send + Unpin + 'static) -> BoxedStream {
    wrap_stream(stream, path, is_cut, None)
}

/// The same for one end of a link between relays, where the delay counts from the other end's write.
pub fn delay_link(stream: BoxedStream, path: Path, is_cut: impl Fn() -> bool + Send + Unpin + 'static) -> BoxedStream {
    if path.round_trip.is_zero() {
        return delay_reads(stream, path, is_cut);
    }
    let stream = StampedStream::new(stream);
    let write_time = stream.write_time.clone();
    wrap_stream(Box::new(stream), path, is_cut, Some(write_time))
}

fn wrap_stream(
    stream: BoxedStream,
    path: Path,
    is_cut: impl Fn() -> bool + Send + Unpin + 'static,
    write_time: Option<WriteTime>,
) -> BoxedStream {
    let (source, writer) = tokio::io::split(stream);
    let timer = Box::pin(tokio::time::sleep(Duration::ZERO));
    let reader = DelayedReader {
        source: Some(source),
        path,
        is_cut,
        chunks: VecDeque::new(),
        write_time,
        last_write: None,
        queued_bytes: 0,
        timer,
    };
    Box::new(tokio::io::join(reader, writer))
}

struct DelayedReader<R, F> {
    /// `None` after the end of the stream or an error.
    source: Option<R>,
    path: Path,
    is_cut: F,
    /// What has been read, and when it arrives. An empty chunk is the end of the stream.
    chunks: VecDeque<(Instant, io::Result<Bytes>)>,
    write_time: Option<WriteTime>,
    /// When the newest chunk was sent, and its delay.
    last_write: Option<(Instant, Delay)>,
    queued_bytes: usize,
    timer: Pin<Box<Sleep>>,
}

impl<R: AsyncRead + Unpin, F> DelayedReader<R, F> {
    fn fill_queue(&mut self, context: &mut Context, now: Instant) {
        let mut storage = [const { std::mem::MaybeUninit::uninit() }; CHUNK_BYTES];
        while self.queued_bytes < MAX_QUEUED_BYTES
            && let Some(source) = &mut self.source
        {
            let mut buffer = ReadBuf::uninit(&mut storage);
            let Poll::Ready(result) = Pin::new(source).poll_read(context, &mut buffer) else { break };
            let chunk = Bytes::copy_from_slice(buffer.filled());
            if result.is_err() || chunk.is_empty() {
                self.source = None;
            }
            self.queued_bytes += chunk.len();
            let now = now - self.write_time.as_ref().map_or(Duration::ZERO, WriteTime::get_age);
            let delay = self.path.draw_delay(chunk.len(), &mut rand::rng());
            if let Some((send_time, last_delay)) = self.last_write.replace((now, delay))
                && let Some((arrival_time, _)) = self.chunks.back_mut()
            {
                *arrival_time = send_time + last_delay.apply_next_write(now - send_time).saturating_sub(TIMER_ROUNDING);
            }
            self.chunks.push_back((now + delay.duration.saturating_sub(TIMER_ROUNDING), result.map(|()| chunk)));
        }
    }
}

impl<R: AsyncRead + Unpin, F: Fn() -> bool + Unpin> AsyncRead for DelayedReader<R, F> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut now = Instant::now();
        self.fill_queue(context, now);
        let Some(&(arrival_time, _)) = self.chunks.front() else {
            return if self.source.is_some() { Poll::Pending } else { Poll::Ready(Ok(())) };
        };
        while arrival_time > now || (self.is_cut)() {
            let wake_time = if arrival_time > now { arrival_time } else { now + CUT_POLL_INTERVAL };
            self.timer.as_mut().reset(wake_time);
            ready!(self.timer.as_mut().poll(context));
            now = wake_time;
        }
        let mut chunk = self.chunks.pop_front().expect("the queue has a front").1?;
        let length = chunk.len().min(buffer.remaining());
        buffer.put_slice(&chunk[..length]);
        chunk.advance(length);
        self.queued_bytes -= length;
        if !chunk.is_empty() {
            self.chunks.push_front((arrival_time, Ok(chunk)));
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const PATH: Path = Path { round_trip: Duration::from_millis(200), loss_probability: 0.0 };

    #[tokio::test(start_paused = true)]
    async fn bytes_in_flight_overlap() {
        let (mut sender, receiver) = tokio::io::duplex(64);
        let start = Instant::now();
        tokio::spawn(async move {
            for byte in 0..3 {
                sender.write_u8(byte).await.unwrap();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
        let mut receiver = delay_reads(Box::new(receiver), PATH, || false);
        for (byte, expected_ms) in [(0, 100), (1, 110), (2, 120)] {
            assert_eq!((receiver.read_u8().await.unwrap(), start.elapsed().as_millis()), (byte, expected_ms));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn cut_holds_bytes_and_the_close_until_the_heal() {
        let (mut sender, receiver) = tokio::io::duplex(64);
        let is_cut = Arc::new(AtomicBool::new(true));
        let flag = is_cut.clone();
        let mut receiver = delay_reads(Box::new(receiver), PATH, move || flag.load(Ordering::Relaxed));
        sender.write_all(b"held").await.unwrap();
        drop(sender);
        let mut received = Vec::new();
        assert!(tokio::time::timeout(Duration::from_secs(60), receiver.read_to_end(&mut received)).await.is_err());
        assert!(received.is_empty());
        is_cut.store(false, Ordering::Relaxed);
        receiver.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"held");
    }
}
