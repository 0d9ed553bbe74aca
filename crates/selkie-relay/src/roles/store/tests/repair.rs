//! Reconciliation, completeness and repair.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, store_message, store_request, store_response};
use selkie_protocol::{Epoch, MessageId, RejectionCode, RelayId, Tag};
use selkie_storage::{Disk, DiskFault, MemoryDisk};

use super::phone::ReadResult;
use crate::test_cluster::{Cluster, ClusterPlan, EPOCH, TAG, TESTER};

const SECOND: Duration = Duration::from_secs(1);

pub fn get_store_response(body: &mut Body) -> Option<&mut store_response::Body> {
    match body {
        Body::Store(wire::StoreMessage { body: Some(store_message::Body::Response(response)) }) => {
            response.body.as_mut()
        }
        _ => None,
    }
}

/// Stores one message in each of `epoch_count` epochs from the current one on, and runs past the last one's freeze.
fn fill_epochs(cluster: &mut Cluster, epoch_count: u64, stores: &[RelayId]) -> Vec<(Epoch, MessageId)> {
    let first_epoch = cluster.get_time().epoch();
    let last_epoch = Epoch(first_epoch.0 + epoch_count - 1);
    let store_in_epoch = |epoch: Epoch| {
        cluster.run_until(epoch.start_time());
        (epoch, cluster.store_message(stores))
    };
    let stored = first_epoch.through(last_epoch).map(store_in_epoch).collect();
    cluster.run_past_freeze(last_epoch);
    stored
}

#[test]
fn reconciliation_copies_every_message_to_the_whole_group() {
    for relay_count in [5, 9, 16] {
        let mut cluster = Cluster::start_with(ClusterPlan { relay_count, ..ClusterPlan::default() });
        let stores = cluster.list_stores();
        let ids = [&stores[..4], &stores[stores.len() - 4..]].map(|holders| cluster.store_message_at_freeze(holders));
        assert_eq!(cluster.read_tag(stores[0], EPOCH), ReadResult { ids: vec![ids[0]], is_complete: false });
        cluster.run_until(EPOCH.freeze_time() + 4 * SECOND);
        cluster.assert_complete(&stores, EPOCH, &ids);
        assert_eq!(ids.map(|id| cluster.count_copies(id)), [stores.len(); 2]);
    }
}

#[test]
fn stores_with_the_same_messages_exchange_no_entries() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let ids = cluster.store_messages(10, &stores);
    cluster.filter = Box::new(|_, _, body| {
        if let Some(response) = get_store_response(body) {
            assert!(matches!(
                response,
                store_response::Body::GroupPage(wire::GroupPage { entries, .. })
                | store_response::Body::LogPage(wire::LogPage { entries, .. }) if entries.is_empty()
            ));
        }
        true
    });
    cluster.run_past_freeze(EPOCH);
    cluster.assert_complete(&stores, EPOCH, &ids);
}

#[test]
fn five_intact_stores_complete_and_four_do_not() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let id = cluster.store_message_at_freeze(&stores[3..]);
    cluster.set_partition(&stores[4..]);
    cluster.run_past_freeze(EPOCH);
    assert_eq!(cluster.read_tag(stores[0], EPOCH), ReadResult { ids: vec![id], is_complete: false });
    cluster.set_partition(&stores[5..]);
    cluster.run_for(5 * SECOND);
    cluster.assert_complete(&stores[..5], EPOCH, &[id]);
}

#[test]
fn wiped_stores_do_not_count_toward_the_five() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    // The fourth receipt is a liar's, so the last copy is on the store that is down.
    let id = cluster.store_message(&stores[4..]);
    stores[4..6].iter().for_each(|&store| cluster.replace_disk(store, MemoryDisk::new()));
    cluster.kill_relay(stores[6]);
    cluster.run_past_freeze(EPOCH.next());
    for &store in &stores[..6] {
        assert_eq!(cluster.read_tag(store, EPOCH), ReadResult::default());
    }
    cluster.start_relay(stores[6]);
    cluster.run_for(5 * SECOND);
    cluster.assert_complete(&stores, EPOCH, &[id]);
}

#[test]
fn epoch_completes_after_a_power_cut_of_every_relay() {
    let mut cluster = Cluster::start();
    let (relays, stores) = (cluster.list_relays(), cluster.list_stores());
    let id = cluster.store_message(&stores[..4]);
    relays.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    cluster.run_for(3600 * SECOND);
    relays.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_for(60 * SECOND);
    cluster.assert_complete(&stores, EPOCH, &[id]);
}

