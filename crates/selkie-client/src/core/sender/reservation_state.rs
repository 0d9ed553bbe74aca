//! When a share may leave the phone: once a vote quorum of the nullifier's validators has granted its reservation.
//!
//! The store's bindings cannot show what another device, a copy or a snapshot has sent. Two quorums share an honest
//! validator, so of two reservations of one id at least one learns of the other.
//!
//! 1. If the message exists, the process reserves its signal. Otherwise it reserves a *placeholder*, which it derives from
//!    the TLS exporter of one connection. A random one would repeat in a memory snapshot.
//! 2. A consistent quorum of grants without another authentic digest lets the share leave. After a conflict the process
//!    tries another id.
//! 3. A placeholder lives in memory. It is never renewed, released or stored.
//! 4. It is spent once, with a ticket for the log that its proxy keeps for that connection and its successors. Only the
//!    proxy's echo allows other connections.
//! 5. Instead of a signal, that ticket can name another proxy's log. After the echo, the placeholder belongs to that log.
//!
//! `reservation_model.rs` in the protocol's tests checks these rules. `journal/reservations.md` has the alternatives.

use std::collections::BTreeSet;

use selkie_protocol::{
    Epoch, Hash, OwnedKey, RelayId, Reservation, ReservationDigest, Roster, SignatureChecker, Ticket,
    VALIDATOR_GROUP_SIZE, hash_parts, take_prefix, wire,
};
use selkie_rln::{IdentitySecret, Nullifier, Signal};

use crate::core::ConnectionId;
use crate::core::connections::Proxy;

/// How far an attempt has come toward the right to reveal its share.
#[derive(Clone, Copy)]
pub enum ReservationState {
    /// The cell is asked to reserve the message's signal.
    SignalRequested,
    /// The cell is asked to reserve a placeholder, because there is no message yet.
    PlaceholderRequested(Placeholder),
    /// The share may leave with a ticket, once, on the placeholder's connection.
    PlaceholderHeld(Placeholder),
    /// The ticket has left, and nothing else does until its echo.
    PlaceholderSpent(ConnectionId, Ticket),
    /// The share may leave on any connection.
    Granted,
}

impl ReservationState {
    pub fn is_requested(self) -> bool {
        matches!(self, Self::SignalRequested | Self::PlaceholderRequested(_))
    }

    /// Returns the connection without which the reservation is lost.
    pub fn get_connection_id(self) -> Option<ConnectionId> {
        match self {
            Self::PlaceholderRequested(placeholder) | Self::PlaceholderHeld(placeholder) => {
                Some(placeholder.connection_id)
            }
            Self::PlaceholderSpent(connection_id, _) => Some(connection_id),
            Self::SignalRequested | Self::Granted => None,
        }
    }
}

/// Stands for the signal of a message that does not exist yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Placeholder {
    /// The last connection that has had its ticket log.
    pub connection_id: ConnectionId,
    pub proxy_id: RelayId,
    pub ticket_log_id: u64,
    /// What the cell reserves.
    value: Hash,
    /// It equals `value` until the first move. Each move changes it, so that a placeholder can return to an earlier log.
    ticket_key: Hash,
}

impl Placeholder {
    pub fn derive_ticket(&self, epoch: Epoch, x: Signal) -> Ticket {
        self.derive_ticket_for(epoch, x.as_bytes())
    }

    /// Returns a ticket, and what this placeholder becomes with its echo: one of the ticket log of `proxy`.
    pub fn derive_move(&self, epoch: Epoch, proxy: &Proxy) -> (Ticket, Self) {
        let (connection_id, proxy_id, ticket_log_id) =
            (proxy.connection_id, proxy.relay.id, proxy.admission.ticket_log_id);
        let parts = [&self.ticket_key[..], &proxy_id.0.to_le_bytes(), &ticket_log_id.to_le_bytes()];
        let ticket_key = hash_parts("selkie moved placeholder v1", &parts);
        (
            self.derive_ticket_for(epoch, &ticket_key),
            Self { connection_id, proxy_id, ticket_log_id, ticket_key, ..*self },
        )
    }

    fn derive_ticket_for(&self, epoch: Epoch, content: &[u8; 32]) -> Ticket {
        Ticket {
            epoch,
            placeholder_hash: take_prefix(&hash_parts("selkie ticket v1", &[&self.ticket_key])),
            signal_hash: take_prefix(&hash_parts("selkie ticket signal v1", &[&self.ticket_key, content])),
        }
    }
}

/// What a reply means for a reservation.
pub enum ReservationOutcome {
    Granted,
    /// Another device or connection of the member has reserved the id.
    Conflict,
    /// The reply lacks the grants of a vote quorum.
    NoQuorum,
}

/// One message id of one epoch, and the secret that reserves it.
pub struct ReservableId {
    pub secret: IdentitySecret,
    pub epoch: Epoch,
    pub message_id: u16,
    pub nullifier: Nullifier,
    pub owned_key: OwnedKey,
}

impl ReservableId {
    pub fn derive_placeholder(&self, proxy: &Proxy) -> Placeholder {
        let parts = [&self.secret.expose_bytes()[..], self.nullifier.as_bytes(), &proxy.exporter.0];
        let value = hash_parts("selkie placeholder v1", &parts);
        let (connection_id, proxy_id, ticket_log_id) =
            (proxy.connection_id, proxy.relay.id, proxy.admission.ticket_log_id);
        Placeholder { connection_id, proxy_id, ticket_log_id, value, ticket_key: value }
    }

    pub fn reserve_placeholder(&self, placeholder: &Placeholder) -> Reservation {
        self.reserve_content(&placeholder.value)
    }

    pub fn reserve_signal(&self, x: Signal) -> Reservation {
        self.reserve_content(x.as_bytes())
    }

    fn reserve_content(&self, content: &[u8; 32]) -> Reservation {
        let key = self.owned_key.key;
        Reservation { epoch: self.epoch, key, digest: ReservationDigest::compute(&self.secret, &key, content) }
    }

    /// Returns `None` if a list of digests is malformed.
    pub fn check_grants(
        &self,
        reservation: Reservation,
        roster: &Roster,
        checker: &SignatureChecker,
        reserved: &wire::Reserved,
    ) -> Option<ReservationOutcome> {
        let wire::Reserved { other_digests, grants, .. } = reserved;
        let max_count = VALIDATOR_GROUP_SIZE * Reservation::MAX_OTHER_DIGESTS;
        let mut digests = BTreeSet::from_iter(ReservationDigest::decode_list(other_digests, max_count).ok()?);
        for grant in grants.iter().take(VALIDATOR_GROUP_SIZE) {
            digests.extend(ReservationDigest::decode_list(&grant.other_digests, Reservation::MAX_OTHER_DIGESTS).ok()?);
        }
        digests.remove(&reservation.digest);
        Some(if digests.iter().any(|other| other.is_authentic(&self.secret, &reservation.key)) {
            ReservationOutcome::Conflict
        } else if reserved.has_quorum(&reservation, roster, checker) {
            ReservationOutcome::Granted
        } else {
            ReservationOutcome::NoQuorum
        })
    }
}
