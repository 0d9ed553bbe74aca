//! The seats of one epoch: which relays form each cell and each group of stores.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, OnceLock};

use crate::seats::{ROW_STRIDE, SeatTable, Seats};
use crate::{Hash, NetworkId, RelayId, RelayInfo, Roster, hash_parts};

/// The fewest relays that a roster has.
pub const MIN_RELAY_COUNT: usize = 5;
/// Validators per nullifier.
pub const VALIDATOR_GROUP_SIZE: usize = 8;
/// Stores per tag.
pub const STORE_GROUP_SIZE: usize = 7;
/// Receipts that make a message accepted: three real copies even if one store lies.
pub const WRITE_QUORUM: usize = 4;

/// Identifies a cell or a group of stores within one epoch. Stored indexes and requests for repair use it as a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId(pub u32);

impl From<GroupId> for u64 {
    fn from(id: GroupId) -> Self {
        id.0.into()
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Where an epoch's seats come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    /// Each run of the ring is a cell and a group of stores.
    Ring,
    /// The same for stores. A layout gives the cells.
    RingWithCells,
    /// The directory lists every seat.
    Table,
}

/// The cells and store groups of a roster. A seat holds an index into the roster's relays.
#[derive(Debug)]
pub(crate) struct Placement {
    source: Source,
    pub cells: Rows,
    pub stores: Rows,
}

impl Placement {
    /// Makes each run of a ring of `relay_count` relays a group of stores, and without `cell_seats` also a cell.
    pub fn from_ring(relay_count: usize, cell_seats: Option<Vec<u32>>) -> Self {
        let list_runs = |max_size: usize| {
            let size = max_size.min(relay_count);
            let seats = (0..relay_count).flat_map(|first| (first..first + size).map(|index| index % relay_count));
            Rows::new(seats.map(|index| index as u32).collect(), size)
        };
        let (source, cells) = match cell_seats {
            Some(seats) => (Source::RingWithCells, Rows::new(seats, VALIDATOR_GROUP_SIZE.min(relay_count))),
            None => (Source::Ring, list_runs(VALIDATOR_GROUP_SIZE)),
        };
        Self { source, cells, stores: list_runs(STORE_GROUP_SIZE) }
    }

    /// Reads the seats of `table`. Returns `None` unless each row has distinct relays of `indices`.
    pub fn from_table(table: &SeatTable, indices: &BTreeMap<RelayId, u32>) -> Option<Self> {
        let read_rows = |seats: &Seats, max_size: usize| {
            let size = max_size.min(indices.len());
            let holders = seats.0.chunks(ROW_STRIDE).flat_map(|row| &row[..size]);
            let seats = holders.map(|&holder| indices.get(&holder?).copied()).collect::<Option<Vec<_>>>()?;
            let is_distinct = |row: &[u32]| (1..size).all(|index| !row[..index].contains(&row[index]));
            (!seats.is_empty() && seats.chunks(size).all(is_distinct)).then(|| Rows::new(seats, size))
        };
        let (cells, stores) =
            (read_rows(&table.cells, VALIDATOR_GROUP_SIZE)?, read_rows(&table.stores, STORE_GROUP_SIZE)?);
        Some(Self { source: Source::Table, cells, stores })
    }

    pub fn has_table(&self) -> bool {
        self.source == Source::Table
    }

    pub fn has_cells(&self) -> bool {
        self.source != Source::Ring
    }

    pub fn compute_hash(&self, network_id: &NetworkId, relays: &[Arc<RelayInfo>]) -> Hash {
        let seats = self.cells.seats.iter().filter(|_| self.source == Source::RingWithCells);
        let seated = seats.map(|&index| &relays[index as usize]);
        let public_keys: Vec<u8> = relays.iter().chain(seated).flat_map(|relay| *relay.public_key.as_bytes()).collect();
        if !self.has_table() {
            return hash_parts("selkie roster v1", &[&network_id.0, &public_keys]);
        }
        let counts = [relays.len(), self.cells.count_rows(), self.stores.count_rows()].map(|count| count as u32);
        let numbers = counts.iter().chain(&self.cells.seats).chain(&self.stores.seats);
        let seats = Vec::from_iter(numbers.flat_map(|number| number.to_le_bytes()));
        hash_parts("selkie roster v2", &[&network_id.0, &seats, &public_keys])
    }
}

/// Groups of one size.
#[derive(Debug)]
pub(crate) struct Rows {
    /// One row after another.
    pub seats: Vec<u32>,
    size: usize,
    /// Each seat's relay index and row, sorted on first use.
    seats_by_relay: OnceLock<Vec<(u32, GroupId)>>,
}

impl Rows {
    fn new(seats: Vec<u32>, size: usize) -> Self {
        Self { seats, size, seats_by_relay: OnceLock::new() }
    }

