//! The data transfer from relays that leave the roster together.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Epoch, MessageId, RelayId, Tag, is_prefix_complete, wire};
use selkie_storage::{Disk, DiskFault, MemoryDisk};

use super::phone::{ReadResult, make_read};
use crate::test_cluster::{Cluster, ClusterPlan, EPOCH, TAG};

const SECOND: Duration = Duration::from_secs(1);
const END_EPOCH: Epoch = Epoch(EPOCH.0 + 3);

/// Starts 15 relays, of which all seven stores of [`TAG`] leave at [`END_EPOCH`]. Returns those and their successors.
fn start_cluster() -> (Cluster, Vec<RelayId>, Vec<RelayId>) {
    let departures = (0..7).map(|index| (index, END_EPOCH)).collect();
    let cluster = Cluster::start_with(ClusterPlan { relay_count: 15, departures, ..ClusterPlan::default() });
    let (stores, successors) = (cluster.list_stores(), list_successors(&cluster, EPOCH));
    (cluster, stores, successors)
}

fn list_successors(cluster: &Cluster, epoch: Epoch) -> Vec<RelayId> {
    let custodians = cluster.directory.get_custodians(epoch, Tag::from(TAG).prefix(), END_EPOCH);
    custodians.iter().map(|relay| relay.id).collect()
}

fn is_unrecoverable(cluster: &mut Cluster, store: RelayId) -> bool {
    let listing = cluster.send_read(store, &make_read(EPOCH, [Tag::from(TAG).prefix()])).listing.unwrap();
    is_prefix_complete(&listing.unrecoverable, 0)
}

#[test]
fn successors_copy_the_frozen_epochs_before_the_departure() {
    let (mut cluster, stores, successors) = start_cluster();
    let id = cluster.store_message(&stores[..4]);
    cluster.run_until(END_EPOCH.start_time());
    stores.iter().for_each(|&store| cluster.kill_relay(store));
    cluster.run_for(50 * SECOND);
    cluster.assert_complete(&successors, EPOCH, &[id]);
}

/// Starts 15 relays, of which the first `count` stores of [`TAG`] are suspended for three epochs from [`END_EPOCH`].
fn start_with_suspensions(count: usize, handover_epoch: Option<u64>) -> Cluster {
    let suspension = wire::Suspension { first_epoch: END_EPOCH.0, end_epoch: Some(END_EPOCH.0 + 3), handover_epoch };
    let suspensions = (0..count).map(|index| (index, suspension)).collect();
    Cluster::start_with(ClusterPlan { relay_count: 15, suspensions, ..ClusterPlan::default() })
}

#[test]
fn suspended_store_keeps_its_messages_serves_them_and_stores_again_after_its_return() {
    let mut cluster = start_with_suspensions(1, None);
    let stores = cluster.list_stores();
    cluster.kill_relay(stores[0]);
    let id = cluster.store_message(&stores[1..5]);
    cluster.run_until(END_EPOCH.start_time());
    cluster.start_relay(stores[0]);
    cluster.run_for(60 * SECOND);
    cluster.assert_complete(&stores, EPOCH, &[id]);
    assert_eq!(cluster.count_copies(id), 7);
    assert!(!cluster.get_relay(stores[0]).is_ready());

    cluster.run_until(Epoch(END_EPOCH.0 + 3).start_time() + SECOND);
    assert!(cluster.get_relay(stores[0]).is_ready());
    cluster.run_for(120 * SECOND);
    assert!(cluster.list_relays().into_iter().all(|relay_id| cluster.get_repair_backlog(relay_id) == 0));
}

