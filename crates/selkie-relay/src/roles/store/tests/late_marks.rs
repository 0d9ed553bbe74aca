//! Rollbacks that a store detects only after it has reported its log as surviving.

use std::time::Duration;

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{Epoch, RelayId};
use selkie_storage::{Disk, MemoryDisk};

use super::damage::is_listed_as_lost;
use super::departures::{create_repaired_cluster, fail_reads_temporarily};
use crate::roles::shared::stores::wrap_store_message;
use crate::roles::store::repair::rollbacks::{MAX_NOTICES_PER_RELAY, hash_notice};
use crate::test_cluster::{Cluster, ClusterPlan, EPOCH};

const SECOND: Duration = Duration::from_secs(1);

fn restart_relays(cluster: &mut Cluster, relay_ids: &[RelayId]) {
    relay_ids.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    relay_ids.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
}

/// Rolls seven of a group's stores back by a message of [`EPOCH`] that only they hold. The other relays return with
/// their marks three epochs later, but for the eighth store if there are more relays. Also returns the seven,
/// which restart once more `restart_delay` after the rollback.
fn deliver_late_marks(relay_count: usize, restart_delay: Option<Duration>) -> (Cluster, Vec<RelayId>) {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count, ..ClusterPlan::default() });
    let (mut stores, mut late_relays) = (cluster.list_stores(), cluster.list_relays());
    let eighth_store = stores.pop().unwrap();
    late_relays.retain(|relay_id| !stores.contains(relay_id));
    cluster.filter = Box::new(move |_, to, body| match body {
        Body::Store(message) if to == eighth_store => {
            matches!(message.body, Some(store_message::Body::ProgressMark(_)))
        }
        _ => true,
    });
    cluster.store_message(&stores);
    let copies: Vec<_> = stores.iter().map(|store| MemoryDisk::clone(&cluster.disks[store])).collect();
    let id = cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    cluster.run_for(3 * SECOND);
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.kill_relay(relay_id));
    cluster.filter = Box::new(|_, _, _| true);
    stores.iter().zip(copies).for_each(|(&store, copy)| cluster.replace_disk(store, copy));
    if late_relays.len() > 1 {
        late_relays.retain(|&relay_id| relay_id != eighth_store);
        cluster.replace_disk(eighth_store, MemoryDisk::new());
    }
    if let Some(delay) = restart_delay {
        cluster.run_for(delay);
        restart_relays(&mut cluster, &stores);
    }
    cluster.run_past_freeze(Epoch(EPOCH.0 + 3));
    assert!(!is_listed_as_lost(&mut cluster, stores[0]));
    assert_eq!(cluster.read_tag(stores[0], EPOCH).is_complete, !late_relays.contains(&eighth_store));
    late_relays.into_iter().for_each(|relay_id| cluster.start_relay(relay_id));
    cluster.run_for(8 * SECOND);
    for store in &stores {
        assert!(cluster.disks[store].list_files().unwrap().iter().any(|(name, _)| name.starts_with("lost-")));
    }
    assert_eq!(cluster.count_copies(id), 0);
    (cluster, stores)
}

#[test]
fn late_progress_mark_loses_no_epoch_that_opened_after_the_start() {
    let (mut cluster, stores) = deliver_late_marks(8, None);
    let (epoch, id) = (cluster.get_time().epoch(), cluster.store_message(&stores));
    restart_relays(&mut cluster, &stores);
    cluster.run_past_freeze(epoch.next());
    cluster.assert_complete(&stores, epoch, &[id]);
}

fn assert_unrecoverable(cluster: &mut Cluster) {
    for store in cluster.list_stores() {
        assert!(!cluster.read_tag(store, EPOCH).is_complete, "store {store} reports the epoch as complete");
        assert!(cluster.get_relay(store).get_custody().unrecoverable_epochs > 0);
    }
}

#[test]
fn late_progress_mark_keeps_the_rolled_back_epoch_incomplete() {
    let (mut cluster, _) = deliver_late_marks(8, None);
    cluster.run_for(60 * SECOND);
    assert_unrecoverable(&mut cluster);
}

