//! Takes messages from the outbox to acceptance: the same bytes under the same nullifier, else under another
//! nullifier, else in the next epoch. No id is bound while the view shows that its message would find no quorum.

mod attempt;
mod slots;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::{
    EPOCH_DURATION, Envelope, Epoch, MESSAGE_LIMIT, Rejection, RejectionCode, Roster, Tag, Timestamp,
};
use selkie_rln::{IdentitySecret, Signal};

use self::attempt::{Attempt, Groups, Outcome};
use self::slots::{Slot, SlotTable};
use super::context::{Context, ProofJob};
use super::proxies::{Proxies, Reply};
use super::roots::Roots;
use crate::store::Outgoing;
use crate::{MessageUid, NetworkView, Result};

/// How much of the outbox is in memory. Several epochs' worth, so that blocked channels hold up no others.
const MAX_QUEUED_MESSAGES: usize = 128;
/// How long a call to `prepare` keeps a proof ready.
const PREPARE_LIFETIME: Duration = Duration::from_secs(120);
const MAX_PREPARED_PROOFS: usize = 8;
/// A proof that was prepared in one epoch is still used this far into the next.
const PREPARED_PROOF_GRACE: Duration = Duration::from_secs(3);
/// An attempt ends this long before validators close its epoch.
const CLOSE_MARGIN: Duration = Duration::from_secs(3);
/// How long before an epoch a recent sender fetches its root, which is fixed 10 s before it.
const ROOT_PREFETCH_LEAD: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(7);
/// How often the view is fetched while a message waits for a quorum or a roster.
const BLOCKED_VIEW_INTERVAL: Duration = Duration::from_secs(1);
/// After this many `NO_QUORUM` refusals that the view does not explain, a spare id is tried.
const MAX_UNEXPLAINED_REFUSALS: u32 = 5;

pub struct Sender {
    secret: IdentitySecret,
    /// Oldest first.
    queue: Vec<Sending>,
    last_sequence: i64,
    /// Whether the outbox may have pending messages after `last_sequence`.
    pub is_outbox_changed: bool,
    current: Option<SlotTable>,
    previous: Option<SlotTable>,
    /// When each call to `prepare` that no message has followed expires.
    prepare_expiry_times: VecDeque<Timestamp>,
    last_use_time: Option<Timestamp>,
    root_prefetch_lead: Duration,
    /// A moving average of the time from a request to its acceptance.
    average_latency: Duration,
}

/// A pending message.
struct Sending {
    outgoing: Outgoing,
    draft: Option<Draft>,
    attempt: Option<Attempt>,
    /// An id that this message has given up.
    abandoned: Option<(Epoch, u16)>,
    /// The message waits for this epoch, because it was refused for good but an earlier attempt may be stored.
    first_epoch: Epoch,
}

/// A message encrypted for one epoch.
#[derive(Clone)]
struct Draft {
    epoch: Epoch,
    tag: Tag,
    ciphertext: Bytes,
    x: Signal,
}

/// What the steps of one pass share.
struct Pass<'a> {
    context: &'a mut Context,
    proxies: &'a mut Proxies,
    roots: &'a mut Roots,
    view: &'a NetworkView,
    secret: &'a IdentitySecret,
    /// The current epoch's unbound ids, less one for each message that has no attempt.
    spare_id_count: usize,
}

impl Sender {
    pub fn new(secret: IdentitySecret) -> Self {
        Self {
            secret,
            queue: Vec::new(),
            last_sequence: 0,
            is_outbox_changed: true,
            current: None,
            previous: None,
            prepare_expiry_times: VecDeque::new(),
            last_use_time: None,
            root_prefetch_lead: ROOT_PREFETCH_LEAD.start,
            average_latency: Duration::ZERO,
        }
    }

    pub fn handle_prepare(&mut self, now: Timestamp) {
        if self.prepare_expiry_times.len() == MAX_PREPARED_PROOFS {
            self.prepare_expiry_times.pop_front();
        }
        self.prepare_expiry_times.push_back(now + PREPARE_LIFETIME);
        self.last_use_time = Some(now);
    }

    /// Whether a request is under way for any message.
    pub fn has_attempt(&self) -> bool {
        self.queue.iter().any(|sending| sending.attempt.is_some())
    }

    pub fn list_proof_jobs(&mut self) -> impl Iterator<Item = &mut ProofJob> {
        let tables = self.current.iter_mut().chain(&mut self.previous);
        tables.flat_map(|table| &mut table.slots).filter_map(|slot| slot.job.as_mut())
    }

