//! Pushes, fetches, replays and `EpochComplete`.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, fanout_message, store_message, store_response};
use selkie_protocol::{
    CertifiedMessage, Epoch, MAX_SUBSCRIBE_TAGS, RejectionCode, RelayId, RequestKind, Tag, UncheckedMessage,
};
use selkie_storage::{DiskFault, Location, MemoryDisk};

use super::phone::{Stream, make_subscribe, sort_ids};
use crate::common::entry::Entry;
use crate::test_cluster::{Cluster, EPOCH, TAG};

const SECOND: Duration = Duration::from_secs(1);

fn wrap_fanout_message(body: fanout_message::Body) -> Body {
    Body::Fanout(wire::FanoutMessage { body: Some(body) })
}

/// Records the sender of each frame that carries message bodies to a fanout.
fn record_body_senders(cluster: &mut Cluster) -> Rc<RefCell<Vec<RelayId>>> {
    let senders = Rc::new(RefCell::new(Vec::new()));
    let recorded = senders.clone();
    cluster.filter = Box::new(move |from, _, body| {
        if let Body::Fanout(wire::FanoutMessage { body: Some(body) }) = body
            && let fanout_message::Body::Push(_)
            | fanout_message::Body::Response(wire::StoreResponse {
                body: Some(store_response::Body::Messages(_)),
                ..
            }) = body
        {
            recorded.borrow_mut().push(from);
        }
        true
    });
    senders
}

/// Enters `message` at the first of `stores`, with the second as the attester, and returns how long its one delivery takes.
fn measure_delivery(
    cluster: &mut Cluster,
    stream: &mut Stream,
    message: &CertifiedMessage,
    stores: &[RelayId],
) -> Duration {
    let start_time = cluster.get_time();
    cluster.enter_message(message.to_wire(), stores[0], stores[1]);
    cluster.run_for(3 * SECOND);
    assert_eq!(stream.poll_replies(cluster).delivered_ids, [message.envelope().id()]);
    stream.last_reply_time.duration_since(start_time)
}

#[test]
fn only_the_entry_store_pushes_and_it_does_not_wait_for_its_fsync() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let senders = record_body_senders(&mut cluster);
    let (mut stream, message) = (cluster.subscribe(fanout, EPOCH), cluster.make_message());
    assert_eq!(measure_delivery(&mut cluster, &mut stream, &message, &stores), cluster.get_latency(stores[0], fanout));
    // Neither a replay nor the listings after the freeze move the body again.
    cluster.enter_message(message.to_wire(), stores[0], stores[1]);
    cluster.run_past_freeze(EPOCH);
    assert!(stream.poll_replies(&cluster).is_complete);
    assert_eq!(*senders.borrow(), [stores[0]]);
}

#[test]
fn store_with_a_full_disk_still_pushes_and_replicates() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    cluster.disks[&stores[0]].set_fault(Some(DiskFault::Full));
    let other_message = cluster.make_message();
    assert_eq!(cluster.write_message(&other_message, &stores[..1]), [Err(RejectionCode::DiskFailure)]);
    let (mut stream, message) = (cluster.subscribe(fanout, EPOCH), cluster.make_message());
    assert_eq!(measure_delivery(&mut cluster, &mut stream, &message, &stores), cluster.get_latency(stores[0], fanout));
    assert_eq!(cluster.count_copies(message.envelope().id()), 6);
}

#[test]
fn fanout_fetches_once_from_the_attester_when_the_entry_store_stays_silent() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let senders = record_body_senders(&mut cluster);
    let (mut stream, message) = (cluster.subscribe(fanout, EPOCH), cluster.make_message());
    cluster.kill_relay(stores[0]);
    assert!(measure_delivery(&mut cluster, &mut stream, &message, &stores) < SECOND);
    assert_eq!(*senders.borrow(), [stores[1]]);
}

