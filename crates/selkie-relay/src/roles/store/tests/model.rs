//! An exhaustive model of freezing and completeness for one message and one group, with the production [`Tally`].
//!
//! One store lies: it signs without storing, and reports any coverage with an empty list. Honest stores freeze, restart
//! and lose their disks in any order. They are interchangeable, so a state keeps them sorted. One merge attempt runs
//! at a time; a concurrent one could only add copies. A successor is a store with a lost disk.

use selkie_protocol::WRITE_QUORUM;
use selkie_protocol::wire::Coverage;
use stateright::{Checker, Model, Property};

use crate::roles::store::completeness::Tally;

const SAFETY: &str = "a complete store holds the accepted message";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct StoreState {
    is_frozen: bool,
    /// Cleared once the store can no longer sign, which merges equivalent states.
    has_signed: bool,
    has_message: bool,
    /// Until the freeze, the coverage that the store would freeze with.
    coverage: Coverage,
    is_merging: bool,
    /// Counted in the running attempt.
    is_merged: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct GroupState {
    stores: Vec<StoreState>,
    tally: Tally,
    /// The liar's included, and capped at the quorum.
    receipt_count: usize,
    lost_disk_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Write(usize),
    Freeze(usize),
    Restart(usize),
    LoseDisk(usize),
    /// The liar's report changes no store, so it may as well come first.
    StartMerge(usize, Option<Coverage>),
    MergeStore(usize),
    FinishMerge,
}

#[derive(Clone, Copy)]
struct Rules {
    member_count: usize,
    max_lost_disks: usize,
    receipt_quorum: usize,
    is_complete: fn(&Tally, usize) -> bool,
    trusts_restarted_store: bool,
    merges_unfrozen_store: bool,
    reopens_epoch_after_lost_disk: bool,
    /// False for a rollback that no peer can show to the store.
    detects_lost_disk: bool,
    has_liar: bool,
}

const PRODUCTION: Rules = Rules {
    member_count: 7,
    max_lost_disks: 2,
    receipt_quorum: WRITE_QUORUM,
    is_complete: |tally, member_count| tally.is_complete(member_count, member_count),
    trusts_restarted_store: false,
    merges_unfrozen_store: false,
    reopens_epoch_after_lost_disk: false,
    detects_lost_disk: false,
    has_liar: true,
};

impl GroupState {
    fn is_accepted(&self, rules: &Rules) -> bool {
        self.receipt_count >= rules.receipt_quorum
    }

    fn end_merge(&mut self) {
        self.tally = Tally::default();
        self.stores.iter_mut().for_each(|store| (store.is_merging, store.is_merged) = (false, false));
    }

    fn restart_store(&mut self, index: usize, has_lost_disk: bool, rules: &Rules) {
        if self.stores[index].is_merging {
            self.end_merge();
        }
        let store = &mut self.stores[index];
        if (has_lost_disk || !store.is_frozen) && store.coverage != Coverage::Lost {
            store.coverage = if rules.trusts_restarted_store { Coverage::Intact } else { Coverage::Unknown };
        }
        if has_lost_disk {
            if rules.detects_lost_disk {
                store.coverage = Coverage::Lost;
            }
            store.has_message = false;
            store.is_frozen &= !rules.reopens_epoch_after_lost_disk;
            self.lost_disk_count += 1;
        }
    }

    fn merge_store(&mut self, index: usize) {
        let source = self.stores[index];
        self.stores[index].is_merged = true;
        self.tally.add_store(source.coverage, true, true);
        self.stores.iter_mut().for_each(|store| store.has_message |= store.is_merging && source.has_message);
    }
}

impl Model for Rules {
    type State = GroupState;
    type Action = Step;

    fn init_states(&self) -> Vec<GroupState> {
        let store = StoreState {
            is_frozen: false,
            has_signed: false,
            has_message: false,
            coverage: Coverage::Intact,
            is_merging: false,
            is_merged: false,
        };
        let liar_count = usize::from(self.has_liar);
        let stores = vec![store; self.member_count - liar_count];
        vec![GroupState { stores, tally: Tally::default(), receipt_count: liar_count, lost_disk_count: 0 }]
    }

    fn actions(&self, state: &GroupState, steps: &mut Vec<Step>) {
        let is_merging = state.stores.iter().any(|store| store.is_merging);
        if is_merging && (self.is_complete)(&state.tally, self.member_count) {
            return steps.push(Step::FinishMerge);
        }
        for (index, store) in state.stores.iter().enumerate() {
            if index > 0 && state.stores[index - 1] == *store {
                continue;
            }
            steps.push(Step::Restart(index));
            if state.lost_disk_count < self.max_lost_disks {
                steps.push(Step::LoseDisk(index));
            }
            if !store.is_frozen {
                steps.extend([Step::Write(index), Step::Freeze(index)]);
            } else if !is_merging && store.coverage != Coverage::Complete {
                let reports = [None, Some(Coverage::Unknown), Some(Coverage::Intact), Some(Coverage::Complete)];
                steps.extend(
                    reports
                        .into_iter()
                        .filter(|report| self.has_liar || report.is_none())
                        .map(|liar_report| Step::StartMerge(index, liar_report)),
                );
            }
            if is_merging && !store.is_merged && (store.is_frozen || self.merges_unfrozen_store) {
                steps.push(Step::MergeStore(index));
            }
        }
    }

    fn next_state(&self, state: &GroupState, step: Step) -> Option<GroupState> {
        let mut state = state.clone();
        match step {
            Step::Write(index) => {
                let store = &mut state.stores[index];
                state.receipt_count = self.receipt_quorum.min(state.receipt_count + usize::from(!store.has_signed));
                (store.has_signed, store.has_message) = (true, true);
            }
            Step::Freeze(index) => {
                state.stores[index].is_frozen = true;
                state.stores[index].has_signed &= self.reopens_epoch_after_lost_disk;
            }
            Step::Restart(index) => state.restart_store(index, false, self),
            Step::LoseDisk(index) => state.restart_store(index, true, self),
            Step::StartMerge(index, liar_report) => {
                if let Some(coverage) = liar_report {
                    state.tally.add_store(coverage, true, true);
                }
                state.stores[index].is_merging = true;
                state.merge_store(index);
            }
            Step::MergeStore(index) => state.merge_store(index),
            Step::FinishMerge => {
                state.stores.iter_mut().find(|store| store.is_merging)?.coverage = Coverage::Complete;
                state.end_merge();
            }
        }
        state.stores.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |rules, state: &GroupState| {
                let is_wrong = |store: &StoreState| store.coverage == Coverage::Complete && !store.has_message;
                !(state.is_accepted(rules) && state.stores.iter().any(is_wrong))
            }),
            Property::sometimes("every store completes after the disks are lost", |rules, state: &GroupState| {
                state.is_accepted(rules)
                    && state.lost_disk_count == rules.max_lost_disks
                    && state.stores.iter().all(|store| store.coverage == Coverage::Complete)
            }),
        ]
    }
}

