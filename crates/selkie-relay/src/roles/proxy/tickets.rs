//! Accepts each ticket once.
//!
//! Two runs of a phone's memory snapshot hold the same placeholder, which belongs to one ticket log. Only the run whose signal
//! is echoed may reveal its share elsewhere, and the other's share ends here.
//!
//! A log outlasts its connection, so that a phone that reconnects keeps its placeholders. It lives in memory, and its id is
//! random. The placeholders of a forgotten log therefore find no other.

use rand::RngExt;
use selkie_protocol::{EPOCH_DURATION, Epoch, MESSAGE_LIMIT, TICKET_HASH_BYTES, Ticket, wire};

use super::limits::UNUSED_RECORD_LIFETIME;
use crate::common::context::Context;

/// The ids of two epochs, each of which can also have moved away once.
const MAX_TICKETS: usize = 4 * MESSAGE_LIMIT as usize;
// A log ends with its member's record. No placeholder is usable for longer than this.
const _: () = assert!(UNUSED_RECORD_LIFETIME.as_secs() >= EPOCH_DURATION.as_secs() + 10);

pub(super) struct TicketLog {
    id: u64,
    tickets: SpentTickets,
}

impl TicketLog {
    /// Returns the id of a member's `log` for a new regular connection, and first creates the log if there is none.
    pub fn open(log: &mut Option<Self>, context: &mut Context) -> u64 {
        log.get_or_insert_with(|| Self { id: context.rng.random(), tickets: SpentTickets::default() }).id
    }

    /// Returns whether `ticket` is new to a member's `log`.
    pub fn spend_ticket(log: &mut Option<Self>, ticket: &wire::Ticket) -> bool {
        let is_new =
            (log.as_mut().zip(Ticket::from_wire(ticket).ok())).is_some_and(|(log, ticket)| log.tickets.insert(&ticket));
        // A log that is full, or has a ticket of a wrong epoch, would also end the next connections.
        log.take_if(|_| !is_new);
        is_new
    }
}

/// The tickets of the newest epoch that the phone has named, and of the epoch before. Older ones are refused, so no
/// clock decides when one is forgotten.
#[derive(Default)]
struct SpentTickets(Vec<(Epoch, [u8; TICKET_HASH_BYTES])>);

impl SpentTickets {
    /// Returns whether `ticket` is new.
    fn insert(&mut self, ticket: &Ticket) -> bool {
        let newest_epoch = self.0.iter().map(|&(epoch, _)| epoch).fold(ticket.epoch, Epoch::max);
        let is_kept = |epoch: Epoch| newest_epoch.0 - epoch.0 <= 1;
        self.0.retain(|&(epoch, _)| is_kept(epoch));
        let entry = (ticket.epoch, ticket.placeholder_hash);
        let is_new = is_kept(ticket.epoch) && self.0.len() < MAX_TICKETS && !self.0.contains(&entry);
        self.0.extend(is_new.then_some(entry));
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn insert_ticket(tickets: &mut SpentTickets, epoch: u64, placeholder: u8, signal: u8) -> bool {
        let [placeholder_hash, signal_hash] = [placeholder, signal].map(|byte| [byte; TICKET_HASH_BYTES]);
        tickets.insert(&Ticket { epoch: Epoch(epoch), placeholder_hash, signal_hash })
    }

    #[test]
    fn ticket_is_accepted_once_at_any_age() {
        let mut tickets = SpentTickets::default();
        for epoch in 1..10 {
            assert!((0..20).all(|placeholder| insert_ticket(&mut tickets, epoch, placeholder, 0)));
            assert!((1..=epoch).all(|earlier_epoch| !insert_ticket(&mut tickets, earlier_epoch, 3, 1)));
        }
    }

    #[test]
    fn log_holds_a_bounded_number_of_tickets() {
        let mut tickets = SpentTickets::default();
        let accepted_count = (0..=u8::MAX).filter(|&placeholder| insert_ticket(&mut tickets, u64::MAX, placeholder, 0));
        assert_eq!(accepted_count.count(), MAX_TICKETS);
    }
}
