//! A stream that tells its reader when the bytes were written.
//!
//! A relay reads its sockets only every few milliseconds. A real network's delay runs meanwhile, so a simulated one must
//! count from the write, not from that read. Each write is its length (4 bytes), its Unix time in microseconds (8) and
//! its data.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, UNIX_EPOCH};

use bytes::{Buf, BufMut, BytesMut};
use selkie_transport::BoxedStream;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};

const HEADER_BYTES: usize = 12;
/// A relay's longest sleep. Any further wait is overload or a difference of clocks, and stays in the latency.
const MAX_AGE: Duration = Duration::from_millis(10);

fn read_clock_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// The time at which the bytes of a stream's last read were written.
#[derive(Clone, Default)]
pub struct WriteTime(Arc<AtomicU64>);

impl WriteTime {
    pub fn get_age(&self) -> Duration {
        Duration::from_micros(read_clock_us().saturating_sub(self.0.load(Relaxed))).min(MAX_AGE)
    }
}

/// Both ends of a connection must be one.
pub struct StampedStream {
    /// Limited to the rest of the write that is being read.
    stream: Take<BoxedStream>,
    header: Vec<u8>,
    unsent: BytesMut,
    pub write_time: WriteTime,
}

impl StampedStream {
    pub fn new(stream: BoxedStream) -> Self {
        Self { stream: stream.take(0), header: Vec::new(), unsent: BytesMut::new(), write_time: WriteTime::default() }
    }
}

impl AsyncRead for StampedStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, header, write_time, .. } = self.get_mut();
        while stream.limit() == 0 {
            let mut storage = [0; HEADER_BYTES];
            let mut rest = ReadBuf::new(&mut storage[header.len()..]);
            ready!(Pin::new(stream.get_mut()).poll_read(context, &mut rest))?;
            if rest.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            header.extend_from_slice(rest.filled());
            if header.len() == HEADER_BYTES {
                let mut fields = &header[..];
                stream.set_limit(fields.get_u32().into());
                write_time.0.store(fields.get_u64(), Relaxed);
                header.clear();
            }
        }
        Pin::new(stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for StampedStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        if !self.unsent.is_empty() {
            ready!(self.as_mut().poll_flush(context))?;
        }
        self.unsent.put_u32(data.len() as u32);
        self.unsent.put_u64(read_clock_us());
        self.unsent.put_slice(data);
        Poll::Ready(Ok(data.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { stream, unsent, .. } = self.get_mut();
        while !unsent.is_empty() {
            match ready!(Pin::new(stream.get_mut()).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_bytes => unsent.advance(written_bytes),
            }
        }
        Pin::new(stream.get_mut()).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(self.stream.get_mut()).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn data_passes_in_any_fragments_with_the_time_of_its_write() {
        let (sender, receiver) = tokio::io::duplex(5);
        let (mut sender, mut receiver) = (StampedStream::new(Box::new(sender)), StampedStream::new(Box::new(receiver)));
        let start_time_us = read_clock_us();
        tokio::spawn(async move {
            for text in ["first ", "", "second"] {
                sender.write_all(text.as_bytes()).await.unwrap();
            }
            sender.shutdown().await.unwrap();
        });
        let mut text = String::new();
        receiver.read_to_string(&mut text).await.unwrap();
        assert_eq!(text, "first second");
        assert!((start_time_us..=read_clock_us()).contains(&receiver.write_time.0.load(Relaxed)));
    }
}