    pub fn advance(&mut self, context: &mut Context, proxies: &mut Proxies, roots: &mut Roots) -> Result<()> {
        self.load_outbox(context)?;
        self.prepare_expiry_times.retain(|&time| context.now < time);
        let Some(view) = proxies.get_view() else { return Ok(()) };
        if !self.queue.is_empty() || !self.prepare_expiry_times.is_empty() {
            self.rotate_tables(context)?;
            let current = self.current.as_mut().expect("rotate_tables has loaded the table");
            let waiting_count = self.queue.iter().filter(|sending| sending.attempt.is_none()).count();
            let spare_id_count = current.count_unbound().saturating_sub(waiting_count);
            let pass = &mut Pass { context, proxies, roots, view: &view, secret: &self.secret, spare_id_count };
            for sending in &mut self.queue {
                sending.advance(pass, current, self.previous.as_mut(), 2 * self.average_latency)?;
            }
            (0..self.prepare_expiry_times.len()).try_for_each(|_| pass.prepare_spare_proof(current))?;
            current.release_slots();
        }
        self.prefetch_root(context, proxies, roots, &view);
        Ok(())
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        proxies: &mut Proxies,
        roots: &mut Roots,
        reply: Reply,
    ) -> Result<()> {
        let Some((index, attempt, sent_time)) = self.queue.iter_mut().enumerate().find_map(|(index, sending)| {
            let attempt = sending.attempt.as_mut()?;
            attempt.get_sent_time(reply.request_id).map(|sent_time| (index, attempt, sent_time))
        }) else {
            return Ok(());
        };
        let (epoch, message_id) = (attempt.envelope.epoch(), attempt.message_id);
        let outcome = attempt.handle_reply(context, proxies, reply);
        let sending = &mut self.queue[index];
        if !matches!(outcome, Outcome::Undecided) {
            sending.end_attempt(context, proxies);
        }
        match outcome {
            Outcome::Undecided => {}
            Outcome::Accepted => {
                context.store.accept_message(sending.outgoing.uid, epoch, context.environment.keeps_history)?;
                self.average_latency = (self.average_latency * 3 + context.now.duration_since(sent_time)) / 4;
                self.remove_message(context, index);
            }
            Outcome::StaleRoot => roots.discard_paths(),
            Outcome::Refused(rejection) if rejection.code == RejectionCode::NullifierUsed => {
                // Another copy of the identity is sending, so any other id of the epoch may be in use too.
                (sending.abandoned, sending.first_epoch) = (Some((epoch, message_id)), epoch.next());
                context.store.invalidate_bindings()?;
                context.store.skip_used_epochs(context.get_network_time())?;
                self.current = None;
            }
            Outcome::Refused(rejection) => {
                // A new root shows whether the member was removed.
                roots.discard_paths();
                roots.require_admission_path(context);
                if sending.outgoing.was_attempted {
                    sending.first_epoch = epoch.next();
                } else {
                    context.store.reject_message(sending.outgoing.uid, &rejection)?;
                    self.remove_message(context, index);
                }
            }
        }
        Ok(())
    }

    fn remove_message(&mut self, context: &mut Context, index: usize) {
        self.is_outbox_changed |= self.queue.len() == MAX_QUEUED_MESSAGES;
        self.queue.remove(index);
        context.revision += 1;
    }

    fn load_outbox(&mut self, context: &mut Context) -> Result<()> {
        if !std::mem::take(&mut self.is_outbox_changed) {
            return Ok(());
        }
        for outgoing in context.store.load_pending(self.last_sequence, MAX_QUEUED_MESSAGES - self.queue.len())? {
            self.last_sequence = outgoing.sequence;
            self.queue.push(Sending { outgoing, draft: None, attempt: None, abandoned: None, first_epoch: Epoch(0) });
            self.prepare_expiry_times.pop_front();
            (self.last_use_time, context.last_activity_time) = (Some(context.now), context.now);
        }
        Ok(())
    }

    fn rotate_tables(&mut self, context: &mut Context) -> Result<()> {
        let network_time = context.get_network_time();
        let epoch = network_time.epoch();
        if self.current.as_ref().is_none_or(|table| table.epoch != epoch) {
            self.previous = self.current.replace(SlotTable::load(context, &self.secret, epoch)?);
            self.root_prefetch_lead = context.draw_duration(ROOT_PREFETCH_LEAD);
        }
        self.previous.take_if(|table| {
            table.epoch != epoch.previous() || network_time >= epoch.start_time() + PREPARED_PROOF_GRACE
        });
        context.is_network_time_due(epoch.end_time());
        Ok(())
    }

