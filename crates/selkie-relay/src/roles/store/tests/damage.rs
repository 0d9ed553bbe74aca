//! Files that are deleted, truncated, unreadable or rolled back.

use std::time::Duration;

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{Epoch, RejectionCode, RelayId, Tag};
use selkie_storage::{Disk, DiskFault, MemoryDisk, SCRUB_INTERVAL};

use super::phone::make_read;
use crate::Lane;
use crate::test_cluster::{Cluster, ClusterPlan, EPOCH, TAG};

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
fn relay_without_store_seats_finds_no_damage_after_a_restart() {
    let edit_file = |file: &mut selkie_protocol::NetworkFile| {
        let capacity = wire::Capacity { disk_mb: 50, ..wire::Capacity::DEFAULT };
        file.relays[7].capacity = Some(selkie_protocol::CapacitySection::from_wire(capacity));
    };
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 8, edit_file, ..ClusterPlan::default() });
    let relay_id = cluster.network.relay_keys[7].relay_id();
    assert!(cluster.network.roster().list_store_groups_of(relay_id).next().is_none());
    cluster.run_past_freeze(Epoch(EPOCH.0 + 3));
    cluster.kill_relay(relay_id);
    cluster.start_relay(relay_id);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.open_storage(relay_id).list("damaged").unwrap(), [0u64; 0]);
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
    cluster.task_durations.insert(Lane::Messages, 30 * SECOND);
    let message = cluster.make_message();
    cluster.send_write(message.to_wire(), &[store]);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_relay(store).is_ready());
    cluster.run_for(10 * SECOND);
    assert!(!cluster.get_relay(store).is_ready());
    cluster.run_for(16 * SECOND);
    assert!(cluster.get_relay(store).is_ready());
}

#[test]
fn relay_without_messages_is_not_ready_while_a_checkpoint_write_hangs() {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    cluster.task_durations.insert(Lane::Chain, 30 * SECOND);
    cluster.replace_disk(store, MemoryDisk::new());
    cluster.run_for(8 * SECOND);
    assert!(cluster.get_relay(store).is_ready());
    cluster.task_durations.clear();
    cluster.run_for(7 * SECOND);
    assert!(!cluster.get_relay(store).is_ready());
    cluster.run_for(20 * SECOND);
    assert!(cluster.get_relay(store).is_ready());
}

#[test]
fn relay_without_messages_is_not_ready_while_its_checkpoint_write_fails() {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    cluster.replace_disk(store, MemoryDisk::new());
    cluster.disks[&store].set_fault(Some(DiskFault::SyncFails));
    cluster.run_for(5 * SECOND);
    assert!(!cluster.is_storing(store));
    cluster.disks[&store].set_fault(None);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_relay(store).is_ready());
}

/// Rolls the first `count` stores back, all at once, to copies from before a message that only they hold, while the
/// other stores are down. Returns how many stores then call the message's epoch complete.
fn count_complete_after_rollback(relay_count: usize, count: usize) -> usize {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count, ..ClusterPlan::default() });
    let stores = cluster.list_stores();
    let (holders, others) = stores.split_at(count);
    cluster.run_past_freeze(EPOCH);
    let copies: Vec<_> = holders.iter().map(|store| MemoryDisk::clone(&cluster.disks[store])).collect();
    others.iter().for_each(|&store| cluster.kill_relay(store));
    let epoch = cluster.get_time().epoch();
    cluster.store_message(holders);
    cluster.run_past_freeze(epoch);
    holders.iter().for_each(|&store| cluster.kill_relay(store));
    others.iter().for_each(|&store| cluster.start_relay(store));
    holders.iter().zip(copies).for_each(|(&store, copy)| cluster.replace_disk(store, copy));
    cluster.run_for(120 * SECOND);
    stores.iter().filter(|&&store| cluster.read_tag(store, epoch).is_complete).count()
}

#[test]
fn rollback_within_an_incarnation_leaves_the_epoch_incomplete() {
    assert_eq!(count_complete_after_rollback(9, 4), 0);
}

