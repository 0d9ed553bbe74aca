//! One member's subscriptions use up a fanout's share of the registrations at the stores of one group.

use std::time::Duration;

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::{Epoch, MAX_PAYLOAD_BYTES, MAX_SUBSCRIBE_TAGS, RejectionCode, RelayId, RequestKind, Tag, wire};

use super::phone::Stream;
use crate::test_cluster::{Cluster, EPOCH, TAG, TESTER};

const SUBSCRIBED_EPOCH: Epoch = Epoch(EPOCH.0 + 1);
/// Subscriptions of the largest size. Among nine relays, the last one exceeds the share.
const SUBSCRIPTION_COUNT: usize = 114;

fn open_large_subscriptions(cluster: &mut Cluster, fanout: RelayId, is_cancelled: bool) -> Vec<Stream> {
    let roster = cluster.network.roster().clone();
    let get_group_id = |tag: &Tag| roster.get_stores(tag.prefix()).id();
    let mut tags = (0_u128..).map(|number| Tag::from(number.to_le_bytes()));
    let open_subscription = |_| {
        let group_tags = tags.by_ref().filter(|tag| get_group_id(tag) == get_group_id(&TAG.into()));
        let tags = Tag::encode_list(group_tags.take(MAX_SUBSCRIBE_TAGS));
        let request = wire::Subscribe { epoch: SUBSCRIBED_EPOCH.0, tags, ..Default::default() };
        let stream = Stream::open(cluster, fanout, RequestKind::Subscribe, &request);
        cluster.run_for(Duration::from_millis(1));
        if is_cancelled {
            stream.cancel(cluster, fanout);
        }
        stream
    };
    let streams = (0..SUBSCRIPTION_COUNT).map(open_subscription).collect();
    cluster.run_for(Duration::from_secs(15));
    streams
}

fn assert_prompt_delivery(cluster: &mut Cluster, fanout: RelayId) {
    let mut stream = cluster.subscribe(fanout, SUBSCRIBED_EPOCH);
    cluster.run_until(SUBSCRIBED_EPOCH.start_time());
    let (message, stores) = (cluster.make_message(), cluster.list_stores());
    cluster.enter_message(message.to_wire(), stores[0], stores[1]);
    cluster.run_for(Duration::from_millis(200));
    assert_eq!(stream.poll_replies(cluster).delivered_ids, [message.envelope().id()]);
}

#[test]
fn cancelled_subscriptions_delay_no_other_subscriber() {
    let mut cluster = Cluster::start();
    let (fanout, _) = cluster.select_fanout();
    open_large_subscriptions(&mut cluster, fanout, true);
    assert_prompt_delivery(&mut cluster, fanout);
}

#[test]
fn full_share_refuses_the_largest_subscriptions() {
    let mut cluster = Cluster::start();
    let (fanout, _) = cluster.select_fanout();
    let mut streams = open_large_subscriptions(&mut cluster, fanout, false);
    let mut list_refusals = |cluster: &Cluster| {
        Vec::from_iter(streams.iter_mut().filter_map(|stream| stream.poll_replies(cluster).refusal))
    };
    assert_eq!(list_refusals(&cluster), [RejectionCode::Overloaded]);

    // The share has room for 796 more tags.
    let mut small_streams: Vec<_> = (0..800).map(|_| open_single_tag(&mut cluster, fanout)).collect();
    assert_prompt_delivery(&mut cluster, fanout);
    assert_eq!(list_refusals(&cluster), [RejectionCode::Overloaded; 2]);
    assert!(small_streams.iter_mut().all(|stream| stream.poll_replies(&cluster).delivered_ids.len() == 1));
}

fn open_single_tag(cluster: &mut Cluster, fanout: RelayId) -> Stream {
    let request = wire::Subscribe { epoch: SUBSCRIBED_EPOCH.0, tags: TAG.to_vec().into(), ..Default::default() };
    Stream::open(cluster, fanout, RequestKind::Subscribe, &request)
}

#[test]
fn restarted_fanout_has_its_whole_share_again() {
    let mut cluster = Cluster::start();
    let (fanout, _) = cluster.select_fanout();
    open_large_subscriptions(&mut cluster, fanout, false);
    cluster.kill_relay(fanout);
    cluster.start_relay(fanout);
    cluster.run_for(Duration::from_secs(1));
    let tags = Tag::encode_list((0..MAX_SUBSCRIBE_TAGS as u128 * 2).map(|number| Tag::from((!number).to_le_bytes())));
    for tags in tags.chunks(MAX_SUBSCRIBE_TAGS * Tag::BYTES) {
        let request = wire::Subscribe { epoch: SUBSCRIBED_EPOCH.0, tags: tags.to_vec().into(), ..Default::default() };
        Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &request);
    }
    cluster.run_for(Duration::from_secs(15));
    assert_prompt_delivery(&mut cluster, fanout);
}

/// The tester acknowledges no large frame, so whatever it receives has bypassed flow control.
#[test]
fn repeated_replays_are_ended_before_they_overflow_the_link() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    for _ in 0..20 {
        let message = cluster.make_message_with(EPOCH, TAG.into(), MAX_PAYLOAD_BYTES);
        cluster.write_message(&message, &stores);
    }
    cluster.disconnect_link(fanout, TESTER);
    cluster.received.clear();
    cluster.connect_link(fanout, TESTER);
    let ping = cluster.received.iter().find_map(|(from, _, body)| match body {
        Body::Ping(ping) if *from == fanout => Some(ping.clone()),
        _ => None,
    });
    cluster.send_frame(TESTER, fanout, Body::Pong(ping.unwrap()));

    let request = wire::Subscribe { epoch: EPOCH.0, tags: Tag::encode_list([[9; 16].into()]), ..Default::default() };
    let mut quiet_stream = Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &request);
    let request = wire::Subscribe { tags: Tag::encode_list([TAG.into()]), ..request };
    let mut streams = [(); 128].map(|()| Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &request));
    cluster.run_for(Duration::from_secs(3));
    let received_bytes: usize = cluster.received.iter().map(|(.., body)| body.encoded_len()).sum();
    assert!(received_bytes < 1 << 20, "received_bytes is {received_bytes}");
    let refusals = Vec::from_iter(streams.iter_mut().filter_map(|stream| stream.poll_replies(&cluster).refusal));
    assert!(refusals.len() >= 100 && refusals.iter().all(|&code| code == RejectionCode::Overloaded), "{refusals:?}");
    assert_eq!(quiet_stream.poll_replies(&cluster).refusal, None);
}
