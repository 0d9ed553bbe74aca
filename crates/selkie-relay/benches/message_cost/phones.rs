//! Phones that subscribe and publish as in `workloads/peak.toml`: three for each message per second.

use std::collections::HashMap;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::ChaCha12Rng;
use rand::seq::{IndexedRandom, index};
use rand::{RngExt, SeedableRng};
use selkie_protocol::wire::{self, client_frame, proxy_frame, reply};
use selkie_protocol::{
    Envelope, MembershipProof, RelayId, RelayInfo, ReplyOpener, RequestKind, Tag, get_size_class, seal_request,
};
use selkie_relay::ConnectionId;
use selkie_rln::{Nullifier, PROOF_BYTES, Proof, ShareValue, UpperTree};

use crate::cluster::{Cluster, EPOCH};

const PHONES_PER_RATE: usize = 3;
/// Channels per phone, subscribers, share of the messages and Zipf exponent.
const CHANNEL_CLASSES: [(f64, usize, f64, f64); 3] =
    [(2.0, 2, 0.7, 0.7), (1.0 / 3.0, 10, 0.2995, 0.9), (1.0 / 1500.0, 2000, 0.0005, 1.1)];
/// Payload sizes and their shares.
const PAYLOAD_CLASSES: [(usize, f64); 3] = [(200, 0.85), (1000, 0.14), (16_000, 0.01)];

struct Channel {
    tag: Tag,
    subscriber_count: usize,
}

pub struct Phones {
    rng: ChaCha12Rng,
    /// By connection id.
    proxies: Vec<RelayId>,
    channels: Vec<Channel>,
    channel_distribution: WeightedIndex<f64>,
    proof: wire::MembershipProof,
    /// By request id.
    openers: HashMap<u64, ReplyOpener>,
    request_count: u64,
    published_count: usize,
    pub accepted_count: usize,
    expected_delivery_count: usize,
    delivery_count: usize,
}

fn draw_nullifier(rng: &mut ChaCha12Rng) -> Nullifier {
    Nullifier::from_bytes(&[&rng.random::<[u8; 31]>()[..], &[0]].concat()).unwrap()
}

/// Returns the channels and their weights, and adds each channel's tag to `tags` of its subscribers.
fn plan_channels(rng: &mut ChaCha12Rng, tags: &mut [Vec<Tag>]) -> (Vec<Channel>, Vec<f64>) {
    let (mut channels, mut weights) = (Vec::new(), Vec::new());
    for (channels_per_phone, subscriber_count, share, exponent) in CHANNEL_CLASSES {
        let ranks = 1..=(channels_per_phone * tags.len() as f64).ceil() as u32;
        let weight_sum: f64 = ranks.clone().map(|rank| f64::from(rank).powf(-exponent)).sum();
        for rank in ranks {
            let (tag, subscriber_count) = (Tag::from(rng.random::<[u8; 16]>()), subscriber_count.min(tags.len()));
            index::sample(rng, tags.len(), subscriber_count).iter().for_each(|phone| tags[phone].push(tag));
            channels.push(Channel { tag, subscriber_count });
            weights.push(share * f64::from(rank).powf(-exponent) / weight_sum);
        }
    }
    (channels, weights)
}

impl Phones {
    /// Admits and subscribes the phones for `rate` messages per second.
    pub fn connect(cluster: &mut Cluster, rate: usize) -> Self {
        let (mut rng, roster) = (ChaCha12Rng::seed_from_u64(1), cluster.network.roster().clone());
        // A subscription needs at least one tag.
        let mut tags: Vec<_> = (0..rate * PHONES_PER_RATE).map(|_| vec![rng.random::<[u8; 16]>().into()]).collect();
        let (channels, weights) = plan_channels(&mut rng, &mut tags);
        let (proof, y) = (Proof::from_bytes(&[1; PROOF_BYTES]).unwrap(), ShareValue::from_bytes(&[1; 32]).unwrap());
        let mut phones = Self {
            rng,
            proxies: roster.relays().iter().map(|relay| relay.id).cycle().take(tags.len()).collect(),
            channels,
            channel_distribution: WeightedIndex::new(weights).unwrap(),
            proof: MembershipProof { proof, root: UpperTree::new().get_root(), y }.to_wire(),
            openers: HashMap::new(),
            request_count: 0,
            published_count: 0,
            accepted_count: 0,
            expected_delivery_count: 0,
            delivery_count: 0,
        };
        for (phone, tags) in tags.into_iter().enumerate() {
            phones.subscribe_phone(cluster, phone, tags);
            if phone % roster.relays().len() == 0 {
                phones.receive_frames(cluster.run_millisecond());
            }
        }
        for _ in 0..1000 {
            phones.receive_frames(cluster.run_millisecond());
        }
        phones
    }

