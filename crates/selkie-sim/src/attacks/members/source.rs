//! One attacking member: its connections, and the messages that it sends on them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use rand::seq::IndexedRandom;
use selkie_client::{Environment, Error, MemberPath, Result, Session};
use selkie_protocol::{Envelope, Epoch, MAX_PAYLOAD_BYTES, MESSAGE_LIMIT, RejectionCode, RelayId};
use selkie_rln::IdentitySecret;

use crate::attacks::ActiveAttack;
use crate::history::{ChannelIndex, MemberIndex, RelayIndex};
use crate::phones::{RawMember, RawMessage, describe_error};
use crate::workload::AttackKind;

/// An admitted connection.
pub(in crate::attacks) struct Connection {
    pub session: Session,
    /// Names the proxy's newest root before the admission. The proxy admitted the member, so that root contains it.
    /// The trapdoor would prove any other root too, which no real attacker can.
    pub path: Arc<MemberPath>,
    /// The epoch in which the connection was opened. Validators accept the root of `path` for it.
    pub epoch: Epoch,
}

impl Connection {
    /// Returns the validators of `message`, or those of the connection's epoch if its own epoch has no roster.
    pub fn list_validators(&self, message: &RawMessage) -> Result<Vec<RelayId>> {
        let (view, envelope) = (self.session.get_view(), Envelope::from_wire(message.publish.envelope.clone())?);
        let roster = view.get_roster(envelope.epoch()).or_else(|_| view.get_roster(self.epoch))?;
        Ok(roster.get_validators(&envelope.ballot().nullifier).ids().collect())
    }

    /// Draws a validator of `message`, preferring those that the proxy reaches.
    pub fn draw_coordinator(&self, message: &RawMessage) -> Result<Option<RelayId>> {
        let (view, validators) = (self.session.get_view(), self.list_validators(message)?);
        Ok(validators.into_iter().max_by_key(|relay_id| (view.is_reachable(*relay_id), rand::random::<u32>())))
    }
}

/// A member that takes part in an attack.
pub(in crate::attacks) struct Source {
    pub attack: Arc<ActiveAttack>,
    pub member: RawMember,
    /// The connection that the source's turns share.
    connection: tokio::sync::Mutex<Option<Arc<Connection>>>,
    /// How many slots [`Self::take_slot`] has given out in each epoch.
    slot_counts: Mutex<BTreeMap<Epoch, u16>>,
}

impl Source {
    pub fn new(attack: Arc<ActiveAttack>, member: MemberIndex) -> Self {
        let mut member = RawMember::new(attack.run.clone(), member);
        if attack.spec.kind == AttackKind::LargeMessage {
            member.payload_bytes = MAX_PAYLOAD_BYTES;
        }
        Self { attack, member, connection: Default::default(), slot_counts: Mutex::default() }
    }

    /// Draws one of the attack's targets.
    pub fn draw_target(&self) -> RelayIndex {
        *self.attack.targets.choose(&mut rand::rng()).expect("an active attack has targets")
    }

    /// Opens a connection to `relay` in admission slot 0. The probes use an offender's slot 1.
    pub async fn connect(&self, relay: RelayIndex) -> Result<Connection> {
        self.connect_with(self.select_environment(), relay, &self.member.secret, 0).await
    }

    /// Opens a connection to `relay`, and is admitted in `admission_slot` of the member with `secret`.
    pub async fn connect_with(
        &self,
        environment: &Environment,
        relay: RelayIndex,
        secret: &IdentitySecret,
        admission_slot: u16,
    ) -> Result<Connection> {
        let session = Session::connect(environment, self.attack.run.testbed.get_relay_info(relay)).await?;
        let (checkpoint, epoch) = (session.get_view().checkpoint, session.get_time().epoch());
        session.admit(secret, &self.member.path, admission_slot).await?;
        let path = Arc::new(MemberPath { root: checkpoint.root, checkpoint, ..MemberPath::clone(&self.member.path) });
        Ok(Connection { session, path, epoch })
    }

    /// Returns the shared connection. Opens another, as the member with `secret`, if it failed or its epoch is over.
    pub async fn get_connection(&self, secret: &IdentitySecret) -> Result<Arc<Connection>> {
        let mut shared = self.connection.lock().await;
        if let Some(connection) = shared.as_ref().filter(|held| held.epoch == held.session.get_time().epoch()) {
            return Ok(connection.clone());
        }
        // A ban covers only one of the two admission slots.
        let slot = rand::random_range(0..2);
        let connection = self.connect_with(self.select_environment(), self.draw_target(), secret, slot).await?;
        Ok(shared.insert(Arc::new(connection)).clone())
    }

    /// An attacker has machines on every side of a partition.
    fn select_environment(&self) -> &Environment {
        let testbed = &self.attack.run.testbed;
        if testbed.read_partitions(|partitions| partitions.is_empty()) {
            &self.member.environment
        } else {
            &testbed.observer
        }
    }

    /// Returns a `message_id` of `epoch` that this method has not returned before, if one is left.
    pub fn take_slot(&self, epoch: Epoch) -> Option<u16> {
        let mut slot_counts = self.slot_counts.lock().expect("no task panics while it holds the slot counts");
        let slot_count = slot_counts.entry(epoch).or_default();
        (*slot_count < MESSAGE_LIMIT).then(|| std::mem::replace(slot_count, *slot_count + 1))
    }

    /// Proves a new message under the root of `path`, for a channel drawn by its share of the traffic.
    pub async fn build_message(
        &self,
        connection: &Connection,
        path: &MemberPath,
        epoch: Epoch,
        message_id: u16,
    ) -> Result<RawMessage> {
        let channel = self.attack.run.get_plan().channels.draw_channel(&mut rand::rng());
        self.member.build_message(&connection.session, path, epoch, message_id, channel).await
    }

    /// Sends a valid message to `channel`, if the member has quota left.
    pub async fn publish_within_quota(&self, channel: ChannelIndex) -> Result<()> {
        let connection = self.get_connection(&self.member.secret).await?;
        let Some(message_id) = self.take_slot(connection.epoch) else {
            self.attack.count_result("no_quota");
            return Ok(());
        };
        let (session, path) = (&connection.session, &connection.path);
        let message = self.member.build_message(session, path, connection.epoch, message_id, channel).await?;
        self.publish(&connection, &message).await.map(drop)
    }

    /// Sends a new message to a random validator, and records it in the history. Returns whether it was accepted.
    pub async fn publish(&self, connection: &Connection, message: &RawMessage) -> Result<bool> {
        Ok(self.publish_to(connection, message, connection.draw_coordinator(message)?).await)
    }

    /// Sends a new message to `coordinator`, and records it in the history. Returns whether it was accepted.
    pub async fn publish_to(
        &self,
        connection: &Connection,
        message: &RawMessage,
        coordinator: Option<RelayId>,
    ) -> bool {
        self.handle_result(connection, self.member.publish(&connection.session, message, coordinator).await).await
    }

    /// Counts the `result` of a request, and stops sharing `connection` if it has ended. Returns whether it is `Ok`.
    pub async fn handle_result(&self, connection: &Connection, result: Result<()>) -> bool {
        self.attack.count_result(&result.as_ref().map_or_else(describe_error, |()| "accepted".into()));
        let has_ended = match &result {
            Ok(()) => false,
            Err(Error::Refused(rejection)) => matches!(rejection.code, RejectionCode::BadProof | RejectionCode::Banned),
            Err(_) => true,
        };
        if has_ended {
            self.connection.lock().await.take_if(|shared| std::ptr::eq(&**shared, connection));
        }
        result.is_ok()
    }
}
