//! The network time of relays that run registry replicas.

use std::net::Ipv4Addr;
use std::time::Duration;

use selkie_protocol::wire::proxy_frame;
use selkie_protocol::{Checkpoint, Timestamp};
use selkie_relay::{Config, Environment, SystemEnvironment};

use crate::cluster::{Cluster, RunningRelay, request_view};
use crate::{PHONE_ADDRESS, stop_relays};

const EIGHT_HOURS: Duration = Duration::from_hours(8);
/// Ample for three replicas to elect a leader and sign a checkpoint.
const ELECTION_PERIOD: Duration = Duration::from_secs(5);

/// The first relay's network time and the time of its newest checkpoint, if it serves phones.
async fn fetch_times(cluster: &Cluster) -> Option<[Timestamp; 2]> {
    let mut phone = cluster.connect_phone(PHONE_ADDRESS).await.unwrap();
    let proxy_frame::Body::View(view) = request_view(&mut phone).await.unwrap() else { return None };
    Some([Timestamp(view.time_ms), Checkpoint::decode(&view.checkpoint.unwrap().checkpoint).unwrap().time])
}

#[tokio::test]
async fn fast_clocks_of_the_first_replicas_set_no_time() {
    let cluster = Cluster::create(Ipv4Addr::new(127, 77, 2, 1));
    stop_relays(cluster.start_relays().await);
    let first_configs = cluster.configs.iter().zip([EIGHT_HOURS, EIGHT_HOURS, Duration::ZERO]);
    let mut relays: Vec<_> = first_configs.map(|(config, skew)| RunningRelay::start_with_skew(config, skew)).collect();
    tokio::time::sleep(ELECTION_PERIOD).await;
    relays[0].wait_until_listening().await;
    assert_eq!(fetch_times(&cluster).await, None);

    relays.extend(cluster.configs[3..].iter().map(RunningRelay::start));
    for relay in &mut relays {
        relay.wait_until(|status| status.is_ready).await;
    }
    for time in fetch_times(&cluster).await.unwrap() {
        assert!(time < SystemEnvironment.get_wall_time() + Duration::from_secs(60));
    }
    stop_relays(relays);
}

#[tokio::test]
async fn relay_that_trusts_its_wall_clock_needs_no_majority() {
    let cluster = Cluster::create(Ipv4Addr::new(127, 77, 2, 2));
    stop_relays(cluster.start_relays().await);
    for trust_wall_clock in [false, true] {
        let mut relay = RunningRelay::start(&Config { trust_wall_clock, ..cluster.configs[0].clone() });
        relay.wait_until_listening().await;
        assert_eq!(fetch_times(&cluster).await.is_some(), trust_wall_clock);
        relay.stop().unwrap();
    }
}
