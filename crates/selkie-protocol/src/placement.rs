//! Which relays decide a nullifier and store a tag: a pure function of the key and the epoch's roster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use selkie_rln::Nullifier;

use crate::cells::COORDINATOR_SEATS;
use crate::hash::take_prefix;
use crate::{Epoch, FIRST_VERSION, Hash, NetworkId, RelayId, RelayInfo, TagPrefix, hash_parts, wire};

/// The fewest relays that a roster has.
pub const MIN_RELAY_COUNT: usize = 5;
/// Validators per nullifier.
pub const VALIDATOR_GROUP_SIZE: usize = 8;
/// Stores per tag.
pub const STORE_GROUP_SIZE: usize = 7;
/// Receipts that make a message accepted: three real copies even if one store lies.
pub const WRITE_QUORUM: usize = 4;

/// The relays of one epoch, as a ring on which each region's relays are evenly spaced, and as cells.
#[derive(Debug)]
pub struct Roster {
    ring: Vec<Arc<RelayInfo>>,
    /// The members of all cells, one cell after another. Without any, each run of the ring is a cell.
    seats: Vec<Arc<RelayInfo>>,
    coordinator_ids: BTreeSet<RelayId>,
    positions: BTreeMap<RelayId, usize>,
    hash: Hash,
}

impl Roster {
    /// Lays out `relays` for `epoch`, or returns `None` if there are fewer than [`MIN_RELAY_COUNT`].
    ///
    /// Among the `count` relays of a region, sorted by id, the one at `index` gets the angle
    /// `(index * 2^32 + phase) / count`, where the region's name gives the phase. The ring is sorted by angle, then id.
    pub fn new(
        network_id: &NetworkId,
        epoch: Epoch,
        relays: impl IntoIterator<Item = Arc<RelayInfo>>,
        layout: Option<&wire::CellLayout>,
    ) -> Option<Self> {
        let mut regions = BTreeMap::<String, BTreeMap<RelayId, Arc<RelayInfo>>>::new();
        for relay in relays {
            regions.entry(relay.region.clone()).or_default().insert(relay.id, relay);
        }
        let mut by_angle = BTreeMap::new();
        for (region, members) in regions {
            let phase = u32::from_le_bytes(take_prefix(&hash_parts("selkie region phase v1", &[region.as_bytes()])));
            let count = members.len() as u64;
            for (index, (id, relay)) in (0u64..).zip(members) {
                by_angle.insert((((index << 32) + u64::from(phase)) / count, id), relay);
            }
        }
        let ring: Vec<_> = by_angle.into_values().collect();
        let seats = layout.map(|layout| layout.place_cells(network_id, epoch, &ring)).unwrap_or_default();
        let public_keys: Vec<u8> = ring.iter().chain(&seats).flat_map(|relay| *relay.public_key.as_bytes()).collect();
        let hash = hash_parts("selkie roster v1", &[&network_id.0, &public_keys]);
        let coordinators = seats.chunks(VALIDATOR_GROUP_SIZE).flat_map(|cell| cell.iter().take(COORDINATOR_SEATS));
        let coordinator_ids = coordinators.map(|relay| relay.id).collect();
        let positions = ring.iter().enumerate().map(|(position, relay)| (relay.id, position)).collect();
        (ring.len() >= MIN_RELAY_COUNT).then_some(Self { ring, seats, coordinator_ids, positions, hash })
    }

    /// Makes the hash cover `version`, so that a vote or receipt of one version is invalid in any other.
    pub(crate) fn bind_version(mut self, version: u32) -> Self {
        if version > FIRST_VERSION {
            self.hash = hash_parts("selkie roster version v1", &[&self.hash, &version.to_le_bytes()]);
        }
        self
    }

    /// Identifies the network, the ring and the cells. Votes and receipts sign it.
    pub fn hash(&self) -> &Hash {
        &self.hash
    }

    /// The relays in ring order.
    pub fn relays(&self) -> &[Arc<RelayInfo>] {
        &self.ring
    }

    /// Counts the members for which `is_reachable` does not hold. The directory also has departed and joining relays.
    pub fn count_unreachable(&self, is_reachable: impl Fn(RelayId) -> bool) -> usize {
        self.ring.iter().filter(|relay| !is_reachable(relay.id)).count()
    }

    /// Whether a relay with `is_reachable` is cut off from most members.
    pub fn is_minority(&self, is_reachable: impl Fn(RelayId) -> bool) -> bool {
        2 * self.count_unreachable(is_reachable) > self.ring.len()
    }

    /// The ring position of `relay_id`.
    pub fn get_position(&self, relay_id: RelayId) -> Option<usize> {
        self.positions.get(&relay_id).copied()
    }

