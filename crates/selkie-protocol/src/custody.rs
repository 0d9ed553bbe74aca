//! Which relays keep a frozen epoch's messages after some of its stores have left the network.
//!
//! A *departure* is a removal, or the handover in a long suspension. A relay that returns does not get those messages back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::hash::take_prefix;
use crate::{Directory, Epoch, Group, Hash, RelayId, RelayInfo, Roster, TagPrefix, hash_parts};

/// A successor is the best among this many seats. Each group has what variety the roster allows, so more add little.
const MAX_EXAMINED_SEATS: usize = 128;
/// The successors of a group repeat after this many epochs. More would spread a repair further, but make any two relays
/// custodians of the same messages. `journal/successor-sets.md` has the figures.
const SUCCESSOR_PERIOD: u64 = 16;

/// A relay that keeps the messages of a group in one epoch, has kept them, or will.
#[derive(Clone, Copy, Debug)]
pub struct Holder<'a> {
    /// The index of its first seat in the group. A successor takes its predecessor's.
    pub seat_index: usize,
    /// Its directory entry.
    pub relay: &'a Arc<RelayInfo>,
    /// The epoch from which it last stops being a custodian, if that is published.
    pub end_epoch: Option<Epoch>,
}

impl<'a> Holder<'a> {
    /// Describes a relay that is a custodian from `first_epoch` on.
    fn new(seat_index: usize, relay: &'a Arc<RelayInfo>, first_epoch: Epoch) -> Self {
        Self { seat_index, relay, end_epoch: relay.list_handover_epochs().find(|&epoch| epoch > first_epoch) }
    }
}

/// Returns the successor that `draw` selects from `roster`, the first without the departed relay.
///
/// That is the holder of a store's seat from the drawn one on: the first with the least excess over the limits on hosts,
/// owners and providers. Before the seat table, it is the next relay on the ring.
fn draw_successor<'a>(roster: &'a Roster, custodians: &[Holder], draw: u64) -> Option<&'a Arc<RelayInfo>> {
    let is_new = |relay: &&Arc<RelayInfo>| custodians.iter().all(|other| other.relay.id != relay.id);
    if !roster.has_seat_table() {
        let (before, after) = roster.relays().split_at((draw % roster.relays().len() as u64) as usize);
        return after.iter().chain(before).find(is_new);
    }
    let members = Vec::from_iter(custodians.iter().filter_map(|holder| roster.get_domains(holder.relay.id)));
    let (before, after) = roster.list_store_seats().split_at((draw % roster.list_store_seats().len() as u64) as usize);
    let indices = after.iter().chain(before).take(MAX_EXAMINED_SEATS).map(|&index| index as usize);
    let candidates = indices.filter(|&index| is_new(&&roster.relays()[index]));
    candidates
        .min_by_key(|&index| roster.list_domains()[index].compute_excess(&members).0)
        .map(|index| &roster.relays()[index])
}

