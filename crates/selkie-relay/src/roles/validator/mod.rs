//! The validator: makes sure that a proof is valid, durably records its share, and votes for the first signal of each nullifier.

mod clean_stop;
mod early_vote;
mod epoch_records;
mod floor;
mod forwarding;
mod idle_peers;
mod incarnations;
mod intake;
mod matching;
mod open_records;
mod peer_messages;
mod records;
mod recovery;
mod repair;
mod reservations;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use selkie_protocol::{Ballot, Epoch, Evidence, Group, Rejection, RejectionCode, RelayId, sign_vote, wire};
use selkie_rln::{Nullifier, Share};
use selkie_storage::{Storage, StorageError};

use self::early_vote::EarlyVote;
use self::epoch_records::{Insertion, Origin};
use self::floor::close_epochs_before;
use self::forwarding::{BacklogId, BacklogWrite, ShareForwarding};
use self::idle_peers::IdlePeers;
use self::incarnations::Incarnations;
pub(crate) use self::incarnations::has_only_foreign_claims;
use self::intake::{Intake, Verdicts, VerifiedRequest};
use self::matching::{MatchedPage, Matching};
use self::open_records::{Commit, Durable, OpenRecords, StoredState, Waiters};
use self::records::{ForwardingProgress, Record};
use self::recovery::Recovery;
use self::repair::Repair;
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::timers::Timer;
use crate::roles::Role;
use crate::roles::shared::vote_request::{OwnProof, VoteRequest};

pub(crate) enum Completion {
    Loaded(Result<StoredState, StorageError>),
    Verified(Verdicts),
    Committed(Commit, Result<(), StorageError>),
    /// The records that could be read, their stored progress, and whether those are all.
    UncertifiedLoaded(BacklogId, Vec<Record>, Option<ForwardingProgress>, Result<bool, StorageError>),
    ProgressWritten(BacklogId, Result<(), StorageError>),
    EpochMarked(Epoch, Result<(), StorageError>),
    UncertifiedWritten(BacklogWrite, Result<(), StorageError>),
    IdlePeersWritten(Result<BTreeSet<RelayId>, StorageError>),
    /// A peer's page has been matched against a closed epoch's segment.
    Matched(RelayId, Result<MatchedPage, StorageError>),
    RepairPageRead(RelayId, Result<wire::ShareRepairPage, StorageError>),
    Repaired(Epoch, Result<(), StorageError>),
    /// A deletion or marker that nothing waits for.
    Maintained(Result<(), StorageError>),
}

/// What the validator tells the relay's other roles.
#[allow(clippy::large_enum_variant)]
pub(crate) enum ValidatorEvent {
    /// The proof has passed the cheap checks, and forgeries are rare.
    ProofQueued(OwnProof),
    /// The proof is valid, and its share exposes no offense.
    ProofVerified(OwnProof),
    Offense(Evidence),
}

pub(crate) struct Validator {
    intake: Intake,
    /// `None` until the clock is checked and the open epochs are read.
    open_records: Option<OpenRecords>,
    is_loading: bool,
    /// The merge requests that wait for `open_records`. After a restart of a whole cell, nobody votes before all have answered.
    early_merge_requests: Vec<(RelayId, wire::MergeRequest)>,
    recovery: Recovery,
    forwarding: ShareForwarding,
    has_unforwarded_shares: bool,
    /// The relays that share a group with this one in an open epoch or the next, sorted by id.
    neighbors: Vec<RelayId>,
    /// The chain height and epoch for which `neighbors` was computed.
    neighbors_version: (u64, Epoch),
    matching: Matching,
    repair: Repair,
    events: Vec<ValidatorEvent>,
}

fn reject_not_ready(detail: &'static str) -> Rejection {
    Rejection::new(RejectionCode::NotReady, detail)
}

fn reject_disk_failure() -> Rejection {
    Rejection::new(RejectionCode::DiskFailure, "the validator cannot write its records")
}

fn log_failure<T>(result: Result<T, StorageError>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(%error, "validator storage failed")).ok()
}

impl Validator {
    pub fn load(context: &mut Context, storage: &Storage, verifier_threads: usize) -> Result<Self, StorageError> {
        Ok(Self {
            intake: Intake::new(verifier_threads),
            open_records: None,
            is_loading: false,
            early_merge_requests: Vec::new(),
            recovery: Recovery::new(Incarnations::load(context, storage)?, storage.measure_capacity()?),
            forwarding: ShareForwarding::default(),
            has_unforwarded_shares: true,
            neighbors: Vec::new(),
            neighbors_version: Default::default(),
            matching: Matching::default(),
            repair: Repair::default(),
            events: Vec::new(),
        })
    }

