//! Makes the store complete for frozen epochs. Reconciliation after a freeze, catching up after downtime, repair of a
//! lost disk and taking over from a departed relay are all the same job.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::Coverage;
use selkie_protocol::{CertifiedMessage, Epoch, GroupId, RelayId, wire};
use selkie_storage::StorageError;

use super::epoch_states::{Defects, EpochState, EpochStates, UnrecoverableGroups};
use super::fetcher::{Fetcher, Listing, TransferState};
use super::rollbacks::Rollbacks;
use super::schedule::Schedule;
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::roles::store::Completion;
use crate::roles::store::archive::{FrozenEpoch, IncompleteGroup, LogHistory, RepairPlan};
use crate::roles::store::completeness::Tally;
use crate::roles::store::lifecycle::Lifecycle;
use crate::roles::store::log::{self, Record};
use crate::roles::store::markers::Marker;
use crate::roles::store::provenance::{MergedSources, Provenance};

/// Epochs that are reconciled at once, besides the one frozen last. Retries get half of them, so that epochs which wait
/// for a silent store hold up no others.
const MAX_JOBS: usize = 32;
/// Merging starts this long after the freeze, by when the other stores have written their indexes.
const MERGE_DELAY: Duration = Duration::from_secs(1);
/// An incomplete epoch is logged once, after this many retries, which take about a minute.
const STALL_WARNING_RETRIES: u32 = 6;
/// An epoch counts as unrecoverable after this many retries. They take about 15 s, in which a running departed relay
/// has written its index and linked to a restarted store.
const UNRECOVERABLE_RETRIES: u32 = 4;
/// The retries decide nothing for this long after a pause, in which the store can have lost or refused its links.
const RELINK_TIME: Duration = Duration::from_secs(15);
/// It also counts as unrecoverable after this much run time without progress, because disk faults and pauses can recur.
const UNRECOVERABLE_TIMEOUT: Duration = Duration::from_secs(45);

enum Phase {
    /// A task reads or builds the index, and finds the incomplete groups.
    Indexing,
    /// The plan has the groups whose merges have not ended.
    Merging(RepairPlan),
    /// A task writes the result of the merges to the index.
    Recording,
}

/// One attempt to complete an epoch.
struct Job {
    frozen: FrozenEpoch,
    phase: Phase,
    new_coverages: Vec<(GroupId, Provenance)>,
    /// Whether a group keeps [`Coverage::Lost`].
    has_lost_group: bool,
    /// The groups that [`Marker::MERGED`] lacks.
    merged_group_ids: Vec<GroupId>,
    /// Whether an incomplete group may need a leaver.
    needs_leavers: bool,
    /// The stores that an incomplete group needs.
    failed_sources: Vec<RelayId>,
    /// The holders of the planned groups.
    holders: BTreeSet<RelayId>,
    unrecoverable: UnrecoverableGroups,
    /// The unrecoverable groups that the disk does not have as such.
    unrecorded_group_ids: Vec<GroupId>,
    running_append_count: usize,
    has_copied: bool,
    has_disk_failed: bool,
    /// Set if the epoch was added again after the job's start, so its plan may lack groups.
    is_outdated: bool,
    /// The attempts without progress that preceded this one.
    failure_count: u32,
}

enum MergeResult {
    Complete,
    /// Every custodian is or was merged, but too many members have lost their disks or are among these failed sources.
    Unrecoverable(Vec<RelayId>),
    /// The group needs no leaver any more, and is complete once these custodians are merged or dropped.
    Merged(Vec<RelayId>),
    /// These stores could not be merged.
    Failed(Vec<RelayId>),
}

#[derive(Default)]
pub(crate) struct Reconciler {
    pub schedule: Schedule,
    /// Set when a job has failed on the disk, until the writer has been asked to probe it.
    pub needs_disk_probe: bool,
    jobs: BTreeMap<Epoch, Job>,
    pub states: EpochStates,
    /// The epochs with a group that a rollback notice has reopened, until they are complete again.
    reopened_epochs: BTreeSet<Epoch>,
    /// Those of them that have since gained messages, until [`Self::take_wrong_epochs`].
    extended_epochs: BTreeSet<Epoch>,
}

