//! Shards that a store has lost, and rebuilds from the other stores of their parts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use selkie_protocol::encode_shards;
use selkie_storage::SegmentId;

use super::*;

pub(super) const SECOND: Duration = Duration::from_secs(1);

/// Writes a correctly coded part to all of `store_ids` but the last `absent_count`.
pub(super) fn upload_part(
    cluster: &mut Cluster,
    part_bytes: usize,
    store_ids: &[RelayId],
    absent_count: usize,
) -> Part {
    let layout = PartLayout::new(store_ids.len(), part_bytes).unwrap();
    let mut ciphertext = vec![0; part_bytes];
    rand::Rng::fill_bytes(&mut StdRng::seed_from_u64(cluster.allocate_number()), &mut ciphertext);
    let (part, shards) = Part::build(cluster.get_time().epoch(), layout, store_ids, encode_shards(layout, ciphertext));
    let nullifier = Nullifier::from_bytes(&[1; 32]).unwrap();
    let certificate = cluster.network.certify_ballot(part.create_ballot(nullifier));
    for (&store_id, shard) in store_ids[..store_ids.len() - absent_count].iter().zip(shards) {
        write_shard(cluster, store_id, &part.create_write(shard, nullifier, certificate.clone())).unwrap();
    }
    part
}

/// Returns a cluster with two parts of a frozen epoch, and their stores. The last ones have missed the upload.
fn start_with_parts(relay_count: usize) -> (Cluster, [Part; 2], Vec<RelayId>) {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count, ..ClusterPlan::default() });
    let store_ids = Vec::from_iter(cluster.list_relays().into_iter().take(10));
    let absent_count = if relay_count > 5 { 2 } else { 1 };
    let parts = [PART_UNIT_BYTES, MAX_PART_BYTES].map(|size| upload_part(&mut cluster, size, &store_ids, absent_count));
    cluster.run_until(parts[1].epoch.freeze_time() + 12 * SECOND);
    (cluster, parts, store_ids)
}

fn has_shards(cluster: &mut Cluster, store_id: RelayId, parts: &[Part]) -> bool {
    parts.iter().all(|part| has_shard(cluster, &[store_id], part))
}

pub(super) fn get_log_name(part: &Part) -> String {
    SegmentId { kind: "shards-v1", number: part.epoch.0 }.to_string()
}

#[test]
fn parts_outlast_two_losses_of_every_disk_in_turn() {
    for relay_count in [5, 7, 13] {
        let (mut cluster, parts, store_ids) = start_with_parts(relay_count);
        for relay_id in cluster.list_relays().repeat(2) {
            cluster.replace_disk(relay_id, MemoryDisk::new());
            cluster.run_for(15 * SECOND);
            let expected = store_ids.contains(&relay_id);
            assert_eq!(has_shards(&mut cluster, relay_id, &parts), expected, "relay_count = {relay_count}");
        }
    }
}

#[test]
fn three_stores_that_lose_their_disks_together_rebuild_their_shards() {
    let (mut cluster, parts, mut store_ids) = start_with_parts(10);
    store_ids.sort_unstable();
    store_ids[..3].iter().for_each(|&store_id| cluster.kill_relay(store_id));
    store_ids[..3].iter().for_each(|&store_id| cluster.replace_disk(store_id, MemoryDisk::new()));
    cluster.run_for(60 * SECOND);
    assert!(store_ids.iter().all(|&store_id| has_shards(&mut cluster, store_id, &parts)));
}

#[test]
fn damaged_truncated_and_deleted_logs_are_rebuilt_without_a_read() {
    let (mut cluster, parts, store_ids) = start_with_parts(10);
    let name = get_log_name(&parts[0]);
    for is_restarted in [false, true] {
        cluster.disks[&store_ids[0]].write_at(&name, 20_000, &[0; 4096]).unwrap();
        cluster.disks[&store_ids[1]].truncate(&name, 1000).unwrap();
        cluster.disks[&store_ids[2]].remove(&name).unwrap();
        for &store_id in store_ids[..3].iter().filter(|_| is_restarted) {
            _ = (store_id != store_ids[2]).then(|| cluster.disks[&store_id].sync(&name));
            restart_relay(&mut cluster, store_id);
        }
        cluster.run_for(60 * SECOND);
        for (index, &store_id) in store_ids.iter().enumerate() {
            assert_eq!(count_stored_shards(&cluster, store_id), 2, "store {index}, is_restarted = {is_restarted}");
            assert!(has_shards(&mut cluster, store_id, &parts));
        }
    }
}

