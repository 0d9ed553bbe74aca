//! Phones' catch-up reads.

use std::time::Duration;

use selkie_protocol::wire;
use selkie_protocol::{
    Epoch, MAX_KNOWN_IDS, MAX_PAYLOAD_BYTES, MAX_READ_PREFIXES, MessageId, RejectionCode, RequestKind, Tag, TagPrefix,
};
use selkie_storage::{DiskFault, MemoryDisk};

use super::phone::{ReadResult, Stream, make_read};
use crate::test_cluster::{Cluster, EPOCH, TAG, TASK_TIME};

fn make_prefixes(count: usize) -> impl Iterator<Item = TagPrefix> {
    (0..count as u64).map(|key| key.to_le_bytes().into())
}

#[test]
fn listing_maps_each_message_to_its_prefix_across_epochs() {
    let mut cluster = Cluster::start();
    let (stores, prefix) = (cluster.list_stores(), Tag::from(TAG).prefix());
    let frozen_ids = [cluster.store_message(&stores), cluster.store_message(&stores)];
    cluster.run_past_freeze(EPOCH);
    let open_id = cluster.store_message(&stores);
    let roster = cluster.network.roster().clone();
    let find_prefix = |is_stored| make_prefixes(9).find(|&key| roster.get_stores(key).contains(stores[0]) == is_stored);
    let frozen = [find_prefix(true).unwrap(), prefix, find_prefix(false).unwrap()].map(|prefix| (EPOCH, prefix));
    let others = [EPOCH.next(), Epoch(0), Epoch(u64::MAX)].map(|epoch| (epoch, prefix));
    let mut read = wire::Read::for_channels([frozen, others].concat());
    read.known_ids = MessageId::encode_list([frozen_ids[0]]);

    let stream = cluster.send_read(stores[0], &read);
    let listing = stream.listing.unwrap();
    assert_eq!(stream.delivered_ids, [frozen_ids[1], open_id]);
    assert_eq!(MessageId::decode_list(&listing.ids).unwrap(), [frozen_ids[0], frozen_ids[1], open_id]);
    assert_eq!((&listing.prefix_indices[..], &listing.complete[..]), (&[1, 1, 3][..], &[0b11][..]));

    let stream = cluster.send_read(stores[0], &wire::Read { ids_only: true, ..read });
    assert!(stream.delivered_ids.is_empty() && stream.listing == Some(listing));
}

#[test]
fn busy_channel_is_read_in_pages_before_and_after_the_freeze() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let ids = cluster.store_messages(700, &stores[..1]);
    assert_eq!(cluster.read_tag(stores[0], EPOCH).ids, ids);
    cluster.run_past_freeze(EPOCH);
    assert_eq!(cluster.read_tag(stores[0], EPOCH), ReadResult { ids, is_complete: true });
}

#[test]
fn cursor_from_before_a_lost_disk_skips_nothing() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let mut ids = Vec::new();
    for _ in 0..6 {
        let message = cluster.make_message_with(EPOCH, TAG.into(), MAX_PAYLOAD_BYTES);
        cluster.write_message(&message, &stores);
        ids.push(message.envelope().id());
    }
    cluster.run_past_freeze(EPOCH);
    let read = make_read(EPOCH, [Tag::from(TAG).prefix()]);
    let first_page = cluster.send_read(stores[0], &read);
    let listing = first_page.listing.unwrap();
    assert_eq!((first_page.delivered_ids.len(), listing.truncated, listing.complete[0]), (4, true, 0));

    cluster.replace_disk(stores[0], MemoryDisk::new());
    cluster.run_for(Duration::from_secs(5));
    // Several sources repair the log at once, so its order can differ from the original one.
    cluster.assert_complete(&stores[..1], EPOCH, &ids);
    let repaired_ids = cluster.read_tag(stores[0], EPOCH).ids;
    let read = wire::Read { cursor: listing.cursor, ..read };
    assert_eq!(cluster.send_read(stores[0], &read).delivered_ids, repaired_ids[..4]);
}

#[test]
fn unreadable_disk_is_never_reported_complete() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let id = cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    cluster.disks[&stores[0]].set_fault(Some(DiskFault::ReadFails));
    assert_eq!(cluster.read_tag(stores[0], EPOCH), ReadResult::default());
    cluster.disks[&stores[0]].set_fault(None);
    cluster.assert_complete(&stores[..1], EPOCH, &[id]);
}

#[test]
fn requests_for_all_history_delay_a_short_read_through_the_same_proxy_by_one_slice() {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    cluster.run_past_freeze(EPOCH);
    let (start_time, read) = (cluster.get_time(), make_read(EPOCH, make_prefixes(MAX_READ_PREFIXES)));
    let mut long_reads: Vec<_> = (0..70).map(|_| Stream::open(&mut cluster, store, RequestKind::Read, &read)).collect();
    let short_read = cluster.send_read(store, &make_read(EPOCH, make_prefixes(16)));
    assert_eq!(short_read.last_reply_time.duration_since(start_time), 2 * TASK_TIME);

    let refusals: Vec<_> = long_reads.iter_mut().filter_map(|stream| stream.poll_replies(&cluster).refusal).collect();
    assert_eq!(refusals, [RejectionCode::Overloaded; 5]);
    assert!(long_reads.remove(0).wait_until_ended(&mut cluster).listing.is_some());
}

#[test]
fn reads_beyond_the_queue_limit_are_refused_at_once() {
    let mut cluster = Cluster::start();
    let (store, read) = (cluster.list_stores()[0], make_read(EPOCH, make_prefixes(1)));
    let mut streams: Vec<_> = (0..260).map(|_| Stream::open(&mut cluster, store, RequestKind::Read, &read)).collect();
    cluster.run_for(Duration::from_millis(1));
    let refusals: Vec<_> = streams.iter_mut().filter_map(|stream| stream.poll_replies(&cluster).refusal).collect();
    assert_eq!(refusals, [RejectionCode::Overloaded; 3]);
}

#[test]
fn cancelled_read_stops() {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    let mut stream = Stream::open(&mut cluster, store, RequestKind::Read, &make_read(EPOCH, make_prefixes(1000)));
    stream.cancel(&mut cluster, store);
    cluster.run_for(Duration::from_secs(1));
    assert!(stream.poll_replies(&cluster).listing.is_none());
}

#[test]
fn oversized_and_misaligned_reads_are_malformed() {
    let mut cluster = Cluster::start();
    let store = cluster.list_stores()[0];
    for read in [
        make_read(EPOCH, make_prefixes(MAX_READ_PREFIXES + 1)),
        wire::Read { known_ids: vec![0; 16 * (MAX_KNOWN_IDS + 1)].into(), ..Default::default() },
        wire::Read { prefixes: vec![0; 9].into(), ..Default::default() },
    ] {
        assert_eq!(cluster.send_read(store, &read).refusal, Some(RejectionCode::Malformed));
    }
}

#[test]
fn listing_admits_an_epoch_that_was_wiped_or_cannot_be_read() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    cluster.store_message(&stores);
    cluster.disks[&stores[1]].set_fault(Some(DiskFault::ReadFails));
    cluster.replace_disk(stores[2], MemoryDisk::new());
    cluster.run_for(Duration::from_secs(2));
    let read = make_read(EPOCH, [Tag::from(TAG).prefix()]);
    let is_lost = |&store| cluster.send_read(store, &read).listing.unwrap().lost_end_epoch > EPOCH.0;
    assert_eq!(Vec::from_iter(stores[..3].iter().map(is_lost)), [false, true, true]);
}
