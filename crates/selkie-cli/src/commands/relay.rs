//! `selkie relay`: setting up and running one relay.

mod disk_report;
mod measurement;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use data_encoding::HEXLOWER;
use selkie_protocol::wire;
use selkie_protocol::{Network, Parameters, RelayInfo, RelayKeys, RelaySection, parse_toml, read_text_file};
use selkie_relay::{Config, SystemEnvironment, append_key, create_first_start_file, read_key_file, write_key_file};
use selkie_transport::PublicAddress;
use serde_json::json;

use self::disk_report::DiskReport;
use crate::commands::declarations::Declarations;
use crate::output::Output;
use crate::shutdown::watch_signals;

pub const NETWORK_FILE: &str = "network.toml";
const CONFIG_FILE: &str = "relay.toml";
const KEY_FILE: &str = "relay.key";
const ENTRY_FILE: &str = "entry.toml";
const DATA_DIRECTORY: &str = "data";

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    /// Run the relay that this file configures, until SIGINT or SIGTERM. SELKIE_LOG=debug logs more
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a relay's key, its configuration, and the public entry that the operator admits
    Init(Box<InitArguments>),
    /// Add a new key to the relay's key file and to the entry.toml beside its configuration. Its id and data stay
    RotateKey {
        /// The relay's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

#[derive(clap::Args)]
struct InitArguments {
    /// Receives relay.key, relay.toml, entry.toml and the relay's data
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// A public label for the relay, without spaces
    #[arg(long)]
    name: String,
    /// Where phones and other relays reach this relay over TCP. An IPv6 address goes in brackets
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The operator's label for this part of the world, such as eu-west
    #[arg(long)]
    region: String,
    #[command(flatten)]
    declarations: Declarations,
    /// The network file to copy into DIR. Omit it if the network does not exist yet
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// The socket to bind [default: the port of --address, on 0.0.0.0 for an IPv4 address, else on both IPv6 and IPv4]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Serves /metrics, /health and /ready without authentication [default: 127.0.0.1:9740]
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// The most disk space to use. Stores get messages in proportion to it [default: half of the free space]
    #[arg(long, value_name = "MB")]
    disk_budget_mb: Option<NonZeroU32>,
    /// The highest rate at which to send. Give your uplink's if that is slower [default: half of the network interface's
    /// speed, or 100 if that is unknown]
    #[arg(long, value_name = "MBIT_S")]
    bandwidth_budget_mbit_s: Option<NonZeroU32>,
    /// The most to send in any 31 days [default: no limit]
    #[arg(long, value_name = "GB")]
    monthly_traffic_gb: Option<NonZeroU32>,
    /// The cores to take load for, such as 0.5 for a shared one [default: all]
    #[arg(long, value_name = "COUNT")]
    cores: Option<f64>,
    /// Decline a coordinator's seat, which takes about twice the CPU time of another
    #[arg(long)]
    no_coordinator: bool,
    /// Serve a network whose proving key is a test key, with which its maker can forge proofs
    #[arg(long)]
    allow_test_key: bool,
}

pub async fn run_command(arguments: Arguments, output: Output) -> Result<()> {
    match arguments.command {
        Some(Command::Init(arguments)) => create_relay(&arguments, output),
        Some(Command::RotateKey { config }) => rotate_key(&config, output),
        None => run_relay(&arguments.config.context("--config is required")?).await,
    }
}

async fn run_relay(config_file: &Path) -> Result<()> {
    selkie_devnet::exit_with_parent();
    Ok(selkie_relay::run(Config::load(config_file)?, Arc::new(SystemEnvironment), watch_signals()?).await?)
}

fn create_relay(arguments: &InitArguments, output: Output) -> Result<()> {
    let keys = RelayKeys::generate(&mut rand::rng());
    let mut entry = RelaySection::new(&keys, &arguments.name, &arguments.address, &arguments.region, false);
    entry.declines_coordination = arguments.no_coordinator;
    arguments.declarations.apply_to(&mut entry.owner, &mut entry.provider);
    let mut config = build_config(arguments)?;
    config.get_capacity().to_wire()?;
    RelayInfo::from_wire(entry.to_wire()?)?;
    let network = arguments.network.as_deref().map(Network::load).transpose()?;
    let has_test_key = network.as_ref().is_some_and(|network| network.file.proof.is_test_key);
    ensure!(config.allow_test_key || !has_test_key, "the network has a test key: pass --allow-test-key to serve it");

    let [key_file, config_file, entry_file, network_file] =
        [KEY_FILE, CONFIG_FILE, ENTRY_FILE, NETWORK_FILE].map(|name| arguments.dir.join(name));
    for path in [&key_file, &config_file, &entry_file] {
        ensure!(!path.exists(), "{} already exists", path.display());
    }
    // --dir may be the directory of --network.
    let has_network_file = network_file.exists();
    if let Some(network) = network.as_ref().filter(|_| has_network_file) {
        let is_same = Network::load(&network_file).is_ok_and(|existing| existing.to_toml() == network.to_toml());
        ensure!(is_same, "{} already exists, and differs from --network", network_file.display());
    }
    fs_err::create_dir_all(&arguments.dir)?;
    config.disk_budget_mb =
        arguments.disk_budget_mb.map_or_else(|| measurement::measure_disk_mb(&arguments.dir), Ok)?;
    let capacity = config.get_capacity();
    write_key_file(&key_file, &keys)?;
    if network.is_none() {
        create_first_start_file(&key_file)?;
    }
    fs_err::write(&config_file, config.to_toml())?;
    write_entry_file(&entry_file, RelaySection { capacity: Some(capacity), ..entry })?;
    let retention = network.as_ref().map_or(Parameters::default(), |network| *network.parameters()).retention();
    let disk = DiskReport::measure(&arguments.dir, &config, retention)?;
    let next_step = match network {
        Some(_) if has_network_file => "Then".into(),
        Some(network) => fs_err::write(&network_file, network.to_toml()).map(|()| "Then".into())?,
        None => format!("Save the network file as {}, then", network_file.display()),
    };
    let text = format!(
        "Created relay {}. Send {} to the network's operator.\nIt declares {}.\n{disk}{next_step} run: selkie relay --config {}",
        keys.relay_id(),
        entry_file.display(),
        capacity.to_wire()?,
        config_file.display()
    );
    let json = json!({ "id": keys.relay_id().to_string(), "entry_file": entry_file, "config_file": config_file, "capacity": capacity, "disk": disk });
    Ok(output.print_result(text, json)?)
}

fn write_entry_file(path: &Path, mut entry: RelaySection) -> Result<()> {
    // The table is inline, so that a key which somebody appends belongs to the entry.
    let capacity = entry.capacity.take().map(toml::Value::try_from).transpose()?;
    let capacity = capacity.map(|table| format!("capacity = {table}\n")).unwrap_or_default();
    Ok(fs_err::write(path, toml::to_string(&entry)? + &capacity)?)
}

fn rotate_key(config_file: &Path, output: Output) -> Result<()> {
    let (key_file, entry_file) = (Config::load(config_file)?.key_file, config_file.with_file_name(ENTRY_FILE));
    let (keys, entry) = (read_key_file(&key_file)?, read_entry_file(&entry_file)?);
    let is_own_entry = entry.to_wire()?.decode_first_key()? == keys.get_first_key();
    ensure!(is_own_entry, "{} belongs to another relay than {}", entry_file.display(), key_file.display());
    let keys = keys.rotate_to(RelayKeys::generate(&mut rand::rng()));
    let RelaySection { public_key, sealing_key, former_keys, .. } = RelaySection::new(&keys, "", "", "", false);
    let entry = RelaySection { public_key, sealing_key, former_keys, ..entry };
    RelayInfo::from_wire(entry.to_wire()?)?;
    append_key(&key_file, &keys)?;
    let signatures = format_key_signatures(&keys, &entry.to_wire()?);
    write_entry_file(&entry_file, entry)?;
    fs_err::write(&entry_file, fs_err::read_to_string(&entry_file)? + &signatures)?;
    let text = format!(
        "Relay {} has a new key. Restart it, back up {}, and then send {} to the network's operator.",
        keys.relay_id(),
        key_file.display(),
        entry_file.display()
    );
    Ok(output.print_result(text, json!({ "id": keys.relay_id().to_string(), "entry_file": entry_file }))?)
}

/// Starts a line of an entry file with a former key's signature. It is a comment, because programs refuse unknown keys.
const KEY_SIGNATURE_PREFIX: &str = "# key_signature = ";

/// Returns a line for each former key. The roster can have any of them.
fn format_key_signatures(keys: &RelayKeys, entry: &wire::RelayEntry) -> String {
    let signatures =
        keys.list_versions().take(entry.former_keys.len()).map(|keys| keys.sign_digest(&entry.hash_keys()));
    signatures.map(|signature| format!("{KEY_SIGNATURE_PREFIX}{}\n", HEXLOWER.encode(&signature))).collect()
}

/// Returns the signatures that `selkie relay rotate-key` has written to the entry file at `path`.
pub fn read_key_signatures(path: &Path) -> Result<Vec<Vec<u8>>> {
    let decode_line = |line: &str| HEXLOWER.decode(line.strip_prefix(KEY_SIGNATURE_PREFIX)?.trim().as_bytes()).ok();
    Ok(read_text_file(path)?.lines().filter_map(decode_line).collect())
}

fn build_config(arguments: &InitArguments) -> Result<Config> {
    let address = arguments.address.parse()?;
    let listen_address = arguments.listen.map_or_else(|| choose_listen_address(address), Ok)?;
    let defaults = Config::new(NETWORK_FILE, KEY_FILE, DATA_DIRECTORY, listen_address);
    Ok(Config {
        metrics_address: arguments.metrics.unwrap_or(defaults.metrics_address),
        bandwidth_budget_mbit_s: (arguments.bandwidth_budget_mbit_s.or_else(measurement::measure_bandwidth_mbit_s))
            .unwrap_or(defaults.bandwidth_budget_mbit_s),
        monthly_traffic_gb: arguments.monthly_traffic_gb,
        cores: arguments.cores,
        allow_test_key: arguments.allow_test_key,
        ..defaults
    })
}

pub fn choose_listen_address(PublicAddress { ip, port }: PublicAddress) -> Result<SocketAddr> {
    let wildcard: IpAddr = match (ip, UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))) {
        (Some(IpAddr::V4(_)), _) | (None, Err(_)) => Ipv4Addr::UNSPECIFIED.into(),
        (Some(IpAddr::V6(_)), Err(cause)) => bail!("--address is an IPv6 address, but this host has no IPv6: {cause}"),
        (_, Ok(_)) => Ipv6Addr::UNSPECIFIED.into(),
    };
    Ok((wildcard, port.get()).into())
}

/// Reads the `entry.toml` that `selkie relay init` has written.
pub fn read_entry_file(path: &Path) -> Result<RelaySection> {
    let describe_error = || format!("{} is not a relay entry", path.display());
    let entry: RelaySection =
        parse_toml(&read_text_file(path).with_context(describe_error)?).with_context(describe_error)?;
    entry.address.parse::<PublicAddress>().with_context(describe_error)?;
    Ok(entry)
}
