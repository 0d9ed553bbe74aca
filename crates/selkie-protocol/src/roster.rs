//! The relays of one epoch. Who decides a nullifier and stores a tag is a pure function of the key and the roster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use selkie_rln::Nullifier;

use crate::cells::COORDINATOR_SEATS;
use crate::domains::Domains;
use crate::hash::take_prefix;
use crate::owners::Owners;
use crate::placement::Placement;
use crate::seats::SeatTable;
use crate::{
    DomainKind, Epoch, FIRST_VERSION, Group, GroupId, Hash, MIN_RELAY_COUNT, NetworkId, RelayId, RelayInfo, Role,
    TagPrefix, WeightScale, hash_parts, wire,
};

/// The relays of one epoch, with their seats in cells and store groups.
#[derive(Debug)]
pub struct Roster {
    /// In ring order.
    relays: Vec<Arc<RelayInfo>>,
    /// The index of each relay in `relays`.
    indices: BTreeMap<RelayId, u32>,
    placement: Placement,
    coordinator_ids: BTreeSet<RelayId>,
    hash: Hash,
    /// One of the epochs that have this roster.
    epoch: Epoch,
    /// In the order of `relays`, computed on first use.
    domains: OnceLock<Vec<Domains>>,
    hash_with_domains: OnceLock<Hash>,
    owners: OnceLock<Owners>,
    /// By role.
    weight_scales: OnceLock<[WeightScale; 3]>,
}

/// Orders `relays` on a ring on which each region's relays are evenly spaced.
///
/// Among the `count` relays of a region, sorted by id, the one at `index` gets the angle
/// `(index * 2^32 + phase) / count`, where the region's name gives the phase. The ring is sorted by angle, then id.
pub(crate) fn order_ring(relays: impl IntoIterator<Item = Arc<RelayInfo>>) -> Vec<Arc<RelayInfo>> {
    let mut relays = Vec::from_iter(relays);
    relays.sort_by(|left, right| (&left.region, left.id).cmp(&(&right.region, right.id)));
    let mut by_angle = BTreeMap::new();
    for members in relays.chunk_by(|left, right| left.region == right.region) {
        let region_hash = hash_parts("selkie region phase v1", &[members[0].region.as_bytes()]);
        let (phase, count) = (u32::from_le_bytes(take_prefix(&region_hash)), members.len() as u64);
        for (index, relay) in (0u64..).zip(members) {
            by_angle.insert((((index << 32) + u64::from(phase)) / count, relay.id), relay.clone());
        }
    }
    by_angle.into_values().collect()
}

impl Roster {
    /// Seats `relays` as `table` says, or without one on the ring and by `layout`. Returns `None` if there are fewer than
    /// [`MIN_RELAY_COUNT`], or if `table` does not fit them.
    pub(crate) fn new(
        network_id: &NetworkId,
        epoch: Epoch,
        relays: impl IntoIterator<Item = Arc<RelayInfo>>,
        layout: Option<&wire::CellLayout>,
        table: Option<&SeatTable>,
    ) -> Option<Self> {
        let relays = Some(order_ring(relays)).filter(|relays| relays.len() >= MIN_RELAY_COUNT)?;
        let indices = (0..).zip(&relays).map(|(index, relay)| (relay.id, index)).collect();
        let placement = match table {
            Some(table) => Placement::from_table(table, &indices)?,
            None => {
                Placement::from_ring(relays.len(), layout.map(|layout| layout.place_cells(network_id, epoch, &relays)))
            }
        };
        let hash = placement.compute_hash(network_id, &relays);
        let mut roster = Self {
            relays,
            indices,
            placement,
            coordinator_ids: BTreeSet::new(),
            hash,
            epoch,
            domains: OnceLock::new(),
            hash_with_domains: OnceLock::new(),
            owners: OnceLock::new(),
            weight_scales: OnceLock::new(),
        };
        let cells = roster.list_cells().filter(|_| roster.has_cells());
        roster.coordinator_ids = cells.flat_map(|cell| cell.ids().take(COORDINATOR_SEATS)).collect();
        Some(roster)
    }

