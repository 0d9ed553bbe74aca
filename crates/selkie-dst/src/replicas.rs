//! Five real registry replicas on tokio's paused clock, one of which tampers with what it sends.
//!
//! The seed decides the lies, but not openraft's election timers.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::RelayId;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, chain_message, registry_message, registry_response};
use selkie_registry::{Replica, ReplicaConfig};
use selkie_relay::{Action, Event};
use selkie_rln::IdentitySecret;
use selkie_sim::phones::build_registration;
use selkie_sim::plan::derive_rng;
use selkie_sim::relay::{Liar, LieMode, TamperSettings};
use selkie_storage::{MemoryDisk, Storage};
use selkie_voucher::{IssuerSecretKey, OwnerKey};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::Outcome;
use crate::resources::{MAX_DISK_BYTES, MAX_FRAME_BYTES};
use crate::scenario::REPLICA_COUNT;
use crate::trace::describe_frame;
use crate::world::FIRST_EPOCH;

const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// One member registers in each second, from the end of the first election.
const MEMBER_COUNT: u64 = 60;
const FIRST_REGISTRATION_S: u64 = 10;
/// P1's deadline.
const REGISTRATION_TIMEOUT_S: u64 = 10;
const END_S: u64 = FIRST_REGISTRATION_S + MEMBER_COUNT + REGISTRATION_TIMEOUT_S;

static ISSUER_KEY: LazyLock<IssuerSecretKey> =
    LazyLock::new(|| IssuerSecretKey::generate(&mut derive_rng(0, "issuer key", 0)));
static TEST: LazyLock<TestNetwork> = LazyLock::new(|| {
    TestNetwork::with_edit(REPLICA_COUNT, |file| {
        file.first_epoch = FIRST_EPOCH.0;
        file.issuer.public_key = ISSUER_KEY.get_public_key().to_string();
    })
});
static REGISTRATIONS: LazyLock<Vec<wire::RegistryRequest>> = LazyLock::new(|| {
    let build_request = |member| {
        let (rng, network_id) = (&mut derive_rng(0, "member", member), &TEST.network.id);
        let (owner_key, commitment) = (OwnerKey::generate(rng), IdentitySecret::generate(rng).compute_commitment());
        let voucher = ISSUER_KEY.issue_voucher(&network_id.0, &owner_key).expect("the key is valid");
        build_registration(network_id, &owner_key, &voucher, commitment.as_bytes())
    };
    (0..MEMBER_COUNT).map(build_request).collect()
});

struct Cluster {
    replicas: BTreeMap<RelayId, (Replica, Storage)>,
    liar_id: RelayId,
    liar: Liar,
    start_time: Instant,
    /// The frames that the replicas have sent, with their senders. They arrive at the next tick.
    outbound: mpsc::UnboundedReceiver<(RelayId, Action)>,
    /// The second at which each unanswered member first asked to register.
    pending_members: BTreeMap<u64, u64>,
    /// What the honest replicas have published, by height.
    checkpoints: BTreeMap<u64, Bytes>,
    outcome: Outcome,
}

/// Registers members while one replica tells the lies of `seed`.
pub fn run_replicas(seed: u64) -> Outcome {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without I/O starts").block_on(async {
        let (mut cluster, mut ticks) = (Cluster::start(seed), tokio::time::interval(TICK_INTERVAL));
        for second in 0..END_S {
            cluster.send_registrations(second);
            for _ in 0..1_000 / TICK_INTERVAL.as_millis() {
                ticks.tick().await;
                cluster.deliver_frames(if second < FIRST_REGISTRATION_S { LieMode::Honest } else { LieMode::General });
            }
        }
        cluster.finish_run().await
    })
}

impl Cluster {
    fn start(seed: u64) -> Self {
        let ((sender, outbound), start_time) = (mpsc::unbounded_channel(), Instant::now());
        let liar_keys = &TEST.relay_keys[seed as usize % REPLICA_COUNT];
        let mut liar =
            Liar::new(TEST.network.clone(), Arc::new(liar_keys.clone()), TamperSettings { seed, excluded_codes: &[] });
        let mut replicas = BTreeMap::new();
        for keys in &TEST.relay_keys {
            let (id, sender) = (keys.relay_id(), sender.clone());
            let storage = Storage::new(Arc::new(MemoryDisk::new())).expect("an empty disk opens");
            let config = ReplicaConfig {
                open_backup: None,
                network: TEST.network.clone(),
                keys: Arc::new(keys.clone()),
                storage: storage.clone(),
                clock: Arc::new(move || FIRST_EPOCH.start_time() + start_time.elapsed()),
                bulk_load_file: None,
                is_first_start: true,
            };
            let send_frame = move |target, frame| _ = sender.send((id, Action::Send(target, frame)));
            replicas.insert(id, (Replica::start(config, Arc::new(send_frame)), storage));
            liar.intercept_event(Duration::ZERO, Event::LinkUp(id), LieMode::Honest, &mut Vec::new());
        }
        Self {
            replicas,
            liar_id: liar_keys.relay_id(),
            liar,
            start_time,
            outbound,
            pending_members: BTreeMap::new(),
            checkpoints: BTreeMap::new(),
            outcome: Outcome::default(),
        }
    }

