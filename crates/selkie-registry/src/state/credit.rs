//! How much of its declared capacity counts for a relay's weights, and which relays phones avoid meanwhile.
//!
//! Phones follow a new credit or mark at once, and the seats follow the credit when the lease ends.

use std::collections::BTreeMap;

use selkie_protocol::{Directory, Epoch, RelayId, RelayInfo, count_markable_relays, wire};

use super::Registry;
use super::findings::Reports;
use super::roster::MAX_DIRECTORY_BYTES;

const EPOCHS_PER_DAY: u64 = 24 * 60;
/// A credit grows by one part in this many each day.
const GROWTH_DIVISOR: u32 = 4;
/// A halved credit does not grow for a week.
const GROWTH_PAUSE_EPOCHS: u64 = 7 * EPOCHS_PER_DAY;
/// The next halving waits until the relay has had its fewer seats for this many epochs.
const HALVING_PAUSE_EPOCHS: u64 = 5;
/// No halving takes a relay below this fraction of the median, from which it would need weeks to recover.
const MIN_CREDIT_DIVISOR: u32 = 64;

/// Gives a relay that is being admitted its declaration and its credit. `known` is its present entry.
///
/// A new declaration counts only up to the median relay's capacity, or as far as the relay has already earned more.
pub fn set_initial_credit(directory: &Directory, known: Option<&RelayInfo>, relay: &mut RelayInfo) {
    if let Some(known) = known.filter(|known| relay.capacity.is_none() || relay.capacity == known.capacity) {
        (relay.capacity, relay.credit) = (known.capacity, known.credit);
        return;
    }
    let median = compute_median_capacity(directory);
    let earned = known.map_or(median, |known| known.get_earned_capacity().combine_resources(median, u32::max));
    let own_limit = known.and_then(|known| known.credit?.own_limit);
    relay.credit = normalize_credit(relay, wire::Credit { earned: Some(earned), own_limit, growth_epoch: 0 });
}

/// Returns the median of each credited resource.
fn compute_median_capacity(directory: &Directory) -> wire::Capacity {
    let staying = directory.relays().filter(|relay| relay.is_staying());
    let resources = Vec::from_iter(staying.map(|relay| relay.get_credited_capacity().list_resources()));
    wire::Capacity::from_resources(std::array::from_fn(|index| {
        let mut amounts = Vec::from_iter(resources.iter().map(|amounts| amounts[index]));
        *amounts.select_nth_unstable(resources.len() / 2).1
    }))
}

/// Limits `credit` to the declaration of `relay`, and leaves out what equals that.
fn normalize_credit(relay: &RelayInfo, credit: wire::Credit) -> Option<wire::Credit> {
    let declared = relay.get_declared_capacity().fold_traffic_limit();
    let [earned, own_limit] = [credit.earned, credit.own_limit]
        .map(|capacity| Some(capacity?.combine_resources(declared, u32::min)).filter(|&capacity| capacity != declared));
    let growth_epoch = earned.map_or(0, |_| credit.growth_epoch);
    earned.or(own_limit).map(|_| wire::Credit { earned, own_limit, growth_epoch })
}

impl Registry {
    /// Returns the last checkpoint's marks.
    pub fn list_marked_relays(&self) -> &[RelayId] {
        self.checkpoints.back().map_or(&[], |committed| &committed.checkpoint.marked_relay_ids)
    }

    /// Returns the marks after `reports`, sorted by id.
    pub fn plan_marks(&self, reports: &Reports) -> Vec<RelayId> {
        let Some(roster) = self.directory.get_roster(self.get_checkpoint_epoch()) else { return Vec::new() };
        let recovered_ids = reports.list_agreed(|findings| &findings.recovered_relay_ids);
        let mut relay_ids = self.list_marked_relays().to_vec();
        relay_ids.retain(|relay_id| !recovered_ids.contains(relay_id));
        let slow_ids = reports.list_agreed(|findings| &findings.slow_relay_ids);
        relay_ids.extend(slow_ids.into_iter().filter(|relay_id| !self.list_marked_relays().contains(relay_id)));
        relay_ids.retain(|&relay_id| roster.contains(relay_id));
        relay_ids.truncate(count_markable_relays(roster));
        relay_ids.sort_unstable();
        relay_ids
    }

