//! Services whose log cannot be written.

use std::fs::File;

use rustix::process::Signal;
use selkie_relay::Config;

use crate::harness::{Workspace, finish, poll_until, reserve_machine};

#[tokio::test]
async fn relay_runs_while_its_log_is_on_a_full_disk() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    workspace.start_devnet().await.stop(Signal::TERM).await;
    let config_file = workspace.join("net/relay-0/relay.toml");
    let mut config = Config::load(&config_file).unwrap();
    let mut ports = selkie_devnet::PortReservations::default();
    (config.listen_address, config.metrics_address) = (ports.reserve_any().unwrap(), ports.reserve_any().unwrap());
    std::fs::write(&config_file, config.to_toml()).unwrap();

    let mut command = workspace.build_command(["relay", "--config", "net/relay-0/relay.toml"]);
    let mut relay = command.stderr(File::options().write(true).open("/dev/full").unwrap()).spawn().unwrap();
    // The relay logs its addresses before it serves them.
    let client = selkie_voucher::configure_http_client().no_proxy().build().unwrap();
    let health_url = format!("http://{}/health", config.metrics_address);
    tokio::select! {
        status = finish(relay.wait()) => panic!("the relay has ended with {}", status.unwrap()),
        response = poll_until(async || client.get(&health_url).send().await.ok()) => {
            assert!(response.status().is_success());
        }
    }
}