#[test]
#[should_panic(expected = "known limit: a rollback of every relay")]
fn known_limit_rollback_of_every_relay_at_once_is_not_detected() {
    assert_eq!(count_complete_after_rollback(5, 5), 0, "known limit: a rollback of every relay looks like an outage");
}

#[test]
fn forged_progress_mark_does_not_make_a_restart_count_as_a_loss() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.run_past_freeze(EPOCH);
    let (epoch, id) = (cluster.get_time().epoch(), cluster.store_message(&stores[..4]));
    cluster.filter = Box::new(|_, _, body| {
        if let Body::Store(wire::StoreMessage { body: Some(store_message::Body::ProgressMark(mark)) }) = body {
            mark.epoch += 1;
        }
        true
    });
    stores.iter().for_each(|&store| cluster.kill_relay(store));
    stores.iter().for_each(|&store| cluster.start_relay(store));
    cluster.run_past_freeze(epoch);
    cluster.assert_complete(&stores, epoch, &[id]);
}

#[test]
fn start_whose_incarnation_was_not_stored_does_not_make_the_next_one_count_as_a_loss() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let id = cluster.store_message(&stores[..4]);
    for fault in [Some(DiskFault::Full), None] {
        for &store in &stores[..4] {
            cluster.kill_relay(store);
            cluster.disks[&store].set_fault(fault);
            cluster.start_relay(store);
        }
        cluster.run_for(3 * SECOND);
    }
    cluster.run_past_freeze(EPOCH);
    cluster.assert_complete(&stores, EPOCH, &[id]);
}

/// Whether `store` lists [`EPOCH`] as one that it may have lost messages of.
pub(super) fn is_listed_as_lost(cluster: &mut Cluster, store: RelayId) -> bool {
    cluster.send_read(store, &make_read(EPOCH, [Tag::from(TAG).prefix()])).listing.unwrap().lost_end_epoch > EPOCH.0
}

/// Applies `damage` to a stopped store's open log, while the other holders of its message are down.
fn assert_loss_is_listed(batch_count: usize, damage: fn(&MemoryDisk, &str)) {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let mut ids = Vec::from_iter((1..batch_count).map(|_| cluster.store_message(&stores[..4])));
    ids.push(cluster.store_message_at_freeze(&stores[..4]));
    stores[..4].iter().for_each(|&store| cluster.kill_relay(store));
    damage(&cluster.disks[&stores[0]], &get_log_name());
    // The first start discards the damage, the second finds none, and the third finds an index.
    for start_index in 0..3 {
        cluster.start_relay(stores[0]);
        assert!(is_listed_as_lost(&mut cluster, stores[0]), "the log counts as intact at start {start_index}");
        if start_index == 1 {
            cluster.run_past_freeze(EPOCH);
        }
        cluster.kill_relay(stores[0]);
    }
    stores[..4].iter().for_each(|&store| cluster.start_relay(store));
    assert!(!is_listed_as_lost(&mut cluster, stores[1]));
    cluster.run_for(45 * SECOND);
    cluster.assert_complete(&stores, EPOCH, &ids);
    assert!(!is_listed_as_lost(&mut cluster, stores[0]));
}

#[test]
fn open_log_that_was_damaged_during_downtime_is_listed_as_lost_until_complete() {
    for batch_count in [1, 3] {
        assert_loss_is_listed(batch_count, |disk, name| disk.flip_bit(name, 8 * 200));
    }
}

#[test]
fn damage_to_the_last_write_before_a_power_cut_is_detected() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message(&stores[..4]);
    cluster.store_message(&stores[..4]);
    stores.iter().for_each(|&store| cluster.kill_relay(store));
    let (disk, name) = (&cluster.disks[&stores[0]], get_log_name());
    disk.flip_bit(&name, 8 * (disk.read_at(&name, 0, usize::MAX).unwrap().len() - 100));
    cluster.start_relay(stores[0]);
    assert!(is_listed_as_lost(&mut cluster, stores[0]), "damage to the last write looks like a torn write");
}