    pub fn get_neighbors(&self) -> &[RelayId] {
        &self.neighbors
    }

    pub fn get_spare_capacity(&self) -> usize {
        self.intake.get_spare_capacity()
    }

    pub fn has_unloaded_shares(&self) -> bool {
        self.open_records.is_none()
    }

    /// Whether the relay has left the roster and still has shares to forward, or has not read its backlogs yet.
    pub fn has_unforwarded_shares(&self) -> bool {
        self.has_unforwarded_shares
    }

    pub fn has_lost_disk(&self) -> bool {
        self.recovery.incarnations.has_lost_disk
    }

    pub fn handle_disk_loss(&mut self) {
        self.recovery.incarnations.has_lost_disk = true;
    }

    pub fn take_events(&mut self) -> Vec<ValidatorEvent> {
        std::mem::take(&mut self.events)
    }

    /// Whether any request in the current epoch could get a vote. A relay without a seat refuses none.
    pub fn is_voting(&self, context: &Context, chain: &Chain) -> bool {
        let epoch = context.now.epoch();
        chain.is_caught_up()
            && self.open_records.as_ref().is_some_and(|open_records| !open_records.is_disk_failing())
            && chain.get_roster(epoch).is_ok_and(|roster| {
                let mut cells = roster.list_cells_of(context.id).peekable();
                roster.contains(context.id)
                    && (cells.peek().is_none() || cells.any(|cell| self.recovery.may_vote(chain, epoch, cell)))
            })
    }

    /// Refuses a vote on `nullifier` for reasons that lie with this validator.
    fn check_ready(&self, chain: &Chain, epoch: Epoch, nullifier: &Nullifier) -> Result<(), Rejection> {
        if !self.recovery.may_vote(chain, epoch, chain.get_roster(epoch)?.get_validators(nullifier)) {
            return Err(reject_not_ready("the validator is recovering its records"));
        }
        if !chain.is_caught_up() {
            return Err(reject_not_ready("the validator lags the checkpoint chain"));
        }
        if self.open_records.as_ref().is_none_or(OpenRecords::is_disk_failing) {
            Err(reject_disk_failure())
        } else {
            Ok(())
        }
    }

    /// The number of different shares that the nullifier of `ballot` has here.
    pub fn count_shares(&self, ballot: &Ballot) -> usize {
        let records = self.open_records.as_ref().and_then(|open_records| open_records.epochs.get(&ballot.epoch));
        records.map_or(0, |records| records.count_shares(&ballot.nullifier))
    }

    /// Verifies a proof. This relay's own coordinator gets a [`ValidatorEvent::ProofVerified`] even if no vote can follow.
    pub fn submit(&mut self, context: &mut Context, chain: &Chain, request: VoteRequest) {
        if let Err(rejection) = self.check_request(context, chain, &request) {
            return request.refuse(context, rejection);
        }
        let own_proof =
            (request.coordinator == context.id && request.is_early).then(|| self.describe_proof(chain, &request));
        if self.intake.submit(context, chain, request) {
            self.events.extend(own_proof.map(ValidatorEvent::ProofQueued));
        }
    }

    fn describe_proof(&self, chain: &Chain, request: &VoteRequest) -> OwnProof {
        let will_vote = self.check_ready(chain, request.ballot.epoch, &request.ballot.nullifier).is_ok();
        OwnProof { ballot: request.ballot, proof: (*request.proof).clone(), will_vote }
    }

    fn check_request(&self, context: &Context, chain: &Chain, request: &VoteRequest) -> Result<(), Rejection> {
        if self.open_records.is_none() {
            return Err(reject_not_ready("the validator is starting"));
        }
        request.ballot.epoch.check_within(&context.now.open_epochs())?;
        if request.coordinator == context.id {
            Ok(())
        } else {
            self.check_ready(chain, request.ballot.epoch, &request.ballot.nullifier)
        }
    }

