//! Finds the shards that the relay has lost, and has them rebuilt and the epochs audited. It runs inside the shard store's tasks.
//!
//! A log is compared with its manifest at the epoch's freeze, after a failed read, when a keeper has supplied further
//! entries, and in a slow cycle over all epochs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::wire::shard_repair_message::Body;
use selkie_protocol::{Epoch, PartName, RelayId, compute_backoff, wire};
use selkie_storage::{Storage, StorageError};

use super::archive::Archive;
use super::auditor::Auditor;
use super::backup::{self, Backup};
use super::download;
use super::manifests::{Manifests, PaddedPath};
use super::quota::Quota;
use super::rebuild::Rebuild;
use super::step::{Conditions, Step};
use super::survey;
use crate::roles::shared::status::ShardStatus;

const RETRY_DELAYS: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(3600);
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(8);
const SCRUB_BYTES_PER_SECOND: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct Repair {
    /// `None` until the first step.
    manifests: Option<Manifests>,
    /// As [`Step::silent_peers`].
    silent_peers: BTreeMap<RelayId, Duration>,
    work: Work,
}

#[derive(Default)]
struct Work {
    backup: Backup,
    rebuild: Option<Rebuild>,
    auditor: Auditor,
    /// For each epoch whose check or rebuild has failed, the number of failures and the uptime of the next attempt.
    retries: BTreeMap<Epoch, (u32, Duration)>,
    next_scrub_epoch: Epoch,
    next_scrub_time: Duration,
    /// Whether the last step has left an epoch to check or to audit.
    has_due_epoch: bool,
}

fn log_error(result: Result<(), StorageError>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot repair the shards");
    }
}

/// Adds the shards of `epoch` to its manifest, and returns the paths of those that the log lacks.
fn check_epoch(step: &mut Step, epoch: Epoch) -> Result<BTreeMap<PartName, PaddedPath>, StorageError> {
    let (key, mut entries) = (step.derive_key(epoch), BTreeMap::new());
    let is_new = step.manifests.get_summary(step.own_id, epoch).is_none();
    let is_damaged = step.archive.scrub_log(step.storage, epoch, |name, shard| {
        entries.insert(name, key.encrypt_entry(&name, &shard.path));
    })?;
    let listed = step.manifests.read_entries(step.storage, step.own_id, epoch)?;
    let listed = listed.into_iter().filter_map(|entry| key.decrypt_entry(entry));
    let lost_paths = BTreeMap::from_iter(listed.filter(|(name, _)| !entries.contains_key(name)));
    if !lost_paths.is_empty() {
        step.archive.discard_index(step.storage, epoch)?;
    } else if is_damaged {
        // No manifest names the damaged shards, but the other stores of their parts can.
        let search = wire::ShardTags { epoch: epoch.0, is_loss: true, ..Default::default() };
        step.outputs.extend(step.conditions.reachable_ids.iter().map(|&id| (id, Body::Search(search.clone()))));
    }
    step.manifests.merge_entries(step.storage, (step.own_id, epoch), entries.into_values(), |summary| {
        summary.lacks_shards = !lost_paths.is_empty();
        summary.is_partial |= is_new && is_damaged;
    })?;
    Ok(lost_paths)
}

impl Repair {
    pub fn has_due_epoch(&self) -> bool {
        self.work.has_due_epoch
    }

    pub fn is_audited(&self, epoch: Epoch) -> bool {
        self.work.auditor.is_audited(epoch)
    }

