//! The proxies' ticket logs, and the tickets that they have yet to echo.

use selkie_protocol::wire::{self, client_frame};
use selkie_protocol::{RelayId, TICKET_HASH_BYTES, Ticket};

use super::dialing::MAX_PROXIES;
use super::{Connections, Proxy};
use crate::Result;
use crate::core::RequestId;
use crate::core::context::Context;

pub(super) struct SentTicket {
    signal_hash: [u8; TICKET_HASH_BYTES],
    /// Until the echo, the last id that was allocated before the ticket had left.
    last_request_id: Option<RequestId>,
}

impl Connections {
    pub fn find_admitted_proxy(&self, relay_id: RelayId) -> Option<&Proxy> {
        self.proxies.iter().find(|proxy| proxy.relay.id == relay_id && proxy.is_admitted())
    }

    /// Dials `relay_id` for the sake of its ticket log, unless it is a proxy or has failed.
    pub fn require_proxy(&mut self, context: &mut Context, relay_id: RelayId) -> Result<()> {
        if self.is_proxy(relay_id) || self.is_avoided(context.now, relay_id) || !context.is_due(self.redial_time) {
            return Ok(());
        }
        self.close_unused_proxies(context, MAX_PROXIES - 1);
        match self.proxies.len() < MAX_PROXIES {
            true => self.dial_relay(context, |relay| relay.id == relay_id),
            false => Ok(()),
        }
    }
}

impl Proxy {
    /// Sends `ticket` without its message.
    pub fn send_ticket(&mut self, context: &mut Context, ticket: Ticket) {
        self.start_request(context, client_frame::Body::Ticket(ticket.to_wire()));
        self.expect_echo(context, ticket);
    }

    /// Notes that `ticket` has just left.
    pub fn expect_echo(&mut self, context: &Context, Ticket { signal_hash, .. }: Ticket) {
        self.tickets.push(SentTicket { signal_hash, last_request_id: Some(RequestId(context.last_id)) });
    }

    /// Returns whether the proxy has echoed `ticket`, and then forgets it.
    pub fn take_echo(&mut self, ticket: &Ticket) -> bool {
        let is_echoed =
            |sent: &mut SentTicket| sent.signal_hash == ticket.signal_hash && sent.last_request_id.is_none();
        self.tickets.extract_if(.., is_echoed).count() > 0
    }

    pub(super) fn handle_echo(&mut self, echo: &wire::Echo) {
        for sent in self.tickets.iter_mut().filter(|sent| sent.signal_hash == *echo.signal_hash) {
            sent.last_request_id = None;
        }
    }

    pub(super) fn owes_echo(&self) -> bool {
        self.has_skipped_echo(RequestId(u64::MAX))
    }

    /// Whether an echo is missing that an honest proxy sends before its answer to the probe `probe_id`.
    pub(super) fn has_skipped_echo(&self, probe_id: RequestId) -> bool {
        self.tickets.iter().any(|sent| sent.last_request_id.is_some_and(|request_id| request_id < probe_id))
    }
}