/// Merges all of the group's other stores at once, and returns the result as soon as it is known.
fn poll_merge(
    context: &Context,
    fetcher: &mut Fetcher,
    frozen: &FrozenEpoch,
    group_id: GroupId,
    group: &IncompleteGroup,
) -> Option<(MergeResult, Tally, MergedSources)> {
    let IncompleteGroup { custodians, holders, .. } = group;
    let (members, listing) = (frozen.get_group(group_id), Listing { epoch: frozen.epoch, group_id: Some(group_id) });
    let mut merged_sources = MergedSources::default();
    let mut tally = Tally { was_merged: group.was_merged, ..Tally::default() };
    let (mut failed_sources, mut is_running) = (Vec::new(), false);
    let mut complete_seats = BTreeSet::new();
    for (seat_index, id) in holders {
        let own_state = (*id == context.id)
            .then(|| TransferState::Finished { provenance: group.provenance.clone(), has_unread_backup: false });
        match own_state.unwrap_or_else(|| fetcher.poll_transfer(context, *id, listing)) {
            TransferState::Finished { provenance, has_unread_backup } => {
                // A departed relay must not stop while an incomplete group can still get messages from it.
                if has_unread_backup && !custodians.contains(id) {
                    failed_sources.push(*id);
                }
                let provenance = frozen.notices.remove_void_sources(frozen.epoch, members, *id, provenance);
                // A successor only copies, so it does not confirm that its predecessor is complete.
                let is_repeated = provenance.coverage == Coverage::Complete && !complete_seats.insert(seat_index);
                tally.add_store(
                    if is_repeated { Coverage::Unknown } else { provenance.coverage },
                    members.contains(*id),
                    custodians.contains(id),
                );
                merged_sources.add_copy(members, *id, provenance);
            }
            TransferState::Failed => failed_sources.push(*id),
            TransferState::Running => is_running = true,
        }
    }
    let result = if tally.has_quorum(members.size()) {
        Some(MergeResult::Complete)
    } else if is_running {
        // A departed member that still answers is merged before the custodians alone decide.
        None
    } else if tally.is_complete(members.size(), custodians.len()) {
        Some(MergeResult::Complete)
    } else if tally.custodian_count == custodians.len()
        || group.was_unrecoverable
        // A source with messages of another roster fails for good.
        || frozen.directory.is_uncertain(frozen.epoch)
    {
        Some(MergeResult::Unrecoverable(failed_sources))
    } else if group.has_leaver && tally.intersects_write_quorums(members.size()) {
        failed_sources.retain(|id| custodians.contains(id));
        Some(MergeResult::Merged(failed_sources))
    } else {
        Some(MergeResult::Failed(failed_sources))
    };
    Some((result?, tally, merged_sources))
}

impl Reconciler {
    pub fn get_plan(&self, epoch: Epoch) -> Option<&RepairPlan> {
        match &self.jobs.get(&epoch)?.phase {
            Phase::Merging(plan) => Some(plan),
            Phase::Indexing | Phase::Recording => None,
        }
    }

    /// Counts the frozen epochs that are incomplete but not unrecoverable, or have not been examined yet.
    pub fn count_pending_epochs(&self) -> usize {
        let running_count = self.jobs.keys().filter(|&&epoch| !self.schedule.contains(epoch)).count();
        (self.schedule.len() + running_count).saturating_sub(self.states.list_unrecoverable().count())
    }

    /// Counts the pending epochs that lack only an unreachable relay, if that is the same one for all. The store has
    /// whatever the others hold of them, and counts as a surviving copy.
    pub fn count_blocked_epochs(&self, is_reachable: impl Fn(RelayId) -> bool) -> u64 {
        let recoverable = self.states.list_states().filter(|(_, state)| state.defects.unrecoverable.is_none());
        let holders = recoverable.filter_map(|(_, state)| state.blocking_holder);
        let peers = Vec::from_iter(holders.filter(|&peer| !is_reachable(peer)));
        if peers.iter().all(|&peer| peer == peers[0]) { peers.len() as u64 } else { 0 }
    }