    /// Handles the messages of `conditions`, checks at most one epoch, and returns the messages to send.
    pub fn run_step(
        &mut self,
        storage: &Storage,
        archive: &mut Archive,
        quota: &mut Quota,
        mut conditions: Conditions,
    ) -> Vec<(RelayId, Body)> {
        if self.manifests.is_none() {
            log_error(Manifests::load(storage).map(|manifests| self.manifests = Some(manifests)));
        }
        let (Some(manifests), work, mut outputs) = (&mut self.manifests, &mut self.work, Vec::new()) else {
            return Vec::new();
        };
        let (messages, own_id) = (std::mem::take(&mut conditions.messages), conditions.keys.relay_id());
        log_error(manifests.remove_epochs_before(storage, conditions.frozen_epochs.start));
        let silent_peers = &mut self.silent_peers;
        silent_peers.retain(|id, &mut end_time| {
            conditions.uptime < end_time
                && conditions.is_reachable(*id)
                && messages.iter().all(|(other, _)| other != id)
        });
        let step = &mut Step {
            storage,
            archive,
            quota,
            manifests,
            conditions: &conditions,
            own_id,
            silent_peers,
            outputs: &mut outputs,
        };
        work.retries.retain(|&epoch, _| step.is_retained(epoch));
        work.rebuild.take_if(|rebuild| !step.is_retained(rebuild.epoch));
        conditions.new_link_ids.iter().for_each(|&peer_id| work.backup.handle_link_up(peer_id));
        messages.into_iter().for_each(|(peer_id, body)| log_error(work.handle_message(step, peer_id, body)));
        work.advance_checks(step);
        log_error(work.backup.send_requests(step));
        outputs
    }

    /// Returns `status` with the losses of the relay `own_id`.
    pub fn add_losses(&self, own_id: RelayId, mut status: ShardStatus) -> ShardStatus {
        for (epoch, summary) in self.manifests.iter().flat_map(|manifests| manifests.list_summaries(own_id)) {
            if summary.lacks_shards || summary.is_partial {
                status.lost_end_epoch = status.lost_end_epoch.max(epoch.next());
            }
            status.repair_backlog_epochs += u64::from(summary.lacks_shards && !self.work.retries.contains_key(&epoch));
        }
        let (degraded_epochs, unconfirmed_holder_ids) = self.work.auditor.summarize_degradation();
        ShardStatus { degraded_epochs, unconfirmed_holder_ids, ..status }
    }
}

impl Work {
    fn handle_message(&mut self, step: &mut Step, peer_id: RelayId, body: Body) -> Result<(), StorageError> {
        match body {
            Body::ListRequest(_) => backup::send_list(step, peer_id),
            Body::List(list) => self.backup.handle_list(step, peer_id, &list),
            Body::ManifestRead(request) => backup::serve_read(step, peer_id, &request)?,
            Body::ManifestWrite(page) => backup::serve_write(step, peer_id, &page)?,
            Body::ManifestPage(page) => self.backup.handle_page(step, peer_id, &page)?,
            Body::Search(search) => {
                if search.is_loss {
                    self.auditor.handle_loss(peer_id, Epoch(search.epoch));
                }
                survey::serve_search(step, peer_id, &search)?
            }
            Body::Matches(matches) => {
                self.rebuild.iter_mut().for_each(|rebuild| rebuild.survey.handle_matches(step, peer_id, &matches));
                self.auditor.audit.iter_mut().for_each(|audit| audit.handle_matches(step, peer_id, &matches));
            }
            Body::Read(read) => download::serve_read(step, peer_id, read)?,
            Body::Shard(answer) => {
                self.rebuild.iter_mut().for_each(|rebuild| rebuild.handle_shard(peer_id, &answer));
                self.auditor.audit.iter_mut().for_each(|audit| audit.handle_shard(peer_id, &answer));
            }
            Body::Offers(offers) => self.auditor.handle_offers(step, &offers),
        }
        Ok(())
    }

    /// Returns the newest frozen epoch that is new or suspect, or that lacks shards while a rebuild can start.
    fn find_due_epoch(&self, step: &Step) -> Option<Epoch> {
        let is_new = |&epoch: &Epoch| step.manifests.get_summary(step.own_id, epoch).is_none();
        let summaries = step.manifests.list_summaries(step.own_id);
        let can_rebuild = self.rebuild.is_none() && !step.quota.is_rebuild_deferred();
        let lacking_epochs = summaries.filter(|(_, it)| it.lacks_shards && can_rebuild).map(|(epoch, _)| epoch);
        let epochs = step.archive.list_epochs().filter(is_new).chain(step.archive.suspect_epochs.iter().copied());
        let is_due = |epoch: &Epoch| {
            step.conditions.frozen_epochs.contains(epoch)
                && self.retries.get(epoch).is_none_or(|&(_, time)| time <= step.conditions.uptime)
                && self.rebuild.as_ref().is_none_or(|rebuild| rebuild.epoch != *epoch)
        };
        epochs.chain(lacking_epochs).filter(is_due).max()
    }