#[test]
fn open_log_that_was_deleted_or_emptied_during_downtime_is_listed_as_lost_until_complete() {
    assert_loss_is_listed(1, |disk, name| disk.remove(name).unwrap());
    assert_loss_is_listed(1, |disk, name| disk.truncate(name, 0).and_then(|()| disk.sync(name)).unwrap());
}

#[test]
fn frozen_epoch_under_repair_is_listed_as_lost() {
    for fault in [None, Some(DiskFault::Full)] {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        cluster.store_message(&stores);
        cluster.run_past_freeze(EPOCH);
        stores[1..].iter().for_each(|&store| cluster.kill_relay(store));
        cluster.disks[&stores[0]].flip_bit(&get_log_name(), 8 * 200);
        cluster.disks[&stores[0]].set_fault(fault);
        for _ in 0..2 {
            assert!(is_listed_as_lost(&mut cluster, stores[0]), "fault = {fault:?}");
            cluster.run_for(5 * SECOND);
        }
    }
}

#[test]
fn unrecoverable_epoch_stays_so_while_a_custodian_is_down() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message_at_freeze(&stores[..4]);
    stores[..4].iter().for_each(|&store| cluster.replace_disk(store, MemoryDisk::new()));
    cluster.run_for(240 * SECOND);
    let epoch_count = cluster.get_relay(stores[0]).get_custody().unrecoverable_epochs;
    assert!(epoch_count > 0);
    cluster.kill_relay(stores[6]);
    cluster.run_for(600 * SECOND);
    assert_eq!(cluster.get_relay(stores[0]).get_custody().unrecoverable_epochs, epoch_count);
    assert_eq!(cluster.get_repair_backlog(stores[0]), 0);
}

/// Stops a store `run_time` after a write, and rolls it back. Returns whether it has the message or admits the loss.
fn is_rollback_detected(run_time: Duration, are_peers_restarted: bool) -> bool {
    is_rollback_detected_in(Cluster::start(), run_time, are_peers_restarted)
}

fn is_rollback_detected_in(mut cluster: Cluster, run_time: Duration, are_peers_restarted: bool) -> bool {
    let stores = cluster.list_stores();
    let store = stores[0];
    cluster.run_until(EPOCH.freeze_time() - 10 * SECOND);
    let copy = MemoryDisk::clone(&cluster.disks[&store]);
    // The other stores would otherwise copy the message, and give it back.
    stores[4..].iter().for_each(|store| cluster.disks[store].set_fault(Some(DiskFault::Full)));
    let message = cluster.make_message_with(EPOCH, TAG.into(), 1);
    assert_eq!(cluster.write_message(&message, &stores[..4]), [Ok(()); 4]);
    cluster.run_for(run_time);
    stores[..4].iter().for_each(|&store| cluster.kill_relay(store));
    if are_peers_restarted {
        for relay_id in cluster.list_relays().into_iter().filter(|relay_id| !stores[..4].contains(relay_id)) {
            cluster.kill_relay(relay_id);
            cluster.disks[&relay_id].set_fault(None);
            cluster.start_relay(relay_id);
        }
    }
    cluster.set_partition(&[]);
    cluster.replace_disk(store, copy);
    cluster.run_for(8 * SECOND);
    !cluster.list_durable_ids(store).is_empty() || is_listed_as_lost(&mut cluster, store)
}

#[test]
fn rollback_to_a_copy_from_after_the_last_freeze_is_detected() {
    assert!(is_rollback_detected(3 * SECOND, false));
}

#[test]
fn rollback_of_the_last_two_seconds_is_detected() {
    assert!(is_rollback_detected(Duration::ZERO, false));
}

#[test]
fn rollback_is_detected_after_all_peers_have_restarted() {
    assert!(is_rollback_detected(3 * SECOND, true));
}

