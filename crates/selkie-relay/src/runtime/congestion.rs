//! Congestion control for a relay's sockets on Linux. `journal/transport.md` has the measurements.
//!
//! Under random loss, CUBIC's window shrinks below a busy link's traffic, and frames queue for seconds. BBR's does not, but
//! every 10 s BBR holds a connection to 4 packets for 200 ms, to drain the queue that it may have built. A link that never
//! fills its socket's buffer has built none, so it restarts BBR before that probe is due.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use selkie_transport::{BoxedStream, TlsStream};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use super::send_limiter::Socket;

const RESTART_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps a backlog out of the kernel's buffer and in the send queue, where control frames overtake it.
const MAX_UNSENT_SOCKET_BYTES: u32 = 64 * 1024;

/// Sets up the socket of a link to another relay. Without BBR it keeps the system's algorithm.
pub(super) fn configure_link(stream: TlsStream<Socket>) -> io::Result<BoxedStream> {
    let socket = SockRef::from(&stream.get_ref().0.stream);
    socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)?;
    Ok(match select_bbr(&socket) {
        Ok(()) => Box::new(RestartingStream { stream, timer: RestartTimer { start_time: Instant::now() } }),
        Err(_) => Box::new(stream),
    })
}

/// Fails unless the kernel has loaded the module `tcp_bbr`. A listener passes the choice on to accepted sockets.
pub(super) fn select_bbr(socket: &SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_congestion(b"bbr")
}

/// The kernel ignores a request for the current algorithm, and keeps the congestion window through a change.
fn restart_bbr(socket: &SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_congestion(b"reno")?;
    select_bbr(socket)
}

/// Decides when BBR restarts.
struct RestartTimer {
    start_time: Instant,
}

impl RestartTimer {
    /// Returns whether a restart is due after a write at `now`. A write that `is_blocked` postpones it.
    fn record_write(&mut self, now: Instant, is_blocked: bool) -> bool {
        let is_due = !is_blocked && now >= self.start_time + RESTART_INTERVAL;
        if is_blocked || is_due {
            self.start_time = now;
        }
        is_due
    }
}

/// A link's stream, which restarts BBR while its writes do not block.
struct RestartingStream {
    stream: TlsStream<Socket>,
    timer: RestartTimer,
}

impl RestartingStream {
    fn observe_write<T>(&mut self, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if self.timer.record_write(Instant::now(), poll.is_pending()) {
            restart_bbr(&SockRef::from(&self.stream.get_ref().0.stream))?;
        }
        poll
    }
}

impl AsyncRead for RestartingStream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for RestartingStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.observe_write(poll)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_flush(context);
        self.observe_write(poll)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bbr_restarts_before_its_probe_unless_writes_block() {
        let start_time = Instant::now();
        let mut timer = RestartTimer { start_time };
        let restart_seconds = (0..40).filter(|&second| {
            let is_blocked = (12..30).contains(&second) && second % 4 == 0;
            timer.record_write(start_time + Duration::from_secs(second), is_blocked)
        });
        assert_eq!(Vec::from_iter(restart_seconds), [5, 10, 33, 38]);
    }
}
