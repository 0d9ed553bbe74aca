//! The records of the open epochs, and the group commit that makes them durable.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::time::Duration;

use selkie_protocol::{Epoch, RelayId, Timestamp, wire};
use selkie_storage::{Storage, StorageError};

use super::clean_stop::CleanStop;
use super::early_vote::EarlyVote;
use super::epoch_records::EpochRecords;
use super::floor::load_floor;
use super::forwarding::{BacklogId, MAX_UNDECIDED_TIME};
use super::idle_peers::load_idle_ids;
use super::incarnations::Incarnations;
use super::intake::VerifiedRequest;
use super::records::{Record, RecordLog};
use super::recovery::Answer;
use super::repair::Repair;
use super::reservations::{ReservationRequest, Reservations};
use super::{Completion, log_failure};
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::group_commit::GroupCommit;
use crate::common::pacer::VOTE_SLOT;

/// Records stay in memory this long after their epoch closes, for requests that were queued at the last instant.
const CLOSED_EPOCH_GRACE: Duration = Duration::from_secs(5);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// What a starting validator reads from its disk.
pub struct StoredState {
    first_epoch: Epoch,
    epochs: BTreeMap<Epoch, EpochRecords>,
    reservations: Reservations,
    /// The last records before the stop, which may not have been forwarded.
    pub undecided: Vec<(Epoch, Record)>,
    /// The segments with shares to forward.
    pub backlog_ids: Vec<BacklogId>,
    pub idle_peer_ids: BTreeSet<RelayId>,
    pub has_unfinished_repair: bool,
    pub clean_stop: Option<CleanStop>,
}

impl StoredState {
    pub fn load(storage: &Storage, now: Timestamp) -> Result<Self, StorageError> {
        let first_epoch = get_first_kept_epoch(now).max(load_floor(storage)?);
        let stored_epochs = RecordLog::ALL.list_epochs(storage)?;
        let (mut epochs, mut undecided, mut backlog_ids) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (age, &epoch) in stored_epochs.iter().rev().enumerate() {
            // At most two epochs were open at the stop.
            let (was_open, is_kept) = (age < 2, epoch >= first_epoch);
            if !was_open && !is_kept {
                break;
            }
            RecordLog::ALL.sync_inherited(storage, epoch)?;
            let mut pages = Vec::new();
            let is_complete = RecordLog::ALL.scan_pages(storage, epoch, |time, records| pages.push((time, records)))?;
            if !is_complete {
                log_failure(RecordLog::REREAD.append(storage, epoch, now, &[]));
                backlog_ids.push((epoch, RecordLog::REREAD));
            }
            if let Some(&(last_time, _)) = pages.last().filter(|_| was_open) {
                let last_pages = pages.iter().filter(|(time, _)| *time + MAX_UNDECIDED_TIME >= last_time);
                undecided.extend(last_pages.flat_map(|(_, records)| records).map(|&record| (epoch, record)));
            }
            if is_kept {
                let records = pages.into_iter().flat_map(|(_, records)| records).collect();
                epochs.insert(epoch, EpochRecords::restore(records, is_complete));
            }
        }
        for log in [RecordLog::UNCERTIFIED, RecordLog::KEPT, RecordLog::REREAD] {
            backlog_ids.extend(log.list_epochs(storage)?.into_iter().map(|epoch| (epoch, log)));
        }
        let reservations = Reservations::load(storage, first_epoch)?;
        Ok(Self {
            first_epoch,
            epochs,
            reservations,
            undecided,
            backlog_ids,
            idle_peer_ids: load_idle_ids(storage),
            has_unfinished_repair: Repair::is_unfinished(storage)?,
            clean_stop: CleanStop::take(storage),
        })
    }
}

fn get_first_kept_epoch(now: Timestamp) -> Epoch {
    *(now - CLOSED_EPOCH_GRACE).open_epochs().start()
}

/// One group commit: how far it writes each epoch, and what waits for it.
pub struct Commit {
    record_counts: Vec<(Epoch, usize)>,
    has_incarnations: bool,
    waiters: Waiters,
    /// One for each of the waiting votes.
    pub early_votes: Vec<Option<EarlyVote>>,
}

/// Waiters whose records and incarnations are on disk.
pub struct Durable<T>(T);

impl<T> Deref for Durable<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// What follows a group commit.
#[derive(Default)]
pub struct Waiters {
    pub votes: Vec<VerifiedRequest>,
    pub reservations: Vec<ReservationRequest>,
    pub page_requests: Vec<(RelayId, wire::MergeRequest)>,
    pub merge_answers: Vec<Answer>,
}

pub struct OpenRecords {
    pub epochs: BTreeMap<Epoch, EpochRecords>,
    pub reservations: Reservations,
    /// Earlier epochs have left memory. They stay closed even if the clock goes back.
    first_epoch: Epoch,
    /// They wait until all the records and incarnations known now are on disk.
    pub waiters: Waiters,
    pub group_commit: GroupCommit,
}

