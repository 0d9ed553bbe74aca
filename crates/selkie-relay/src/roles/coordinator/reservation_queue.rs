//! Shares a coordinator's [`ReservationRate`] among the relays that forward reservations to it.
//!
//! Reservations fill the same links and disks as votes, so their rounds have [`Windows`] too. These are separate, so that
//! a flood takes no room from messages.
//!
//! The excess gets an unsealed `OVERLOADED`, on which each second hop throttles the proxy that has sent it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{
    Epoch, GroupId, MAX_RESERVATION_BATCH, Rejection, RelayId, Reservation, Roster, TokenBucket, wire,
};

use super::reserving::{Requester, ReservationRounds};
use super::window::Windows;
use super::{MAX_QUEUE_DELAY, MAX_QUEUED_REQUESTS, reject_overload};
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::fair_queue::FairQueue;
use crate::common::pacer::{Pacer, RESERVATION_SLOT};
use crate::common::stream::Responder;
use crate::roles::shared::forwarding::Priority;
use crate::roles::shared::reservation_rate::ReservationRate;
use crate::roles::shared::vote_request::find_shared_group;

/// For each epoch and cell. That allows a seat its whole rate while a round takes up to 400 ms.
const MAX_OPEN_RESERVATIONS: usize = 1024;

struct QueuedReservation {
    reservation: Reservation,
    responder: Responder,
    deadline: Duration,
}

/// The reservations of one epoch and cell.
struct CellQueue {
    roster: Arc<Roster>,
    quota: TokenBucket,
    /// One for each [`Priority`]. A proxy marks a member's excess as hedges, which get the spare rate.
    queues: [FairQueue<RelayId, QueuedReservation>; Priority::COUNT],
    /// First requests and retries take turns.
    is_retry_next: bool,
    pacer: Pacer,
    rounds: ReservationRounds,
}

impl CellQueue {
    /// The newest of a source goes first, so that a flood's standing queue expires and delays nothing.
    fn start_rounds(&mut self, context: &mut Context, windows: &mut Windows) {
        if self.choose_class(windows).is_none() || !self.has_capacity(context, 0) || !self.is_batch_due(context) {
            return;
        }
        // A roster without fixed cells has many groups.
        let (mut batches, mut batched_count) = (BTreeMap::<GroupId, Vec<_>>::new(), 0);
        while let Some(priority) = self.choose_class(windows)
            && self.has_capacity(context, batched_count)
            && let Some(QueuedReservation { reservation, responder, .. }) = self.queues[priority as usize].pop_newest()
        {
            self.quota.charge(context.uptime, 1.0);
            self.is_retry_next = priority == Priority::First;
            windows.add_attempt(priority);
            batched_count += 1;
            let batch = batches.entry(self.roster.get_validators(reservation.key.locator()).id()).or_default();
            batch.push((reservation, Requester::new(responder, priority)));
            if batch.len() == MAX_RESERVATION_BATCH {
                batched_count -= batch.len();
                self.rounds.start_round(context, windows, self.roster.clone(), std::mem::take(batch));
            }
        }
        for batch in batches.into_values().filter(|batch| !batch.is_empty()) {
            self.rounds.start_round(context, windows, self.roster.clone(), batch);
        }
    }

    /// Whether another reservation may start, beside `batched_count` that have no round yet.
    fn has_capacity(&mut self, context: &mut Context, batched_count: usize) -> bool {
        self.rounds.count_reservations() + batched_count < MAX_OPEN_RESERVATIONS
            && self.quota.get_refill_delay(context.uptime).is_none_or(|delay| context.is_due(context.uptime + delay))
    }

    /// A retry has lost time already.
    fn is_batch_due(&mut self, context: &mut Context) -> bool {
        let queued_count: usize = self.queues.iter().map(FairQueue::len).sum();
        if queued_count > self.queues[Priority::First as usize].len() {
            self.pacer.expedite_batch();
        }
        queued_count >= MAX_RESERVATION_BATCH || self.pacer.take_slot(context)
    }

