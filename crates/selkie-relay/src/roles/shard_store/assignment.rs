//! Decides who should hold each shard of a part: its named store if that is usable and has room, and otherwise a successor.
//!
//! Relays that see the same presences and answers decide alike, so one relay rebuilds each missing shard.

use std::collections::BTreeSet;

use selkie_protocol::{DomainKind, PartName, RelayId, Roster};

use super::availability::Availability;
use super::placements::{Placement, Slot};
use super::survey::Survey;

/// A relay that has the shard of a slot.
#[derive(Clone, Copy)]
pub(super) struct Source {
    pub relay_id: RelayId,
    pub slot: Slot,
}

/// Whether parts lack shards, as far as this relay can tell.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) enum Degradation {
    #[default]
    None,
    /// Each missing shard can be at one of these relays, to which this relay has no link.
    Unconfirmed(BTreeSet<RelayId>),
    Confirmed,
}

impl Degradation {
    /// Returns that of a missing shard which can be at one of `unreachable_ids`.
    pub fn from_unreachable_ids(unreachable_ids: BTreeSet<RelayId>) -> Self {
        if unreachable_ids.is_empty() { Self::Confirmed } else { Self::Unconfirmed(unreachable_ids) }
    }

    pub fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (Self::Confirmed, _) | (_, Self::None) => {}
            (Self::Unconfirmed(ids), Self::Unconfirmed(other_ids)) => ids.extend(other_ids),
            _ => *self = other.clone(),
        }
    }
}

/// What the answers of a survey say about one part.
#[derive(Default)]
pub(super) struct Assessment {
    /// With the holders that they confirm.
    pub placement: Placement,
    /// Includes the relays that are leaving.
    pub sources: Vec<Source>,
    /// The relays that should rebuild a shard, each with that shard's named store.
    pub targets: Vec<(RelayId, RelayId)>,
    /// The slots without a source whose store or holder has not answered, and may still do so.
    pub silent_count: usize,
    /// Whether a shard has no holder, or should get another.
    pub degradation: Degradation,
}

pub(super) struct Assignment<'a> {
    pub availability: &'a Availability,
    pub roster: &'a Roster,
    /// The relays that have said that they have lost shards of the part's epoch.
    pub suspect_ids: &'a BTreeSet<RelayId>,
    /// Whether a store that does not answer is replaced, although it is usable.
    pub replaces_silent_stores: bool,
    pub name: &'a PartName,
    pub placement: &'a Placement,
}