#[test]
fn store_reports_its_loss_until_it_has_rebuilt_the_shard() {
    let (mut cluster, parts, store_ids) = start_with_parts(10);
    let get_lost_end_epoch = |cluster: &Cluster| cluster.get_relay(store_ids[0]).get_shard_status().lost_end_epoch;
    store_ids[1..6].iter().for_each(|&store_id| cluster.kill_relay(store_id));
    cluster.disks[&store_ids[0]].write_at(&get_log_name(&parts[0]), 20_000, &[0; 4096]).unwrap();
    for _ in 0..2 {
        cluster.run_for(30 * SECOND);
        assert_eq!(get_lost_end_epoch(&cluster), parts[0].epoch.next());
        restart_relay(&mut cluster, store_ids[0]);
    }
    cluster.start_relay(store_ids[1]);
    cluster.run_for(120 * SECOND);
    assert_eq!(get_lost_end_epoch(&cluster), Epoch(0));
    assert!(has_shards(&mut cluster, store_ids[0], &parts));
}

#[test]
fn rebuild_on_a_smaller_disk_stops_at_the_share_of_the_shards_and_resumes_with_a_larger_budget() {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 5, ..ClusterPlan::default() });
    let store_ids = cluster.list_relays();
    let parts = Vec::from_iter((0..30).map(|_| upload_part(&mut cluster, MAX_PART_BYTES, &store_ids, 0)));
    cluster.run_until(parts[parts.len() - 1].epoch.freeze_time() + 12 * SECOND);
    cluster.disk_budget_bytes = (parts.len() * parts[0].layout.shard_bytes()) as u64;
    cluster.replace_disk(store_ids[0], MemoryDisk::new());
    cluster.run_for(60 * SECOND);
    let shard_count = count_stored_shards(&cluster, store_ids[0]);
    assert!((9..=18).contains(&shard_count), "shard_count = {shard_count}");
    assert!(cluster.get_relay(store_ids[0]).get_shard_status().lost_end_epoch > parts[0].epoch);
    cluster.disk_budget_bytes *= 2;
    restart_relay(&mut cluster, store_ids[0]);
    cluster.run_for(60 * SECOND);
    assert_eq!(count_stored_shards(&cluster, store_ids[0]), parts.len());
}

#[test]
fn damage_that_a_read_has_found_is_reported_at_once_even_in_an_open_epoch() {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 10, ..ClusterPlan::default() });
    let store_ids = cluster.list_relays();
    let part = upload_part(&mut cluster, MAX_PART_BYTES, &store_ids, 0);
    cluster.disks[&store_ids[0]].write_at(&get_log_name(&part), 20_000, &[0; 4096]).unwrap();
    assert!(!has_shards(&mut cluster, store_ids[0], &[part]));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_relay(store_ids[0]).get_shard_status().lost_end_epoch, part.epoch.next());
}

#[test]
fn rebuild_takes_at_most_a_sixteenth_of_the_disk_until_the_messages_are_repaired() {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 5, ..ClusterPlan::default() });
    let store_ids = cluster.list_relays();
    let parts = Vec::from_iter((0..12).map(|_| upload_part(&mut cluster, MAX_PART_BYTES, &store_ids, 0)));
    cluster.store_messages(3, &store_ids);
    cluster.run_until(parts[parts.len() - 1].epoch.freeze_time() + 12 * SECOND);
    cluster.disk_budget_bytes = 16 * 3 * MAX_PART_BYTES as u64;
    let wiped_id = store_ids[0];
    cluster.filter = Box::new(move |_, to, body| {
        let is_bulk = matches!(body, Body::BulkFragment(_) | Body::BulkAcknowledgement(_));
        to != wiped_id || is_bulk || matches!(body, Body::Ping(_) | Body::Pong(_) | Body::Chain(_))
    });
    cluster.replace_disk(wiped_id, MemoryDisk::new());
    cluster.run_for(60 * SECOND);
    assert_eq!((cluster.list_durable_ids(wiped_id).len(), count_stored_shards(&cluster, wiped_id)), (0, 2));
    cluster.filter = Box::new(|_, _, _| true);
    // A link that has dropped frames has to reconnect.
    for &store_id in &store_ids[1..] {
        cluster.disconnect_link(wiped_id, store_id);
        cluster.connect_link(wiped_id, store_id);
    }
    cluster.run_for(90 * SECOND);
    assert_eq!((cluster.list_durable_ids(wiped_id).len(), count_stored_shards(&cluster, wiped_id)), (3, parts.len()));
}

