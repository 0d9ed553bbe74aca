//! One member keeps as many of the longest reads open at a store as its proxy allows.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;
use selkie_protocol::wire::{self, peer_frame::Body};
use selkie_protocol::{MAX_READ_PREFIXES, RelayId, RequestKind, seal_request};

use super::phone::make_read;
use crate::test_cluster::{Cluster, EPOCH, TESTER};

/// Two connections of 64 reads.
const OPEN_READ_COUNT: u64 = 128;

/// Returns how long the longest read takes after a flood through the proxy that `choose_proxy` returns, unless it is refused.
fn measure_read(choose_proxy: impl Fn(&Cluster) -> Option<RelayId>) -> Option<Duration> {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    cluster.run_past_freeze(EPOCH);
    let read = make_read(EPOCH, (0..MAX_READ_PREFIXES as u64).map(|key| key.to_le_bytes().into()));
    if let Some(proxy) = choose_proxy(&cluster) {
        let (key, rng) = (cluster.network.get_keys(store).sealing_key(), &mut ChaCha12Rng::seed_from_u64(1));
        let (sealed, _) = seal_request(&key, RequestKind::Read, &read, rng).unwrap();
        for stream_id in u64::MAX - OPEN_READ_COUNT..u64::MAX {
            let (kind, sealed) = (RequestKind::Read.into(), sealed.clone());
            let is_low_priority = stream_id > u64::MAX - OPEN_READ_COUNT;
            let open = wire::StreamOpen { stream_id, kind, sealed, is_low_priority, ..Default::default() };
            cluster.send_frame(proxy, store, Body::StreamOpen(open));
        }
    }
    cluster.run_for(Duration::from_millis(50));
    let start_time = cluster.get_time();
    let stream = cluster.send_read(store, &read);
    stream.listing.map(|_| stream.last_reply_time.duration_since(start_time))
}

#[test]
fn flood_through_another_proxy_takes_only_its_share_from_a_large_read() {
    let duration = measure_read(|cluster| Some(cluster.list_stores()[1])).expect("the read was refused");
    assert!(duration < 3 * measure_read(|_| None).unwrap(), "took {duration:?}");
}

#[test]
fn flood_through_the_same_proxy_takes_only_its_share_from_a_large_read() {
    let max_duration = 3 * measure_read(|_| None).unwrap();
    let is_served = measure_read(|_| Some(TESTER)).is_some_and(|duration| duration < max_duration);
    assert!(is_served, "one member crowds out the large reads of its proxy");
}