#[test]
fn late_progress_mark_reopens_a_complete_epoch_durably() {
    let (mut cluster, _) = deliver_late_marks(9, None);
    for _ in 0..2 {
        cluster.run_for(60 * SECOND);
        assert_unrecoverable(&mut cluster);
        let relay_ids = cluster.list_relays();
        restart_relays(&mut cluster, &relay_ids);
    }
}

/// Returns how many relays have rolled `epoch` back according to the view of `proxy`.
fn get_rollback_count(cluster: &Cluster, proxy: RelayId, epoch: Epoch) -> u32 {
    let mut ranges = cluster.get_relay(proxy).get_rollback_ranges().iter();
    ranges.find(|range| (range.first_epoch..range.end_epoch).contains(&epoch.0)).map_or(0, |range| range.relay_count)
}

#[test]
fn every_proxy_reports_the_epoch_that_late_progress_marks_have_reopened() {
    let (mut cluster, stores) = deliver_late_marks(9, None);
    let relay_ids = cluster.list_relays();
    for _ in 0..2 {
        cluster.run_for(5 * SECOND);
        for &proxy in &relay_ids {
            assert!(get_rollback_count(&cluster, proxy, EPOCH) >= stores.len() as u32);
            assert_eq!(get_rollback_count(&cluster, proxy, Epoch(EPOCH.0 + 4)), 0);
        }
        restart_relays(&mut cluster, &relay_ids);
    }
}

/// Four stores accept a message. One is rolled back, which only a returning relay can show, and `wiped_count` are wiped. If
/// that leaves a fourth, it has departed, and returns too. Returns the cluster and the stores that were down during the write.
fn detect_single_rollback(wiped_count: usize) -> (Cluster, Vec<RelayId>) {
    let departures = Vec::from_iter((wiped_count < 3).then_some((3, EPOCH.next())));
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 11, departures, ..ClusterPlan::default() });
    let (stores, mut absent_relays) = (cluster.list_stores(), cluster.list_relays());
    let (writers, absent_stores) = stores.split_at(4);
    let prefix = selkie_protocol::Tag::from(crate::test_cluster::TAG).prefix();
    let custodians = cluster.directory.get_custodians(EPOCH, prefix, EPOCH.next());
    absent_relays.retain(|relay_id| !writers.contains(relay_id));
    let witness_index = absent_relays.iter().position(|&id| custodians.iter().all(|custodian| custodian.id != id));
    let late_relays = [absent_relays.remove(witness_index.unwrap())];
    absent_relays.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    let copy = MemoryDisk::clone(&cluster.disks[&writers[0]]);
    cluster.store_message(writers);
    cluster.run_for(12 * SECOND);
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.kill_relay(relay_id));
    cluster.replace_disk(writers[0], copy);
    writers[1..=wiped_count].iter().for_each(|&store| cluster.replace_disk(store, MemoryDisk::new()));
    absent_relays.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_past_freeze(EPOCH.next());
    assert!(cluster.read_tag(absent_stores[0], EPOCH).is_complete);
    late_relays.iter().chain(&writers[wiped_count + 1..]).for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_for(60 * SECOND);
    (cluster, absent_stores.to_vec())
}

fn assert_single_rollback_is_reported(wiped_count: usize) {
    let (cluster, stores) = detect_single_rollback(wiped_count);
    assert_eq!(cluster.list_durable_ids(stores[0]).len(), 3 - wiped_count);
    assert!(cluster.list_relays().into_iter().all(|proxy| get_rollback_count(&cluster, proxy, EPOCH) >= 2));
}

#[test]
fn every_proxy_reports_an_epoch_that_one_late_rollback_has_left_lost() {
    assert_single_rollback_is_reported(3);
}

#[test]
fn every_proxy_reports_an_epoch_that_one_late_rollback_has_left_incomplete() {
    assert_single_rollback_is_reported(2);
}

