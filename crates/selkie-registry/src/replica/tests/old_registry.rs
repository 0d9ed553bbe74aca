//! Measures one replica with many former members, on a real disk and in real time (Linux only).
//!
//! ```text
//! export REGISTRY_DIRECTORY=old-registry
//! cargo test -p selkie-registry --lib -- --ignored --nocapture create_old_registry
//! cargo test -p selkie-registry --lib -- --ignored --nocapture measure_old_registry
//! ```

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::{StreamExt, stream};
use openraft::LogIdOptionExt;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, registry_message};
use selkie_rln::Commitment;
use selkie_storage::Storage;
use selkie_voucher::OwnerPublicKey;
use tokio::time::{interval, sleep};

use crate::raft::Command;
use crate::replica::node::Node;
use crate::testing::{ISSUER_KEY, TestMember};
use crate::{Replica, ReplicaConfig, run_blocking, write_bulk_load_file};

const MEMBER_COUNT: usize = 2_000_000;
const FORMER_MEMBER_COUNT: usize = 100_000_000;
const CHANGES_PER_SECOND: u32 = 50;

async fn start_replica() -> (Replica, Arc<Node>) {
    let directory = std::env::var("REGISTRY_DIRECTORY").expect("REGISTRY_DIRECTORY must be set");
    let (storage, member_file) =
        (Storage::open(directory.as_ref()).unwrap(), Path::new(&directory).join("members.bin"));
    if !member_file.exists() {
        let generate_member = |_| {
            let mut bytes: [u8; 32] = rand::random();
            bytes[31] = 1;
            (Commitment::from_bytes(&bytes).unwrap(), OwnerPublicKey::from_bytes(&bytes).unwrap())
        };
        write_bulk_load_file(&member_file, (0..MEMBER_COUNT).map(generate_member)).unwrap();
    }
    let TestNetwork { network, relay_keys, .. } = TestNetwork::with_edit(5, |file| {
        file.issuer.public_key = ISSUER_KEY.get_public_key().to_string();
        file.relays[1..].iter_mut().for_each(|relay| relay.is_replica = false);
    });
    let (keys, clock) = (Arc::new(relay_keys[0].clone()), Arc::new(|| SystemTime::now().into()));
    let config = ReplicaConfig {
        open_backup: None,
        network,
        keys,
        storage,
        clock,
        bulk_load_file: Some(member_file),
        is_first_start: true,
    };
    let (start_time, replica) = (Instant::now(), Replica::start(config, Arc::new(|_, _| {})));
    let is_ready = |node: &Arc<Node>| {
        let applied_end = node.machine.applied.borrow().meta.last_log_id;
        node.is_leader() && get_snapshot_number(node) > 0 && applied_end == node.log.read_log().get_last_log_id()
    };
    while !replica.node.get().is_some_and(is_ready) {
        sleep(Duration::from_millis(10)).await;
    }
    let node = replica.node.get().unwrap().clone();
    let entry_count = node.log.read_log().get_last_log_id().next_index() - get_snapshot_number(&node);
    println!("ready after {:.1?}, with {entry_count} entries after the snapshot", start_time.elapsed());
    (replica, node)
}

fn get_snapshot_number(node: &Node) -> u64 {
    node.machine.snapshots.get_current_end().next_index()
}

fn read_process_counter(file_name: &str, label: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file_name}")).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(label)).unwrap();
    value.split_whitespace().next().unwrap().parse().unwrap()
}

/// Returns the registration of a new member for an even `index`, and the withdrawal of an earlier one for an odd one.
fn make_change(node: &Node, index: u64) -> wire::RegistryRequest {
    if index.is_multiple_of(2) {
        TestMember::new(index).make_registration(&node.machine.network)
    } else {
        TestMember::new(index.wrapping_sub(1001)).make_withdrawal(&node.machine.network)
    }
}

/// Runs `workload`, which returns its number of changes, and prints what a day of such changes would write.
async fn measure_writes(description: &str, workload: impl Future<Output = u64>) {
    let read_counters = || ["wchar:", "write_bytes:"].map(|label| read_process_counter("io", label));
    let (before, change_count, after) = (read_counters(), workload.await, read_counters());
    let scale = f64::from(CHANGES_PER_SECOND * 86_400) / change_count as f64 / 1e9;
    let [written, in_pages] = [0, 1].map(|index| (after[index] - before[index]) * scale);
    println!("{description}, {change_count} changes: {written:.1} GB a day written, {in_pages:.1} GB in whole pages");
}

