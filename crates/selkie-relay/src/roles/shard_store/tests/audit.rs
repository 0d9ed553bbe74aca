//! Shards that a store has missed, or that nobody has since their store has gone.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use selkie_protocol::wire::shard_repair_message;
use selkie_protocol::{PartName, encode_shards};

use super::repair::{SECOND, get_log_name, upload_part};
use super::*;

/// Returns a cluster with a part at its first ten relays but the last `absent_count`, before the part's epoch freezes.
fn start_with_part(relay_count: usize, absent_count: usize) -> (Cluster, Part, Vec<RelayId>) {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count, ..ClusterPlan::default() });
    let store_ids = Vec::from_iter(cluster.list_relays().into_iter().take(10));
    let part = upload_part(&mut cluster, PART_UNIT_BYTES, &store_ids, absent_count);
    (cluster, part, store_ids)
}

fn run_first_audit(cluster: &mut Cluster, part: &Part) {
    cluster.run_until(part.epoch.freeze_time() + 25 * SECOND);
}

/// For each of `store_ids`, the first of `relay_ids` at which a reader finds that store's shard.
fn list_holders(cluster: &Cluster, relay_ids: &[RelayId], part: &Part, store_ids: &[RelayId]) -> Vec<RelayId> {
    let roster = cluster.directory.get_roster(cluster.get_time().epoch()).unwrap();
    let find_holder = |&store_id: &RelayId| {
        let successor_ids = roster.list_successors(&part.name, store_id, store_ids).into_iter();
        let mut reads = vec![(store_id, part.name)];
        reads.extend(successor_ids.map(|relay_id| (relay_id, part.name.derive_alias(store_id))));
        let has_shard = |&(relay_id, name): &(RelayId, PartName)| {
            let mut is_valid = false;
            let verify = |_, other, shard| is_valid |= other == name && part.verify_shard(store_id, &shard).is_ok();
            scan_stored_shards(&cluster.open_storage(relay_id), verify).unwrap();
            is_valid
        };
        Some(reads.into_iter().filter(|(relay_id, _)| relay_ids.contains(relay_id)).find(has_shard)?.0)
    };
    store_ids.iter().filter_map(find_holder).collect()
}

fn count_degraded_relays(cluster: &Cluster, relay_ids: &[RelayId]) -> usize {
    relay_ids.iter().filter(|&&id| cluster.get_relay(id).get_shard_status().degraded_epochs > 0).count()
}

fn count_all_shards(cluster: &Cluster, relay_ids: &[RelayId]) -> usize {
    relay_ids.iter().map(|&relay_id| count_stored_shards(cluster, relay_id)).sum()
}

/// Removes `removed_id` from the next epoch on, and tells `relay_ids`.
fn remove_relay(cluster: &mut Cluster, removed_id: RelayId, relay_ids: &[RelayId]) {
    let end_epochs = cluster.directory.relays().map(|relay| {
        let end_epoch = relay.end_epoch.or((relay.id == removed_id).then(|| cluster.get_time().epoch().next()));
        (relay.public_key.as_bytes().to_vec(), end_epoch.map(|epoch| epoch.0))
    });
    let end_epochs = BTreeMap::from_iter(end_epochs);
    cluster.directory = cluster.network.edit_directory(|directory| {
        directory.relays.iter_mut().for_each(|entry| entry.end_epoch = end_epochs[&entry.public_key[..]])
    });
    cluster.chain_height += 2;
    relay_ids.iter().for_each(|&relay_id| cluster.publish_directory(relay_id));
}

/// Records the messages of the repair, each with its receiver.
fn record_messages(cluster: &mut Cluster) -> Rc<RefCell<Vec<(RelayId, shard_repair_message::Body)>>> {
    let (messages, mut reassembler) = (Rc::new(RefCell::new(Vec::new())), Reassembler::new(1 << 20));
    let recorded = messages.clone();
    cluster.filter = Box::new(move |from, to, body| {
        if let Body::BulkFragment(fragment) = body
            && let Ok(Some(frame)) = reassembler.add_fragment((from, to), fragment)
            && let Some(Body::ShardRepair(message)) = frame.body
        {
            recorded.borrow_mut().push((to, message.body.unwrap()));
        }
        true
    });
    messages
}

