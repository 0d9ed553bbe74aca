//! One audit of an epoch: finds out who has the shards of its parts, and has the missing ones rebuilt.
//!
//! A part without a placement is searched for at every relay. If that finds too few stores, one of those decodes the part,
//! which yields the others. The holders then *offer* the placement to the relay that should have a missing shard. That one
//! audits the part itself, so an offer needs no trust.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use selkie_protocol::wire::shard_repair_message::Body;
use selkie_protocol::{
    Epoch, MAX_LOST_SHARDS, Part, PartName, RecoveryError, RelayId, Roster, count_shards, take_prefix, wire,
};
use selkie_storage::StorageError;

use super::archive::IndexKey;
use super::assignment::{Assignment, Degradation, Source};
use super::availability::Availability;
use super::download::{Download, MAX_OPEN_DOWNLOADS, count_data_shards, identify_part};
use super::placements::{Placement, Placements, Slot, read_placements, write_placements};
use super::step::Step;
use super::survey::Survey;

const MAX_OFFERS_PER_MESSAGE: usize = 1024;
/// A part with too few stores counts as abandoned unless more than one relay in this many has not answered.
const MAX_SILENT_DIVISOR: usize = 5;
/// They take 43 minutes. A relay with a failed disk or without spare traffic stays reachable, but answers no search.
const MAX_SILENT_AUDITS: u32 = 9;

/// Why an audit runs.
pub(super) struct Request {
    pub epoch: Epoch,
    /// The earlier audits in a row that have left the epoch degraded.
    pub failure_count: u32,
    /// False if only offers have caused it, so that two relays cannot keep each other busy.
    pub sends_offers: bool,
    pub suspect_ids: BTreeSet<RelayId>,
    pub offers: Placements,
}

#[derive(Default)]
pub(super) struct Outcome {
    /// That of the relay's own parts.
    pub degradation: Degradation,
    /// Whether the next audit can get further at once.
    pub has_progress: bool,
    pub has_stored_shards: bool,
    /// The relays whose answers were missing for a degraded part.
    pub awaited_ids: BTreeSet<RelayId>,
}

/// A part that the relay has to decode.
struct Job {
    name: PartName,
    /// It has only the known stores if the job is to find the others.
    placement: Placement,
    sources: Vec<Source>,
    /// The named stores of the shards that the relay is to keep. Without any, the job verifies the placement.
    kept_store_ids: Vec<RelayId>,
}

pub(super) struct Audit {
    pub request: Request,
    /// That of the audited epoch.
    part_roster: Arc<Roster>,
    current_roster: Arc<Roster>,
    /// Those of the relay's own parts.
    placements: Placements,
    has_changed_placements: bool,
    unplaced_names: Vec<PartName>,
    /// The unsettled own parts and the offered ones.
    surveyed: Placements,
    /// `None` once its answers are evaluated.
    survey: Option<Survey>,
    /// The relays of `part_roster` for which [`Survey::is_suspect`] holds.
    suspect_ids: Vec<RelayId>,
    jobs: Vec<Job>,
    downloads: Vec<(Job, Download)>,
    unsent_offers: BTreeMap<RelayId, Vec<wire::ShardPlacement>>,
    pub outcome: Outcome,
}

/// Returns the names of the shards with `keys` that are neither names nor aliases of `placements`.
fn list_unplaced_names<'a>(
    step: &mut Step,
    epoch: Epoch,
    mut keys: BTreeSet<IndexKey>,
    (placements, offers): (&'a Placements, &'a Placements),
) -> Result<Vec<PartName>, StorageError> {
    placements.keys().for_each(|name| _ = keys.remove(&take_prefix(&name.0)));
    for (name, placement) in placements.iter().chain(offers) {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        placement.slots.iter().for_each(|slot| _ = keys.remove(&take_prefix(&name.derive_alias(slot.store_id).0)));
    }
    let (key, entries) = (step.derive_key(epoch), step.manifests.read_entries(step.storage, step.own_id, epoch)?);
    let names = entries.into_iter().filter_map(|entry| Some(key.decrypt_entry(entry)?.0));
    Ok(names.filter(|name| keys.remove(&take_prefix(&name.0))).collect())
}

