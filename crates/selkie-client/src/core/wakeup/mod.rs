//! Reads the texts that a push has announced.
//!
//! A wake-up has its own [`Requests`] and moves no cursor. So it works in a process that is suspended or leaves its messages to
//! another, and whatever it misses is read by the next catch-up.

mod admission;
mod reads;

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::push::WakeList;
use selkie_protocol::{Directory, Timestamp};

use self::admission::LateAdmission;
use self::reads::Reads;
use super::connections::Connections;
use super::context::Context;
use super::requests::Requests;
use super::view::ViewTracker;
use super::{ClientCore, Event};
use crate::store::WakePlan;
use crate::view::ClockOffset;
use crate::{PushResult, Result};

const WAKEUP_TIMEOUT: Duration = Duration::from_secs(15);
/// If no relay with a stored proof has admitted the phone by then, it proves itself to another.
const STORED_ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);
/// How far a gateway's clock may be ahead of the network's.
const MAX_GATEWAY_SKEW: Duration = Duration::from_secs(60);

/// How far a wake-up has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WakeupState {
    /// An announced text is being read.
    Reading,
    /// The device has missed wake-ups or a change of the inbox, or an invite was accepted, so all chats need a catch-up.
    NeedsCatchUp,
    /// Nothing is left to do but [`ClientCore::finish_wakeup`].
    Done,
}

pub struct Wakeup {
    list: WakeList,
    plan: WakePlan,
    reads: Reads,
    phase: Phase,
    start_time: Timestamp,
    has_proved: bool,
}

enum Phase {
    Starting,
    Proving(Box<LateAdmission>),
    Reading(Box<Requests>),
    /// Every read has found its text, or asked all stores.
    Answered,
    /// The network was out of reach, so the wake-ups stay unhandled.
    Failed,
}

impl ClientCore {
    /// Starts to read the texts that `list` announces, also while the core is suspended. It replaces an unfinished wake-up.
    pub fn start_wakeup(&mut self, now: Timestamp, list: WakeList) -> Result<()> {
        self.cancel_wakeup(now);
        self.context.clock_offset = self.store().load_clock_offset()?;
        // The clock can have been set during the sleep, so that the estimate would select an hour without an admission.
        let time = self.context.get_network_time();
        let is_ahead = !self.environment().may_prove
            && !self.store().has_admission(time)?
            && self.store().has_admission(list.time)?;
        if self.online.is_none() && (time + MAX_GATEWAY_SKEW < list.time || is_ahead) {
            self.context.clock_offset = ClockOffset(list.time.0.checked_signed_diff(now.0).unwrap_or_default());
        }
        let plan = self.store().plan_wakes(&list)?;
        let reads = Reads::new(&plan.targets);
        self.wakeup = Some(Wakeup { list, plan, reads, phase: Phase::Starting, start_time: now, has_proved: false });
        Ok(())
    }

    /// Returns the state of the wake-up as of the last [`Self::poll_action`].
    pub fn get_wakeup_state(&self) -> WakeupState {
        match self.wakeup.as_ref().map(|wakeup| (&wakeup.phase, wakeup.plan.needs_catch_up())) {
            Some((Phase::Starting | Phase::Proving(_) | Phase::Reading(_), _)) => WakeupState::Reading,
            Some((Phase::Answered, true)) => WakeupState::NeedsCatchUp,
            _ => WakeupState::Done,
        }
    }

    /// Ends the wake-up, and returns the messages to show. `has_caught_up` answers [`WakeupState::NeedsCatchUp`].
    pub fn finish_wakeup(&mut self, now: Timestamp, has_caught_up: bool) -> Result<PushResult> {
        let Some(mut wakeup) = self.wakeup.take() else { return Ok(PushResult::default()) };
        let is_answered = matches!(wakeup.phase, Phase::Answered);
        wakeup.enter_phase(&mut self.context, Phase::Failed);
        let (network, start_time) =
            (self.environment().network.clone(), self.store().estimate_network_time(wakeup.start_time)?);
        for target in &mut wakeup.plan.targets {
            target.is_absent |= has_caught_up && target.epoch.freeze_time() <= start_time;
        }
        self.update_store(now, |store| {
            let time = store.estimate_network_time(now)?.max(wakeup.list.time - MAX_GATEWAY_SKEW);
            let result = store.take_unshown_messages(&wakeup.plan)?;
            let has_all_texts = result.is_complete;
            let mut is_complete = has_all_texts && (has_caught_up || !wakeup.plan.needs_catch_up());
            // Otherwise the push stays unhandled, so that the same or the next one does the rest.
            if is_answered && is_complete {
                store.commit_wakes(&wakeup.list, time)?;
            }
            is_complete &= !store.save_pending_wakes(&wakeup.plan, &network, time, has_all_texts)?;
            for target in wakeup.plan.targets.iter().filter(|target| !target.is_pending) {
                is_complete &= store.has_target(target)?;
            }
            Ok(PushResult { is_complete, ..result })
        })
    }