    /// Reports the progress with the epochs before `end_epoch`, which must all have been scheduled for `directory_hash`.
    pub fn report_custody(&self, directory_hash: &[u8], end_epoch: Epoch) -> wire::CustodyReport {
        let is_awaited = |&epoch: &Epoch| {
            self.states.get_state(epoch).is_none_or(|state| state.defects.unrecoverable.is_none() && !state.is_merged)
        };
        let first_epochs = [self.schedule.list_epochs().find(is_awaited), self.jobs.keys().copied().find(is_awaited)];
        let missing_ids = self.states.list_unrecoverable().flat_map(|groups| &groups.missing_ids);
        wire::CustodyReport {
            directory_hash: Bytes::copy_from_slice(directory_hash),
            complete_end_epoch: first_epochs.into_iter().flatten().fold(end_epoch, Epoch::min).0,
            unrecoverable_epochs: self.states.list_unrecoverable().count() as u64,
            missing_relay_ids: BTreeSet::from_iter(missing_ids).into_iter().map(|id| id.0).collect(),
        }
    }

    /// Has `epochs` examined again, because they are newly frozen, damaged, or may have new custodians.
    pub fn add_epochs(&mut self, epochs: impl IntoIterator<Item = Epoch>) {
        for epoch in epochs {
            self.states.update_state(epoch, |state| {
                let defects = Defects { unrecoverable: None, ..std::mem::take(&mut state.defects) };
                *state = EpochState { defects, is_unplanned: true, ..EpochState::default() };
            });
            self.jobs.entry(epoch).and_modify(|job| job.is_outdated = true);
            self.schedule.add_epochs([epoch]);
        }
    }

    /// Returns the epochs that the store may wrongly have reported as complete: the unrecoverable ones, and the reopened ones
    /// that have gained messages since the last call.
    pub fn take_wrong_epochs(&mut self) -> impl Iterator<Item = Epoch> {
        let extended_epochs = std::mem::take(&mut self.extended_epochs);
        let unrecoverable = self.states.list_states().filter(|(_, state)| state.defects.unrecoverable.is_some());
        unrecoverable.map(|(epoch, _)| epoch).chain(extended_epochs)
    }

    pub fn remove_expired(&mut self, first_retained_epoch: Epoch) {
        self.reopened_epochs.retain(|&epoch| epoch >= first_retained_epoch);
        self.schedule.remove_expired(first_retained_epoch);
        self.states.remove_expired(first_retained_epoch);
    }

    pub fn is_pending(&self, epoch: Epoch) -> bool {
        self.schedule.contains(epoch) || self.jobs.contains_key(&epoch)
    }

    pub fn get_log_history(&self, context: &Context, lifecycle: &Lifecycle, epoch: Epoch) -> Option<LogHistory> {
        if self.states.get_state(epoch).is_some_and(|state| state.defects.is_damaged) {
            // An intact log can still turn out to be rolled back.
            lifecycle.get_log_history(context, epoch).map(|_| LogHistory::Damaged)
        } else {
            lifecycle.get_log_history(context, epoch)
        }
    }

    /// Starts the jobs that are due. An epoch for which `is_writing` holds has to wait.
    pub fn start_jobs(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        lifecycle: &Lifecycle,
        rollbacks: &mut Rollbacks,
        is_writing: impl Fn(Epoch) -> bool,
    ) {
        loop {
            let get_oldest_epoch =
                |has_room| if has_room { Epoch(0) } else { lifecycle.get_first_open_epoch().previous() };
            let retry_count = self.jobs.values().filter(|job| job.failure_count > 0).count();
            let [oldest_epoch, oldest_retried_epoch] =
                [self.jobs.len() < MAX_JOBS, retry_count < MAX_JOBS / 2].map(get_oldest_epoch);
            let can_start = |epoch| !self.jobs.contains_key(&epoch) && !is_writing(epoch);
            let Some((epoch, failure_count)) = self.schedule.take_newest(oldest_epoch, oldest_retried_epoch, can_start)
            else {
                return;
            };
            let Some(history) = self.get_log_history(context, lifecycle, epoch) else {
                return self.schedule.add_epochs([epoch]);
            };
            let Ok(roster) = chain.get_roster(epoch) else {
                self.states.update_state(epoch, |state| state.is_unplanned = false);
                continue;
            };
            let frozen = FrozenEpoch {
                store_id: context.id,
                epoch,
                roster: roster.clone(),
                directory: chain.get_directory().clone(),
                current_epoch: context.now.epoch(),
                has_lost_log: lifecycle.has_lost_log(epoch),
                has_lost_disk: lifecycle.has_lost_disk(epoch),
                own_source: rollbacks.report_log(context, lifecycle, epoch),
                notices: rollbacks.notices.clone(),
            };
            let job = Job {
                frozen: frozen.clone(),
                phase: Phase::Indexing,
                new_coverages: Vec::new(),
                has_lost_group: false,
                merged_group_ids: Vec::new(),
                needs_leavers: false,
                failed_sources: Vec::new(),
                holders: BTreeSet::new(),
                unrecoverable: UnrecoverableGroups::default(),
                unrecorded_group_ids: Vec::new(),
                is_outdated: false,
                running_append_count: 0,
                has_copied: false,
                has_disk_failed: false,
                failure_count,
            };
            self.jobs.insert(epoch, job);
            let first_unplanned_epoch = self
                .states
                .list_states()
                .find_map(|(other, state)| (state.is_unplanned && other != epoch).then_some(other));
            let indexed_end_epoch =
                first_unplanned_epoch.into_iter().fold(lifecycle.get_retained_epochs().end, Epoch::min);
            context.spawn(Lane::Archive, move |services| {
                let result = frozen.plan_repair(&services.storage, history);
                if result.is_ok()
                    && let Err(error) = Marker::INDEXED.advance_epoch(&services.storage, indexed_end_epoch)
                {
                    tracing::warn!(%error, "cannot record which epochs are indexed");
                }
                Completion::RepairPlanned { epoch, was_damaged: history == LogHistory::Damaged, result }
            });
        }
    }

