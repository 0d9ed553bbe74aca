use std::time::Duration;

use prost::Message;
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::{Directory, DirectoryHistory, Epoch, RejectionCode, RelayId, compress_directory, wire};

use super::Fixture;
use crate::state::Registry;
use crate::state::findings::Reports;
use crate::state::roster::{MAX_DIRECTORY_BYTES, decode_directory};

const MINUTE: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(86_400);

impl Fixture {
    fn get_relay_id(&self, index: usize) -> RelayId {
        self.keys.relay_keys[index].relay_id()
    }

    /// Applies the findings that the relays with these indices are silent, lost and returned, and lets a minute pass.
    pub(super) fn report_absences(&mut self, indices: [&[usize]; 3]) {
        let [silent_relay_ids, lost_relay_ids, returned_relay_ids] =
            indices.map(|indices| indices.iter().map(|&index| self.get_relay_id(index).0).collect());
        let findings = wire::Findings { silent_relay_ids, lost_relay_ids, returned_relay_ids, ..Default::default() };
        self.registry.apply_findings(&Reports { findings: vec![findings], majority: 1 });
        self.create_checkpoint_after(MINUTE);
    }

    /// Returns the number of relays in the last leased epoch and in the next one.
    fn count_relays_around_lease_end(&self, lease_end_epoch: Epoch) -> [usize; 2] {
        [lease_end_epoch.previous(), lease_end_epoch].map(|epoch| self.count_relays(epoch))
    }
}

#[test]
fn suspended_relay_returns_after_weeks_and_leaves_the_directory_after_90_days() {
    let mut fixture = Fixture::new(9);
    let suspension_epoch = fixture.registry.get_lease_end_epoch();
    fixture.report_absences([&[7, 8], &[7, 8], &[]]);
    assert_eq!(fixture.count_relays_around_lease_end(suspension_epoch), [9, 7]);
    fixture.create_checkpoint_after(30 * DAY);
    fixture.reload_snapshot();

    let return_epoch = fixture.registry.get_lease_end_epoch();
    fixture.report_absences([&[], &[], &[8]]);
    assert_eq!(fixture.count_relays_around_lease_end(return_epoch), [7, 8]);
    fixture.create_checkpoint_after(70 * DAY);
    let directory = fixture.registry.get_directory();
    assert!(directory.relays().all(|relay| relay.suspensions.is_empty() && relay.id != fixture.get_relay_id(7)));
    assert_eq!(fixture.count_relays(fixture.now.epoch()), 8);
}

#[test]
fn suspensions_and_removals_leave_five_relays() {
    let mut fixture = Fixture::new(9);
    fixture.report_absences([&[8, 7, 6, 0, 1], &[], &[]]);
    assert_eq!(fixture.count_relays(fixture.registry.get_lease_end_epoch()), 5);
    assert_eq!(fixture.run_command(fixture.make_removal(5)), Err(RejectionCode::Conflict));
    assert_eq!(fixture.run_command(fixture.make_removal(8)), Ok(()));
}

#[test]
fn admission_neither_ends_a_suspension_nor_returns_a_removed_relay_by_its_confirmations() {
    let mut fixture = Fixture::new(9);
    fixture.report_absences([&[7, 8], &[], &[]]);
    fixture.run_command(fixture.make_admission(7, false)).unwrap();
    fixture.run_command(fixture.make_removal(8)).unwrap();
    fixture.report_absences([&[], &[], &[8]]);
    assert_eq!(fixture.count_relays(fixture.registry.get_lease_end_epoch()), 7);
}

#[test]
fn relay_that_release_0_3_0_has_dropped_is_admitted_with_its_key_two_days_later() {
    let mut fixture = Fixture::new(9);
    fixture.registry = Registry::new(fixture.network.clone());
    let first_epoch = fixture.create_checkpoint_after(Duration::ZERO).checkpoint.time.epoch();
    fixture.registry.drop_relay(fixture.get_relay_id(8)).unwrap();
    fixture.create_checkpoint_after(2 * DAY);
    assert_eq!(fixture.run_command(fixture.make_admission(8, false)), Err(RejectionCode::Conflict));

    fixture.registry.activate_seat_table();
    let (before, return_epoch) = (fixture.registry.get_directory().clone(), fixture.registry.get_lease_end_epoch());
    fixture.run_command(fixture.make_admission(8, false)).unwrap();
    assert_eq!(fixture.count_relays_around_lease_end(return_epoch), [8, 9]);
    for key in 0..50 {
        let list_custodians = |directory: &Directory| {
            Vec::from_iter(directory.get_custodians(first_epoch, [key; 8].into(), return_epoch).iter().map(|it| it.id))
        };
        assert_eq!(list_custodians(&before), list_custodians(fixture.registry.get_directory()));
    }
}

