//! Polls the issuer and the push gateways at the addresses that phones use.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use selkie_protocol::Network;
use selkie_protocol::push::GatewayInfo;
use selkie_registry::issuer::HEALTH_PATH;
use selkie_transport::{connect_as_phone, connect_tcp};
use tokio::sync::watch;

use super::super::status::QUERY_TIMEOUT;
use super::snapshot::Snapshot;
use crate::timeout::apply_timeout;

pub(super) struct ServicePoller {
    http_client: reqwest::Client,
    issuer_health_url: String,
}

impl ServicePoller {
    pub fn new(network: &Network) -> Result<Self> {
        let builder = selkie_voucher::configure_http_client().no_proxy().redirect(reqwest::redirect::Policy::none());
        let issuer_health_url = format!("{}{HEALTH_PATH}", network.file.issuer.url.trim_end_matches('/'));
        Ok(Self { http_client: builder.build()?, issuer_health_url })
    }

    /// Replaces `output` after each poll.
    pub async fn poll_services(
        &self,
        interval: Duration,
        gateways: watch::Receiver<Vec<GatewayInfo>>,
        output: watch::Sender<Snapshot>,
    ) -> Infallible {
        loop {
            let gateway_queries = join_all(gateways.borrow().clone().into_iter().map(async |gateway| {
                let is_up = run_query(&gateway.name, query_gateway(&gateway)).await;
                (vec![("gateway", gateway.name), ("id", gateway.id.to_string())], is_up)
            }));
            let (is_issuer_up, samples) = tokio::join!(run_query("issuer", self.query_issuer()), gateway_queries);
            let mut snapshot = Snapshot::new();
            snapshot.add_gauge("issuer_up", "1 if the issuer answers, and does not wait for its partner", is_issuer_up);
            snapshot.add_gauges(
                "gateway_up",
                "1 if the push gateway completes a handshake with its listed key",
                samples,
            );
            output.send_replace(snapshot);
            tokio::time::sleep(interval).await;
        }
    }

    async fn query_issuer(&self) -> Result<()> {
        let status = self.http_client.get(&self.issuer_health_url).send().await?.status();
        anyhow::ensure!(status.is_success(), "{} answers {status}", self.issuer_health_url);
        Ok(())
    }
}

async fn query_gateway(gateway: &GatewayInfo) -> Result<()> {
    connect_as_phone(connect_tcp(&gateway.address).await?, gateway.public_key.as_bytes()).await?;
    Ok(())
}

/// Returns whether `query` succeeds within [`QUERY_TIMEOUT`], and logs its error.
async fn run_query(service: &str, query: impl Future<Output = Result<()>>) -> bool {
    let result = async { apply_timeout(Some(QUERY_TIMEOUT), query).await? }.await;
    result.inspect_err(|error| tracing::warn!(service, "the service is down: {error:#}")).is_ok()
}