#[test]
fn stores_get_the_shards_that_they_have_missed_during_the_upload() {
    for (relay_count, absent_count) in [(5, 1), (7, 2), (10, 2), (13, 1), (13, 2)] {
        let (mut cluster, part, store_ids) = start_with_part(relay_count, absent_count);
        run_first_audit(&mut cluster, &part);
        let relay_ids = cluster.list_relays();
        assert!(store_ids.iter().all(|&id| has_shard(&mut cluster, &[id], &part)), "relay_count = {relay_count}");
        let counts = (count_all_shards(&cluster, &relay_ids), count_degraded_relays(&cluster, &relay_ids));
        assert_eq!(counts, (store_ids.len(), 0), "relay_count = {relay_count}");
    }
}

#[test]
fn part_is_degraded_until_its_stopped_store_returns_and_no_successor_steps_in() {
    for relay_count in [10, 13] {
        let (mut cluster, part, store_ids) = start_with_part(relay_count, 1);
        cluster.kill_relay(store_ids[9]);
        run_first_audit(&mut cluster, &part);
        cluster.run_for(90 * SECOND);
        assert_eq!(count_degraded_relays(&cluster, &store_ids[..9]), 9);
        cluster.start_relay(store_ids[9]);
        cluster.run_for(25 * SECOND);
        let relay_ids = cluster.list_relays();
        assert_eq!(list_holders(&cluster, &relay_ids, &part, &store_ids), store_ids);
        assert_eq!((count_all_shards(&cluster, &relay_ids), count_degraded_relays(&cluster, &relay_ids)), (10, 0));
    }
}

#[test]
fn part_keeps_all_its_shards_while_its_stores_and_their_successors_are_removed_in_turn() {
    let (mut cluster, part, store_ids) = start_with_part(14, 2);
    run_first_audit(&mut cluster, &part);
    let (mut relay_ids, mut holder_ids) = (cluster.list_relays(), store_ids.clone());
    for index in [0, 0, 1, 2, 3, 8, 9] {
        let removed_id = holder_ids[index];
        cluster.kill_relay(removed_id);
        relay_ids.retain(|&relay_id| relay_id != removed_id);
        remove_relay(&mut cluster, removed_id, &relay_ids);
        cluster.run_for(30 * SECOND);
        holder_ids = list_holders(&cluster, &relay_ids, &part, &store_ids);
        assert_eq!((holder_ids.len(), BTreeSet::from_iter(&holder_ids).len()), (10, relay_ids.len().min(10)));
        assert_eq!((count_all_shards(&cluster, &relay_ids), count_degraded_relays(&cluster, &relay_ids)), (10, 0));
    }
}

#[test]
fn shards_of_two_stores_that_never_return_are_taken_over_after_five_minutes() {
    let (mut cluster, part, store_ids) = start_with_part(12, 1);
    let gone_ids = [store_ids[0], store_ids[9]];
    cluster.kill_relay(gone_ids[1]);
    run_first_audit(&mut cluster, &part);
    cluster.kill_relay(gone_ids[0]);
    let relay_ids = Vec::from_iter(cluster.list_relays().into_iter().filter(|id| !gone_ids.contains(id)));
    cluster.run_for(280 * SECOND);
    assert_eq!(count_all_shards(&cluster, &relay_ids), 8);
    cluster.run_for(60 * SECOND);
    assert_eq!(BTreeSet::from_iter(list_holders(&cluster, &relay_ids, &part, &store_ids)).len(), 10);
    assert_eq!(count_degraded_relays(&cluster, &relay_ids), 0);
}

#[test]
fn shard_of_one_store_that_is_stopped_or_answers_no_search_is_taken_over_within_about_an_hour() {
    for is_stopped in [true, false] {
        let (mut cluster, part, store_ids) = start_with_part(6, usize::from(!is_stopped));
        if is_stopped {
            run_first_audit(&mut cluster, &part);
            cluster.kill_relay(store_ids[5]);
        } else {
            let silent_id = store_ids[5];
            cluster.filter = Box::new(move |from, _, body| from != silent_id || !matches!(body, Body::BulkFragment(_)));
        }
        cluster.run_for(1800 * SECOND);
        assert_eq!(count_all_shards(&cluster, &store_ids[..5]), 5, "is_stopped = {is_stopped}");
        cluster.run_for(1860 * SECOND);
        assert_eq!(list_holders(&cluster, &store_ids[..5], &part, &store_ids).len(), 6, "is_stopped = {is_stopped}");
        assert_eq!(count_degraded_relays(&cluster, &store_ids[..5]), 0);
    }
}

