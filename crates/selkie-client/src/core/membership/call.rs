//! One call to the registry: the questions that it asks in turn, and what it stores.
//!
//! A call works in *rounds*. Each reads the member, and stores its result only if no other call or process has changed
//! the member meanwhile. A round that decides nothing is repeated.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::{Rejection, RejectionCode, Timestamp};

use super::exchange::{Exchange, RETRY_DELAYS, RETRY_PERIOD};
use super::question::{Answer, Ending, Listing, Question, check_checkpoint_age, reject_as_undecided};
use crate::core::context::Context;
use crate::core::requests::{Reply, Requests};
use crate::device_state::{DeviceState, Finding};
use crate::store::{CacheKey, DeviceNumber, Member};
use crate::{Error, Identity, Membership, Result, Store};

/// Nobody signs that a member is unknown, and a withdrawal takes one checkpoint to reach the tree. Such an answer counts
/// once it is repeated after this long.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);
const MISSED_RESTORE_DETAIL: &str = "the relays within reach have missed a restore of the registry";

/// What a call is for.
#[allow(clippy::large_enum_variant)]
pub(crate) enum Goal {
    /// The state of whichever member the home holds. It names only the member's bucket while the tree holds it, and a
    /// refunded member only after a restore of the registry.
    Refresh,
    /// The replicas' certificate that the identity is refunded. It starts no withdrawal.
    CertifyRefund(Identity),
    Withdraw(Identity),
    /// Registers `identity`, which is `original` or its successor, if the home still holds `original`.
    Register {
        original: Identity,
        identity: Identity,
        voucher_signature: Vec<u8>,
    },
}

/// The result of a call.
pub(crate) struct Outcome {
    pub membership: Membership,
    /// The replicas' certificate of a final state, if the call has asked the registry.
    pub certificate: Bytes,
}

impl From<Membership> for Outcome {
    fn from(membership: Membership) -> Self {
        Self { membership, certificate: Bytes::new() }
    }
}

pub struct Call {
    goal: Goal,
    phase: Phase,
    /// Whether the last round had an answer that needs a repetition.
    has_doubted: bool,
    failure_count: u32,
    /// No round starts after a failure that comes later.
    deadline: Timestamp,
}

#[allow(clippy::large_enum_variant)]
enum Phase {
    /// The next round starts at this time.
    Waiting(Timestamp),
    /// A refunded member needs a view from after this time, which shows whether a restore may have undone its withdrawal.
    Viewing(Member, Timestamp),
    Asking(Round),
}

struct Round {
    /// The member as of the round's start.
    basis: Member,
    stage: Stage,
    exchange: Exchange,
}

/// Why the round asks its current question.
#[derive(Clone, Copy)]
enum Stage {
    First,
    /// The registry has been asked for the member's leaf.
    Located,
    /// The registry does not know the member.
    Repeating,
    /// The voucher's key is revoked, which does not matter if this or another device has spent it before.
    VoucherRefused,
}

/// How a call continues.
enum Next {
    Ask(Question, Stage),
    /// The round is repeated after [`CONFIRMATION_DELAY`].
    Confirm,
    Finish(Outcome),
}

impl Call {
    pub fn new(goal: Goal, now: Timestamp) -> Self {
        Self { goal, phase: Phase::Waiting(now), has_doubted: false, failure_count: 0, deadline: now + RETRY_PERIOD }
    }

    /// Starts again, because its connections have been closed or its deadlines are by a clock that has changed.
    pub fn restart(&mut self, now: Timestamp) {
        (self.phase, self.deadline) =
            (Phase::Waiting(now + CONFIRMATION_DELAY * self.has_doubted.into()), now + RETRY_PERIOD);
    }

    pub fn has_request(&self, reply: &Reply) -> bool {
        matches!(&self.phase, Phase::Asking(round) if round.exchange.has_request(reply.request_id))
    }

    pub fn cancel_requests(&mut self, context: &mut Context, requests: &mut Requests) {
        if let Phase::Asking(round) = &mut self.phase {
            round.exchange.cancel_attempts(context, requests);
        }
    }

