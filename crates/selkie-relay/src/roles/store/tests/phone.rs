//! Sealed Subscribe and Read requests, as a phone sends them through the tester's proxy.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, reply, stream_reply};
use selkie_protocol::{
    CertifiedMessage, Epoch, MessageId, RejectionCode, RelayId, ReplyOpener, RequestKind, SignatureChecker, Tag,
    TagPrefix, Timestamp, seal_request,
};

use crate::test_cluster::{Cluster, TAG, TESTER};

/// A request and its replies so far.
pub struct Stream {
    stream_id: u64,
    opener: ReplyOpener,
    received_count: usize,
    pub delivered_ids: Vec<MessageId>,
    /// Deliveries without a valid certificate, which a phone discards. While this is `None`, one fails the test.
    pub invalid_count: Option<usize>,
    pub last_reply_time: Timestamp,
    pub is_complete: bool,
    /// The replies with `Subscribed.lacks_stores` that the proxy may not hold back.
    pub missing_store_report_count: usize,
    pub digest: Vec<u8>,
    pub listing: Option<wire::Listing>,
    pub refusal: Option<RejectionCode>,
}

/// What a store has answered to the reads of one prefix.
#[derive(Debug, Default, PartialEq)]
pub struct ReadResult {
    pub ids: Vec<MessageId>,
    pub is_complete: bool,
}

impl Stream {
    pub fn open(cluster: &mut Cluster, target: RelayId, kind: RequestKind, request: &impl prost::Message) -> Self {
        let stream_id = cluster.allocate_number();
        let key = cluster.network.get_keys(target).sealing_key();
        let (sealed, opener) = seal_request(&key, kind, request, &mut ChaCha12Rng::seed_from_u64(stream_id)).unwrap();
        let open =
            wire::StreamOpen { stream_id, kind: kind.into(), sealed, is_from_member: true, ..Default::default() };
        cluster.send_frame(TESTER, target, Body::StreamOpen(open));
        Self {
            stream_id,
            opener,
            received_count: cluster.received.len(),
            delivered_ids: Vec::new(),
            invalid_count: None,
            last_reply_time: Timestamp(0),
            is_complete: false,
            missing_store_report_count: 0,
            digest: Vec::new(),
            listing: None,
            refusal: None,
        }
    }

    pub fn cancel(&self, cluster: &mut Cluster, target: RelayId) {
        cluster.send_frame(TESTER, target, Body::StreamCancel(wire::StreamCancel { stream_id: self.stream_id }));
    }

    /// Takes in the new replies.
    pub fn poll_replies(&mut self, cluster: &Cluster) -> &mut Self {
        let checker = SignatureChecker::default();
        for (_, time, body) in &cluster.received[self.received_count..] {
            let Body::StreamReply(wire::StreamReply { stream_id, body: Some(body), .. }) = body else { continue };
            let is_deferrable = matches!(body, stream_reply::Body::Reply(reply) if reply.is_deferrable);
            let body = match body {
                _ if *stream_id != self.stream_id => continue,
                stream_reply::Body::Reply(reply) => self.opener.open_reply(&reply.ciphertext).unwrap(),
                stream_reply::Body::Refusal(refusal) => reply::Body::Refusal(refusal.clone()),
            };
            self.last_reply_time = *time;
            match body {
                reply::Body::Delivery(message) => {
                    match CertifiedMessage::from_wire(message, cluster.network.roster(), &checker) {
                        Ok(message) => self.delivered_ids.push(message.envelope().id()),
                        Err(_) => *self.invalid_count.as_mut().expect("every certificate is valid") += 1,
                    }
                }
                reply::Body::EpochComplete(reply) => (self.is_complete, self.digest) = (true, reply.digest.into()),
                reply::Body::Subscribed(reply) if reply.lacks_stores && !is_deferrable => {
                    self.missing_store_report_count += 1
                }
                reply::Body::Listing(listing) => self.listing = Some(listing),
                reply::Body::Refusal(refusal) => self.refusal = Some(refusal.code()),
                _ => {}
            }
        }
        self.received_count = cluster.received.len();
        self
    }

    /// Runs the cluster until a Read has ended.
    pub fn wait_until_ended(mut self, cluster: &mut Cluster) -> Self {
        let deadline = cluster.get_time() + Duration::from_secs(60);
        while self.poll_replies(cluster).listing.is_none() && self.refusal.is_none() {
            assert!(cluster.get_time() < deadline, "the read has not ended");
            cluster.run_for(Duration::from_millis(10));
        }
        self
    }
}

pub fn make_subscribe(epoch: Epoch, known_ids: &[MessageId]) -> wire::Subscribe {
    let tags = Tag::encode_list([TAG, [1; 16], [2; 16], [3; 16]].map(Tag::from));
    wire::Subscribe {
        epoch: epoch.0,
        tags,
        known_ids: MessageId::encode_list(known_ids.iter().copied()),
        ..Default::default()
    }
}

pub fn make_read(epoch: Epoch, prefixes: impl IntoIterator<Item = TagPrefix>) -> wire::Read {
    wire::Read::for_channels(prefixes.into_iter().map(|prefix| (epoch, prefix)))
}

impl Cluster {
    /// Subscribes to [`TAG`] and three padding tags, and waits until the stores have the registration.
    pub fn subscribe(&mut self, fanout: RelayId, epoch: Epoch) -> Stream {
        let stream = Stream::open(self, fanout, RequestKind::Subscribe, &make_subscribe(epoch, &[]));
        self.run_for(Duration::from_millis(50));
        stream
    }

    pub fn send_read(&mut self, store: RelayId, read: &wire::Read) -> Stream {
        Stream::open(self, store, RequestKind::Read, read).wait_until_ended(self)
    }

    /// Reads all of [`TAG`] in `epoch`, page by page, and checks that each page lists what it delivers.
    pub fn read_tag(&mut self, store: RelayId, epoch: Epoch) -> ReadResult {
        let mut read = make_read(epoch, [Tag::from(TAG).prefix()]);
        let mut ids = Vec::new();
        loop {
            let stream = self.send_read(store, &read);
            let listing = stream.listing.unwrap();
            assert_eq!(MessageId::decode_list(&listing.ids).unwrap(), stream.delivered_ids);
            ids.extend(stream.delivered_ids);
            if !listing.truncated {
                return ReadResult { ids, is_complete: listing.complete[0] == 1 };
            }
            read.cursor = listing.cursor;
        }
    }

    /// Asserts that each of `stores` is complete for [`TAG`] in `epoch` and serves exactly `ids`.
    #[track_caller]
    pub fn assert_complete(&mut self, stores: &[RelayId], epoch: Epoch, ids: &[MessageId]) {
        for (index, &store) in stores.iter().enumerate() {
            let result = self.read_tag(store, epoch);
            assert!(result.is_complete, "the store at index {index} is incomplete");
            assert_eq!(sort_ids(&result.ids), sort_ids(ids), "the store at index {index} serves other messages");
        }
    }
}

pub fn sort_ids(ids: &[MessageId]) -> Vec<MessageId> {
    let mut ids = ids.to_vec();
    ids.sort_unstable();
    ids
}
