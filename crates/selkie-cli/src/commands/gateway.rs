//! `selkie gateway`: setting up and running a push gateway.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use selkie_gateway::{Config, derive_vapid_public_key};
use selkie_protocol::push::{GatewayInfo, GatewaySection};
use selkie_protocol::{Network, RelayKeys};
use selkie_relay::{read_key_file, write_key_file};
use selkie_transport::PublicAddress;
use serde_json::json;

use crate::commands::relay::choose_listen_address;
use crate::output::Output;
use crate::shutdown::watch_signals;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    /// Run the gateway that this file configures, until SIGINT or SIGTERM. SELKIE_LOG=debug logs more
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a gateway's key, its configuration, and the public entry that the operator lists
    Init(InitArguments),
}

#[derive(clap::Args)]
struct InitArguments {
    /// Receives gateway.key, gateway.toml, entry.toml, network.toml and the gateway's data
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The name by which the app selects this gateway, without spaces
    #[arg(long)]
    name: String,
    /// Where phones and relays reach this gateway over TCP. An IPv6 address goes in brackets
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The network file to copy into DIR
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Where push services can reach you, such as mailto:push@example.org
    #[arg(long, value_name = "URL")]
    contact: String,
    /// The socket to bind [default: the port of --address, on 0.0.0.0 for an IPv4 address, else on both IPv6 and IPv4]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Serves /metrics and /health without authentication
    #[arg(long, value_name = "IP:PORT", default_value_t = Config::default().metrics_address)]
    metrics: SocketAddr,
}

pub async fn run_command(arguments: Arguments, output: Output) -> Result<()> {
    match arguments.command {
        Some(Command::Init(arguments)) => create_gateway(arguments, output),
        None => run_gateway(&arguments.config.context("--config is required")?).await,
    }
}

async fn run_gateway(config_file: &Path) -> Result<()> {
    selkie_devnet::exit_with_parent();
    let config = Config::load(config_file)?;
    let keys = read_key_file(&config.key_file)?;
    selkie_gateway::run(config, keys, watch_signals()?).await
}

fn create_gateway(arguments: InitArguments, output: Output) -> Result<()> {
    let InitArguments { dir: directory, name, address, network, contact, listen, metrics } = arguments;
    let keys = RelayKeys::generate(&mut rand::rng());
    let entry = GatewaySection::new(&keys, &name, &address);
    let (id, public_address) = (GatewayInfo::from_wire(entry.to_wire()?)?.id, address.parse::<PublicAddress>()?);
    let listen_address = listen.map_or_else(|| choose_listen_address(public_address), Ok)?;
    let config = Config { listen_address, metrics_address: metrics, contact: Some(contact), ..Config::default() };
    config.check_values()?;
    let network_text = Network::load(&network)?.to_toml();
    let [key_file, network_file] = [&config.key_file, &config.network_file].map(|path| directory.join(path));
    let [config_file, entry_file] = ["gateway.toml", "entry.toml"].map(|name| directory.join(name));
    for path in [&key_file, &config_file, &entry_file] {
        ensure!(!path.exists(), "{} already exists", path.display());
    }
    // --dir may be the directory of --network.
    let is_same_network = || Network::load(&network_file).is_ok_and(|existing| existing.to_toml() == network_text);
    ensure!(
        !network_file.exists() || is_same_network(),
        "{} already exists, and differs from --network",
        network_file.display()
    );
    fs_err::create_dir_all(&directory)?;
    write_key_file(&key_file, &keys)?;
    if !network_file.exists() {
        fs_err::write(&network_file, network_text)?;
    }
    fs_err::write(&config_file, config.to_toml()?)?;
    fs_err::write(&entry_file, toml::to_string(&entry)?)?;
    let vapid_key = derive_vapid_public_key(&keys);
    let text = format!(
        "Created gateway {id}. Send {} to the network's operator.\nYour app's VAPID key is {vapid_key}\n\
         Then run: selkie gateway --config {}",
        entry_file.display(),
        config_file.display()
    );
    let json =
        json!({ "id": id.to_string(), "entry_file": entry_file, "config_file": config_file, "vapid_key": vapid_key });
    Ok(output.print_result(text, json)?)
}
