//! Buys certificates for the parts of attachments, with the ids that messages have left.
//!
//! A part is encoded only once its id and proof are ready, because its bytes depend on the id. Its attempt then reserves that
//! id like a message's, and ends with the certificate.

use std::time::Duration;

use selkie_protocol::{Epoch, MESSAGE_LIMIT, PartName, Rejection, RejectionCode, Timestamp};

use super::attempt::{Attempt, Latencies, Message, Outcome, Subject};
use super::backlog::{Backlog, Turn};
use super::reservation_state::ReservationState;
use super::sending::{BLOCKED_VIEW_INTERVAL, Pass};
use super::slots::{Slot, SlotState, SlotTable};
use crate::attachment::descriptor::Header;
use crate::core::context::{Context, MAX_RUNNING_PROOFS, ProofJob};
use crate::core::requests::{Reply, Requests};
use crate::core::roots::Roots;
use crate::core::transfers::Uploads;
use crate::{Content, Result};

/// Parts leave this many unused ids of each epoch to messages. They also skip the first ones, so that all devices together do.
const KEPT_ID_COUNT: u16 = 4;
/// For this long after a text, parts take at most half of an epoch's ids, because more texts are likely.
const CONVERSATION_TIME: Duration = Duration::from_secs(90);
/// They get the rest this long before the epoch's end.
const RELEASE_LEAD: Duration = Duration::from_secs(12);
/// After this many `NO_QUORUM` refusals, a part takes another id.
const MAX_QUORUM_REFUSALS: u32 = 5;

struct PartAttempt {
    name: PartName,
    attempt: Attempt,
    /// Whether a relay has refused it as overload.
    is_deferred: bool,
}

#[derive(Default)]
pub struct Parts {
    attempts: Vec<PartAttempt>,
    /// Their own, so that no failure of a part delays a message.
    backlog: Backlog,
    /// Parts wait for this epoch, because two coordinators have refused one for good.
    first_epoch: Epoch,
    conversation_end_time: Timestamp,
    /// The last epoch in which parts have taken ids, and how many.
    taken_ids: (Epoch, u16),
}

