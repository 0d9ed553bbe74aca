//! Makes the store complete for sealed epochs. Reconciliation after a seal, catching up after downtime, repair of a
//! lost disk and taking over from a departed relay are all the same job.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::{self, store_message, store_response};
use selkie_protocol::{Epoch, MessageId, RelayId, SignatureChecker};
use selkie_storage::StorageError;

use super::archive::{Backlog, LogHistory, SealedEpoch};
use super::merge::GroupMerge;
use super::schedule::Schedule;
use super::sealing::Sealing;
use super::{Completion, send_to_store};
use crate::Lane;
use crate::chain::Chain;
use crate::context::Context;

/// Epochs that are reconciled at once, besides the one sealed last.
const MAX_JOBS: usize = 3;
/// Merging starts this long after the seal, by when the other stores have written their indexes.
const MERGE_DELAY: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A job stops using a store whose responses have taken this long in total, so that a liar cannot stall it. What the
/// store has supplied stays, and a later attempt continues from there.
const MAX_SOURCE_TIME: Duration = Duration::from_secs(10);

struct Job {
    sealed: SealedEpoch,
    /// By group position. Empty while the index is being written.
    merges: BTreeMap<u32, GroupMerge>,
    stored_ids: HashSet<MessageId>,
    has_copied: bool,
    /// How long each store's responses have taken.
    source_times: BTreeMap<RelayId, Duration>,
    /// What the merges have left undone, once they have ended.
    outcome: Outcome,
}

#[derive(Default)]
struct Outcome {
    needs_retry: bool,
    failed_sources: BTreeSet<RelayId>,
}

struct Request {
    request_id: u64,
    epoch: Epoch,
    position: u32,
    send_time: Duration,
}

#[derive(Default)]
pub(super) struct Reconciler {
    pub schedule: Schedule,
    jobs: BTreeMap<Epoch, Job>,
    /// At most one for each peer, so that bulk transfers never queue ahead of votes.
    requests: BTreeMap<RelayId, Request>,
    request_count: u64,
    /// The uptime at which each store last used up its time in a job. Later jobs try those stores last.
    slow_times: BTreeMap<RelayId, Duration>,
    /// Epochs whose index must be rebuilt. Each stays here until that has succeeded.
    damaged_epochs: BTreeSet<Epoch>,
    /// Separate from the relay's, whose recent signatures old messages would evict.
    checker: Arc<SignatureChecker>,
}

impl Reconciler {
    /// Starts the jobs that are due. An epoch for which `is_writing` holds has to wait.
    pub fn start_jobs(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        sealing: &Sealing,
        is_writing: impl Fn(Epoch) -> bool,
    ) {
        loop {
            let oldest_epoch =
                if self.jobs.len() < MAX_JOBS { Epoch(0) } else { sealing.get_first_open_epoch().previous() };
            let can_start = |epoch| !self.jobs.contains_key(&epoch) && !is_writing(epoch);
            let Some(epoch) = self.schedule.take_newest(oldest_epoch, can_start) else { return };
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            let sealed = SealedEpoch {
                store_id: context.id,
                epoch,
                roster: roster.clone(),
                directory: chain.get_directory().clone(),
                current_epoch: context.now.epoch(),
            };
            let history = if self.damaged_epochs.contains(&epoch) {
                LogHistory::Damaged
            } else {
                sealing.get_log_history(context, epoch)
            };
            let job = Job {
                sealed: sealed.clone(),
                merges: BTreeMap::new(),
                stored_ids: HashSet::new(),
                has_copied: false,
                source_times: BTreeMap::new(),
                outcome: Outcome::default(),
            };
            self.jobs.insert(epoch, job);
            context.spawn(Lane::Archive, move |services| {
                let result = sealed.prepare_backlog(&services.storage, history);
                Completion::BacklogPrepared { epoch, was_damaged: history == LogHistory::Damaged, result }
            });
        }
    }

    pub fn handle_backlog(&mut self, context: &mut Context, epoch: Epoch, was_damaged: bool, backlog: Backlog) {
        if was_damaged {
            self.damaged_epochs.remove(&epoch);
        }
        let Some(job) = self.jobs.get_mut(&epoch).filter(|_| !backlog.groups.is_empty()) else {
            return self.finish_job(context, epoch, true);
        };
        // Departed members come first: if one still answers, it is merged before the custodians alone can decide.
        let rank_source = |id, is_custodian| (self.slow_times.get(&id), is_custodian, context.peers.get_round_trip(id));
        let groups = backlog.groups.into_iter();
        job.merges = groups.map(|group| (group.position, GroupMerge::new(&job.sealed, group, rank_source))).collect();
        job.stored_ids = backlog.stored_ids;
    }

    /// Sends each merge's next request, and records the result of the jobs whose merges have all ended.
    pub fn advance_jobs(&mut self, context: &mut Context) {
        let mut idle_epochs = Vec::new();
        for (&epoch, job) in self.jobs.iter_mut().rev() {
            if job.merges.is_empty() || context.now < epoch.seal_time() + MERGE_DELAY {
                continue;
            }
            for (&position, merge) in &mut job.merges {
                let has_time = |peer| job.source_times.get(&peer).is_none_or(|&time| time < MAX_SOURCE_TIME);
                let is_usable = |peer| context.peers.is_reachable(peer) && has_time(peer);
                let is_busy = |peer| self.requests.contains_key(&peer);
                let Some((peer, body)) = merge.poll_request(is_usable, is_busy) else { continue };
                self.request_count += 1;
                let request_id = self.request_count;
                self.requests.insert(peer, Request { request_id, epoch, position, send_time: context.uptime });
                let request = wire::StoreRequest { request_id, epoch: epoch.0, body: Some(body) };
                send_to_store(context, peer, store_message::Body::StoreRequest(request));
            }
            if job.merges.values().all(GroupMerge::is_finished) && !job.record_progress(context) {
                idle_epochs.push(epoch);
            }
        }
        for epoch in idle_epochs {
            self.finish_job(context, epoch, true);
        }
    }