    /// Does what is due, and returns the result once there is one.
    pub fn advance(&mut self, context: &mut Context, requests: &mut Requests) -> Option<Result<Outcome>> {
        let result = self.advance_phase(context, requests).transpose()?;
        self.end_round(context, requests, result)
    }

    /// Like [`Self::advance`], for a reply to one of its requests.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        reply: Reply,
    ) -> Option<Result<Outcome>> {
        let Phase::Asking(round) = &mut self.phase else { return None };
        let identity = self.goal.get_subject(&round.basis);
        let answer = round.exchange.handle_reply(context, requests, identity, reply)?;
        round.exchange.cancel_attempts(context, requests);
        match round.handle_answer(&context.store, &self.goal, self.has_doubted, answer) {
            Ok(Next::Ask(question, stage)) => {
                (round.exchange, round.stage) = (Exchange::new(question, context.now), stage)
            }
            Ok(Next::Confirm) => {
                (self.phase, self.has_doubted) = (Phase::Waiting(context.now + CONFIRMATION_DELAY), true)
            }
            Ok(Next::Finish(outcome)) => return self.end_round(context, requests, Ok(outcome)),
            Err(error) => return self.end_round(context, requests, Err(error)),
        }
        None
    }

    /// Ends the call, or after a retryable error plans another round.
    fn end_round(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        result: Result<Outcome>,
    ) -> Option<Result<Outcome>> {
        self.cancel_requests(context, requests);
        match result {
            Err(error) if error.is_retryable() && context.now < self.deadline => {
                tracing::debug!(%error, "repeating a call to the registry");
                self.failure_count += 1;
                let retry_time = context.get_retry_time(self.failure_count + 1, RETRY_DELAYS);
                (self.phase, self.has_doubted) = (Phase::Waiting(retry_time), false);
                context.wake_at(retry_time);
                // The only proxy may be the cause.
                requests.connections.request_standby(context);
                None
            }
            Ok(Outcome { membership, .. })
                if matches!(self.goal, Goal::CertifyRefund(_)) && membership != Membership::Refunded =>
            {
                Some(Err(Error::Membership(membership)))
            }
            result => Some(result),
        }
    }

    fn advance_phase(&mut self, context: &mut Context, requests: &mut Requests) -> Result<Option<Outcome>> {
        loop {
            let (basis, question) = match &mut self.phase {
                Phase::Waiting(time) if !context.is_due(*time) => return Ok(None),
                Phase::Waiting(_) => {
                    let Some(basis) = context.store.load_member()? else {
                        return Ok(Some(Membership::Unregistered.into()));
                    };
                    if let Some(outcome) = self.goal.settle_locally(&basis)? {
                        return Ok(Some(outcome));
                    }
                    let Some(question) = self.goal.choose_first_question(&basis) else {
                        self.phase = Phase::Viewing(basis, context.now);
                        continue;
                    };
                    (basis, question)
                }
                Phase::Viewing(basis, min_time) => match is_restored_since_refund(context, requests, *min_time)? {
                    Some(true) => (basis.clone(), Question::Locate),
                    Some(false) => return Ok(Some(Membership::Refunded.into())),
                    None if context.is_timed_out(self.deadline) => return Err(Error::Timeout(RETRY_PERIOD)),
                    None => return Ok(None),
                },
                Phase::Asking(Round { basis, exchange, .. }) => {
                    return exchange.advance(context, requests, self.goal.get_subject(basis)).map(|()| None);
                }
            };
            let exchange = Exchange::new(question, context.now);
            self.phase = Phase::Asking(Round { basis, stage: Stage::First, exchange });
        }
    }
}

impl Goal {
    /// Returns the identity that the requests name.
    fn get_subject<'a>(&'a self, basis: &'a Member) -> &'a Identity {
        match self {
            Self::Refresh => &basis.identity,
            Self::CertifyRefund(identity) | Self::Withdraw(identity) | Self::Register { identity, .. } => identity,
        }
    }

