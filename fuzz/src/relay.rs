//! Running relays with a hostile peer, hostile phones, and stored records that pass their checksum but are wrong.

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use prost::Message;
use selkie_harness::{Harness, Model, PhoneEvent};
use selkie_protocol::wire::{self, client_frame, peer_frame::Body};
use selkie_protocol::{Envelope, Epoch, InboxKey, InboxSignature, RequestKind, Tag, seal_request};
use selkie_relay::{Action, ClientEvent, ConnectionId, Event};
use selkie_rln::PROOF_BYTES;
use selkie_sim::mutator::Mutator;

use crate::cluster::{Cluster, TICK_INTERVAL, get_relay_id, run_bounded};
use crate::damage::damage_record;
use crate::decoders::shards::build_write;
use crate::fixture::{FIRST_EPOCH, MEMBERS, TEST, create_rng};

/// The relay whose frames are edited.
const LIAR: usize = 0;
const PROXY: usize = 1;
const MAX_STEPS: usize = 48;
const MAX_UPTIME: Duration = Duration::from_secs(150);
const TAG: [u8; 16] = [7; 16];

struct Script<'a> {
    cluster: Cluster,
    mutator: Mutator<'a>,
    /// The frames that any relay has sent, apart from heartbeats.
    frames: Vec<wire::PeerFrame>,
    request_count: u64,
    is_lying: bool,
}

impl Model for Script<'_> {
    type Timer = PhoneEvent;

    fn get_harness(&mut self) -> &mut Harness<PhoneEvent> {
        &mut self.cluster.harness
    }

    fn intercept_event(&mut self, receiver: usize, event: Event) -> Option<Event> {
        let mut event = self.cluster.registry.serve_event(&mut self.cluster.harness, receiver, event)?;
        if let Event::Frame(sender, frame) = &mut event {
            let is_heartbeat = matches!(frame.body, Some(Body::Ping(_) | Body::Pong(_)));
            self.frames.extend((!is_heartbeat).then(|| frame.clone()));
            let is_hostile = self.is_lying && *sender == get_relay_id(LIAR) && receiver != LIAR;
            if is_hostile && (!is_heartbeat || self.mutator.input.ratio(1, 16).unwrap_or(false)) {
                *frame = self.mutator.mutate_message(frame).unwrap_or_default();
            }
        }
        Some(event)
    }

    /// The hostile phones read nothing.
    fn intercept_action(&mut self, _: usize, action: Action) -> Option<Action> {
        Some(action).filter(|action| !matches!(action, Action::Client(_)))
    }
}

/// Takes the steps that `input` describes.
pub fn run_script(input: &[u8]) {
    let mutator = Mutator { input: Unstructured::new(input), numbers: Vec::new() };
    let mut script = Script {
        cluster: Cluster::start(),
        mutator,
        frames: vec![wire::PeerFrame::default()],
        request_count: 0,
        is_lying: false,
    };
    script.warm_up();
    for _ in 0..MAX_STEPS {
        if script.mutator.input.is_empty() || script.take_step().is_err() {
            return;
        }
    }
}