    pub fn handle_completion(&mut self, context: &mut Context, chain: &Chain, completion: Completion) {
        match completion {
            Completion::Loaded(stored) => {
                self.is_loading = false;
                if let Some(stored) = log_failure(stored) {
                    self.start(context, chain, stored);
                    context.trigger_timer(Timer::Validator);
                }
            }
            Completion::Verified(verdicts) => {
                for request in self.intake.finish_batch(context, verdicts) {
                    self.handle_verified(context, chain, request);
                }
            }
            Completion::Committed(commit, result) => {
                if !self.recovery.incarnations.is_stored {
                    context.trigger_timer(Timer::Validator);
                }
                self.finish_commit(context, chain, commit, log_failure(result).is_some())
            }
            Completion::UncertifiedLoaded(backlog_id, records, progress, result) => {
                self.forwarding.handle_backlog(
                    context,
                    chain,
                    backlog_id,
                    records,
                    progress,
                    log_failure(result) == Some(true),
                );
                context.trigger_timer(Timer::Validator);
            }
            Completion::ProgressWritten(backlog_id, result) => {
                if log_failure(result).is_none() {
                    self.forwarding.schedule_progress_retry(context, backlog_id);
                }
            }
            Completion::EpochMarked(epoch, result) => {
                let is_damaged = matches!(result, Err(StorageError::Corrupt { .. }));
                if log_failure(result).is_none() && !is_damaged {
                    self.forwarding.schedule_mark_retry(context, epoch);
                }
            }
            Completion::UncertifiedWritten(write, result) => {
                self.forwarding.finish_write(context, write, log_failure(result).is_some())
            }
            Completion::IdlePeersWritten(result) => {
                self.forwarding.idle_peers.finish_write(context, log_failure(result))
            }
            Completion::Matched(peer, result) => {
                self.matching.finish_task(context, peer);
                if let Some(matched) = log_failure(result) {
                    self.finish_forwarded_shares(context, chain, peer, matched);
                }
            }
            Completion::RepairPageRead(peer, page) => self.repair.send_page(context, peer, log_failure(page)),
            Completion::Repaired(epoch, result) => {
                self.repair.finish_epoch(context, epoch, log_failure(result).is_some());
                context.trigger_timer(Timer::Validator);
            }
            Completion::Maintained(result) => drop(log_failure(result)),
        }
    }

    fn start(&mut self, context: &mut Context, chain: &Chain, mut stored: StoredState) {
        self.recovery.start(context);
        self.repair.is_needed = stored.has_unfinished_repair;
        self.forwarding.resume(std::mem::take(&mut stored.backlog_ids));
        self.forwarding.idle_peers = IdlePeers::new(std::mem::take(&mut stored.idle_peer_ids));
        for (epoch, record) in stored.undecided.drain(..) {
            self.forwarding.track_record(context, epoch, record);
        }
        let clean_stop = stored.clean_stop.take();
        self.open_records = Some(OpenRecords::new(stored));
        if let Some(clean_stop) = clean_stop {
            self.resume_after_stop(context, chain, clean_stop);
        }
    }

    fn handle_verified(&mut self, context: &mut Context, chain: &Chain, request: VerifiedRequest) {
        if let Err(rejection) = self.record_share(context, &request).and_then(|()| request.check(context, chain)) {
            return request.refuse(context, rejection);
        }
        if request.coordinator == context.id {
            self.events.push(ValidatorEvent::ProofVerified(self.describe_proof(chain, &request)));
        }
        match self.open_records.as_mut().filter(|open_records| !open_records.is_disk_failing()) {
            Some(open_records) => {
                if request.coordinator != context.id && request.is_distant(context, chain) {
                    open_records.group_commit.expedite_write();
                }
                open_records.waiters.votes.push(request)
            }
            None => request.refuse(context, reject_disk_failure()),
        }
    }

    /// Records a share, and refuses it if the member has used its nullifier twice.
    fn record_share(&mut self, context: &Context, request: &VerifiedRequest) -> Result<(), Rejection> {
        let Ballot { epoch, nullifier, x } = request.ballot;
        let records = self.open_records.as_mut().and_then(|open_records| open_records.get_records(context.now, epoch));
        let records =
            records.ok_or_else(|| Rejection::new(RejectionCode::BadEpoch, format!("epoch {epoch} is closed")))?;
        let record = Record { nullifier, share: Share { x, y: request.proof.y } };
        match records.insert(record, Origin::Request(request.coordinator)) {
            Insertion::New => self.forwarding.track_record(context, epoch, record),
            Insertion::Known => {}
            Insertion::Offense(evidence) => {
                self.events.extend(evidence.map(ValidatorEvent::Offense));
                return Err(Rejection::new(RejectionCode::NullifierUsed, "the nullifier is bound to another signal"));
            }
        }
        Ok(())
    }

