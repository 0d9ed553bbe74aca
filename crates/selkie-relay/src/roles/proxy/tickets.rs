//! Accepts each ticket of a connection once.
//!
//! Two runs of a phone's memory snapshot hold the same connection and the same placeholder. Only the run whose signal is
//! echoed may reveal its share elsewhere, and the other's share ends here.

use selkie_protocol::{Epoch, MESSAGE_LIMIT, TICKET_HASH_BYTES, Ticket};

/// The ids of two epochs.
const MAX_TICKETS: usize = 2 * MESSAGE_LIMIT as usize;

/// The tickets of the newest epoch that the connection has named, and of the epoch before. Older ones are refused, so no
/// clock decides when one is forgotten.
#[derive(Default)]
pub(super) struct SpentTickets(Vec<(Epoch, [u8; TICKET_HASH_BYTES])>);

impl SpentTickets {
    /// Returns whether `ticket` is new.
    pub(super) fn insert(&mut self, ticket: &Ticket) -> bool {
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
    fn connection_holds_a_bounded_number_of_tickets() {
        let mut tickets = SpentTickets::default();
        let accepted_count = (0..=u8::MAX).filter(|&placeholder| insert_ticket(&mut tickets, u64::MAX, placeholder, 0));
        assert_eq!(accepted_count.count(), MAX_TICKETS);
    }
}
