//! `selkie network monitor`: polls the whole network, and serves the latest results to Prometheus.
//!
//! A scrape never waits for the network. The relays, the services and the probe each have a loop, so a timeout in one delays
//! no other.

mod probe;
mod report_metrics;
mod services;
mod snapshot;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::encoding::text::{encode_eof, encode_registry};
use selkie_client::Environment;
use selkie_protocol::push::GatewayInfo;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;

use self::probe::Probe;
use self::services::ServicePoller;
use self::snapshot::Snapshot;
use super::status::build_report;
use crate::home::Home;
use crate::output::print_notice;
use crate::shutdown::watch_signals;
use crate::timeout::{apply_timeout, parse_seconds};

const MAX_CONNECTION_COUNT: usize = 16;
const INTERVAL_RANGE_S: std::ops::RangeInclusive<f64> = 1.0..=60.0;
/// Exceeds the 80 s that the queries of 1,000 silent relays take.
const POLL_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Arguments {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Serves /metrics without authentication
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9760")]
    listen: SocketAddr,
    /// The pause between two polls, from 1 to 60
    #[arg(long, value_name = "SECONDS", default_value = "15", value_parser = parse_interval)]
    interval: Duration,
    /// Also time a message that the member of --home sends to itself every 15 s
    #[arg(long)]
    probe: bool,
}

fn parse_interval(text: &str) -> Result<Duration> {
    let interval = parse_seconds(text)?;
    ensure!(INTERVAL_RANGE_S.contains(&interval.as_secs_f64()), "it is outside {INTERVAL_RANGE_S:?}");
    Ok(interval)
}

pub async fn run_monitor(arguments: Arguments, home: &Home) -> Result<()> {
    let Arguments { network: network_file, listen: address, interval, probe: has_probe } = arguments;
    let environment = Environment::load(&network_file)?;
    let service_poller = ServicePoller::new(&environment.network)?;
    let probe = has_probe.then(|| Probe::new(home.open_client()?, &environment.network)).transpose()?;
    let shutdown = watch_signals()?;
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    print_notice(format_args!("Serving http://{}/metrics", listener.local_addr()?));

    let [relay_snapshot, service_snapshot, probe_snapshot] = [(); 3].map(|()| watch::Sender::new(Snapshot::new()));
    let snapshots = [&relay_snapshot, &service_snapshot, &probe_snapshot].map(watch::Sender::subscribe);
    let (gateway_sender, gateways) = watch::channel(environment.network.genesis.gateways().to_vec());
    // The handshakes and checks of a large roster would otherwise add to the probe's latency.
    let runtime = selkie_relay::build_runtime()?;
    std::thread::spawn(move || runtime.block_on(poll_relays(&environment, interval, relay_snapshot, gateway_sender)));
    let router = Router::new().route("/metrics", get(async move || encode_snapshots(&snapshots)));
    tokio::select! {
        never = selkie_registry::serve_http(listener, router, MAX_CONNECTION_COUNT) => match never {},
        never = service_poller.poll_services(interval, gateways, service_snapshot) => match never {},
        Some(never) = async { Some(probe?.send_probes(probe_snapshot).await) } => match never {},
        () = shutdown => Ok(()),
    }
}

fn encode_snapshots(snapshots: &[watch::Receiver<Snapshot>]) -> impl axum::response::IntoResponse + use<> {
    let mut text = String::new();
    (snapshots.iter().try_for_each(|snapshot| encode_registry(&mut text, &snapshot.borrow().registry)))
        .and_then(|()| encode_eof(&mut text))
        .expect("writing to a String cannot fail");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

/// Replaces `output` after each poll. A failed poll has no series of relays, and leaves `gateways` as they are.
async fn poll_relays(
    environment: &Environment,
    interval: Duration,
    output: watch::Sender<Snapshot>,
    gateways: watch::Sender<Vec<GatewayInfo>>,
) -> Infallible {
    loop {
        let (start_time, mut snapshot) = (Instant::now(), Snapshot::new());
        let poll = async {
            let report = apply_timeout(Some(POLL_TIMEOUT), build_report(environment, start_time)).await??;
            gateways.send_replace(report.directory.gateways().to_vec());
            report_metrics::add_report(&mut snapshot, &report)
        };
        let result = poll.await.inspect_err(|error| tracing::warn!("the poll has failed: {error:#}"));
        let end_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        snapshot.add_gauge("up", "1 if a relay of the network file has answered the last poll", result.is_ok());
        snapshot.add_gauge("poll_duration_seconds", "Duration of the last poll", start_time.elapsed().as_secs_f64());
        snapshot.add_gauge("poll_timestamp_seconds", "Unix time of the last poll's end", end_time.as_secs_f64());
        output.send_replace(snapshot);
        sleep(interval).await;
    }
}
