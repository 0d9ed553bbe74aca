//! What the relays last confirmed, and when: the basis for ending withdrawals and for suspending silent relays.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use selkie_protocol::{
    Directory, DomainKind, EPOCH_DURATION, Epoch, Hash, RelayId, RelayInfo, STORE_GROUP_SIZE, Timestamp,
    VALIDATOR_GROUP_SIZE,
};
use tokio::time::Instant;

use super::calls::MAX_LAG_HEIGHT;
use crate::state::Absences;

/// A relay that is silent for this long is suspended.
pub const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(300);
/// After this long, successors copy its messages.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3600);
/// A suspended relay returns once it has confirmed for this long. That doubles with each suspension in [`FLAPPING_PERIOD`].
const RETURN_DELAYS: Range<Duration> = Duration::from_secs(600)..Duration::from_secs(24 * 3600);
const FLAPPING_PERIOD: Duration = Duration::from_secs(7 * 24 * 3600);
/// Replaces the two timeouts during a partition.
const MIN_PARTITION_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// If more than one relay in this many is silent, the cause is more likely a partition.
const PARTITION_DIVISOR: usize = 5;
/// A relay confirms every few seconds, so one that is silent for this long is cut off or down.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// A replica that is paused or cut off from most replicas for this long has missed confirmations that were sent.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(120);

struct Confirmation {
    height: u64,
    time: Instant,
    /// Since when it has confirmed without a silence.
    start_time: Instant,
    /// When the relay's removal was undone, or the present while it is removed. It is `None` for any other relay.
    readmission_time: Option<Instant>,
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
    /// The last result of [`Self::get_custodian_sets`], with what it depends on.
    custodian_sets: Mutex<(CustodyKey, Arc<CustodianSets>)>,
}

type CustodianSets = BTreeSet<Vec<RelayId>>;
/// A directory's hash, its last departure, and its last roster changes before the retention's start and end.
type CustodyKey = (Hash, [Option<Epoch>; 3]);

