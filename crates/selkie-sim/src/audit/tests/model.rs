//! Produces the frames, files and logs that relays would leave of some members' messages.

use std::net::Ipv4Addr;
use std::sync::LazyLock;

use bytes::Bytes;
use prost::Message;
use rand::RngExt;
use rand::seq::index;
use selkie_client::Invite;
use selkie_protocol::push::{DeviceSecret, Handle};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, peer_frame, validation_message};
use selkie_protocol::{
    EPOCH_DURATION, Epoch, InboxKey, NetworkId, RelayKeys, RequestKind, Tag, hash_bytes, hash_parts, seal_request,
    take_prefix,
};
use selkie_rln::IdentitySecret;

use crate::audit::capture::{Content, Entry};
use crate::audit::inspector::{Inspector, RelayEvidence};
use crate::audit::push::judge_forwarders;
use crate::audit::sample::Sample;
use crate::audit::subjects::{Member, Subjects};
use crate::history::{ChannelIndex, Event, History, KeySpace, MemberIndex, MessageKey, Origin, Outcome, SentMessage};
use crate::plan::derive_rng;

const MEMBER_COUNT: u32 = 64;
const RELAY_COUNT: u32 = 20;
const MESSAGES_PER_EPOCH: usize = 6;
const FIRST_EPOCH: Epoch = Epoch(30_000_000);
const EPOCH_COUNT: u32 = 4;

static RELAY_KEYS: LazyLock<Vec<RelayKeys>> =
    LazyLock::new(|| (0..RELAY_COUNT).map(|index| RelayKeys::from_seed(&[index as u8; 32])).collect());

pub static SUBJECTS: LazyLock<Subjects> = LazyLock::new(|| {
    let rng = &mut derive_rng(0, "subjects", 0);
    let build_member = |index: u32| Member {
        secret: IdentitySecret::generate(rng),
        address: Ipv4Addr::new(127, 1 + index as u8, 0, 1),
        leaf_index: index * 1_000,
        inbox: InboxKey::from_bytes(hash_bytes(&index.to_le_bytes())),
        device_secret: DeviceSecret::from_bytes(&hash_parts("device", &[&index.to_le_bytes()])).unwrap(),
        handle: Handle(take_prefix(&hash_parts("handle", &[&index.to_le_bytes()]))),
    };
    let members = (0..MEMBER_COUNT).map(build_member).collect();
    let channels = (0..4).map(|channel| (channel, Invite::generate(rng))).collect();
    let relays = RELAY_KEYS.iter().enumerate().map(|(index, keys)| (keys.relay_id(), index % 2)).collect();
    let start_time = FIRST_EPOCH.start_time();
    Subjects::new(
        &NetworkId([7; 32]),
        TestNetwork::new(RELAY_COUNT as usize).roster(),
        start_time..start_time + EPOCH_DURATION * (EPOCH_COUNT - 1),
        members,
        channels,
        relays,
    )
});

static INSPECTOR: LazyLock<Inspector> = LazyLock::new(|| Inspector::new(&SUBJECTS, &SUBJECTS.channels, []));

/// One message, before a test plants a leak in it.
pub struct PlannedSend {
    pub member: MemberIndex,
    pub epoch: Epoch,
    /// Its position among the member's messages of the epoch.
    pub sequence: u16,
    pub message_id: u16,
    pub offset_ms: i64,
    pub payload_bytes: usize,
    pub tag: [u8; 16],
    pub root: [u8; 32],
    pub proof: [u8; 384],
    pub first_validator: u32,
    pub first_store: u32,
    /// The entry store and the attester, if they are not the first two stores.
    pub checking_stores: Option<[u32; 2]>,
    /// What the entry store puts before the payload when it forwards the write.
    pub forwarded_prefix: Vec<u8>,
    /// The relay that carries it. Without one, the coordinator's capture has not sampled the request.
    pub proxy: Option<u32>,
    /// Whether the coordinator shows as a signer and a store. A real one sends no frame to itself.
    pub is_coordinator_captured: bool,
    /// The forwarders of the first store's tokens, counted from that store.
    pub forwarder_offsets: [u32; 2],
    /// What the coordinator logs.
    pub log_line: Option<String>,
    /// What a store writes after the message.
    pub stored_suffix: Vec<u8>,
}

impl PlannedSend {
    /// Returns whether `relay` is one of the message's validators or stores.
    pub fn is_in_groups(&self, relay: u32) -> bool {
        let measure_offset = |first: u32| (relay + RELAY_COUNT - first % RELAY_COUNT) % RELAY_COUNT;
        measure_offset(self.first_validator) < 8 || measure_offset(self.first_store) < 7
    }

