//! What the relays last confirmed, and when: the basis for ending withdrawals and for dropping dead relays.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{Directory, Epoch, RelayId, Timestamp};
use tokio::time::Instant;

/// A relay that is silent for this long is dead.
const DEAD_RELAY_TIMEOUT: Duration = Duration::from_secs(3600);
/// The same during a partition.
const MIN_PARTITION_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// If more than one relay in this many is silent, the cause is more likely a partition.
const PARTITION_DIVISOR: usize = 5;
/// A relay confirms every few seconds, so one that is silent for this long is cut off or down.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// A replica that is paused or cut off from most replicas for this long has missed confirmations that were sent.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(300);

struct Confirmation {
    height: u64,
    time: Instant,
}

/// The last confirmation of each relay in the directory. It is not replicated: relays send theirs to every replica.
#[derive(Default)]
pub struct Confirmations {
    relays: BTreeMap<RelayId, Confirmation>,
    /// Since when the network has looked partitioned, if it does.
    partition_start_time: Option<Instant>,
    /// When it last had for [`SILENCE_TIMEOUT`]. A shorter period follows any pause of this replica.
    partition_time: Option<Instant>,
    /// When this replica last ran with recent confirmations from a majority of the replicas.
    connected_time: Option<Instant>,
    /// When its last outage ended, or the present during one. Silence counts only from then, as after a restart.
    outage_end_time: Option<Instant>,
}

impl Confirmations {
    /// Tracks exactly the relays of `directory`. A new one counts as heard from `now`.
    pub fn track_relays(&mut self, directory: &Directory, now: Instant) {
        self.relays.retain(|&relay_id, _| directory.get_relay(relay_id).is_some());
        for relay in directory.relays() {
            self.relays.entry(relay.id).or_insert(Confirmation { height: 0, time: now });
        }
        self.track_outage(directory, now);
        self.partition_start_time =
            self.is_partitioned(directory, now).then(|| self.partition_start_time.unwrap_or(now));
        if self.partition_start_time.is_some_and(|start_time| now - start_time >= SILENCE_TIMEOUT) {
            self.partition_time = Some(now);
        }
    }

    fn track_outage(&mut self, directory: &Directory, now: Instant) {
        if self.connected_time.is_some_and(|time| now - time >= MIN_OUTAGE_DURATION) {
            self.outage_end_time = Some(now);
        }
        let replicas = directory.replicas();
        let confirmations = replicas.ids().filter_map(|relay_id| self.relays.get(&relay_id));
        if confirmations.filter(|last| now - last.time < SILENCE_TIMEOUT).count() >= replicas.majority() {
            self.connected_time = Some(now);
        }
    }

    /// Records that a relay holds the chain up to `height`.
    pub fn record_height(&mut self, relay_id: RelayId, height: u64, now: Instant) {
        if let Some(confirmation) = self.relays.get_mut(&relay_id) {
            *confirmation = Confirmation { height, time: now };
        }
    }

    /// Returns the height that all but one relay of every validator group hold in the open epochs, and without which
    /// no group of a later leased epoch has a quorum, even with a liar. Relays may start late for those epochs.
    pub fn compute_confirmed_height(&self, directory: &Directory, now: Timestamp, lease_end_epoch: Epoch) -> u64 {
        let open_epochs = now.open_epochs();
        let epochs = open_epochs.start().through(lease_end_epoch.previous());
        let mut rosters: Vec<_> = epochs.filter_map(|epoch| Some((epoch, directory.get_roster(epoch)?))).collect();
        rosters.dedup_by_key(|(_, roster)| *roster.hash());
        let get_height = |relay_id| self.relays.get(&relay_id).map_or(0, |confirmation| confirmation.height);
        let heights = rosters.into_iter().flat_map(|(epoch, roster)| {
            let is_open = open_epochs.contains(&epoch);
            roster.list_cells().map(move |group| {
                let max_unconfirmed_count = if is_open { 1 } else { group.vote_quorum() - 2 };
                *group.ids().map(get_height).collect::<Vec<_>>().select_nth_unstable(max_unconfirmed_count).1
            })
        });
        heights.min().unwrap_or(0)
    }

    /// Returns the relays to drop. The far side of a partition gets a day to return, or `evidence_retention` if that is
    /// longer. That timeout also holds for [`DEAD_RELAY_TIMEOUT`] after the partition, while the side reconnects.
    pub fn list_dead_relays(&self, directory: &Directory, now: Instant, evidence_retention: Duration) -> Vec<RelayId> {
        let was_partitioned = self.partition_time.is_some_and(|time| now - time < DEAD_RELAY_TIMEOUT);
        let timeout = if was_partitioned || self.is_partitioned(directory, now) {
            evidence_retention.max(MIN_PARTITION_TIMEOUT)
        } else {
            DEAD_RELAY_TIMEOUT
        };
        self.list_silent_relays(directory, now, timeout)
    }