    /// Makes the hash cover `version`, so that a vote or receipt of one version is invalid in any other.
    pub(crate) fn bind_version(mut self, version: u32) -> Self {
        if version > FIRST_VERSION {
            self.hash = hash_parts("selkie roster version v1", &[&self.hash, &version.to_le_bytes()]);
        }
        self
    }

    /// Identifies the network, the relays and all their seats. Votes and receipts sign it.
    pub fn hash(&self) -> &Hash {
        &self.hash
    }

    /// The relays in ring order, which spaces each region's relays evenly.
    pub fn relays(&self) -> &[Arc<RelayInfo>] {
        &self.relays
    }

    /// Whether `relay_id` is a member. A member can be without a seat.
    pub fn contains(&self, relay_id: RelayId) -> bool {
        self.indices.contains_key(&relay_id)
    }

    /// The member with `relay_id`.
    pub fn get_relay(&self, relay_id: RelayId) -> Option<&Arc<RelayInfo>> {
        self.indices.get(&relay_id).map(|&index| &self.relays[index as usize])
    }

    /// Gives the relays' weights for `role`.
    pub fn get_weight_scale(&self, role: Role) -> &WeightScale {
        let create_scale = |role| WeightScale::new(self.relays.iter().map(Arc::as_ref), role);
        &self.weight_scales.get_or_init(|| Role::ALL.map(create_scale))[role as usize]
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The failure domains of each member, in ring order.
    pub(crate) fn list_domains(&self) -> &[Domains] {
        self.domains.get_or_init(|| Domains::number_domains(&self.relays, self.epoch))
    }

    /// Identifies all that decides the successors which this roster gives.
    pub(crate) fn hash_with_domains(&self) -> &Hash {
        self.hash_with_domains.get_or_init(|| {
            let numbers = self.list_domains().iter().filter(|_| self.has_seat_table()).flat_map(|domains| domains.0);
            hash_parts("selkie roster domains v1", &[&self.hash, &Vec::from_iter(numbers.flat_map(u32::to_le_bytes))])
        })
    }

    pub(crate) fn get_domains(&self, relay_id: RelayId) -> Option<Domains> {
        self.indices.get(&relay_id).map(|&index| self.list_domains()[index as usize])
    }

    /// Whether the two relays are members with the same domain of `kind`.
    pub fn shares_domain(&self, kind: DomainKind, first_id: RelayId, second_id: RelayId) -> bool {
        let [first, second] = [first_id, second_id].map(|id| Some(self.get_domains(id)?.get_domain(kind)));
        first.is_some() && first == second
    }

    pub(crate) fn get_owners(&self) -> &Owners {
        self.owners.get_or_init(|| Owners::new(self.list_domains()))
    }

    /// Returns a number that the members have in common which [share an owner](Self::shares_owner).
    pub fn get_owner(&self, relay_id: RelayId) -> Option<u32> {
        self.indices.get(&relay_id).map(|&index| self.get_owners().numbers[index as usize])
    }

    /// Whether the two relays are one, or members with one owner that a phone can avoid: one with up to half of the roster.
    pub fn shares_owner(&self, first_id: RelayId, second_id: RelayId) -> bool {
        first_id == second_id || self.get_owner(first_id).is_some_and(|owner| self.get_owner(second_id) == Some(owner))
    }

    /// The groups of stores that [exclude](Group::excludes_proxy) `relay_id` as a proxy.
    pub fn list_stores_excluding(&self, relay_id: RelayId) -> Vec<Group<'_>> {
        match self.get_owners().are_separated {
            true => self.list_store_groups().filter(|group| group.has_owner_of(relay_id)).collect(),
            false => self.list_store_groups_of(relay_id).collect(),
        }
    }

    /// Whether the seats come from the seat table. Otherwise each run of the ring is a group of stores.
    pub fn has_seat_table(&self) -> bool {
        self.placement.has_table()
    }

    /// The holders of all stores' seats, one group after another, as indices into [`Self::relays`].
    pub(crate) fn list_store_seats(&self) -> &[u32] {
        &self.placement.stores.seats
    }