    fn finish_commit(&mut self, context: &mut Context, chain: &Chain, mut commit: Commit, is_durable: bool) {
        let Some(open_records) = &mut self.open_records else { return };
        let early_votes = std::mem::take(&mut commit.early_votes);
        match open_records.finish_commit(context, &mut self.recovery.incarnations, commit, is_durable) {
            Ok(waiters) => {
                for (peer, request) in &waiters.page_requests {
                    self.send_pages(context, chain, *peer, request.clone());
                }
                for answer in &waiters.merge_answers {
                    self.recovery.count_answer(context.id, chain, answer.clone());
                }
                self.cast_votes(context, chain, &waiters, early_votes);
                waiters.reservations.iter().for_each(|request| self.grant_reservations(context, chain, request));
            }
            // A merge asks again.
            Err(waiters) => {
                waiters.votes.iter().for_each(|request| request.refuse(context, reject_disk_failure()));
                waiters.reservations.iter().for_each(|request| self.refuse_reservations(context, request));
            }
        }
    }

    fn cast_votes(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        waiters: &Durable<Waiters>,
        early_votes: Vec<Option<EarlyVote>>,
    ) {
        for (request, early_vote) in waiters.votes.iter().zip(early_votes) {
            match self.sign_vote(context, chain, &request.ballot, early_vote) {
                Ok(vote) => request.send_vote(context, vote),
                Err(rejection) => request.refuse(context, rejection),
            }
        }
    }

    fn sign_vote(
        &self,
        context: &Context,
        chain: &Chain,
        ballot: &Ballot,
        early_vote: Option<EarlyVote>,
    ) -> Result<wire::Vote, Rejection> {
        self.check_ready(chain, ballot.epoch, &ballot.nullifier)?;
        // An earlier start may have voted for the other share, or a peer may have made it up.
        if self.count_shares(ballot) != 1 {
            return Err(reject_not_ready("a merge has reported another share of the nullifier"));
        }
        let (roster, incarnations) = (chain.get_roster(ballot.epoch)?, &self.recovery.incarnations);
        (early_vote.and_then(|vote| vote.into_current_vote(roster, incarnations)))
            .or_else(|| sign_vote(&context.keys, roster, ballot, |relay_id| incarnations.get_number(relay_id)))
            .ok_or_else(|| reject_not_ready("the roster has changed"))
    }

    fn update_neighbors(&mut self, context: &Context, chain: &Chain) {
        let epoch = context.now.epoch();
        if std::mem::replace(&mut self.neighbors_version, (chain.get_height(), epoch)) != (chain.get_height(), epoch) {
            let rosters = epoch.previous().through(epoch.next()).filter_map(|epoch| chain.get_roster(epoch).ok());
            let neighbors: BTreeSet<_> =
                rosters.flat_map(|roster| roster.list_cells_of(context.id)).flat_map(Group::ids).collect();
            self.neighbors = neighbors.into_iter().filter(|&id| id != context.id).collect();
        }
    }
}

impl Role for Validator {
    fn handle_timeout(&mut self, context: &mut Context, chain: &Chain) {
        self.update_neighbors(context, chain);
        self.intake.handle_timeout(context, chain);
        if let Some(open_records) = &mut self.open_records {
            open_records.expire_epochs(context, chain);
            self.forwarding.handle_timeout(context, chain, &open_records.epochs);
            self.has_unforwarded_shares = self.forwarding.is_pending_after_departure(context, chain);
            if !self.has_unforwarded_shares {
                self.forwarding.store_progress(context, chain);
            }
            self.repair.is_needed |= self.recovery.incarnations.has_lost_disk;
            self.repair.handle_timeout(context, chain, |epoch| open_records.has_closed(epoch));
            self.recovery.send_requests(context, chain, &self.neighbors);
            if let Some(last_epoch) = self.recovery.take_finished_upgrade(context) {
                context.spawn(Lane::Records, move |services| {
                    let result = close_epochs_before(&services.storage, last_epoch.next());
                    Completion::Maintained(
                        result.and_then(|()| Incarnations::remove_earlier_segment(&services.storage)),
                    )
                });
            }
        } else if context.is_clock_checked
            && chain.get_roster(context.now.epoch()).is_ok()
            && !std::mem::replace(&mut self.is_loading, true)
        {
            let now = context.now;
            context.spawn(Lane::Records, move |services| Completion::Loaded(StoredState::load(&services.storage, now)));
        }
    }

    fn flush(&mut self, context: &mut Context, chain: &Chain) {
        self.intake.start_batches(context, chain);
        for request in self.intake.take_attested() {
            self.handle_verified(context, chain, request);
        }
        self.handle_early_merge_requests(context, chain);
        if let Some(open_records) = &mut self.open_records {
            open_records.start_commit(context, chain, &mut self.recovery.incarnations);
        }
    }

    fn handle_link_up(&mut self, _context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.recovery.handle_link_up(peer);
    }
}