#[test]
fn wiped_store_is_repaired_newest_first_and_claims_nothing_before() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let stored = fill_epochs(&mut cluster, 10, &stores);
    let fetched_epochs = Rc::new(RefCell::new(Vec::new()));
    let recorded = fetched_epochs.clone();
    cluster.filter = Box::new(move |_, _, body| {
        if let Body::Store(wire::StoreMessage { body: Some(store_message::Body::StoreRequest(request)) }) = body
            && let Some(store_request::Body::Fetch(_)) = request.body
        {
            recorded.borrow_mut().push(Epoch(request.epoch));
        }
        true
    });
    cluster.replace_disk(stores[0], MemoryDisk::new());
    assert_eq!(cluster.read_tag(stores[0], EPOCH), ReadResult::default());
    cluster.run_for(10 * SECOND);
    assert_eq!(*fetched_epochs.borrow(), stored.iter().rev().map(|&(epoch, _)| epoch).collect::<Vec<_>>());
    stored.into_iter().for_each(|(epoch, id)| cluster.assert_complete(&stores[..1], epoch, &[id]));
}

#[test]
fn rolled_back_store_regains_what_it_signed_for() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let first_id = cluster.store_message(&stores[..4]);
    let backup = MemoryDisk::clone(&cluster.disks[&stores[0]]);
    let second_id = cluster.store_message(&stores[..4]);
    cluster.run_past_freeze(EPOCH);
    cluster.replace_disk(stores[0], backup);
    assert_eq!(cluster.read_tag(stores[0], EPOCH), ReadResult { ids: vec![first_id], is_complete: false });
    cluster.run_for(5 * SECOND);
    cluster.assert_complete(&stores, EPOCH, &[first_id, second_id]);
    assert_eq!(cluster.list_durable_ids(stores[0]), [first_id, second_id]);
}

#[test]
fn store_that_returns_after_two_hours_catches_up() {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 7, ..ClusterPlan::default() });
    let stores = cluster.list_stores();
    cluster.kill_relay(stores[0]);
    let stored = fill_epochs(&mut cluster, 120, &stores[1..]);
    cluster.start_relay(stores[0]);
    cluster.run_for(120 * SECOND);
    stored.into_iter().for_each(|(epoch, id)| cluster.assert_complete(&stores[..1], epoch, &[id]));
}

#[test]
fn epochs_frozen_during_a_long_partition_complete_soon_after_the_heal() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.set_partition(&stores[..3]);
    let stored = fill_epochs(&mut cluster, 3, &stores[3..]);
    cluster.run_for(1200 * SECOND);
    assert!(!cluster.read_tag(stores[3], EPOCH).is_complete);
    cluster.set_partition(&[]);
    cluster.run_for(45 * SECOND);
    stored.into_iter().for_each(|(epoch, id)| cluster.assert_complete(&stores, epoch, &[id]));
}

#[test]
fn successors_take_over_until_no_original_holder_is_left() {
    let departures: Vec<_> = (0..7).map(|index| (index, Epoch(EPOCH.0 + 2 + index as u64 / 2))).collect();
    let mut cluster =
        Cluster::start_with(ClusterPlan { relay_count: 15, departures: departures.clone(), ..ClusterPlan::default() });
    let stores = cluster.list_stores();
    let id = cluster.store_message(&stores[..4]);
    for (index, end_epoch) in departures {
        cluster.run_until(end_epoch.start_time());
        cluster.kill_relay(stores[index]);
    }
    cluster.run_for(50 * SECOND);
    let custodians = cluster.directory.get_custodians(EPOCH, Tag::from(TAG).prefix(), cluster.get_time().epoch());
    let custodians: Vec<_> = custodians.iter().map(|relay| relay.id).collect();
    assert_eq!(cluster.count_copies(id), 7);
    cluster.assert_complete(&custodians, EPOCH, &[id]);
}

#[test]
fn epoch_that_waits_for_dead_stores_completes_once_they_are_dropped() {
    let end_epoch = Epoch(EPOCH.0 + 4);
    let departures = (0..3).map(|index| (index, end_epoch)).collect();
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 12, departures, ..ClusterPlan::default() });
    let stores = cluster.list_stores();
    let id = cluster.store_message(&stores[..4]);
    stores[..3].iter().for_each(|&store| cluster.kill_relay(store));
    cluster.run_until(end_epoch.start_time() - SECOND);
    assert_eq!(cluster.read_tag(stores[6], EPOCH), ReadResult { ids: vec![id], is_complete: false });
    cluster.run_for(120 * SECOND);
    cluster.assert_complete(&stores[3..], EPOCH, &[id]);
    assert_eq!(cluster.count_copies(id), 7);
}

