//! `selkie keys`: signs changes of the key list into the network file, offline, and publishes them from another machine.

mod registry;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER;
use selkie_protocol::{KeyList, MAX_ISSUER_KEY_COUNT, Network, PublicKey, RelayKeys, wire};
use selkie_relay::{create_secret_file, read_key_file, write_key_file};
use selkie_voucher::{IssuerPublicKey, IssuerSecretKey};
use serde::Serialize;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the keys in a network file
    Show {
        /// The network file
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
    },
    /// Create a key for `selkie roster`. It changes cells, gateways, and relays that are neither replicas nor standbys
    Delegate {
        #[command(flatten)]
        files: CreationFiles,
        /// Let it sign every roster command. Its thief can then take over the registry, until a restore
        #[arg(long)]
        controls_registry: bool,
    },
    /// Revoke delegates
    Revoke {
        /// Their ids, as `selkie keys show` prints them
        #[arg(required = true, value_name = "ID")]
        ids: Vec<String>,
        #[command(flatten)]
        files: RootFiles,
    },
    /// Create the first successor of the root key, in a network without one. It can never be replaced
    CommitSuccessor(CreationFiles),
    /// Make the successor, which --key names, the root key, and create the next successor
    RotateRoot(CreationFiles),
    /// Create the issuer's next key
    RotateIssuer {
        #[command(flatten)]
        files: CreationFiles,
        /// Make the unspent vouchers and the codes of all earlier keys void, as is needed after a theft
        #[arg(long)]
        revoke: bool,
    },
    /// Send the keys in the network file to the registry. This needs no private key
    Publish {
        #[command(flatten)]
        arguments: registry::Arguments,
        /// Discard the registry's changes that the file lacks, such as a thief's
        #[arg(long)]
        discard_published: bool,
    },
    /// Replace the keys in the network file with the registry's
    Fetch {
        #[command(flatten)]
        arguments: registry::Arguments,
        /// Discard the file's changes that the registry lacks
        #[arg(long)]
        discard_unpublished: bool,
    },
}

