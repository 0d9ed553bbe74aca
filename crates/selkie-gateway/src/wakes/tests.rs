use std::collections::BTreeMap;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::push::{Hint, PushCursor, WakeList};

use super::device::PUSH_TIMEOUT;
use super::scheduler::{CHUNK_SIZE, MAX_PUSHES_IN_FLIGHT};
use super::*;

const LIMIT: HandleLimit = HandleLimit { interval_s: 5, burst: 3, is_throttled: false };
const START: Timestamp = Timestamp(1_800_000_000_000);

fn add_seconds(seconds: u64) -> Timestamp {
    START + Duration::from_secs(seconds)
}

/// The handle of slot 1 is throttled.
fn build_arrival(now: Timestamp, device_index: DeviceIndex, slot: u8, id: u32) -> Arrival {
    let hint = Hint([id.to_le_bytes(); 3].as_flattened().try_into().unwrap());
    let wake = Wake { slot, epoch: now.epoch(), hint };
    Arrival { device_index, min_interval_s: 60 * u32::from(slot == 1), wake, fingerprint: id.into() }
}

fn get_id(wake: &Wake) -> u32 {
    u32::from_le_bytes(*wake.hint.0.first_chunk().unwrap())
}

/// Ends each due push with `report`, and returns its last number and the ids of its wake-ups.
fn send_pushes(scheduler: &mut Scheduler, now: Timestamp, report: Report) -> Vec<(u32, Vec<u32>)> {
    let deliveries = scheduler.take_due_deliveries(now);
    deliveries.iter().for_each(|delivery| scheduler.handle_report(now, delivery.device_index, report));
    deliveries.iter().map(|delivery| (delivery.last_number, delivery.wakes.iter().map(get_id).collect())).collect()
}

#[test]
fn duplicates_and_stale_epochs_are_dropped() {
    let (mut scheduler, arrival) = (Scheduler::new(LIMIT), build_arrival(START, 1, 0, 1));
    assert!(!scheduler.accept_arrival(START - Duration::from_secs(61), &arrival));
    assert!(scheduler.accept_arrival(START, &arrival));
    assert_eq!(send_pushes(&mut scheduler, START, Report::Finished), [(1, vec![1])]);
    for now in (0..600).map(add_seconds) {
        assert!(!scheduler.accept_arrival(now, &arrival));
        assert_eq!(send_pushes(&mut scheduler, now, Report::Finished), []);
    }
    assert_eq!((scheduler.count_devices(), scheduler.get_last_number(1)), (0, 1));
}

#[test]
fn burst_is_merged_and_its_last_wake_up_is_sent() {
    let (mut scheduler, mut pushes) = (Scheduler::new(LIMIT), Vec::new());
    for id in 1..=6 {
        scheduler.accept_arrival(START, &build_arrival(START, 1, 0, id));
        pushes.extend(send_pushes(&mut scheduler, START, Report::Finished));
    }
    assert_eq!(pushes, [(1, vec![1]), (2, vec![2]), (3, vec![3])]);
    assert_eq!(scheduler.poll_timeout(), add_seconds(5));
    assert_eq!(send_pushes(&mut scheduler, add_seconds(5), Report::Finished), [(6, vec![4, 5, 6])]);
    (7..=46).for_each(|id| _ = scheduler.accept_arrival(add_seconds(5), &build_arrival(START, 1, 0, id)));
    assert_eq!(send_pushes(&mut scheduler, add_seconds(10), Report::Finished), [(6 + 1 + 16, (31..=46).collect())]);
}

#[test]
fn flood_on_a_throttled_handle_causes_no_gap_and_delays_no_other_handle() {
    let (mut scheduler, mut pushes) = (Scheduler::new(LIMIT), Vec::new());
    for (id, slot) in (1..=100).map(|id| (id, u8::from(id != 50))) {
        scheduler.accept_arrival(START, &build_arrival(START, 1, slot, id));
        pushes.extend(send_pushes(&mut scheduler, START, Report::Finished));
    }
    assert_eq!(pushes, [(1, vec![1]), (2, vec![50])]);
    assert_eq!(send_pushes(&mut scheduler, add_seconds(59), Report::Finished), []);
    assert_eq!(send_pushes(&mut scheduler, add_seconds(60), Report::Finished), [(6, vec![97, 98, 99, 100])]);
}

/// The phone infers a throttled handle's loss only from four of its wake-ups in one push.
#[test]
fn throttled_wake_up_that_other_handles_displace_leaves_a_gap() {
    let mut scheduler = Scheduler::new(LIMIT);
    for (id, slot) in (1..).zip([0, 0, 0, 1]) {
        scheduler.accept_arrival(START, &build_arrival(START, 1, slot, id));
        send_pushes(&mut scheduler, START, Report::Finished);
    }
    (5..=20).for_each(|id| _ = scheduler.accept_arrival(START, &build_arrival(START, 1, 0, id)));
    (21..=22).for_each(|id| _ = scheduler.accept_arrival(START, &build_arrival(START, 1, 1, id)));
    assert_eq!(send_pushes(&mut scheduler, add_seconds(5), Report::Finished), [(20, (5..=20).collect())]);
    assert_eq!(send_pushes(&mut scheduler, add_seconds(60), Report::Finished), [(22, vec![22])]);
}