#[test]
fn store_gets_its_shard_of_a_part_that_was_uploaded_after_the_first_audit() {
    let (mut cluster, Part { epoch, layout, .. }, store_ids) = start_with_part(7, 0);
    let (part, shards) = Part::build(epoch, layout, &store_ids, encode_shards(layout, vec![7; PART_UNIT_BYTES]));
    let nullifier = Nullifier::from_bytes(&[1; 32]).unwrap();
    let certificate = cluster.network.certify_ballot(part.create_ballot(nullifier));
    run_first_audit(&mut cluster, &part);
    for (&store_id, shard) in store_ids[..5].iter().zip(shards) {
        write_shard(&mut cluster, store_id, &part.create_write(shard, nullifier, certificate.clone())).unwrap();
    }
    cluster.run_for(30 * SECOND);
    assert_eq!(list_holders(&cluster, &store_ids, &part, &store_ids), store_ids);
    assert_eq!(count_degraded_relays(&cluster, &store_ids), 0);
}

#[test]
fn wiped_successor_gets_its_shard_again() {
    let (mut cluster, part, store_ids) = start_with_part(11, 0);
    run_first_audit(&mut cluster, &part);
    let relay_ids = cluster.list_relays().split_off(1);
    cluster.kill_relay(store_ids[0]);
    remove_relay(&mut cluster, store_ids[0], &relay_ids);
    cluster.run_for(90 * SECOND);
    for wiped_id in [relay_ids[9], relay_ids[0]] {
        cluster.replace_disk(wiped_id, MemoryDisk::new());
        cluster.run_for(40 * SECOND);
        assert_eq!(BTreeSet::from_iter(list_holders(&cluster, &relay_ids, &part, &store_ids)).len(), 10);
        assert_eq!((count_all_shards(&cluster, &relay_ids), count_degraded_relays(&cluster, &relay_ids)), (10, 0));
    }
}

#[test]
fn shard_that_is_damaged_before_its_manifest_is_written_is_rebuilt() {
    let (mut cluster, part, store_ids) = start_with_part(13, 0);
    let later_part = upload_part(&mut cluster, PART_UNIT_BYTES, &store_ids, 0);
    cluster.disks[&store_ids[0]].write_at(&get_log_name(&part), 2000, &[0; 512]).unwrap();
    run_first_audit(&mut cluster, &part);
    assert!([part, later_part].iter().all(|part| has_shard(&mut cluster, &store_ids[..1], part)));
}

#[test]
fn successor_takes_the_shard_of_a_store_without_room() {
    let (mut cluster, part, store_ids) = start_with_part(11, 1);
    cluster.disk_budget_bytes = MAX_PART_BYTES as u64;
    restart_relay(&mut cluster, store_ids[9]);
    run_first_audit(&mut cluster, &part);
    let relay_ids = cluster.list_relays();
    assert_eq!(list_holders(&cluster, &relay_ids, &part, &store_ids)[9], relay_ids[10]);
    assert_eq!((count_all_shards(&cluster, &relay_ids), count_degraded_relays(&cluster, &relay_ids)), (10, 0));
}

#[test]
fn abandoned_and_wrongly_coded_parts_are_neither_rebuilt_nor_degraded() {
    for relay_count in [10, 13] {
        let (mut cluster, part, store_ids) = start_with_part(relay_count, 6);
        let (_, writes) = create_part(&mut cluster, PART_UNIT_BYTES, &store_ids);
        store_ids.iter().zip(&writes).take(8).for_each(|(&id, write)| write_shard(&mut cluster, id, write).unwrap());
        run_first_audit(&mut cluster, &part);
        let (relay_ids, messages) = (cluster.list_relays(), record_messages(&mut cluster));
        cluster.run_for(60 * SECOND);
        assert_eq!((count_all_shards(&cluster, &relay_ids), count_degraded_relays(&cluster, &relay_ids)), (12, 0));
        assert_eq!(messages.borrow().len(), 0, "relay_count = {relay_count}");
    }
}