/// Whether the relay's shard under `name` belongs to another named store, so that `name` is an alias.
fn is_stored_alias(step: &mut Step, epoch: Epoch, name: PartName) -> bool {
    let shard = step.archive.read_shard(step.storage, epoch, &name).ok().flatten();
    shard.is_some_and(|shard| identify_part(epoch, name, step.own_id, &shard).is_none())
}

impl Audit {
    pub fn new(
        step: &mut Step,
        availability: &Availability,
        [part_roster, current_roster]: [Arc<Roster>; 2],
        request: Request,
    ) -> Result<Self, StorageError> {
        let (epoch, shard_count) = (request.epoch, count_shards(&part_roster));
        let own_keys = BTreeSet::from_iter(step.archive.list_keys(step.storage, epoch)?);
        let mut placements = read_placements(step.storage, epoch, shard_count)?;
        // An offer shows that a part was not abandoned.
        placements.retain(|name, it| *it != Placement::default() || !request.offers.contains_key(name));
        let mut unplaced_names = list_unplaced_names(step, epoch, own_keys.clone(), (&placements, &request.offers))?;
        let relay_ids = part_roster.relays().iter().map(|relay| relay.id);
        if part_roster.relays().len() == shard_count {
            placements.extend(unplaced_names.drain(..).map(|name| (name, Placement::new(relay_ids.clone()))));
        }
        let mut survey = Survey::new(epoch, false, &unplaced_names);
        relay_ids.filter(|_| !unplaced_names.is_empty()).for_each(|relay_id| survey.add_query(relay_id, None));
        let audit = Self {
            request,
            part_roster,
            current_roster,
            placements,
            has_changed_placements: false,
            unplaced_names,
            surveyed: Placements::new(),
            survey: None,
            suspect_ids: Vec::new(),
            jobs: Vec::new(),
            downloads: Vec::new(),
            unsent_offers: BTreeMap::new(),
            outcome: Outcome::default(),
        };
        let unsettled = audit.placements.iter().filter(|&(name, placement)| {
            audit.needs_verification(name) || !audit.create_assignment(availability, name, placement).is_settled()
        });
        let mut surveyed = Placements::from_iter(unsettled.map(|(&name, placement)| (name, placement.clone())));
        let unplaced_names = BTreeSet::from_iter(&audit.unplaced_names);
        let offers = audit.request.offers.iter();
        let offers = offers.filter(|(name, _)| !audit.placements.contains_key(name) && !unplaced_names.contains(name));
        surveyed.extend(offers.map(|(&name, offer)| (name, Placement { is_verified: false, ..offer.clone() })));
        surveyed.retain(|_, placement| !placement.slots.is_empty());
        for (name, placement) in &surveyed {
            audit.create_assignment(availability, name, placement).add_queries(&mut survey);
        }
        survey.add_own_answer(step, &own_keys);
        Ok(Self { surveyed, survey: Some(survey), ..audit })
    }

