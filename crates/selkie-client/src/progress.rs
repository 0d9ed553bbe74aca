//! Notices the bytes of a frame that is still arriving, so that timeouts can follow progress.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use selkie_protocol::wire;
use selkie_transport::{BoxedStream, ClientStream, Connection};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::io::InspectReader;

use crate::timing::{MAX_PACKET_INTERVAL, MAX_TIMEOUT_EXTENSION};
use crate::{Error, Result};

/// Set by each read below TLS, which releases only whole records.
#[derive(Clone, Default)]
pub struct ReadFlag(Arc<AtomicBool>);

impl ReadFlag {
    pub fn watch_stream(&self, stream: BoxedStream) -> BoxedStream {
        let flag = self.0.clone();
        Box::new(InspectReader::new(stream, move |_: &[u8]| flag.store(true, Ordering::Relaxed)))
    }
}

/// An authenticated connection to a proxy.
pub struct ProxyConnection {
    pub exporter: crate::TlsExporter,
    pub frames: Connection<ClientStream<BoxedStream>>,
    pub read_flag: ReadFlag,
}

impl ProxyConnection {
    /// Waits for the next frame, or returns `None` at the connection's end. Calls `report_progress` for each part of it.
    pub async fn receive_frame(&mut self, report_progress: impl Fn()) -> Option<wire::ProxyFrame> {
        let (mut receive, flag) = (pin!(self.frames.receive_frame()), &self.read_flag.0);
        let poll_frame = poll_fn(move |context| {
            flag.store(false, Ordering::Relaxed);
            let poll = receive.as_mut().poll(context);
            if poll.is_pending() && flag.load(Ordering::Relaxed) {
                report_progress();
            }
            poll
        });
        poll_frame.await.ok().flatten()
    }
}

/// When a part of an incomplete frame last arrived on any connection of one operation. Clones share it.
#[derive(Clone, Default)]
pub struct Downloads(watch::Sender<Option<Instant>>);

impl Downloads {
    pub async fn receive_frame(&self, connection: &mut ProxyConnection) -> Option<wire::ProxyFrame> {
        let frame = connection.receive_frame(|| _ = self.0.send_replace(Some(Instant::now()))).await;
        self.0.send_replace(None);
        frame
    }

    /// Waits while a frame keeps arriving.
    pub async fn wait_until_idle(&self) {
        let get_stall_time = || self.0.borrow().map(|time| time + MAX_PACKET_INTERVAL);
        let wait = async {
            while let Some(stall_time) = get_stall_time().filter(|&time| time > Instant::now()) {
                sleep_until(stall_time).await;
            }
        };
        _ = timeout(MAX_TIMEOUT_EXTENSION, wait).await;
    }

    /// Awaits `operation` for `duration`, and then for as long as a frame keeps arriving.
    pub async fn apply_timeout<T>(&self, duration: Duration, operation: impl Future<Output = T>) -> Result<T> {
        let expiry = async {
            sleep(duration).await;
            self.wait_until_idle().await;
        };
        tokio::select! {
            biased;
            output = operation => Ok(output),
            () = expiry => Err(Error::Timeout(duration)),
        }
    }
}
