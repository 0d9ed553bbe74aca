//! Reserves ids for the messages that `prepare` has announced, so that those take no extra round trip.
//!
//! A placeholder is an optimization, and never retried for long. It outlasts its connection, but if its proxy forgets
//! its ticket log, it costs its id until the next epoch.

use std::time::Duration;

use selkie_protocol::{Epoch, MESSAGE_LIMIT, Tag, Timestamp};
use selkie_rln::Nullifier;

use super::attempt::{Attempt, Latencies, Outcome};
use super::backlog::{Backlog, Turn};
use super::reservation_state::ReservationState;
use super::sending::Pass;
use super::slots::{Slot, SlotState, SlotTable};
use crate::Result;
use crate::core::ConnectionId;
use crate::core::connections::{Connections, MIN_SEPARATING_ROSTER};
use crate::core::context::Context;
use crate::core::requests::{Reply, Requests};

/// An epoch's placeholders that are unspent or lost. No series of failed proxies costs more ids, apart from one for each
/// further message of a burst.
const MAX_RISKED_IDS: usize = 4;
/// The moves of an epoch that calls to `prepare` can cause. A proxy's ticket log has room for these and for the messages.
const MAX_MOVES: u16 = MESSAGE_LIMIT;
/// A placeholder whose requests have failed is not requested again for this long.
const DEFERRAL: Duration = Duration::from_secs(5);

/// An unspent or lost placeholder of a phone that has gone offline.
pub struct KeptPlaceholder {
    epoch: Epoch,
    nullifier: Nullifier,
    state: SlotState,
}