#[test]
#[should_panic(expected = "known limit: a rollback that no running relay knows of")]
fn known_limit_rollback_of_a_write_in_a_partition_is_detected_without_its_side() {
    let mut cluster = Cluster::start();
    cluster.set_partition(&cluster.list_stores()[..4]);
    let is_detected = is_rollback_detected_in(cluster, 3 * SECOND, false);
    assert!(is_detected, "known limit: a rollback that no running relay knows of looks like a restart");
}

#[test]
fn open_log_that_was_partly_truncated_during_downtime_is_listed_as_lost_until_complete() {
    assert_loss_is_listed(3, |disk, name| {
        let length = disk.read_at(name, 0, usize::MAX).unwrap().len() as u64;
        disk.truncate(name, length / 2).and_then(|()| disk.sync(name)).unwrap()
    });
}

#[test]
fn torn_write_does_not_count_as_a_loss() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message(&stores[..4]);
    cluster.kill_relay(stores[0]);
    let (disk, name) = (&cluster.disks[&stores[0]], get_log_name());
    disk.write_at(&name, disk.read_at(&name, 0, usize::MAX).unwrap().len() as u64, &[1; 100]).unwrap();
    cluster.start_relay(stores[0]);
    cluster.run_for(8 * SECOND);
    assert!(!is_listed_as_lost(&mut cluster, stores[0]));
}

#[test]
fn transient_read_error_on_every_store_loses_no_message() {
    for is_frozen in [true, false] {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        let id = cluster.store_message(&stores);
        if is_frozen {
            cluster.run_past_freeze(EPOCH);
        }
        stores.iter().for_each(|&store| cluster.kill_relay(store));
        for &store in &stores {
            cluster.disks[&store].mark_bad_sector(&get_log_name(), 100);
            cluster.start_relay(store);
        }
        cluster.run_for(150 * SECOND);
        assert_eq!(cluster.read_tag(stores[0], EPOCH).ids, []);
        cluster.disks.values().for_each(|disk| disk.clear_bad_sectors());
        cluster.run_for(300 * SECOND);
        for &store in &stores {
            assert_eq!(cluster.read_tag(store, EPOCH).ids, [id], "is_frozen = {is_frozen}");
        }
        cluster.run_for(300 * SECOND);
        cluster.assert_complete(&stores, EPOCH, &[id]);
    }
}

#[test]
fn unrecoverable_epoch_stays_so_through_a_restart_while_a_custodian_is_down() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message_at_freeze(&stores[..4]);
    stores[..4].iter().for_each(|&store| cluster.replace_disk(store, MemoryDisk::new()));
    cluster.run_for(240 * SECOND);
    let epoch_count = cluster.get_relay(stores[0]).get_custody().unrecoverable_epochs;
    assert!(epoch_count > 0);
    cluster.kill_relay(stores[6]);
    cluster.kill_relay(stores[0]);
    cluster.start_relay(stores[0]);
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_relay(stores[0]).get_custody().unrecoverable_epochs, epoch_count);
}

#[test]
fn epoch_whose_files_were_all_deleted_during_downtime_is_lost_and_not_complete() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH.next());
    stores.iter().for_each(|&store| cluster.kill_relay(store));
    for &store in &stores {
        let disk = &cluster.disks[&store];
        let files = disk.list_files().unwrap().into_iter().filter(|(name, _)| name.ends_with(&format!("-{EPOCH}.seg")));
        files.for_each(|(name, _)| disk.remove(&name).unwrap());
        cluster.start_relay(store);
        assert!(is_listed_as_lost(&mut cluster, store));
    }
    cluster.run_for(30 * SECOND);
    for &store in &stores {
        assert!(!cluster.read_tag(store, EPOCH).is_complete);
        assert_eq!(cluster.get_relay(store).get_custody().unrecoverable_epochs, 1);
    }
}

