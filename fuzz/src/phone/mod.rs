//! A phone that sends texts and files, and whose database gets damaged. Its replies, its requests or one relay's frames are edited.

mod database;
mod tamper;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use selkie_client::{
    Attachment, ClientCore, Environment, Identity, Invite, OutgoingFile, PreparedProof, ProofSource, SourceFile, Store,
};
use selkie_harness::{ConnectionNumber, Harness, Model, Node, Packet, Phone, PhoneEvent, Route};
use selkie_protocol::wire::peer_frame::Body;
use selkie_relay::Event;
use selkie_rln::{PROOF_BYTES, Proof, PublicInputs, Witness};
use selkie_sim::mutator::Mutator;
use tamper::{Tamperer, join_pieces};
use tempfile::TempDir;

use crate::cluster::{Cluster, TICK_INTERVAL, run_bounded};
use crate::fixture::{MEMBERS, TEST, create_rng};

const CHANNEL: &str = "channel";
const TEXT: &[u8] = b"text";
const MAX_STEPS: usize = 24;
const MAX_TICKS: usize = 120;

/// Makes the proofs that the cluster's verifier accepts.
struct ZeroProver;

impl ProofSource for ZeroProver {
    fn prepare(&self, _: &Witness) -> selkie_client::Result<Box<dyn PreparedProof>> {
        Ok(Box::new(Self))
    }

    fn is_instant(&self) -> bool {
        true
    }
}

impl PreparedProof for ZeroProver {
    fn finish(self: Box<Self>, _: &PublicInputs) -> Proof {
        Proof::from_bytes(&[0; PROOF_BYTES]).unwrap()
    }
}

struct Script<'a> {
    cluster: Cluster,
    mutator: Mutator<'a>,
    tamperer: Tamperer,
    shard_pieces: HashMap<ConnectionNumber, Vec<u8>>,
    home: TempDir,
    phone: Phone,
    tick_count: usize,
    liar: Option<Liar>,
}

/// Whose frames are edited.
#[derive(Clone, Copy, PartialEq)]
enum Liar {
    Proxies,
    Phone,
    /// The relay with this index, toward its peers.
    Relay(usize),
}

impl Model for Script<'_> {
    type Timer = PhoneEvent;

    fn get_harness(&mut self) -> &mut Harness<PhoneEvent> {
        &mut self.cluster.harness
    }

    fn handle_timer(&mut self, timer: PhoneEvent) {
        self.phone.handle_event(&mut self.cluster.harness, timer.event);
    }

    fn route_packet(&mut self, route: Route, packet: &mut Packet) -> Option<Duration> {
        match packet {
            Packet::Client(frame) => {
                join_pieces(self.shard_pieces.entry(route.number).or_default(), frame);
                self.tamperer.take_over_request(frame, (self.liar == Some(Liar::Phone)).then_some(&mut self.mutator));
            }
            Packet::Peer(frame) if matches!(route.sender, Node::Relay(index) if self.liar == Some(Liar::Relay(index))) =>
            {
                let is_heartbeat = matches!(frame.body, Some(Body::Ping(_) | Body::Pong(_)));
                if !is_heartbeat && route.sender != route.receiver {
                    *frame = self.mutator.mutate_message(frame).unwrap_or_default();
                }
            }
            Packet::Proxy(frame) => {
                *frame = self
                    .tamperer
                    .pass_frame(std::mem::take(frame), (self.liar == Some(Liar::Proxies)).then_some(&mut self.mutator));
            }
            _ => {}
        }
        Some(Duration::ZERO)
    }

    fn receive_packet(&mut self, route: Route, packet: Packet) {
        self.phone.receive_packet(&mut self.cluster.harness, route.number, packet);
    }

    fn intercept_event(&mut self, relay: usize, event: Event) -> Option<Event> {
        self.cluster.registry.serve_event(&mut self.cluster.harness, relay, event)
    }
}

