//! A whole network on this machine: relay processes on loopback, a push gateway and an open issuer.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use selkie_protocol::push::GatewaySection;
use selkie_protocol::{
    MIN_RELAY_COUNT, Network, Parameters, RECOMMENDED_REPLICA_COUNT, RelayId, RelayKeys, Timestamp, check_replica_count,
};
use selkie_registry::issuer::{Issuer, LedgerStorage, Policy};
use selkie_relay::Config;
use selkie_storage::Storage;
use selkie_voucher::IssuerSecretKey;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::layout::PROVING_KEY_FILE;
use crate::{Blueprint, Layout, PortReservations, RelayBlueprint, RelayProcess, write_gateway_files};

/// The name of a devnet's gateway in its directory.
pub const GATEWAY_NAME: &str = "devnet";

const DEFAULT_RELAY_COUNT: usize = 9;
/// This many relays after the replicas are standbys.
const STANDBY_COUNT: usize = 2;
const RELAY_COUNTS: RangeInclusive<usize> = MIN_RELAY_COUNT..=1_000;
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A running local network. Dropping it kills the relays.
pub struct Devnet {
    layout: Layout,
    network: Arc<Network>,
    program: PathBuf,
    relays: Vec<Option<RelayProcess>>,
    gateway: Option<RelayProcess>,
    metrics_addresses: Vec<SocketAddr>,
    http: reqwest::Client,
    issuer: JoinSet<()>,
    _ports: PortReservations,
}

impl Devnet {
    /// Creates a network in `directory` or resumes the one there, and returns when every relay is ready.
    ///
    /// Each relay runs as `program relay --config FILE`. A new network has 9 relays unless `relay_count` is set, and
    /// six replicas, if it has so many relays, unless `replica_count` is set.
    pub async fn start(
        directory: &Path,
        relay_count: Option<usize>,
        replica_count: Option<usize>,
        program: &Path,
    ) -> Result<Self> {
        let layout = Layout::new(directory);
        let mut ports = PortReservations::default();
        let is_new = !layout.get_network_file().exists();
        if is_new {
            create_network(&layout, relay_count.unwrap_or(DEFAULT_RELAY_COUNT), replica_count, &mut ports)?;
        }
        let network = Arc::new(Network::load(&layout.get_network_file())?);
        let count = network.file.relays.len();
        if let Some(expected_count) = relay_count {
            ensure!(
                count == expected_count,
                "the network in {} has {count} relays, not {expected_count}",
                directory.display()
            );
        }
        ensure!(
            replica_count.is_none_or(|expected_count| expected_count == network.genesis.replicas().keys().len()),
            "the network in {} was created with {} replicas; change that with `selkie roster add-replica` or `remove-replica`",
            directory.display(),
            network.genesis.replicas().keys().len()
        );
        let configs = (0..count).map(|index| Config::load(&layout.get_relay(index).config_file));
        let configs = configs.collect::<Result<Vec<_>, _>>()?;
        // A network of release 0.3.0 has no gateway.
        let gateway_file = Some(layout.get_gateway().config_file).filter(|path| path.exists());
        let gateway_config = gateway_file.as_deref().map(selkie_gateway::Config::load).transpose()?;
        let issuer_url = &network.file.issuer.url;
        let issuer_address = issuer_url.trim_start_matches("http://").parse();
        let issuer_address =
            issuer_address.with_context(|| format!("issuer.url {issuer_url} is not http://IP:PORT"))?;
        if !is_new {
            let addresses = configs.iter().flat_map(|config| [config.listen_address, config.metrics_address]);
            let gateway_addresses =
                gateway_config.iter().flat_map(|config| [config.listen_address, config.metrics_address]);
            let reserved = addresses
                .chain(gateway_addresses)
                .chain([issuer_address])
                .try_for_each(|address| ports.reserve_address(address));
            reserved.with_context(|| format!("the network in {} may be running already", directory.display()))?;
        }

        let mut devnet = Self {
            issuer: start_issuer(&layout, network.clone(), issuer_address).await?,
            layout,
            network,
            program: program.into(),
            relays: configs.iter().map(|_| None).collect(),
            gateway: None,
            metrics_addresses: configs.iter().map(|config| config.metrics_address).collect(),
            http: selkie_voucher::configure_http_client().no_proxy().timeout(Duration::from_secs(2)).build()?,
            _ports: ports,
        };
        (0..count).try_for_each(|index| devnet.restart_relay(index))?;
        if gateway_config.is_some() {
            devnet.restart_gateway().await?;
        }
        for index in 0..count {
            devnet.wait_until_ready(index).await?;
        }
        Ok(devnet)
    }