#[test]
fn successors_of_two_lost_stores_copy_before_the_handover_and_keep_the_messages_after_the_return() {
    let mut cluster = start_with_suspensions(2, Some(END_EPOCH.0));
    let (stores, custodians) = (cluster.list_stores(), list_successors(&cluster, EPOCH));
    let id = cluster.store_message(&stores[..4]);
    stores[..2].iter().for_each(|&store| cluster.kill_relay(store));
    cluster.run_past_freeze(EPOCH.next());
    assert!(custodians.iter().all(|&store| cluster.list_durable_ids(store) == [id]));

    stores[..2].iter().for_each(|&store| cluster.replace_disk(store, MemoryDisk::new()));
    cluster.run_until(Epoch(END_EPOCH.0 + 5).start_time());
    cluster.assert_complete(&custodians, EPOCH, &[id]);
    assert!(cluster.list_relays().into_iter().all(|relay_id| cluster.get_repair_backlog(relay_id) == 0));
}

#[test]
fn leaver_and_its_successor_count_as_one_complete_store() {
    let end_epoch = Epoch(EPOCH.0 + 20);
    let plan = ClusterPlan { relay_count: 15, departures: vec![(0, end_epoch)], ..ClusterPlan::default() };
    let mut cluster = Cluster::start_with(plan);
    let (stores, prefix) = (cluster.list_stores(), Tag::from(TAG).prefix());
    let successor = cluster.directory.get_custodians(EPOCH, prefix, end_epoch)[0].id;
    let id = cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH.next());
    assert!(cluster.get_relay(successor).get_custody().complete_end_epoch > EPOCH.0);

    stores[2..].iter().for_each(|&store| cluster.kill_relay(store));
    cluster.replace_disk(stores[1], MemoryDisk::new());
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.list_durable_ids(stores[1]), [id]);
    let listing = cluster.send_read(stores[1], &make_read(EPOCH, [prefix])).listing.unwrap();
    assert!(!is_prefix_complete(&listing.complete, 0));

    cluster.start_relay(stores[2]);
    cluster.run_for(60 * SECOND);
    cluster.assert_complete(&stores[1..2], EPOCH, &[id]);
}

#[test]
fn successors_report_the_last_epoch_only_once_they_hold_it() {
    let (mut cluster, stores, _) = start_cluster();
    let last_epoch = END_EPOCH.previous();
    let successors = list_successors(&cluster, last_epoch);
    cluster.run_until(last_epoch.freeze_time() - SECOND);
    let message = cluster.make_message_with(last_epoch, TAG.into(), 1);
    assert_eq!(cluster.write_message(&message, &stores[..4]), [Ok(()); 4]);
    let is_reported =
        |cluster: &Cluster, relay_id| cluster.get_relay(relay_id).get_custody().complete_end_epoch >= END_EPOCH.0;
    while !successors.iter().all(|&relay_id| is_reported(&cluster, relay_id)) {
        assert!(cluster.get_time() < last_epoch.freeze_time() + 10 * SECOND, "a successor is still incomplete");
        for &relay_id in successors.iter().filter(|&&relay_id| is_reported(&cluster, relay_id)) {
            assert_eq!(cluster.list_durable_ids(relay_id), [message.envelope().id()]);
        }
        cluster.run_for(SECOND / 20);
    }
    stores.iter().for_each(|&store| cluster.kill_relay(store));
    cluster.assert_complete(&successors, last_epoch, &[message.envelope().id()]);
}

#[test]
fn epoch_of_cut_off_relays_is_unrecoverable_until_they_return_after_their_departure() {
    let (mut cluster, stores, successors) = start_cluster();
    cluster.set_partition(&stores);
    let id = cluster.store_message(&stores[..4]);
    cluster.run_until(END_EPOCH.start_time() + 900 * SECOND);
    for &relay_id in &successors {
        let custody = cluster.get_relay(relay_id).get_custody();
        assert!(custody.unrecoverable_epochs > 0);
        assert!(stores.iter().all(|store| custody.missing_relay_ids.contains(&store.0)));
        assert!(is_unrecoverable(&mut cluster, relay_id));
    }

    cluster.set_partition(&[]);
    cluster.run_for(45 * SECOND);
    cluster.assert_complete(&successors, EPOCH, &[id]);
    for &relay_id in &successors {
        assert_eq!(cluster.get_relay(relay_id).get_custody().unrecoverable_epochs, 0);
        assert!(!is_unrecoverable(&mut cluster, relay_id));
    }
}