/// Takes the steps that `input` describes.
pub fn run_script(input: &[u8]) {
    let (cluster, home) = (Cluster::start(), tempfile::tempdir().unwrap());
    let phone = start_phone(&home, &cluster).unwrap();
    let mutator = Mutator { input: Unstructured::new(input), numbers: Vec::new() };
    let mut script = Script {
        cluster,
        mutator,
        tamperer: Tamperer::default(),
        shard_pieces: HashMap::new(),
        home,
        phone,
        tick_count: 0,
        liar: None,
    };
    script.warm_up();
    for _ in 0..MAX_STEPS {
        if script.mutator.input.is_empty() || script.take_step().is_err() {
            return;
        }
    }
}

fn start_phone(home: &TempDir, cluster: &Cluster) -> selkie_client::Result<Phone> {
    let environment = Environment { proofs: Arc::new(ZeroProver), ..Environment::new(TEST.network.clone()) };
    let store = Store::open(home.path(), &TEST.network.id)?;
    Ok(Phone::new(0, ClientCore::new(store, environment, [0; 32], cluster.get_time())?, 0, 0))
}

impl Script<'_> {
    /// Sends and receives one message, so that a script that reaches nothing fails instead of passing.
    fn warm_up(&mut self) {
        (0..4).for_each(|_| self.run_tick());
        let now = self.cluster.get_time();
        let identity = Identity { secret: MEMBERS[0].clone(), ..Identity::generate(&mut create_rng()) };
        self.phone.core.adopt_identity(now, identity, 0).unwrap();
        self.phone.core.join_channel(now, CHANNEL, &Invite::from_bytes([2; 32]).with_start_time(now)).unwrap();
        self.phone.core.send(now, CHANNEL, TEXT).unwrap();
        (0..3).for_each(|_| self.run_tick());
        assert_eq!(self.phone.core.take_message(None).unwrap().unwrap().payload, TEXT);
    }

    fn take_step(&mut self) -> Result<()> {
        let now = self.cluster.get_time();
        self.mutator.numbers = self.cluster.list_numbers();
        let relay = Liar::Relay(self.mutator.input.choose_index(self.cluster.disks.len())?);
        self.liar = *self.mutator.input.choose(&[Some(Liar::Proxies), Some(Liar::Phone), Some(relay), None])?;
        match self.mutator.input.int_in_range(0..=12)? {
            0..3 => _ = self.phone.core.send(now, CHANNEL, TEXT),
            3 => self.phone.core.handle_network_change(now),
            4 => self.phone.core.suspend(now),
            5 => self.phone.core.resume(now),
            6 => self.damage_and_restart()?,
            7 => _ = self.phone.core.prepare_for(now, CHANNEL),
            8 => {
                let path = self.home.path().join("file");
                std::fs::write(&path, TEXT).unwrap();
                _ = self.phone.core.send_file(now, CHANNEL, SourceFile::read(&OutgoingFile::new(path)).unwrap());
            }
            _ => (0..self.mutator.input.int_in_range(1..=40)?).for_each(|_| self.run_tick()),
        }
        self.run_for(Duration::ZERO);
        _ = self.phone.core.get_status(now);
        while let Ok(Some(message)) = self.phone.core.take_message(None) {
            if let Some(attachment) = Attachment::from_payload(&message.payload) {
                _ = self.phone.core.start_download(now, &attachment, self.home.path());
            }
        }
        Ok(())
    }

    fn damage_and_restart(&mut self) -> Result<()> {
        let path = selkie_client::find_database(self.home.path()).unwrap().unwrap();
        database::damage_column(&path, &mut self.mutator)?;
        // The script ends if the phone refuses its database.
        self.phone = start_phone(&self.home, &self.cluster).map_err(|_| arbitrary::Error::IncorrectFormat)?;
        self.cluster.harness.close_connections(Node::Phone(0));
        run_bounded(self, Duration::ZERO);
        Ok(())
    }

    fn run_tick(&mut self) {
        self.tick_count += 1;
        if self.tick_count <= MAX_TICKS {
            self.cluster.publish_checkpoint();
            self.run_for(TICK_INTERVAL);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        self.phone.perform_actions(&mut self.cluster.harness);
        run_bounded(self, duration);
    }
}
