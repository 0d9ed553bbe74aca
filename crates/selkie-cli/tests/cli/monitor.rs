//! `selkie network monitor` on a running network, and the metrics that the shipped alerts and dashboard name.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use rustix::process::Signal;
use selkie_devnet::PortReservations;

use crate::harness::{Workspace, poll_until, reserve_machine};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");

pub async fn fetch_page(address: SocketAddr, path: &str) -> Option<String> {
    let client = selkie_voucher::configure_http_client().no_proxy().build().unwrap();
    client.get(format!("http://{address}{path}")).send().await.ok()?.error_for_status().ok()?.text().await.ok()
}

/// Returns the values of the monitor's series that start with `selector`.
fn list_values(metrics: &str, selector: &str) -> Vec<f64> {
    let lines = metrics.lines().filter(|line| line.starts_with(&format!("selkie_network_{selector}")));
    lines.map(|line| line.rsplit_once(' ').unwrap().1.parse().unwrap()).collect()
}

/// Waits until the least value of each selector is the expected one, and returns the metrics.
pub async fn wait_for_minimums(address: SocketAddr, expected: &[(&str, f64)]) -> String {
    poll_until(async || {
        let metrics = fetch_page(address, "/metrics").await?;
        let has_minimum = |&(name, value): &_| list_values(&metrics, name).into_iter().reduce(f64::min) == Some(value);
        expected.iter().all(has_minimum).then_some(metrics)
    })
    .await
}

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("selkie_")).collect()
}

#[tokio::test]
async fn monitor_reports_a_dead_replica_and_a_dead_network_and_exports_what_the_alerts_and_the_dashboard_name() {
    let (_machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    let (devnet, address) = (workspace.start_devnet().await, ports.reserve_any().unwrap());
    let command =
        format!("--home probe network monitor --network net/network.toml --listen {address} --probe --interval");
    workspace.expect_failure(&format!("{command} 0"), 2, "outside 1.0..=60.0").await;
    workspace.register_members(&["probe"]).await;
    let monitor = workspace.spawn(&format!("{command} 1"));
    let healthy = ["up ", "has_leader", "replica_up", "issuer_up", "gateway_up", "probe_up"].map(|name| (name, 1.0));
    let metrics = wait_for_minimums(address, &[&healthy[..], &[("margin", 3.0)]].concat()).await;
    assert_eq!((list_values(&metrics, "relay_info").len(), list_values(&metrics, "replica_up").len()), (9, 6));
    assert_eq!(list_values(&metrics, "members"), [1.0]);
    assert!(list_values(&metrics, "probe_latency_seconds_sum")[0] > 0.0);
    workspace.expect_failure(&format!("{command} 1"), 1, "cannot listen on").await;

    let relay_config = selkie_relay::Config::load(&workspace.join("net/relay-0/relay.toml")).unwrap();
    let gateway_config = selkie_gateway::Config::load(&workspace.join("net/gateway/gateway.toml")).unwrap();
    let mut exported = metrics;
    for address in [relay_config.metrics_address, gateway_config.metrics_address] {
        exported += &fetch_page(address, "/metrics").await.unwrap();
    }
    let samples = Vec::from_iter(exported.lines().filter(|line| !line.starts_with('#'))).join("\n");
    let missing_names = &(&list_metric_names(ALERTS) | &list_metric_names(DASHBOARD)) - &list_metric_names(&samples);
    assert_eq!(missing_names, BTreeSet::new());

    workspace.kill_relay("relay-0");
    let expected = [("replica_up{relay=\"relay-0\"", 0.0), ("margin", 2.0), ("has_leader", 1.0), ("check_passes", 0.0)];
    let metrics = wait_for_minimums(address, &expected).await;
    assert_eq!(list_values(&metrics, "replica_up").iter().sum::<f64>(), 5.0);

    devnet.stop(Signal::TERM).await;
    let metrics =
        wait_for_minimums(address, &["up ", "issuer_up", "gateway_up", "probe_up"].map(|name| (name, 0.0))).await;
    assert!(list_values(&metrics, "margin").is_empty() && list_values(&metrics, "probe_failures_total")[0] >= 1.0);
    monitor.stop(Signal::TERM).await;
    assert_eq!(workspace.run_json("--home probe status").await["pending_count"], 0);
}