#[derive(clap::Args)]
pub struct RootFiles {
    /// The network file, which the command rewrites
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The root key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

#[derive(clap::Args)]
pub struct CreationFiles {
    #[command(flatten)]
    root: RootFiles,
    /// Receives the new private key. It must not exist
    #[arg(long, value_name = "FILE")]
    new_key: PathBuf,
}

pub async fn run_command(command: Command, output: Output) -> Result<()> {
    const NEXT_STEP: &str = "The change takes effect with `selkie keys publish`.";
    let (network, summary) = match command {
        Command::Show { network } => (Network::load(&network)?, "The network file has these keys."),
        Command::Publish { arguments, discard_published } => {
            (registry::publish_keys(&arguments, discard_published).await?, "The registry has these keys.")
        }
        Command::Fetch { arguments, discard_unpublished } => {
            (registry::fetch_keys(&arguments, discard_unpublished).await?, "The network file has the registry's keys.")
        }
        Command::Delegate { files, controls_registry } => {
            let delegate = |network: &Network, root_keys: &RelayKeys, key: PublicKey| {
                let delegate = wire::Delegate { public_key: key.to_wire(), controls_registry };
                edit_grants(network, root_keys, |grants| grants.delegates.push(delegate))
            };
            (files.create_key(delegate)?, NEXT_STEP)
        }
        Command::Revoke { ids, files } => {
            (files.change_keys(|network, keys| revoke_delegates(network, keys, &ids))?, NEXT_STEP)
        }
        Command::CommitSuccessor(files) => {
            (files.create_key(|network, keys, key| Ok(network.keys.commit_successor(keys, key)?))?, NEXT_STEP)
        }
        Command::RotateRoot(files) => (files.create_key(rotate_root)?, NEXT_STEP),
        Command::RotateIssuer { files, revoke } => {
            (files.root.change_keys(|network, keys| rotate_issuer(network, keys, &files.new_key, revoke))?, NEXT_STEP)
        }
    };
    let report = KeysReport::new(&network, &network.keys);
    Ok(output.print_result(format_args!("{summary}\n{report}"), serde_json::to_value(&report)?)?)
}

impl RootFiles {
    /// Stores the list that `change` returns in the network file.
    fn change_keys(&self, change: impl FnOnce(&Network, &RelayKeys) -> Result<KeyList>) -> Result<Network> {
        let network = Network::load(&self.network)?;
        let network = network.replace_keys(Some(&change(&network, &read_key_file(&self.key)?)?))?;
        write_network_file(&self.network, &network).map(|()| network)
    }
}

impl CreationFiles {
    /// Passes a new key to `change`. The key is on disk before the network file names it.
    fn create_key(&self, change: impl FnOnce(&Network, &RelayKeys, PublicKey) -> Result<KeyList>) -> Result<Network> {
        self.root.change_keys(|network, root_keys| {
            let new_keys = RelayKeys::generate(&mut rand::rng());
            let list = change(network, root_keys, new_keys.public_key())?;
            write_key_file(&self.new_key, &new_keys)?;
            Ok(list)
        })
    }
}

fn edit_grants(network: &Network, root_keys: &RelayKeys, edit: impl FnOnce(&mut wire::Grants)) -> Result<KeyList> {
    network.keys.check_root_key(root_keys)?;
    Ok(network.keys.edit_grants(root_keys, edit)?)
}

fn revoke_delegates(network: &Network, root_keys: &RelayKeys, ids: &[String]) -> Result<KeyList> {
    let has_id = |delegate: &wire::Delegate, id: &str| format_id(&delegate.public_key).eq_ignore_ascii_case(id.trim());
    for id in ids {
        let is_listed = network.keys.grants().delegates.iter().any(|delegate| has_id(delegate, id));
        ensure!(is_listed, "no delegate in the network file has the id {id:?}");
    }
    edit_grants(network, root_keys, |grants| {
        grants.delegates.retain(|delegate| !ids.iter().any(|id| has_id(delegate, id)))
    })
}

fn rotate_root(network: &Network, successor_keys: &RelayKeys, next_key: PublicKey) -> Result<KeyList> {
    let restore_hash = network.decode_restore_hash()?;
    ensure!(
        restore_hash.is_some() == network.file.restore_time_ms.is_some(),
        "the network file has only one of restore_time_ms and restore_hash; `selkie keys fetch` adds the hash"
    );
    let list = network.keys.rotate_root(successor_keys, next_key, restore_hash);
    list.context(
        "--key must be the successor that `network create`, `keys commit-successor` or the last rotation has written",
    )
}

fn rotate_issuer(network: &Network, root_keys: &RelayKeys, key_file: &Path, revokes: bool) -> Result<KeyList> {
    let key = IssuerSecretKey::generate(&mut rand::rng());
    let mut issuer_keys = network.list_issuer_keys(&network.keys);
    issuer_keys.insert(0, key.get_public_key().to_der().into());
    issuer_keys.truncate(if revokes { 1 } else { MAX_ISSUER_KEY_COUNT });
    let list = edit_grants(network, root_keys, |grants| grants.issuer_keys = issuer_keys)?;
    create_secret_file(key_file, &key.to_pem())?;
    Ok(list)
}

/// Replaces the file at `path`, or the one that it links to, atomically.
fn write_network_file(path: &Path, network: &Network) -> Result<()> {
    let path = fs_err::canonicalize(path)?;
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
        file.write_all(network.to_toml().as_bytes())?;
        file.as_file().set_permissions(path.metadata()?.permissions())?;
        file.as_file().sync_all()?;
        anyhow::Ok(file.persist(&path)?)
    };
    write().map(drop).with_context(|| format!("cannot rewrite {}", path.display()))
}

fn format_id(public_key: &[u8]) -> String {
    HEXLOWER.encode(&public_key[..public_key.len().min(8)])
}

/// The ids of a list's keys.
#[derive(Serialize)]
pub struct KeysReport {
    root: String,
    successor: Option<String>,
    delegates: Vec<DelegateReport>,
    /// The current one first.
    issuer_keys: Vec<String>,
}

#[derive(Serialize)]
struct DelegateReport {
    id: String,
    controls_registry: bool,
}

impl KeysReport {
    pub fn new(network: &Network, list: &KeyList) -> Self {
        let describe_delegate = |delegate: &wire::Delegate| DelegateReport {
            id: format_id(&delegate.public_key),
            controls_registry: delegate.controls_registry,
        };
        let issuer_keys = network.list_issuer_keys(list);
        Self {
            root: format_id(list.roots().get_root_key().as_bytes()),
            successor: list.roots().get_successor_key().map(|key| format_id(key.as_bytes())),
            delegates: list.grants().delegates.iter().map(describe_delegate).collect(),
            issuer_keys: issuer_keys
                .iter()
                .flat_map(|der| IssuerPublicKey::from_der(der))
                .map(|key| key.compute_id())
                .collect(),
        }
    }
}

impl std::fmt::Display for KeysReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let successor = self.successor.as_deref().unwrap_or("none, see `selkie keys commit-successor`");
        write!(formatter, "root {}; successor {successor}", self.root)?;
        for DelegateReport { id, controls_registry } in &self.delegates {
            write!(
                formatter,
                "; delegate {id}{}",
                if *controls_registry { ", which controls the registry" } else { "" }
            )?;
        }
        write!(formatter, "; issuer {}", self.issuer_keys.join(", formerly "))
    }
}
