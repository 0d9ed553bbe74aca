//! The verdicts under suspensions, removals, and faults of the operator's own links.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

impl Fixture {
    /// Neither the operator nor any relay reaches the relay at `index`.
    pub(super) fn kill_relay(&mut self, index: usize) {
        (0..self.relays.len()).for_each(|peer_index| self.cut_link(index, peer_index));
        self.hide_relay(index);
    }

    /// The relay at `index` runs, but the operator cannot dial it.
    fn hide_relay(&mut self, index: usize) {
        let relay = &mut self.relays[index];
        (relay.state, relay.repair_backlog_epochs, relay.unreachable_ids) = ("unreachable", None, Vec::new());
    }

    fn suspend_relay(&mut self, index: usize, handover_epoch: Option<u64>) {
        self.entries[index].suspensions = vec![wire::Suspension { first_epoch: 6, end_epoch: None, handover_epoch }];
        (self.relays[index].is_inactive, self.relays[index].state) = (true, "not_ready");
    }

    /// Returns the most of `indices` in one cell or group of stores of a current or published roster.
    fn count_in_any_roster(&self, indices: &[usize]) -> usize {
        let ids = BTreeSet::from_iter(indices.iter().map(|&index| self.relays[index].id));
        self.judge_input(|input| {
            let rosters = [EPOCH, Epoch(70)].map(|epoch| input.directory.get_roster(epoch).unwrap());
            let groups = rosters.iter().flat_map(|roster| roster.list_cells().chain(roster.list_store_groups()));
            groups.map(|group| group.ids().filter(|id| ids.contains(id)).count()).max().unwrap()
        })
    }
}

#[test]
fn suspended_custodian_counts_until_its_handover() {
    let mut fixture = Fixture::new(7);
    fixture.suspend_relay(6, Some(70));
    assert_eq!(fixture.list_reasons(), "");
    fixture.relays[6].repair_backlog_epochs = Some(3);
    assert_eq!(fixture.list_reasons(), "6 has 3 epoch(s) to repair");
    assert_eq!(fixture.list_stoppable(0..6), [0]);

    let mut fixture = Fixture::new(8);
    for (handover_epoch, expected) in [(70, "too many relays are absent: 5, 6"), (8, "")] {
        fixture.suspend_relay(6, Some(handover_epoch));
        [5, 6].into_iter().for_each(|index| fixture.kill_relay(index));
        assert_eq!(fixture.list_reasons(), expected);
    }
}

#[test]
fn relays_that_only_the_operator_cannot_dial_keep_the_limits_of_a_round() {
    let mut fixture = Fixture::new(9);
    fixture.hide_relay(8);
    assert_eq!(fixture.list_stoppable([8]), [8]);
    [0, 1, 2, 5].into_iter().for_each(|index| fixture.hide_relay(index));
    assert_eq!(fixture.list_stoppable(0..9), [0; 0]);
}

#[test]
fn stoppable_relay_with_a_removed_relays_name_is_printed_under_the_given_label() {
    let mut fixture = Fixture::new(9);
    fixture.remove_relays(1);
    fixture.entries[8].name = "7".into();
    for label in ["7".to_owned(), fixture.relays[7].id.to_string()] {
        assert_eq!(fixture.list_stoppable_labels(std::slice::from_ref(&label)), [label]);
    }
}

#[test]
fn check_fails_before_the_first_roster() {
    let mut fixture = Fixture::new(7);
    fixture.entries.iter_mut().for_each(|entry| entry.first_epoch = 130);
    fixture.relays.iter_mut().for_each(|relay| (relay.is_inactive, relay.state) = (true, "not_ready"));
    let reasons = fixture.list_reasons();
    assert!(reasons.starts_with("epoch 10 has no roster") && reasons.contains("epoch 130"), "{reasons}");
}

#[test]
fn write_quorum_at_one_provider_fails_the_check_but_no_upgrade() {
    let mut fixture = Fixture { seat_table_epoch: Some(Epoch(0)), ..Fixture::new(8) };
    for (providers, is_safe) in [([0, 1, 2, 3, 3, 0, 1, 2], true), ([0, 1, 2, 3, 3, 3, 3, 3], false), ([3; 8], false)] {
        fixture.entries.iter_mut().zip(providers).for_each(|(entry, number)| entry.provider = format!("p{number}"));
        let reasons = fixture.list_reasons();
        assert!(if is_safe { reasons.is_empty() } else { reasons.contains("provider p3") }, "{reasons:?}");
        assert_eq!(fixture.list_stoppable([0]), [0]);
    }
    fixture.allows_domain_quorum = true;
    assert_eq!(fixture.list_reasons(), "");
}

/// The oracle counts, for each epoch, the relays that would really be unavailable.
#[test]
fn random_rosters_and_faults_never_get_a_verdict_that_exceeds_a_margin() {
    let (mut pass_count, mut stopped_count) = (0, 0);
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::new(rng.random_range(11..24));
        fixture.seat_table_epoch = rng.random_bool(0.5).then_some(Epoch(4));
        fixture.remove_relays(rng.random_range(0..3));
        let relay_count = fixture.relays.len();
        for _ in 0..rng.random_range(0..3) {
            let index = rng.random_range(5..relay_count);
            match rng.random_range(0..4) {
                0 => fixture.entries[index].end_epoch = Some(70),
                choice => fixture.suspend_relay(index, [None, Some(8), Some(70)][choice - 1]),
            }
        }
        let (mut dead, mut unavailable) = (BTreeSet::new(), BTreeSet::new());
        for index in BTreeSet::from_iter((0..rng.random_range(0..5)).map(|_| rng.random_range(3..relay_count))) {
            match rng.random_range(0..3) {
                0 => _ = (fixture.kill_relay(index), dead.insert(index), unavailable.insert(index)),
                1 => fixture.hide_relay(index),
                _ => _ = (fixture.relays[index].repair_backlog_epochs.insert(1), unavailable.insert(index)),
            }
        }
        let is_safe = |stopped: &[usize]| {
            let missing = Vec::from_iter(unavailable.iter().chain(stopped).copied().collect::<BTreeSet<_>>());
            let serving = Vec::from_iter(missing.iter().copied().filter(|index| {
                !fixture.relays[*index].is_inactive || dead.contains(index) || stopped.contains(index)
            }));
            let others = |indices: &[usize]| Vec::from_iter(indices.iter().copied().filter(|it| !stopped.contains(it)));
            // A verdict is not to blame for a margin that the faults alone exceed.
            fixture.count_custodians(&missing) <= fixture.count_custodians(&others(&missing)).max(2)
                && fixture.count_in_any_roster(&serving) <= fixture.count_in_any_roster(&others(&serving)).max(2)
        };
        if fixture.list_reasons().is_empty() {
            pass_count += 1;
            let index = rng.random_range(0..relay_count);
            assert!(fixture.count_custodians(&Vec::from_iter(unavailable.clone())) <= 1, "seed {seed}");
            assert!(is_safe(&[index]) && unavailable.iter().all(|&index| index >= 5), "seed {seed}");
        }
        let mut round = fixture.list_stoppable(0..relay_count);
        round.retain(|index| !dead.contains(index));
        stopped_count += round.len();
        assert!(is_safe(&round), "seed {seed} stops {round:?} beside {unavailable:?}");
        let is_replica_dead = dead.iter().any(|&index| index < 5);
        assert!(round.iter().filter(|&&index| index < 5).count() <= usize::from(!is_replica_dead), "seed {seed}");
    }
    assert!(pass_count >= 30 && stopped_count >= 150, "{pass_count} checks pass, {stopped_count} relays stop");
}