    /// Returns the paths of the network's files.
    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Returns the number of relays, running or not.
    pub fn get_relay_count(&self) -> usize {
        self.relays.len()
    }

    /// Returns the index of the relay with `relay_id`.
    pub fn find_relay(&self, relay_id: RelayId) -> Option<usize> {
        let name = &self.network.genesis.get_relay(relay_id)?.name;
        self.network.file.relays.iter().position(|section| section.name == *name)
    }

    /// Ends the relay at `index` with SIGKILL.
    pub async fn kill_relay(&mut self, index: usize) -> Result<()> {
        self.relays[index].take().with_context(|| format!("relay {index} is not running"))?.kill().await
    }

    /// Starts the relay at `index` on its data directory.
    pub fn restart_relay(&mut self, index: usize) -> Result<()> {
        ensure!(self.relays[index].is_none(), "relay {index} is running");
        self.relays[index] = Some(RelayProcess::spawn(&self.program, &self.layout.get_relay(index), |_| {})?);
        Ok(())
    }

    /// Ends the gateway with SIGKILL.
    pub async fn kill_gateway(&mut self) -> Result<()> {
        self.gateway.take().context("the gateway is not running")?.kill().await
    }

    /// Starts the gateway on its data directory, and waits until it listens.
    pub async fn restart_gateway(&mut self) -> Result<()> {
        ensure!(self.gateway.is_none(), "the gateway is running");
        let (layout, start) = (self.layout.get_gateway(), Instant::now());
        let url = format!("http://{}/health", selkie_gateway::Config::load(&layout.config_file)?.metrics_address);
        let process = self.gateway.insert(RelayProcess::spawn(&self.program, &layout, |_| {})?);
        while self.http.get(&url).send().await.is_err() {
            let is_starting = process.poll_exit()?.is_none() && start.elapsed() < READY_TIMEOUT;
            ensure!(is_starting, "the gateway has not started:\n{}", process.read_log_tail());
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until the relay at `index` reports that it is ready. Fails if any relay ends meanwhile.
    pub async fn wait_until_ready(&mut self, index: usize) -> Result<()> {
        let url = format!("http://{}/ready", self.metrics_addresses[index]);
        let start = Instant::now();
        while !self.http.get(&url).send().await.is_ok_and(|response| response.status().is_success()) {
            for (other_index, process) in self.relays.iter_mut().enumerate() {
                if let Some(process) = process
                    && let Some(status) = process.poll_exit()?
                {
                    bail!("relay {other_index} ended with {status}:\n{}", process.read_log_tail());
                }
            }
            let log_file = self.layout.get_relay(index).log_file;
            ensure!(
                start.elapsed() < READY_TIMEOUT,
                "relay {index} is not ready after {READY_TIMEOUT:?}; see {}",
                log_file.display()
            );
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns the relays that have ended by themselves since the last call.
    pub fn poll_exits(&mut self) -> Result<Vec<(usize, ExitStatus)>> {
        let mut exits = Vec::new();
        for (index, process) in self.relays.iter_mut().enumerate() {
            if let Some(status) = process.as_mut().map(RelayProcess::poll_exit).transpose()?.flatten() {
                exits.push((index, status));
                *process = None;
            }
        }
        Ok(exits)
    }

    /// Stops the issuer, the gateway and all relays, and waits for them to end.
    pub async fn stop(mut self) -> Result<()> {
        self.issuer.shutdown().await;
        let stops =
            JoinSet::from_iter(self.relays.drain(..).chain([self.gateway.take()]).flatten().map(RelayProcess::stop));
        stops.join_all().await.into_iter().collect()
    }
}

fn create_network(
    layout: &Layout,
    relay_count: usize,
    replica_count: Option<usize>,
    ports: &mut PortReservations,
) -> Result<()> {
    ensure!(RELAY_COUNTS.contains(&relay_count), "the relay count {relay_count} is outside {RELAY_COUNTS:?}");
    let replica_count = replica_count.unwrap_or(RECOMMENDED_REPLICA_COUNT.min(relay_count));
    check_replica_count(replica_count)?;
    ensure!(replica_count <= relay_count, "the replica count {replica_count} exceeds the relay count {relay_count}");
    let proving_key_file = layout.get_directory().join(PROVING_KEY_FILE);
    let relay_directories = (0..relay_count).map(|index| layout.get_relay(index).directory);
    for path in [proving_key_file, layout.get_operator_key_file(), layout.get_issuer_key_file()]
        .into_iter()
        .chain(relay_directories)
        .chain([layout.get_gateway().directory])
    {
        ensure!(!path.exists(), "{} already exists, without a network.toml beside it", path.display());
    }
    let rng = &mut rand::rng();
    let mut relays = Vec::new();
    for index in 0..relay_count {
        let (address, metrics_address) = (ports.reserve_any()?, ports.reserve_any()?);
        let relay = RelayBlueprint {
            index,
            keys: RelayKeys::generate(rng),
            region: "local".into(),
            owner: String::new(),
            provider: String::new(),
            capacity: None,
            address: address.to_string(),
            is_replica: index < replica_count,
            is_standby: (replica_count..replica_count + STANDBY_COUNT).contains(&index),
        };
        relay.write_files(layout, address, |config| config.metrics_address = metrics_address)?;
        relays.push(relay);
    }
    let (gateway_keys, gateway_address) = (RelayKeys::generate(rng), ports.reserve_any()?);
    let gateway_config = selkie_gateway::Config::for_loopback(gateway_address, ports.reserve_any()?);
    write_gateway_files(
        layout,
        &gateway_keys,
        selkie_gateway::Config { threads: NonZeroUsize::new(2), ..gateway_config },
    )?;
    let (proving_key, verifying_key) = selkie_rln::generate_keys(rng);
    let blueprint = Blueprint {
        cells: Default::default(),
        name: "devnet",
        first_epoch: Timestamp::from(SystemTime::now()).epoch().previous(),
        parameters: Parameters::default(),
        proving_key: &proving_key,
        verifying_key: &verifying_key,
        operator_keys: &RelayKeys::generate(rng),
        issuer_key: &IssuerSecretKey::generate(rng),
        issuer_url: format!("http://{}", ports.reserve_any()?),
        relays: &relays,
        gateways: vec![GatewaySection::new(&gateway_keys, GATEWAY_NAME, &gateway_address.to_string())],
    };
    blueprint.write_files(layout).map(drop)
}

/// Serves vouchers to anyone, until the returned set is dropped.
async fn start_issuer(layout: &Layout, network: Arc<Network>, address: SocketAddr) -> Result<JoinSet<()>> {
    let key = IssuerSecretKey::from_pem(&fs_err::read_to_string(layout.get_issuer_key_file())?)?;
    let storage = LedgerStorage {
        data: Storage::open(&layout.get_issuer_directory())?,
        mirror: Storage::open(&layout.get_issuer_mirror_directory())?,
    };
    let issuer = Issuer::open(network, key, storage, Policy::Open)?;
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    Ok(JoinSet::from_iter([async { _ = issuer.serve(listener, std::future::pending()).await }]))
}