    /// Fetches the next epoch's root and roster ahead of time, if the member has sent within an epoch's length.
    fn prefetch_root(&mut self, context: &mut Context, proxies: &mut Proxies, roots: &mut Roots, view: &NetworkView) {
        let is_recent = self.last_use_time.is_some_and(|time| context.now < time + EPOCH_DURATION);
        let next_epoch = context.get_network_time().epoch().next();
        if (is_recent || !self.queue.is_empty())
            && context.is_network_time_due(next_epoch.start_time() - self.root_prefetch_lead)
        {
            if roots.is_settled(next_epoch) {
                roots.require_message_path(context, next_epoch);
            }
            if view.get_roster(next_epoch).is_err() {
                proxies.poll_view(context, BLOCKED_VIEW_INTERVAL);
            }
        }
    }
}

impl Sending {
    fn advance(
        &mut self,
        pass: &mut Pass,
        current: &mut SlotTable,
        previous: Option<&mut SlotTable>,
        usual_latency: Duration,
    ) -> Result<()> {
        if self.attempt.as_ref().is_some_and(|attempt| pass.is_hopeless(attempt)) {
            self.end_attempt(pass.context, pass.proxies);
        }
        self.try_spare_id(pass, current);
        if let Some(previous) = previous.filter(|_| self.attempt.is_none() && !self.outgoing.was_attempted) {
            self.start_attempt(pass, previous, true)?;
        }
        if self.attempt.is_none() && self.first_epoch <= current.epoch {
            self.start_attempt(pass, current, false)?;
        }
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.is_send_due(pass.context, pass.proxies))
        else {
            return Ok(());
        };
        if pass.view.has_write_quorum(attempt.get_groups().stores) {
            return attempt.send_next(pass.context, pass.proxies, pass.view, usual_latency);
        }
        pass.wait_for_view();
        Ok(())
    }

    /// Gives up an id whose validators keep refusing although the proxy reaches them, but only once per epoch and
    /// while half of the quota is unused: the missing quorum may be that of the stores, which no other id changes.
    fn try_spare_id(&mut self, pass: &mut Pass, current: &SlotTable) {
        let Some(attempt) = &self.attempt else { return };
        if attempt.no_quorum_count >= MAX_UNEXPLAINED_REFUSALS
            && attempt.get_groups().is_strict
            && self.abandoned.is_none_or(|(epoch, _)| epoch != current.epoch)
            && pass.spare_id_count > usize::from(MESSAGE_LIMIT / 2)
        {
            pass.spare_id_count -= 1;
            self.abandoned = Some((attempt.envelope.epoch(), attempt.message_id));
            self.end_attempt(pass.context, pass.proxies);
        }
    }

    /// Reserves the best id of `table`, and binds it once its proof is prepared.
    fn start_attempt(&mut self, pass: &mut Pass, table: &mut SlotTable, is_prepared_only: bool) -> Result<()> {
        let draft = self.get_draft(table.epoch)?;
        let roster = pass.view.get_roster(table.epoch).ok();
        let Some(roster) = roster.filter(|roster| pass.view.has_write_quorum(roster.get_stores(draft.tag.prefix())))
        else {
            pass.wait_for_view();
            return Ok(());
        };
        let is_usable = |slot: &Slot| slot.can_carry(&draft.x) && (!is_prepared_only || slot.rank_proof() == 0);
        let rank = |slot: &Slot| is_usable(slot).then(|| pass.rank_slot(roster, &draft, slot, self.abandoned))?;
        let Some(index) = table.choose_slot(rank) else {
            if table.choose_slot(|slot| is_usable(slot).then_some(())).is_some() {
                pass.wait_for_view();
            }
            return Ok(());
        };
        if !is_prepared_only {
            table.reserve_slot(pass.context, pass.roots, pass.secret, index)?;
        }
        if pass.proxies.is_admitted() {
            self.attempt = pass.bind_slot(&mut table.slots[index], draft, roster, self.outgoing.uid)?;
        }
        Ok(())
    }

    fn get_draft(&mut self, epoch: Epoch) -> Result<Draft> {
        if let Some(draft) = self.draft.as_ref().filter(|draft| draft.epoch == epoch) {
            return Ok(draft.clone());
        }
        let Outgoing { invite, uid, payload, .. } = &self.outgoing;
        let (tag, ciphertext) = (invite.derive_tag(epoch), invite.encrypt(epoch, *uid, payload)?);
        let x = Envelope::compute_signal(epoch, &tag, &ciphertext);
        Ok(self.draft.insert(Draft { epoch, tag, ciphertext, x }).clone())
    }

    fn end_attempt(&mut self, context: &mut Context, proxies: &mut Proxies) {
        if let Some(mut attempt) = self.attempt.take() {
            attempt.cancel_requests(context, proxies);
            self.outgoing.was_attempted |= attempt.unresolved_count > 0;
            context.revision += 1;
        }
    }
}