impl Assignment<'_> {
    fn is_usable(&self, relay_id: RelayId) -> bool {
        self.availability.is_usable(relay_id, self.placement)
    }

    fn list_successors(&self, slot: &Slot) -> Vec<RelayId> {
        self.roster.list_successors(self.name, slot.store_id, &self.placement.list_store_ids())
    }

    fn is_trusted(&self, slot: &Slot, relay_id: RelayId) -> bool {
        slot.holder_id == Some(relay_id) && self.is_usable(relay_id) && !self.suspect_ids.contains(&relay_id)
    }

    /// Whether the recorded holder is still the right one, so that nobody needs to be asked.
    fn is_slot_settled(&self, slot: &Slot) -> bool {
        let Some(holder_id) = slot.holder_id.filter(|&id| self.is_trusted(slot, id)) else { return false };
        let is_ready =
            |id| self.is_usable(id) && self.availability.is_reachable(id) && !self.availability.is_legacy(id);
        holder_id == slot.store_id || {
            let (successor_ids, count_held) = (self.list_successors(slot), |id| self.placement.count_held_shards(id));
            let has_better_successor =
                count_held(holder_id) > 1 && successor_ids.iter().any(|&id| is_ready(id) && count_held(id) == 0);
            successor_ids.contains(&holder_id) && !is_ready(slot.store_id) && !has_better_successor
        }
    }

    pub fn is_settled(&self) -> bool {
        self.placement.slots.iter().all(|slot| self.is_slot_settled(slot))
    }

    /// Lists the relays that may have the shard of `slot`, beginning with its named store.
    fn list_candidates(&self, slot: &Slot) -> Vec<RelayId> {
        let mut ids = vec![slot.store_id];
        if !self.is_trusted(slot, slot.store_id) {
            ids.extend(self.list_successors(slot));
            ids.extend(slot.holder_id.filter(|id| !ids.contains(id)));
        }
        ids
    }

    pub fn add_queries(&self, survey: &mut Survey) {
        for slot in &self.placement.slots {
            for relay_id in self.list_candidates(slot) {
                survey.add_query(relay_id, Some(slot.get_stored_name(self.name, relay_id)));
            }
        }
    }

    /// Orders the successors by the shards that they would have, and then by the rules on hosts, owners and providers.
    fn rank_successor(&self, planned: &Placement, relay_id: RelayId) -> (usize, [bool; 3]) {
        let exceeds_limit = |kind: DomainKind| {
            let holder_ids = planned.slots.iter().filter_map(|slot| slot.holder_id);
            holder_ids.filter(|&id| self.roster.shares_domain(kind, id, relay_id)).count() >= kind.max_seats()
        };
        let kinds = [DomainKind::Host, DomainKind::Owner, DomainKind::Provider];
        (planned.count_held_shards(relay_id), kinds.map(exceeds_limit))
    }

    /// Lists the members without a link to this relay that would have the shard of `slot`: its store, or else its successors.
    fn list_unreachable_holders(&self, slot: &Slot, survey: &Survey) -> BTreeSet<RelayId> {
        let is_unreachable = |&id: &RelayId| self.roster.contains(id) && !self.availability.is_reachable(id);
        if is_unreachable(&slot.store_id) {
            return BTreeSet::from([slot.store_id]);
        }
        let needs_successor = !(self.is_usable(slot.store_id) && survey.has_room(slot.store_id));
        self.list_successors(slot).into_iter().filter(|id| needs_successor && is_unreachable(id)).collect()
    }

    pub fn assess_answers(&self, survey: &Survey) -> Assessment {
        let has_shard = |slot: &Slot, id| survey.list_holders(&slot.get_stored_name(self.name, id)).contains(&id);
        // A holder stays one through a restart.
        let is_holder = |slot: &Slot, id| match survey.has_answered(id) {
            true => self.is_usable(id) && has_shard(slot, id),
            false => self.is_trusted(slot, id),
        };
        let mut result = Assessment { placement: self.placement.clone(), ..Assessment::default() };
        for (slot, next) in self.placement.slots.iter().zip(&mut result.placement.slots) {
            next.holder_id = Some(slot.store_id).filter(|&id| is_holder(slot, id));
            let source_ids = Vec::from_iter(self.list_candidates(slot).into_iter().filter(|&id| has_shard(slot, id)));
            let is_silent = |id| !survey.has_answered(id) && !self.availability.is_gone(id);
            let is_awaited = is_silent(slot.store_id) || slot.holder_id.is_some_and(is_silent);
            result.silent_count += usize::from(source_ids.is_empty() && is_awaited);
            result.sources.extend(source_ids.into_iter().map(|relay_id| Source { relay_id, slot: *slot }));
        }
        let indices = 0..self.placement.slots.len();
        let open_indices = Vec::from_iter(indices.filter(|&index| result.placement.slots[index].holder_id.is_none()));
        for &index in &open_indices {
            let slot = &self.placement.slots[index];
            let holder_ids = self.list_successors(slot).into_iter().filter(|&id| is_holder(slot, id));
            result.placement.slots[index].holder_id =
                holder_ids.min_by_key(|&id| result.placement.count_held_shards(id));
        }
        // Named stores go first, because the choice of a successor depends on who will hold the other shards.
        let mut planned = result.placement.clone();
        let can_store = |id| self.is_usable(id) && survey.has_room(id);
        for slot in planned.slots.iter_mut().filter(|slot| can_store(slot.store_id)) {
            slot.holder_id = Some(slot.store_id);
        }
        for index in open_indices {
            let Slot { store_id, holder_id } = planned.slots[index];
            let is_replaceable = match holder_id {
                Some(holder_id) => holder_id != store_id && planned.count_held_shards(holder_id) > 1,
                None if self.availability.is_legacy(store_id) => false,
                None => self.replaces_silent_stores || !self.is_usable(store_id) || survey.has_answered(store_id),
            };
            let successor_ids = self.list_successors(&planned.slots[index]).into_iter().filter(|&id| {
                is_replaceable && can_store(id) && (holder_id.is_none() || planned.count_held_shards(id) == 0)
            });
            let planned_id = successor_ids.min_by_key(|&id| self.rank_successor(&planned, id)).or(holder_id);
            planned.slots[index].holder_id = planned_id;
            let target_id = planned_id.filter(|_| planned_id != result.placement.slots[index].holder_id);
            result.targets.extend(target_id.map(|target_id| (target_id, store_id)));
            // A relay of an earlier release cannot say that it has its shard.
            if target_id.is_some() || planned_id.is_none() && !self.availability.is_legacy(store_id) {
                let unreachable_ids = self.list_unreachable_holders(&self.placement.slots[index], survey);
                result.degradation.merge(&Degradation::from_unreachable_ids(unreachable_ids));
            }
        }
        result
    }
}