/// Has `liar` push a copy of `message` with invalid signatures, and announce the digest of that copy.
fn push_forgery(cluster: &mut Cluster, liar: RelayId, fanout: RelayId, message: &CertifiedMessage) {
    let forged =
        wire::CertifiedEnvelope { certificate: cluster.make_message().to_wire().certificate, ..message.to_wire() };
    let push = wire::Push { messages: vec![forged.encode_to_vec().into()] };
    let digests =
        UncheckedMessage::from_wire(forged, cluster.network.roster()).unwrap().compute_digest()[..16].to_vec().into();
    let entry = Entry { prefix: Tag::from(TAG).prefix(), location: Location::FIRST, id: message.envelope().id() };
    let announce = wire::Announce { epoch: EPOCH.0, entries: Entry::encode_list([&entry]), digests };
    cluster.send_frame(liar, fanout, wrap_fanout_message(fanout_message::Body::Push(push)));
    cluster.send_frame(liar, fanout, wrap_fanout_message(fanout_message::Body::Announce(announce)));
}

/// Returns how many forgeries pass before the fanout catches the liar. Each of the `honest_count` earlier messages takes one of
/// the fanout's random draws.
fn count_passed_forgeries(honest_count: usize) -> usize {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let (liar, mut stream) = (stores[0], cluster.subscribe(fanout, EPOCH));
    let (mut ids, mut invalid_counts) = (Vec::new(), Vec::new());
    for _ in 0..honest_count {
        let message = cluster.make_message();
        cluster.enter_message(message.to_wire(), liar, stores[1]);
        cluster.run_for(SECOND / 5);
        ids.push(message.envelope().id());
    }
    cluster.filter = Box::new(move |from, _, body| from != liar || !matches!(body, Body::Fanout(_)));
    for _ in 0..2 {
        stream.invalid_count = Some(0);
        for _ in 0..200 {
            let message = cluster.make_message();
            push_forgery(&mut cluster, liar, fanout, &message);
            cluster.enter_message(message.to_wire(), liar, stores[1]);
            ids.push(message.envelope().id());
        }
        cluster.run_for(2 * SECOND);
        assert_eq!(sort_ids(&stream.poll_replies(&cluster).delivered_ids), sort_ids(&ids));
        invalid_counts.extend(stream.invalid_count);
    }
    assert_eq!(invalid_counts[1], 0, "{invalid_counts:?}");
    invalid_counts[0]
}

#[test]
fn forged_pushes_and_bogus_announcements_displace_nothing_and_soon_stop_passing() {
    // One fanout in 32 checks the very first forgery. That run must pass too, but no forgery could displace anything in it.
    assert!((0..4).any(|honest_count| count_passed_forgeries(honest_count) > 0));
}

#[test]
fn late_subscribers_get_a_replay_of_what_they_lack() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let mut first = cluster.subscribe(fanout, EPOCH);
    let ids = [cluster.store_message(&stores), cluster.store_message(&stores[3..])];
    cluster.run_for(SECOND);
    let mut second = cluster.subscribe(fanout, EPOCH);
    let mut third = Stream::open(&mut cluster, stores[0], RequestKind::Subscribe, &make_subscribe(EPOCH, &ids[..1]));
    cluster.run_for(SECOND);
    assert_eq!(first.poll_replies(&cluster).delivered_ids, ids);
    assert_eq!(sort_ids(&second.poll_replies(&cluster).delivered_ids), sort_ids(&ids));
    assert_eq!(third.poll_replies(&cluster).delivered_ids, ids[1..]);
}

#[test]
fn message_that_is_being_synced_during_the_registration_is_delivered() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let mut stream = Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &make_subscribe(EPOCH, &[]));
    cluster.run_for(cluster.get_latency(fanout, stores[0]) - Duration::from_millis(1));
    let (message, entry_store) = (cluster.make_message(), stores[0]);
    cluster.filter = Box::new(move |from, _, body| from == entry_store || !matches!(body, Body::Fanout(_)));
    assert!(measure_delivery(&mut cluster, &mut stream, &message, &stores) < Duration::from_millis(100));
}

