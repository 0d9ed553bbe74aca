use bytes::Bytes;
use prost::Message;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{sign_restore, wire};

use super::*;

const TRUE_OFFSET_MS: i64 = 1_000_000_000;
const HOUR_MS: i64 = 3_600_000;

/// The clock of one of nine relays. Every error is a distance from the true time.
struct Fixture {
    network: TestNetwork,
    clock: NetworkClock,
    uptime: Duration,
    wall_error_ms: i64,
    head_time: Timestamp,
    peer_height: u64,
    peer_floors: Vec<EpochFloor>,
    cosigned_epoch: Epoch,
}

impl Fixture {
    fn new(wall_error_ms: i64) -> Self {
        let (network, uptime) = (TestNetwork::with_edit(9, |_| {}), Duration::ZERO);
        let clock = NetworkClock::new(
            network.relay_keys[0].relay_id(),
            Now { uptime, wall_time: Timestamp(0) },
            EpochFloor::default(),
            Timestamp(0),
            Duration::from_hours(1),
        );
        Self {
            peer_floors: Vec::new(),
            cosigned_epoch: Epoch(0),
            network,
            clock,
            uptime,
            wall_error_ms,
            head_time: Timestamp(0),
            peer_height: 1,
        }
    }

    /// Ticks a second later, and returns the error of the network time if the clock is checked.
    fn measure_error(&mut self, checked_errors_ms: &[i64], unchecked_errors_ms: &[i64]) -> Option<i64> {
        self.uptime += Duration::from_secs(1);
        let (uptime, network) = (self.uptime, &self.network.network);
        let now = Now { uptime, wall_time: add_offset(uptime, TRUE_OFFSET_MS + self.wall_error_ms) };
        let errors_ms = checked_errors_ms.iter().chain(unchecked_errors_ms).enumerate();
        let samples = errors_ms.map(|(index, error_ms)| ClockSample {
            relay_id: self.network.relay_keys[index + 1].relay_id(),
            offset_ms: TRUE_OFFSET_MS + error_ms,
            is_checked: index < checked_errors_ms.len(),
            chain_height: self.peer_height,
            floor: self.peer_floors.get(index).copied().unwrap_or_default(),
            recorded_time: Timestamp(0),
            cosigned_epoch: self.cosigned_epoch,
        });
        let roster_epoch = Epoch(network.file.first_epoch);
        let head = ChainHead {
            height: 1,
            time: self.head_time,
            is_signed_by_operator: false,
            directory: &network.genesis,
            roster_epoch,
        };
        self.clock.handle_timeout(now, &head, samples);
        self.clock.is_checked().then(|| compute_offset(self.clock.read_time(now), uptime) - TRUE_OFFSET_MS)
    }
}

#[test]
fn peers_outvote_a_wrong_clock_and_a_liar() {
    let mut fixture = Fixture::new(300_000);
    assert_eq!(fixture.measure_error(&[0, 0], &[]), None);
    assert_eq!(fixture.measure_error(&[0, 0, 0, 900_000], &[]), Some(0));
}

#[test]
fn liar_cannot_confirm_wrong_wall_clocks() {
    let mut fixture = Fixture::new(HOUR_MS);
    for checked_errors_ms in [&[][..], &[HOUR_MS], &[HOUR_MS, 0]] {
        assert_eq!(fixture.measure_error(checked_errors_ms, &[HOUR_MS; 2]), None);
    }
    assert_eq!(fixture.measure_error(&[HOUR_MS, 0, 0], &[HOUR_MS; 2]), Some(0));
}

#[test]
fn whole_roster_with_scattered_wall_clocks_takes_their_median() {
    let errors_ms = [-4, -3, -2, -1, 0, 1, 2, 3].map(|hours| hours * HOUR_MS);
    assert_eq!(Fixture::new(4 * HOUR_MS).measure_error(&[], &errors_ms), Some(0));
}

#[test]
fn majority_of_an_outdated_roster_sets_no_time() {
    assert_eq!(Fixture { peer_height: 2, ..Fixture::new(0) }.measure_error(&[], &[0; 4]), None);
}