#[test]
fn rollback_to_an_earlier_incarnation_leaves_the_epoch_incomplete_after_all_relays_have_restarted() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let (holders, others) = stores.split_at(4);
    cluster.run_past_freeze(EPOCH);
    let copies: Vec<_> =
        holders.iter().map(|store| (*store, MemoryDisk::clone(&cluster.disks[store]).into())).collect();
    holders.iter().for_each(|&store| cluster.kill_relay(store));
    holders.iter().for_each(|&store| cluster.start_relay(store));
    cluster.run_for(5 * SECOND);
    others.iter().for_each(|&store| cluster.kill_relay(store));
    let epoch = cluster.get_time().epoch();
    cluster.store_message(holders);
    let relays = cluster.list_relays();
    relays.iter().filter(|relay_id| !others.contains(relay_id)).for_each(|&relay_id| cluster.kill_relay(relay_id));
    cluster.run_past_freeze(epoch);
    cluster.disks.extend(copies);
    // The stores merge before the validators have compared incarnations, unless they wait.
    cluster.task_durations.insert(Lane::Records, SECOND / 2);
    relays.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_for(30 * SECOND);
    assert!(stores.iter().all(|&store| !cluster.read_tag(store, epoch).is_complete));
}

#[test]
fn backup_of_an_unreadable_log_is_removed_once_the_epoch_is_complete() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let id = cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    cluster.disks[&stores[0]].mark_bad_sector(&get_log_name(), 100);
    cluster.run_for(60 * SECOND);
    cluster.assert_complete(&stores, EPOCH, &[id]);
    assert!(cluster.open_storage(stores[0]).list("unreadable").unwrap().is_empty());
}

#[test]
fn intact_logs_do_not_count_as_lost_with_deleted_or_unreadable_indexes() {
    for is_deleted in [true, false] {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        let id = cluster.store_message(&stores);
        cluster.run_past_freeze(Epoch(EPOCH.0 + 2));
        for &store in &stores {
            let disk = cluster.disks[&store].clone();
            // The kernel's writeback makes the end marker durable.
            disk.sync(&get_log_name()).unwrap();
            cluster.kill_relay(store);
            let disk = &cluster.disks[&store];
            for (name, _) in disk.list_files().unwrap().iter().filter(|(name, _)| name.starts_with("index-")) {
                if is_deleted { disk.remove(name).unwrap() } else { disk.mark_bad_sector(name, 0) }
            }
        }
        stores.iter().for_each(|&store| cluster.start_relay(store));
        cluster.run_for(40 * SECOND);
        cluster.assert_complete(&stores, EPOCH, &[id]);
        assert_eq!(cluster.get_relay(stores[0]).get_custody().unrecoverable_epochs, 0, "is_deleted = {is_deleted}");
    }
}

#[test]
fn deleted_epoch_is_lost_if_it_is_the_newest_or_precedes_the_marker_format() {
    for has_marker in [true, false] {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        cluster.store_message(&stores);
        cluster.run_past_freeze(if has_marker { EPOCH } else { EPOCH.next() });
        cluster.list_relays().into_iter().for_each(|relay_id| cluster.kill_relay(relay_id));
        for store in &stores {
            let disk = &cluster.disks[store];
            for (name, _) in disk.list_files().unwrap() {
                if name.ends_with(&format!("-{EPOCH}.seg")) || !has_marker && name.starts_with("indexed-v1") {
                    disk.remove(&name).unwrap();
                }
            }
        }
        cluster.list_relays().into_iter().for_each(|relay_id| cluster.start_relay(relay_id));
        cluster.run_for(30 * SECOND);
        assert!(is_listed_as_lost(&mut cluster, stores[0]), "has_marker = {has_marker}");
    }
}

#[test]
fn epoch_is_complete_after_a_transient_read_error_on_every_store() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let id = cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    stores.iter().for_each(|store| cluster.disks[store].mark_bad_sector(&get_log_name(), 100));
    cluster.run_for(60 * SECOND);
    cluster.disks.values().for_each(|disk| disk.clear_bad_sectors());
    cluster.run_for(300 * SECOND);
    let result = cluster.read_tag(stores[0], EPOCH);
    assert_eq!(result.ids, [id]);
    assert!(result.is_complete);
}