#[test]
fn losses_that_are_detected_at_the_start_make_no_phone_read_again() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        let copies = copy_disks(&cluster, &stores[..3]);
        cluster.store_message(&stores);
        cluster.run_past_freeze(EPOCH.next());
        stores[..3].iter().for_each(|&store| cluster.kill_relay(store));
        for (&store, copy) in stores.iter().zip(copies) {
            cluster.replace_disk(store, if is_wiped { MemoryDisk::new() } else { copy });
        }
        cluster.run_for(30 * SECOND);
        assert!(cluster.get_relay(stores[6]).get_rollback_ranges().is_empty(), "is_wiped = {is_wiped}");
    }
}

#[test]
fn rollback_ranges_count_each_relay_once_and_need_two() {
    let mut cluster = Cluster::start();
    let (stores, epoch) = (cluster.list_stores(), EPOCH.0);
    let mut send_notice = |store: RelayId, first_epoch, last_epoch| {
        let mut notice = wire::RollbackNotice { relay_id: store.0, first_epoch, last_epoch, ..Default::default() };
        notice.signature =
            cluster.network.get_keys(store).sign_digest(&hash_notice(&cluster.network.network.id, &notice));
        cluster.send_frame(store, stores[5], wrap_store_message(store_message::Body::RollbackNotice(notice)));
        cluster.run_for(SECOND);
        let ranges = cluster.get_relay(stores[6]).get_rollback_ranges().iter();
        Vec::from_iter(ranges.map(|range| (range.first_epoch..range.end_epoch, range.relay_count)))
    };
    for (first_epoch, last_epoch) in [(0, u64::MAX), (epoch - 3, epoch), (u64::MAX, u64::MAX), (epoch + 9, epoch)] {
        assert_eq!(send_notice(stores[0], first_epoch, last_epoch), []);
    }
    assert_eq!(send_notice(stores[1], epoch - 5, epoch), [(epoch - 5..epoch + 1, 2)]);
    assert_eq!(send_notice(stores[2], epoch - 1, epoch), [(epoch - 5..epoch - 1, 2), (epoch - 1..epoch + 1, 3)]);
}

#[test]
fn late_progress_mark_reopens_an_epoch_although_its_stores_have_restarted_since() {
    for restart_delay in [2 * SECOND, 100 * SECOND] {
        let (mut cluster, _) = deliver_late_marks(9, Some(restart_delay));
        cluster.run_for(60 * SECOND);
        assert_unrecoverable(&mut cluster);
    }
}

#[test]
fn read_error_reinstates_no_completeness_that_a_late_mark_has_voided() {
    let (mut cluster, _) = deliver_late_marks(9, None);
    let stores = cluster.list_stores();
    fail_reads_temporarily(&mut cluster, &stores);
    assert_unrecoverable(&mut cluster);
}

/// Replaces the disks of `stores` with `copies`, and lets the seventh store return their marks only after `before_marks` has run.
fn roll_back_unnoticed(
    cluster: &mut Cluster,
    stores: &[RelayId],
    copies: Vec<MemoryDisk>,
    before_marks: impl FnOnce(&mut Cluster),
) {
    cluster.filter = Box::new(|_, _, body| {
        !matches!(body, Body::Store(wire::StoreMessage { body: Some(store_message::Body::ProgressMark(_)) }))
    });
    stores.iter().for_each(|&store| cluster.kill_relay(store));
    stores.iter().zip(copies).for_each(|(&store, copy)| cluster.replace_disk(store, copy));
    before_marks(cluster);
    cluster.filter = Box::new(|_, _, _| true);
    let peer = cluster.list_stores()[6];
    for &store in stores {
        cluster.disconnect_link(store, peer);
        cluster.connect_link(store, peer);
    }
    cluster.run_for(30 * SECOND);
    assert!(stores.iter().all(|&store| !cluster.open_storage(store).list("lost").unwrap().is_empty()));
}

fn copy_disks(cluster: &Cluster, stores: &[RelayId]) -> Vec<MemoryDisk> {
    stores.iter().map(|store| MemoryDisk::clone(&cluster.disks[store])).collect()
}