impl OpenRecords {
    pub fn new(stored: StoredState) -> Self {
        Self {
            epochs: stored.epochs,
            reservations: stored.reservations,
            first_epoch: stored.first_epoch,
            waiters: Waiters::default(),
            group_commit: GroupCommit::new(VOTE_SLOT, WRITE_RETRY_INTERVAL),
        }
    }

    pub fn is_disk_failing(&self) -> bool {
        self.group_commit.is_failing()
    }

    /// The records of `epoch`, unless it has left memory or is not about to open.
    pub fn get_records(&mut self, now: Timestamp, epoch: Epoch) -> Option<&mut EpochRecords> {
        (self.first_epoch..=now.open_epochs().end().next())
            .contains(&epoch)
            .then(|| self.epochs.entry(epoch).or_default())
    }

    pub fn has_closed(&self, epoch: Epoch) -> bool {
        epoch < self.first_epoch
    }

    /// Drops closed epochs from memory, and expired ones from the disk.
    pub fn expire_epochs(&mut self, context: &mut Context, chain: &Chain) {
        let first_epoch = get_first_kept_epoch(context.now);
        if first_epoch > self.first_epoch {
            self.first_epoch = first_epoch;
            self.epochs = self.epochs.split_off(&first_epoch);
            self.reservations.remove_before(first_epoch);
            let retention = context.network.parameters().evidence_retention();
            let first_stored = chain.get_first_retained_epoch(first_epoch.start_time(), retention);
            context.spawn(Lane::Records, move |services| {
                let result = Reservations::remove_segments_before(&services.storage, first_epoch);
                Completion::Maintained(RecordLog::ALL.remove_before(&services.storage, first_stored).and(result))
            });
        }
    }

    pub fn start_commit(&mut self, context: &mut Context, chain: &Chain, incarnations: &mut Incarnations) {
        incarnations.schedule_rewrite(context.uptime);
        let has_unwritten = |records: &EpochRecords| records.written_count < records.as_slice().len();
        let Waiters { votes, reservations, page_requests, merge_answers } = &self.waiters;
        let has_waiters = votes.len() + reservations.len() + page_requests.len() + merge_answers.len() > 0;
        let has_work = has_waiters || incarnations.is_dirty || self.epochs.values().any(has_unwritten);
        if !self.group_commit.try_start(context, has_work && !self.is_disk_failing()) {
            return;
        }
        let unwritten: Vec<(Epoch, Vec<Record>)> = (self.epochs.iter().filter(|(_, records)| has_unwritten(records)))
            .map(|(&epoch, records)| (epoch, records.as_slice()[records.written_count..].to_vec()))
            .collect();
        // A retry always writes something, so that its success shows a working disk.
        let claims =
            (std::mem::take(&mut incarnations.is_dirty) || self.is_disk_failing()).then(|| incarnations.list_claims());
        let plan_vote = |request: &VerifiedRequest| {
            Some(EarlyVote::new(chain.get_roster(request.ballot.epoch).ok()?, &request.ballot, incarnations))
        };
        let mut commit = Commit {
            early_votes: self.waiters.votes.iter().map(plan_vote).collect(),
            record_counts: self.epochs.iter().map(|(&epoch, records)| (epoch, records.as_slice().len())).collect(),
            has_incarnations: claims.is_some(),
            waiters: std::mem::take(&mut self.waiters),
        };
        let (time, keys) = (context.now, context.keys.clone());
        context.spawn(Lane::Records, move |services| {
            let storage = &services.storage;
            let result = claims.map_or(Ok(()), |claims| Incarnations::store(storage, &claims)).and_then(|()| {
                unwritten
                    .iter()
                    .try_for_each(|(epoch, records)| RecordLog::ALL.append(storage, *epoch, time, records))?;
                Reservations::store_requests(storage, &commit.waiters.reservations)
            });
            for (vote, request) in commit.early_votes.iter_mut().zip(&commit.waiters.votes) {
                vote.iter_mut().for_each(|vote| vote.sign_ballot(&keys, &request.ballot));
            }
            Completion::Committed(commit, result)
        });
    }

    /// Returns the waiters of `commit`, as an error if the write has failed.
    pub fn finish_commit(
        &mut self,
        context: &Context,
        incarnations: &mut Incarnations,
        commit: Commit,
        is_durable: bool,
    ) -> Result<Durable<Waiters>, Waiters> {
        self.group_commit.finish_write(context, is_durable);
        incarnations.is_dirty |= commit.has_incarnations && !is_durable;
        incarnations.is_stored |= commit.has_incarnations && is_durable;
        for (epoch, record_count) in commit.record_counts {
            if is_durable && let Some(records) = self.epochs.get_mut(&epoch) {
                records.written_count = record_count;
            }
        }
        if is_durable { Ok(Durable(commit.waiters)) } else { Err(commit.waiters) }
    }
}