#[test]
fn replay_of_a_busy_channel_is_paged_and_delays_no_other_channel() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let ids = cluster.store_messages(1500, &stores[..2]);
    let mut busy_stream = cluster.subscribe(fanout, EPOCH);
    let mut quiet_tag = TAG;
    quiet_tag[15] += 1;
    let request = wire::Subscribe { tags: quiet_tag.to_vec().into(), ..make_subscribe(EPOCH, &ids) };
    let mut quiet_stream = Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &request);
    let message = cluster.make_message_with(EPOCH, quiet_tag.into(), 1);
    assert_eq!(
        measure_delivery(&mut cluster, &mut quiet_stream, &message, &stores),
        cluster.get_latency(stores[0], fanout)
    );
    assert_eq!(sort_ids(&busy_stream.poll_replies(&cluster).delivered_ids), sort_ids(&ids));
}

#[test]
fn large_replay_is_paced_and_a_small_one_of_the_same_channel_overtakes_it() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let ids = cluster.store_messages(4000, &stores);
    let mut large_stream = cluster.subscribe(fanout, EPOCH);
    let (known_ids, missing_ids) = ids.split_at(3900);
    let mut small_stream =
        Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &make_subscribe(EPOCH, known_ids));
    cluster.run_for(SECOND / 2);
    assert_eq!(sort_ids(&small_stream.poll_replies(&cluster).delivered_ids), sort_ids(missing_ids));
    let delivered_count = large_stream.poll_replies(&cluster).delivered_ids.len();
    assert!(delivered_count < 2000, "delivered_count = {delivered_count}");

    cluster.run_for(4 * SECOND);
    assert_eq!(sort_ids(&large_stream.poll_replies(&cluster).delivered_ids), sort_ids(&ids));
}

#[test]
fn epoch_is_not_complete_before_a_paced_replay_has_ended() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let ids = cluster.store_messages(1500, &stores);
    // Without announcements, the whole epoch comes from the listings after the freeze.
    cluster.filter = Box::new(|_, _, body| {
        !matches!(body, Body::Fanout(wire::FanoutMessage { body: Some(fanout_message::Body::Announce(_)) }))
    });
    let mut stream = cluster.subscribe(fanout, EPOCH);
    cluster.run_until(EPOCH.freeze_time() + 15 * SECOND);
    assert!(stream.poll_replies(&cluster).is_complete);
    assert_eq!(sort_ids(&stream.delivered_ids), sort_ids(&ids));
}

#[test]
fn subscription_outlives_the_restart_of_all_its_stores() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let mut stream = cluster.subscribe(fanout, EPOCH);
    stores.iter().for_each(|&store| cluster.replace_disk(store, MemoryDisk::new()));
    cluster.run_for(SECOND);
    let message = cluster.make_message();
    assert_eq!(measure_delivery(&mut cluster, &mut stream, &message, &stores), cluster.get_latency(stores[0], fanout));
}

#[test]
fn messages_lost_with_a_link_are_replayed() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let mut stream = cluster.subscribe(fanout, EPOCH);
    stores.iter().for_each(|&store| cluster.disconnect_link(fanout, store));
    let id = cluster.store_message(&stores);
    cluster.run_for(2 * SECOND);
    cluster.connect_link(fanout, stores[6]);
    cluster.run_for(SECOND);
    assert_eq!(stream.poll_replies(&cluster).delivered_ids, [id]);
}

#[test]
fn registrations_for_the_next_epoch_share_one_frame_and_arrive_in_time() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let (frame_count, store) = (Rc::new(RefCell::new(0)), stores[0]);
    let counted = frame_count.clone();
    cluster.filter = Box::new(move |_, to, body| {
        let is_register =
            matches!(body, Body::Store(wire::StoreMessage { body: Some(store_message::Body::Register(_)) }));
        *counted.borrow_mut() += usize::from(is_register && to == store);
        true
    });
    cluster.run_until(EPOCH.end_time() - 12 * SECOND);
    let mut stream = cluster.subscribe(fanout, EPOCH.next());
    for key in 10..30 {
        let request = wire::Subscribe { tags: vec![key; 16].into(), ..make_subscribe(EPOCH.next(), &[]) };
        Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &request);
        cluster.run_for(SECOND / 10);
    }
    cluster.run_until(EPOCH.next().open_time());
    let message = cluster.make_message_with(EPOCH.next(), TAG.into(), 1);
    assert_eq!(measure_delivery(&mut cluster, &mut stream, &message, &stores), cluster.get_latency(store, fanout));
    assert_eq!(*frame_count.borrow(), 1);
}