impl Pass<'_> {
    /// Requests a placeholder for the slot at `index` once its proof is prepared. An earlier request would show the cell
    /// the proving time whenever the message follows at once, which one of the next epoch cannot.
    pub fn request_placeholder(
        &mut self,
        table: &mut SlotTable,
        index: usize,
        expected_tag: Option<Tag>,
    ) -> Result<()> {
        let slot = &table.slots[index];
        if let SlotState::PlaceholderHeld(placeholder, _) = slot.state {
            self.requests.connections.require_proxy(self.context, placeholder.proxy_id)?;
            // A proxy among the stores would get the ticket alone, and the message would wait for its echo.
            let roster =
                self.view.get_roster(table.epoch).ok().filter(|roster| roster.relays().len() >= MIN_SEPARATING_ROSTER);
            let is_excluded = (roster.zip(expected_tag))
                .is_some_and(|(roster, tag)| roster.get_stores(tag.prefix()).excludes_proxy(placeholder.proxy_id));
            let slot = &mut table.slots[index];
            slot.expected_tag = expected_tag.or(slot.expected_tag);
            if is_excluded && table.move_count < MAX_MOVES {
                table.move_count += u16::from(self.move_placeholder(slot, table.epoch)?);
            }
            return Ok(());
        }
        let deferred = slot.get_due_placeholder(self.context.now, &self.requests.connections);
        // Under overload most requests are refused, and further ones would only slow the drain.
        let is_failing = self.context.is_overloaded()
            || table.slots.iter().any(|other| matches!(other.state, SlotState::PlaceholderDeferred(..)));
        let extra_count = if is_failing { 0 } else { self.burst_size.saturating_sub(1) };
        let is_requestable = deferred.is_some()
            || (matches!(slot.state, SlotState::Free) && table.count_risked_ids() < MAX_RISKED_IDS + extra_count);
        if self.context.environment.uses_placeholders
            && is_requestable
            && (slot.rank_proof() == 0 || self.context.get_network_time().epoch() < table.epoch)
            && self.backlog.allows_placeholders(self.context)
            && let Ok(roster) = self.view.get_roster(table.epoch)
            && self.requests.view().has_opened(self.context.now, table.epoch)
        {
            let id = slot.derive_reservable_id(self.secret, table.epoch, roster);
            if let Some(placeholder) = deferred {
                let attempt =
                    Attempt::new(id, None, ReservationState::PlaceholderRequested(placeholder), roster.clone());
                table.slots[index].state = SlotState::PlaceholderRequested(Box::new(attempt));
            } else if let Some(attempt) =
                Attempt::for_placeholder(self.context, self.requests, self.view, id, roster, expected_tag)?
            {
                table.slots[index].state = SlotState::PlaceholderRequested(Box::new(attempt));
                table.slots[index].expected_tag = expected_tag;
            }
        }
        Ok(())
    }

    /// Defers the requests whose proxy or cell fails, and moves the placeholders whose proxy is stopping.
    pub fn check_placeholders(&mut self, table: &mut SlotTable) -> Result<()> {
        table.follow_ticket_logs(&mut self.requests.connections);
        for slot in &mut table.slots {
            let connection_id = slot.state.get_placeholder_connection();
            let proxy = connection_id.and_then(|connection_id| self.requests.connections.find_proxy(connection_id));
            if proxy.is_some_and(|proxy| proxy.is_stopping) {
                slot.state.defer_placeholder(self.context, self.requests, Duration::ZERO);
                self.move_placeholder(slot, table.epoch)?;
            } else if let SlotState::PlaceholderRequested(attempt) = &slot.state
                && (attempt.has_lost_connection(self.context.now, self.requests)
                    || attempt.is_stalled(self.context.now, self.requests)
                    || !self.view.has_vote_quorum(attempt.get_groups().validators))
            {
                slot.state.defer_placeholder(self.context, self.requests, DEFERRAL);
            }
        }
        Ok(())
    }

    /// Moves the placeholder of `slot` to the proxy that a new one would get, and returns whether it has.
    fn move_placeholder(&mut self, slot: &mut Slot, epoch: Epoch) -> Result<bool> {
        let Ok(roster) = self.view.get_roster(epoch) else { return Ok(false) };
        let (id, expected_tag) = (slot.derive_reservable_id(self.secret, epoch, roster), slot.expected_tag);
        if let SlotState::PlaceholderHeld(placeholder, _) | SlotState::PlaceholderDeferred(placeholder, _) =
            &mut slot.state
            && let Some(attempt) =
                Attempt::for_placeholder(self.context, self.requests, self.view, id, roster, expected_tag)?
            && let Some(target_id) = attempt.get_placeholder_connection().filter(|&id| id != placeholder.connection_id)
            && let Some(target) = self.requests.connections.find_proxy(target_id)
            && let (ticket, moved) = placeholder.derive_move(epoch, target)
            && let Some(source) = self.requests.connections.find_proxy_mut(placeholder.connection_id)
        {
            source.send_ticket(self.context, ticket);
            *placeholder = moved;
            let next_state = std::mem::replace(&mut slot.state, SlotState::Abandoned);
            slot.state = SlotState::PlaceholderMoving(source.connection_id, ticket, Box::new(next_state));
            return Ok(true);
        }
        Ok(false)
    }

    /// Sends the requests for placeholders that are due.
    pub fn advance_placeholders(&mut self, table: &mut SlotTable, latencies: &Latencies) -> Result<()> {
        for slot in &mut table.slots {
            let SlotState::PlaceholderRequested(attempt) = &mut slot.state else { continue };
            match attempt.get_due_turn(self.context, self.requests, self.backlog, false) {
                None => {}
                Some(Turn::Paced) => {
                    slot.state.defer_placeholder(self.context, self.requests, DEFERRAL);
                    self.context.wake_at(self.context.now);
                }
                Some(turn) => {
                    let has_left = attempt.send_next(self.context, self.requests, self.view, turn, latencies)?;
                    let connections = &self.requests.connections;
                    let proxy = attempt.get_placeholder_connection().and_then(|id| connections.find_proxy(id));
                    // Only its own proxy can carry the request. If that answers but seems isolated, a message would wait for it.
                    if !has_left
                        && !attempt.has_open_request()
                        && proxy.is_some_and(|proxy| !proxy.is_overdue(self.context.now))
                    {
                        slot.state.defer_placeholder(self.context, self.requests, DEFERRAL);
                        self.context.wake_at(self.context.now);
                    }
                }
            }
        }
        Ok(())
    }
}

impl SlotTable {
    fn count_risked_ids(&self) -> usize {
        self.slots.iter().filter(|slot| slot.state.has_unspent_placeholder()).count()
    }

    /// Makes the oldest deferred placeholder due for a new call to `prepare`, unless that can take a further id. Its message
    /// would otherwise make the same request, only later.
    pub fn end_deferral(&mut self, now: Timestamp) {
        let is_exhausted = self.count_risked_ids() >= MAX_RISKED_IDS;
        let retry_times = self.slots.iter_mut().filter_map(|slot| match &mut slot.state {
            SlotState::PlaceholderDeferred(_, retry_time) => Some(retry_time),
            _ => None,
        });
        if let Some(retry_time) = retry_times.min().filter(|_| is_exhausted) {
            *retry_time = now;
        }
    }

