//! Which relays keep a frozen epoch's messages after some of its stores have left the network.

use std::sync::Arc;

use crate::hash::take_prefix;
use crate::{Directory, Epoch, Group, Hash, RelayInfo, Roster, TagPrefix, hash_parts};

/// A successor is the best among this many seats. Each group has what variety the roster allows, so more add little.
const MAX_EXAMINED_SEATS: usize = 128;

/// Returns the successor that `draw` selects from `roster`, the first without the departed relay.
///
/// That is the holder of a store's seat from the drawn one on: the first with the least excess over the limits on hosts,
/// owners and providers. Before the seat table, it is the next relay on the ring.
fn draw_successor<'a>(roster: &'a Roster, custodians: &[&Arc<RelayInfo>], draw: u64) -> Option<&'a Arc<RelayInfo>> {
    let is_new = |relay: &&Arc<RelayInfo>| custodians.iter().all(|other| other.id != relay.id);
    if !roster.has_seat_table() {
        let (before, after) = roster.relays().split_at((draw % roster.relays().len() as u64) as usize);
        return after.iter().chain(before).find(is_new);
    }
    let members = Vec::from_iter(custodians.iter().filter_map(|relay| roster.get_domains(relay.id)));
    let (before, after) = roster.list_store_seats().split_at((draw % roster.list_store_seats().len() as u64) as usize);
    let indices = after.iter().chain(before).take(MAX_EXAMINED_SEATS).map(|&index| index as usize);
    let candidates = indices.filter(|&index| is_new(&&roster.relays()[index]));
    candidates
        .min_by_key(|&index| roster.list_domains()[index].compute_excess(&members).0)
        .map(|index| &roster.relays()[index])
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
    /// spreads its repair over all relays.
    pub fn get_group_custodians<'a>(
        &'a self,
        epoch: Epoch,
        group: Group<'a>,
        current_epoch: Epoch,
    ) -> Vec<&'a Arc<RelayInfo>> {
        self.apply_departures(epoch, group, current_epoch, |_| {})
    }

    /// The past, present and future custodians of `group`: its members, then the successor of each published departure.
    ///
    /// Those that have not departed copy the group, so a successor starts before its predecessor leaves. Those without
    /// an `end_epoch` are the custodians after all published departures.
    pub fn list_group_holders<'a>(&'a self, epoch: Epoch, group: Group<'a>) -> Vec<&'a Arc<RelayInfo>> {
        let mut holders: Vec<_> = group.members().collect();
        self.apply_departures(epoch, group, Epoch(u64::MAX), |successor| holders.push(successor));
        holders
    }

    /// Identifies the last departures up to `current_epoch`, the later ones, and their successors. A relay whose lease
    /// has ended can learn of a departure after its `end_epoch`.
    pub fn hash_recent_departures(&self, current_epoch: Epoch) -> Hash {
        let end_epochs =
            self.find_last_departure(current_epoch).into_iter().chain(self.list_departures_after(current_epoch));
        let rosters = end_epochs.filter_map(|end_epoch| self.get_roster(end_epoch));
        hash_parts(
            "selkie departures v1",
            &[Vec::from_iter(rosters.map(|roster| *roster.hash_with_domains())).as_flattened()],
        )
    }

    /// Returns the custodians as of `current_epoch`, and calls `visit` with each successor.
    fn apply_departures<'a>(
        &'a self,
        epoch: Epoch,
        group: Group<'a>,
        current_epoch: Epoch,
        mut visit: impl FnMut(&'a Arc<RelayInfo>),
    ) -> Vec<&'a Arc<RelayInfo>> {
        let mut custodians: Vec<_> = group.members().collect();
        loop {
            let departures = custodians.iter().enumerate().filter_map(|(index, relay)| Some((relay.end_epoch?, index)));
            let Some((end_epoch, index)) = departures.min().filter(|&(end_epoch, _)| end_epoch <= current_epoch) else {
                return custodians;
            };
            let seed = [epoch.0, group.id().into(), custodians[index].id.0.into()].map(u64::to_le_bytes);
            let draw = u64::from_le_bytes(take_prefix(&hash_parts("selkie successor v1", &[seed.as_flattened()])));
            match self.get_roster(end_epoch).and_then(|roster| draw_successor(roster, &custodians, draw)) {
                Some(successor) => {
                    custodians[index] = successor;
                    visit(successor);
                }
                None => drop(custodians.remove(index)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use prost::Message;

    use super::*;
    use crate::testing::TestNetwork;
    use crate::{RelayId, wire};

    /// Relay `index` is active from `first_epoch` until `end_epoch`, for each `(index, first_epoch, end_epoch)`.
    fn make_directory(relay_count: usize, changes: &[(usize, u64, Option<u64>)]) -> Directory {
        let network = TestNetwork::new(relay_count).network;
        let mut relays: Vec<_> = network.genesis.relays().map(|relay| relay.to_wire()).collect();
        for &(index, first_epoch, end_epoch) in changes {
            (relays[index].first_epoch, relays[index].end_epoch) = (first_epoch, end_epoch);
        }
        Directory::decode(&network, wire::Directory { relays, ..Default::default() }.encode_to_vec().into()).unwrap()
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
    fn second_departure_of_a_past_epoch_changes_the_hash() {
        let departures = [(0, 0, Some(10)), (1, 0, Some(10))];
        let [first, second] = [1, 2].map(|count| make_directory(12, &departures[..count]));
        assert_ne!(first.hash_recent_departures(Epoch(11)), second.hash_recent_departures(Epoch(11)));
    }

    #[test]
    fn group_shrinks_when_no_successor_exists() {
        let directory = make_directory(7, &[(0, 0, Some(10))]);
        assert_eq!(list_custodians(&directory, 1, 10).len(), 6);
    }
}