/// Pitfall test (proofs): Writing and repair verify the certificate.
#[test]
fn repair_takes_no_message_without_a_valid_certificate() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let (liar, other_votes) = (stores[0], cluster.make_message().to_wire().certificate);
    cluster.store_message_at_freeze(&[liar]);
    let id = cluster.store_message_at_freeze(&stores[..4]);
    cluster.filter = Box::new(move |from, _, body| {
        if let Some(store_response::Body::Messages(push)) = get_store_response(body).filter(|_| from == liar) {
            for message in &mut push.messages {
                let envelope = wire::CertifiedEnvelope::decode(message.clone()).unwrap().envelope;
                *message = wire::CertifiedEnvelope { envelope, certificate: other_votes.clone(), ..Default::default() }
                    .encode_to_vec()
                    .into();
            }
        }
        true
    });
    cluster.run_past_freeze(EPOCH);
    cluster.assert_complete(&stores[1..], EPOCH, &[id]);
}

#[test]
fn store_that_lists_forever_or_never_answers_cannot_stall_completion() {
    for is_silent in [false, true] {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        let (liar, id) = (stores[0], cluster.store_message_at_freeze(&stores[3..]));
        cluster.filter = Box::new(move |from, _, body| match get_store_response(body).filter(|_| from == liar) {
            Some(store_response::Body::GroupPage(page)) => {
                page.next_entry = vec![0; 32].into();
                !is_silent
            }
            _ => true,
        });
        cluster.run_until(EPOCH.freeze_time() + 20 * SECOND);
        cluster.assert_complete(&stores[1..], EPOCH, &[id]);
    }
}

#[test]
fn store_whose_disk_is_full_at_the_freeze_serves_what_it_has_and_completes_later() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let ids = [cluster.store_message(&stores), cluster.store_message(&stores[1..])];
    cluster.disks[&stores[0]].set_fault(Some(DiskFault::Full));
    cluster.run_past_freeze(EPOCH);
    assert_eq!(cluster.read_tag(stores[0], EPOCH), ReadResult { ids: vec![ids[0]], is_complete: false });
    cluster.assert_complete(&stores[1..], EPOCH, &ids);
    cluster.disks[&stores[0]].set_fault(None);
    cluster.run_for(10 * SECOND);
    cluster.assert_complete(&stores, EPOCH, &ids);
}

#[test]
fn damaged_log_or_index_is_never_served_as_complete_and_is_repaired() {
    for (kind, offset_from_end) in [("messages", 1200), ("index", 9)] {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        let ids = cluster.store_messages(3, &stores);
        cluster.run_past_freeze(EPOCH);
        let (disk, name) = (&cluster.disks[&stores[0]], format!("{kind}-{EPOCH}.seg"));
        let file = disk.read_at(&name, 0, usize::MAX).unwrap();
        let offset = file.len() - offset_from_end;
        disk.write_at(&name, offset as u64, &[!file[offset]]).unwrap();
        disk.sync(&name).unwrap();

        assert!(!cluster.read_tag(stores[0], EPOCH).is_complete);
        cluster.run_for(10 * SECOND);
        cluster.assert_complete(&stores[..1], EPOCH, &ids);
    }
}

#[test]
fn backup_with_a_newer_index_than_its_log_is_repaired() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let ids = cluster.store_messages(3, &stores);
    cluster.run_past_freeze(EPOCH);
    let backup = MemoryDisk::clone(&cluster.disks[&stores[0]]);
    backup.truncate(&format!("messages-{EPOCH}.seg"), 1000).unwrap();
    cluster.replace_disk(stores[0], backup);
    cluster.run_for(10 * SECOND);
    cluster.assert_complete(&stores[..1], EPOCH, &ids);
}