/// Each day, 14% of `relay_count` relays are suspended, for 20 minutes to 12 hours. Returns the largest directory's size.
fn simulate_churn(relay_count: usize, day_count: u64) -> usize {
    let (mut fixture, mut rng) = (Fixture::new(relay_count), ChaCha20Rng::seed_from_u64(1));
    let (mut absences, mut max_bytes) = (Vec::new(), 0);
    let (mut history, mut bases) = (DirectoryHistory::new(fixture.registry.get_directory()), Vec::new());
    for minute in 0..day_count * 1440 {
        let index = rng.random_range(0..relay_count);
        if rng.random_bool(0.14 * relay_count as f64 / 1440.0) && absences.iter().all(|&(other, _, _)| other != index) {
            absences.push((index, minute, minute + rng.random_range(20..720)));
        }
        let directory = fixture.registry.get_directory().clone();
        let is_staying = |index| directory.get_relay(fixture.get_relay_id(index)).unwrap().is_staying();
        absences.retain(|&(index, _, end_minute)| minute < end_minute || !is_staying(index));
        let list_indices = |is_listed: &dyn Fn(u64, u64) -> bool| {
            Vec::from_iter(absences.iter().filter(|it| is_listed(it.1, it.2)).map(|it| it.0))
        };
        let silent = list_indices(&|_, end_minute| minute < end_minute);
        let lost = list_indices(&|start_minute, end_minute| (start_minute + 55..end_minute).contains(&minute));
        let returned = list_indices(&|_, end_minute| minute >= end_minute);
        let last_leased_epoch = fixture.registry.get_lease_end_epoch().previous();
        fixture.report_absences([&silent, &lost, &returned]);
        let next = fixture.registry.get_directory();
        if next.hash() != directory.hash() {
            let [old, new] = [&directory, next].map(|it| *it.get_roster(last_leased_epoch).unwrap().hash());
            assert_eq!(old, new, "minute {minute}");
        }
        max_bytes = max_bytes.max(next.encoded().len());
        history.append_version(next);
        let age_minutes = day_count * 1440 - minute;
        bases.extend([15, 60, 8 * 60, 1440, 7 * 1440].contains(&age_minutes).then_some((age_minutes, directory)));
    }
    let newest = fixture.registry.get_directory().encoded();
    for (age_minutes, base) in bases {
        let delta = history.build_delta(base.hash()).unwrap();
        assert_eq!(delta.apply_to(base.encoded()).unwrap(), newest);
        println!("delta after {age_minutes} minutes: {} bytes", delta.encoded_len());
    }
    let [compressed_bytes, history_bytes] = [compress_directory(newest).len(), history.to_wire().encoded_len()];
    println!("{} bytes at the end, {compressed_bytes} compressed, history of {history_bytes}", newest.len());
    let directory = decode_directory(fixture.registry.get_directory());
    let suspensions = directory.relays.iter().flat_map(|relay| &relay.suspensions);
    let revision_bytes: usize = directory.seat_revisions.iter().map(Message::encoded_len).sum();
    let (count, revision_count) = (suspensions.count(), directory.seat_revisions.len());
    println!("{max_bytes} bytes, {count} suspensions, {revision_count} seat revisions of {revision_bytes} bytes");
    assert!(count > relay_count / 2);
    max_bytes
}

#[test]
fn directory_stops_growing_under_churn_and_no_leased_roster_changes() {
    assert!(simulate_churn(20, 40) < simulate_churn(20, 10) * 3 / 2);
}

#[test]
#[ignore = "takes minutes"]
fn directory_of_1000_relays_has_room_for_churn() {
    assert!(simulate_churn(1000, 9) < MAX_DIRECTORY_BYTES * 2 / 3);
}