    /// The validators of `nullifier`.
    pub fn get_validators(&self, nullifier: &Nullifier) -> Group<'_> {
        self.get_cell(locate_key(take_prefix(nullifier.as_bytes()), self.count_cells()))
    }

    /// Whether a layout has fixed the cells.
    pub fn has_cells(&self) -> bool {
        !self.seats.is_empty()
    }

    fn count_cells(&self) -> usize {
        if self.has_cells() { self.seats.len().div_ceil(VALIDATOR_GROUP_SIZE) } else { self.ring.len() }
    }

    fn get_cell(&self, position: usize) -> Group<'_> {
        match self.seats.chunks(VALIDATOR_GROUP_SIZE).nth(position) {
            Some(members) => Group { position, runs: [members, &[]] },
            None => self.get_group(position, VALIDATOR_GROUP_SIZE),
        }
    }

    /// Every group of validators.
    pub fn list_cells(&self) -> impl ExactSizeIterator<Item = Group<'_>> {
        (0..self.count_cells()).map(|position| self.get_cell(position))
    }

    /// Whether `relay_id` has a coordinator's seat, which makes it several times as busy as other relays.
    pub fn is_coordinator(&self, relay_id: RelayId) -> bool {
        self.coordinator_ids.contains(&relay_id)
    }

    /// The number of relays over which nullifiers spread the first requests.
    pub fn count_coordinators(&self) -> usize {
        self.count_cells() * if self.has_cells() { COORDINATOR_SEATS } else { 1 }
    }

    /// The groups of validators that contain `relay_id`.
    pub fn list_cells_of(&self, relay_id: RelayId) -> impl Iterator<Item = Group<'_>> {
        self.list_cells().filter(move |cell| cell.contains(relay_id))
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
        self.get_group(locate_key(*prefix.as_bytes(), self.ring.len()), STORE_GROUP_SIZE)
    }

    /// The run of `size` relays from `position`, or all relays if there are fewer.
    pub fn get_group(&self, position: usize, size: usize) -> Group<'_> {
        let (position, size) = (position % self.ring.len(), size.min(self.ring.len()));
        let run = &self.ring[position..self.ring.len().min(position + size)];
        Group { position, runs: [run, &self.ring[..size - run.len()]] }
    }

    /// Every group of `size` relays that contains `relay_id`.
    pub fn list_groups_of(&self, relay_id: RelayId, size: usize) -> impl Iterator<Item = Group<'_>> {
        let relay_count = self.ring.len();
        self.get_position(relay_id).into_iter().flat_map(move |position| {
            (0..size.min(relay_count)).map(move |offset| self.get_group(position + relay_count - offset, size))
        })
    }

    /// The other relays that share a group of `size` with `relay_id`, sorted by id.
    pub fn list_neighbors(&self, relay_id: RelayId, size: usize) -> Vec<RelayId> {
        let mut neighbors: Vec<_> =
            self.list_groups_of(relay_id, size).flat_map(|group| group.ids()).filter(|&id| id != relay_id).collect();
        neighbors.sort_unstable();
        neighbors.dedup();
        neighbors
    }
}

/// Keys are hash outputs already, so their first eight bytes are uniform.
fn locate_key(key: [u8; 8], group_count: usize) -> usize {
    (u64::from_le_bytes(key) % group_count as u64) as usize
}

/// A cell, or a run of consecutive relays on the ring.
#[derive(Clone, Copy, Debug)]
pub struct Group<'a> {
    position: usize,
    /// The second is empty unless the group wraps around the ring.
    runs: [&'a [Arc<RelayInfo>]; 2],
}

impl<'a> Group<'a> {
    /// Identifies the group within its roster: a cell's index, or the ring position of the first member.
    pub fn position(&self) -> usize {
        self.position
    }

    /// The number of members.
    pub fn size(&self) -> usize {
        self.runs[0].len() + self.runs[1].len()
    }

    /// The members in group order.
    pub fn members(self) -> impl Iterator<Item = &'a Arc<RelayInfo>> + Clone {
        self.runs[0].iter().chain(self.runs[1])
    }

    /// The members' ids in group order.
    pub fn ids(self) -> impl Iterator<Item = RelayId> + Clone + use<'a> {
        self.members().map(|relay| relay.id)
    }

    /// The member at `index`.
    pub fn get_member(&self, index: usize) -> Option<&'a Arc<RelayInfo>> {
        self.members().nth(index)
    }

    /// The index of `relay_id` in the group.
    pub fn get_index(&self, relay_id: RelayId) -> Option<usize> {
        self.ids().position(|id| id == relay_id)
    }

    /// Whether `relay_id` is a member.
    pub fn contains(&self, relay_id: RelayId) -> bool {
        self.get_index(relay_id).is_some()
    }

    /// Votes in a certificate. Any two certificates share two signers, so one liar cannot make both.
    pub fn vote_quorum(&self) -> usize {
        fail::fail_point!("vote_quorum", |_| self.size() / 2 - 1);
        self.size().div_ceil(2) + 1
    }

    /// Recovered peers whose records a restarted validator merges before it votes.
    pub fn merge_quorum(&self) -> usize {
        self.size() / 2 + 1
    }

    /// Peers in any state whose records suffice instead. Of a certificate's signers, the restarted validator and one more
    /// may have lost their disks and one may lie, and these peers include one of the rest.
    pub fn get_unrecovered_merge_quorum(&self) -> usize {
        const UNRELIABLE_SIGNER_COUNT: usize = 3;
        self.size() - self.vote_quorum().saturating_sub(UNRELIABLE_SIGNER_COUNT).max(1)
    }

    /// Whether any `store_count` members include one of every write quorum.
    pub fn intersects_write_quorums(&self, store_count: usize) -> bool {
        store_count + WRITE_QUORUM > self.size()
    }

    /// Frozen stores that hold an honest copy of every accepted message between them.
    pub fn completeness_quorum(&self) -> usize {
        self.size() - 2
    }
}