#[test]
fn lost_epoch_is_reported_while_the_disk_of_a_successor_fails_intermittently() {
    [false, true].into_iter().for_each(check_loss_reports_of_successors);
}

fn check_loss_reports_of_successors(has_fault: bool) {
    let (mut cluster, stores, successors) = start_cluster();
    cluster.set_partition(&stores);
    cluster.store_message(&stores[..4]);
    cluster.run_until(END_EPOCH.start_time() - 30 * SECOND);
    for cycle_index in 0..24 {
        cluster.disks[&successors[0]].set_fault(has_fault.then_some(DiskFault::Full));
        let message = cluster.make_message();
        cluster.write_message(&message, &successors[..1]);
        cluster.run_for(8 * SECOND);
        cluster.disks[&successors[0]].set_fault(None);
        if cycle_index >= 18 {
            let results = Vec::from_iter(successors.iter().map(|&store| is_unrecoverable(&mut cluster, store)));
            assert!(!results.contains(&false), "the loss is not reported, has_fault = {has_fault}: {results:?}");
        }
        cluster.run_for(2 * SECOND);
    }
    let count_lost = |cluster: &Cluster| cluster.get_relay(successors[1]).get_custody().unrecoverable_epochs;
    let lost_count = count_lost(&cluster);
    cluster.run_for(120 * SECOND);
    assert_eq!(lost_count, count_lost(&cluster));
}

#[test]
fn lost_epoch_is_reported_while_the_disk_of_a_store_fails_intermittently() {
    for has_fault in [false, true] {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        cluster.store_message(&stores[..4]);
        stores[..4].iter().for_each(|&store| cluster.replace_disk(store, MemoryDisk::new()));
        for cycle_index in 0..24 {
            cluster.disks[&stores[6]].set_fault(has_fault.then_some(DiskFault::Full));
            let message = cluster.make_message();
            assert_eq!(cluster.write_message(&message, &stores[6..])[0].is_err(), has_fault);
            cluster.run_for(7 * SECOND);
            cluster.disks[&stores[6]].set_fault(None);
            cluster.run_for(3 * SECOND);
            if cycle_index >= 20 {
                let results = Vec::from_iter(stores.iter().map(|&store| is_unrecoverable(&mut cluster, store)));
                assert_eq!(results, [true; 7], "has_fault = {has_fault}, cycle_index = {cycle_index}");
            }
        }
    }
}

#[test]
fn epoch_completes_when_four_of_its_stores_stop_at_their_departure_and_one_returns() {
    let departures = (0..4).map(|index| (index, END_EPOCH)).collect();
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 12, departures, ..ClusterPlan::default() });
    let (stores, last_epoch) = (cluster.list_stores(), END_EPOCH.previous());
    let successors = list_successors(&cluster, last_epoch);
    let first_id = cluster.store_message(&stores[..4]);
    cluster.run_until(END_EPOCH.start_time() - 10 * SECOND);
    let last_id = cluster.store_message(&stores[..4]);
    cluster.run_until(END_EPOCH.start_time());
    stores[..4].iter().for_each(|&store| cluster.kill_relay(store));
    cluster.run_for(120 * SECOND);
    cluster.assert_complete(&list_successors(&cluster, EPOCH), EPOCH, &[first_id]);
    // The three members that stay cannot tell whether they have every message of the last epoch.
    assert!(successors.iter().all(|&store| cluster.get_relay(store).get_custody().unrecoverable_epochs == 1));

    cluster.start_relay(stores[0]);
    cluster.run_for(45 * SECOND);
    cluster.assert_complete(&successors, last_epoch, &[last_id]);
}