/// Adds `count` members with random `keys` without log entries, and saves a snapshot.
async fn add_former_members(node: &Node, count: usize, keys: RangeInclusive<u64>) {
    node.get_raft().unwrap().client_write(Command::Request(make_change(node, 1))).await.ok().unwrap();
    let mut keys = Vec::from_iter((0..count).map(|_| rand::random_range(keys.clone())));
    keys.sort_unstable();
    node.machine.applied.send_modify(|applied| {
        for key in keys {
            applied.registry.insert_former_member([key.to_be_bytes(); 4].as_flattened().try_into().unwrap());
        }
    });
    node.machine.freeze_state();
    node.machine.save_frozen_state().unwrap();
    node.machine.snapshots.release_snapshots(&Default::default());
    node.machine.snapshots.remove_unused_files().unwrap();
}

#[tokio::test]
#[ignore = "writes 4.5 GB to REGISTRY_DIRECTORY"]
async fn create_old_registry() {
    let (replica, node) = start_replica().await;
    // In the order of their keys, so that each block is written once.
    for prefix in 0..32 {
        add_former_members(&node, FORMER_MEMBER_COUNT / 32, prefix << 59..=prefix << 59 | u64::MAX >> 5).await;
    }
    // Two days of churn bring the compaction to its steady state.
    for _ in 0..16 {
        add_former_members(&node, 270_000, 0..=u64::MAX).await;
    }
    replica.shutdown().await;
}

#[tokio::test]
#[ignore = "needs the REGISTRY_DIRECTORY of create_old_registry, and takes minutes"]
async fn measure_old_registry() {
    let (replica, node) = start_replica().await;
    let (raft, mut next_index) = (node.get_raft().unwrap(), u64::from(rand::random::<u32>()) << 24);
    let write_change = async |index| {
        let node = node.clone();
        raft.client_write(Command::Request(run_blocking(move || make_change(&node, index)).await)).await.ok().unwrap()
    };
    for _ in 0..2 {
        let previous_number = get_snapshot_number(&node);
        let indices = (next_index..).take_while(|_| node.machine.frozen.borrow().is_none());
        next_index += stream::iter(indices).map(&write_change).buffered(32).count().await as u64;
        let wait_for_purge = async {
            let (start_time, purged) = (Instant::now(), node.log.read_log().purged);
            node.machine.frozen.subscribe().wait_for(Option::is_none).await.unwrap();
            println!("saved in {:.1?}", start_time.elapsed());
            while node.log.read_log().purged == purged {
                sleep(Duration::from_millis(100)).await;
            }
            get_snapshot_number(&node) - previous_number
        };
        measure_writes("a snapshot and the purge of the log", wait_for_purge).await;
    }

    let call_at_peak_rate = async {
        let (mut ticks, change_count) = (interval(Duration::from_secs(1) / CHANGES_PER_SECOND), 1500);
        for call_id in next_index..next_index + change_count {
            ticks.tick().await;
            let call = wire::RegistryCall { call_id, request: Some(make_change(&node, call_id)) };
            replica
                .handle_message(node.host.id, wire::RegistryMessage { body: Some(registry_message::Body::Call(call)) });
        }
        change_count
    };
    measure_writes("the log alone at the peak rate", call_at_peak_rate).await;

    // Every change writes a record and a voucher, which is more than a withdrawal does.
    let save_snapshots_of_a_day = async {
        let mut change_count = 0;
        while change_count < u64::from(CHANGES_PER_SECOND * 86_400) {
            let entry_count = node.machine.applied.borrow().next_snapshot_index.unwrap() - get_snapshot_number(&node);
            add_former_members(&node, entry_count as usize, 0..=u64::MAX).await;
            change_count += entry_count;
        }
        change_count
    };
    measure_writes("the snapshots alone for a whole day", save_snapshots_of_a_day).await;
    println!("peak memory {:.0} MB", read_process_counter("status", "VmHWM:") * 1024.0 / 1e6);
    println!("{} MB on disk", node.host.config.storage.get_used_bytes() / 1_000_000);
    replica.shutdown().await;
}
