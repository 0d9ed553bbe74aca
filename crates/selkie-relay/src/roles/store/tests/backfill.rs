//! Copying of open epochs between stores.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, store_message, store_request, store_response};
use selkie_protocol::{MessageId, RelayId};
use selkie_storage::{DiskFault, MemoryDisk, SegmentId};

use super::repair::get_store_response;
use crate::common::entry::{Entry, MAX_PAGE_ENTRIES};
use crate::test_cluster::{Cluster, EPOCH, TESTER};

const SECOND: Duration = Duration::from_secs(1);

fn start_cluster() -> (Cluster, Vec<RelayId>) {
    let cluster = Cluster::start();
    let stores = cluster.list_stores();
    (cluster, stores)
}

/// Counts the short ids, entries and messages in backfill responses from now on.
fn count_transfers(cluster: &mut Cluster) -> Rc<Cell<[usize; 3]>> {
    let counts = Rc::new(Cell::new([0; 3]));
    let shared_counts = counts.clone();
    cluster.filter = Box::new(move |_, _, body| {
        let [short_ids, entries, messages] = shared_counts.get();
        shared_counts.set(match get_store_response(body) {
            Some(store_response::Body::LogPage(page)) => {
                [short_ids + page.short_ids.len(), entries + page.entries.len() / Entry::BYTES, messages]
            }
            Some(store_response::Body::Messages(push)) => [short_ids, entries, messages + push.messages.len()],
            _ => [short_ids, entries, messages],
        });
        true
    });
    counts
}

/// Checks that each of `stores` has exactly `ids` on its disk, before the freeze.
fn assert_stored(cluster: &Cluster, stores: &[RelayId], ids: &[MessageId]) {
    assert!(cluster.get_time() < EPOCH.freeze_time());
    let mut expected = ids.to_vec();
    expected.sort_unstable();
    for &store in stores {
        let mut durable_ids = cluster.list_durable_ids(store);
        durable_ids.sort_unstable();
        assert!(durable_ids == expected, "store {store} has {} of {} messages", durable_ids.len(), ids.len());
    }
}

#[test]
fn write_in_flight_at_a_crash_reaches_the_stores_that_died() {
    let (mut cluster, stores) = start_cluster();
    let message = cluster.make_message();
    cluster.send_write(message.to_wire(), &stores);
    cluster.run_for(Duration::from_millis(1));
    stores[4..].iter().for_each(|&store| cluster.kill_relay(store));
    cluster.run_for(5 * SECOND);
    stores[4..].iter().for_each(|&store| cluster.start_relay(store));
    cluster.run_for(5 * SECOND);
    assert_stored(&cluster, &stores, &[message.envelope().id()]);
}

#[test]
fn coordinator_cannot_keep_a_message_from_the_stores_that_it_names() {
    let (mut cluster, stores) = start_cluster();
    let id = cluster.store_message(&stores[..4]);
    cluster.run_for(5 * SECOND);
    assert_stored(&cluster, &stores, &[id]);
}

#[test]
fn returning_stores_get_the_open_epoch_before_its_freeze() {
    let (mut cluster, stores) = start_cluster();
    stores[4..].iter().for_each(|&store| cluster.kill_relay(store));
    cluster.run_for(SECOND);
    let ids = cluster.store_messages(40, &stores[..4]);
    // Every holder restarts before the others return, and one stays down.
    stores[..4].iter().for_each(|&store| cluster.kill_relay(store));
    cluster.run_for(10 * SECOND);
    stores[1..].iter().for_each(|&store| cluster.start_relay(store));
    cluster.run_for(10 * SECOND);
    assert_stored(&cluster, &stores[1..], &ids);
}

#[test]
fn rolled_back_store_is_refilled_and_is_a_source_for_what_it_stores_next() {
    let (mut cluster, stores) = start_cluster();
    let mut ids = cluster.store_messages(5, &stores);
    cluster.run_for(5 * SECOND);
    cluster.replace_disk(stores[0], MemoryDisk::new());
    cluster.run_for(5 * SECOND);
    assert_stored(&cluster, &stores, &ids);
    // The message is at the start of a new log, before the cursors that the peers have in the old one.
    cluster.replace_disk(stores[0], MemoryDisk::new());
    while !cluster.is_storing(stores[0]) {
        cluster.run_for(Duration::from_millis(1));
    }
    ids.push(cluster.store_message(&stores[..1]));
    assert_eq!(cluster.list_durable_ids(stores[0]).first(), ids.last());
    cluster.run_for(10 * SECOND);
    assert_stored(&cluster, &stores, &ids);
}