#[test]
fn stores_that_resume_from_a_pause_wait_for_leavers_to_link() {
    // After a downtime of 14 s, the first merge after the pause is the last retry.
    for (downtime_s, pause_s) in [(8, 20), (8, 48), (14, 20)] {
        let departures = (0..4).map(|index| (index, END_EPOCH)).collect();
        let mut cluster = Cluster::start_with(ClusterPlan { departures, ..ClusterPlan::default() });
        let leavers = cluster.list_stores()[..4].to_vec();
        let successors = list_successors(&cluster, END_EPOCH.previous());
        cluster.run_until(END_EPOCH.previous().freeze_time() - 2 * SECOND);
        leavers.iter().for_each(|&leaver| cluster.kill_relay(leaver));
        cluster.run_for(downtime_s * SECOND);
        cluster.pause_relays(&successors, pause_s * SECOND);
        cluster.run_for(SECOND);
        let count_lost = |cluster: &Cluster| -> u64 {
            successors.iter().map(|&store| cluster.get_relay(store).get_custody().unrecoverable_epochs).sum()
        };
        let lost_count = count_lost(&cluster);
        // A paused store accepts no link, so the leavers link 1 s after the pause.
        leavers.iter().for_each(|&leaver| cluster.start_relay(leaver));
        cluster.run_for(45 * SECOND);
        assert_eq!(count_lost(&cluster), 0);
        assert!(lost_count == 0, "an intact epoch is reported as lost: downtime_s = {downtime_s}, pause_s = {pause_s}");
    }
}

#[test]
fn lost_epoch_is_reported_by_stores_that_pause_repeatedly() {
    let (mut cluster, stores, successors) = start_cluster();
    cluster.set_partition(&stores);
    cluster.store_message(&stores[..4]);
    cluster.run_until(END_EPOCH.start_time());
    for _ in 0..10 {
        cluster.pause_relays(&successors, 5 * SECOND);
        cluster.run_for(8 * SECOND);
    }
    assert!(successors.iter().all(|&store| is_unrecoverable(&mut cluster, store)));
}

#[test]
fn epochs_of_a_long_outage_complete_once_the_absent_store_is_dropped() {
    let end_epoch = Epoch(EPOCH.0 + 130);
    let mut cluster = Cluster::start_with(ClusterPlan { departures: vec![(0, end_epoch)], ..ClusterPlan::default() });
    let (mut relays, stores) = (cluster.list_relays(), cluster.list_stores());
    let id = cluster.store_message(&stores[..4]);
    relays.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    cluster.run_for(7200 * SECOND);
    relays.retain(|&relay_id| relay_id != stores[0]);
    relays.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_until(end_epoch.start_time() - SECOND);
    assert_eq!(cluster.read_tag(stores[6], EPOCH), ReadResult { ids: vec![id], is_complete: false });
    assert!(cluster.get_repair_backlog(stores[6]) >= 120);
    assert_eq!(cluster.get_relay(stores[6]).get_blocked_epochs(), cluster.get_repair_backlog(stores[6]));

    cluster.run_for(120 * SECOND);
    cluster.assert_complete(&stores[1..], EPOCH, &[id]);
    for relay_id in relays {
        assert_eq!(cluster.get_repair_backlog(relay_id), 0);
        assert_eq!(cluster.get_relay(relay_id).get_custody().unrecoverable_epochs, 0);
    }
}

#[test]
fn leavers_whose_disks_are_full_hand_their_last_messages_over() {
    let (mut cluster, stores, successors) = start_cluster();
    let ids = cluster.store_messages(3, &stores[..4]);
    stores.iter().for_each(|store| cluster.disks[store].set_fault(Some(DiskFault::Full)));
    cluster.run_until(END_EPOCH.start_time() + 60 * SECOND);
    cluster.assert_complete(&successors, EPOCH, &ids);
    assert!(successors.iter().all(|&store| cluster.get_relay(store).get_custody().unrecoverable_epochs == 0));
}

