//! Only the owner of an inbox, and the relays that it has signed for, learn of the inbox's messages.

use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, fanout_message, store_message, store_request, store_response};
use selkie_protocol::{
    InboxKey, InboxSignature, MessageId, RejectionCode, RelayId, RequestKind, Tag, TagPrefix, compute_epoch_digest,
    hash_message_ids,
};
use selkie_storage::MemoryDisk;

use super::phone::{Stream, make_read, make_subscribe, sort_ids};
use crate::common::entry::Entry;
use crate::roles::shared::stores::{MAX_INBOX_SIGNATURES, wrap_store_message};
use crate::test_cluster::{Cluster, EPOCH, TAG, TESTER};

const SECOND: Duration = Duration::from_secs(1);

/// Lists the inboxes whose tag in [`EPOCH`] has the stores of [`TAG`].
fn list_inboxes(cluster: &Cluster) -> impl Iterator<Item = InboxKey> + use<> {
    let roster = cluster.network.roster().clone();
    let keys = (0u32..).map(|seed| InboxKey::from_bytes(selkie_protocol::hash_bytes(&seed.to_le_bytes())));
    keys.filter(move |key| {
        roster.get_stores(key.derive_tag(EPOCH).prefix()).id() == roster.get_stores(Tag::from(TAG).prefix()).id()
    })
}

fn store_under_tag(cluster: &mut Cluster, tag: Tag, stores: &[RelayId]) -> MessageId {
    let message = cluster.make_message_with(EPOCH, tag, 1);
    assert_eq!(cluster.write_message(&message, stores), vec![Ok(()); stores.len()]);
    message.envelope().id()
}

fn encode_signature(key: &InboxKey, relay_id: RelayId) -> Bytes {
    InboxSignature::encode_list([&key.sign_request(EPOCH, relay_id)])
}

fn subscribe(cluster: &mut Cluster, fanout: RelayId, inbox_signature: Bytes) -> Stream {
    let request = wire::Subscribe { inbox_signature, ..make_subscribe(EPOCH, &[]) };
    Stream::open(cluster, fanout, RequestKind::Subscribe, &request)
}

fn request_digest(cluster: &mut Cluster, witness: RelayId, prefix: TagPrefix, inbox_signature: Bytes) -> Stream {
    let witness_prefixes = TagPrefix::encode_list([prefix]);
    let request = wire::Subscribe { epoch: EPOCH.0, witness_prefixes, inbox_signature, ..Default::default() };
    Stream::open(cluster, witness, RequestKind::Subscribe, &request)
}

/// Sends `message` to `store` as the fanout [`TESTER`], and returns what that gets within a second.
fn send_as_fanout(cluster: &mut Cluster, store: RelayId, message: store_message::Body) -> Vec<fanout_message::Body> {
    let first_index = cluster.received.len();
    cluster.send_frame(TESTER, store, wrap_store_message(message));
    cluster.run_for(SECOND);
    let get_body =
        |(_, _, body): &(_, _, Body)| if let Body::Fanout(message) = body { message.body.clone() } else { None };
    cluster.received[first_index..].iter().filter_map(get_body).collect()
}

fn request_as_fanout(
    cluster: &mut Cluster,
    store: RelayId,
    body: store_request::Body,
    inbox_signatures: Bytes,
) -> store_response::Body {
    let request = wire::StoreRequest { epoch: EPOCH.0, body: Some(body), inbox_signatures, ..Default::default() };
    match send_as_fanout(cluster, store, store_message::Body::FanoutRequest(request)).pop() {
        Some(fanout_message::Body::Response(response)) => response.body.unwrap(),
        _ => panic!("the store has not responded"),
    }
}