#[test]
fn epoch_stays_lost_if_the_backups_of_its_unreadable_logs_have_lost_records() {
    let damages: [fn(&MemoryDisk, &str); 2] =
        [|disk, name| disk.flip_bit(name, 8 * 200), |disk, name| disk.remove(name).unwrap()];
    for damage in damages {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        cluster.store_message(&stores);
        cluster.run_past_freeze(EPOCH);
        stores.iter().for_each(|store| cluster.disks[store].mark_bad_sector(&get_log_name(), 100));
        cluster.run_for(60 * SECOND);
        for disk in stores.iter().map(|store| &cluster.disks[store]) {
            let mut files = disk.list_files().unwrap().into_iter();
            damage(disk, &files.find(|(name, _)| name.starts_with("unreadable")).unwrap().0);
            disk.clear_bad_sectors();
        }
        cluster.run_for(300 * SECOND);
        assert!(stores.iter().all(|&store| is_listed_as_lost(&mut cluster, store)));
    }
}

#[test]
fn rollback_of_logs_that_are_unreadable_at_the_start_leaves_the_epoch_incomplete() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let (holders, others) = stores.split_at(4);
    cluster.run_for(45 * SECOND);
    cluster.store_message(&stores);
    let copies = Vec::from_iter(holders.iter().map(|store| MemoryDisk::clone(&cluster.disks[store])));
    others.iter().for_each(|store| cluster.disks[store].set_fault(Some(DiskFault::Full)));
    cluster.store_message(holders);
    cluster.run_for(3 * SECOND);
    holders.iter().for_each(|&store| cluster.kill_relay(store));
    for (&store, copy) in holders.iter().zip(copies) {
        copy.mark_bad_sector(&get_log_name(), 100);
        cluster.replace_disk(store, copy);
    }
    others.iter().for_each(|store| cluster.disks[store].set_fault(None));
    cluster.disks.values().for_each(|disk| disk.clear_bad_sectors());
    cluster.run_for(120 * SECOND);
    assert!(stores.iter().all(|&store| !cluster.read_tag(store, EPOCH).is_complete));
}

#[test]
fn store_signs_for_no_message_of_an_epoch_whose_log_was_unreadable_at_its_start() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message(&stores);
    cluster.kill_relay(stores[0]);
    cluster.disks[&stores[0]].mark_bad_sector(&get_log_name(), 100);
    cluster.start_relay(stores[0]);
    cluster.run_for(5 * SECOND);
    let message = cluster.make_message();
    assert_eq!(cluster.write_message(&message, &stores[..1]), [Err(RejectionCode::DiskFailure)]);
    cluster.run_for(60 * SECOND);
    cluster.store_message(&stores);
}

#[test]
fn damaged_incarnations_of_a_running_relay_do_not_make_a_later_start_count_as_a_loss() {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    cluster.disks[&store].remove("incarnations-v2-0.seg").unwrap();
    cluster.run_for(SCRUB_INTERVAL + 5 * SECOND);
    cluster.kill_relay(store);
    cluster.start_relay(store);
    cluster.run_for(8 * SECOND);
    assert!(cluster.open_storage(store).list("lost").unwrap().is_empty());
}

#[test]
fn epoch_is_complete_after_its_stores_have_started_with_every_file_unreadable() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let id = cluster.store_message(&stores);
    stores.iter().for_each(|&store| cluster.kill_relay(store));
    for &store in &stores {
        let disk = &cluster.disks[&store];
        disk.list_files().unwrap().iter().for_each(|(name, _)| disk.mark_bad_sector(name, 0));
        cluster.start_relay(store);
    }
    cluster.run_for(10 * SECOND);
    cluster.disks.values().for_each(|disk| disk.clear_bad_sectors());
    cluster.run_past_freeze(EPOCH);
    cluster.assert_complete(&stores, EPOCH, &[id]);
}
