//! A phone whose relays edit their frames and the plaintext of their replies, and whose database gets damaged.

mod database;
mod tamper;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use selkie_client::{Action, ClientCore, ConnectionId, Environment, Event, Identity, Invite, Store};
use selkie_client::{PreparedProof, ProofSource};
use selkie_relay::{ClientAction, ClientEvent};
use selkie_rln::{PROOF_BYTES, Proof, PublicInputs, Witness};
use selkie_sim::mutator::Mutator;
use tamper::Tamperer;
use tempfile::TempDir;

use crate::cluster::{Cluster, find_relay};
use crate::fixture::{MEMBERS, TEST, create_rng};

const CHANNEL: &str = "channel";
const TEXT: &[u8] = b"text";
const DATABASE_FILE: &str = "client.sqlite";
const MAX_STEPS: usize = 24;
const MAX_TICKS: usize = 120;
const TICK: Duration = Duration::from_millis(700);
/// A phone and a network without delay that still exchange frames after this many rounds are in a loop.
const MAX_ROUNDS: usize = 1000;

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
    core: ClientCore,
    /// The relay of each open connection.
    connections: BTreeMap<ConnectionId, usize>,
    tick_count: usize,
}

/// Takes the steps that `input` describes.
pub fn run_script(input: &[u8]) {
    let (cluster, home) = (Cluster::start(), tempfile::tempdir().unwrap());
    let core = open_core(&home, &cluster).unwrap();
    let mutator = Mutator { input: Unstructured::new(input), numbers: Vec::new() };
    let (tamperer, connections) = Default::default();
    let mut script = Script { cluster, mutator, tamperer, home, core, connections, tick_count: 0 };
    script.warm_up();
    for _ in 0..MAX_STEPS {
        if script.mutator.input.is_empty() || script.take_step().is_err() {
            return;
        }
    }
}

fn open_core(home: &TempDir, cluster: &Cluster) -> selkie_client::Result<ClientCore> {
    let environment = Environment { proofs: Arc::new(ZeroProver), ..Environment::new(TEST.network.clone()) };
    let store = Store::open(&home.path().join(DATABASE_FILE), &TEST.network.id)?;
    ClientCore::new(store, environment, [0; 32], cluster.get_time())
}

impl Script<'_> {
    /// Sends and receives one message, so that a script that reaches nothing fails instead of passing.
    fn warm_up(&mut self) {
        (0..4).for_each(|_| self.advance_time(false));
        let now = self.cluster.get_time();
        let identity = Identity { secret: MEMBERS[0].clone(), ..Identity::generate(&mut create_rng()) };
        self.core.adopt_identity(now, identity, 0).unwrap();
        self.core.join_channel(now, CHANNEL, &Invite::from_bytes([2; 32])).unwrap();
        self.core.send(now, CHANNEL, TEXT).unwrap();
        (0..3).for_each(|_| self.advance_time(false));
        assert_eq!(self.core.take_message(None).unwrap().unwrap().payload, TEXT);
    }

    fn take_step(&mut self) -> Result<()> {
        let now = self.cluster.get_time();
        self.mutator.numbers = self.cluster.list_numbers();
        match self.mutator.input.int_in_range(0..=9)? {
            0..3 => _ = self.core.send(now, CHANNEL, TEXT),
            3 => self.core.handle_network_change(now),
            4 => self.core.suspend(now),
            5 => self.core.resume(now),
            6 => self.damage_and_restart()?,
            _ => (0..self.mutator.input.int_in_range(1..=40)?).for_each(|_| self.advance_time(true)),
        }
        self.exchange_frames(true);
        _ = (self.core.get_status(now), self.core.take_message(None));
        Ok(())
    }

    fn damage_and_restart(&mut self) -> Result<()> {
        database::damage_column(&self.home.path().join(DATABASE_FILE), &mut self.mutator)?;
        // The script ends if the phone refuses its database.
        self.core = open_core(&self.home, &self.cluster).map_err(|_| arbitrary::Error::IncorrectFormat)?;
        for (id, relay) in std::mem::take(&mut self.connections) {
            self.push_event(relay, id, ClientEvent::Disconnected);
        }
        self.cluster.run_until_idle(|_, _, _| {});
        self.cluster.client_actions.clear();
        Ok(())
    }

    fn advance_time(&mut self, is_hostile: bool) {
        self.tick_count += 1;
        if self.tick_count <= MAX_TICKS {
            self.cluster.advance_time(TICK);
            self.core.handle_event(self.cluster.get_time(), Event::Timeout);
            self.exchange_frames(is_hostile);
        }
    }

    fn exchange_frames(&mut self, is_hostile: bool) {
        for _ in 0..MAX_ROUNDS {
            while let Some(action) = self.core.poll_action() {
                self.perform_action(action);
            }
            self.cluster.run_until_idle(|_, _, _| {});
            if self.cluster.client_actions.is_empty() {
                return;
            }
            for action in std::mem::take(&mut self.cluster.client_actions) {
                let event = match action {
                    ClientAction::Send(id, frame) => {
                        let mutator = is_hostile.then_some(&mut self.mutator);
                        Event::Frame(ConnectionId(id.0), self.tamperer.pass_frame(frame, mutator))
                    }
                    ClientAction::Close(id) => Event::Disconnected(ConnectionId(id.0)),
                };
                self.core.handle_event(self.cluster.get_time(), event);
            }
        }
        panic!("the phone is still busy after {MAX_ROUNDS} rounds");
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Connect(id, relay) => {
                let relay = find_relay(relay.id).expect("the phone dials only relays of a signed directory");
                self.connections.insert(id, relay);
                self.push_event(relay, id, ClientEvent::Connected);
                self.core.handle_event(self.cluster.get_time(), Event::Connected(id));
            }
            Action::Send(id, mut frame) => {
                self.tamperer.take_over_request(&mut frame);
                self.push_event(self.connections[&id], id, |id| ClientEvent::Frame(id, frame));
            }
            Action::Close(id) => self.push_event(self.connections[&id], id, ClientEvent::Disconnected),
            Action::PrepareProof(..) => unreachable!("the prover is instant"),
        }
    }

    fn push_event(
        &mut self,
        relay: usize,
        id: ConnectionId,
        build: impl FnOnce(selkie_relay::ConnectionId) -> ClientEvent,
    ) {
        self.cluster.push_event(relay, selkie_relay::Event::Client(build(selkie_relay::ConnectionId(id.0))));
    }
}