    pub fn handle_plan(&mut self, context: &mut Context, epoch: Epoch, was_damaged: bool, plan: RepairPlan) {
        self.reopened_epochs.extend(plan.groups.values().any(|group| group.is_reopened).then_some(epoch));
        self.states.update_state(epoch, |state| {
            state.is_unplanned = false;
            state.defects.unindexed_provenance = None;
            state.defects.is_damaged &= !was_damaged;
        });
        match self.jobs.get_mut(&epoch) {
            Some(job) if !plan.groups.is_empty() => job.phase = Phase::Merging(plan),
            _ => self.finish_job(context, epoch, !plan.has_unread_backup),
        }
    }

    /// Lets other stores merge the frozen `epoch` from memory, so that a full disk can still hand its messages over.
    pub fn handle_failed_plan(&mut self, context: &Context, lifecycle: &Lifecycle, epoch: Epoch) {
        let Some(job) = self.jobs.get(&epoch) else { return };
        let provenance = match self.get_log_history(context, lifecycle, epoch) {
            // Only an index makes the freeze durable, so the log does not count as intact.
            Some(LogHistory::Uninterrupted | LogHistory::Unknown) => job.frozen.describe_surviving_log(),
            Some(LogHistory::Lost) => Provenance::new(Coverage::Lost),
            Some(LogHistory::Damaged) | None => return,
        };
        self.states.update_state(epoch, |state| state.defects.unindexed_provenance = Some(provenance));
    }

    /// Collects the merges that have ended, and records the result of the jobs that have none left.
    pub fn advance_jobs(&mut self, context: &mut Context, fetcher: &mut Fetcher) {
        let mut idle_epochs = Vec::new();
        for (&epoch, job) in &mut self.jobs {
            if context.now >= epoch.freeze_time() + MERGE_DELAY
                && job.poll_merges(context, fetcher)
                && !job.record_progress(context)
            {
                idle_epochs.push(epoch);
            }
        }
        fetcher.retain_listings(|Listing { epoch, group_id }| {
            group_id.is_none_or(|group_id| self.get_plan(epoch).is_some_and(|plan| plan.groups.contains_key(&group_id)))
        });
        for epoch in idle_epochs {
            self.finish_job(context, epoch, true);
        }
    }

    /// Starts to append those of the fetched `messages` that the epoch's job lacks, whichever request they answer.
    pub fn append_messages(&mut self, context: &mut Context, epoch: Epoch, mut messages: Vec<CertifiedMessage>) {
        let Some(Job { phase: Phase::Merging(plan), running_append_count, .. }) = self.jobs.get_mut(&epoch) else {
            return;
        };
        messages.retain(|message| plan.stored_ids.insert(message.envelope().id()));
        if !messages.is_empty() {
            *running_append_count += 1;
            context.spawn(Lane::Archive, move |services| {
                let records: Vec<_> = messages.iter().map(Record::new).collect();
                let result = log::append_records(&services.storage, epoch, &records).map(|_| records.len());
                Completion::MessagesCopied { epoch, result }
            });
        }
    }