fn assert_safe(rules: Rules) {
    let checker = rules.checker().spawn_dfs().join();
    println!("{} members: {} states", rules.member_count, checker.unique_state_count());
    checker.assert_properties();
}

fn assert_unsafe(rules: Rules) {
    let checker = rules.checker().finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(SAFETY).into_actions());
}

/// Pitfall test (schedules): A store's false receipt and false completeness hide nothing.
#[test]
fn production_rule_is_safe_with_a_liar_restarts_and_two_lost_disks() {
    for member_count in [5, 6, 7] {
        assert_safe(Rules { member_count, ..PRODUCTION });
    }
}

#[test]
fn production_rule_is_safe_with_detected_losses_of_two_disks_and_a_liar_or_of_all_disks() {
    let rules = Rules { member_count: 5, detects_lost_disk: true, ..PRODUCTION };
    assert_safe(rules);
    assert_safe(Rules { has_liar: false, max_lost_disks: 5, ..rules });
}

#[test]
fn four_intact_stores_are_not_enough() {
    assert_unsafe(Rules { is_complete: |tally, _| tally.intact_count >= 4, ..PRODUCTION });
}

#[test]
fn one_complete_store_is_not_enough() {
    assert_unsafe(Rules { is_complete: |tally, _| tally.complete_count >= 1, ..PRODUCTION });
}

#[test]
fn six_stores_with_unknown_coverage_are_not_enough() {
    assert_unsafe(Rules { is_complete: |tally, _| tally.custodian_count >= 6, ..PRODUCTION });
}

#[test]
fn three_receipts_are_not_enough() {
    assert_unsafe(Rules { receipt_quorum: 3, ..PRODUCTION });
}

#[test]
fn restarted_store_must_not_count_as_intact() {
    assert_unsafe(Rules { trusts_restarted_store: true, ..PRODUCTION });
}

#[test]
fn unfrozen_store_must_not_be_counted() {
    assert_unsafe(Rules { merges_unfrozen_store: true, ..PRODUCTION });
}

#[test]
fn store_with_a_lost_disk_must_not_reopen_the_epoch() {
    assert_unsafe(Rules { reopens_epoch_after_lost_disk: true, ..PRODUCTION });
}

#[test]
fn three_lost_disks_and_a_liar_can_lose_a_message() {
    assert_unsafe(Rules { max_lost_disks: 3, ..PRODUCTION });
}