#[test]
fn successor_without_room_reports_no_data_transfer_until_it_has_room() {
    let (mut cluster, stores, successors) = start_cluster();
    let id = cluster.store_message(&stores[..4]);
    cluster.disks[&successors[0]].set_fault(Some(DiskFault::Full));
    cluster.run_until(END_EPOCH.start_time() + 60 * SECOND);
    assert!(cluster.get_relay(successors[0]).get_custody().complete_end_epoch <= EPOCH.0);
    cluster.assert_complete(&successors[1..], EPOCH, &[id]);
    cluster.disks[&successors[0]].set_fault(None);
    cluster.run_for(300 * SECOND);
    cluster.assert_complete(&successors, EPOCH, &[id]);
}

/// Restarts all relays but the fourth store, which is dropped at `drop_epoch`. The first three leave at [`END_EPOCH`].
fn depart_with_absent_store(drop_epoch: Option<Epoch>) -> (Cluster, Vec<RelayId>) {
    let departures = (0..3).map(|index| (index, END_EPOCH)).chain(drop_epoch.map(|epoch| (3, epoch))).collect();
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 12, departures, ..ClusterPlan::default() });
    let (relays, stores) = (cluster.list_relays(), cluster.list_stores());
    cluster.store_message(&stores[..4]);
    relays.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    relays.iter().filter(|&&relay_id| relay_id != stores[3]).for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_until(END_EPOCH.start_time() + 240 * SECOND);
    (cluster, stores)
}

#[test]
fn data_transfer_ends_while_another_store_is_absent() {
    let (cluster, stores) = depart_with_absent_store(None);
    let successors = Vec::from_iter(list_successors(&cluster, EPOCH).into_iter().filter(|&id| id != stores[3]));
    assert!(successors.iter().all(|&relay_id| cluster.list_durable_ids(relay_id).len() == 1));
    assert!(
        successors.iter().all(|&relay_id| cluster.get_relay(relay_id).get_custody().complete_end_epoch >= END_EPOCH.0),
        "a data transfer waits for the absent store"
    );
}

#[test]
fn epoch_that_waits_for_an_absent_store_completes_at_its_drop_without_the_leavers() {
    for are_leavers_running in [true, false] {
        let drop_epoch = Epoch(END_EPOCH.0 + 6);
        let (mut cluster, stores) = depart_with_absent_store(Some(drop_epoch));
        if !are_leavers_running {
            stores[..3].iter().for_each(|&store| cluster.kill_relay(store));
        }
        // What the successors have merged must outlast their restart.
        for relay_id in cluster.list_relays().into_iter().filter(|relay_id| !stores[..4].contains(relay_id)) {
            cluster.kill_relay(relay_id);
            cluster.start_relay(relay_id);
        }
        cluster.run_for(20 * SECOND);
        assert!(!cluster.read_tag(stores[6], EPOCH).is_complete);
        assert!(cluster.get_relay(stores[6]).get_custody().complete_end_epoch >= END_EPOCH.0);
        cluster.run_until(drop_epoch.start_time() + 300 * SECOND);
        let result = cluster.read_tag(stores[6], EPOCH);
        assert!(result.is_complete && result.ids.len() == 1);
        assert_eq!(cluster.get_relay(stores[6]).get_custody().unrecoverable_epochs, 0);
    }
}

#[test]
fn data_transfer_waits_while_the_absent_store_and_the_leavers_can_have_the_only_copies() {
    let departures = (0..3).map(|index| (index, END_EPOCH)).collect();
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 12, departures, ..ClusterPlan::default() });
    let stores = cluster.list_stores();
    cluster.store_message_at_freeze(&stores[..4]);
    stores[..4].iter().for_each(|&store| cluster.kill_relay(store));
    cluster.run_until(END_EPOCH.start_time() + 240 * SECOND);
    assert!(stores[4..].iter().all(|&store| cluster.get_relay(store).get_custody().complete_end_epoch <= EPOCH.0));
}