    fn subscribe_phone(&mut self, cluster: &mut Cluster, phone: usize, tags: Vec<Tag>) {
        let (proxy, id) = (self.proxies[phone], ConnectionId(phone as u64));
        let admit = wire::Admit {
            hour: cluster.get_time().hour(),
            nullifier: draw_nullifier(&mut self.rng).as_bytes().to_vec().into(),
            proof: Some(self.proof.clone()),
        };
        cluster.connect_phone(proxy, id);
        let body = Some(client_frame::Body::Admit(admit));
        cluster.send_client_frame(proxy, id, &wire::ClientFrame { request_id: 0, body });
        let roster = cluster.network.roster().clone();
        let fanout = roster.relays().choose_iter(&mut self.rng).unwrap().find(|relay| relay.id != proxy).unwrap();
        let subscribe = wire::Subscribe { epoch: EPOCH.0, tags: Tag::encode_list(tags), ..Default::default() };
        self.forward_request(cluster, phone, fanout, RequestKind::Subscribe, &subscribe);
    }

    pub fn publish_message(&mut self, cluster: &mut Cluster) {
        let channel = &self.channels[self.channel_distribution.sample(&mut self.rng)];
        let (payload_bytes, _) = PAYLOAD_CLASSES.choose_weighted(&mut self.rng, |(_, share)| *share).unwrap();
        let payload = vec![0; get_size_class(*payload_bytes).unwrap()];
        let nullifier = draw_nullifier(&mut self.rng);
        let envelope = Envelope::new(EPOCH, channel.tag, payload.into(), nullifier).unwrap();
        self.published_count += 1;
        self.expected_delivery_count += channel.subscriber_count;
        let coordinator = cluster.network.roster().list_coordinators(&nullifier).next().unwrap().clone();
        let publish = wire::Publish { envelope: Some(envelope.to_wire()), proof: Some(self.proof.clone()) };
        let phone = self.rng.random_range(0..self.proxies.len());
        self.forward_request(cluster, phone, &coordinator, RequestKind::Publish, &publish);
    }

    fn forward_request(
        &mut self,
        cluster: &mut Cluster,
        phone: usize,
        target: &RelayInfo,
        kind: RequestKind,
        request: &impl prost::Message,
    ) {
        let (sealed, opener) = seal_request(&target.sealing_key, kind, request, &mut self.rng).unwrap();
        self.request_count += 1;
        self.openers.insert(self.request_count, opener);
        let forward = wire::Forward { relay_id: target.id.0, kind: kind.into(), sealed, ..Default::default() };
        let body = Some(client_frame::Body::Forward(forward));
        let frame = wire::ClientFrame { request_id: self.request_count, body };
        cluster.send_client_frame(self.proxies[phone], ConnectionId(phone as u64), &frame);
    }

    pub fn receive_frames(&mut self, frames: Vec<(ConnectionId, wire::ProxyFrame)>) {
        for (_, wire::ProxyFrame { request_id, body }) in frames {
            let Some(proxy_frame::Body::Reply(reply)) = body else { continue };
            match self.openers.get_mut(&request_id).unwrap().open_reply(&reply.ciphertext).unwrap() {
                reply::Body::Accepted(_) => self.accepted_count += 1,
                reply::Body::Delivery(_) => self.delivery_count += 1,
                _ => {}
            }
        }
    }

    /// Panics unless every message was accepted and reached all its subscribers.
    pub fn check_outcomes(&self) {
        assert_eq!(self.accepted_count, self.published_count, "accepted and published messages");
        assert_eq!(self.delivery_count, self.expected_delivery_count, "actual and expected deliveries");
    }
}
