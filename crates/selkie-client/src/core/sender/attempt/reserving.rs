//! Takes an attempt through the states of its reservation.

use std::sync::Arc;

use selkie_protocol::{Envelope, Part, RelayId, Reservation, Roster, Tag, Ticket, Timestamp, wire};
use selkie_rln::Signal;

use super::Attempt;
use crate::core::ConnectionId;
use crate::core::connections::MIN_UPLOAD_BYTES;
use crate::core::context::Context;
use crate::core::requests::Requests;
use crate::core::sender::reservation_state::{ReservableId, ReservationState};
use crate::proof::Claim;
use crate::{NetworkView, PreparedProof, Result};

/// What an id pays for.
pub enum Subject {
    Envelope(Envelope),
    Part(Part),
}

impl Subject {
    fn get_signal(&self) -> Signal {
        match self {
            Self::Envelope(envelope) => envelope.ballot().x,
            Self::Part(part) => part.compute_signal(),
        }
    }
}

/// An attempt's subject and proof. The share is computed only when the first request carries it.
pub struct Message {
    pub(super) subject: Subject,
    pub(super) claim: Claim,
    prepared: Option<Box<dyn PreparedProof>>,
    pub(super) proof: Option<wire::MembershipProof>,
}

impl Message {
    pub fn new(subject: Subject, claim: Claim, prepared: Box<dyn PreparedProof>) -> Self {
        Self { subject, claim, prepared: Some(prepared), proof: None }
    }
}

impl Attempt {
    /// Returns `None` while no proxy could carry a message of `id` and `expected_tag`.
    pub fn for_placeholder(
        context: &mut Context,
        requests: &mut Requests,
        view: &NetworkView,
        id: ReservableId,
        roster: &Arc<Roster>,
        expected_tag: Option<Tag>,
    ) -> Result<Option<Self>> {
        let coordinator_id = roster.list_coordinators(&id.nullifier).next().expect("a group is not empty").id;
        let attempt = Self::new(id, None, ReservationState::SignalRequested, roster.clone());
        let mut groups = attempt.get_groups();
        groups.stores = expected_tag.map_or(groups.stores, |tag| roster.get_stores(tag.prefix()));
        let proxy = attempt.choose_proxy(context, requests, view, groups, coordinator_id)?;
        let placeholder = proxy.filter(|proxy| !proxy.is_stopping).map(|proxy| attempt.id.derive_placeholder(proxy));
        Ok(placeholder
            .map(|placeholder| Self { reservation: ReservationState::PlaceholderRequested(placeholder), ..attempt }))
    }

    /// Returns the reservation that the attempt's requests ask for, if they do.
    pub(super) fn build_reservation(&self) -> Option<Reservation> {
        match &self.reservation {
            ReservationState::SignalRequested => {
                Some(self.id.reserve_signal(self.message.as_ref()?.subject.get_signal()))
            }
            ReservationState::PlaceholderRequested(placeholder) => Some(self.id.reserve_placeholder(placeholder)),
            _ => None,
        }
    }

    /// Returns the reservation, or once that is granted the message itself.
    pub(super) fn build_request(&mut self, coordinator_id: RelayId) -> wire::Publish {
        let reservation = self.build_reservation().map(|reservation| wire::Reservation {
            key_proof: self.id.owned_key.build_proof(&self.roster, coordinator_id),
            ..reservation.to_wire()
        });
        let Some(message) = self.message.as_mut().filter(|_| reservation.is_none()) else {
            return wire::Publish { reservation, ..Default::default() };
        };
        if let Some(prepared) = message.prepared.take() {
            let x = message.subject.get_signal();
            message.proof = Some(message.claim.finish_proof(&self.id.secret, prepared, x).1);
        }
        let publish = wire::Publish { proof: message.proof.clone(), ..Default::default() };
        match &message.subject {
            Subject::Envelope(envelope) => wire::Publish { envelope: Some(envelope.to_wire()), ..publish },
            Subject::Part(part) => wire::Publish { part: Some(part.create_request(self.id.nullifier)), ..publish },
        }
    }

    /// Spends a held placeholder on a message that is about to take `connection_id`, and returns the ticket for its frame.
    ///
    /// If that is another connection, the ticket leaves alone, and the message must wait for the echo. So must an upload,
    /// which would otherwise lose its id whenever it stalls.
    pub(super) fn spend_placeholder(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        connection_id: ConnectionId,
    ) -> Option<Ticket> {
        let (ReservationState::PlaceholderHeld(placeholder), envelope) = (self.reservation, self.envelope()?) else {
            return None;
        };
        let ticket = placeholder.derive_ticket(envelope.epoch(), envelope.ballot().x);
        let is_alone = connection_id != placeholder.connection_id || envelope.payload().len() >= MIN_UPLOAD_BYTES;
        self.reservation = ReservationState::PlaceholderSpent(placeholder.connection_id, ticket);
        if !is_alone {
            return Some(ticket);
        }
        requests.connections.find_proxy_mut(placeholder.connection_id)?.send_ticket(context, ticket);
        None
    }

    /// Takes the echo of the attempt's ticket, and returns whether the share may leave on any connection.
    pub fn poll_grant(&mut self, requests: &mut Requests) -> bool {
        if let ReservationState::PlaceholderSpent(connection_id, ticket) = self.reservation
            && requests.connections.find_proxy_mut(connection_id).is_some_and(|proxy| proxy.take_echo(&ticket))
        {
            self.reservation = ReservationState::Granted;
        }
        matches!(self.reservation, ReservationState::Granted)
    }

    /// Returns the connection without which the attempt would lose its id.
    pub fn get_placeholder_connection(&self) -> Option<ConnectionId> {
        self.reservation.get_connection_id()
    }

    /// Whether ending the attempt would lose its id.
    pub fn has_placeholder(&self) -> bool {
        self.reservation.get_connection_id().is_some()
    }

    /// Whether the placeholder's connection has ended, or is silent while another answers.
    pub fn has_lost_connection(&self, now: Timestamp, requests: &Requests) -> bool {
        let connections = &requests.connections;
        self.reservation.get_connection_id().is_some_and(|connection_id| {
            let proxy = connections.find_proxy(connection_id);
            proxy.is_none_or(|proxy| proxy.is_overdue(now) && connections.is_stalled(now, proxy))
        })
    }
}
