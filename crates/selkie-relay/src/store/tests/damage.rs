//! Files that are deleted, truncated or unreadable.

use std::time::Duration;

use selkie_protocol::Epoch;
use selkie_storage::{Disk, MemoryDisk};

use crate::test_cluster::{Cluster, EPOCH};

const SECOND: Duration = Duration::from_secs(1);

fn get_log_name() -> String {
    format!("messages-{EPOCH}.seg")
}

/// Applies `damage` to a restarted store's log of a complete epoch, of which nobody reads until `repair_time` has passed.
fn assert_repaired(frozen_count: u64, repair_time: Duration, damage: fn(&MemoryDisk, &str, usize)) {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let ids = cluster.store_messages(3, &stores);
    cluster.run_past_freeze(Epoch(EPOCH.0 + frozen_count));
    cluster.kill_relay(stores[0]);
    cluster.start_relay(stores[0]);
    cluster.run_for(5 * SECOND);
    let (disk, name) = (&cluster.disks[&stores[0]], get_log_name());
    damage(disk, &name, disk.read_at(&name, 0, usize::MAX).unwrap().len());
    cluster.run_for(repair_time);
    assert_eq!(cluster.list_durable_ids(stores[0]).len(), ids.len());
    cluster.assert_complete(&stores[..1], EPOCH, &ids);
}

#[test]
fn deleted_log_is_repaired_within_an_epoch_although_the_scrub_takes_longer() {
    assert_repaired(60, 60 * SECOND, |disk, name, _| disk.remove(name).unwrap());
}

#[test]
fn truncated_log_is_repaired() {
    assert_repaired(0, 60 * SECOND, |disk, name, _| disk.truncate(name, 0).unwrap());
    assert_repaired(0, 60 * SECOND, |disk, name, length| disk.truncate(name, length as u64 - 512).unwrap());
}

#[test]
fn log_with_a_zeroed_last_sector_is_repaired() {
    assert_repaired(0, 60 * SECOND, |disk, name, length| {
        disk.write_at(name, length as u64 - 512, &[0; 512]).and_then(|()| disk.sync(name)).unwrap()
    });
}

#[test]
fn log_with_a_bad_sector_is_repaired() {
    assert_repaired(0, 60 * SECOND, |disk, name, length| disk.mark_bad_sector(name, length / 2));
}

#[test]
fn relay_starts_with_a_bad_sector_in_every_file() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let ids = cluster.store_messages(3, &stores);
    cluster.kill_relay(stores[0]);
    let disk = &cluster.disks[&stores[0]];
    disk.list_files().unwrap().iter().for_each(|(name, _)| disk.mark_bad_sector(name, 0));
    cluster.start_relay(stores[0]);
    cluster.run_past_freeze(EPOCH);
    assert!(cluster.get_relay(stores[0]).is_ready());
    cluster.assert_complete(&stores, EPOCH, &ids);
}

#[test]
fn epoch_whose_logs_were_all_deleted_is_unrecoverable_and_not_complete() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    stores.iter().for_each(|store| cluster.disks[store].remove(&get_log_name()).unwrap());
    cluster.run_for(240 * SECOND);
    for &store in &stores {
        assert!(!cluster.read_tag(store, EPOCH).is_complete);
        assert_eq!(cluster.get_relay(store).get_custody().unrecoverable_epochs, 1);
    }
}

#[test]
fn relay_is_not_ready_while_a_write_hangs() {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    cluster.task_duration = 30 * SECOND;
    let message = cluster.make_message();
    cluster.send_write(message.to_wire(), &[store]);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_relay(store).is_ready());
    cluster.run_for(10 * SECOND);
    assert!(!cluster.get_relay(store).is_ready());
    cluster.run_for(16 * SECOND);
    assert!(cluster.get_relay(store).is_ready());
}