impl Pass<'_> {
    fn wait_for_view(&mut self) {
        self.proxies.poll_view(self.context, BLOCKED_VIEW_INTERVAL);
    }

    /// Whether another nullifier or the next epoch has a better chance than a further request.
    fn is_hopeless(&mut self, attempt: &Attempt) -> bool {
        let (epoch, groups) = (attempt.envelope.epoch(), attempt.get_groups());
        let network_time = self.context.get_network_time();
        let lacks_quorum = !self.view.has_vote_quorum(groups.validators)
            || (network_time >= epoch.end_time() && !self.view.has_write_quorum(groups.stores));
        self.context.is_network_time_due(epoch.close_time() - CLOSE_MARGIN)
            || network_time < epoch.open_time()
            || (lacks_quorum && self.context.now >= attempt.next_send_time)
    }

    /// Orders the ids that `draft` can use, or returns `None` if the id's validators have no quorum.
    fn rank_slot(
        &self,
        roster: &Roster,
        draft: &Draft,
        slot: &Slot,
        abandoned: Option<(Epoch, u16)>,
    ) -> Option<impl Ord + use<>> {
        let groups = Groups::new(roster, roster.get_validators(&slot.nullifier), roster.get_stores(draft.tag.prefix()));
        let responsive = self.proxies.iter().filter(|proxy| !proxy.is_overdue(self.context.now));
        let carriers = responsive.map(|proxy| (groups.count_overlaps(proxy), !proxy.is_admitted()));
        let best_carrier = carriers.min().unwrap_or((usize::MAX, true));
        self.view.has_vote_quorum(groups.validators).then(|| {
            let needs_new_proxy = groups.is_strict && best_carrier.0 > 0;
            let is_abandoned = abandoned == Some((draft.epoch, slot.message_id));
            (is_abandoned, slot.binding.is_none(), needs_new_proxy, slot.rank_proof(), best_carrier)
        })
    }

    /// Finishes the slot's proof if it is prepared. The binding is on disk before the share exists.
    fn bind_slot(
        &mut self,
        slot: &mut Slot,
        draft: Draft,
        roster: &Arc<Roster>,
        uid: MessageUid,
    ) -> Result<Option<Attempt>> {
        let Some((claim, prepared)) = ProofJob::take_prepared(&mut slot.job) else { return Ok(None) };
        if !self.context.store.bind_message_id(draft.epoch, slot.message_id, draft.x, uid)? {
            // No signal is zero, so the slot is out of use.
            slot.binding = Some([0; 32]);
            self.context.wake_at(self.context.now);
            return Ok(None);
        }
        slot.binding = Some(*draft.x.as_bytes());
        let (nullifier, proof) = claim.finish_proof(self.secret, prepared, draft.x);
        let envelope = Envelope::new(draft.epoch, draft.tag, draft.ciphertext, nullifier)?;
        Ok(Some(Attempt::new(envelope, slot.message_id, proof, roster.clone())))
    }

    /// Keeps a proof ready for a message that does not exist yet.
    fn prepare_spare_proof(&mut self, table: &mut SlotTable) -> Result<()> {
        let Ok(roster) = self.view.get_roster(table.epoch) else { return Ok(()) };
        let index = table.choose_slot(|slot| {
            let has_quorum = || self.view.has_vote_quorum(roster.get_validators(&slot.nullifier));
            (slot.binding.is_none() && has_quorum()).then(|| slot.rank_proof())
        });
        index.map_or(Ok(()), |index| table.reserve_slot(self.context, self.roots, self.secret, index))
    }
}

/// The rejection of a message that the member's removal has stopped before any attempt left.
pub fn reject_removed_member(is_slashed: bool) -> Rejection {
    match is_slashed {
        true => Rejection::new(RejectionCode::Slashed, "the registry has removed the member"),
        false => Rejection::new(RejectionCode::Unauthorized, "the member has withdrawn"),
    }
}