    fn count_rows(&self) -> usize {
        self.seats.len() / self.size
    }

    /// Keys are hash outputs already, so their first eight bytes are uniform.
    pub fn locate_key(&self, key: [u8; 8]) -> GroupId {
        GroupId((u64::from_le_bytes(key) % self.count_rows() as u64) as u32)
    }

    pub fn get_group<'a>(&'a self, roster: &'a Roster, id: GroupId) -> Group<'a> {
        let row = id.0 as usize % self.count_rows();
        Group { id: GroupId(row as u32), roster, seats: &self.seats[row * self.size..][..self.size] }
    }

    pub fn list_groups<'a>(&'a self, roster: &'a Roster) -> impl ExactSizeIterator<Item = Group<'a>> {
        (0..self.count_rows() as u32).map(move |row| self.get_group(roster, GroupId(row)))
    }

    pub fn list_groups_of<'a>(
        &'a self,
        roster: &'a Roster,
        relay_index: Option<u32>,
    ) -> impl Iterator<Item = Group<'a>> {
        let seats = self.seats_by_relay.get_or_init(|| {
            let rows = (0..).map(GroupId).zip(self.seats.chunks(self.size));
            let mut seats = Vec::from_iter(rows.flat_map(|(id, row)| row.iter().map(move |&index| (index, id))));
            seats.sort_unstable();
            seats
        });
        let own_seats = seats[seats.partition_point(|&(index, _)| Some(index) < relay_index)..].iter();
        own_seats.take_while(move |&&(index, _)| Some(index) == relay_index).map(|&(_, id)| self.get_group(roster, id))
    }
}

/// A cell, or a group of stores.
#[derive(Clone, Copy)]
pub struct Group<'a> {
    id: GroupId,
    roster: &'a Roster,
    /// Indices into the roster's relays.
    seats: &'a [u32],
}

impl fmt::Debug for Group<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Group({}, {:?})", self.id, Vec::from_iter(self.ids()))
    }
}

impl<'a> Group<'a> {
    /// Identifies the group among its roster's cells, or among its groups of stores.
    pub fn id(&self) -> GroupId {
        self.id
    }

    /// The number of members.
    pub fn size(&self) -> usize {
        self.seats.len()
    }

    /// The members in group order.
    pub fn members(self) -> impl Iterator<Item = &'a Arc<RelayInfo>> + Clone {
        self.seats.iter().map(move |&index| &self.roster.relays()[index as usize])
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

    /// Whether `relay_id` is a member, or [shares its owner](Roster::shares_owner) with one.
    pub fn has_owner_of(&self, relay_id: RelayId) -> bool {
        let numbers = &self.roster.get_owners().numbers;
        let owner = self.roster.get_owner(relay_id);
        self.seats.iter().any(|&index| Some(numbers[index as usize]) == owner)
    }

    /// Whether `relay_id` must not be the proxy of a message to this group: it is a member, or shares its owner with one in a
    /// roster of at least [`crate::MIN_SEPARATING_ROSTER`] owners.
    pub fn excludes_proxy(&self, relay_id: RelayId) -> bool {
        if self.roster.get_owners().are_separated { self.has_owner_of(relay_id) } else { self.contains(relay_id) }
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

    /// Peers in any state that suffice after a clean stop. They share three with those of any other start: one may lie, one
    /// may have lost its disk, and the third reports that start.
    pub fn get_resume_quorum(&self) -> usize {
        self.size().div_ceil(2) + 1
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
