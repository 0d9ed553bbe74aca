//! The keys and addresses of a new test network, and the files that hold them.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::Result;
use data_encoding::HEXLOWER;
use selkie_protocol::push::GatewaySection;
use selkie_protocol::{
    CapacitySection, CellsSection, Epoch, IssuerSection, NETWORK_FILE_VERSION, Network, NetworkFile, Parameters,
    ProofSection, RelayKeys, RelaySection,
};
use selkie_relay::{Config, create_first_start_file, create_secret_file, write_key_file};
use selkie_rln::{ProvingKey, VerifyingKey};
use selkie_voucher::IssuerSecretKey;

use crate::Layout;
use crate::layout::{GATEWAY_KEY_FILE, NETWORK_FILE, PROVING_KEY_FILE, RELAY_DATA_DIRECTORY, RELAY_KEY_FILE};

/// One relay of a test network.
#[derive(Clone, Debug)]
pub struct RelayBlueprint {
    /// Names the relay and its directory.
    pub index: usize,
    pub keys: RelayKeys,
    pub region: String,
    /// Empty if the relay declares none, like `provider`.
    pub owner: String,
    pub provider: String,
    /// What it declares, and is configured with.
    pub capacity: Option<CapacitySection>,
    /// The `host:port` that others connect to.
    pub address: String,
    pub is_replica: bool,
    pub is_standby: bool,
}

/// A test network.
pub struct Blueprint<'a> {
    pub name: &'a str,
    pub first_epoch: Epoch,
    pub parameters: Parameters,
    pub proving_key: &'a ProvingKey,
    pub verifying_key: &'a VerifyingKey,
    pub operator_keys: &'a RelayKeys,
    pub issuer_key: &'a IssuerSecretKey,
    pub issuer_url: String,
    pub cells: CellsSection,
    /// The first roster.
    pub relays: &'a [RelayBlueprint],
    /// The first push gateways.
    pub gateways: Vec<GatewaySection>,
}

impl Blueprint<'_> {
    /// Writes the network's keys and then `network.toml`, whose presence marks a complete directory.
    pub fn write_files(&self, layout: &Layout) -> Result<Network> {
        let proving_key = self.proving_key.to_bytes();
        let issuer_key = self.issuer_key.get_public_key().to_string();
        let network = Network::new(NetworkFile {
            version: NETWORK_FILE_VERSION,
            name: self.name.into(),
            first_epoch: self.first_epoch.0,
            operator_key: HEXLOWER.encode(self.operator_keys.public_key().as_bytes()),
            keys: None,
            restore_time_ms: None,
            restore_hash: None,
            first_uncertain_epoch: None,
            first_directory: None,
            proof: ProofSection::new(self.verifying_key, &proving_key, Path::new(PROVING_KEY_FILE), true),
            issuer: IssuerSection { url: self.issuer_url.clone(), public_key: issuer_key },
            parameters: self.parameters,
            cells: Some(self.cells.clone()),
            relays: self.relays.iter().map(RelayBlueprint::to_section).collect(),
            gateways: self.gateways.clone(),
        })?
        .sign_first_directory(self.operator_keys);
        fs_err::create_dir_all(layout.get_directory())?;
        fs_err::write(layout.get_directory().join(PROVING_KEY_FILE), proving_key)?;
        write_key_file(&layout.get_operator_key_file(), self.operator_keys)?;
        create_secret_file(&layout.get_issuer_key_file(), &self.issuer_key.to_pem())?;
        fs_err::write(layout.get_network_file(), network.to_toml())?;
        Ok(network)
    }
}

impl RelayBlueprint {
    /// Returns the relay's entry in the network file.
    pub fn to_section(&self) -> RelaySection {
        let name = format!("relay-{}", self.index);
        let section = RelaySection::new(&self.keys, &name, &self.address, &self.region, self.is_replica);
        RelaySection {
            owner: self.owner.clone(),
            provider: self.provider.clone(),
            capacity: self.capacity,
            is_standby: self.is_standby,
            ..section
        }
    }

    /// Writes the relay's key, and its configuration after `edit` has changed it.
    pub fn write_files(
        &self,
        layout: &Layout,
        listen_address: SocketAddr,
        edit: impl FnOnce(&mut Config),
    ) -> Result<()> {
        let network_file = Path::new("..").join(NETWORK_FILE);
        let mut config = Config::new(
            network_file,
            PathBuf::from(RELAY_KEY_FILE),
            PathBuf::from(RELAY_DATA_DIRECTORY),
            listen_address,
        );
        config.allow_test_key = true;
        (config.verifier_threads, config.socket_threads) = (Some(NonZeroUsize::MIN), Some(1));
        edit(&mut config);
        if let Some(CapacitySection { cores, bandwidth_mbit_s, disk_mb, monthly_traffic_gb }) = self.capacity {
            (config.cores, config.bandwidth_budget_mbit_s) = (Some(cores), bandwidth_mbit_s);
            (config.disk_budget_mb, config.monthly_traffic_gb) = (disk_mb, monthly_traffic_gb);
        }
        let layout = layout.get_relay(self.index);
        fs_err::create_dir_all(&layout.directory)?;
        write_key_file(&layout.key_file, &self.keys)?;
        create_first_start_file(&layout.key_file)?;
        Ok(fs_err::write(&layout.config_file, config.to_toml())?)
    }
}

/// Writes the gateway's key, and `config` with the paths of `layout`.
pub fn write_gateway_files(layout: &Layout, keys: &RelayKeys, config: selkie_gateway::Config) -> Result<()> {
    let config = selkie_gateway::Config {
        network_file: Path::new("..").join(NETWORK_FILE),
        key_file: GATEWAY_KEY_FILE.into(),
        data_directory: RELAY_DATA_DIRECTORY.into(),
        ..config
    };
    let layout = layout.get_gateway();
    fs_err::create_dir_all(&layout.directory)?;
    write_key_file(&layout.key_file, keys)?;
    Ok(fs_err::write(&layout.config_file, config.to_toml()?)?)
}