    /// Whether the last halving of `relay_id`, if any, has had its effect.
    pub fn can_halve_credit(&self, relay_id: RelayId) -> bool {
        let credit = self.directory.get_relay(relay_id).and_then(|relay| relay.credit).unwrap_or_default();
        credit.growth_epoch + HALVING_PAUSE_EPOCHS <= self.get_checkpoint_epoch().0 + GROWTH_PAUSE_EPOCHS
    }

    fn get_checkpoint_epoch(&self) -> Epoch {
        self.checkpoints.back().map_or(Epoch(0), |committed| committed.checkpoint.time.epoch())
    }

    /// Applies the marks, halvings and own limits on which a majority agrees.
    pub(super) fn apply_load_findings(&mut self, reports: &Reports) {
        self.metadata.pending.marked_ids = Some(self.plan_marks(reports));
        let mut overloaded_ids = reports.list_agreed(|findings| &findings.overloaded_relay_ids);
        overloaded_ids
            .retain(|&relay_id| self.list_marked_relays().contains(&relay_id) && self.can_halve_credit(relay_id));
        let own_limits = list_agreed_limits(reports);
        if (overloaded_ids.is_empty() && own_limits.is_empty()) || !self.is_batch_due() {
            return;
        }
        let (median, growth_epoch) =
            (compute_median_capacity(&self.directory), self.get_lease_end_epoch().0 + GROWTH_PAUSE_EPOCHS);
        self.edit_credits(|relay, credit| {
            credit.own_limit = own_limits.get(&relay.id).copied().or(credit.own_limit);
            if overloaded_ids.contains(&relay.id) {
                let halve = |amount: u32, median| (amount / 2).max(amount.min(median / MIN_CREDIT_DIVISOR));
                let earned = relay.get_credited_capacity().combine_resources(median, halve);
                tracing::warn!(relay = relay.name, %earned, "halved the credit of a slow relay");
                (credit.earned, credit.growth_epoch) = (Some(earned), growth_epoch);
            }
        });
    }

    /// Raises the credits if `epoch`, which is the next checkpoint's, is in another day than the last one's.
    pub(super) fn grow_credits(&mut self, epoch: Epoch) {
        if self.get_checkpoint_epoch().0 / EPOCHS_PER_DAY < epoch.0 / EPOCHS_PER_DAY && !self.is_restore_pending() {
            self.edit_credits(|relay, credit| {
                if relay.is_active(epoch) && credit.growth_epoch <= epoch.0 {
                    let grow = |amount: u32| amount.saturating_add(amount.div_ceil(GROWTH_DIVISOR));
                    credit.earned =
                        credit.earned.map(|earned| wire::Capacity::from_resources(earned.list_resources().map(grow)));
                }
            });
        }
    }

    /// Applies `edit` to each relay's credit, and revises the seats if one changes.
    fn edit_credits(&mut self, edit: impl Fn(&RelayInfo, &mut wire::Credit)) {
        let changes = BTreeMap::from_iter(self.directory.relays().filter_map(|relay| {
            let mut credit = relay.credit.unwrap_or_default();
            edit(relay, &mut credit);
            let credit = normalize_credit(relay, credit);
            (credit != relay.credit).then_some((&relay.public_key.as_bytes()[..], credit))
        }));
        if changes.is_empty() {
            return;
        }
        let directory = self.edit_directory().edit_roster(|directory| {
            for entry in &mut directory.relays {
                entry.credit = changes.get(&entry.public_key[..]).copied().unwrap_or(entry.credit);
            }
        });
        if directory.encoded().len() <= MAX_DIRECTORY_BYTES {
            self.directory = directory;
        }
    }
}

/// Returns the limits that a majority reports alike.
fn list_agreed_limits(reports: &Reports) -> BTreeMap<RelayId, wire::Capacity> {
    let is_agreed = |limit: &&wire::OwnLimit| {
        reports.findings.iter().filter(|findings| findings.own_limits.contains(limit)).count() >= reports.majority
    };
    let limits = reports.findings.iter().flat_map(|findings| &findings.own_limits).filter(is_agreed);
    limits.filter_map(|limit| Some((RelayId(limit.relay_id), limit.capacity?))).collect()
}
