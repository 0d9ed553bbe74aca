//! Which relays decide a nullifier and store a tag: a pure function of the key and the epoch's roster.

use std::collections::BTreeMap;
use std::sync::Arc;

use selkie_rln::Nullifier;

use crate::hash::take_prefix;
use crate::{Hash, NetworkId, RelayId, RelayInfo, TagPrefix, hash_parts};

/// The fewest relays that a roster has.
pub const MIN_RELAY_COUNT: usize = 5;
/// Registry replicas in a new network. The recovery rules tolerate two failed ones.
pub const REPLICA_COUNT: usize = 5;
/// Validators per nullifier.
pub const VALIDATOR_GROUP_SIZE: usize = 8;
/// Stores per tag.
pub const STORE_GROUP_SIZE: usize = 7;
/// Receipts that make a message accepted: three real copies even if one store lies.
pub const WRITE_QUORUM: usize = 4;

/// The relays of one epoch, as a ring on which each region's relays are evenly spaced.
#[derive(Debug)]
pub struct Roster {
    ring: Vec<Arc<RelayInfo>>,
    positions: BTreeMap<RelayId, usize>,
    hash: Hash,
}

impl Roster {
    /// Lays out `relays`, or returns `None` if there are fewer than [`MIN_RELAY_COUNT`].
    ///
    /// Among the `count` relays of a region, sorted by id, the one at `index` gets the angle
    /// `(index * 2^32 + phase) / count`, where the region's name gives the phase. The ring is sorted by angle, then id.
    pub fn new(network_id: &NetworkId, relays: impl IntoIterator<Item = Arc<RelayInfo>>) -> Option<Self> {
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
        let public_keys: Vec<u8> = ring.iter().flat_map(|relay| *relay.public_key.as_bytes()).collect();
        let hash = hash_parts("selkie roster v1", &[&network_id.0, &public_keys]);
        let positions = ring.iter().enumerate().map(|(position, relay)| (relay.id, position)).collect();
        (ring.len() >= MIN_RELAY_COUNT).then_some(Self { ring, positions, hash })
    }

    /// Identifies the network and the ring. Votes and receipts sign it.
    pub fn hash(&self) -> &Hash {
        &self.hash
    }

    /// The relays in ring order.
    pub fn relays(&self) -> &[Arc<RelayInfo>] {
        &self.ring
    }

    /// The ring position of `relay_id`.
    pub fn get_position(&self, relay_id: RelayId) -> Option<usize> {
        self.positions.get(&relay_id).copied()
    }

    /// The validators of `nullifier`.
    pub fn get_validators(&self, nullifier: &Nullifier) -> Group<'_> {
        self.get_group(self.locate_key(take_prefix(nullifier.as_bytes())), VALIDATOR_GROUP_SIZE)
    }

    /// The groups of validators that contain `relay_id`.
    pub fn list_cells_of(&self, relay_id: RelayId) -> impl Iterator<Item = Group<'_>> {
        self.list_groups_of(relay_id, VALIDATOR_GROUP_SIZE)
    }

    /// The validators of `nullifier` in the order in which a phone tries them as coordinator. The nullifier draws the
    /// first, because a choice by distance would reveal the sender's region.
    pub fn list_coordinators(&self, nullifier: &Nullifier) -> impl Iterator<Item = &Arc<RelayInfo>> + use<'_> {
        let group = self.get_validators(nullifier);
        group.list_from(usize::from(nullifier.as_bytes()[8]) % group.size)
    }

    /// The stores of the tags that start with `prefix`.
    pub fn get_stores(&self, prefix: TagPrefix) -> Group<'_> {
        self.get_group(self.locate_key(*prefix.as_bytes()), STORE_GROUP_SIZE)
    }

    /// The run of `size` relays from `position`, or all relays if there are fewer.
    pub fn get_group(&self, position: usize, size: usize) -> Group<'_> {
        Group { roster: self, position: position % self.ring.len(), size: size.min(self.ring.len()) }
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

    /// Keys are hash outputs already, so their first eight bytes are uniform.
    fn locate_key(&self, key: [u8; 8]) -> usize {
        (u64::from_le_bytes(key) % self.ring.len() as u64) as usize
    }
}

/// A run of consecutive relays on the ring.
#[derive(Clone, Copy, Debug)]
pub struct Group<'a> {
    roster: &'a Roster,
    position: usize,
    size: usize,
}

impl<'a> Group<'a> {
    /// The ring position of the first member, which identifies the group within its roster.
    pub fn position(&self) -> usize {
        self.position
    }

    /// The number of members.
    pub fn size(&self) -> usize {
        self.size
    }

    /// The members in group order.
    pub fn members(self) -> impl Iterator<Item = &'a Arc<RelayInfo>> + Clone {
        (0..self.size).filter_map(move |index| self.get_member(index))
    }

    /// The members, starting with the one at `index`.
    pub fn list_from(self, index: usize) -> impl Iterator<Item = &'a Arc<RelayInfo>> {
        self.members().cycle().skip(index).take(self.size)
    }

    /// The members' ids in group order.
    pub fn ids(self) -> impl Iterator<Item = RelayId> + Clone + use<'a> {
        self.members().map(|relay| relay.id)
    }

    /// The member at `index`.
    pub fn get_member(&self, index: usize) -> Option<&'a Arc<RelayInfo>> {
        let ring = &self.roster.ring;
        (index < self.size).then(|| &ring[(self.position + index) % ring.len()])
    }

    /// The index of `relay_id` in the group.
    pub fn get_index(&self, relay_id: RelayId) -> Option<usize> {
        let relay_count = self.roster.ring.len();
        let index = (self.roster.get_position(relay_id)? + relay_count - self.position) % relay_count;
        (index < self.size).then_some(index)
    }

    /// Whether `relay_id` is a member.
    pub fn contains(&self, relay_id: RelayId) -> bool {
        self.get_index(relay_id).is_some()
    }

    /// Votes in a certificate. Any two certificates share two signers, so one liar cannot make both.
    pub fn vote_quorum(&self) -> usize {
        fail::fail_point!("vote_quorum", |_| self.size / 2 - 1);
        self.size.div_ceil(2) + 1
    }

    /// Recovered peers whose records a restarted validator merges before it votes.
    pub fn merge_quorum(&self) -> usize {
        self.size / 2 + 1
    }

    /// Sealed stores that hold an honest copy of every accepted message between them.
    pub fn completeness_quorum(&self) -> usize {
        self.size - 2
    }
}
