//! Starts the network time for `selkie roster force-recovery` while no majority of the roster runs.
//!
//! Relays without it serve no view and isolate their replicas. So each replica is asked for its wall clock directly, and
//! the operator's command confirms those that agree with this machine's clock, provided that a majority's do.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use selkie_client::Session;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{MAX_REPLICA_COUNT, MIN_REPLICA_COUNT, RelayId, RelayInfo, Timestamp, wire};
use selkie_registry::sign_command;
use tokio::time::{sleep, timeout};

use super::CommandSigner;
use super::client::{build_status_request, extract_status};
use crate::commands::network_wait::apply_relay_timeout;

/// Half of the difference up to which relays take two clocks for equal.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(1500);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Each attempt waits this much longer for the registry's status.
const STATUS_TIMEOUT_STEP: Duration = Duration::from_secs(5);
/// Lets the replicas hear each other before their recovery is forced.
const HEARTBEAT_DELAY: Duration = Duration::from_secs(2);

/// What a replica with the right time has said.
struct ClockReport {
    recovery_id: u64,
    replica_count: usize,
}

impl CommandSigner {
    /// Waits until a replica answers through a session, which needs the network time, or that has failed for good.
    /// Returns the replicas whose clocks it has confirmed.
    pub(super) async fn start_network_time(&self) -> BTreeSet<RelayId> {
        let mut confirmed_ids = BTreeSet::new();
        let network = &self.client.environment.network;
        let mut status_timeout = STATUS_TIMEOUT_STEP;
        while timeout(status_timeout, self.client.fetch_status()).await.is_err() {
            status_timeout += STATUS_TIMEOUT_STEP;
            let checks = network.genesis.relays().map(async |relay| Some((relay, self.check_clock(relay).await?)));
            let (relays, reports): (Vec<_>, Vec<ClockReport>) = join_all(checks).await.into_iter().flatten().unzip();
            // The network file has only the first replica set, whose size can have changed.
            let set_size = reports.iter().map(|report| report.replica_count).max().unwrap_or(0);
            if relays.len() > set_size.clamp(MIN_REPLICA_COUNT, MAX_REPLICA_COUNT) / 2 {
                let recovery_ids = reports.iter().map(|report| report.recovery_id).collect();
                let action = Action::ConfirmClocks(wire::ConfirmClocks { recovery_ids });
                let request = sign_command(network, &self.keys, 0, action);
                join_all(relays.iter().map(|relay| self.call_relay(relay, &request))).await;
                confirmed_ids.extend(relays.iter().map(|relay| relay.id));
            } else {
                let replica_count = relays.len();
                tracing::warn!(replica_count, "retrying: too few replicas answer with this machine's time");
            }
            sleep(HEARTBEAT_DELAY).await;
        }
        confirmed_ids
    }

    /// Returns the report of the replica on `relay`, if its clock agrees with this machine's.
    async fn check_clock(&self, relay: &RelayInfo) -> Option<ClockReport> {
        let start_time = self.client.environment.clock.get_time();
        let status = extract_status(self.call_relay(relay, &build_status_request()).await?)?;
        let times = start_time - CLOCK_TOLERANCE..=self.client.environment.clock.get_time() + CLOCK_TOLERANCE;
        let replica = status.replicas.iter().find(|replica| replica.relay_id == relay.id.0)?;
        times
            .contains(&Timestamp(status.time_ms))
            .then_some(ClockReport { recovery_id: replica.recovery_id, replica_count: status.signer_ids.len() })
    }

    async fn call_relay(&self, relay: &RelayInfo, request: &wire::RegistryRequest) -> Option<wire::RegistryResponse> {
        apply_relay_timeout(relay, CALL_TIMEOUT, Session::call_registry_at(&self.client.environment, relay, request))
            .await
            .ok()?
            .ok()
    }
}