    pub fn count_running_appends(&self) -> usize {
        self.jobs.values().map(|job| job.running_append_count).sum()
    }

    pub fn finish_append(&mut self, epoch: Epoch, has_succeeded: bool) {
        if let Some(job) = self.jobs.get_mut(&epoch) {
            job.running_append_count -= 1;
            job.has_copied |= has_succeeded;
            job.has_disk_failed |= !has_succeeded;
        }
    }

    /// Ends the epoch's job, and schedules a retry unless the epoch is complete.
    pub fn finish_job(&mut self, context: &mut Context, epoch: Epoch, has_succeeded: bool) {
        let Some(mut job) = self.jobs.remove(&epoch) else { return };
        // Only the writer's probes show when the disk recovers, which ends the delay of the retry.
        self.needs_disk_probe |= !has_succeeded || job.has_disk_failed;
        let is_complete = self.states.update_state(epoch, |state| job.record_result(context, state, has_succeeded));
        if job.has_copied && self.reopened_epochs.contains(&epoch) {
            self.extended_epochs.insert(epoch);
        }
        if is_complete {
            self.reopened_epochs.remove(&epoch);
        } else {
            let failure_count = if job.has_copied { 0 } else { job.failure_count };
            self.schedule.delay_epoch(context, epoch, failure_count, job.failed_sources);
            self.schedule.track_failing_stores(context, job.holders);
        }
    }

    /// Notes a failure of the disk. Returns whether it shows that the epoch has lost data.
    pub fn handle_disk_error(&mut self, lifecycle: &Lifecycle, epoch: Epoch, error: &StorageError) -> bool {
        let is_damage = matches!(error, StorageError::Corrupt { .. });
        if !is_damage {
            tracing::debug!(%epoch, %error, "store operation failed");
        } else if !self.states.update_state(epoch, |state| std::mem::replace(&mut state.defects.is_damaged, true)) {
            tracing::warn!(%epoch, %error, "the store will repair the epoch from its peers");
            self.states.update_state(epoch, |state| state.defects.unindexed_provenance = None);
            if epoch < lifecycle.get_first_open_epoch() {
                self.add_epochs([epoch]);
            }
        }
        is_damage
    }
}

impl Job {
    /// Returns true once, when all merges and appends have ended.
    fn poll_merges(&mut self, context: &Context, fetcher: &mut Fetcher) -> bool {
        let Phase::Merging(plan) = &mut self.phase else { return false };
        if self.has_disk_failed {
            // The merges have counted the messages of the failed append as stored.
            plan.groups.clear();
            self.new_coverages.clear();
            self.merged_group_ids.clear();
        }
        plan.groups.retain(|&group_id, group| {
            let Some((result, tally, merged_sources)) = poll_merge(context, fetcher, &self.frozen, group_id, group)
            else {
                return true;
            };
            self.holders.extend(group.holders.iter().map(|&(_, id)| id));
            let members = self.frozen.get_group(group_id);
            let coverage = match (&result, group.provenance.coverage) {
                (MergeResult::Complete, _) => Coverage::Complete,
                (_, Coverage::Lost) if tally.replaces_lost_log(members.size()) => Coverage::Unknown,
                (_, coverage) => coverage,
            };
            self.has_lost_group |= coverage == Coverage::Lost;
            if coverage != group.provenance.coverage || matches!(result, MergeResult::Merged(_)) && !group.was_merged {
                self.new_coverages.push((group_id, merged_sources.make_provenance(members, coverage)));
            }
            match result {
                MergeResult::Complete => {}
                MergeResult::Merged(sources) => {
                    self.merged_group_ids.extend((!group.was_merged).then_some(group_id));
                    self.failed_sources.extend(sources);
                }
                MergeResult::Failed(sources) => {
                    self.needs_leavers |= group.has_leaver;
                    self.failed_sources.extend(sources);
                }
                MergeResult::Unrecoverable(sources) => {
                    self.needs_leavers |= group.has_leaver;
                    self.unrecoverable.group_ids.insert(group_id);
                    self.unrecoverable.missing_ids.extend(sources);
                    self.unrecorded_group_ids.extend((!group.was_unrecoverable).then_some(group_id));
                }
            }
            false
        });
        let has_ended = plan.groups.is_empty() && self.running_append_count == 0;
        if has_ended {
            self.phase = Phase::Recording;
        }
        has_ended
    }