    pub fn get_nullifier(&self) -> Bytes {
        let scope = NetworkId([7; 32]).derive_external_nullifier(self.epoch);
        let nullifier = SUBJECTS.members[self.member as usize].secret.compute_nullifier(&scope, self.message_id);
        Bytes::copy_from_slice(nullifier.as_bytes())
    }
}

pub struct Model {
    pub relays: Vec<RelayEvidence<'static>>,
}

impl Model {
    pub fn generate(seed: u64, plant: impl Fn(&mut PlannedSend)) -> Self {
        let build_relay = |(relay, keys)| RelayEvidence {
            relay,
            keys,
            entries: Vec::new(),
            standard_error: b"INFO listening\n".into(),
            metrics: Some("selkie_ready 1".into()),
            files: vec![("messages-0.seg".into(), Vec::new())],
        };
        let mut model = Self { relays: (0..).zip(&*RELAY_KEYS).map(build_relay).collect() };
        let rng = &mut derive_rng(seed, "model", 0);
        for epoch in (0..EPOCH_COUNT).map(|index| Epoch(FIRST_EPOCH.0 + u64::from(index))) {
            let root = rng.random();
            for member in 0..MEMBER_COUNT {
                for (sequence, message_id) in (0..).zip(index::sample(rng, 20, MESSAGES_PER_EPOCH)) {
                    let mut send = PlannedSend {
                        member,
                        epoch,
                        sequence,
                        message_id: message_id as u16,
                        offset_ms: i64::from(sequence) * 10_000 + rng.random_range(0..10_000),
                        payload_bytes: 320,
                        tag: rng.random(),
                        root,
                        proof: rng.random(),
                        first_validator: rng.random_range(0..RELAY_COUNT),
                        first_store: rng.random_range(0..RELAY_COUNT),
                        checking_stores: None,
                        forwarded_prefix: Vec::new(),
                        proxy: None,
                        is_coordinator_captured: true,
                        forwarder_offsets: [8, 9],
                        log_line: None,
                        stored_suffix: Vec::new(),
                    };
                    plant(&mut send);
                    model.record_send(send, rng);
                }
            }
        }
        model.record_request(1, 0, RequestKind::Read, &build_inbox_read(0));
        model.relays.iter_mut().for_each(|relay| relay.entries.sort_by_key(|entry| entry.time_ms));
        model
    }

    fn record_send(&mut self, send: PlannedSend, rng: &mut impl RngExt) {
        let mut draw_bytes = |length| (0..length).map(|_| rng.random::<u8>()).collect::<Bytes>();
        let list_group = |first: u32, size| (first..first + size).map(|relay| (relay % RELAY_COUNT) as usize);
        let (nullifier, coordinator) = (send.get_nullifier(), (send.first_validator % RELAY_COUNT) as usize);
        let time_ms = send.epoch.start_time().0.saturating_add_signed(send.offset_ms);
        let stores = send.checking_stores.unwrap_or([send.first_store, send.first_store + 1]);
        let stores = stores.map(|relay| (relay % RELAY_COUNT) as usize);
        let [entry_store, attester] = stores.map(|relay| SUBJECTS.relays[relay].0.0);
        let ballot = Some(wire::Ballot { epoch: send.epoch.0, nullifier: nullifier.clone(), x: draw_bytes(32) });
        let proof = wire::MembershipProof {
            proof: send.proof.to_vec().into(),
            root: send.root.to_vec().into(),
            y: draw_bytes(32),
        };
        let (tag, payload) = (send.tag.to_vec().into(), draw_bytes(send.payload_bytes));
        let envelope = wire::Envelope { epoch: send.epoch.0, tag, payload, nullifier, ..Default::default() };
        let stored_record = [envelope.encode_to_vec(), send.stored_suffix].concat();
        self.relays[(send.first_store % RELAY_COUNT) as usize].files[0].1.extend(stored_record);

        if let Some(proxy) = send.proxy {
            let publish =
                wire::Publish { envelope: Some(envelope.clone()), proof: Some(proof.clone()), ..Default::default() };
            self.record_request(proxy as usize, coordinator, RequestKind::Publish, &publish);
        }
        let request = wire::VoteRequest { ballot: ballot.clone(), proof: Some(proof), ..Default::default() };
        self.record_frame(coordinator, time_ms, wrap_validation(validation_message::Body::VoteRequest(request)));
        let payload = [&send.forwarded_prefix[..], &envelope.payload].concat().into();
        let forwarded = wire::Envelope { payload, ..envelope.clone() };
        for (sender, envelope) in [(coordinator, envelope), (stores[0], forwarded)] {
            let message = Some(wire::CertifiedEnvelope { envelope: Some(envelope), ..Default::default() });
            let write = wire::Write { message, entry_store, attester: Some(attester) };
            self.record_frame(sender, time_ms, peer_frame::Body::Write(write));
        }
        let is_captured = |relay: &usize| send.is_coordinator_captured || *relay != coordinator;
        for store in list_group(send.first_store, 7).filter(is_captured) {
            self.record_content(store, time_ms, Content::ReceivedWrite(ballot.as_ref().unwrap().nullifier.to_vec()));
        }
        for signer in list_group(send.first_validator, 5).filter(is_captured) {
            let vote = wire::CastVote { ballot: ballot.clone(), ..Default::default() };
            self.record_frame(signer, time_ms + 50, wrap_validation(validation_message::Body::Vote(vote)));
        }
        for offset in send.forwarder_offsets {
            let nullifier = *ballot.as_ref().unwrap().nullifier.first_chunk().unwrap();
            let forwarder_id = SUBJECTS.relays[((send.first_store + offset) % RELAY_COUNT) as usize].0.0;
            let store = (send.first_store % RELAY_COUNT) as usize;
            self.record_content(store, time_ms, Content::SentToken { nullifier, forwarder_id });
        }
        if let Some(line) = send.log_line {
            self.record_content(coordinator, time_ms, Content::LogLine(line.into()));
        }
    }

