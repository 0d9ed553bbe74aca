//! Times frames that phones send to an echoing relay, over TCP or QUIC.
//!
//! `phone_hop serve ADDRESS SECONDS`, then `phone_hop tcp|quic ADDRESS SECONDS PHONE_COUNT INTERVAL_S steady|redial|migrate`.
//! With `redial` and `migrate`, a phone changes its socket before each frame.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use selkie_transport::quic::{QuicSocket, accept_quic, connect_quic, listen_quic};
use selkie_transport::{BoxedStream, Connection, Endpoint, FrameLimits, PublicKey};
use selkie_transport::{connect_as_phone, connect_tcp, create_socket};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// Phones connect at random times within this period.
const ARRIVAL_PERIOD: Duration = Duration::from_secs(5);

struct Phone {
    uses_quic: bool,
    address: SocketAddr,
    relay_key: PublicKey,
    mean_interval: Duration,
    mode: String,
    end_time: Instant,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [role, address, seconds, rest @ ..] = &arguments[..] else { bail!("expected ROLE ADDRESS SECONDS") };
    let (address, end_time) = (address.parse()?, Instant::now() + Duration::from_secs(seconds.parse()?));
    let endpoint = Endpoint::new(&[1; 32]);
    let [phone_count, interval_s, mode] = rest else { return serve_phones(endpoint.into(), address, end_time).await };
    let (relay_key, mean_interval) = (endpoint.public_key(), Duration::from_secs_f64(interval_s.parse()?));
    let phone =
        Arc::new(Phone { uses_quic: role == "quic", address, relay_key, mean_interval, mode: mode.clone(), end_time });
    let phones: JoinSet<_> = (0..phone_count.parse()?).map(|_: u32| phone.clone().measure_echoes()).collect();
    let mut delays = phones.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    delays.sort_unstable();
    print!("{} echoes", delays.len());
    for percent in [50.0, 90.0, 99.0, 99.9] {
        if let Some(delay) = delays.get((delays.len() as f64 * percent / 100.0) as usize) {
            print!(", p{percent} {} ms", delay.as_millis());
        }
    }
    println!();
    Ok(())
}

async fn serve_phones(endpoint: Arc<Endpoint>, address: SocketAddr, end_time: Instant) -> Result<()> {
    let (socket, quic_listener) = (create_socket(address)?, listen_quic(&endpoint, address)?);
    socket.bind(address)?;
    let tcp_listener = socket.listen(4096)?;
    loop {
        tokio::select! {
            Ok((stream, _)) = tcp_listener.accept() => {
                let endpoint = endpoint.clone();
                tokio::spawn(async move { echo_frames(Box::new(endpoint.accept(stream).await?.0)).await });
            }
            Some(incoming) = quic_listener.accept() => {
                tokio::spawn(async move { echo_frames(Box::new(accept_quic(incoming).await?)).await });
            }
            () = sleep_until(end_time) => return Ok(()),
        }
    }
}

async fn echo_frames(stream: BoxedStream) -> Result<()> {
    let mut connection = Connection::new(stream, FrameLimits::MEMBER);
    while let Some(frame) = connection.receive_frame::<Vec<u8>>().await? {
        connection.sender().send_frame(&frame)?;
    }
    Ok(())
}

impl Phone {
    async fn dial_relay(&self) -> Result<(Connection<BoxedStream>, Option<QuicSocket>)> {
        let (stream, socket): (BoxedStream, _) = if self.uses_quic {
            let (stream, socket) = connect_quic(self.address, &self.relay_key).await?;
            (Box::new(stream), Some(socket))
        } else {
            (Box::new(connect_as_phone(connect_tcp(self.address).await?, &self.relay_key).await?), None)
        };
        Ok((Connection::new(stream, FrameLimits::PHONE), socket))
    }

    async fn measure_echoes(self: Arc<Self>) -> Result<Vec<Duration>> {
        sleep(ARRIVAL_PERIOD.mul_f64(rand::random())).await;
        let ((mut connection, mut socket), mut delays) = (self.dial_relay().await?, Vec::new());
        exchange_frame(&mut connection).await?;
        loop {
            let interval = self.mean_interval.mul_f64(-(1.0 - rand::random::<f64>()).ln());
            sleep_until(self.end_time.min(Instant::now() + interval)).await;
            let start_time = Instant::now();
            match self.mode.as_str() {
                _ if start_time >= self.end_time => return Ok(delays),
                "redial" => (connection, socket) = self.dial_relay().await?,
                "migrate" => socket.as_ref().context("only QUIC migrates")?.migrate_connection()?,
                _ => {}
            }
            exchange_frame(&mut connection).await?;
            delays.push(start_time.elapsed());
        }
    }
}

/// The sizes are about those of the peak workload's messages with their proofs.
async fn exchange_frame(connection: &mut Connection<BoxedStream>) -> Result<()> {
    let frame_bytes = match rand::random_range(0..100) {
        0 => 17_000,
        1..15 => 1_600,
        _ => 700,
    };
    let frame = vec![rand::random::<u8>(); frame_bytes];
    connection.sender().send_frame(&frame)?;
    ensure!(connection.receive_frame().await? == Some(frame), "the echo differs from the frame");
    Ok(())
}