    fn is_partitioned(&self, directory: &Directory, now: Instant) -> bool {
        let staying_count = directory.relays().filter(|relay| relay.end_epoch.is_none()).count();
        self.list_silent_relays(directory, now, SILENCE_TIMEOUT).len() * PARTITION_DIVISOR > staying_count
    }

    /// Returns the relays that are not leaving, and have been silent for `timeout`.
    fn list_silent_relays(&self, directory: &Directory, now: Instant, timeout: Duration) -> Vec<RelayId> {
        let get_silence = |last: &Confirmation| now - last.time.max(self.outage_end_time.unwrap_or(last.time));
        let is_silent = |relay_id: &RelayId| self.relays.get(relay_id).is_some_and(|last| get_silence(last) >= timeout);
        directory.relays().filter(|relay| relay.end_epoch.is_none()).map(|relay| relay.id).filter(is_silent).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use prost::Message;
    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::wire;

    use super::*;
    use crate::testing::make_new_relay;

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

    #[test]
    fn relays_that_have_not_started_delay_the_height_only_if_they_could_form_a_quorum_with_a_liar() {
        let network = TestNetwork::new(5);
        for (joining_count, epoch, expected_height) in [(2, 5, 9), (3, 5, 9), (4, 5, 0), (2, 8, 0)] {
            let mut directory = wire::Directory::decode(network.network.genesis.encoded().clone()).unwrap();
            let make_entry = |seed| wire::RelayEntry { first_epoch: 8, ..make_new_relay(seed).1 };
            directory.relays.extend((1..=joining_count).map(make_entry));
            let directory = Directory::decode(&network.network, directory.encode_to_vec().into()).unwrap();
            let (mut confirmations, now) = (Confirmations::default(), Instant::now());
            confirmations.track_relays(&directory, now);
            for relay in directory.relays().filter(|relay| relay.first_epoch < Epoch(8)) {
                confirmations.record_height(relay.id, 9, now);
            }
            let height = confirmations.compute_confirmed_height(&directory, Epoch(epoch).start_time(), Epoch(9));
            assert_eq!(height, expected_height, "joining_count {joining_count}, epoch {epoch}");
        }
    }

    /// Runs a replica of 20 relays through `periods`, each a duration and the relays that it cannot hear, or `None` for a
    /// pause. The replicas are the relays 0 to 4. Returns the most dead relays that it lists at once in each period.
    fn count_dead_relays<const N: usize>(periods: [(Duration, Option<Range<usize>>); N]) -> [usize; N] {
        const STEP: Duration = Duration::from_secs(30);
        let (keys, mut confirmations, mut now) = (TestNetwork::new(20), Confirmations::default(), Instant::now());
        let directory = &keys.network.genesis;
        confirmations.track_relays(directory, now);
        periods.map(|(duration, silent_indices)| {
            let (end_time, mut max_count) = (now + duration, 0);
            while let Some(silent_indices) = silent_indices.as_ref().filter(|_| now < end_time) {
                now += STEP;
                for (_, keys) in keys.relay_keys.iter().enumerate().filter(|(index, _)| !silent_indices.contains(index))
                {
                    confirmations.record_height(keys.relay_id(), 9, now);
                }
                confirmations.track_relays(directory, now);
                max_count = max_count.max(confirmations.list_dead_relays(directory, now, DAY).len());
            }
            now = end_time;
            max_count
        })
    }

    #[test]
    fn relay_that_is_restarting_when_a_partition_or_an_outage_ends_gets_an_hour() {
        const MINUTE: Duration = Duration::from_secs(60);
        for fault in [(120 * MINUTE, Some(10..20)), (120 * MINUTE, None), (2 * DAY, Some(2..20)), (2 * DAY, None)] {
            let counts = count_dead_relays([fault.clone(), (59 * MINUTE, Some(19..20)), (2 * MINUTE, Some(19..20))]);
            assert_eq!(counts, [0, 0, 1], "fault {fault:?}");
        }
    }

    #[test]
    fn partitioned_side_gets_a_day_whatever_the_evidence_retention() {
        let (network, confirmations, now) = confirm_except(&[1, 2, 3, 4, 5], DAY / 2);
        assert_eq!(confirmations.list_dead_relays(&network.network.genesis, now, DEAD_RELAY_TIMEOUT), []);
    }
}
