//! A phone: the client's state machine, its connections and its timer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use selkie_client::{Action, ClientCore, ConnectionId, Environment, Event, Identity, MessageUid, SendState, Store};
use selkie_protocol::Timestamp;
use selkie_sim::world::get_regions;

use crate::network::{ConnectionNumber, Node, Packet};
use crate::proofs::HashProver;
use crate::world::{Wakeup, World};

/// The first phone's clock is right. The others' are off by up to this.
const MAX_SKEW_MS: i64 = 300_000;

pub struct Phone {
    core: ClientCore,
    skew_ms: i64,
    connections: BTreeMap<ConnectionNumber, ConnectionId>,
    /// The simulated time of the earliest pending timeout.
    timeout_time: Option<Duration>,
    revision: u64,
}

impl Phone {
    /// The state of a message, unless it is accepted.
    pub fn describe_unaccepted(&self, uid: MessageUid) -> Option<String> {
        match self.core.get_send_state(uid) {
            Ok(SendState::Accepted { .. }) => None,
            state => Some(format!("{state:?}")),
        }
    }
}

impl World<'_> {
    fn read_phone_clock(&self, phone: usize) -> Timestamp {
        Timestamp(self.get_time().0.saturating_add_signed(self.phones[phone].skew_ms))
    }

    pub fn start_phone(&mut self, index: usize) {
        let environment = Environment {
            proofs: Arc::new(HashProver),
            region: Some(get_regions()[self.scenario.phone_regions[index]].name.into()),
            ..Environment::new(self.test.network.clone())
        };
        let skew_ms = if index == 0 { 0 } else { self.rng.random_range(-MAX_SKEW_MS..MAX_SKEW_MS) };
        let now = Timestamp(self.get_time().0.saturating_add_signed(skew_ms));
        let identity = Identity { secret: self.members[index].clone(), ..Identity::generate(&mut self.rng) };
        let mut create_core = || {
            let mut core = ClientCore::new(
                Store::open_in_memory(&self.test.network.id)?,
                environment.clone(),
                self.rng.random(),
                now,
            )?;
            core.adopt_identity(now, identity.clone(), index as u32)?;
            self.invites
                .iter()
                .enumerate()
                .try_for_each(|(channel, invite)| core.join_channel(now, &channel.to_string(), invite))?;
            Ok::<_, selkie_client::Error>(core)
        };
        let core = create_core().expect("a phone starts on an empty store");
        self.phones.push(Phone { core, skew_ms, connections: BTreeMap::new(), timeout_time: None, revision: 0 });
        self.drive_phone(index);
    }

    pub fn send_message(&mut self, phone: usize, channel: usize) -> Option<MessageUid> {
        let (now, payload) =
            (self.read_phone_clock(phone), vec![0; if self.rng.random_bool(0.05) { 5000 } else { 50 }]);
        let result = self.phones[phone].core.send(now, &channel.to_string(), &payload);
        match &result {
            Ok(uid) => _ = self.oracle.sent.insert(*uid, phone),
            Err(error) => self.oracle.report(format!("phone {phone} cannot queue a message: {error}")),
        }
        self.drive_phone(phone);
        result.ok()
    }

    pub fn deliver_to_phone(&mut self, phone: usize, number: ConnectionNumber, packet: Packet) {
        let Some(&connection_id) = self.phones[phone].connections.get(&number) else { return };
        let event = match packet {
            Packet::Open => Event::Connected(connection_id),
            Packet::Proxy(frame) => Event::Frame(connection_id, frame),
            _ => {
                self.phones[phone].connections.remove(&number);
                Event::Disconnected(connection_id)
            }
        };
        self.handle_phone_event(phone, event);
    }

    pub fn handle_phone_event(&mut self, phone: usize, event: Event) {
        if matches!(event, Event::Timeout)
            && self.phones[phone].timeout_time.take_if(|time| *time <= self.scheduler.now()).is_none()
        {
            return;
        }
        let now = self.read_phone_clock(phone);
        self.phones[phone].core.handle_event(now, event);
        self.drive_phone(phone);
    }

    fn drive_phone(&mut self, index: usize) {
        while let Some(action) = self.phones[index].core.poll_action() {
            self.perform_phone_action(index, action);
        }
        let now = self.read_phone_clock(index);
        let phone = &mut self.phones[index];
        if std::mem::replace(&mut phone.revision, phone.core.get_revision()) != phone.core.get_revision() {
            while let Some(message) = phone.core.take_message(None).expect("the inbox is readable") {
                self.oracle.record_delivery(index, message.id);
            }
        }
        let delay =
            phone.core.get_deadline().map(|deadline| deadline.duration_since(now).max(Duration::from_millis(1)));
        if let Some(time) = delay.map(|delay| self.scheduler.now() + delay)
            && phone.timeout_time.is_none_or(|pending| time < pending)
        {
            phone.timeout_time = Some(time);
            self.scheduler.schedule_at(time, Wakeup::Phone { phone: index, event: Event::Timeout });
        }
    }

    fn perform_phone_action(&mut self, phone: usize, action: Action) {
        let (connection_id, packet) = match action {
            Action::Send(connection_id, frame) => (connection_id, Packet::Client(frame)),
            Action::Close(connection_id) => (connection_id, Packet::Close),
            Action::Connect(connection_id, relay) => {
                match self.find_relay(relay.id).filter(|&relay| self.relays[relay].get_height().is_some()) {
                    Some(relay) => {
                        let number = self.open_connection([Node::Phone(phone), Node::Relay(relay)]);
                        self.phones[phone].connections.insert(number, connection_id);
                    }
                    None => self.schedule_phone_event(phone, Event::Disconnected(connection_id)),
                }
                return;
            }
            Action::PrepareProof(proof_id, witness) => {
                let prepared = selkie_client::ProofSource::prepare(&HashProver, &witness);
                return self.schedule_phone_event(phone, Event::ProofPrepared(proof_id, prepared));
            }
        };
        let number =
            self.phones[phone].connections.iter().find(|(_, id)| **id == connection_id).map(|(&number, _)| number);
        if let Some(number) = number {
            self.send_packet(number, Node::Phone(phone), packet);
        }
    }

    fn schedule_phone_event(&mut self, phone: usize, event: Event) {
        self.scheduler
            .schedule_after(Duration::from_millis(self.rng.random_range(10..200)), Wakeup::Phone { phone, event });
    }
}