#[test]
fn a_jump_of_the_wall_clock_moves_nothing_even_without_peers() {
    let mut fixture = Fixture::new(0);
    fixture.measure_error(&[], &[0; 4]);
    fixture.wall_error_ms = -300_000;
    assert_eq!(fixture.measure_error(&[0; 4], &[]), Some(0));
    assert_eq!(fixture.measure_error(&[], &[]), Some(0));
}

#[test]
fn two_peers_correct_a_suspended_relay() {
    let mut fixture = Fixture::new(0);
    fixture.measure_error(&[-HOUR_MS; 4], &[]);
    assert_eq!(fixture.measure_error(&[0], &[]), Some(-HOUR_MS));
    assert_eq!(fixture.measure_error(&[0, 0], &[]), Some(0));
}

#[test]
fn network_with_slow_clocks_resumes_from_its_newest_checkpoint() {
    let mut fixture = Fixture { head_time: Timestamp(TRUE_OFFSET_MS as u64), ..Fixture::new(-HOUR_MS) };
    assert_eq!(fixture.measure_error(&[], &[-HOUR_MS; 8]), Some(-1000));
}

#[test]
fn relay_that_has_frozen_future_epochs_follows_a_running_majority() {
    let mut fixture = Fixture::new(0);
    fixture.clock.frozen_epoch = Some(Timestamp((TRUE_OFFSET_MS + HOUR_MS) as u64).epoch());
    assert_eq!(fixture.measure_error(&[0; 5], &[]), Some(0));
    assert_eq!(fixture.measure_error(&[], &[]), Some(0));
}

#[test]
fn a_small_correction_backward_is_a_standstill() {
    let mut fixture = Fixture::new(0);
    assert_eq!(fixture.measure_error(&[3000; 8], &[]), Some(3000));
    assert_eq!([(); 4].map(|()| fixture.measure_error(&[0; 8], &[]).unwrap()), [2000, 1000, 0, 0]);
}

#[test]
fn relay_of_a_suspended_majority_takes_the_time_of_its_wall_clock_and_two_peers() {
    let mut fixture = Fixture::new(-HOUR_MS);
    fixture.measure_error(&[-HOUR_MS; 8], &[]);
    fixture.wall_error_ms = 0;
    let make_errors = |running_count| [vec![0; running_count], vec![-HOUR_MS; 8 - running_count]].concat();
    assert_eq!(fixture.measure_error(&make_errors(1), &[]), Some(-HOUR_MS));
    assert_eq!(fixture.measure_error(&make_errors(2), &[]), Some(0));
    assert_eq!(fixture.measure_error(&make_errors(2), &[]), Some(0));
}

#[test]
fn running_relay_follows_a_majority_backward_only_after_a_delay() {
    let mut fixture = Fixture::new(0);
    fixture.measure_error(&[0; 8], &[]);
    let errors_ms = [[0; 2].as_slice(), &[-HOUR_MS; 6]].concat();
    for _ in 0..BACKWARD_STEP_DELAY.as_secs() {
        assert_eq!(fixture.measure_error(&errors_ms, &[]), Some(0));
    }
    for _ in 0..3 {
        assert_eq!(fixture.measure_error(&errors_ms, &[]), Some(-HOUR_MS));
    }
}