#[test]
fn deferred_push_backs_off_merges_and_is_given_up_after_a_day() {
    let mut scheduler = Scheduler::new(LIMIT);
    scheduler.accept_arrival(START, &build_arrival(START, 1, 0, 1));
    send_pushes(&mut scheduler, START, Report::Deferred { min_delay: Duration::from_secs(30) });
    scheduler.accept_arrival(START, &build_arrival(START, 1, 0, 2));
    assert_eq!(send_pushes(&mut scheduler, add_seconds(29), Report::Finished), []);
    let (mut attempt_count, mut now) = (0, START);
    while scheduler.count_devices() > 0 {
        now = scheduler.poll_timeout();
        assert_eq!(send_pushes(&mut scheduler, now, Report::Deferred { min_delay: Duration::ZERO }), [(2, vec![1, 2])]);
        attempt_count += 1;
    }
    assert!(now >= START + PUSH_TIMEOUT && (80..160).contains(&attempt_count), "{attempt_count} attempts");
}

#[test]
fn pushes_in_flight_are_bounded() {
    let mut scheduler = Scheduler::new(LIMIT);
    (0..=MAX_PUSHES_IN_FLIGHT as u32)
        .for_each(|id| _ = scheduler.accept_arrival(START, &build_arrival(START, id, 0, id)));
    assert_eq!(send_pushes(&mut scheduler, START, Report::Finished).len(), MAX_PUSHES_IN_FLIGHT);
    assert_eq!(send_pushes(&mut scheduler, START, Report::Finished).len(), 1);
}

/// What one phone has learned.
#[derive(Default)]
struct Phone {
    cursor: PushCursor,
    /// The acknowledged wake-ups that it has neither seen nor covered by a catch-up.
    missing_ids: Vec<u32>,
    seen_ids: Vec<u32>,
}

/// Kills happen at any step, also during a sweep and between a push and its report.
#[test]
fn acknowledged_wake_ups_reach_their_phones_once_through_kills_and_failures() {
    for seed in 0..4 {
        let (directory, rng) = (tempfile::tempdir().unwrap(), &mut ChaCha8Rng::seed_from_u64(seed));
        let load_state = || {
            let mut scheduler = Scheduler::new(LIMIT);
            (Journal::load(directory.path(), &mut scheduler).unwrap(), scheduler)
        };
        let ((mut journal, mut scheduler), mut now) = (load_state(), START);
        let (mut phones, mut acknowledged) = (BTreeMap::<DeviceIndex, Phone>::new(), Vec::<Arrival>::new());
        let (mut in_flight, mut gap_count) = (Vec::<Delivery>::new(), 0);
        for step in 0..500 {
            let is_draining = step >= 400;
            now = now + Duration::from_millis(if is_draining { 60_000 } else { rng.random_range(0..1500) });
            let arrivals = Vec::from_iter((0..if is_draining { 0 } else { rng.random_range(0..30) }).map(|index| {
                let device_index =
                    rng.random_range(0..40u32).pow(2) / 40 * (CHUNK_SIZE / 2) * u32::from(index % 2 == 0);
                build_arrival(now, device_index, 2 * rng.random_range(0..2), step * 100 + index)
            }));
            assert!(arrivals.iter().all(|arrival| scheduler.accept_arrival(now, arrival)));
            if let Some(replay) = acknowledged.get(rng.random_range(0..=acknowledged.len())) {
                assert!(!scheduler.accept_arrival(now, replay));
            }
            for Delivery { device_index, last_number, wakes } in
                in_flight.extract_if(.., |_| rng.random_bool(0.5)).collect::<Vec<_>>()
            {
                if rng.random_bool(0.2) {
                    scheduler.handle_report(now, device_index, Report::Deferred { min_delay: Duration::ZERO });
                    continue;
                }
                let (phone, list) = (
                    phones.entry(device_index).or_default(),
                    WakeList { time: now, start_time: START, last_number, wakes },
                );
                assert!(last_number >= phone.cursor.last_number);
                let (new_wakes, has_gap) = phone.cursor.advance(&list);
                for id in new_wakes.iter().map(get_id) {
                    assert!(!phone.seen_ids.contains(&id));
                    phone.seen_ids.push(id);
                }
                phone.missing_ids.retain(|id| !has_gap && !phone.seen_ids.contains(id));
                gap_count += usize::from(has_gap);
                scheduler.handle_report(now, device_index, Report::Finished);
            }
            let deliveries = scheduler.take_due_deliveries(now);
            if !is_draining && rng.random_bool(0.1) {
                in_flight.clear();
                drop(journal);
                (journal, scheduler) = load_state();
                continue;
            }
            journal.commit_changes(now, &mut scheduler).unwrap();
            in_flight.extend(deliveries);
            for arrival in arrivals {
                phones.entry(arrival.device_index).or_default().missing_ids.push(get_id(&arrival.wake));
                acknowledged.push(arrival);
            }
        }
        let (_, scheduler) = load_state();
        for (device_index, phone) in phones {
            assert_eq!(phone.missing_ids, [0; 0], "seed {seed}, device {device_index}");
            assert_eq!(scheduler.get_last_number(device_index), phone.cursor.last_number);
        }
        assert!(gap_count > 0);
        let connection = rusqlite::Connection::open(directory.path().join("wakes.sqlite")).unwrap();
        let sql = "SELECT (SELECT count(*) FROM changes) + (SELECT count(*) FROM fingerprints)";
        assert_eq!(connection.query_row(sql, [], |row| row.get::<_, u32>(0)).unwrap(), 0);
    }
}