    /// Each unanswered member tries another replica every second.
    fn send_registrations(&mut self, second: u64) {
        let new_member = second.checked_sub(FIRST_REGISTRATION_S).filter(|member| *member < MEMBER_COUNT);
        self.pending_members.extend(new_member.map(|member| (member, second)));
        let (id, (replica, _)) =
            self.replicas.iter().nth(second as usize % REPLICA_COUNT).expect("the index is in range");
        for (&member, start_s) in &self.pending_members {
            if second == start_s + REGISTRATION_TIMEOUT_S {
                self.outcome.violations.push(format!(
                    "P1: the registration at {start_s} s has no answer after {REGISTRATION_TIMEOUT_S} s"
                ));
            }
            let call = wire::RegistryCall { call_id: member, request: Some(REGISTRATIONS[member as usize].clone()) };
            replica.handle_message(*id, wire::RegistryMessage { body: Some(registry_message::Body::Call(call)) });
        }
    }

    fn deliver_frames(&mut self, mode: LieMode) {
        let (mut lies, mut honest_actions) = (Vec::new(), Vec::new());
        self.liar.set_registry_leader(self.replicas[&self.liar_id].0.is_leader());
        self.liar.advance_time(self.start_time.elapsed(), mode, &mut lies);
        while let Ok((sender, action)) = self.outbound.try_recv() {
            match sender == self.liar_id {
                true => lies.extend(self.liar.falsify_action(action)),
                false => honest_actions.push((sender, action)),
            }
        }
        for (sender, action) in std::iter::repeat(self.liar_id).zip(lies).chain(honest_actions) {
            let Action::Send(target, wire::PeerFrame { body: Some(body) }) = action else { continue };
            if sender != self.liar_id {
                self.observe_frame(sender, &body);
            }
            if let Body::Registry(message) = body {
                self.replicas[&target].0.handle_message(sender, message);
            }
        }
    }

    fn observe_frame(&mut self, sender: RelayId, body: &Body) {
        if body.encoded_len() > MAX_FRAME_BYTES {
            self.outcome.violations.push(format!("resources: replica {sender} sends a {}", describe_frame(body)));
        }
        let Body::Chain(wire::ChainMessage { body: Some(message) }) = body else { return };
        match message {
            chain_message::Body::Update(update) => self.observe_checkpoint(sender, update.checkpoint.as_ref()),
            chain_message::Body::Reply(wire::RegistryReply { call_id, response: Some(response) }) => {
                if let Some(registry_response::Body::Registered(registered)) = &response.body {
                    self.observe_checkpoint(sender, registered.checkpoint.as_ref());
                    self.outcome.totals.add("registrations", self.pending_members.remove(call_id).is_some().into());
                }
            }
            _ => {}
        }
    }

    fn observe_checkpoint(&mut self, sender: RelayId, signed: Option<&wire::SignedCheckpoint>) {
        let signed = signed.expect("an honest replica sends the checkpoint");
        let height = wire::Checkpoint::decode(signed.checkpoint.clone()).expect("the checkpoint is its own").height;
        self.outcome.totals.add("published checkpoints", 1);
        if let Err(rejection) = TEST.network.genesis.verify_checkpoint(signed) {
            self.outcome.violations.push(format!("replica {sender} publishes an invalid checkpoint: {rejection}"));
        }
        if *self.checkpoints.entry(height).or_insert_with(|| signed.checkpoint.clone()) != signed.checkpoint {
            self.outcome.violations.push(format!("P1: height {height} has two checkpoints"));
        }
    }

    async fn finish_run(mut self) -> Outcome {
        for (id, (replica, storage)) in self.replicas.iter().filter(|(id, _)| **id != self.liar_id) {
            let (member_count, disk_bytes) = (replica.get_member_count().unwrap_or(0), storage.get_used_bytes());
            if member_count != MEMBER_COUNT {
                self.outcome.violations.push(format!("P1: replica {id} has {member_count} of {MEMBER_COUNT} members"));
            }
            if disk_bytes > MAX_DISK_BYTES {
                self.outcome.violations.push(format!("resources: replica {id} holds {disk_bytes} bytes on disk"));
            }
        }
        for (replica, _) in self.replicas.values() {
            replica.shutdown().await;
        }
        self.outcome
    }
}