#[test]
fn majority_of_restored_replicas_sets_the_time_until_they_are_all_in_the_roster() {
    // The roster has relays 0 to 8. The restore is onto relays 0 and 1, and 9 to 11, which join in epoch 100.
    let (keys, restore_time) = (TestNetwork::new(12), Epoch(50).start_time());
    let mut directory = wire::Directory::decode(keys.network.genesis.encoded().clone()).unwrap();
    let public_keys =
        [0, 1, 9, 10, 11].map(|index| Bytes::copy_from_slice(keys.relay_keys[index].public_key().as_bytes()));
    let joining = directory.relays.iter_mut().filter(|entry| public_keys[2..].contains(&entry.public_key));
    joining.for_each(|entry| entry.first_epoch = 100);
    directory.handovers.push(sign_restore(
        &keys.operator_keys,
        keys.network.genesis.replicas(),
        public_keys.into(),
        restore_time,
    ));
    let directory = Directory::decode(&keys.network, directory.encode_to_vec().into()).unwrap();

    for (head_epoch, peers, is_checked) in [
        (49, &[(1, 0), (9, 0), (10, 0), (11, HOUR_MS)][..], true),
        (99, &[(9, 0), (10, 0)], true),
        (99, &[(9, 0), (10, HOUR_MS)], false),
        (99, &[(2, 0), (3, 0), (9, 0)], false),
        (100, &[(1, 0), (9, 0), (10, 0), (11, 0)], false),
    ] {
        let make_now = |uptime| Now { uptime, wall_time: add_offset(uptime, TRUE_OFFSET_MS) };
        let mut clock = NetworkClock::new(
            keys.relay_keys[0].relay_id(),
            make_now(Duration::ZERO),
            EpochFloor::default(),
            Timestamp(0),
            Duration::from_hours(1),
        );
        let samples = peers.iter().map(|&(index, error_ms): &(usize, i64)| ClockSample {
            relay_id: keys.relay_keys[index].relay_id(),
            offset_ms: TRUE_OFFSET_MS + error_ms,
            is_checked: false,
            chain_height: 1,
            floor: EpochFloor::default(),
            recorded_time: Timestamp(0),
            cosigned_epoch: Epoch(0),
        });
        let roster_epoch = Epoch(head_epoch);
        let head = ChainHead {
            height: 1,
            time: roster_epoch.start_time(),
            is_signed_by_operator: head_epoch == 49,
            directory: &directory,
            roster_epoch,
        };
        clock.handle_timeout(make_now(Duration::from_secs(30)), &head, samples);
        assert_eq!(clock.is_checked(), is_checked, "head_epoch {head_epoch}, peers {peers:?}");
    }
}

#[test]
fn restore_with_a_future_time_ends_with_the_first_checkpoint_of_its_replicas() {
    let keys = TestNetwork::new(9);
    let mut directory = wire::Directory::decode(keys.network.genesis.encoded().clone()).unwrap();
    let public_keys = keys.relay_keys[..5].iter().map(|keys| Bytes::copy_from_slice(keys.public_key().as_bytes()));
    let (replicas, restore_time) = (keys.network.genesis.replicas(), Epoch(5000).start_time());
    directory.handovers.push(sign_restore(&keys.operator_keys, replicas, public_keys.collect(), restore_time));
    let directory = &Directory::decode(&keys.network, directory.encode_to_vec().into()).unwrap();
    for is_signed_by_operator in [true, false] {
        let (time, roster_epoch) = (Epoch(50).start_time(), Epoch(50));
        let head = ChainHead { height: 1, time, is_signed_by_operator, directory, roster_epoch };
        assert_eq!(is_restore_in_progress(&head), is_signed_by_operator);
    }
}

#[test]
fn floor_moves_the_time_only_with_two_relays_and_within_a_lease() {
    for (peer_count, lead_ms, is_moved) in [(1, HOUR_MS / 2, false), (2, 2 * HOUR_MS, false), (2, HOUR_MS / 2, true)] {
        let (mut fixture, epoch) = (Fixture::new(0), Timestamp((TRUE_OFFSET_MS + lead_ms) as u64).epoch());
        fixture.peer_floors = vec![EpochFloor { frozen_epoch: epoch, opened_epoch: epoch.next() }; peer_count];
        let error_ms = fixture.measure_error(&[0; 8], &[]).unwrap();
        assert!(if is_moved { error_ms > lead_ms } else { error_ms == 0 }, "{peer_count} peers, error_ms {error_ms}");
    }
}

#[test]
fn liar_with_a_signature_moves_only_a_time_that_has_gone_back_and_at_most_to_the_next_opening() {
    for lead_ms in [0, HOUR_MS / 4] {
        let get_epoch = |lead_ms| Timestamp((TRUE_OFFSET_MS + lead_ms) as u64).epoch();
        let mut fixture = Fixture { cosigned_epoch: get_epoch(lead_ms), ..Fixture::new(0) };
        fixture.peer_floors = vec![EpochFloor { opened_epoch: get_epoch(HOUR_MS / 2), ..EpochFloor::default() }];
        let error_ms = fixture.measure_error(&[0; 8], &[]).unwrap();
        let max_error_ms = if lead_ms == 0 { 0 } else { lead_ms + 60_000 };
        assert!((lead_ms..=max_error_ms).contains(&error_ms), "lead_ms {lead_ms}, error_ms {error_ms}");
    }
}