#[test]
fn cancelled_subscription_gets_nothing() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let (mut cancelled, mut kept) = (cluster.subscribe(fanout, EPOCH), cluster.subscribe(fanout, EPOCH));
    cancelled.cancel(&mut cluster, fanout);
    let id = cluster.store_message(&stores);
    cluster.run_past_freeze(EPOCH);
    assert!(cancelled.poll_replies(&cluster).delivered_ids.is_empty() && !cancelled.is_complete);
    assert_eq!(kept.poll_replies(&cluster).delivered_ids, [id]);
    assert!(kept.is_complete);
}

#[test]
fn invalid_subscriptions_are_refused_by_cause() {
    let mut cluster = Cluster::start();
    let fanout = cluster.select_fanout().0;
    let with_tags = |byte_count| wire::Subscribe { tags: vec![0; byte_count].into(), ..make_subscribe(EPOCH, &[]) };
    for (request, expected_code) in [
        (make_subscribe(Epoch(EPOCH.0 - 2), &[]), RejectionCode::BadEpoch),
        (make_subscribe(Epoch(u64::MAX), &[]), RejectionCode::BadEpoch),
        (with_tags(0), RejectionCode::Malformed),
        (with_tags(17), RejectionCode::Malformed),
        (with_tags(16 * (MAX_SUBSCRIBE_TAGS + 1)), RejectionCode::Malformed),
    ] {
        let stream =
            Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &request).wait_until_ended(&mut cluster);
        assert_eq!(stream.refusal, Some(expected_code));
    }
}

#[test]
fn one_proxy_cannot_take_all_of_a_fanouts_tags() {
    let mut cluster = Cluster::start();
    let fanout = cluster.select_fanout().0;
    let tags = Tag::encode_list((0..MAX_SUBSCRIBE_TAGS as u128).map(|index| index.to_be_bytes().into()));
    let request = wire::Subscribe { tags, ..make_subscribe(EPOCH, &[]) };
    let mut streams: Vec<_> =
        (0..130).map(|_| Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &request)).collect();
    cluster.run_for(SECOND);
    let refusals: Vec<_> = streams.iter_mut().map(|stream| stream.poll_replies(&cluster).refusal).collect();
    assert_eq!(refusals, [&[None; 128][..], &[Some(RejectionCode::Overloaded); 2]].concat());
}

/// Pitfall test (schedules): A store's false receipt and false completeness hide nothing.
#[test]
fn store_that_signs_without_storing_and_claims_completeness_hides_nothing() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let (liar, mut stream) = (stores[0], cluster.subscribe(fanout, EPOCH));
    // With every push and announcement lost, only the listings after the freeze can find the message.
    cluster.filter = Box::new(move |from, _, body| {
        let response = match body {
            Body::Fanout(wire::FanoutMessage { body: Some(fanout_message::Body::Response(response)) })
            | Body::Store(wire::StoreMessage { body: Some(store_message::Body::Response(response)) }) => response,
            _ => return !matches!(body, Body::Fanout(_)),
        };
        match response.body.as_mut().filter(|_| from == liar) {
            Some(store_response::Body::PrefixPage(page)) => {
                *page = wire::PrefixPage { complete: vec![0xff].into(), ..Default::default() };
            }
            Some(store_response::Body::GroupPage(page)) => {
                *page = wire::GroupPage { coverage: wire::Coverage::Complete.into(), ..Default::default() };
            }
            _ => {}
        }
        true
    });
    let id = cluster.store_message_at_freeze(&stores[4..]);
    cluster.run_past_freeze(EPOCH);
    assert_eq!(stream.poll_replies(&cluster).delivered_ids, [id]);
    assert!(stream.is_complete);
    cluster.assert_complete(&stores[1..], EPOCH, &[id]);
}

