//! The digest with which a witness lets a phone check its fanout.

use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, fanout_message, store_response};
use selkie_protocol::{
    MAX_SUBSCRIBE_TAGS, MessageId, RejectionCode, RelayId, RequestKind, Tag, TagPrefix, compute_epoch_digest,
    hash_message_ids,
};

use super::phone::{Stream, make_subscribe, sort_ids};
use crate::common::entry::MAX_PAGE_ENTRIES;
use crate::test_cluster::{Cluster, EPOCH, TAG};

/// Asks for [`TAG`] and a prefix without messages.
fn make_request() -> wire::Subscribe {
    let witness_prefixes = TagPrefix::encode_list([TAG, [1; 16]].map(|tag| Tag::from(tag).prefix()));
    wire::Subscribe { epoch: EPOCH.0, witness_prefixes, ..Default::default() }
}

#[track_caller]
fn assert_digest(cluster: &mut Cluster, witness: RelayId, expected_ids: &[MessageId]) {
    let mut stream = Stream::open(cluster, witness, RequestKind::Subscribe, &make_request());
    cluster.run_until(EPOCH.freeze_time() + Duration::from_secs(20));
    let expected = compute_epoch_digest([hash_message_ids(sort_ids(expected_ids)), hash_message_ids([])]);
    assert_eq!(stream.poll_replies(cluster).digest, expected);
    assert!(stream.delivered_ids.is_empty());
}

#[test]
fn digest_covers_a_listing_of_several_pages() {
    let mut cluster = Cluster::start();
    let (witness, stores) = cluster.select_fanout();
    let ids = cluster.store_messages(MAX_PAGE_ENTRIES + 1, &stores);
    assert_digest(&mut cluster, witness, &ids);
}

#[test]
fn store_that_lists_nothing_does_not_change_the_digest() {
    let mut cluster = Cluster::start();
    let (witness, stores) = cluster.select_fanout();
    let ids = cluster.store_messages(3, &stores);
    cluster.filter = Box::new(move |from, _, body| {
        if let Body::Fanout(wire::FanoutMessage { body: Some(fanout_message::Body::Response(response)) }) = body
            && let Some(store_response::Body::PrefixPage(page)) = &mut response.body
            && from == stores[0]
        {
            page.entries = Bytes::new();
        }
        true
    });
    assert_digest(&mut cluster, witness, &ids);
}

#[test]
fn witness_with_one_reachable_store_sends_no_digest() {
    let mut cluster = Cluster::start();
    let (witness, stores) = cluster.select_fanout();
    let mut stream = Stream::open(&mut cluster, witness, RequestKind::Subscribe, &make_request());
    cluster.run_for(Duration::from_secs(1));
    cluster.filter = Box::new(move |from, _, body| !matches!(body, Body::Fanout(_)) || from == stores[0]);
    cluster.run_until(EPOCH.freeze_time() + Duration::from_secs(181));
    assert_eq!((stream.poll_replies(&cluster).is_complete, stream.refusal), (false, Some(RejectionCode::NoQuorum)));
}

#[test]
fn malformed_witness_request_is_refused() {
    let mut cluster = Cluster::start();
    let (witness, _) = cluster.select_fanout();
    let with_prefixes = |byte_count| wire::Subscribe { witness_prefixes: vec![0; byte_count].into(), ..make_request() };
    let with_tags = wire::Subscribe { tags: make_subscribe(EPOCH, &[]).tags, ..make_request() };
    for request in [with_prefixes(7), with_prefixes((MAX_SUBSCRIBE_TAGS + 1) * TagPrefix::BYTES), with_tags] {
        let stream = Stream::open(&mut cluster, witness, RequestKind::Subscribe, &request);
        assert_eq!(stream.wait_until_ended(&mut cluster).refusal, Some(RejectionCode::Malformed));
    }
}
