//! Schedules the audits that return each part to its full number of shards.
//!
//! An epoch is audited at its freeze, at the relay's start, after a change of the roster or of a relay's presence, after
//! another store's loss or offer, and with a backoff while it is degraded. Settled parts cause no message.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Epoch, RelayId, compute_backoff, count_shards, wire};
use selkie_storage::StorageError;

use super::assignment::Degradation;
use super::audit::{Audit, Outcome, Request};
use super::availability::Availability;
use super::placements::{Placement, Placements};
use super::step::Step;

const RETRY_DELAYS: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(3600);
/// They take 4 MB. The holders repeat an offer that does not fit.
const MAX_WAITING_OFFERS: usize = 16_384;

#[derive(Default)]
struct EpochState {
    /// Whether the relay has had shards of the epoch.
    has_manifest: bool,
    /// Whether something has changed since the last audit began.
    is_stale: bool,
    /// Whether a part lacks a shard, or may do so after such a change.
    degradation: Degradation,
    failure_count: u32,
    retry_time: Option<Duration>,
    suspect_ids: BTreeSet<RelayId>,
    awaited_ids: BTreeSet<RelayId>,
    offers: Placements,
    first_offer_time: Option<Duration>,
}

impl EpochState {
    fn mark_stale(&mut self) {
        if self.has_manifest {
            (self.is_stale, self.degradation) = (true, Degradation::Confirmed);
        }
    }
}

#[derive(Default)]
pub(super) struct Auditor {
    availability: Availability,
    epochs: BTreeMap<Epoch, EpochState>,
    pub audit: Option<Audit>,
}

impl Auditor {
    /// Returns `Statistics.degraded_shard_epochs` and `Statistics.unconfirmed_holder_ids`.
    pub fn summarize_degradation(&self) -> (u64, BTreeSet<RelayId>) {
        let running = self.audit.iter().map(|audit| (&audit.request.epoch, &audit.outcome.degradation));
        let degradations = self.epochs.iter().map(|(epoch, state)| (epoch, &state.degradation)).chain(running);
        let (mut epochs, mut total) = (BTreeSet::new(), Degradation::None);
        let has_audits = self.availability.get_roster().is_some();
        for (epoch, degradation) in degradations.filter(|(_, it)| has_audits && **it != Degradation::None) {
            epochs.insert(epoch);
            total.merge(degradation);
        }
        (epochs.len() as u64, if let Degradation::Unconfirmed(ids) = total { ids } else { BTreeSet::new() })
    }

    pub fn is_audited(&self, epoch: Epoch) -> bool {
        self.epochs.get(&epoch).is_some_and(|state| state.has_manifest && !state.is_stale)
            && self.audit.as_ref().is_none_or(|audit| audit.request.epoch != epoch)
    }

    pub fn schedule_audit(&mut self, epoch: Epoch) {
        self.epochs.entry(epoch).and_modify(EpochState::mark_stale);
    }

    pub fn handle_loss(&mut self, peer_id: RelayId, epoch: Epoch) {
        self.epochs.entry(epoch).and_modify(|state| _ = state.suspect_ids.insert(peer_id));
        self.schedule_audit(epoch);
    }

    pub fn handle_offers(&mut self, step: &Step, offers: &wire::ShardOffers) {
        let epoch = Epoch(offers.epoch);
        let roster = step.is_retained(epoch).then(|| step.conditions.directory.get_roster(epoch));
        let Some(shard_count) = roster.flatten().map(|roster| count_shards(roster)) else { return };
        let room = MAX_WAITING_OFFERS.saturating_sub(self.epochs.values().map(|state| state.offers.len()).sum());
        let state = self.epochs.entry(epoch).or_default();
        state.offers.extend(offers.placements.iter().take(room).filter_map(|it| Placement::from_wire(it, shard_count)));
        state.first_offer_time.get_or_insert(step.conditions.uptime);
    }

