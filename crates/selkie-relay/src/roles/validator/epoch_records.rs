//! The shares that a validator has seen in one epoch.
//!
//! Only a share with a verified proof is known to be the member's. A peer can make up the others, so a nullifier counts
//! as used twice only if two of its shares yield the secret behind it.

use std::collections::{BTreeMap, HashMap};

use selkie_protocol::{Evidence, RelayId};
use selkie_rln::{Nullifier, Share};
use smallvec::SmallVec;

use super::records::Record;

/// The most forwarded shares remembered per epoch, peer and value of `is_kept`.
const MAX_FORWARDED_SHARES: usize = 50_000;
/// An honest peer keeps at most two shares of a nullifier: the member's, and one that a liar has made up.
const MAX_KEPT_SHARES: usize = 2;
/// Two different shares end a nullifier's votes, so a merge needs to bring no third.
const MAX_MERGED_SHARES: usize = 2;

/// Where a record comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// A request of this coordinator, with a valid proof.
    Request(RelayId),
    Merge,
    Disk,
}

type SharesByNullifier = HashMap<Nullifier, SmallVec<[Share; 1]>>;

struct Slot {
    /// Of the nullifier's different shares.
    indices: SmallVec<[u32; 2]>,
    /// Of the first share.
    origin: Origin,
    has_offense: bool,
    is_certified: bool,
}

/// What [`EpochRecords::insert`] found.
pub enum Insertion {
    New,
    Known,
    /// The member has used the nullifier twice. The evidence is missing if the record adds none.
    Offense(Option<Evidence>),
}

/// One epoch's records. They only grow, so an index into them is a stable cursor.
#[derive(Default)]
pub struct EpochRecords {
    records: Vec<Record>,
    slots: HashMap<Nullifier, Slot>,
    /// By peer and `is_kept`, so that none displaces another's. They can expose an offender, but block no vote.
    forwarded_shares: BTreeMap<(RelayId, bool), SharesByNullifier>,
    /// How many of `records` are on disk.
    pub written_count: usize,
    /// Whether a read error has hidden some of the stored records.
    pub is_incomplete: bool,
}

impl EpochRecords {
    /// Restores the records that a segment holds.
    pub fn restore(records: Vec<Record>, is_complete: bool) -> Self {
        let mut restored = Self { is_incomplete: !is_complete, ..Self::default() };
        for record in records {
            restored.insert(record, Origin::Disk);
        }
        restored.written_count = restored.records.len();
        restored
    }

    pub fn as_slice(&self) -> &[Record] {
        &self.records
    }

    pub fn insert(&mut self, record: Record, origin: Origin) -> Insertion {
        let evidence = self.find_evidence(record);
        let new_slot = Slot { indices: SmallVec::new(), origin, has_offense: false, is_certified: false };
        let slot = self.slots.entry(record.nullifier).or_insert(new_slot);
        let is_full = slot.has_offense || (origin == Origin::Merge && slot.indices.len() >= MAX_MERGED_SHARES);
        let is_new = !is_full && slot.indices.iter().all(|&index| self.records[index as usize] != record);
        if is_new {
            slot.indices.push(self.records.len() as u32);
            self.records.push(record);
        }
        slot.has_offense |= evidence.is_some();
        match (slot.has_offense, is_new) {
            (true, _) => Insertion::Offense(evidence),
            (false, true) => Insertion::New,
            (false, false) => Insertion::Known,
        }
    }

    /// Remembers a share that `peer` has forwarded. Returns false if it repeats or exceeds that peer's earlier ones.
    pub fn add_forwarded_share(&mut self, peer: RelayId, is_kept: bool, record: Record) -> bool {
        let shares = self.forwarded_shares.entry((peer, is_kept)).or_default();
        if shares.len() >= MAX_FORWARDED_SHARES {
            return true;
        }
        let shares = shares.entry(record.nullifier).or_default();
        let max_count = if is_kept { MAX_KEPT_SHARES } else { 1 };
        let is_new = shares.len() < max_count && !shares.contains(&record.share);
        shares.extend(is_new.then_some(record.share));
        is_new
    }

    /// Whether this start has recorded a share of `nullifier` for a request, and so forwards it itself.
    pub fn has_requested_share(&self, nullifier: &Nullifier) -> bool {
        self.slots.get(nullifier).is_some_and(|slot| matches!(slot.origin, Origin::Request(_)))
    }

    /// Returns the recorded shares of `nullifier`.
    fn list_shares(&self, nullifier: &Nullifier) -> impl Iterator<Item = Share> {
        let indices = self.slots.get(nullifier).into_iter().flat_map(|slot| &slot.indices);
        indices.map(|&index| self.records[index as usize].share)
    }

    /// Matches `record` against the recorded and the forwarded shares.
    pub fn find_evidence(&self, record: Record) -> Option<Evidence> {
        let recorded = self.list_shares(&record.nullifier);
        let forwarded =
            self.forwarded_shares.values().filter_map(|shares| shares.get(&record.nullifier)).flatten().copied();
        recorded.chain(forwarded).filter(|&share| share != record.share).find_map(|share| record.find_evidence(share))
    }

    /// The number of different shares of `nullifier`.
    pub fn count_shares(&self, nullifier: &Nullifier) -> usize {
        self.slots.get(nullifier).map_or(0, |slot| slot.indices.len() + usize::from(slot.has_offense))
    }

    /// Believes only the `coordinator` that asked for the vote, so that no other relay can suppress the forwarding.
    pub fn mark_certified(&mut self, nullifier: &Nullifier, coordinator: RelayId) {
        if let Some(slot) = self.slots.get_mut(nullifier) {
            slot.is_certified |= slot.origin == Origin::Request(coordinator);
        }
    }

    pub fn is_certified(&self, nullifier: &Nullifier) -> bool {
        self.slots.get(nullifier).is_some_and(|slot| slot.is_certified)
    }
}
