//! The repair backlog, on which `selkie network status --check` rests.

use std::time::Duration;

use selkie_protocol::wire::{self, store_response};
use selkie_protocol::{Epoch, MAX_PAYLOAD_BYTES, RelayId, Tag};
use selkie_storage::{Location, MemoryDisk};

use super::repair::get_store_response;
use crate::common::entry::Entry;
use crate::test_cluster::{Cluster, ClusterPlan, Downlink, EPOCH, TAG};

const SECOND: Duration = Duration::from_secs(1);

/// Runs until none of `relays` has a backlog.
fn wait_until_repaired(cluster: &mut Cluster, relays: &[RelayId]) {
    let deadline = cluster.get_time() + 120 * SECOND;
    while relays.iter().any(|&relay_id| cluster.get_repair_backlog(relay_id) > 0) {
        assert!(cluster.get_time() < deadline, "a relay still has a backlog");
        cluster.run_for(SECOND / 4);
    }
}

#[test]
fn wiping_each_store_once_no_backlog_is_left_loses_nothing_despite_an_absent_store() {
    let mut cluster = Cluster::start();
    let (mut stores, mut relays) = (cluster.list_stores(), cluster.list_relays());
    let absent_store = stores.pop().unwrap();
    cluster.run_past_freeze(EPOCH.previous());
    cluster.kill_relay(absent_store);
    relays.retain(|&relay_id| relay_id != absent_store);
    let mut stored = Vec::new();
    for &store in &stores {
        let epoch = cluster.get_time().epoch();
        let messages = [(); 20].map(|()| cluster.make_message_with(epoch, TAG.into(), MAX_PAYLOAD_BYTES));
        for message in &messages {
            assert_eq!(cluster.write_message(message, &stores[..4]), [Ok(()); 4]);
        }
        stored.push((epoch, messages.map(|message| message.envelope().id())));
        cluster.downlinks.insert(store, Downlink::new(2_000_000));
        cluster.replace_disk(store, MemoryDisk::new());
        wait_until_repaired(&mut cluster, &relays);
        assert_eq!(cluster.list_durable_ids(store).len(), 20 * stored.len());
        cluster.downlinks.clear();
    }
    stored.iter().for_each(|(epoch, ids)| cluster.assert_complete(&stores, *epoch, ids));
}

#[test]
fn healthy_store_has_no_backlog_at_any_time_of_an_epoch() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    wait_until_repaired(&mut cluster, &stores);
    while cluster.get_time() < Epoch(EPOCH.0 + 2).start_time() {
        cluster.store_message(&stores);
        cluster.run_for(SECOND / 5);
        assert!(stores.iter().all(|&store| cluster.get_repair_backlog(store) == 0));
    }
}

#[test]
fn store_that_missed_writes_has_a_backlog_until_it_has_fetched_them() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    wait_until_repaired(&mut cluster, &stores);
    cluster.downlinks.insert(stores[0], Downlink::new(1_000_000));
    let ids = cluster.store_messages(2000, &stores[1..]);
    cluster.run_for(6 * SECOND);
    wait_until_repaired(&mut cluster, &stores);
    assert_eq!(cluster.list_durable_ids(stores[0]).len(), ids.len());
}

#[test]
fn store_that_lists_invented_messages_keeps_no_backlog_from_ending() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let (liar, ids) = (stores[0], cluster.store_messages(300, &stores));
    cluster.run_past_freeze(EPOCH.previous());
    let invented_entry = Entry::make_lower_bound(Tag::from(TAG).prefix(), Location::FIRST);
    cluster.filter = Box::new(move |from, _, body| match get_store_response(body).filter(|_| from == liar) {
        Some(
            store_response::Body::GroupPage(wire::GroupPage { entries, .. })
            | store_response::Body::LogPage(wire::LogPage { entries, .. }),
        ) => {
            *entries = [&entries[..], &invented_entry.encode()].concat().into();
            true
        }
        response => response.is_none(),
    });
    cluster.run_past_freeze(EPOCH);
    cluster.replace_disk(stores[1], MemoryDisk::new());
    wait_until_repaired(&mut cluster, &stores[1..]);
    cluster.assert_complete(&stores[1..], EPOCH, &ids);
}

#[test]
fn store_that_answers_each_fetch_with_one_message_does_not_slow_repair() {
    for liar_index in 1..7 {
        let mut cluster = Cluster::start();
        let stores = cluster.list_stores();
        let (liar, ids) = (stores[liar_index], cluster.store_messages(300, &stores));
        cluster.run_past_freeze(EPOCH);
        cluster.filter = Box::new(move |from, _, body| {
            if let Some(store_response::Body::Messages(push)) = get_store_response(body).filter(|_| from == liar) {
                push.messages.truncate(1);
            }
            true
        });
        cluster.replace_disk(stores[0], MemoryDisk::new());
        cluster.run_for(4 * SECOND);
        cluster.assert_complete(&stores[..1], EPOCH, &ids);
    }
}

#[test]
fn oversized_cursor_is_neither_kept_nor_echoed() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let liar = stores[0];
    cluster.run_past_freeze(EPOCH.previous());
    cluster.filter = Box::new(move |from, _, body| {
        assert!(body.encoded_len() < 100_000);
        if let Some(
            store_response::Body::GroupPage(wire::GroupPage { next_entry: cursor, .. })
            | store_response::Body::LogPage(wire::LogPage { cursor, .. }),
        ) = get_store_response(body).filter(|_| from == liar)
        {
            *cursor = vec![0; 100_000].into();
        }
        true
    });
    let id = cluster.store_message_at_freeze(&stores[3..]);
    cluster.run_past_freeze(EPOCH);
    cluster.assert_complete(&stores[1..], EPOCH, &[id]);
}

#[test]
fn epochs_that_need_a_silent_store_do_not_keep_older_ones_from_repair() {
    let mut cluster = Cluster::start();
    let (relays, stores) = (cluster.list_relays(), cluster.list_stores());
    let (liar, id) = (stores[1], cluster.store_message(&stores));
    cluster.run_past_freeze(EPOCH);
    // No store is intact for the 40 epochs of this outage, so each of them needs every custodian.
    relays.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    cluster.run_for(2400 * SECOND);
    cluster.filter = Box::new(move |from, _, body| from != liar || get_store_response(body).is_none());
    relays.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.replace_disk(stores[0], MemoryDisk::new());
    cluster.run_for(140 * SECOND);
    cluster.assert_complete(&stores[..1], EPOCH, &[id]);
}

#[test]
fn departure_starts_a_backlog_at_once() {
    let end_epoch = Epoch(EPOCH.0 + 2);
    let mut cluster = Cluster::start_with(ClusterPlan { departures: vec![(0, end_epoch)], ..ClusterPlan::default() });
    let (stores, mut relays) = (cluster.list_stores(), cluster.list_relays());
    let id = cluster.store_message(&stores);
    cluster.run_until(end_epoch.start_time() + SECOND / 20);
    cluster.kill_relay(stores[0]);
    relays.retain(|&relay_id| relay_id != stores[0]);
    wait_until_repaired(&mut cluster, &relays);
    assert_eq!(cluster.count_copies(id), 7);
}