#[test]
fn successors_that_lose_their_merged_logs_do_not_call_the_epoch_complete() {
    let drop_epoch = Epoch(END_EPOCH.0 + 6);
    let (mut cluster, stores) = depart_with_absent_store(Some(drop_epoch));
    stores[..3].iter().for_each(|&store| cluster.kill_relay(store));
    cluster.disks.values().for_each(|disk| disk.remove(&format!("messages-{EPOCH}.seg")).unwrap());
    cluster.run_until(drop_epoch.start_time() + 300 * SECOND);
    assert!(!cluster.read_tag(stores[6], EPOCH).is_complete);
}

/// Restarts all relays but the last store, and wipes each of `wipes` at once, which are ranges of the stores' indices.
fn wipe_beside_absent_store(wipes: &[Range<usize>]) -> (Cluster, Vec<RelayId>, MessageId) {
    let mut cluster = Cluster::start();
    let (relays, stores) = (cluster.list_relays(), cluster.list_stores());
    let id = cluster.store_message(&stores[..4]);
    relays.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    relays.iter().filter(|&&relay_id| relay_id != stores[6]).for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_past_freeze(EPOCH);
    for indices in wipes {
        stores[indices.clone()].iter().for_each(|&store| cluster.replace_disk(store, MemoryDisk::new()));
        cluster.run_for(120 * SECOND);
    }
    (cluster, stores, id)
}

#[test]
fn wipes_one_at_a_time_beside_an_absent_store_lose_no_epoch() {
    let (mut cluster, stores, id) = wipe_beside_absent_store(&[0..1, 1..2, 2..3, 3..4]);
    for &store in &stores[..6] {
        assert_eq!(cluster.get_relay(store).get_blocked_epochs(), cluster.get_repair_backlog(store));
    }
    cluster.replace_disk(stores[6], MemoryDisk::new());
    cluster.run_for(60 * SECOND);
    cluster.assert_complete(&stores, EPOCH, &[id]);
}

#[test]
fn stores_that_were_wiped_together_beside_an_absent_store_have_an_epoch_to_repair() {
    let (cluster, stores, _) = wipe_beside_absent_store(&[0..1, 1..3]);
    assert!(cluster.get_relay(stores[1]).get_blocked_epochs() < cluster.get_repair_backlog(stores[1]));
}

#[test]
fn leaver_with_a_full_disk_and_no_share_has_no_backlog() {
    let mut cluster = Cluster::start_with(ClusterPlan { departures: vec![(0, END_EPOCH)], ..ClusterPlan::default() });
    let leaver = cluster.list_stores()[0];
    cluster.disks[&leaver].set_fault(Some(DiskFault::Full));
    cluster.run_until(END_EPOCH.start_time() + 120 * SECOND);
    assert_eq!(cluster.get_repair_backlog(leaver), 0);
}

#[test]
fn departed_relays_are_missing_until_their_unreadable_logs_are_restored_and_copied() {
    let (mut cluster, stores, successors) = start_cluster();
    let id = cluster.store_message(&stores[..4]);
    stores.iter().for_each(|&store| cluster.kill_relay(store));
    cluster.run_until(END_EPOCH.start_time() + 10 * SECOND);
    for &store in &stores {
        if !cluster.list_durable_ids(store).is_empty() {
            cluster.disks[&store].mark_bad_sector(&format!("messages-{EPOCH}.seg"), 100);
        }
        cluster.start_relay(store);
    }
    cluster.run_for(120 * SECOND);
    cluster.disks.values().for_each(|disk| disk.clear_bad_sectors());
    for _ in 0..300 {
        let is_missing = cluster.get_relay(successors[0]).get_custody().missing_relay_ids.contains(&stores[0].0);
        assert!(is_missing || cluster.list_durable_ids(successors[0]) == [id], "the data transfer has ended early");
        cluster.run_for(SECOND);
    }
    cluster.assert_complete(&successors, EPOCH, &[id]);
}