    fn choose_class(&self, windows: &Windows) -> Option<Priority> {
        let order = self.is_retry_next.then_some(Priority::Retry).into_iter().chain(Priority::ALL);
        order.into_iter().find(|&priority| self.queues[priority as usize].len() > 0 && windows.has_room(priority))
    }

    fn flush(&mut self, context: &mut Context, windows: &mut Windows) {
        self.rounds.advance_rounds(context, windows);
        // A new round sends a frame to this relay's validator, so another flush follows and sets its timers.
        self.start_rounds(context, windows);
        for queue in &mut self.queues {
            for expired in queue.take_expired(|queued| context.is_due(queued.deadline)) {
                expired.responder.refuse_openly(context, reject_overload());
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.rounds.count_reservations() == 0 && self.queues.iter().all(|queue| queue.len() == 0)
    }
}

#[derive(Default)]
pub struct ReservationQueues {
    cells: BTreeMap<(Epoch, Option<GroupId>), CellQueue>,
    windows: Windows,
}

impl ReservationQueues {
    pub fn queue_reservation(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        reservation: &wire::Reservation,
        responder: Responder,
        priority: Priority,
    ) {
        let (reservation, cell) = match self.find_cell(context, chain, reservation) {
            Ok(found) => found,
            Err(rejection) => return responder.refuse(context, rejection),
        };
        let (source, deadline) = (responder.key.proxy, context.uptime + MAX_QUEUE_DELAY);
        let queue = &mut cell.queues[priority as usize];
        if let Some(shed) = queue.push(source, QueuedReservation { reservation, responder, deadline }) {
            shed.responder.refuse_openly(context, reject_overload());
        }
    }

    fn find_cell(
        &mut self,
        context: &Context,
        chain: &Chain,
        reservation: &wire::Reservation,
    ) -> Result<(Reservation, &mut CellQueue), Rejection> {
        let (key_proof, reservation) = (&reservation.key_proof, Reservation::from_wire(reservation)?);
        if context.is_clock_checked {
            reservation.epoch.check_within(&context.now.open_epochs())?;
        }
        let group = find_shared_group(context, chain, context.id, reservation.epoch, reservation.key.locator())?;
        let roster = chain.get_roster(reservation.epoch)?;
        reservation.key.check_proof(key_proof, roster, context.id)?;
        let rate = ReservationRate::new(roster, group, context.id);
        let cell = self.cells.entry((reservation.epoch, rate.cell_id)).or_insert_with(|| CellQueue {
            roster: roster.clone(),
            quota: TokenBucket::new(rate.for_coordinator()),
            queues: std::array::from_fn(|_| FairQueue::new(MAX_QUEUED_REQUESTS)),
            is_retry_next: false,
            pacer: Pacer::new(RESERVATION_SLOT),
            rounds: ReservationRounds::default(),
        });
        // A restore of the registry can change the roster of an open epoch.
        cell.roster = roster.clone();
        Ok((reservation, cell))
    }

    pub fn handle_answer(&mut self, context: &mut Context, validator: RelayId, answer: wire::ReservationAnswer) {
        if let Some(cell) = self.cells.values_mut().find(|cell| cell.rounds.contains(answer.request_id)) {
            cell.rounds.handle_answer(context, &mut self.windows, validator, answer);
        }
    }

    /// Ends the rounds that are decided, starts those that the rate allows, and refuses what has waited too long.
    pub fn flush(&mut self, context: &mut Context) {
        self.cells.retain(|(epoch, _), cell| {
            cell.flush(context, &mut self.windows);
            !cell.is_idle() || context.now.open_epochs().contains(epoch)
        });
        self.windows.are_links_slow = context.peers.are_links_slow();
        self.windows.advance_time(context.uptime);
    }
}
