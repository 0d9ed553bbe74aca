//! `selkie devnet`: a test network on this machine.

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use selkie_devnet::Devnet;

use crate::output::{print_line, print_notice, start_spinner};
use crate::shutdown::watch_signals;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many relay processes to run [default: 9, or as many as DIR has]
    #[arg(long, value_name = "N")]
    relays: Option<usize>,
    /// How many of them are registry replicas in a new network, from 5 to 7 [default: 6, or 5 among five relays]
    #[arg(long, value_name = "N")]
    replicas: Option<usize>,
    /// Holds network.toml, each relay's relay-I/ directory and the push gateway's gateway/. An existing network is resumed
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

pub async fn run_devnet(arguments: Arguments) -> Result<()> {
    let mut shutdown = pin!(watch_signals()?);
    let (program, spinner) = (std::env::current_exe()?, start_spinner("Starting the relays"));
    let mut devnet = tokio::select! {
        devnet = Devnet::start(&arguments.dir, arguments.relays, arguments.replicas, &program) => devnet?,
        () = &mut shutdown => return Ok(()),
    };
    drop(spinner);
    let network_file = devnet.get_layout().get_network_file();
    print_notice(format_args!(
        "{} relays are running. To join: selkie register --network {}",
        devnet.get_relay_count(),
        network_file.display()
    ));
    // The network is of use even if nothing reads this line.
    _ = print_line("ready");
    while tokio::time::timeout(EXIT_POLL_INTERVAL, &mut shutdown).await.is_err() {
        for (index, status) in devnet.poll_exits()? {
            let config_file = devnet.get_layout().get_relay(index).config_file;
            print_notice(format_args!(
                "Relay {index} has ended ({status}). To restart it: selkie relay --config {}",
                config_file.display()
            ));
        }
    }
    devnet.stop().await
}
