//! What the relays last confirmed, and when: the basis for ending withdrawals and for dropping dead relays.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{Directory, Epoch, RelayId, Timestamp};
use tokio::time::Instant;

/// A relay that is silent for this long is dead.
const DEAD_RELAY_TIMEOUT: Duration = Duration::from_secs(3600);
/// If more than one relay in this many is silent, the cause is more likely a partition.
const PARTITION_DIVISOR: usize = 5;
/// A relay confirms every few seconds, so one that is silent for this long is cut off or down.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

struct Confirmation {
    height: u64,
    time: Instant,
}

/// The last confirmation of each relay in the directory. It is not replicated: relays send theirs to every replica.
#[derive(Default)]
pub struct Confirmations(BTreeMap<RelayId, Confirmation>);

impl Confirmations {
    /// Tracks exactly the relays of `directory`. A new one counts as heard from `now`.
    pub fn track_relays(&mut self, directory: &Directory, now: Instant) {
        self.0.retain(|&relay_id, _| directory.get_relay(relay_id).is_some());
        for relay in directory.relays() {
            self.0.entry(relay.id).or_insert(Confirmation { height: 0, time: now });
        }
    }

    /// Records that a relay holds the chain up to `height`.
    pub fn record_height(&mut self, relay_id: RelayId, height: u64, now: Instant) {
        if let Some(confirmation) = self.0.get_mut(&relay_id) {
            *confirmation = Confirmation { height, time: now };
        }
    }

    /// Returns the height that all but one relay of every validator group hold, in every open or leased roster.
    pub fn compute_confirmed_height(&self, directory: &Directory, now: Timestamp, lease_end_epoch: Epoch) -> u64 {
        let epochs = now.open_epochs().start().through(lease_end_epoch.previous());
        let mut rosters: Vec<_> = epochs.filter_map(|epoch| directory.get_roster(epoch)).collect();
        rosters.dedup_by_key(|roster| *roster.hash());
        let groups = (rosters.into_iter()).flat_map(|roster| roster.list_cells());
        let get_height = |relay_id| self.0.get(&relay_id).map_or(0, |confirmation| confirmation.height);
        let second_lowest_heights =
            groups.map(|group| *group.ids().map(get_height).collect::<Vec<_>>().select_nth_unstable(1).1);
        second_lowest_heights.min().unwrap_or(0)
    }

    /// Returns the relays to drop. The far side of a partition gets `partition_timeout` to return.
    pub fn list_dead_relays(&self, directory: &Directory, now: Instant, partition_timeout: Duration) -> Vec<RelayId> {
        let staying_relays = directory.relays().filter(|relay| relay.end_epoch.is_none());
        let list_silent = |timeout| {
            let is_silent =
                move |relay_id: &RelayId| self.0.get(relay_id).is_some_and(|last| now - last.time >= timeout);
            staying_relays.clone().map(|relay| relay.id).filter(is_silent)
        };
        let is_partitioned = list_silent(SILENCE_TIMEOUT).count() * PARTITION_DIVISOR > staying_relays.clone().count();
        list_silent(if is_partitioned { partition_timeout.max(DEAD_RELAY_TIMEOUT) } else { DEAD_RELAY_TIMEOUT })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);

    /// Every relay of a 20-relay ring confirms height 9 after `delay`, except those at `silent_positions`.
    fn confirm_except(silent_positions: &[usize], delay: Duration) -> (TestNetwork, Confirmations, Instant) {
        let (network, mut confirmations, start_time) = (TestNetwork::new(20), Confirmations::default(), Instant::now());
        confirmations.track_relays(&network.network.genesis, start_time);
        for (position, relay) in network.roster().relays().iter().enumerate() {
            if !silent_positions.contains(&position) {
                confirmations.record_height(relay.id, 9, start_time + delay);
            }
        }
        (network, confirmations, start_time + delay)
    }

    #[test]
    fn height_is_confirmed_unless_a_group_has_two_unconfirmed_relays() {
        let roster = TestNetwork::new(20).roster().clone();
        for silent_positions in (1..20).map(|position| [0, position]) {
            let [first, second] = silent_positions.map(|position| roster.relays()[position].id);
            let expected_height = if roster.list_cells_of(first).any(|cell| cell.contains(second)) { 0 } else { 9 };
            let (network, confirmations, _) = confirm_except(&silent_positions, Duration::ZERO);
            let height =
                confirmations.compute_confirmed_height(&network.network.genesis, Epoch(5).start_time(), Epoch(9));
            assert_eq!(height, expected_height, "silent_positions {silent_positions:?}");
        }
    }

    #[test]
    fn dead_relays_are_dropped_after_an_hour_and_a_partitioned_side_after_a_day() {
        for (silent_positions, delay, expected_count) in [
            (&[1, 2, 3, 4][..], DEAD_RELAY_TIMEOUT / 2, 0),
            (&[1, 2, 3, 4], DEAD_RELAY_TIMEOUT, 4),
            (&[1, 2, 3, 4, 5], DAY / 2, 0),
            (&[1, 2, 3, 4, 5], DAY, 5),
        ] {
            let (network, confirmations, now) = confirm_except(silent_positions, delay);
            assert_eq!(confirmations.list_dead_relays(&network.network.genesis, now, DAY).len(), expected_count);
        }
    }
}