#[test]
fn one_complete_store_does_not_complete_a_subscription() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let mut stream = cluster.subscribe(fanout, EPOCH);
    stores[1..].iter().for_each(|&store| cluster.disconnect_link(fanout, store));
    cluster.run_until(EPOCH.freeze_time() + 190 * SECOND);
    assert_eq!((stream.poll_replies(&cluster).refusal, stream.is_complete), (Some(RejectionCode::NoQuorum), false));
}

/// Pitfall test (schedules): A connected phone gets what was frozen beyond a partition.
#[test]
fn message_accepted_and_frozen_across_a_partition_arrives_after_the_heal() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let mut stream = cluster.subscribe(fanout, EPOCH);
    // The links across the partition time out, and with them the pushes that wait on them.
    let links: Vec<_> = [fanout, stores[0], stores[1], stores[2]]
        .into_iter()
        .flat_map(|near| stores[3..].iter().map(move |&far| (near, far)))
        .collect();
    links.iter().for_each(|&(near, far)| cluster.disconnect_link(near, far));
    let id = cluster.store_message(&stores[3..]);
    cluster.run_until(EPOCH.freeze_time() + 60 * SECOND);
    assert!(stream.poll_replies(&cluster).delivered_ids.is_empty() && !stream.is_complete);

    links.iter().for_each(|&(near, far)| cluster.connect_link(near, far));
    cluster.run_for(15 * SECOND);
    assert_eq!(stream.poll_replies(&cluster).delivered_ids, [id]);
    assert!(stream.is_complete);
}

#[test]
fn fanout_that_reaches_neither_the_entry_store_nor_the_attester_polls_another_store() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let (mut stream, message) = (cluster.subscribe(fanout, EPOCH), cluster.make_message());
    stores[..2].iter().for_each(|&store| cluster.disconnect_link(fanout, store));
    cluster.run_for(10 * SECOND);
    let senders = record_body_senders(&mut cluster);
    cluster.enter_message(message.to_wire(), stores[0], stores[1]);
    cluster.run_for(4 * SECOND);
    assert_eq!(stream.poll_replies(&cluster).delivered_ids, [message.envelope().id()]);
    cluster.run_for(10 * SECOND);
    assert_eq!(senders.borrow().len(), 1);
}

#[test]
fn fanout_whose_own_store_has_a_full_disk_polls_another_store() {
    let mut cluster = Cluster::start();
    let stores = cluster.list_stores();
    let fanout = stores[6];
    cluster.disks[&fanout].set_fault(Some(DiskFault::Full));
    let refused_message = cluster.make_message();
    assert_eq!(cluster.write_message(&refused_message, &[fanout]), [Err(RejectionCode::DiskFailure)]);
    let (mut stream, message) = (cluster.subscribe(fanout, EPOCH), cluster.make_message());
    stores[..2].iter().for_each(|&store| cluster.disconnect_link(fanout, store));
    cluster.run_for(10 * SECOND);
    cluster.enter_message(message.to_wire(), stores[0], stores[1]);
    cluster.run_for(10 * SECOND);
    assert_eq!(stream.poll_replies(&cluster).delivered_ids, [message.envelope().id()]);
}

#[test]
fn fanout_reports_once_that_a_write_quorum_is_unreachable() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let mut stream = cluster.subscribe(fanout, EPOCH);
    for (indices, expected_count) in [(0..3, 0), (3..4, 1)] {
        stores[indices].iter().for_each(|&store| cluster.disconnect_link(fanout, store));
        cluster.run_for(10 * SECOND);
        assert_eq!(stream.poll_replies(&cluster).missing_store_report_count, expected_count);
    }
}