    /// Ends the wake-up without a result. The same push, or the next, then returns its messages.
    pub fn cancel_wakeup(&mut self, now: Timestamp) {
        self.set_time(now);
        let Some(mut wakeup) = self.wakeup.take() else { return };
        wakeup.enter_phase(&mut self.context, Phase::Failed);
        let (store, network, time) = (self.store(), &self.environment().network, self.context.get_network_time());
        let save_progress = || {
            store.record_caught_up_texts(&wakeup.plan)?;
            store.save_pending_wakes(&wakeup.plan, network, time, false)
        };
        if let Err(error) = store.run_transaction(save_progress) {
            tracing::warn!(%error, "cannot save the pending wake-ups, so the next push catches up instead");
        }
    }

    /// Makes the same push, or the next, return the messages of `result` again.
    pub fn mark_unshown(&self, result: &PushResult) -> Result<()> {
        self.store().mark_unshown(result)
    }

    pub(crate) fn has_wakeup(&self) -> bool {
        self.wakeup.is_some()
    }

    /// Handles `event` if it concerns the wake-up, and otherwise returns it.
    pub(super) fn offer_to_wakeup(&mut self, event: Event) -> Option<Event> {
        let (Some(wakeup), context) = (&mut self.wakeup, &mut self.context) else { return Some(event) };
        let result = match &mut wakeup.phase {
            Phase::Proving(admission) => admission.claim_event(context, event),
            Phase::Reading(requests) => requests.claim_event(context, event),
            _ => Ok(Some(event)),
        };
        wakeup.fail_after_error(context, result).flatten()
    }
}

impl Wakeup {
    /// `directory` is the newest known, before and after.
    pub fn advance(&mut self, context: &mut Context, directory: &mut Arc<Directory>) {
        while !matches!(self.phase, Phase::Answered | Phase::Failed) {
            let result = self.find_next_phase(context, directory);
            let Some(phase) = self.fail_after_error(context, result).flatten() else { return };
            self.enter_phase(context, phase);
        }
    }

    /// Runs the current phase, and returns the next if it has ended.
    fn find_next_phase(&mut self, context: &mut Context, directory: &mut Arc<Directory>) -> Result<Option<Phase>> {
        if self.reads.is_finished(context, &self.plan.targets)? {
            self.reads.mark_absent_targets(&mut self.plan.targets);
            if context.store.extend_plan(&mut self.plan, &self.list)? {
                self.reads = Reads::new(&self.plan.targets);
                return Ok(Some(Phase::Starting));
            }
            context.store.record_answers(&mut self.plan)?;
            return Ok(Some(Phase::Answered));
        }
        // The clock may have been set back.
        self.start_time = self.start_time.min(context.now);
        if context.is_due(self.start_time + WAKEUP_TIMEOUT) {
            return Ok(Some(Phase::Failed));
        }
        let is_admitted = matches!(&self.phase, Phase::Reading(requests) if requests.connections.is_admitted());
        if !is_admitted && !matches!(self.phase, Phase::Proving(_)) {
            let lacks_proof = !context.store.has_admission(context.get_network_time())?;
            let may_prove = context.environment.may_prove && !self.has_proved;
            if may_prove && (lacks_proof || context.is_due(self.start_time + STORED_ADMISSION_TIMEOUT)) {
                self.has_proved = true;
                return Ok(Some(Phase::Proving(Box::new(LateAdmission::new(context, directory)?))));
            }
            if lacks_proof {
                return Ok(Some(Phase::Failed));
            }
        }
        match &mut self.phase {
            Phase::Proving(admission) => Ok(admission.advance(context, directory)?.then_some(Phase::Starting)),
            Phase::Reading(requests) => {
                context.check_version(requests.view().directory())?;
                self.reads.advance(context, requests, &self.plan.targets)?;
                *directory = requests.view().directory().clone();
                match self.reads.is_finished(context, &self.plan.targets)? {
                    true => self.find_next_phase(context, directory),
                    false => Ok(None),
                }
            }
            _ => {
                let connections = Connections::for_wakeup(context.now, ViewTracker::open(context, directory.clone())?);
                Ok(Some(Phase::Reading(Box::new(Requests::new(connections)))))
            }
        }
    }

    fn enter_phase(&mut self, context: &mut Context, phase: Phase) {
        match std::mem::replace(&mut self.phase, phase) {
            Phase::Proving(mut admission) => admission.requests.close_all(context),
            Phase::Reading(mut requests) => requests.close_all(context),
            _ => {}
        }
        self.reads.forget_requests();
        context.revision += 1;
    }

    fn fail_after_error<T>(&mut self, context: &mut Context, result: Result<T>) -> Option<T> {
        if let Err(error) = &result {
            tracing::warn!(%error, "the wake-up has failed");
            self.enter_phase(context, Phase::Failed);
        }
        result.ok()
    }
}