    pub fn handle_response(&mut self, context: &mut Context, peer: RelayId, response: wire::StoreResponse) {
        let is_answered = |_: &RelayId, request: &mut Request| request.request_id == response.request_id;
        let Some((_, request)) = self.requests.extract_if(peer..=peer, is_answered).next() else { return };
        let Request { epoch, position, send_time, .. } = request;
        self.charge_source(context.uptime, epoch, peer, context.uptime - send_time);
        let Some(job) = self.jobs.get_mut(&epoch) else { return };
        let Some(merge) = job.merges.get_mut(&position) else { return };
        match response.body {
            Some(store_response::Body::GroupPage(page)) => merge.handle_page(&job.sealed, page, &job.stored_ids),
            Some(store_response::Body::Messages(wire::Push { messages })) => {
                let (sealed, checker, entries) =
                    (job.sealed.clone(), self.checker.clone(), merge.list_fetched_entries());
                context.spawn(Lane::Archive, move |services| {
                    let result = sealed.copy_messages(&services.storage, &checker, &entries, messages);
                    Completion::MessagesCopied { epoch, position, result }
                });
            }
            _ => merge.abandon_source(),
        }
    }

    fn charge_source(&mut self, uptime: Duration, epoch: Epoch, source: RelayId, duration: Duration) {
        let Some(job) = self.jobs.get_mut(&epoch) else { return };
        let source_time = job.source_times.entry(source).or_default();
        *source_time += duration;
        if *source_time >= MAX_SOURCE_TIME {
            self.slow_times.insert(source, uptime);
        }
    }

    /// `count` is 0 if the source sent nothing valid or the disk failed.
    pub fn handle_copied(&mut self, context: &mut Context, epoch: Epoch, position: u32, count: usize) {
        context.counters.stored_messages += count as u64;
        if let Some(job) = self.jobs.get_mut(&epoch)
            && let Some(merge) = job.merges.get_mut(&position)
        {
            merge.handle_copied(count, &mut job.stored_ids);
            job.has_copied |= count > 0;
        }
    }

    /// Ends the epoch's job, and schedules a retry unless every group is complete on disk.
    pub fn finish_job(&mut self, context: &Context, epoch: Epoch, has_succeeded: bool) {
        let Some(Job { outcome, has_copied, .. }) = self.jobs.remove(&epoch) else { return };
        let needs_retry = outcome.needs_retry || !has_succeeded;
        if has_copied || !needs_retry {
            self.schedule.reset_delay(epoch);
        }
        if needs_retry {
            self.schedule.delay_epoch(context, epoch, outcome.failed_sources);
        }
    }

    /// Notes a failure of the disk. Returns whether it shows that the epoch has lost data.
    pub fn handle_disk_error(&mut self, sealing: &Sealing, epoch: Epoch, error: &StorageError) -> bool {
        let is_damage = matches!(error, StorageError::Corrupt { .. });
        if !is_damage {
            tracing::debug!(%epoch, %error, "store operation failed");
        } else if self.damaged_epochs.insert(epoch) {
            tracing::warn!(%epoch, %error, "the store will repair the epoch from its peers");
            if epoch < sealing.get_first_open_epoch() {
                self.schedule.add_epochs([epoch]);
            }
        }
        is_damage
    }

    /// Abandons the requests that have timed out or whose recipient is `unreachable_peer`.
    pub fn expire_requests(&mut self, uptime: Duration, unreachable_peer: Option<RelayId>) {
        let is_expired = |&peer: &RelayId, request: &mut Request| {
            Some(peer) == unreachable_peer || uptime >= request.send_time + REQUEST_TIMEOUT
        };
        for (peer, request) in self.requests.extract_if(.., is_expired).collect::<Vec<_>>() {
            self.charge_source(uptime, request.epoch, peer, MAX_SOURCE_TIME);
            let merge = self.jobs.get_mut(&request.epoch).and_then(|job| job.merges.get_mut(&request.position));
            if let Some(merge) = merge {
                merge.abandon_source();
            }
        }
    }
}

impl Job {
    /// Ends the merges and starts to write their result to the index. Returns false if there is nothing to write.
    fn record_progress(&mut self, context: &mut Context) -> bool {
        let mut complete_positions = Vec::new();
        for (position, merge) in std::mem::take(&mut self.merges) {
            if merge.is_complete() {
                complete_positions.push(position);
            } else {
                self.outcome.needs_retry = true;
                self.outcome.failed_sources.extend(merge.failed_sources);
            }
        }
        let has_progress = self.has_copied || !complete_positions.is_empty();
        if has_progress {
            let sealed = self.sealed.clone();
            context.spawn(Lane::Archive, move |services| {
                let result = sealed.record_progress(&services.storage, &complete_positions);
                Completion::ProgressRecorded { epoch: sealed.epoch, result }
            });
        }
        has_progress
    }
}
