//! What the reconciler remembers about each epoch between its jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Epoch, GroupId, RelayId};

use crate::roles::store::provenance::Provenance;

/// The groups of an epoch that no merge of all reachable stores could complete.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct UnrecoverableGroups {
    pub group_ids: BTreeSet<GroupId>,
    /// The holders that could not be merged.
    pub missing_ids: BTreeSet<RelayId>,
}

/// The part of an epoch's state that affects reads.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Defects {
    /// The index must be rebuilt. This stays set until that has succeeded.
    pub is_damaged: bool,
    /// Set if the disk has refused the index: the coverage of the entries in memory.
    pub unindexed_provenance: Option<Provenance>,
    /// Set if all incomplete groups are unrecoverable. The epoch is retried until it expires.
    pub unrecoverable: Option<UnrecoverableGroups>,
}

/// The epochs that have any [`Defects`].
pub(crate) type DefectsSnapshot = Arc<BTreeMap<Epoch, Defects>>;

/// A complete and intact epoch has the default state.
#[derive(Default, PartialEq)]
pub(crate) struct EpochState {
    pub defects: Defects,
    /// The epoch has had no plan since it was added, and so may lack an index.
    pub is_unplanned: bool,
    /// The epoch is incomplete, but no departed relay has to wait for it.
    pub is_merged: bool,
    /// The only holder that the last job could not merge.
    pub blocking_holder: Option<RelayId>,
    /// The run time since which merges of all custodians have neither completed the epoch nor added to it.
    pub stall_time: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct EpochStates {
    /// Has no default state.
    states: BTreeMap<Epoch, EpochState>,
    /// Read tasks hold this, so that only a change of the defects copies anything.
    snapshot: DefectsSnapshot,
}

impl EpochStates {
    pub fn get_state(&self, epoch: Epoch) -> Option<&EpochState> {
        self.states.get(&epoch)
    }

    /// Oldest first.
    pub fn list_states(&self) -> impl Iterator<Item = (Epoch, &EpochState)> {
        self.states.iter().map(|(&epoch, state)| (epoch, state))
    }

    pub fn list_unrecoverable(&self) -> impl Iterator<Item = &UnrecoverableGroups> {
        self.snapshot.values().filter_map(|defects| defects.unrecoverable.as_ref())
    }

    pub fn get_snapshot(&self) -> DefectsSnapshot {
        self.snapshot.clone()
    }

    pub fn update_state<T>(&mut self, epoch: Epoch, update: impl FnOnce(&mut EpochState) -> T) -> T {
        let state = self.states.entry(epoch).or_default();
        let result = update(state);
        let defects = Some(&state.defects).filter(|&defects| *defects != Defects::default());
        if self.snapshot.get(&epoch) != defects {
            let snapshot = Arc::make_mut(&mut self.snapshot);
            match defects {
                Some(defects) => snapshot.insert(epoch, defects.clone()),
                None => snapshot.remove(&epoch),
            };
        }
        if *state == EpochState::default() {
            self.states.remove(&epoch);
        }
        result
    }

    pub fn remove_expired(&mut self, first_retained_epoch: Epoch) {
        self.states = self.states.split_off(&first_retained_epoch);
        Arc::make_mut(&mut self.snapshot).retain(|&epoch, _| epoch >= first_retained_epoch);
    }
}