#[test]
fn store_gets_what_it_refused_once_its_disk_recovers() {
    let (mut cluster, stores) = start_cluster();
    cluster.disks[&stores[0]].set_fault(Some(DiskFault::Full));
    let id = cluster.store_message(&stores[1..]);
    cluster.run_for(10 * SECOND);
    cluster.disks[&stores[0]].set_fault(None);
    cluster.run_for(5 * SECOND);
    assert_stored(&cluster, &stores, &[id]);
}

#[test]
fn released_backfill_segment_is_ignored_and_deleted() {
    let (mut cluster, stores) = start_cluster();
    cluster.kill_relay(stores[0]);
    let segment = SegmentId { kind: "backfill", number: EPOCH.0 };
    cluster.open_storage(stores[0]).append(segment, [[1; 37]]).unwrap();
    cluster.start_relay(stores[0]);
    cluster.run_past_freeze(EPOCH);
    assert!(cluster.open_storage(stores[0]).list(segment.kind).unwrap().is_empty());
}

#[test]
fn stores_with_the_same_messages_exchange_each_short_id_once_and_nothing_else() {
    let (mut cluster, stores) = start_cluster();
    let counts = count_transfers(&mut cluster);
    for _ in 0..10 {
        let message = cluster.make_message();
        cluster.write_message(&message, &stores[..4]);
        cluster.run_for(SECOND);
        cluster.write_message(&message, &stores[4..]);
    }
    cluster.run_for(10 * SECOND);
    assert_eq!(counts.get(), [10 * 7 * 6, 0, 0]);
}

#[test]
fn wiped_store_fetches_each_message_of_a_long_log_once() {
    let (mut cluster, stores) = start_cluster();
    let ids = cluster.store_messages(MAX_PAGE_ENTRIES + 100, &stores);
    cluster.run_for(5 * SECOND);
    let counts = count_transfers(&mut cluster);
    cluster.replace_disk(stores[0], MemoryDisk::new());
    cluster.run_for(10 * SECOND);
    assert_stored(&cluster, &stores[..1], &ids);
    assert_eq!(counts.get()[2], ids.len());
}

#[test]
fn source_that_forges_or_withholds_messages_cannot_stall_backfill() {
    for is_silent in [false, true] {
        let (mut cluster, stores) = start_cluster();
        let (liar, other_votes) = (stores[0], cluster.make_message().to_wire().certificate);
        cluster.filter = Box::new(move |from, _, body| match get_store_response(body).filter(|_| from == liar) {
            Some(store_response::Body::Messages(push)) => {
                for message in &mut push.messages {
                    let envelope = wire::CertifiedEnvelope::decode(message.clone()).unwrap().envelope;
                    *message =
                        wire::CertifiedEnvelope { envelope, certificate: other_votes.clone(), ..Default::default() }
                            .encode_to_vec()
                            .into();
                }
                !is_silent
            }
            _ => true,
        });
        // The liar has both messages first, so every store asks it first.
        let message = cluster.make_message();
        cluster.write_message(&message, &[liar]);
        cluster.store_message(&[liar]);
        cluster.run_for(5 * SECOND);
        cluster.write_message(&message, &stores[1..4]);
        cluster.run_for(7 * SECOND);
        assert_stored(&cluster, &stores[1..], &[message.envelope().id()]);
    }
}

#[test]
fn relay_outside_the_group_is_listed_nothing() {
    let (mut cluster, stores) = start_cluster();
    cluster.store_message(&stores);
    cluster.run_for(5 * SECOND);
    let body = Some(store_request::Body::ListLog(wire::ListLog { needs_entries: true, ..Default::default() }));
    let request = store_message::Body::StoreRequest(wire::StoreRequest {
        request_id: 1,
        epoch: EPOCH.0,
        body,
        ..Default::default()
    });
    cluster.send_frame(TESTER, stores[0], Body::Store(wire::StoreMessage { body: Some(request) }));
    cluster.run_for(SECOND);
    let response = cluster.received.iter_mut().find_map(|(_, _, body)| get_store_response(body)).unwrap();
    assert!(matches!(response, store_response::Body::LogPage(page) if page.entries.is_empty()));
}