    fn record_frame(&mut self, relay: usize, time_ms: u64, body: peer_frame::Body) {
        self.record_content(relay, time_ms, Content::SentFrame(wire::PeerFrame { body: Some(body) }.encode_to_vec()));
    }

    pub fn record_content(&mut self, relay: usize, time_ms: u64, content: Content) {
        self.relays[relay].entries.push(Entry { time_ms, content });
    }

    /// Seals a catch-up request for `tags` to relay 0.
    pub fn record_read(&mut self, tags: impl Iterator<Item = (Epoch, Tag)>) {
        let queries = tags.map(|(epoch, tag)| (epoch, tag.prefix()));
        self.record_request(1, 0, RequestKind::Read, &wire::Read::for_channels(queries));
    }

    pub fn record_request(&mut self, proxy: usize, target: usize, kind: RequestKind, plaintext: &impl Message) {
        let (sealed, _) =
            seal_request(&RELAY_KEYS[target].sealing_key(), kind, plaintext, &mut derive_rng(0, "seal", 0)).unwrap();
        let request = wire::StreamOpen { kind: kind.into(), sealed, ..Default::default() }.encode_to_vec();
        self.record_content(target, 0, Content::Request { proxy_id: SUBJECTS.relays[proxy].0.0, request });
    }

    /// Inspects each relay by itself, as the machines of a split run do.
    pub fn build_history(&self) -> History {
        self.inspect_relays(&INSPECTOR)
    }

    pub fn inspect_relays(&self, inspector: &Inspector) -> History {
        let samples = Vec::from_iter(self.relays.iter().map(|relay| inspector.inspect_relay(relay)));
        let forwarders = judge_forwarders(&samples.iter().cloned().fold(Sample::default(), Sample::merge));
        let samples = samples.into_iter().chain([forwarders, inspector.inspect_gateway(&[], b"INFO listening")]);
        let events = samples.map(|sample| Event::AuditSample(Box::new(sample)));
        History { events: events.collect(), ..History::default() }
    }
}

/// Returns the first member's read of its inbox at the relay with `store_index`.
pub fn build_inbox_read(store_index: usize) -> wire::Read {
    let signature = SUBJECTS.members[0].inbox.sign_request(FIRST_EPOCH, SUBJECTS.relays[store_index].0);
    wire::Read::for_inbox(FIRST_EPOCH, &signature)
}

pub fn wrap_validation(body: validation_message::Body) -> peer_frame::Body {
    peer_frame::Body::Validation(wire::ValidationMessage { body: Some(body) })
}

pub fn build_send(channel: ChannelIndex, member: MemberIndex) -> SentMessage {
    let key = MessageKey::new(KeySpace::Member(member), channel);
    SentMessage { key, member, channel, origin: Origin::Honest, scheduled_ms: 0, outcome: Outcome::Unresolved }
}