    /// Gives each placeholder the connection that has its ticket log now, and gives it up if its proxy has lost that log.
    /// It first ends the moves whose echo has arrived or never will.
    pub fn follow_ticket_logs(&mut self, connections: &mut Connections) {
        for slot in &mut self.slots {
            if let SlotState::PlaceholderMoving(connection_id, ticket, next_state) = &mut slot.state {
                match connections.find_proxy_mut(*connection_id).map(|proxy| proxy.take_echo(ticket)) {
                    Some(true) => slot.state = std::mem::replace(next_state, SlotState::Abandoned),
                    Some(false) => {}
                    None => slot.state = SlotState::Abandoned,
                }
            }
            if let SlotState::PlaceholderHeld(placeholder, _) | SlotState::PlaceholderDeferred(placeholder, _) =
                &mut slot.state
                && let Some(proxy) = connections.find_admitted_proxy(placeholder.proxy_id)
            {
                placeholder.connection_id = proxy.connection_id;
                if proxy.admission.ticket_log_id != placeholder.ticket_log_id {
                    slot.state = SlotState::Abandoned;
                }
            }
        }
    }

    pub fn keep_placeholders(self, context: &mut Context) {
        for slot in self.slots.into_iter().filter(|slot| slot.state.has_unspent_placeholder()) {
            let state = match &slot.state {
                SlotState::PlaceholderRequested(attempt) => attempt.get_requested_placeholder(),
                _ => None,
            };
            let state =
                state.map_or(slot.state, |placeholder| SlotState::PlaceholderDeferred(placeholder, context.now));
            context.kept_placeholders.push(KeptPlaceholder { epoch: self.epoch, nullifier: slot.nullifier, state });
        }
    }

    /// Takes the kept placeholders of this epoch, and drops the earlier ones.
    pub fn restore_placeholders(&mut self, context: &mut Context) {
        for kept in context.kept_placeholders.extract_if(.., |kept| kept.epoch <= self.epoch) {
            if let Some(slot) = self.slots.iter_mut().find(|slot| slot.nullifier == kept.nullifier && slot.is_unbound())
            {
                slot.state = kept.state;
            }
        }
    }

    /// Returns `reply` unless it answers the request for one of this table's placeholders.
    pub fn handle_placeholder_reply(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        backlog: &mut Backlog,
        latencies: &mut Latencies,
        reply: Reply,
    ) -> Option<Reply> {
        for slot in &mut self.slots {
            let SlotState::PlaceholderRequested(attempt) = &mut slot.state else { continue };
            let Some(request) = attempt.take_request(reply.request_id) else { continue };
            match attempt.handle_reply(context, requests, backlog, latencies, request, reply) {
                Outcome::Undecided => {}
                Outcome::PlaceholderGranted(placeholder, coordinator_id) => {
                    slot.state = SlotState::PlaceholderHeld(placeholder, coordinator_id);
                }
                Outcome::Conflict => {
                    attempt.cancel_requests(context, requests);
                    (slot.state, slot.job) = (SlotState::Foreign, None);
                }
                _ => slot.state.defer_placeholder(context, requests, DEFERRAL),
            }
            return None;
        }
        Some(reply)
    }
}

impl SlotState {
    pub fn get_placeholder_connection(&self) -> Option<ConnectionId> {
        match self {
            Self::PlaceholderRequested(attempt) => attempt.get_placeholder_connection(),
            Self::PlaceholderMoving(connection_id, ..) => Some(*connection_id),
            Self::PlaceholderHeld(placeholder, _) | Self::PlaceholderDeferred(placeholder, _) => {
                Some(placeholder.connection_id)
            }
            _ => None,
        }
    }

    fn has_unspent_placeholder(&self) -> bool {
        matches!(self, Self::Abandoned) || self.get_placeholder_connection().is_some()
    }

    fn defer_placeholder(&mut self, context: &mut Context, requests: &mut Requests, delay: Duration) {
        if let Self::PlaceholderRequested(attempt) = self
            && let Some(placeholder) = attempt.get_requested_placeholder()
        {
            attempt.cancel_requests(context, requests);
            *self = Self::PlaceholderDeferred(placeholder, context.now + delay);
        }
    }
}