#[test]
fn audit_of_a_complete_part_sends_only_padded_tags_and_is_not_repeated_after_a_restart() {
    let (mut cluster, part, store_ids) = start_with_part(13, 0);
    let messages = record_messages(&mut cluster);
    run_first_audit(&mut cluster, &part);
    restart_relay(&mut cluster, store_ids[0]);
    cluster.run_for(30 * SECOND);
    let mut search_count = 0;
    for (_, body) in messages.borrow().iter() {
        let encoded = wire::ShardRepairMessage { body: Some(body.clone()) }.encode_to_vec();
        assert!(!encoded.windows(8).any(|window| window == &part.name.0[..8]));
        if let shard_repair_message::Body::Search(search) = body {
            assert_eq!(search.tags.len(), 16 * 8);
            search_count += 1;
        }
    }
    assert_eq!(search_count, 10 * 12);
}

#[test]
fn relay_of_an_earlier_release_keeps_its_shard_and_is_sent_no_search() {
    let (mut cluster, part, store_ids) = start_with_part(13, 1);
    let (legacy_id, messages) = (store_ids[0], record_messages(&mut cluster));
    let mut record_message = std::mem::replace(&mut cluster.filter, Box::new(|_, _, _| true));
    cluster.filter = Box::new(move |from, to, body| match body {
        Body::Ping(heartbeat) | Body::Pong(heartbeat) => {
            heartbeat.repairs_shards &= from != legacy_id;
            true
        }
        Body::BulkFragment(_) => from != legacy_id && record_message(from, to, body),
        _ => true,
    });
    run_first_audit(&mut cluster, &part);
    let relay_ids = cluster.list_relays();
    assert_eq!(list_holders(&cluster, &relay_ids, &part, &store_ids), store_ids);
    assert_eq!((count_all_shards(&cluster, &relay_ids), count_degraded_relays(&cluster, &relay_ids[1..])), (10, 0));
    let is_search = |body: &_| matches!(body, shard_repair_message::Body::Search(_));
    assert!(!messages.borrow().iter().any(|(to, body)| *to == legacy_id && is_search(body)));
}

#[test]
fn part_that_one_relay_has_made_up_is_not_copied() {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 5, ..ClusterPlan::default() });
    let (relay_ids, layout) = (cluster.list_relays(), PartLayout::new(5, PART_UNIT_BYTES).unwrap());
    let (part, shards) = Part::build(EPOCH, layout, &relay_ids, encode_shards(layout, vec![1; PART_UNIT_BYTES]));
    cluster.kill_relay(relay_ids[0]);
    let segment = selkie_storage::SegmentId { kind: "shards-v1", number: EPOCH.0 };
    cluster
        .open_storage(relay_ids[0])
        .append(segment, [[&part.name.0[..], &shards[0].encode_to_vec()].concat()])
        .unwrap();
    cluster.start_relay(relay_ids[0]);
    let messages = record_messages(&mut cluster);
    run_first_audit(&mut cluster, &part);
    assert!(messages.borrow().iter().any(|(_, body)| matches!(body, shard_repair_message::Body::Offers(_))));
    assert_eq!(count_all_shards(&cluster, &relay_ids), 1);
}

#[test]
fn copies_for_two_absent_stores_raise_no_pressure_even_after_a_restart() {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 6, ..ClusterPlan::default() });
    let store_ids = cluster.list_relays();
    cluster.disk_budget_bytes = 100_000_000;
    store_ids.iter().for_each(|&store_id| restart_relay(&mut cluster, store_id));
    let parts = [0; 3].map(|_| upload_part(&mut cluster, MAX_PART_BYTES, &store_ids, 0));
    run_first_audit(&mut cluster, &parts[2]);
    let (running_ids, stopped_ids) = store_ids.split_at(4);
    let get_max_pressure = |cluster: &Cluster| {
        running_ids.iter().map(|&id| cluster.get_relay(id).get_shard_status().pressure).fold(0.0, f64::max)
    };
    let initial_pressure = get_max_pressure(&cluster);
    stopped_ids.iter().for_each(|&store_id| cluster.kill_relay(store_id));
    cluster.run_for(360 * SECOND);
    assert_eq!(count_all_shards(&cluster, running_ids), 18);
    for restart_count in 0..2 {
        let pressure = get_max_pressure(&cluster);
        assert!((0.1..=initial_pressure).contains(&pressure), "{pressure} at restart_count = {restart_count}");
        let stored_bytes = running_ids.iter().map(|&id| cluster.get_relay(id).get_shard_status().stored_bytes);
        assert!(stored_bytes.sum::<u64>() > 18 * MAX_PART_BYTES as u64);
        running_ids.iter().for_each(|&store_id| restart_relay(&mut cluster, store_id));
        cluster.run_for(15 * SECOND);
    }
}