    /// Verifies the copies of the cycle's next epoch, and marks the relay's own log of it as suspect.
    fn scrub_next_epoch(&mut self, step: &mut Step) -> Result<(), StorageError> {
        let epochs = BTreeSet::from_iter(step.manifests.list_keys().map(|(epoch, _)| epoch));
        let Some(&epoch) = epochs.range(self.next_scrub_epoch..).next().or(epochs.first()) else { return Ok(()) };
        let duration = Duration::from_secs(step.archive.get_log_length(step.storage, epoch) / SCRUB_BYTES_PER_SECOND);
        self.next_scrub_epoch = epoch.next();
        self.next_scrub_time = step.conditions.uptime + duration.max(MIN_SCRUB_INTERVAL);
        step.archive.find_truncated_logs(step.storage)?;
        for (_, owner_id) in Vec::from_iter(step.manifests.list_keys().filter(|&(other, _)| other == epoch)) {
            if owner_id == step.own_id {
                step.archive.suspect_epochs.insert(epoch);
            } else {
                step.manifests.read_entries(step.storage, owner_id, epoch)?;
            }
        }
        Ok(())
    }

    /// Ends the attempt for `epoch`, and delays the next one unless it `has_succeeded`.
    fn record_result(&mut self, uptime: Duration, epoch: Epoch, has_succeeded: bool) {
        let failure_count = self.retries.remove(&epoch).map_or(0, |(failure_count, _)| failure_count);
        if !has_succeeded {
            self.retries.insert(epoch, (failure_count + 1, uptime + compute_backoff(failure_count, RETRY_DELAYS)));
        }
    }

    fn advance_checks(&mut self, step: &mut Step) {
        let uptime = step.conditions.uptime;
        if uptime >= self.next_scrub_time {
            log_error(self.scrub_next_epoch(step));
        }
        if let Some(epoch) = self.find_due_epoch(step) {
            let entry_count = step.manifests.get_summary(step.own_id, epoch).map(|summary| summary.entry_count);
            let result = check_epoch(step, epoch);
            // Small rosters take shards after the freeze, and so after the first audit.
            if entry_count.is_some_and(|count| count < step.manifests.count_entries(step.own_id, epoch)) {
                self.auditor.schedule_audit(epoch);
            }
            match result {
                Ok(lost_paths) if !lost_paths.is_empty() => {
                    if self.rebuild.is_none() && !step.quota.is_rebuild_deferred() {
                        tracing::warn!(%epoch, shard_count = lost_paths.len(), "the store will rebuild lost shards");
                        self.rebuild = Some(Rebuild::new(step, epoch, lost_paths));
                    }
                }
                result => {
                    self.record_result(uptime, epoch, result.is_ok());
                    log_error(result.map(drop));
                }
            }
        }
        let progress = self.rebuild.as_mut().map_or(Ok(false), |rebuild| rebuild.send_requests(step));
        if let Some(Rebuild { epoch, .. }) = self.rebuild.take_if(|_| !matches!(progress, Ok(true))) {
            let result = check_epoch(step, epoch);
            self.record_result(uptime, epoch, result.as_ref().is_ok_and(BTreeMap::is_empty));
            log_error(progress.and(result).map(drop));
            self.auditor.schedule_audit(epoch);
        }
        let busy_epoch = self.rebuild.as_ref().map(|rebuild| rebuild.epoch);
        self.auditor.update_epochs(step);
        if let Some(epoch) = self.auditor.advance_audit(step, busy_epoch) {
            // The next check adds the new shards to the manifest.
            step.archive.suspect_epochs.insert(epoch);
            self.retries.remove(&epoch);
        }
        self.has_due_epoch = self.find_due_epoch(step).or(self.auditor.find_due_epoch(step, busy_epoch)).is_some();
    }
}