    /// Returns the result, if the stored `member` leaves nothing to ask.
    fn settle_locally(&self, member: &Member) -> Result<Option<Outcome>> {
        let is_replaced = |identity: &Identity| identity.secret != member.identity.secret;
        match self {
            Self::Refresh if member.state == DeviceState::Unregistered => Ok(Some(member.get_membership().into())),
            Self::CertifyRefund(identity) if is_replaced(identity) => Err(Error::Membership(member.get_membership())),
            Self::Register { original, .. } if is_replaced(original) => Ok(Some(member.get_membership().into())),
            _ => Ok(None),
        }
    }

    /// Returns `None` if a view may be enough.
    fn choose_first_question(&self, member: &Member) -> Option<Question> {
        Some(match (self, member.state) {
            (Self::Register { voucher_signature, .. }, _) => {
                Question::Register { voucher_signature: voucher_signature.clone() }
            }
            (Self::Withdraw(_), _) => Question::Withdraw,
            (Self::Refresh, DeviceState::Refunded) => return None,
            (_, DeviceState::Active | DeviceState::Locating) => Question::Tree { leaf_index: member.leaf_index },
            _ => Question::Locate,
        })
    }
}

impl Round {
    fn handle_answer(
        &self,
        store: &Store,
        goal: &Goal,
        has_doubted: bool,
        answer: Result<Answer, Rejection>,
    ) -> Result<Next> {
        let answer = match (&self.exchange.question, self.stage, answer) {
            (_, Stage::First, Ok(Answer::Absent)) => return Ok(Next::Ask(Question::Locate, Stage::Located)),
            (_, _, Ok(Answer::Absent)) => {
                return Err(reject_as_undecided("the newest root lacks the member's reported leaf").into());
            }
            (_, _, Ok(Answer::Location { leaf_index })) => {
                return Ok(Next::Ask(Question::Tree { leaf_index }, Stage::Located));
            }
            (_, _, Ok(Answer::Listed(listing))) => Report::Listed(listing),
            (_, _, Ok(Answer::Ended(ending))) => Report::Ended(ending),
            (Question::Register { .. }, Stage::First, Err(Rejection { code: RejectionCode::CommitmentUsed, .. })) => {
                return Ok(Next::Ask(Question::Locate, Stage::Located));
            }
            (Question::Register { .. }, Stage::First, Err(Rejection { code: RejectionCode::BadVoucher, .. })) => {
                return Ok(Next::Ask(Question::Locate, Stage::VoucherRefused));
            }
            (_, Stage::VoucherRefused, Err(Rejection { code: RejectionCode::Conflict, .. })) => {
                let detail = "the voucher is not signed by this network's issuer, or the operator has revoked that key";
                return Err(Rejection::new(RejectionCode::BadVoucher, detail).into());
            }
            (Question::Register { .. }, Stage::Repeating, Err(_)) => Report::Unknown,
            (Question::Locate, _, Err(Rejection { code: RejectionCode::Conflict, .. })) => {
                let may_repeat = !matches!(goal, Goal::Register { .. }) && !self.basis.state.has_ended();
                match store.load_voucher(&self.basis.identity)?.filter(|_| may_repeat) {
                    Some(voucher_signature) => {
                        return Ok(Next::Ask(Question::Register { voucher_signature }, Stage::Repeating));
                    }
                    None => Report::Unknown,
                }
            }
            (_, _, Err(rejection)) => return Err(rejection.into()),
        };
        let is_doubtful = match answer {
            Report::Unknown => self.basis.get_membership() != Membership::Unlisted,
            Report::Listed(_) => self.basis.state == DeviceState::Leaving,
            Report::Ended(_) => false,
        };
        if is_doubtful && !has_doubted {
            return Ok(Next::Confirm);
        }
        store.run_transaction(|| self.store_report(store, goal, answer)).map(Next::Finish)
    }