    fn create_assignment<'a>(
        &'a self,
        availability: &'a Availability,
        name: &'a PartName,
        placement: &'a Placement,
    ) -> Assignment<'a> {
        Assignment {
            availability,
            roster: &self.current_roster,
            suspect_ids: &self.request.suspect_ids,
            // The sender of an offer has already waited.
            replaces_silent_stores: self.request.failure_count >= MAX_SILENT_AUDITS
                || !self.placements.contains_key(name),
            name,
            placement,
        }
    }

    /// Whether another relay has failed to rebuild a shard of an own part, which an offer without slots says.
    fn needs_verification(&self, name: &PartName) -> bool {
        self.request.offers.get(name).is_some_and(|offer| offer.slots.is_empty())
            && self.placements.get(name).is_some_and(|placement| !placement.is_verified)
    }

    fn set_placement(&mut self, name: PartName, placement: Placement) {
        self.has_changed_placements |= self.placements.get(&name) != Some(&placement);
        self.placements.insert(name, placement);
    }

    fn queue_offers(&mut self, relay_ids: impl IntoIterator<Item = RelayId>, name: &PartName, placement: &Placement) {
        for relay_id in BTreeSet::from_iter(relay_ids) {
            self.unsent_offers.entry(relay_id).or_default().push(placement.to_wire(name));
        }
    }

    pub fn handle_matches(&mut self, step: &Step, peer_id: RelayId, matches: &wire::ShardTags) {
        self.survey.iter_mut().for_each(|survey| survey.handle_matches(step, peer_id, matches));
    }

    pub fn handle_shard(&mut self, peer_id: RelayId, answer: &wire::RepairShard) {
        self.downloads.iter_mut().for_each(|(_, download)| download.handle_shard(peer_id, answer));
    }

    /// Evaluates the search for an own part whose stores are unknown.
    fn place_part(&mut self, step: &Step, availability: &Availability, survey: &Survey, name: PartName) {
        let (found_ids, shard_count) = (survey.list_holders(&name), count_shards(&self.part_roster));
        let has_found_ids = |offer: &&Placement| {
            !offer.slots.is_empty() && found_ids.iter().all(|id| offer.list_store_ids().contains(id))
        };
        let offer = self.request.offers.get(&name).filter(has_found_ids).filter(|_| found_ids.len() < shard_count);
        let mut placement = Placement::new(offer.map_or_else(|| found_ids.to_vec(), Placement::list_store_ids));
        placement.slots.iter_mut().for_each(|it| it.holder_id = Some(it.store_id).filter(|id| found_ids.contains(id)));
        if placement.slots.len() == shard_count {
            self.outcome.has_progress |= !self.create_assignment(availability, &name, &placement).is_settled();
            return self.set_placement(name, placement);
        }
        let relay_ids = self.part_roster.relays().iter().map(|relay| relay.id);
        let silent_ids = Vec::from_iter(relay_ids.filter(|&id| !survey.has_answered(id) && !availability.is_gone(id)));
        let needed_count = count_data_shards(shard_count).saturating_sub(found_ids.len());
        if needed_count > silent_ids.len()
            || needed_count > 0 && silent_ids.len() * MAX_SILENT_DIVISOR <= self.part_roster.relays().len()
        {
            return self.set_placement(name, Placement::default());
        }
        let relay_ids = self.part_roster.relays().iter().map(|relay| relay.id);
        let unreachable_ids = BTreeSet::from_iter(relay_ids.filter(|&id| !availability.is_reachable(id)));
        self.outcome.degradation.merge(&match found_ids.len() + unreachable_ids.len() >= shard_count {
            true => Degradation::from_unreachable_ids(unreachable_ids),
            false => Degradation::Confirmed,
        });
        self.outcome.awaited_ids.extend(silent_ids);
        // One store decodes the part. Each further one does so after a longer backoff, or if that one has failed.
        let has_failed = self.request.offers.get(&name).is_some_and(|offer| offer.slots.is_empty());
        let own_alias = name.derive_alias(step.own_id);
        let rank = found_ids.iter().filter(|&&id| name.derive_alias(id) < own_alias).count();
        if needed_count == 0 && (rank == 0 || has_failed || rank < self.request.failure_count as usize) {
            let sources = placement.slots.iter().map(|&slot| Source { relay_id: slot.store_id, slot }).collect();
            self.jobs.push(Job { name, placement, sources, kept_store_ids: Vec::new() });
        }
    }

    /// Evaluates the answers for a part with a placement.
    fn assess_part(
        &mut self,
        step: &mut Step,
        availability: &Availability,
        survey: &Survey,
        (name, placement): (PartName, Placement),
    ) {
        let assessment = self.create_assignment(availability, &name, &placement).assess_answers(survey);
        let (placement, sources) = (assessment.placement, assessment.sources);
        let source_count = BTreeSet::from_iter(sources.iter().map(|source| source.slot.store_id)).len();
        let needed_count = count_data_shards(placement.slots.len()).saturating_sub(source_count);
        let is_own = self.placements.contains_key(&name) || sources.iter().any(|it| it.relay_id == step.own_id);
        // An alias whose placement was lost looks like a part with few shards. Only those are worth the read.
        if is_own && 2 * source_count <= placement.slots.len() && is_stored_alias(step, self.request.epoch, name) {
            return self.set_placement(name, Placement::default());
        }
        if is_own {
            self.set_placement(name, placement.clone());
        }
        if is_own && assessment.degradation != Degradation::None && needed_count <= assessment.silent_count {
            self.outcome.degradation.merge(&assessment.degradation);
            let store_ids = placement.slots.iter().map(|slot| slot.store_id);
            self.outcome.awaited_ids.extend(store_ids.filter(|&id| !survey.has_answered(id)));
        }
        if needed_count > 0 {
            return;
        }
        let (own_targets, other_targets): (Vec<_>, Vec<_>) =
            assessment.targets.into_iter().partition(|&(target_id, _)| target_id == step.own_id);
        if is_own && self.request.sends_offers {
            self.queue_offers(other_targets.into_iter().map(|(target_id, _)| target_id), &name, &placement);
        }
        if self.needs_verification(&name) {
            self.jobs.push(Job { name, placement, sources, kept_store_ids: Vec::new() });
        } else if !own_targets.is_empty() {
            let kept_store_ids = own_targets.into_iter().map(|(_, store_id)| store_id).collect();
            self.jobs.push(Job { name, placement, sources, kept_store_ids });
        }
    }

    fn start_download(&self, job: &Job) -> Download {
        let shard_count = count_shards(&self.part_roster);
        let data_count = count_data_shards(shard_count);
        // Each further path shortens the search for unknown stores.
        let goal_count = if job.kept_store_ids.is_empty() { shard_count } else { data_count };
        // No certificate is left to check, so one liar must not be able to supply a part that it has made up.
        let is_own = self.placements.contains_key(&job.name) || job.kept_store_ids.is_empty();
        let supplier_count = if is_own { 1 } else { data_count.clamp(2, MAX_LOST_SHARDS + 1) };
        Download::new(self.request.epoch, job.name, job.sources.clone(), (goal_count, supplier_count))
    }

    fn recover_shards(
        &self,
        part: &Part,
        job: &Job,
        download: &Download,
    ) -> Result<BTreeMap<RelayId, wire::Shard>, RecoveryError> {
        let relay_ids = Vec::from_iter(self.part_roster.relays().iter().map(|relay| relay.id));
        let store_ids = job.placement.list_store_ids();
        let suspect_ids = Vec::from_iter(BTreeSet::from_iter(self.suspect_ids.iter().chain(&store_ids).copied()));
        let shards = (part.recover_shards(&download.shards, &store_ids, &[]))
            .or_else(|_| part.recover_shards(&download.shards, &relay_ids, &suspect_ids));
        Some(BTreeMap::from_iter(shards?))
            .filter(|shards| [shards.len(), part.layout.shard_count()] == [count_shards(&self.part_roster); 2])
            .ok_or(RecoveryError::Mismatch)
    }

    fn finish_job(&mut self, step: &mut Step, mut job: Job, download: &Download) -> Result<(), StorageError> {
        let Some(part) = download.get_part() else { return Ok(()) };
        let (name, source_ids) = (job.name, Vec::from_iter(job.sources.iter().map(|source| source.relay_id)));
        let result = self.recover_shards(&part, &job, download);
        let is_confirmed = result.as_ref().is_ok_and(|it| it.keys().copied().eq(job.placement.list_store_ids()));
        let (offer, is_own) = match result {
            Ok(mut shards) if is_confirmed => {
                let slots = job.placement.slots.iter_mut().filter(|slot| job.kept_store_ids.contains(&slot.store_id));
                let mut new_shards = BTreeMap::new();
                for slot in slots {
                    if !step.quota.can_store_rebuilt_shard() {
                        return Ok(());
                    }
                    step.quota.charge_rebuilt_shard(part.layout);
                    *slot = Slot { holder_id: Some(step.own_id), ..*slot };
                    new_shards
                        .extend(shards.remove(&slot.store_id).map(|it| (slot.get_stored_name(&name, step.own_id), it)));
                }
                step.archive.append_rebuilt_shards(step.storage, part.epoch, &new_shards)?;
                self.outcome.has_stored_shards |= !new_shards.is_empty();
                (job.placement, true)
            }
            Ok(shards) if job.kept_store_ids.is_empty() => (Placement::new(shards.into_keys()), true),
            Err(RecoveryError::TooManyCombinations) if job.kept_store_ids.is_empty() => {
                let has_unread_source = job.sources.iter().any(|it| !download.shards.contains_key(&it.slot.store_id));
                if has_unread_source && self.request.failure_count < MAX_SILENT_AUDITS {
                    return Ok(());
                }
                // A store that returns with a further shard audits the part itself, and offers the placement.
                (Placement::default(), true)
            }
            Err(RecoveryError::Mismatch) => {
                (Placement::default(), job.kept_store_ids.is_empty() || self.placements.contains_key(&name))
            }
            // The holders verify the placement with all shards.
            _ => (Placement::default(), false),
        };
        self.queue_offers(source_ids, &name, &offer);
        if is_own {
            self.outcome.has_progress = true;
            self.set_placement(name, Placement { is_verified: true, ..offer });
        }
        Ok(())
    }

    fn advance_downloads(&mut self, step: &mut Step) -> Result<(), StorageError> {
        loop {
            while self.downloads.len() < MAX_OPEN_DOWNLOADS
                && let Some(job) = self.jobs.pop()
            {
                if job.kept_store_ids.is_empty() || step.quota.can_store_rebuilt_shard() {
                    let download = self.start_download(&job);
                    self.downloads.push((job, download));
                }
            }
            let finished = Vec::from_iter(self.downloads.extract_if(.., |(_, download)| !download.send_requests(step)));
            if finished.is_empty() {
                return Ok(());
            }
            finished.into_iter().try_for_each(|(job, download)| self.finish_job(step, job, &download))?;
        }
    }

    /// Returns whether the audit goes on.
    pub fn send_requests(&mut self, step: &mut Step, availability: &Availability) -> Result<bool, StorageError> {
        if let Some(survey) = self.survey.take_if(|survey| !survey.send_requests(step)) {
            let relay_ids = self.part_roster.relays().iter().map(|relay| relay.id);
            self.suspect_ids = relay_ids.filter(|&relay_id| survey.is_suspect(relay_id)).collect();
            for name in std::mem::take(&mut self.unplaced_names) {
                self.place_part(step, availability, &survey, name);
            }
            for part in std::mem::take(&mut self.surveyed) {
                self.assess_part(step, availability, &survey, part);
            }
        }
        let result = self.advance_downloads(step);
        let is_running = result.is_ok() && (self.survey.is_some() || !self.downloads.is_empty());
        // Each offer makes its receiver audit the epoch, so those that follow downloads leave together.
        if !is_running || !self.outcome.has_progress {
            self.unsent_offers.remove(&step.own_id);
            for (peer_id, offers) in std::mem::take(&mut self.unsent_offers) {
                for placements in offers.chunks(MAX_OFFERS_PER_MESSAGE).map(<[_]>::to_vec) {
                    step.outputs
                        .push((peer_id, Body::Offers(wire::ShardOffers { epoch: self.request.epoch.0, placements })));
                }
            }
        }
        if !is_running && self.has_changed_placements {
            write_placements(step.storage, self.request.epoch, &self.placements)?;
        }
        result.map(|()| is_running)
    }
}