#[test]
fn repair_shows_no_name_to_a_relay_outside_the_part() {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 14, ..ClusterPlan::default() });
    let (relay_ids, received) = (cluster.list_relays(), Rc::new(RefCell::new(BTreeMap::<RelayId, Vec<u8>>::new())));
    let part = upload_part(&mut cluster, PART_UNIT_BYTES, &relay_ids[..10], 0);
    let recorded = received.clone();
    cluster.filter = Box::new(move |_, to, body| {
        if let Body::BulkFragment(fragment) = body {
            recorded.borrow_mut().entry(to).or_default().extend_from_slice(&fragment.data);
        }
        true
    });
    cluster.run_until(part.epoch.freeze_time() + 12 * SECOND);
    cluster.replace_disk(relay_ids[0], MemoryDisk::new());
    cluster.run_for(15 * SECOND);
    assert_eq!(count_stored_shards(&cluster, relay_ids[0]), 1);
    let received = received.borrow();
    let has_name = |id: &RelayId| received.get(id).is_some_and(|it| it.windows(8).any(|it| it == &part.name.0[..8]));
    assert!(relay_ids[1..10].iter().any(has_name) && !relay_ids[10..].iter().any(has_name));
    assert!(relay_ids[10..].iter().any(|relay_id| received.contains_key(relay_id)));
}

#[test]
fn part_stays_decodable_when_four_of_the_eight_stores_with_a_receipt_never_return() {
    let (mut cluster, parts, store_ids) = start_with_parts(13);
    for &store_id in &store_ids[..4] {
        cluster.kill_relay(store_id);
        cluster.run_for(120 * SECOND);
    }
    let mut shard_count = 0;
    for relay_id in cluster.list_relays().into_iter().filter(|relay_id| !store_ids[..4].contains(relay_id)) {
        let count_shard = |_, name, _| shard_count += usize::from(name == parts[0].name);
        scan_stored_shards(&cluster.open_storage(relay_id), count_shard).unwrap();
    }
    assert!(shard_count >= parts[0].layout.data_shard_count(), "the part has {shard_count} shards");
}

#[test]
fn small_roster_takes_shards_for_two_minutes_after_the_freeze_and_rebuilds_them() {
    let (mut cluster, layout) = (
        Cluster::start_with(ClusterPlan { relay_count: 5, ..ClusterPlan::default() }),
        PartLayout::new(5, PART_UNIT_BYTES).unwrap(),
    );
    let (store_ids, nullifier) = (cluster.list_relays(), Nullifier::from_bytes(&[1; 32]).unwrap());
    // Its epoch has a manifest before the late shards come.
    let epoch = upload_part(&mut cluster, PART_UNIT_BYTES, &store_ids, 0).epoch;
    let (part, shards) = Part::build(epoch, layout, &store_ids, encode_shards(layout, vec![7; PART_UNIT_BYTES]));
    let certificate = cluster.network.certify_ballot(part.create_ballot(nullifier));
    let writes = Vec::from_iter(shards.into_iter().map(|it| part.create_write(it, nullifier, certificate.clone())));
    cluster.run_until(epoch.freeze_time() + 115 * SECOND);
    (0..4).for_each(|index| write_shard(&mut cluster, store_ids[index], &writes[index]).unwrap());
    cluster.run_until(epoch.freeze_time() + 120 * SECOND);
    assert_eq!(write_shard(&mut cluster, store_ids[4], &writes[4]), Err(RejectionCode::BadEpoch));
    cluster.run_for(15 * SECOND);
    cluster.replace_disk(store_ids[0], MemoryDisk::new());
    cluster.run_for(15 * SECOND);
    assert!(has_shards(&mut cluster, store_ids[0], &[part]));
}