    fn store_report(&self, store: &Store, goal: &Goal, report: Report) -> Result<Outcome> {
        let (basis, subject) = (&self.basis, goal.get_subject(&self.basis));
        let stored = store.load_member()?.ok_or(Error::Membership(Membership::Unregistered))?;
        let outcome = match &report {
            Report::Listed(_) => Membership::Active.into(),
            Report::Ended(ending) => Outcome { membership: ending.membership, certificate: ending.certificate.clone() },
            Report::Unknown => Membership::Unlisted.into(),
        };
        if matches!(goal, Goal::Withdraw(identity) if identity.secret != stored.identity.secret) {
            return Ok(outcome);
        }
        if (&stored.identity.secret, stored.revision) != (&basis.identity.secret, basis.revision) {
            return Err(reject_as_undecided("another call has changed the membership during the request").into());
        }
        if subject.secret != basis.identity.secret {
            store.save_member(&Member::new(subject.clone(), DeviceState::Unregistered, 0))?;
        }
        match report {
            Report::Listed(listing) => self.store_listing(store, goal, listing)?,
            Report::Ended(Ending { membership: Membership::Refunded, restore_time, .. }) => {
                store.save_refund_restore_time(restore_time)?;
            }
            Report::Ended(_) | Report::Unknown => {}
        }
        if let Goal::Register { voucher_signature, .. } = goal {
            store.save_voucher(subject, voucher_signature)?;
        }
        if let Goal::Withdraw(_) = goal {
            // The cached root still holds the member, and the next start must not take it for the newest.
            store.save_number(DeviceNumber::NewestRootPeriod, 0)?;
            // The replicas have certified any other state, so no request can still change the outcome.
            if outcome.membership != Membership::Leaving {
                store.clear_withdrawal_deadline()?;
            }
        }
        store.apply_finding(Finding::Membership(outcome.membership))?;
        Ok(outcome)
    }

    /// Fails if the home knows more than `listing` does.
    fn store_listing(&self, store: &Store, goal: &Goal, listing: Listing) -> Result<()> {
        let Listing { leaf_index, checkpoint, restore_time, tree } = listing;
        if !store.record_restore_time(restore_time)? {
            return Err(reject_as_undecided(MISSED_RESTORE_DETAIL).into());
        }
        if checkpoint.time < store.load_withdrawal_deadline()? {
            return Err(reject_as_undecided("a withdrawal that got no answer may still take effect").into());
        }
        let member = store.load_member()?.expect("this transaction has loaded the member");
        let is_new_leaf = matches!(self.stage, Stage::Repeating)
            || (matches!(goal, Goal::Register { .. }) && member.get_membership() != Membership::Active);
        if is_new_leaf || Some(checkpoint.height) >= member.included_height {
            if is_new_leaf || leaf_index != member.leaf_index {
                store.save_cached(CacheKey::Tree, &*tree)?;
            }
            store.save_location(leaf_index, checkpoint.height)
        } else if (member.state, member.leaf_index) == (DeviceState::Active, leaf_index) {
            Ok(())
        } else {
            Err(reject_as_undecided("the answer is older than a checkpoint that this home has seen").into())
        }
    }
}

/// What a round has found out.
enum Report {
    Listed(Listing),
    Ended(Ending),
    /// The registry has no record of the member.
    Unknown,
}

/// Returns `None` until a view from after `min_time` has arrived.
fn is_restored_since_refund(
    context: &mut Context,
    requests: &mut Requests,
    min_time: Timestamp,
) -> Result<Option<bool>> {
    if !requests.connections.require_recent_view(context, min_time) {
        return Ok(None);
    }
    // The newest proxy, so that a standby decides after the first has failed.
    let clock_offset = requests.connections.list_proxies().filter_map(|proxy| proxy.clock_offset).last();
    let Some((view, clock_offset)) = requests.view().merged().zip(clock_offset) else { return Ok(None) };
    check_checkpoint_age(&view.checkpoint, clock_offset.to_network_time(context.now))?;
    match view.directory.replicas().revocation_time().cmp(&context.store.load_refund_restore_time()?) {
        Ordering::Less => Err(reject_as_undecided(MISSED_RESTORE_DETAIL).into()),
        ordering => Ok(Some(ordering.is_gt())),
    }
}
