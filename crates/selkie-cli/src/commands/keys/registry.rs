//! `selkie keys publish` and `fetch`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use data_encoding::HEXLOWER;
use selkie_client::Environment;
use selkie_protocol::wire::{self, registry_request};
use selkie_protocol::{Directory, Network, Timestamp};

use super::{KeysReport, write_network_file};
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

/// A file without the last restore does not revoke the former replicas, so it must not be handed out.
fn check_last_restore(network: &Network, directory: &Directory) -> Result<()> {
    let Timestamp(restore_time_ms) = directory.replicas().restore_time();
    ensure!(
        restore_time_ms == network.file.restore_time_ms.unwrap_or(0),
        "the network file lacks the registry's restore_time_ms = {restore_time_ms}: use the file that `selkie network \
         restore` has written. If that restore is not yours, rotate the stolen root key and restore the registry"
    );
    Ok(())
}

pub async fn publish_keys(arguments: &Arguments, discards_published: bool) -> Result<Network> {
    let (network, _spinner) = (Network::load(&arguments.network)?, start_spinner("Waiting for the registry"));
    let client = create_client(&network)?;
    let request = wire::RegistryRequest { body: Some(registry_request::Body::ChangeKeys(network.keys.to_change())) };
    let publish = async {
        let directory = client.fetch_current_directory().await?;
        check_last_restore(&network, &directory)?;
        ensure!(
            !network.keys.roots().conflicts_with(directory.keys().roots()),
            "the registry has another successor of the root key than the network file: {}.\n\
             If that is a thief's, rotate the root key, and run `selkie network restore --without-chain --discard-published`",
            KeysReport::new(&network, directory.keys())
        );
        ensure!(
            discards_published || network.keys.descends_from(directory.keys()),
            "the network file is outdated, and could bring back a revoked key. The registry has: {}.\n\
             If those keys are yours, run `selkie keys fetch --discard-unpublished` and repeat the file's unpublished \
             changes. If they are a thief's, rotate the root key and pass --discard-published",
            KeysReport::new(&network, directory.keys())
        );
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
        discards_unpublished || keys.descends_from(&network.keys),
        "the network file may have changes that the registry lacks: publish them, or pass --discard-unpublished"
    );
    check_last_restore(&network, &directory)?;
    if network.file.restore_hash.is_none() {
        network.file.restore_hash = replicas.restore_hash().map(|hash| HEXLOWER.encode(&hash));
    }
    let network = network.replace_keys(Some(keys))?;
    write_network_file(&arguments.network, &network).map(|()| network)
}