#[test]
fn owner_gets_replayed_pushed_and_listed_messages_and_a_digest_of_them() {
    let mut cluster = Cluster::start();
    let ((fanout, stores), key) = (cluster.select_fanout(), list_inboxes(&cluster).next().unwrap());
    let tag = key.address().derive_tag(EPOCH);
    let mut ids = vec![store_under_tag(&mut cluster, tag, &stores)];
    let mut subscription = subscribe(&mut cluster, fanout, encode_signature(&key, fanout));
    let mut witness = request_digest(&mut cluster, stores[0], [1; 8].into(), encode_signature(&key, stores[0]));
    cluster.run_for(SECOND);
    let pushed = cluster.make_message_with(EPOCH, tag, 1);
    cluster.enter_message(pushed.to_wire(), stores[0], stores[1]);
    ids.push(pushed.envelope().id());
    cluster.run_for(SECOND);
    assert_eq!(subscription.poll_replies(&cluster).delivered_ids, ids);

    cluster.filter = Box::new(|_, _, body| {
        !matches!(body, Body::Fanout(wire::FanoutMessage { body: Some(fanout_message::Body::Announce(_)) }))
    });
    ids.push(store_under_tag(&mut cluster, tag, &stores));
    cluster.run_until(EPOCH.freeze_time() + 20 * SECOND);
    assert!(subscription.poll_replies(&cluster).is_complete && subscription.delivered_ids == ids);
    let expected_digest = compute_epoch_digest([hash_message_ids([]), hash_message_ids(sort_ids(&ids))]);
    assert_eq!(witness.poll_replies(&cluster).digest, expected_digest);
}

#[test]
fn fanout_serves_more_inboxes_than_one_request_to_a_store_can_name() {
    let mut cluster = Cluster::start();
    let (fanout, stores) = cluster.select_fanout();
    let keys = Vec::from_iter(list_inboxes(&cluster).take(MAX_INBOX_SIGNATURES + 9));
    let messages = Vec::from_iter(keys.iter().map(|key| cluster.make_message_with(EPOCH, key.derive_tag(EPOCH), 1)));
    messages.iter().for_each(|message| cluster.send_write(message.to_wire(), &stores));
    let mut streams =
        Vec::from_iter(keys.iter().map(|key| subscribe(&mut cluster, fanout, encode_signature(key, fanout))));
    cluster.run_for(3 * SECOND);
    for (stream, message) in streams.iter_mut().zip(&messages) {
        assert_eq!(stream.poll_replies(&cluster).delivered_ids, [message.envelope().id()]);
    }
    cluster.run_past_freeze(EPOCH);
    assert!(streams.iter_mut().all(|stream| stream.poll_replies(&cluster).is_complete));
}

#[test]
fn contact_learns_nothing_through_a_fanout_a_witness_or_a_read() {
    let mut cluster = Cluster::start();
    let ((fanout, stores), key) = (cluster.select_fanout(), list_inboxes(&cluster).next().unwrap());
    let tag = key.address().derive_tag(EPOCH);
    store_under_tag(&mut cluster, tag, &stores);
    let request_tag = |tag| wire::Subscribe { tags: Tag::encode_list([tag]), ..make_subscribe(EPOCH, &[]) };
    let next_signature = InboxSignature::encode_list([&key.sign_request(EPOCH.next(), fanout)]);
    let refused = [
        Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &request_tag(tag)),
        subscribe(&mut cluster, fanout, encode_signature(&key, stores[0])),
        subscribe(&mut cluster, fanout, next_signature.clone()),
        request_digest(&mut cluster, fanout, [1; 8].into(), next_signature),
    ];
    for stream in refused {
        assert_eq!(stream.wait_until_ended(&mut cluster).refusal, Some(RejectionCode::Malformed));
    }

    // A channel's tag can start with the same bytes, and its readers get only its own messages.
    let channel_tag = Tag::from_bytes(&[*tag.prefix().as_bytes(), [0; 8]].concat()).unwrap();
    let channel_id = store_under_tag(&mut cluster, channel_tag, &stores);
    let mut subscription = Stream::open(&mut cluster, fanout, RequestKind::Subscribe, &request_tag(channel_tag));
    let mut witness = request_digest(&mut cluster, fanout, tag.prefix(), Bytes::new());
    for _ in ["open", "frozen"] {
        let listing = cluster.send_read(stores[0], &make_read(EPOCH, [tag.prefix()])).listing.unwrap();
        assert_eq!(MessageId::decode_list(&listing.ids).unwrap(), [channel_id]);
        let replayed = wire::Read::for_inbox(EPOCH, &key.sign_request(EPOCH, stores[1]));
        assert_eq!(cluster.send_read(stores[0], &replayed).refusal, Some(RejectionCode::Malformed));
        cluster.run_past_freeze(EPOCH);
    }
    assert_eq!(subscription.poll_replies(&cluster).delivered_ids, [channel_id]);
    assert_eq!(witness.poll_replies(&cluster).digest, compute_epoch_digest([hash_message_ids([channel_id])]));
}