impl Script<'_> {
    /// Admits a phone and publishes one message, so that a script that reaches nothing fails instead of passing.
    fn warm_up(&mut self) {
        (0..6).for_each(|_| self.run_tick());
        self.cluster.harness.push_event(PROXY, Event::Client(ClientEvent::Connected(ConnectionId(0))));
        self.cluster
            .harness
            .push_event(PROXY, Event::Client(ClientEvent::Frame(ConnectionId(0), self.build_admission())));
        run_bounded(self, Duration::ZERO);
        // An empty input makes the first choice everywhere, which edits nothing.
        let input = std::mem::replace(&mut self.mutator.input, Unstructured::new(&[]));
        let publish = self.build_publish(FIRST_EPOCH).unwrap();
        self.send_request(LIAR, RequestKind::Publish, &publish).unwrap();
        self.cluster.harness.set_timer_resolution(Duration::from_millis(100));
        run_bounded(self, Duration::from_millis(500));
        self.cluster.harness.set_timer_resolution(TICK_INTERVAL);
        self.mutator.input = input;
        let coordinator = self.cluster.harness.get_relay(LIAR).unwrap();
        assert_eq!(coordinator.get_counters().accepted_messages, 1);
    }

    fn take_step(&mut self) -> Result<()> {
        let now = self.cluster.get_time();
        self.mutator.numbers = self.cluster.list_numbers();
        let target = self.mutator.input.choose_index(self.cluster.disks.len())?;
        let epoch = Epoch(now.epoch().0 - self.mutator.input.int_in_range(0..=2)? / 2);
        self.is_lying = self.mutator.input.arbitrary()?;
        match self.mutator.input.int_in_range(0..=11)? {
            0 | 1 => {
                let publish = self.build_publish(epoch)?;
                self.send_request(target, RequestKind::Publish, &publish)?;
            }
            2 => {
                let inbox_signature = InboxSignature::encode_list([
                    &InboxKey::from_bytes([1; 32]).sign_request(epoch, get_relay_id(target))
                ]);
                let subscribe = wire::Subscribe {
                    epoch: epoch.0,
                    tags: TAG.to_vec().into(),
                    inbox_signature,
                    ..Default::default()
                };
                self.send_request(target, RequestKind::Subscribe, &subscribe)?;
            }
            3 => {
                let read = match self.mutator.input.arbitrary()? {
                    true => wire::Read::for_inbox(
                        epoch,
                        &InboxKey::from_bytes([1; 32]).sign_request(epoch, get_relay_id(target)),
                    ),
                    false => wire::Read::for_channels([(epoch, Tag::from(TAG).prefix())]),
                };
                self.send_request(target, RequestKind::Read, &read)?;
            }
            4 if self.mutator.input.arbitrary()? => {
                let write = build_write(epoch, target);
                let read = wire::ShardRead { epoch: epoch.0, name: write.part.clone().unwrap().name };
                self.send_request(target, RequestKind::ShardWrite, &write)?;
                run_bounded(self, TICK_INTERVAL);
                self.send_request(target, RequestKind::ShardRead, &read)?;
            }
            4 => self.send_request(target, RequestKind::Tree, &wire::GetTree::default())?,
            5 if self.mutator.input.arbitrary()? => {
                let request = wire::PassRequest { relay_id: get_relay_id(PROXY).0, sealed_admit: vec![1; 300].into() };
                self.send_request(target, RequestKind::Pass, &request)?;
            }
            5 => self.send_request(target, RequestKind::Registry, &wire::RegistryRequest::default())?,
            6 => {
                let (id, frame) =
                    (ConnectionId(self.request_count + 1), self.mutator.mutate_message(&self.build_admission())?);
                self.request_count += 1;
                self.cluster.harness.push_event(PROXY, Event::Client(ClientEvent::Connected(id)));
                self.cluster.harness.push_event(PROXY, Event::Client(ClientEvent::Frame(id, frame)));
            }
            7 | 8 => {
                let original = self.mutator.input.choose(&self.frames)?;
                let frame = self.mutator.mutate_message(original)?;
                self.cluster.harness.push_event(target.max(LIAR + 1), Event::Frame(get_relay_id(LIAR), frame));
            }
            9 => {
                damage_record(&self.cluster.disks[target], &mut self.mutator)?;
                self.cluster.restart_relay(target);
            }
            _ => {
                for _ in 0..self.mutator.input.int_in_range(1..=40)? {
                    if self.cluster.get_time() < FIRST_EPOCH.start_time() + MAX_UPTIME {
                        self.run_tick();
                    }
                }
            }
        }
        run_bounded(self, Duration::ZERO);
        Ok(())
    }

    fn run_tick(&mut self) {
        self.cluster.publish_checkpoint();
        run_bounded(self, TICK_INTERVAL);
    }

    fn build_proof(&self, y: &[u8; 32]) -> Option<wire::MembershipProof> {
        let root = self.cluster.registry.first_root.as_bytes().to_vec().into();
        Some(wire::MembershipProof { proof: vec![0; PROOF_BYTES].into(), root, y: y.to_vec().into() })
    }

    fn build_admission(&self) -> wire::ClientFrame {
        let nullifier = Bytes::from(vec![self.request_count as u8 % 16; 32]);
        let admit = wire::Admit {
            hour: self.cluster.get_time().hour(),
            nullifier,
            proof: self.build_proof(&[1; 32]),
            ..Default::default()
        };
        wire::ClientFrame { request_id: 0, body: Some(client_frame::Body::Admit(admit)) }
    }

    /// The shares are real, so two texts under one `message_id` get the member slashed.
    fn build_publish(&mut self, epoch: Epoch) -> Result<wire::Publish> {
        let input = &mut self.mutator.input;
        let (secret, message_id, text) =
            (input.choose(&*MEMBERS)?, input.int_in_range(0..=7)?, [input.int_in_range(0..=1)?]);
        let envelope: Envelope = TEST.make_envelope(secret, message_id, epoch, TAG.into(), &text);
        let (_, y) =
            secret.compute_share(&TEST.network.id.derive_external_nullifier(epoch), message_id, envelope.ballot().x);
        Ok(wire::Publish {
            envelope: Some(envelope.to_wire()),
            proof: self.build_proof(y.as_bytes()),
            ..Default::default()
        })
    }

    /// Edits the plaintext or the frame around it, or neither, and sends it on the member's connection.
    fn send_request<T: Message + Default + Clone>(
        &mut self,
        target: usize,
        kind: RequestKind,
        request: &T,
    ) -> Result<()> {
        let variant = self.mutator.input.int_in_range(0..=3)?;
        let request = if variant == 2 { self.mutator.mutate_message(request)? } else { request.clone() };
        let (sealed, _) =
            seal_request(&TEST.relay_keys[target].sealing_key(), kind, &request, &mut create_rng()).unwrap();
        let forward =
            wire::Forward { relay_id: get_relay_id(target).0, kind: kind.into(), sealed, ..Default::default() };
        self.request_count += 1;
        let frame =
            wire::ClientFrame { request_id: self.request_count, body: Some(client_frame::Body::Forward(forward)) };
        let frame = if variant == 3 { self.mutator.mutate_message(&frame)? } else { frame };
        self.cluster.harness.push_event(PROXY, Event::Client(ClientEvent::Frame(ConnectionId(0), frame)));
        Ok(())
    }
}
