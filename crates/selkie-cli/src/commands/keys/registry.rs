//! `selkie keys publish` and `fetch`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use data_encoding::HEXLOWER;
use selkie_client::Environment;
use selkie_protocol::wire::{self, registry_request};
use selkie_protocol::{Directory, Network, Timestamp};

use super::write_network_file;
use crate::commands::roster::RegistryClient;
use crate::output::start_spinner;
use crate::timeout::{apply_timeout, parse_seconds};

#[derive(clap::Args)]
pub struct Arguments {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Give up after this long. A change that has reached the registry may still take effect
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "60")]
    timeout: Duration,
}

/// The client ignores the file's keys, with which it would believe no relay until they are published.
fn create_client(network: &Network) -> Result<RegistryClient> {
    Ok(RegistryClient::new(Environment::new(Arc::new(network.replace_keys(None)?))))
}

pub async fn publish_keys(arguments: &Arguments) -> Result<Network> {
    let (network, _spinner) = (Network::load(&arguments.network)?, start_spinner("Waiting for the registry"));
    let client = create_client(&network)?;
    let request = wire::RegistryRequest { body: Some(registry_request::Body::ChangeKeys(network.keys.to_change())) };
    let publish = async {
        client.call_registry(&request).await?;
        let is_published = |directory: &Directory| (*directory.keys() == network.keys).then_some(());
        client.wait_for_directory(is_published).await
    };
    apply_timeout(Some(arguments.timeout), publish).await??;
    Ok(network)
}

pub async fn fetch_keys(arguments: &Arguments, discards_unpublished: bool) -> Result<Network> {
    let (mut network, _spinner) = (Network::load(&arguments.network)?, start_spinner("Waiting for a relay"));
    let directory = apply_timeout(Some(arguments.timeout), create_client(&network)?.fetch_directory()).await??;
    let (keys, replicas) = (directory.keys(), directory.replicas());
    ensure!(
        discards_unpublished || *keys == network.keys || keys.supersedes(&network.keys),
        "the network file has changes that the registry lacks: publish them, or pass --discard-unpublished"
    );
    let restore_time = Timestamp(network.file.restore_time_ms.unwrap_or(0));
    ensure!(
        replicas.restore_time() == restore_time,
        "the registry has a later restore than the network file: use the file that `selkie network restore` has written. \
         If that restore is not yours, the root key is stolen"
    );
    if network.file.restore_hash.is_none() {
        network.file.restore_hash = replicas.restore_hash().map(|hash| HEXLOWER.encode(&hash));
    }
    let network = network.replace_keys(Some(keys))?;
    write_network_file(&arguments.network, &network).map(|()| network)
}
