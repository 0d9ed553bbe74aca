//! The speed of repair, and its effect on a relay's other traffic. All times are simulated.

use std::time::Duration;

use selkie_protocol::{Epoch, MAX_PAYLOAD_BYTES, RelayId, hash_bytes, take_prefix};
use selkie_storage::MemoryDisk;

use crate::import_complete_epoch;
use crate::test_cluster::{Cluster, ClusterPlan, Downlink, EPOCH, TAG};

const SECOND: Duration = Duration::from_secs(1);
const MBIT: u64 = 1_000_000;

/// Wipes `store`, and returns how long it takes to get its messages back over a link of `bits_per_second`.
fn measure_repair(cluster: &mut Cluster, store: RelayId, bits_per_second: u64, timeout: Duration) -> Duration {
    let (start_time, expected_count) = (cluster.get_time(), cluster.list_durable_ids(store).len());
    cluster.downlinks.insert(store, Downlink::new(bits_per_second));
    cluster.replace_disk(store, MemoryDisk::new());
    loop {
        cluster.run_for(2 * SECOND);
        let (duration, count) = (cluster.get_time().duration_since(start_time), cluster.list_durable_ids(store).len());
        if count == expected_count {
            let Downlink { received_bytes, max_delay, .. } = cluster.downlinks[&store];
            println!(
                "{count} messages at {bits_per_second} bit/s: {duration:?}, {received_bytes} bytes, {max_delay:?} of queue"
            );
            return duration;
        }
        assert!(duration < timeout, "the store has {count} of {expected_count} messages after {duration:?}");
    }
}

/// Checks that repair uses at least half of the link, wastes little of it, and delays no frame by `max_delay`.
fn check_repair(bits_per_second: u64, message_count: usize, plaintext_bytes: usize, max_delay: Duration) {
    for is_frozen in [true, false] {
        let mut cluster = Cluster::start();
        let store = cluster.list_stores()[0];
        for index in 0..message_count {
            let message = cluster.make_message_with(EPOCH, [index as u8; 16].into(), plaintext_bytes);
            let stores: Vec<_> = cluster.network.roster().get_stores(message.envelope().tag().prefix()).ids().collect();
            cluster.write_message(&message, &stores);
        }
        if is_frozen {
            cluster.run_past_freeze(EPOCH);
        }
        let stored_bytes = cluster.open_storage(store).get_used_bytes();
        let timeout = Duration::from_secs(2 * 8 * stored_bytes / bits_per_second);
        measure_repair(&mut cluster, store, bits_per_second, timeout);
        let downlink = &cluster.downlinks[&store];
        assert!(downlink.received_bytes < stored_bytes * 3 / 2, "stored_bytes = {stored_bytes}");
        assert!(downlink.max_delay < max_delay, "is_frozen = {is_frozen}");
    }
}

#[test]
fn texts_are_repaired_at_1_mbit_s() {
    check_repair(MBIT, 2000, 1, SECOND / 2);
}

#[test]
fn largest_messages_are_repaired_at_1_mbit_s() {
    // One such message occupies the link for 0.53 s.
    check_repair(MBIT, 50, MAX_PAYLOAD_BYTES, SECOND);
}

#[test]
fn repair_progresses_when_one_response_takes_ten_seconds() {
    check_repair(MBIT / 20, 40, MAX_PAYLOAD_BYTES, 100 * SECOND);
}

/// Returns how long a wiped store takes to repair `epoch_count` epochs of one message each.
fn measure_history_repair(epoch_count: u32, bits_per_second: u64, timeout: Duration) -> Duration {
    let mut cluster = Cluster::start_with(ClusterPlan { retention_s: 8 * 86_400, ..ClusterPlan::default() });
    let relays = cluster.list_relays();
    relays.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    let storages: Vec<_> = relays.iter().map(|&relay_id| (relay_id, cluster.open_storage(relay_id))).collect();
    let last_epoch = Epoch(EPOCH.0 + u64::from(epoch_count) - 2);
    for epoch in EPOCH.previous().through(last_epoch) {
        let messages = [cluster.make_message_with(epoch, TAG.into(), 1)];
        for (relay_id, storage) in &storages {
            import_complete_epoch(storage, *relay_id, cluster.network.roster(), epoch, &messages).unwrap();
        }
    }
    cluster.run_past_freeze(last_epoch);
    relays.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_for(10 * SECOND);
    let store = cluster.list_stores()[0];
    measure_repair(&mut cluster, store, bits_per_second, timeout)
}

/// Returns the Mbit/s at which a wiped store repairs `epoch_count` epochs of mixed sizes, over round trips of 120 to 200 ms.
fn measure_bulk_repair(epoch_count: u64, messages_per_epoch: u64, link_mbit_s: u64) -> f64 {
    let mut cluster = Cluster::start();
    let relays = cluster.list_relays();
    relays.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    for epoch in EPOCH.previous().through(Epoch(EPOCH.0 + epoch_count - 2)) {
        let make_message = |index: u64| {
            let plaintext_bytes =
                [(100, 16_000), (7, 1000), (1, 200)].iter().find(|it| index.is_multiple_of(it.0)).unwrap().1;
            cluster.make_message_with(epoch, take_prefix(&hash_bytes(&index.to_le_bytes())).into(), plaintext_bytes)
        };
        let messages = Vec::from_iter((0..messages_per_epoch).map(make_message));
        for &relay_id in &relays {
            import_complete_epoch(
                &cluster.open_storage(relay_id),
                relay_id,
                cluster.network.roster(),
                epoch,
                &messages,
            )
            .unwrap();
        }
    }
    cluster.run_past_freeze(Epoch(EPOCH.0 + epoch_count));
    cluster.extra_latency = Duration::from_millis(55);
    relays.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_for(10 * SECOND);
    let store = cluster.list_stores()[0];
    let stored_bytes = cluster.open_storage(store).get_used_bytes();
    cluster.downlinks.insert(store, Downlink::new(link_mbit_s * MBIT));
    cluster.replace_disk(store, MemoryDisk::new());
    let [start_time, end_time] = [2, 9].map(|tenth_count| {
        while cluster.open_storage(store).get_used_bytes() < stored_bytes * tenth_count / 10 {
            cluster.run_for(SECOND / 20);
        }
        cluster.get_time()
    });
    let mbit_s = 0.7 * 8.0 * stored_bytes as f64 / MBIT as f64 / end_time.duration_since(start_time).as_secs_f64();
    let Downlink { received_bytes, max_delay, .. } = cluster.downlinks[&store];
    println!(
        "{stored_bytes} bytes at {mbit_s:.0} of {link_mbit_s} Mbit/s, {received_bytes} received, {max_delay:?} of queue"
    );
    mbit_s
}

#[test]
fn messages_of_mixed_sizes_are_repaired_at_most_of_the_rate_of_a_long_link() {
    assert!(measure_bulk_repair(10, 2000, 20) > 14.0);
}

#[test]
#[ignore = "a measurement that needs 2 GB"]
fn measure_repair_on_fast_links() {
    for link_mbit_s in [100, 500] {
        measure_bulk_repair(40, 5000, link_mbit_s);
    }
}

#[test]
fn near_empty_epochs_are_repaired_at_a_rate_of_a_week_in_ten_minutes() {
    measure_history_repair(336, 10 * MBIT, 20 * SECOND);
}

#[test]
#[ignore = "a measurement"]
fn measure_repair_of_a_near_empty_week() {
    for bits_per_second in [MBIT, 10 * MBIT] {
        measure_history_repair(10_080, bits_per_second, 6000 * SECOND);
    }
}