#[test]
fn store_of_800_kbit_s_gets_the_full_shard_that_it_has_missed() {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 6, ..ClusterPlan::default() });
    let store_ids = cluster.list_relays();
    let part = upload_part(&mut cluster, MAX_PART_BYTES, &store_ids, 1);
    let slow_key = cluster.directory.get_relay(store_ids[5]).unwrap().public_key.as_bytes().to_vec();
    cluster.directory = cluster.network.edit_directory(|directory| {
        let entry = directory.relays.iter_mut().find(|entry| entry.public_key[..] == slow_key[..]).unwrap();
        entry.capacity = Some(wire::Capacity { bandwidth_kbit_s: 800, ..wire::Capacity::DEFAULT });
    });
    cluster.chain_height += 2;
    store_ids.iter().for_each(|&store_id| cluster.publish_directory(store_id));
    run_first_audit(&mut cluster, &part);
    assert_eq!(count_stored_shards(&cluster, store_ids[5]), 0, "the transfer is not paced");
    cluster.run_for(150 * SECOND);
    assert_eq!(list_holders(&cluster, &store_ids, &part, &store_ids), store_ids);
    assert_eq!(count_degraded_relays(&cluster, &store_ids), 0);
}

#[test]
fn successor_that_has_lost_its_placements_does_not_audit_its_alias_as_a_part() {
    let (mut cluster, part, store_ids) = start_with_part(6, 0);
    run_first_audit(&mut cluster, &part);
    let relay_ids = &store_ids[..5];
    cluster.kill_relay(store_ids[5]);
    remove_relay(&mut cluster, store_ids[5], relay_ids);
    cluster.run_for(90 * SECOND);
    let successor_id = list_holders(&cluster, relay_ids, &part, &store_ids)[5];
    cluster.kill_relay(successor_id);
    let segment = selkie_storage::SegmentId { kind: "shard-placement-v1", number: part.epoch.0 };
    cluster.disks[&successor_id].write_at(&segment.to_string(), 60, &[0xaa; 8]).unwrap();
    cluster.start_relay(successor_id);
    cluster.run_for(60 * SECOND);
    assert_eq!((count_all_shards(&cluster, relay_ids), count_degraded_relays(&cluster, relay_ids)), (6, 0));
}

/// Returns the `unconfirmed_holder_ids` of those of `relay_ids` that are degraded.
fn list_unconfirmed_holders(cluster: &mut Cluster, relay_ids: &[RelayId]) -> BTreeMap<RelayId, Vec<RelayId>> {
    let list_holder_ids = |&relay_id: &RelayId| {
        let statistics = cluster.fetch_statistics(relay_id, false);
        let holder_ids = statistics.unconfirmed_holder_ids.into_iter().map(RelayId).collect();
        (statistics.degraded_shard_epochs > 0).then_some((relay_id, holder_ids))
    };
    relay_ids.iter().filter_map(list_holder_ids).collect()
}

/// `network status --check` passes with these reports.
#[test]
fn two_stores_without_a_link_report_only_each_other_for_a_complete_part() {
    for (relay_count, duration_s) in [(10, 60), (13, 60), (6, 3700)] {
        let (mut cluster, part, store_ids) = start_with_part(relay_count, 0);
        let [first_id, second_id] = [store_ids[4], store_ids[5]];
        cluster.disconnect_link(first_id, second_id);
        run_first_audit(&mut cluster, &part);
        cluster.run_for(duration_s * SECOND);
        assert_eq!(list_holders(&cluster, &store_ids, &part, &store_ids), store_ids);
        let mut reports = list_unconfirmed_holders(&mut cluster, &store_ids);
        assert!(!reports.is_empty() || duration_s > 3600, "relay_count = {relay_count}");
        reports.retain(|&id, ids| {
            (id, &ids[..]) != (first_id, &[second_id]) && (id, &ids[..]) != (second_id, &[first_id])
        });
        assert_eq!(reports, BTreeMap::new(), "relay_count = {relay_count}");
    }
}