#[test]
fn only_a_custodian_can_list_a_group() {
    let mut cluster = Cluster::start();
    cluster.run_past_freeze(EPOCH);
    let group_id = cluster.network.roster().get_stores(Tag::from(TAG).prefix()).id();
    let body = store_request::Body::ListGroup(wire::ListGroup { group_id: group_id.0, ..Default::default() });
    let request = store_message::Body::StoreRequest(wire::StoreRequest {
        inbox_signatures: Default::default(),
        request_id: 1,
        epoch: EPOCH.0,
        max_bytes: None,
        body: Some(body),
    });
    cluster.send_frame(TESTER, cluster.list_stores()[0], Body::Store(wire::StoreMessage { body: Some(request) }));
    cluster.run_for(SECOND);
    let response = cluster.received.iter_mut().find_map(|(_, _, body)| get_store_response(body)).unwrap();
    assert!(matches!(response, store_response::Body::Refusal(refusal) if refusal.code() == RejectionCode::WrongRelay));
}

#[test]
fn epoch_whose_copies_were_all_wiped_is_never_reported_complete() {
    for (is_frozen, is_restarted) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        cluster.store_message(&stores);
        if is_frozen {
            cluster.run_past_freeze(EPOCH);
        }
        // Each store is wiped once the previous one is ready, and no repair has got through by then.
        cluster.filter = Box::new(|_, _, body| !matches!(body, Body::Store(_)));
        for &store in &stores {
            cluster.replace_disk(store, MemoryDisk::new());
            cluster.run_for(3 * SECOND);
            if is_restarted {
                cluster.kill_relay(store);
                cluster.start_relay(store);
            }
        }
        cluster.filter = Box::new(|_, _, _| true);
        cluster.run_for(240 * SECOND);
        for &store in &stores {
            assert_eq!(cluster.read_tag(store, EPOCH), ReadResult::default(), "is_frozen = {is_frozen}");
            assert_eq!(cluster.get_repair_backlog(store), 0);
            assert!(cluster.get_relay(store).get_custody().unrecoverable_epochs > 0);
        }
    }
}

#[test]
fn scrub_finds_damage_that_nobody_reads_and_fetches_only_the_damaged_message() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let ids = cluster.store_messages(9, &stores);
    cluster.run_past_freeze(EPOCH.next());
    let (disk, name) = (&cluster.disks[&stores[0]], format!("messages-{EPOCH}.seg"));
    disk.flip_bit(&name, 8 * 1200);
    let fetched_count = Rc::new(RefCell::new(0));
    let counted = fetched_count.clone();
    cluster.filter = Box::new(move |_, _, body| {
        if let Some(store_response::Body::Messages(push)) = get_store_response(body) {
            *counted.borrow_mut() += push.messages.len();
        }
        true
    });
    cluster.run_for(60 * SECOND);
    assert_eq!(*fetched_count.borrow(), 1);
    cluster.assert_complete(&stores[..1], EPOCH, &ids);
}

#[test]
fn repair_resumes_as_soon_as_a_full_disk_has_room() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.disks[&stores[6]].set_fault(Some(DiskFault::Full));
    let id = cluster.store_message(&stores[..6]);
    cluster.run_for(700 * SECOND);
    cluster.disks[&stores[6]].set_fault(None);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.list_durable_ids(stores[6]), [id]);
}

#[test]
fn repair_resumes_as_soon_as_its_sources_store_again() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let id = cluster.store_message(&stores);
    stores[..4].iter().for_each(|store| cluster.disks[store].set_fault(Some(DiskFault::Full)));
    let message = cluster.make_message();
    assert_eq!(cluster.write_message(&message, &stores[..4]), [Err(RejectionCode::DiskFailure); 4]);
    // Without this store, the epoch needs the indexes of the full ones.
    cluster.kill_relay(stores[5]);
    cluster.run_for(700 * SECOND);
    assert!(!cluster.read_tag(stores[6], EPOCH).is_complete);
    stores[..4].iter().for_each(|store| cluster.disks[store].set_fault(None));
    cluster.run_for(10 * SECOND);
    cluster.assert_complete(&stores[6..], EPOCH, &[id]);
}

#[test]
#[should_panic(expected = "known issue: the repair takes over two minutes")]
fn known_issue_repair_after_a_long_outage_takes_over_two_minutes_on_slow_disks() {
    for outage_s in [600, 12 * 3600] {
        let mut cluster = Cluster::start();
        let relays = cluster.list_relays();
        relays.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
        cluster.run_for(outage_s * SECOND);
        cluster.task_durations.insert(crate::Lane::Archive, SECOND / 10);
        relays.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
        cluster.run_for(120 * SECOND);
        let backlog = cluster.get_repair_backlog(relays[0]);
        assert!(backlog == 0 || outage_s > 600, "backlog = {backlog} after a short outage");
        assert_eq!(backlog, 0, "known issue: the repair takes over two minutes");
    }
}