impl Parts {
    pub fn has_attempt(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub fn record_message(&mut self, now: Timestamp, content: &Content) {
        if content.text.as_ref().is_some_and(|(_, payload)| Header::decode_prefix(payload).is_none()) {
            self.conversation_end_time = now + CONVERSATION_TIME;
        }
    }

    /// Returns how many more ids of `epoch` a conversation leaves to parts.
    fn count_allowed_ids(&mut self, context: &mut Context, epoch: Epoch) -> usize {
        if self.taken_ids.0 != epoch {
            self.taken_ids = (epoch, 0);
        }
        let is_unlimited =
            context.is_due(self.conversation_end_time) || context.is_network_time_due(epoch.end_time() - RELEASE_LEAD);
        if is_unlimited { usize::MAX } else { (MESSAGE_LIMIT / 2).saturating_sub(self.taken_ids.1).into() }
    }

    /// It runs after the messages have claimed their ids of `table`.
    pub fn advance(
        &mut self,
        pass: &mut Pass,
        table: &mut SlotTable,
        uploads: &mut Uploads,
        latencies: &Latencies,
    ) -> Result<()> {
        let has_ended = |PartAttempt { name, attempt, .. }: &mut PartAttempt| {
            let lacks_quorum =
                !pass.view.has_vote_quorum(attempt.get_groups().validators) && attempt.has_failed_request();
            !uploads.has_part(*name)
                || lacks_quorum
                || attempt.no_quorum_count >= MAX_QUORUM_REFUSALS
                || pass.context.is_network_time_due(attempt.epoch().close_time())
        };
        for mut ended in Vec::from_iter(self.attempts.extract_if(.., has_ended)) {
            ended.attempt.cancel_requests(pass.context, pass.requests);
            uploads.abandon_part(ended.name);
            pass.context.wake_at(pass.context.now);
        }
        if table.epoch >= self.first_epoch && self.attempts.iter().all(|part| !part.is_deferred) {
            let ready_count = uploads.count_ready_parts(table.epoch);
            let allowed_count = if ready_count > 0 { self.count_allowed_ids(pass.context, table.epoch) } else { 0 };
            for _ in 0..ready_count.min(allowed_count) {
                let attempt = pass.start_part_attempt(table, uploads)?;
                self.taken_ids.1 += u16::from(attempt.is_some());
                self.attempts.extend(attempt);
            }
        }
        for PartAttempt { attempt, is_deferred, .. } in &mut self.attempts {
            if let Some(turn) = attempt.get_due_turn(pass.context, pass.requests, &self.backlog, *is_deferred)
                && attempt.send_next(pass.context, pass.requests, pass.view, turn, latencies)?
                && turn == Turn::Paced
            {
                self.backlog.record_paced_request(pass.context);
            }
        }
        Ok(())
    }

    pub fn has_request(&self, reply: &Reply) -> bool {
        self.attempts.iter().any(|part| part.attempt.has_request(reply.request_id))
    }

    pub fn handle_reply(
        &mut self,
        (context, requests, roots): (&mut Context, &mut Requests, &mut Roots),
        (uploads, latencies): (&mut Uploads, &mut Latencies),
        table: Option<&mut SlotTable>,
        reply: Reply,
    ) {
        let Some((index, request)) = (self.attempts.iter_mut().enumerate())
            .find_map(|(index, part)| Some((index, part.attempt.take_request(reply.request_id)?)))
        else {
            return;
        };
        let PartAttempt { name, attempt, is_deferred } = &mut self.attempts[index];
        let (name, epoch) = (*name, attempt.epoch());
        let certificate = match attempt.handle_reply(context, requests, &mut self.backlog, latencies, request, reply) {
            Outcome::Certified(certificate) => Some(certificate),
            Outcome::Conflict | Outcome::Refused(Rejection { code: RejectionCode::NullifierUsed, .. }) => {
                table
                    .filter(|table| table.epoch == epoch)
                    .into_iter()
                    .for_each(|table| table.record_conflict(attempt.id.message_id));
                None
            }
            Outcome::StaleRoot => {
                roots.discard_paths();
                None
            }
            Outcome::Refused(_) => {
                roots.discard_paths();
                self.first_epoch = epoch.next();
                None
            }
            Outcome::Deferred => {
                *is_deferred = true;
                return;
            }
            _ => return,
        };
        self.attempts.remove(index).attempt.cancel_requests(context, requests);
        match certificate {
            Some(certificate) => uploads.record_certificate(name, certificate),
            None => uploads.abandon_part(name),
        }
    }
}

impl Pass<'_> {
    /// Claims an id for the next part, and binds it once its proof is prepared. The binding is on disk before the share exists.
    fn start_part_attempt(&mut self, table: &mut SlotTable, uploads: &mut Uploads) -> Result<Option<PartAttempt>> {
        let Some(proxy_id) = uploads.get_next_proxy() else { return Ok(None) };
        // The file's message needs an id outside the proxy's cells.
        let last_message_id = {
            let mut slots =
                table.list_unbound().filter(|slot| !slot.is_claimed && !self.is_validator(table.epoch, slot, proxy_id));
            slots.next().filter(|_| slots.next().is_none()).map(|slot| slot.message_id)
        };
        let is_kept = |slot: &Slot| slot.message_id < KEPT_ID_COUNT || Some(slot.message_id) == last_message_id;
        let is_free = |slot: &Slot| matches!(slot.state, SlotState::Free) && !is_kept(slot);
        if table.list_unbound().filter(|slot| !slot.is_claimed).count() <= KEPT_ID_COUNT.into() {
            return Ok(None);
        }
        let choice = self.view.get_roster(table.epoch).ok().and_then(|roster| {
            let has_quorum = |slot: &Slot| self.view.has_vote_quorum(roster.get_validators(&slot.nullifier));
            Some((roster, table.choose_slot(|slot| (is_free(slot) && has_quorum(slot)).then(|| slot.rank_proof()))?))
        });
        let Some((roster, index)) = choice else {
            if table.choose_slot(|slot| is_free(slot).then_some(())).is_some() {
                self.requests.connections.poll_view(self.context, BLOCKED_VIEW_INTERVAL);
            }
            return Ok(None);
        };
        // One prover stays free for messages.
        if table.slots[index].job.is_none() && self.context.running_proof_count + 1 >= MAX_RUNNING_PROOFS {
            return Ok(None);
        }
        table.claim_slot(self.context, self.roots, self.secret, index)?;
        if !self.requests.view().has_opened(self.context.now, table.epoch) {
            self.requests.connections.request_missing_times(self.context);
            self.requests.connections.poll_view(self.context, BLOCKED_VIEW_INTERVAL);
            return Ok(None);
        }
        let (epoch, slot) = (table.epoch, &mut table.slots[index]);
        if slot.rank_proof() > 0 || !self.requests.connections.is_admitted() {
            return Ok(None);
        }
        let Some(part) =
            uploads.start_part(self.context, &mut self.requests.connections, roster, (epoch, slot.nullifier))?
        else {
            return Ok(None);
        };
        let (claim, prepared) = ProofJob::take_prepared(&mut slot.job).expect("the proof is prepared");
        let x = part.compute_signal();
        if !self.context.store.bind_signal(epoch, slot.message_id, x)? {
            slot.state = SlotState::Foreign;
            uploads.abandon_part(part.name);
            self.context.wake_at(self.context.now);
            return Ok(None);
        }
        slot.state = SlotState::Bound(*x.as_bytes());
        let (id, message) =
            (slot.derive_reservable_id(self.secret, epoch, roster), Message::new(Subject::Part(part), claim, prepared));
        let attempt = Attempt::new(id, Some(message), ReservationState::SignalRequested, roster.clone());
        Ok(Some(PartAttempt { name: part.name, attempt, is_deferred: false }))
    }
}
