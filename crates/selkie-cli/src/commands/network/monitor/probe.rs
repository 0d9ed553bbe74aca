//! The end-to-end probe: a member sends a text to a channel of its own, and waits until its subscription delivers it.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use selkie_client::{Client, MessageUid, SendOptions};
use selkie_protocol::Network;
use tokio::sync::watch;

use super::snapshot::Snapshot;
use crate::timeout::apply_timeout;

const CHANNEL_NAME: &str = "selkie-monitor-probe";
/// Uses at most 4 of an epoch's 20 messages.
const PROBE_INTERVAL: Duration = Duration::from_secs(15);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time between [`Client::prepare_for`] and the send, in which a user would type.
const PREPARATION_DELAY: Duration = Duration::from_secs(2);
const LATENCY_BOUNDS_S: [f64; 10] = [0.05, 0.1, 0.2, 0.3, 0.5, 0.7, 1.0, 2.0, 5.0, 10.0];

pub(super) struct Probe {
    client: Client,
}

impl Probe {
    /// Fails unless `client` has registered with `network`.
    pub fn new(client: Client, network: &Network) -> Result<Self> {
        let home_network = &client.environment().network;
        ensure!(home_network.id == network.id, "--home belongs to another network, {:?}", home_network.file.name);
        client.get_identity()?;
        if client.check_chat(CHANNEL_NAME).is_err() {
            client.create_channel(CHANNEL_NAME)?;
        }
        Ok(Self { client })
    }

    /// Replaces `output` after each probe.
    pub async fn send_probes(self, output: watch::Sender<Snapshot>) -> Infallible {
        let (latencies, failures) = (Histogram::new(LATENCY_BOUNDS_S), Counter::<u64>::default());
        loop {
            let next_probe = tokio::time::sleep(PROBE_INTERVAL);
            let result = self.measure_latency().await;
            match &result {
                Ok(latency) => latencies.observe(latency.as_secs_f64()),
                Err(error) => {
                    failures.inc();
                    tracing::warn!("the probe has failed: {error:#}");
                }
            }
            let mut snapshot = Snapshot::new();
            snapshot.add_gauge("probe_up", "1 if the last probe has arrived within 10 s", result.is_ok());
            snapshot.registry.register(
                "probe_latency_seconds",
                "From a probe's send to its arrival",
                latencies.clone(),
            );
            snapshot.registry.register("probe_failures", "Probes that have not arrived in time", failures.clone());
            output.send_replace(snapshot);
            next_probe.await;
        }
    }

    /// Deletes its message afterwards, so neither the history nor the outbox grows.
    async fn measure_latency(&self) -> Result<Duration> {
        self.client.prepare_for(CHANNEL_NAME)?;
        tokio::time::sleep(PREPARATION_DELAY).await;
        let (start_time, options) =
            (Instant::now(), SendOptions { lifetime: Some(PROBE_TIMEOUT), ..Default::default() });
        let id = self.client.send_with(CHANNEL_NAME, b"probe", &options)?;
        let result = apply_timeout(Some(PROBE_TIMEOUT), self.wait_for_message(id)).await;
        let latency = start_time.elapsed();
        self.client.delete_message(CHANNEL_NAME, id)?;
        result?.map(|()| latency)
    }

    /// Deletes the other messages that arrive, which an earlier process has sent.
    async fn wait_for_message(&self, id: MessageUid) -> Result<()> {
        loop {
            let received_id = self.client.receive(Some(CHANNEL_NAME)).await?.id;
            if received_id == id {
                return Ok(());
            }
            self.client.delete_message(CHANNEL_NAME, received_id)?;
        }
    }
}