fn list_members(epoch: Epoch, group: Group<'_>) -> Vec<Holder<'_>> {
    group.members().enumerate().map(|(seat_index, relay)| Holder::new(seat_index, relay, epoch)).collect()
}

impl Directory {
    /// The relays that hold the messages of `prefix` in `epoch`, as of `current_epoch`. Readers ask these.
    pub fn get_custodians(&self, epoch: Epoch, prefix: TagPrefix, current_epoch: Epoch) -> Vec<&Arc<RelayInfo>> {
        let group = self.get_roster(epoch).map(|roster| roster.get_stores(prefix));
        group.map_or_else(Vec::new, |group| self.get_group_custodians(epoch, group, current_epoch))
    }

    /// The members of `group`, with each one that has left by `current_epoch` replaced by its successor.
    ///
    /// Departures apply in order of `end_epoch`, then of group index. A successor comes from the first roster without
    /// the departed relay, so later joins move no data. The draw depends on the epoch and group, so one departure
    /// spreads its repair over many relays.
    pub fn get_group_custodians<'a>(
        &'a self,
        epoch: Epoch,
        group: Group<'a>,
        current_epoch: Epoch,
    ) -> Vec<&'a Arc<RelayInfo>> {
        self.apply_departures(epoch, group, current_epoch, |_| {}).into_iter().map(|holder| holder.relay).collect()
    }

    /// Each set of relays that, as of `current_epoch`, holds the messages of a group in some epoch from `first_epoch` on.
    pub fn list_custodian_sets(&self, first_epoch: Epoch, current_epoch: Epoch) -> BTreeSet<Vec<RelayId>> {
        let changes = self.list_roster_changes().filter(|&epoch| first_epoch < epoch && epoch <= current_epoch);
        let bounds = Vec::from_iter([first_epoch].into_iter().chain(changes).chain([current_epoch.next()]));
        let (mut sets, mut visited) = (BTreeSet::new(), BTreeMap::new());
        for [start, end] in bounds.array_windows().copied() {
            for group in self.get_roster(start).into_iter().flat_map(|roster| roster.list_store_groups()) {
                let describe_member =
                    |holder: &Holder| (holder.relay.id, holder.end_epoch.filter(|&it| it <= current_epoch));
                let members = Vec::from_iter(list_members(start, group).iter().map(describe_member));
                let has_successors = members.iter().any(|(_, end_epoch)| end_epoch.is_some());
                // Most groups outlast many rosters, and then have the same successors in each.
                let visited_phases = visited.entry((group.id(), members)).or_insert([false; SUCCESSOR_PERIOD as usize]);
                for epoch in (start.0..end.0).take(if has_successors { SUCCESSOR_PERIOD as usize } else { 1 }) {
                    let phase = if has_successors { epoch % SUCCESSOR_PERIOD } else { 0 };
                    if !std::mem::replace(&mut visited_phases[phase as usize], true) {
                        let custodians = self.get_group_custodians(Epoch(epoch), group, current_epoch);
                        sets.insert(custodians.iter().map(|relay| relay.id).collect());
                    }
                }
            }
        }
        sets
    }

    /// The past, present and future custodians of `group`: its members, then the successor of each published departure.
    ///
    /// Each copies the group until its `end_epoch`, so a successor starts before its predecessor leaves. A relay that
    /// returns and becomes a successor is listed once, so that its copy counts once.
    pub fn list_group_holders<'a>(&'a self, epoch: Epoch, group: Group<'a>) -> Vec<Holder<'a>> {
        let mut holders = list_members(epoch, group);
        self.apply_departures(epoch, group, Epoch(u64::MAX), |successor| {
            match holders.iter_mut().find(|holder| holder.relay.id == successor.relay.id) {
                Some(holder) => holder.end_epoch = successor.end_epoch,
                None => holders.push(successor),
            }
        });
        holders
    }

    /// Identifies the last departures up to `current_epoch`, the later ones, and their successors. A relay whose lease
    /// has ended can learn of a departure after its `end_epoch`.
    pub fn hash_recent_departures(&self, current_epoch: Epoch) -> Hash {
        let end_epochs =
            self.find_last_departure(current_epoch).into_iter().chain(self.list_departures_after(current_epoch));
        let end_epochs = BTreeSet::from_iter(end_epochs);
        let rosters = end_epochs.iter().filter_map(|&end_epoch| self.get_roster(end_epoch));
        let roster_hashes = Vec::from_iter(rosters.map(|roster| *roster.hash_with_domains()));
        // The departure of a suspended relay changes no roster.
        let leavers = self.relays().flat_map(|relay| {
            let epochs = relay.list_handover_epochs().filter(|epoch| end_epochs.contains(epoch));
            epochs.flat_map(|epoch| [relay.id.0.into(), epoch.0].map(u64::to_le_bytes))
        });
        hash_parts("selkie departures v1", &[roster_hashes.as_flattened(), Vec::from_iter(leavers).as_flattened()])
    }

    /// Returns the custodians as of `current_epoch`, and calls `visit` with each successor.
    fn apply_departures<'a>(
        &'a self,
        epoch: Epoch,
        group: Group<'a>,
        current_epoch: Epoch,
        mut visit: impl FnMut(Holder<'a>),
    ) -> Vec<Holder<'a>> {
        let mut custodians = list_members(epoch, group);
        loop {
            let departures = custodians.iter().enumerate().filter_map(|(index, it)| Some((it.end_epoch?, index)));
            let Some((end_epoch, index)) = departures.min().filter(|&(end_epoch, _)| end_epoch <= current_epoch) else {
                return custodians;
            };
            let roster = self.get_roster(end_epoch);
            let phase = if roster.is_some_and(|it| it.has_seat_table()) { epoch.0 % SUCCESSOR_PERIOD } else { epoch.0 };
            let seed = [phase, group.id().into(), custodians[index].relay.id.0.into()].map(u64::to_le_bytes);
            let draw = u64::from_le_bytes(take_prefix(&hash_parts("selkie successor v1", &[seed.as_flattened()])));
            match roster.and_then(|roster| draw_successor(roster, &custodians, draw)) {
                Some(successor) => {
                    custodians[index] = Holder::new(custodians[index].seat_index, successor, end_epoch);
                    visit(custodians[index]);
                }
                None => drop(custodians.remove(index)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestNetwork;
    use crate::wire;

    /// Relay `index` is active from `first_epoch` until `end_epoch`, for each `(index, first_epoch, end_epoch)`.
    fn make_directory(relay_count: usize, changes: &[(usize, u64, Option<u64>)]) -> Directory {
        TestNetwork::new(relay_count).edit_directory(|wire::Directory { relays, .. }| {
            for &(index, first_epoch, end_epoch) in changes {
                (relays[index].first_epoch, relays[index].end_epoch) = (first_epoch, end_epoch);
            }
        })
    }

    fn list_custodians(directory: &Directory, key: u8, current_epoch: u64) -> BTreeSet<RelayId> {
        let custodians = directory.get_custodians(Epoch(5), [key; 8].into(), Epoch(current_epoch));
        custodians.iter().map(|relay| relay.id).collect()
    }

    #[test]
    fn departures_keep_seven_active_custodians_and_joins_move_nothing() {
        let directory = make_directory(12, &[(0, 0, Some(10)), (1, 0, Some(10)), (2, 0, Some(20)), (3, 30, None)]);
        for key in 0..50 {
            let mut previous = list_custodians(&directory, key, 5);
            for current_epoch in 6..40 {
                let is_active = |id: &RelayId| directory.get_relay(*id).unwrap().is_active(Epoch(current_epoch));
                let custodians = list_custodians(&directory, key, current_epoch);
                assert_eq!(custodians.iter().filter(|id| is_active(id)).count(), 7);
                assert!(previous.difference(&custodians).all(|id| !is_active(id)));
                previous = custodians;
            }
        }
    }

    #[test]
    fn custodian_sets_are_those_of_all_epochs() {
        let directory = make_directory(30, &[(0, 0, Some(40)), (1, 0, Some(45)), (2, 0, Some(90)), (3, 20, None)]);
        for (first_epoch, current_epoch) in [(0, 39), (0, 100), (30, 50), (44, 100)] {
            let mut expected = BTreeSet::new();
            for epoch in (first_epoch..=current_epoch).map(Epoch) {
                for group in directory.get_roster(epoch).unwrap().list_store_groups() {
                    let custodians = directory.get_group_custodians(epoch, group, Epoch(current_epoch));
                    expected.insert(Vec::from_iter(custodians.iter().map(|relay| relay.id)));
                }
            }
            assert_eq!(directory.list_custodian_sets(Epoch(first_epoch), Epoch(current_epoch)), expected);
        }
    }

    #[test]
    fn second_departure_of_a_past_epoch_changes_the_hash() {
        let departures = [(0, 0, Some(10)), (1, 0, Some(10))];
        let [first, second] = [1, 2].map(|count| make_directory(12, &departures[..count]));
        assert_ne!(first.hash_recent_departures(Epoch(11)), second.hash_recent_departures(Epoch(11)));
    }

    #[test]
    fn removal_of_a_suspended_relay_beside_another_departure_changes_the_hash() {
        let [first, second] = [None, Some(70)].map(|end_epoch| {
            TestNetwork::new(12).edit_directory(|wire::Directory { relays, .. }| {
                relays[0].end_epoch = Some(70);
                relays[1].suspensions = vec![wire::Suspension { first_epoch: 5, ..Default::default() }];
                relays[1].end_epoch = end_epoch;
            })
        });
        assert_ne!(first.hash_recent_departures(Epoch(10)), second.hash_recent_departures(Epoch(10)));
    }

    /// Two relays leave at the epochs 10 and 11. Ten of the 24 relays have one owner, and six one provider.
    fn make_departures(has_seat_table: bool) -> (TestNetwork, wire::Directory) {
        let test = TestNetwork::with_edit(24, |file| {
            file.relays[14..].iter_mut().for_each(|relay| relay.owner = "alice".into());
            file.relays[8..14].iter_mut().for_each(|relay| relay.provider = "acme".into());
            file.relays[6..8].iter_mut().for_each(|relay| relay.provider = "other".into());
        });
        let test = if has_seat_table { test } else { test.without_seat_table() };
        let mut directory: wire::Directory = prost::Message::decode(test.directory.encoded().clone()).unwrap();
        (10..).zip(&mut directory.relays[..2]).for_each(|(epoch, entry)| entry.end_epoch = Some(epoch));
        (test, directory)
    }

    #[test]
    fn successors_keep_the_limits_on_owners_and_providers_and_take_their_predecessors_seats() {
        let (test, directory) = make_departures(true);
        let directory = test.plan_directory(&directory);
        for (epoch, group) in (0..10).flat_map(|epoch| test.roster().list_store_groups().map(move |it| (epoch, it))) {
            let group = directory.get_roster(Epoch(epoch)).unwrap().get_store_group(group.id());
            let custodians = directory.get_group_custodians(Epoch(epoch), group, Epoch(20));
            assert!(custodians.iter().filter(|relay| relay.owner == "alice").count() <= 1);
            assert!(custodians.iter().filter(|relay| relay.provider == "acme").count() <= 2);
            let holders = directory.list_group_holders(Epoch(epoch), group);
            let last_holders = BTreeMap::from_iter(holders.iter().map(|holder| (holder.seat_index, holder.relay)));
            assert!(last_holders.into_values().eq(custodians));
        }
    }

    #[test]
    fn activation_of_the_table_changes_only_the_successors_of_later_departures() {
        let (test, directory) = make_departures(false);
        let ring = test.plan_directory(&directory);
        let table = ring.plan_seats(Epoch(11));
        let is_unchanged =
            |epoch| (0..50).all(|key| list_custodians(&ring, key, epoch) == list_custodians(&table, key, epoch));
        assert_eq!([5, 10, 11].map(is_unchanged), [true, true, false]);
        assert_ne!(ring.hash_recent_departures(Epoch(9)), table.hash_recent_departures(Epoch(9)));
    }

    /// Gives the relay at each `index` a suspension from `first_epoch` until `end_epoch`, with a `handover_epoch`.
    fn make_suspensions(relay_count: usize, suspensions: &[(usize, u64, Option<u64>, u64)]) -> Directory {
        let test = TestNetwork::new(relay_count).without_seat_table();
        test.edit_directory(|wire::Directory { relays, .. }| {
            for &(index, first_epoch, handover_epoch, end_epoch) in suspensions {
                let suspension = wire::Suspension { first_epoch, handover_epoch, end_epoch: Some(end_epoch) };
                relays[index].suspensions.push(suspension);
            }
        })
    }

    #[test]
    fn suspension_moves_messages_only_with_a_handover_and_the_return_moves_none() {
        let directory = make_suspensions(12, &[(0, 10, None, 20), (0, 30, Some(35), 40)]);
        let suspended_id = directory.relays().find(|relay| !relay.suspensions.is_empty()).unwrap().id;
        let is_active = |epoch| directory.get_roster(Epoch(epoch)).unwrap().contains(suspended_id);
        assert_eq!([9, 10, 19, 20, 30, 40].map(is_active), [true, false, false, true, false, true]);
        for key in 0..50 {
            let [first, before, after, last] = [5, 34, 35, 99].map(|epoch| list_custodians(&directory, key, epoch));
            assert!(first == before && after == last && after.len() == 7 && !after.contains(&suspended_id));
        }
        let is_custodian = |key: u8| {
            directory.get_custodians(Epoch(40), [key; 8].into(), Epoch(99)).iter().any(|it| it.id == suspended_id)
        };
        assert!((0..50).any(is_custodian));
    }

    #[test]
    fn relays_that_take_turns_at_long_suspensions_keep_seven_custodians_and_each_holds_once() {
        let suspensions =
            Vec::from_iter((1..=24).map(|turn| (turn as usize % 8, 10 * turn, Some(10 * turn), 10 * turn + 5)));
        let directory = make_suspensions(8, &suspensions);
        for group in directory.get_roster(Epoch(5)).unwrap().list_store_groups() {
            let holders = directory.list_group_holders(Epoch(5), group);
            let staying = holders.iter().filter(|holder| holder.end_epoch.is_none()).map(|holder| holder.relay.id);
            let custodians = directory.get_group_custodians(Epoch(5), group, Epoch(999));
            assert_eq!((holders.len(), custodians.len()), (8, 7));
            assert_eq!(BTreeSet::from_iter(staying), custodians.iter().map(|relay| relay.id).collect());
        }
    }

    #[test]
    fn group_shrinks_when_no_successor_exists() {
        let directory = make_directory(7, &[(0, 0, Some(10))]);
        assert_eq!(list_custodians(&directory, 1, 10).len(), 6);
    }
}