#[test]
fn relay_registers_lists_and_fetches_an_inbox_only_with_a_signature_for_itself() {
    let mut cluster = Cluster::start();
    let ((fanout, stores), key) = (cluster.select_fanout(), list_inboxes(&cluster).next().unwrap());
    let tag = key.derive_tag(EPOCH);
    let (id, prefixes) = (store_under_tag(&mut cluster, tag, &stores), TagPrefix::encode_list([tag.prefix()]));
    let list =
        store_request::Body::ListPrefixes(wire::ListPrefixes { prefixes: prefixes.clone(), ..Default::default() });
    let store_response::Body::PrefixPage(page) =
        request_as_fanout(&mut cluster, stores[0], list.clone(), encode_signature(&key, TESTER))
    else {
        panic!("the store has refused a valid signature")
    };
    assert_eq!(Vec::from_iter(Entry::decode_list(&page.entries, 1).unwrap().iter().map(|entry| entry.id)), [id]);

    let fetch = store_request::Body::Fetch(wire::FetchMessages { entries: page.entries });
    for (inbox_signatures, is_served) in
        [(Bytes::new(), false), (encode_signature(&key, fanout), false), (encode_signature(&key, TESTER), true)]
    {
        let listed = request_as_fanout(&mut cluster, stores[0], list.clone(), inbox_signatures.clone());
        assert_eq!(matches!(listed, store_response::Body::PrefixPage(page) if !page.entries.is_empty()), is_served);
        let fetched = request_as_fanout(&mut cluster, stores[0], fetch.clone(), inbox_signatures.clone());
        assert_eq!(matches!(fetched, store_response::Body::Messages(_)), is_served);
        let registration = wire::RegisterPrefixes {
            epoch: EPOCH.0,
            prefixes: prefixes.clone(),
            inbox_signatures,
            ..Default::default()
        };
        let announcements = send_as_fanout(&mut cluster, stores[0], store_message::Body::Register(registration));
        assert_eq!(announcements.len(), usize::from(is_served));
    }
}

#[test]
fn inbox_stays_private_and_readable_after_a_restart_and_a_repair() {
    let mut cluster = Cluster::start();
    let (stores, key) = (cluster.list_stores(), list_inboxes(&cluster).next().unwrap());
    let id = store_under_tag(&mut cluster, key.derive_tag(EPOCH), &stores);
    let kept_disk = MemoryDisk::clone(&cluster.disks[&stores[0]]);
    cluster.replace_disk(stores[0], kept_disk);
    cluster.run_past_freeze(EPOCH);
    cluster.replace_disk(stores[1], MemoryDisk::new());
    cluster.run_for(20 * SECOND);
    for &store in &stores[..2] {
        let stream = cluster.send_read(store, &wire::Read::for_inbox(EPOCH, &key.sign_request(EPOCH, store)));
        assert_eq!((stream.delivered_ids, &stream.listing.unwrap().complete[..]), (vec![id], &[1][..]));
        let unsigned = cluster.send_read(store, &make_read(EPOCH, [key.derive_tag(EPOCH).prefix()]));
        assert!(unsigned.delivered_ids.is_empty() && unsigned.listing.unwrap().ids.is_empty());
    }
}

#[test]
fn registration_is_verified_once_and_only_when_its_inbox_gets_a_message() {
    for is_forged in [false, true] {
        let mut cluster = Cluster::start();
        let (stores, keys) = (cluster.list_stores(), Vec::from_iter(list_inboxes(&cluster).take(20)));
        let signed_id = if is_forged { stores[1] } else { TESTER };
        let signatures = Vec::from_iter(keys.iter().map(|key| key.sign_request(EPOCH, signed_id)));
        let inbox_signatures = InboxSignature::encode_list(&signatures);
        let request = wire::RegisterPrefixes { epoch: EPOCH.0, inbox_signatures, ..Default::default() };
        send_as_fanout(&mut cluster, stores[0], store_message::Body::Register(request));
        let first_index = cluster.received.len();
        for _ in 0..2 {
            let message = cluster.make_message_with(EPOCH, keys[0].derive_tag(EPOCH), 1);
            cluster.enter_message(message.to_wire(), stores[0], stores[1]);
            cluster.run_for(SECOND);
        }
        let notices = cluster.received[first_index..].iter().filter(|(_, _, body)| matches!(body, Body::Fanout(_)));
        assert_eq!(notices.count(), if is_forged { 0 } else { 2 });
        assert_eq!(cluster.get_relay(stores[0]).get_counters().verified_registrations, 1);
    }
}