/// `network status --check` fails with these reports.
#[test]
fn broken_link_hides_no_missing_shard() {
    let (mut cluster, part, store_ids) = start_with_part(10, 1);
    cluster.disconnect_link(store_ids[8], store_ids[9]);
    store_ids.iter().for_each(|id| cluster.disks[id].set_fault(Some(DiskFault::Full).filter(|_| *id == store_ids[9])));
    run_first_audit(&mut cluster, &part);
    let reports = list_unconfirmed_holders(&mut cluster, &store_ids);
    assert!(store_ids[..8].iter().all(|id| reports[id].is_empty()), "{reports:?}");

    cluster.kill_relay(store_ids[9]);
    cluster.run_for(90 * SECOND);
    let reports = list_unconfirmed_holders(&mut cluster, &store_ids[..9]);
    assert_eq!(Vec::from_iter(reports.into_values()), [[store_ids[9]]; 9]);
}

/// The part has five intact shards, so `network status --check` must refuse a wipe.
#[test]
fn verification_reports_unread_damage_before_the_first_audit() {
    let (mut cluster, part, store_ids) = start_with_part(10, 2);
    let (name, list_losses) = (get_log_name(&part), |cluster: &mut Cluster| {
        let statistics = store_ids.iter().map(|&id| cluster.fetch_statistics(id, true));
        Vec::from_iter(statistics.map(|it| (it.has_verified_shards, it.lost_end_epoch > part.epoch.0)))
    });
    assert_eq!(list_losses(&mut cluster), [(true, false); 10]);
    cluster.disks[&store_ids[0]].write_at(&name, 2000, &[0; 512]).unwrap();
    cluster.disks[&store_ids[1]].truncate(&name, 1000).unwrap();
    cluster.disks[&store_ids[2]].remove(&name).unwrap();
    assert_eq!(list_losses(&mut cluster), Vec::from_iter((0..10).map(|index| (true, index < 3))));
    assert!(cluster.get_time() < part.epoch.freeze_time());
    run_first_audit(&mut cluster, &part);
    assert_eq!(list_holders(&cluster, &store_ids, &part, &store_ids), store_ids);
}

#[test]
fn four_adjacent_shards_are_rebuilt_among_46_relays_unless_their_part_was_never_accepted() {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 46, ..ClusterPlan::default() });
    let relay_ids = cluster.list_relays();
    let (store_ids, other_ids) = (&relay_ids[..10], &relay_ids[10..20]);
    let layout = PartLayout::new(10, PART_UNIT_BYTES).unwrap();
    let parts = [(store_ids, 2), (other_ids, 4)].map(|(ids, absent_count)| {
        let (part, shards) = Part::build(EPOCH, layout, ids, encode_shards(layout, vec![7; PART_UNIT_BYTES]));
        let nullifier = Nullifier::from_bytes(&[1; 32]).unwrap();
        let certificate = cluster.network.certify_ballot(part.create_ballot(nullifier));
        for (&store_id, shard) in ids.iter().zip(shards).skip(absent_count) {
            write_shard(&mut cluster, store_id, &part.create_write(shard, nullifier, certificate.clone())).unwrap();
        }
        part
    });
    store_ids[2..4].iter().for_each(|&store_id| cluster.replace_disk(store_id, MemoryDisk::new()));
    run_first_audit(&mut cluster, &parts[0]);
    assert_eq!(list_holders(&cluster, store_ids, &parts[0], store_ids), store_ids);
    assert_eq!((count_all_shards(&cluster, other_ids), count_degraded_relays(&cluster, &relay_ids)), (6, 0));
}

#[test]
fn relay_that_answers_no_search_does_not_delay_the_takeover_of_each_epoch() {
    let (mut cluster, mut part, store_ids) = start_with_part(7, 0);
    let silent_id = store_ids[6];
    cluster.filter = Box::new(move |from, _, body| from != silent_id || !matches!(body, Body::BulkFragment(_)));
    for _ in 1..10 {
        cluster.run_for(60 * SECOND);
        part = upload_part(&mut cluster, PART_UNIT_BYTES, &store_ids, 0);
    }
    run_first_audit(&mut cluster, &part);
    cluster.kill_relay(store_ids[0]);
    remove_relay(&mut cluster, store_ids[0], &store_ids[1..]);
    cluster.run_for(60 * SECOND);
    assert_eq!(count_all_shards(&cluster, &store_ids[1..]), 10 * 7);
}