impl Confirmations {
    /// Tracks exactly the relays of `directory`. A new one counts as heard from `now`.
    pub fn track_relays(&mut self, directory: &Directory, now: Instant, epoch: Epoch) {
        self.relays.retain(|&relay_id, _| directory.get_relay(relay_id).is_some());
        for relay in directory.relays() {
            let first = Confirmation { height: 0, time: now, start_time: now, readmission_time: None };
            let confirmation = self.relays.entry(relay.id).or_insert(first);
            confirmation.readmission_time = relay.end_epoch.map(|_| now).or(confirmation.readmission_time);
        }
        self.track_outage(directory, now);
        self.partition_start_time =
            self.is_partitioned(directory, now, epoch).then(|| self.partition_start_time.unwrap_or(now));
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
            let start_time = if now - confirmation.time < SILENCE_TIMEOUT { confirmation.start_time } else { now };
            *confirmation = Confirmation { height, time: now, start_time, ..*confirmation };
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

    /// Returns the relays whose suspension, handover or return is due. `signed_height` is this replica's.
    ///
    /// The far side of a partition gets a day to return, or `evidence_retention` if that is longer. That timeout also holds
    /// for [`HANDOVER_TIMEOUT`] after the partition, while the side reconnects.
    pub fn list_absences(
        &self,
        directory: &Directory,
        (now, epoch): (Instant, Epoch),
        signed_height: u64,
        [retention, evidence_retention]: [Duration; 2],
    ) -> Absences {
        let was_partitioned = self.partition_time.is_some_and(|time| now - time < HANDOVER_TIMEOUT);
        let min_timeout = match was_partitioned || self.is_partitioned(directory, now, epoch) {
            true => evidence_retention.max(MIN_PARTITION_TIMEOUT),
            false => SUSPENSION_TIMEOUT,
        };
        let is_silent = |relay: &RelayInfo| self.get_silence(relay, now) >= min_timeout;
        let get_handover_epoch = |relay: &RelayInfo| relay.get_open_suspension()?.handover_epoch.map(Epoch);
        // The promises allow for two lost stores of a group, and not for a third.
        let is_absent_custodian = |relay: &RelayInfo| {
            is_silent(relay) && get_handover_epoch(relay).or(relay.end_epoch).is_none_or(|end_epoch| epoch < end_epoch)
        };
        let first_retained_epoch = (epoch.start_time() - retention).epoch();
        let leaves_too_few_copies = |relay: &RelayInfo| {
            let is_other_absent = |other: &RelayInfo| other.id != relay.id && is_absent_custodian(other);
            let has_other_absent = |ids: &Vec<RelayId>| {
                ids.iter().filter_map(|&id| directory.get_relay(id)).any(|other| is_other_absent(other))
            };
            // The first test saves building the past rosters.
            directory.relays().any(|other| is_other_absent(other))
                && (self.get_custodian_sets(directory, first_retained_epoch, epoch).iter())
                    .any(|ids| ids.contains(&relay.id) && has_other_absent(ids))
        };
        let is_lost = |relay: &RelayInfo| {
            is_silent(relay)
                && get_handover_epoch(relay).is_none()
                && (self.get_silence(relay, now) >= HANDOVER_TIMEOUT || leaves_too_few_copies(relay))
        };
        let has_returned = |relay: &RelayInfo| {
            !relay.is_staying()
                && self
                    .get_presence(relay.id, now, signed_height)
                    .is_some_and(|it| it >= compute_return_delay(relay, epoch))
        };
        let list_ids = |is_listed: &dyn Fn(&RelayInfo) -> bool| {
            directory.relays().filter(|relay| relay.end_epoch.is_none() && is_listed(relay)).map(|it| it.id).collect()
        };
        let mut silent_ids: Vec<_> = list_ids(&|relay| relay.is_staying() && is_silent(relay));
        let (lost_ids, staying_count): (Vec<_>, _) =
            (list_ids(&is_lost), directory.relays().filter(|relay| relay.is_staying()).count());
        // The only cell of six or eight relays keeps its vote quorum without one of them. So that relay's suspension would
        // gain nothing, and cost the cell a spare once it runs again. Among eight, its messages can still need a successor.
        if let [relay_id] = silent_ids[..]
            && staying_count <= VALIDATOR_GROUP_SIZE
            && staying_count.is_multiple_of(2)
            && (staying_count <= STORE_GROUP_SIZE || !lost_ids.contains(&relay_id))
        {
            silent_ids.clear();
        }
        Absences { silent_ids, lost_ids, returned_ids: list_ids(&has_returned) }
    }

    /// [`Directory::list_custodian_sets`], which takes too long for each heartbeat.
    fn get_custodian_sets(&self, directory: &Directory, first_epoch: Epoch, epoch: Epoch) -> Arc<CustodianSets> {
        let find_change = |last_epoch| directory.list_roster_changes().take_while(|&it| it <= last_epoch).last();
        let key =
            (*directory.hash(), [directory.find_last_departure(epoch), find_change(first_epoch), find_change(epoch)]);
        let mut cached = self.custodian_sets.lock();
        if cached.0 != key {
            *cached = (key, Arc::new(directory.list_custodian_sets(first_epoch, epoch)));
        }
        cached.1.clone()
    }

    /// Returns for how long the relay has confirmed, if it does and its chain is near `signed_height`.
    pub fn get_presence(&self, relay_id: RelayId, now: Instant, signed_height: u64) -> Option<Duration> {
        // Up to one checkpoint in each second can have followed its last confirmation.
        let is_current = |last: &&Confirmation| {
            let age = now - last.time;
            age < SILENCE_TIMEOUT && last.height.saturating_add(MAX_LAG_HEIGHT + age.as_secs()) >= signed_height
        };
        self.relays.get(&relay_id).filter(is_current).map(|last| last.time - last.start_time)
    }

    /// Returns for how long this replica could have heard the relay, and has not. A readmitted relay starts anew.
    fn get_silence(&self, relay: &RelayInfo, now: Instant) -> Duration {
        let get_silence = |last: &Confirmation| {
            let readmission_time = last.readmission_time.filter(|_| relay.end_epoch.is_none());
            now - self.outage_end_time.into_iter().chain(readmission_time).fold(last.time, Instant::max)
        };
        self.relays.get(&relay.id).map(get_silence).unwrap_or_default()
    }

    /// One provider does not count while it is within its limit of seats: alone, it can neither accept nor certify anything.
    fn is_partitioned(&self, directory: &Directory, now: Instant, epoch: Epoch) -> bool {
        let staying = directory.relays().filter(|relay| relay.is_staying());
        let silent = staying.clone().filter(|relay| self.get_silence(relay, now) >= SILENCE_TIMEOUT);
        let (silent_ids, max_count) =
            (Vec::from_iter(silent.map(|relay| relay.id)), staying.count() / PARTITION_DIVISOR);
        let count_excused =
            || directory.get_roster(epoch)?.count_largest_limited_domain(DomainKind::Provider, &silent_ids);
        silent_ids.len() > max_count
            && silent_ids.len() - count_excused().filter(|&count| count > 1).unwrap_or(0) > max_count
    }
}

/// Returns for how long the suspended `relay` must confirm before it returns.
fn compute_return_delay(relay: &RelayInfo, epoch: Epoch) -> Duration {
    let is_recent = |end_epoch: &u64| end_epoch + FLAPPING_PERIOD.as_secs() / EPOCH_DURATION.as_secs() > epoch.0;
    let earlier_count =
        relay.suspensions.iter().filter_map(|suspension| suspension.end_epoch).filter(is_recent).count();
    selkie_protocol::compute_backoff(earlier_count as u32, RETURN_DELAYS)
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::wire;

    use super::*;
    use crate::testing::make_new_relay;

    const DAY: Duration = Duration::from_secs(86_400);

    /// Every relay of a 20-relay ring confirms height 9 after `delay`, except those at `silent_positions`.
    fn confirm_except(silent_positions: &[usize], delay: Duration) -> (TestNetwork, Confirmations, Instant) {
        let (network, mut confirmations, start_time) = (TestNetwork::new(20), Confirmations::default(), Instant::now());
        confirmations.track_relays(&network.network.genesis, start_time, Epoch(0));
        for (position, relay) in network.roster().relays().iter().enumerate() {
            if !silent_positions.contains(&position) {
                confirmations.record_height(relay.id, 9, start_time + delay);
            }
        }
        (network, confirmations, start_time + delay)
    }

    #[test]
    fn lone_silent_relay_stays_in_a_roster_whose_quorum_would_not_shrink() {
        let count_silent = |relay_count, silent_count, delay| {
            let (network, mut confirmations, start_time) =
                (TestNetwork::new(relay_count), Confirmations::default(), Instant::now());
            confirmations.track_relays(&network.directory, start_time, Epoch(0));
            for relay_id in network.list_relay_ids().skip(silent_count) {
                confirmations.record_height(relay_id, 9, start_time + delay);
            }
            confirmations
                .list_absences(&network.directory, (start_time + delay, Epoch(0)), 9, [DAY; 2])
                .silent_ids
                .len()
        };
        assert_eq!([6, 7, 8, 9].map(|relay_count| count_silent(relay_count, 1, SUSPENSION_TIMEOUT)), [0, 1, 0, 1]);
        assert_eq!([6, 8].map(|relay_count| count_silent(relay_count, 1, HANDOVER_TIMEOUT)), [0, 1]);
        assert_eq!([6, 8].map(|relay_count| count_silent(relay_count, 2, DAY)), [2, 2]);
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

    fn list_absences(confirmations: &Confirmations, directory: &Directory, now: Instant) -> Absences {
        confirmations.list_absences(directory, (now, Epoch(0)), 9, [DAY; 2])
    }

    #[test]
    fn silent_relays_are_suspended_after_five_minutes_and_lost_after_an_hour_and_a_partitioned_side_after_a_day() {
        for (silent_positions, delay, expected_counts) in [
            (&[1, 2, 3, 4][..], SUSPENSION_TIMEOUT / 2, [0, 0]),
            (&[1], SUSPENSION_TIMEOUT, [1, 0]),
            (&[1], HANDOVER_TIMEOUT / 2, [1, 0]),
            (&[1], HANDOVER_TIMEOUT, [1, 1]),
            (&[1, 2, 3, 4], HANDOVER_TIMEOUT, [4, 4]),
            (&[1, 2, 3, 4, 5], DAY / 2, [0, 0]),
            (&[1, 2, 3, 4, 5], DAY, [5, 5]),
        ] {
            let (network, confirmations, now) = confirm_except(silent_positions, delay);
            let absences = list_absences(&confirmations, &network.directory, now);
            let counts = [absences.silent_ids.len(), absences.lost_ids.len()];
            assert_eq!(counts, expected_counts, "silent_positions {silent_positions:?}, delay {delay:?}");
        }
    }

    #[test]
    fn relay_that_is_readmitted_after_a_long_stop_has_five_minutes_to_start() {
        let (network, mut confirmations, start_time) = (TestNetwork::new(20), Confirmations::default(), Instant::now());
        let removed = network.edit_directory(|directory| directory.relays[19].end_epoch = Some(0));
        let mut count_silent_relays = |directory: &Directory, delay| {
            network.list_relay_ids().take(19).for_each(|id| confirmations.record_height(id, 9, start_time + delay));
            confirmations.track_relays(directory, start_time + delay, Epoch(0));
            list_absences(&confirmations, directory, start_time + delay).silent_ids.len()
        };
        let mut minutes = (0..).map(|minute| minute * EPOCH_DURATION);
        assert!(minutes.by_ref().take(120).all(|delay| count_silent_relays(&removed, delay) == 0));
        assert_eq!(minutes.position(|delay| count_silent_relays(&network.directory, delay) == 1), Some(4));
    }

    #[test]
    fn two_silent_relays_are_lost_at_once_if_they_share_a_group_of_stores() {
        let roster = TestNetwork::new(20).roster().clone();
        let counts = (1..20).map(|position| {
            let (network, confirmations, now) = confirm_except(&[0, position], SUSPENSION_TIMEOUT);
            let are_neighbors = roster.list_neighbors(roster.relays()[0].id).contains(&roster.relays()[position].id);
            (are_neighbors, list_absences(&confirmations, &network.directory, now).lost_ids.len())
        });
        assert_eq!(std::collections::BTreeSet::from_iter(counts), [(false, 0), (true, 2)].into());
    }

    #[test]
    fn two_silent_relays_are_lost_at_once_while_a_past_group_of_both_holds_messages() {
        let network = TestNetwork::with_edit(60, |file| {
            file.relays.iter_mut().enumerate().for_each(|(index, relay)| relay.owner = format!("owner{}", index % 8));
        });
        let (directory, now) = (network.network.genesis.plan_seats(Epoch(5)), Instant::now());
        let find_past_pair = |relay_id| {
            let [past_ids, current_ids] =
                [4, 5].map(|it| directory.get_roster(Epoch(it)).unwrap().list_neighbors(relay_id));
            Some([relay_id, past_ids.into_iter().find(|id| !current_ids.contains(id))?])
        };
        let silent_ids = directory.relays().find_map(|relay| find_past_pair(relay.id)).unwrap();
        let mut confirmations = Confirmations::default();
        confirmations.track_relays(&directory, now, Epoch(0));
        for relay in directory.relays().filter(|relay| !silent_ids.contains(&relay.id)) {
            confirmations.record_height(relay.id, 9, now + SUSPENSION_TIMEOUT);
        }
        let count_lost_relays = |epoch| {
            let (time, retentions) = ((now + SUSPENSION_TIMEOUT, Epoch(epoch)), [10 * EPOCH_DURATION, DAY]);
            confirmations.list_absences(&directory, time, 9, retentions).lost_ids.len()
        };
        assert_eq!([14, 15].map(count_lost_relays), [2, 0]);
    }

    #[test]
    fn silent_store_and_silent_successor_are_lost_at_once() {
        let directory = TestNetwork::new(60).edit_directory(|directory| directory.relays[10].end_epoch = Some(5));
        let rosters = [4, 5].map(|epoch| directory.get_roster(Epoch(epoch)).unwrap());
        let find_pair = |group| {
            let custodians = directory.get_group_custodians(Epoch(4), group, Epoch(9));
            let mut pairs = custodians.iter().flat_map(|first| custodians.iter().map(|second| [first.id, second.id]));
            pairs.find(|[first, second]| {
                first != second && rosters.iter().all(|it| !it.list_neighbors(*first).contains(second))
            })
        };
        let silent_ids = rosters[0].list_store_groups().find_map(find_pair).unwrap();
        let (mut confirmations, now) = (Confirmations::default(), Instant::now());
        confirmations.track_relays(&directory, now, Epoch(0));
        for relay in directory.relays().filter(|relay| !silent_ids.contains(&relay.id)) {
            confirmations.record_height(relay.id, 9, now + SUSPENSION_TIMEOUT);
        }
        let absences = confirmations.list_absences(&directory, (now + SUSPENSION_TIMEOUT, Epoch(9)), 9, [DAY; 2]);
        assert_eq!(absences.silent_ids.len(), 2);
        assert_eq!(absences.lost_ids.len(), 2, "a silent store and a silent successor hold the same messages");
    }

    #[test]
    fn provider_with_a_third_of_the_relays_is_no_partition_unless_it_exceeds_its_seats() {
        for (provider_size, expected_count) in [(7, 7), (16, 0)] {
            let network = TestNetwork::with_edit(21, |file| {
                file.relays[21 - provider_size..].iter_mut().for_each(|relay| relay.provider = "acme".into());
            });
            let (directory, mut confirmations, now) = (&network.directory, Confirmations::default(), Instant::now());
            confirmations.track_relays(directory, now, Epoch(0));
            for relay in directory.relays().filter(|relay| relay.provider != "acme") {
                confirmations.record_height(relay.id, 9, now + SUSPENSION_TIMEOUT);
            }
            let absences = list_absences(&confirmations, directory, now + SUSPENSION_TIMEOUT);
            assert_eq!([absences.silent_ids.len(), absences.lost_ids.len()], [expected_count; 2]);
        }
    }

    #[test]
    fn two_of_seven_relays_are_a_partition_if_their_provider_exceeds_its_seats_with_running_ones() {
        for (provider_size, expected_count) in [(2, 2), (7, 0)] {
            let network = TestNetwork::with_edit(7, |file| {
                file.relays[7 - provider_size..].iter_mut().for_each(|relay| relay.provider = "acme".into());
            });
            let (mut confirmations, now) = (Confirmations::default(), Instant::now());
            confirmations.track_relays(&network.directory, now, Epoch(0));
            for keys in &network.relay_keys[..5] {
                confirmations.record_height(keys.relay_id(), 9, now + SUSPENSION_TIMEOUT);
            }
            let absences = list_absences(&confirmations, &network.directory, now + SUSPENSION_TIMEOUT);
            assert_eq!(absences.silent_ids.len(), expected_count, "provider_size {provider_size}");
        }
    }

    #[test]
    fn return_needs_a_current_chain_and_ten_minutes_without_silence_which_double_with_each_suspension() {
        let count_minutes = |earlier_count: u64, height: u64, silent_minutes: Range<u32>| {
            let directory = TestNetwork::new(20).edit_directory(|directory| {
                let make_suspension = |index| wire::Suspension {
                    first_epoch: 2 * index + 1,
                    end_epoch: (index < earlier_count).then_some(2 * index + 2),
                    handover_epoch: None,
                };
                directory.relays[0].suspensions = (0..=earlier_count).map(make_suspension).collect();
            });
            let (mut confirmations, start_time) = (Confirmations::default(), Instant::now());
            confirmations.track_relays(&directory, start_time, Epoch(0));
            let has_returned = |step: &u32| {
                let now = start_time + Duration::from_secs(30) * *step;
                for relay in directory.relays().filter(|_| !silent_minutes.contains(&(step / 2))) {
                    confirmations.record_height(relay.id, height, now);
                }
                !list_absences(&confirmations, &directory, now).returned_ids.is_empty()
            };
            (0..3000).find(has_returned).map(|step| step / 2)
        };
        assert_eq!([0, 1, 3, 40].map(|count| count_minutes(count, 9, 0..0)), [10, 20, 80, 1440].map(Some));
        assert_eq!([count_minutes(0, 9, 7..9), count_minutes(0, 1, 0..0)], [Some(19), None]);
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
            confirmations.track_relays(&directory, now, Epoch(0));
            for relay in directory.relays().filter(|relay| relay.first_epoch < Epoch(8)) {
                confirmations.record_height(relay.id, 9, now);
            }
            let height = confirmations.compute_confirmed_height(&directory, Epoch(epoch).start_time(), Epoch(9));
            assert_eq!(height, expected_height, "joining_count {joining_count}, epoch {epoch}");
        }
    }

    /// Runs a replica of 20 relays through `periods`, each a duration and the relays that it cannot hear, or `None` for a
    /// pause. The replicas are the relays 0 to 4. Returns the most silent relays that it lists at once in each period.
    fn count_silent_relays<const N: usize>(periods: [(Duration, Option<Range<usize>>); N]) -> [usize; N] {
        const STEP: Duration = Duration::from_secs(30);
        let (keys, mut confirmations, mut now) = (TestNetwork::new(20), Confirmations::default(), Instant::now());
        let directory = &keys.network.genesis;
        confirmations.track_relays(directory, now, Epoch(0));
        periods.map(|(duration, silent_indices)| {
            let (end_time, mut max_count) = (now + duration, 0);
            while let Some(silent_indices) = silent_indices.as_ref().filter(|_| now < end_time) {
                now += STEP;
                for (_, keys) in keys.relay_keys.iter().enumerate().filter(|(index, _)| !silent_indices.contains(index))
                {
                    confirmations.record_height(keys.relay_id(), 9, now);
                }
                confirmations.track_relays(directory, now, Epoch(0));
                max_count = max_count.max(list_absences(&confirmations, directory, now).silent_ids.len());
            }
            now = end_time;
            max_count
        })
    }

    #[test]
    fn relay_that_is_restarting_gets_an_hour_after_a_partition_and_five_minutes_after_an_outage() {
        const MINUTE: Duration = Duration::from_secs(60);
        for (fault, grace_period) in [
            ((120 * MINUTE, Some(10..20)), HANDOVER_TIMEOUT),
            ((120 * MINUTE, None), SUSPENSION_TIMEOUT),
            ((2 * DAY, Some(2..20)), SUSPENSION_TIMEOUT),
            ((2 * DAY, None), SUSPENSION_TIMEOUT),
        ] {
            let periods = [fault.clone(), (grace_period - MINUTE, Some(19..20)), (2 * MINUTE, Some(19..20))];
            assert_eq!(count_silent_relays(periods), [0, 0, 1], "fault {fault:?}");
        }
    }

    #[test]
    fn partitioned_side_gets_a_day_whatever_the_evidence_retention() {
        let (network, confirmations, now) = confirm_except(&[1, 2, 3, 4, 5], DAY / 2);
        assert_eq!(
            confirmations.list_absences(&network.directory, (now, Epoch(0)), 9, [DAY, HANDOVER_TIMEOUT]).silent_ids,
            []
        );
    }
}