    /// Follows the retention, the relay's manifests and the other relays.
    pub fn update_epochs(&mut self, step: &Step) {
        self.epochs.retain(|&epoch, _| step.is_retained(epoch));
        self.audit.take_if(|audit| !step.is_retained(audit.request.epoch));
        let has_changed = self.availability.update(step.conditions);
        for state in self.epochs.values_mut() {
            if has_changed || state.awaited_ids.iter().any(|&id| self.availability.has_returned(id)) {
                state.mark_stale();
            }
        }
        for (epoch, _) in step.manifests.list_summaries(step.own_id) {
            let state = self.epochs.entry(epoch).or_default();
            if !std::mem::replace(&mut state.has_manifest, true) {
                state.is_stale = true;
                // Under load, some epoch has always just frozen. Its parts are no worse off than those of the open epochs.
                if epoch.next() < step.conditions.frozen_epochs.end {
                    state.mark_stale();
                }
            }
        }
    }

    /// Returns the newest stale epoch, or else the one that has waited longest. A rebuild of `busy_epoch` goes first.
    pub fn find_due_epoch(&self, step: &Step, busy_epoch: Option<Epoch>) -> Option<Epoch> {
        self.availability.get_roster().filter(|_| self.audit.is_none())?;
        let epochs = self.epochs.range(..step.conditions.frozen_epochs.end).rev();
        let due_times = epochs.filter(|&(&epoch, _)| Some(epoch) != busy_epoch).filter_map(|(&epoch, state)| {
            let times = [state.is_stale.then_some(Duration::ZERO), state.retry_time, state.first_offer_time];
            Some((epoch, times.into_iter().flatten().min().filter(|&time| time <= step.conditions.uptime)?))
        });
        due_times.min_by_key(|&(_, time)| time).map(|(epoch, _)| epoch)
    }

    fn start_audit(&mut self, step: &mut Step, epoch: Epoch) -> Result<Option<Audit>, StorageError> {
        let state = self.epochs.entry(epoch).or_default();
        let is_retry = state.retry_time.take_if(|time| *time <= step.conditions.uptime).is_some();
        state.failure_count += u32::from(is_retry);
        state.first_offer_time = None;
        let request = Request {
            epoch,
            failure_count: state.failure_count,
            sends_offers: std::mem::take(&mut state.is_stale) || is_retry,
            suspect_ids: state.suspect_ids.clone(),
            offers: std::mem::take(&mut state.offers),
        };
        let rosters = step.conditions.directory.get_roster(epoch).zip(self.availability.get_roster());
        let rosters = rosters.map(|(part_roster, current_roster)| [part_roster.clone(), current_roster.clone()]);
        rosters.map(|rosters| Audit::new(step, &self.availability, rosters, request)).transpose()
    }

    fn record_outcome(&mut self, step: &Step, epoch: Epoch, result: Result<Outcome, StorageError>) {
        let state = self.epochs.entry(epoch).or_default();
        if result.is_ok() && !state.is_stale {
            state.suspect_ids.clear();
        }
        let outcome = result.unwrap_or_else(|error| {
            tracing::warn!(%error, %epoch, "cannot audit the shards");
            Outcome { degradation: Degradation::Confirmed, ..Outcome::default() }
        });
        state.is_stale |= outcome.has_progress;
        let is_degraded = outcome.degradation != Degradation::None;
        state.degradation = if state.is_stale { Degradation::Confirmed } else { outcome.degradation };
        state.awaited_ids = outcome.awaited_ids;
        if is_degraded {
            state.retry_time.get_or_insert(step.conditions.uptime + compute_backoff(state.failure_count, RETRY_DELAYS));
        } else {
            (state.failure_count, state.retry_time) = (0, None);
        }
    }

    /// Starts or continues an audit. Returns its epoch if it has ended and has added shards.
    pub fn advance_audit(&mut self, step: &mut Step, busy_epoch: Option<Epoch>) -> Option<Epoch> {
        if let Some(epoch) = self.find_due_epoch(step, busy_epoch) {
            match self.start_audit(step, epoch) {
                Ok(Some(audit)) => self.audit = Some(audit),
                result => self.record_outcome(step, epoch, result.map(|_| Outcome::default())),
            }
        }
        let result = self.audit.as_mut()?.send_requests(step, &self.availability);
        let Audit { request, outcome, .. } = self.audit.take_if(|_| !matches!(result, Ok(true)))?;
        let changed_epoch = outcome.has_stored_shards.then_some(request.epoch);
        self.record_outcome(step, request.epoch, result.map(|_| outcome));
        changed_epoch
    }
}
