//! A phone's link with a delay and a rate in each direction. Its connections share a queue of unlimited length.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use selkie_client::{BoxedStream, DialFuture, Dialer, TcpDialer};
use selkie_protocol::RelayId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES: usize = 4096;
/// Ethernet, IP and TCP headers.
const HEADER_FACTOR: f64 = 1514.0 / 1448.0;

#[derive(Clone)]
struct Direction {
    kbit_s: u64,
    delay: Duration,
    idle_time: Arc<Mutex<Instant>>,
}

#[derive(Clone)]
pub struct SlowDialer([Direction; 2]);

impl SlowDialer {
    pub fn new(uplink_kbit_s: u64, downlink_kbit_s: u64, delay: Duration) -> Self {
        let create = |kbit_s| Direction { kbit_s, delay, idle_time: Arc::new(Mutex::new(Instant::now())) };
        Self([uplink_kbit_s, downlink_kbit_s].map(create))
    }
}

impl Direction {
    async fn copy_bytes(self, mut reader: impl AsyncRead + Unpin, mut writer: impl AsyncWrite + Unpin) {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let read = async move {
            let mut chunk = [0; CHUNK_BYTES];
            while let Ok(length @ 1..) = reader.read(&mut chunk).await {
                let duration = Duration::from_secs_f64(length as f64 * HEADER_FACTOR * 8e-3 / self.kbit_s as f64);
                let mut idle_time = self.idle_time.lock().unwrap();
                *idle_time = Instant::now().max(*idle_time) + duration;
                _ = sender.send((*idle_time + self.delay, chunk[..length].to_vec()));
            }
        };
        let write = async {
            while let Some((time, chunk)) = receiver.recv().await {
                sleep_until(time).await;
                writer.write_all(&chunk).await?;
            }
            writer.shutdown().await
        };
        _ = tokio::join!(read, write);
    }
}

impl Dialer for SlowDialer {
    fn dial(&self, relay_id: RelayId, address: &str) -> DialFuture {
        let (dial, Self([uplink, downlink])) = (TcpDialer.dial(relay_id, address), self.clone());
        Box::pin(async move {
            sleep(uplink.delay + downlink.delay).await;
            let (near, far) = tokio::io::duplex(16 * CHUNK_BYTES);
            let ((phone_reader, phone_writer), (relay_reader, relay_writer)) =
                (tokio::io::split(far), tokio::io::split(dial.await?));
            tokio::spawn(uplink.copy_bytes(phone_reader, relay_writer));
            tokio::spawn(downlink.copy_bytes(relay_reader, phone_writer));
            Ok(Box::new(near) as BoxedStream)
        })
    }
}