    /// Starts to write the result of the merges to the index. Returns false if there is nothing to write.
    fn record_progress(&mut self, context: &mut Context) -> bool {
        let has_progress = self.has_copied || !self.new_coverages.is_empty() || !self.merged_group_ids.is_empty();
        if has_progress {
            let (frozen, new_coverages) = (self.frozen.clone(), std::mem::take(&mut self.new_coverages));
            let merged_group_ids = Vec::from_iter(self.merged_group_ids.drain(..).map(u64::from));
            context.spawn(Lane::Archive, move |services| {
                let mut result = frozen.record_progress(&services.storage, &new_coverages);
                if result.is_ok() && !merged_group_ids.is_empty() {
                    result = Marker::MERGED.append_values(&services.storage, frozen.epoch, merged_group_ids);
                }
                Completion::ProgressRecorded { epoch: frozen.epoch, result }
            });
        }
        has_progress
    }

    /// Updates the epoch's `state` at the end of the job, and returns whether the epoch is complete.
    fn record_result(&mut self, context: &mut Context, state: &mut EpochState, has_succeeded: bool) -> bool {
        let epoch = self.frozen.epoch;
        let has_failed = !has_succeeded || self.has_disk_failed || !self.failed_sources.is_empty();
        let is_complete = !has_failed && self.unrecoverable.group_ids.is_empty();
        let was_unrecoverable = state.defects.unrecoverable.is_some();
        if is_complete || self.has_copied || self.failed_sources.iter().any(|&id| !context.peers.is_reachable(id)) {
            state.stall_time = None;
        }
        let (is_stalled, run_time) = (!(is_complete || has_failed || self.is_outdated), context.get_run_time());
        let is_relinking = context.pauses.has_recent_pause(context.uptime, RELINK_TIME);
        let is_unrecoverable = is_stalled
            && (was_unrecoverable
                || self.failure_count >= UNRECOVERABLE_RETRIES && !is_relinking
                || run_time >= *state.stall_time.get_or_insert(run_time) + UNRECOVERABLE_TIMEOUT);
        if is_stalled && !is_unrecoverable {
            // A postponed verdict must not wait for the longest backoff.
            self.failure_count = self.failure_count.min(UNRECOVERABLE_RETRIES);
        }
        self.failed_sources.extend(&self.unrecoverable.missing_ids);
        let list_sources = || BTreeSet::from_iter(self.failed_sources.iter().map(RelayId::to_string));
        if has_failed && self.failure_count == STALL_WARNING_RETRIES {
            tracing::warn!(%epoch, failed_sources = ?list_sources(), "the epoch is still incomplete");
        } else if is_unrecoverable && !was_unrecoverable {
            let failed_sources = list_sources();
            tracing::warn!(%epoch, ?failed_sources, "the epoch is unrecoverable: too many stores have left or lost it");
        }
        if is_unrecoverable && !self.unrecorded_group_ids.is_empty() {
            let group_ids = std::mem::take(&mut self.unrecorded_group_ids).into_iter().map(u64::from);
            context.spawn(Lane::Archive, move |services| {
                Completion::MarkerWritten(Marker::UNRECOVERABLE.append_values(&services.storage, epoch, group_ids))
            });
        }
        // A custodian that is down was merged before the epoch became unrecoverable, so its absence changes nothing.
        // Nor does a failure of this store's disk.
        if !has_failed {
            state.defects.unrecoverable = is_unrecoverable.then(|| self.unrecoverable.clone());
        }
        let has_only_failed_sources = has_failed && has_succeeded && !self.has_disk_failed;
        state.is_merged = has_only_failed_sources && !self.is_outdated && !self.needs_leavers;
        let only_source = self.failed_sources.first().filter(|first| self.failed_sources.iter().all(|id| id == *first));
        state.blocking_holder =
            only_source.filter(|_| has_only_failed_sources && !self.is_outdated && !self.has_lost_group).copied();
        is_complete
    }
}
