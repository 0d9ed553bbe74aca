//! A phone whose relays edit their frames and the plaintext of their replies, and whose database gets damaged.

mod database;
mod tamper;

use std::sync::Arc;
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use selkie_client::{ClientCore, Environment, Identity, Invite, PreparedProof, ProofSource, Store};
use selkie_harness::{Harness, Model, Node, Packet, Phone, PhoneEvent, Route};
use selkie_relay::Event;
use selkie_rln::{PROOF_BYTES, Proof, PublicInputs, Witness};
use selkie_sim::mutator::Mutator;
use tamper::Tamperer;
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
    home: TempDir,
    phone: Phone,
    tick_count: usize,
    is_hostile: bool,
}

impl Model for Script<'_> {
    type Timer = PhoneEvent;

    fn get_harness(&mut self) -> &mut Harness<PhoneEvent> {
        &mut self.cluster.harness
    }

    fn handle_timer(&mut self, timer: PhoneEvent) {
        self.phone.handle_event(&mut self.cluster.harness, timer.event);
    }

    fn route_packet(&mut self, _: Route, packet: &mut Packet) -> Option<Duration> {
        match packet {
            Packet::Client(frame) => self.tamperer.take_over_request(frame),
            Packet::Proxy(frame) => {
                *frame = self.tamperer.pass_frame(std::mem::take(frame), self.is_hostile.then_some(&mut self.mutator));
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
    let mut script =
        Script { cluster, mutator, tamperer: Tamperer::default(), home, phone, tick_count: 0, is_hostile: false };
    script.warm_up();
    script.is_hostile = true;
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
        match self.mutator.input.int_in_range(0..=9)? {
            0..3 => _ = self.phone.core.send(now, CHANNEL, TEXT),
            3 => self.phone.core.handle_network_change(now),
            4 => self.phone.core.suspend(now),
            5 => self.phone.core.resume(now),
            6 => self.damage_and_restart()?,
            _ => (0..self.mutator.input.int_in_range(1..=40)?).for_each(|_| self.run_tick()),
        }
        self.run_for(Duration::ZERO);
        _ = (self.phone.core.get_status(now), self.phone.core.take_message(None));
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