#[test]
fn late_progress_mark_voids_no_merge_from_before_the_rollback() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    restart_relays(&mut cluster, &stores);
    cluster.run_for(8 * SECOND);
    let copies = copy_disks(&cluster, &stores[..6]);
    let id = cluster.store_message(&stores[..4]);
    cluster.run_past_freeze(EPOCH);
    roll_back_unnoticed(&mut cluster, &stores[..6], copies, |cluster| cluster.run_for(30 * SECOND));
    cluster.assert_complete(&stores, EPOCH, &[id]);
}

#[test]
fn store_that_was_down_learns_of_a_rollback_from_another_relay() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let (holders, absent_store) = (&stores[..4], stores[5]);
    let copies = copy_disks(&cluster, holders);
    cluster.store_message_at_freeze(holders);
    roll_back_unnoticed(&mut cluster, holders, copies, |cluster| {
        cluster.run_for(30 * SECOND);
        cluster.assert_complete(&stores, EPOCH, &[]);
        cluster.kill_relay(absent_store);
    });
    holders.iter().for_each(|&store| cluster.kill_relay(store));
    cluster.start_relay(absent_store);
    cluster.run_for(SECOND);
    assert!(stores[4..].iter().all(|&store| !cluster.read_tag(store, EPOCH).is_complete));
}

#[test]
fn notices_of_a_liar_are_bounded_and_reopen_no_repaired_epoch() {
    let (mut cluster, stores, id) = create_repaired_cluster();
    let (liar, segment) = (stores[6], selkie_storage::SegmentId { kind: "rollbacks-v1", number: 0 });
    let count_records = |cluster: &Cluster| cluster.open_storage(stores[0]).scan(segment).unwrap().len();
    let start_count = count_records(&cluster);
    for (nonce, relay_id) in (0..200).zip(stores.iter().cycle()) {
        let (relay_id, boot_nonces) = (relay_id.0, vec![0, nonce]);
        let mut notice = wire::RollbackNotice { relay_id, last_epoch: u64::MAX, boot_nonces, ..Default::default() };
        notice.signature =
            cluster.network.get_keys(liar).sign_digest(&hash_notice(&cluster.network.network.id, &notice));
        cluster.send_frame(liar, stores[1], wrap_store_message(store_message::Body::RollbackNotice(notice)));
    }
    cluster.run_for(30 * SECOND);
    assert_eq!(count_records(&cluster), start_count + MAX_NOTICES_PER_RELAY);
    cluster.assert_complete(&stores, EPOCH, &[id]);
}

#[test]
fn stale_progress_marks_make_no_plain_restart_count_as_a_loss() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message(&stores[..4]);
    cluster.run_for(4 * SECOND);
    cluster.kill_relay(stores[6]);
    for run_time_s in [3, 3, 50, 3, 70, 3] {
        restart_relays(&mut cluster, &stores[..4]);
        cluster.run_for(run_time_s * SECOND);
        cluster.store_message(&stores[..4]);
    }
    cluster.start_relay(stores[6]);
    cluster.run_for(10 * SECOND);
    assert!(stores.iter().all(|&store| cluster.open_storage(store).list("lost").unwrap().is_empty()));
}

#[test]
fn aborted_start_with_a_fast_clock_makes_no_later_restart_count_as_a_loss() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.kill_relay(stores[0]);
    cluster.set_partition(&stores[..1]);
    cluster.clock_skews.insert(stores[0], 3600 * SECOND);
    cluster.run_for(SECOND);
    cluster.start_relay(stores[0]);
    cluster.run_for(SECOND);
    cluster.kill_relay(stores[0]);
    cluster.clock_skews.clear();
    cluster.set_partition(&[]);
    cluster.run_for(SECOND);
    cluster.start_relay(stores[0]);
    cluster.run_for(3 * SECOND);
    cluster.store_message(&stores[..4]);
    cluster.run_for(4 * SECOND);
    restart_relays(&mut cluster, &stores[..1]);
    cluster.run_for(10 * SECOND);
    assert!(cluster.open_storage(stores[0]).list("lost").unwrap().is_empty());
}