    /// Counts the members for which `is_reachable` does not hold. The directory also has departed and joining relays.
    pub fn count_unreachable(&self, is_reachable: impl Fn(RelayId) -> bool) -> usize {
        self.relays.iter().filter(|relay| !is_reachable(relay.id)).count()
    }

    /// Whether a relay with `is_reachable` is cut off from most members.
    pub fn is_minority(&self, is_reachable: impl Fn(RelayId) -> bool) -> bool {
        2 * self.count_unreachable(is_reachable) > self.relays.len()
    }

    /// The validators of `nullifier`.
    pub fn get_validators(&self, nullifier: &Nullifier) -> Group<'_> {
        let cells = &self.placement.cells;
        cells.get_group(self, cells.locate_key(take_prefix(nullifier.as_bytes())))
    }

    /// Whether validators form fixed cells. Otherwise each run of the ring is a cell.
    pub fn has_cells(&self) -> bool {
        self.placement.has_cells()
    }

    /// Every group of validators.
    pub fn list_cells(&self) -> impl ExactSizeIterator<Item = Group<'_>> {
        self.placement.cells.list_groups(self)
    }

    /// Whether `relay_id` has a coordinator's seat, which makes it several times as busy as other relays.
    pub fn is_coordinator(&self, relay_id: RelayId) -> bool {
        self.coordinator_ids.contains(&relay_id)
    }

    /// The number of relays over which nullifiers spread the first requests.
    pub fn count_coordinators(&self) -> usize {
        self.list_cells().len() * if self.has_cells() { COORDINATOR_SEATS } else { 1 }
    }

    /// The groups of validators that contain `relay_id`.
    pub fn list_cells_of(&self, relay_id: RelayId) -> impl Iterator<Item = Group<'_>> {
        self.placement.cells.list_groups_of(self, self.indices.get(&relay_id).copied())
    }

    /// The validators of `nullifier` in the order in which a phone tries them as coordinator. The nullifier draws the
    /// first, because a choice by distance would reveal the sender's region.
    pub fn list_coordinators(&self, nullifier: &Nullifier) -> impl Iterator<Item = &Arc<RelayInfo>> + use<'_> {
        let group = self.get_validators(nullifier);
        self.order_validators(group, usize::from(nullifier.as_bytes()[8]))
    }

    /// The members of `cell`: its coordinators in cyclic order from `first_index`, then the others.
    pub fn order_validators<'a>(
        &self,
        cell: Group<'a>,
        first_index: usize,
    ) -> impl Iterator<Item = &'a Arc<RelayInfo>> + use<'a> {
        let count = if self.has_cells() { COORDINATOR_SEATS } else { cell.size() };
        cell.members().take(count).cycle().skip(first_index % count).take(count).chain(cell.members().skip(count))
    }

    /// The stores of the tags that start with `prefix`.
    pub fn get_stores(&self, prefix: TagPrefix) -> Group<'_> {
        self.get_store_group(self.placement.stores.locate_key(*prefix.as_bytes()))
    }

    /// The store group with `group_id`, modulo the number of groups: a peer or an index can name one of another roster.
    pub fn get_store_group(&self, group_id: GroupId) -> Group<'_> {
        self.placement.stores.get_group(self, group_id)
    }

    /// Every group of stores.
    pub fn list_store_groups(&self) -> impl ExactSizeIterator<Item = Group<'_>> {
        self.placement.stores.list_groups(self)
    }

    /// The groups of stores that contain `relay_id`.
    pub fn list_store_groups_of(&self, relay_id: RelayId) -> impl Iterator<Item = Group<'_>> {
        self.placement.stores.list_groups_of(self, self.indices.get(&relay_id).copied())
    }

    /// The other relays that share a group of stores with `relay_id`, sorted by id.
    pub fn list_neighbors(&self, relay_id: RelayId) -> Vec<RelayId> {
        let ids = self.list_store_groups_of(relay_id).flat_map(Group::ids);
        BTreeSet::from_iter(ids.filter(|&id| id != relay_id)).into_iter().collect()
    }
}