#[test]
fn epoch_is_complete_after_a_transient_read_error_on_every_successor() {
    let (mut cluster, stores, successors) = start_cluster();
    let id = cluster.store_message(&stores[..4]);
    cluster.run_until(END_EPOCH.start_time() + 60 * SECOND);
    stores.iter().for_each(|&store| cluster.kill_relay(store));
    fail_reads_temporarily(&mut cluster, &successors);
    cluster.assert_complete(&successors, EPOCH, &[id]);
}

/// Stores a message in [`EPOCH`], and then wipes and repairs four of its stores in turn.
pub(super) fn create_repaired_cluster() -> (Cluster, Vec<RelayId>, MessageId) {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let id = cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    for &store in &stores[..4] {
        cluster.replace_disk(store, MemoryDisk::new());
        cluster.run_for(120 * SECOND);
    }
    (cluster, stores, id)
}

#[test]
fn epoch_is_complete_after_repaired_wipes_and_a_transient_read_error_on_every_store() {
    let (mut cluster, stores, id) = create_repaired_cluster();
    fail_reads_temporarily(&mut cluster, &stores);
    cluster.assert_complete(&stores, EPOCH, &[id]);
}

#[test]
fn repaired_epoch_is_complete_after_a_transient_read_error_on_every_log_and_index() {
    for kinds in [&["index"][..], &["index", "completed-v1"]] {
        let (mut cluster, stores, id) = create_repaired_cluster();
        restart_with_read_errors(&mut cluster, &stores, kinds);
        fail_reads_temporarily(&mut cluster, &stores);
        cluster.assert_complete(&stores, EPOCH, &[id]);
    }
}

#[test]
fn epoch_is_complete_after_a_transient_read_error_on_the_log_and_index_of_every_successor() {
    let (mut cluster, stores, successors) = start_cluster();
    let id = cluster.store_message(&stores[..4]);
    cluster.run_until(END_EPOCH.start_time() + 60 * SECOND);
    stores.iter().for_each(|&store| cluster.kill_relay(store));
    restart_with_read_errors(&mut cluster, &successors, &["index"]);
    fail_reads_temporarily(&mut cluster, &successors);
    cluster.assert_complete(&successors, EPOCH, &[id]);
}

/// Restarts `stores` with a bad sector in the log of [`EPOCH`], and in its segments of `kinds` that exist.
fn restart_with_read_errors(cluster: &mut Cluster, stores: &[RelayId], kinds: &[&str]) {
    for &store in stores {
        let disk = &cluster.disks[&store];
        for (name, _) in disk.list_files().unwrap() {
            if kinds.iter().any(|kind| name == format!("{kind}-{EPOCH}.seg")) {
                disk.mark_bad_sector(&name, 0);
            }
        }
        disk.mark_bad_sector(&format!("messages-{EPOCH}.seg"), 100);
        cluster.kill_relay(store);
        cluster.start_relay(store);
    }
}

/// Makes the log of [`EPOCH`] unreadable on `stores` for a minute, and waits for the retries that follow.
pub(super) fn fail_reads_temporarily(cluster: &mut Cluster, stores: &[RelayId]) {
    stores.iter().for_each(|store| cluster.disks[store].mark_bad_sector(&format!("messages-{EPOCH}.seg"), 100));
    stores.iter().for_each(|&store| drop(cluster.read_tag(store, EPOCH)));
    cluster.run_for(60 * SECOND);
    assert!(stores.iter().all(|&store| !cluster.read_tag(store, EPOCH).is_complete));
    cluster.disks.values().for_each(|disk| disk.clear_bad_sectors());
    cluster.run_for(300 * SECOND);
    let mut files = stores.iter().flat_map(|store| cluster.disks[store].list_files().unwrap());
    assert!(!files.any(|(name, _)| name.starts_with("unreadable")), "a restored backup remains");
}
