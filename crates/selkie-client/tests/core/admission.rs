//! Admissions at relays that are full, or that other devices of the member use.

use std::collections::BTreeSet;
use std::time::Duration;

use selkie_client::ConnectionId;
use selkie_protocol::wire::{self, client_frame};
use selkie_protocol::{ADMISSION_LIMIT, RejectionCode, RelayId, derive_pass};

use crate::world::World;

const SETTLING_TIME: Duration = Duration::from_secs(15);
/// Above every id of the phone's core, which therefore ignores the frames of these connections.
const FIRST_DEVICE_CONNECTION_ID: u64 = 1 << 32;

/// Opens a connection of another device, which sends `admit`.
fn connect_device(world: &mut World, relay_id: RelayId, admit: wire::Admit) -> ConnectionId {
    let id = ConnectionId(FIRST_DEVICE_CONNECTION_ID + world.relays.admits.len() as u64);
    let frame = wire::ClientFrame { request_id: 1, body: Some(client_frame::Body::Admit(admit)) };
    world.relays.open_connection(id, relay_id);
    world.relays.handle_frame(world.time, id, frame);
    id
}

/// Suspends the phone, and lets other devices take the slots for which `is_taken` holds, by relay index and slot.
fn occupy_slots(world: &mut World, is_taken: impl Fn(usize, u16) -> bool) -> Vec<ConnectionId> {
    world.core.suspend(world.time);
    world.run_for(Duration::from_secs(1));
    let (test, mut admit, mut ids) = (world.relays.test.clone(), world.relays.admits[0].1.clone(), Vec::new());
    admit.proof.as_mut().unwrap().y = vec![1; 32].into();
    for (index, relay_id) in test.list_relay_ids().enumerate() {
        let scope = test.network.id.derive_admission_scope(relay_id, admit.hour);
        for slot in (0..ADMISSION_LIMIT).filter(|&slot| is_taken(index, slot)) {
            let nullifier = world.secret.compute_nullifier(&scope.external_nullifier, slot).as_bytes().to_vec().into();
            ids.push(connect_device(world, relay_id, wire::Admit { nullifier, ..admit.clone() }));
        }
    }
    world.run_for(Duration::from_secs(1));
    world.core.resume(world.time);
    ids
}

#[test]
fn device_takes_the_free_slots_and_evicts_no_other() {
    for seed in 0..4 {
        let mut world = World::connect(5, seed);
        // Four other devices with two connections each.
        let device_ids = occupy_slots(&mut world, |index, slot| ![(1, 0), (4, 1)].contains(&(index, slot)));
        let id = world.send("hello");
        world.run_for(2 * SETTLING_TIME);
        assert_eq!(world.list_accepted(&[id]).len(), 1);
        assert!(device_ids.iter().all(|id| world.relays.proxies.contains_key(id)), "seed {seed}");
        let admit_count = world.relays.admits.len();
        world.run_for(SETTLING_TIME);
        assert_eq!((world.relays.admits.len(), world.relays.proxies.len()), (admit_count, 10), "seed {seed}");
    }
}

#[test]
fn device_without_a_free_slot_is_told_so_and_then_takes_only_one() {
    let mut world = World::connect(5, 1);
    let device_ids = occupy_slots(&mut world, |_, _| true);
    let (id, end_time) = (world.send("hello"), world.time + SETTLING_TIME);
    while world.core.get_admission_refusal().is_none() && world.time < end_time {
        world.run_for(Duration::from_millis(10));
    }
    assert_eq!(world.core.get_admission_refusal().unwrap().code, RejectionCode::AdmissionInUse);
    world.run_until(end_time);
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    let proof_count = world.costs.proof_count;
    world.run_for(8 * SETTLING_TIME);
    assert_eq!(device_ids.iter().filter(|id| !world.relays.proxies.contains_key(id)).count(), 1);
    assert!(world.costs.proof_count <= proof_count + 12, "{} proofs", world.costs.proof_count - proof_count);
}

/// Restarts the phone several times without its stored proofs, and returns the nullifiers that it presents.
fn list_admission_nullifiers(world: &mut World) -> BTreeSet<Vec<u8>> {
    let admit_count = world.relays.admits.len();
    for _ in 0..8 {
        world.execute_sql("DELETE FROM admissions");
        world.restart_phone();
        world.run_for(Duration::from_secs(2));
    }
    world.relays.admits[admit_count..].iter().map(|(_, admit)| admit.nullifier.to_vec()).collect()
}

#[test]
fn device_and_its_import_never_present_one_nullifier() {
    for mut world in [World::new(5, 1, 0), World::connect(5, 1), World::connect(5, 2)] {
        let mut other_home = world.import_into_new_home();
        let nullifiers = list_admission_nullifiers(&mut world);
        world.swap_home(&mut other_home);
        assert!(nullifiers.len() >= 2 && list_admission_nullifiers(&mut world).is_disjoint(&nullifiers));
    }
}

#[test]
fn restored_backup_and_copied_home_present_no_nullifier_of_their_original() {
    for is_backup in [true, false] {
        let mut world = World::connect(5, 1);
        let mut copy = if is_backup { world.copy_home() } else { tempfile::tempdir().unwrap() };
        for entry in world.home.path().read_dir().unwrap().map(Result::unwrap).filter(|_| !is_backup) {
            std::fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
        }
        let nullifiers = &list_admission_nullifiers(&mut world)
            | &world.relays.admits.iter().map(|(_, admit)| admit.nullifier.to_vec()).collect();
        let admit_count = world.relays.admits.len();
        world.swap_home(&mut copy);
        world.run_for(SETTLING_TIME);
        assert!(list_admission_nullifiers(&mut world).len() >= 2);
        assert!(world.relays.admits[admit_count..].iter().all(|(_, admit)| !nullifiers.contains(&admit.nullifier[..])));
    }
}

#[test]
fn device_that_has_found_its_slot_in_use_keeps_to_the_other() {
    for taken_slot in 0..ADMISSION_LIMIT {
        let mut world = World::connect(5, 1);
        world.execute_sql("DELETE FROM admissions");
        let admit_count = world.relays.admits.len();
        let taken_count = occupy_slots(&mut world, |_, slot| slot == taken_slot).len();
        world.run_for(SETTLING_TIME);
        let taken = world.relays.admits[admit_count..][..taken_count].iter();
        let taken = BTreeSet::from_iter(taken.map(|(_, admit)| admit.nullifier.to_vec()));
        assert!(list_admission_nullifiers(&mut world).is_disjoint(&taken), "slot {taken_slot}");
    }
}

#[test]
#[should_panic(expected = "known issue: a relay can link")]
fn known_issue_third_device_presents_no_nullifier_of_another() {
    let mut world = World::connect(5, 1);
    let [mut second_home, mut third_home] = [(); 2].map(|()| world.import_into_new_home());
    let mut nullifiers = list_admission_nullifiers(&mut world);
    world.swap_home(&mut second_home);
    nullifiers.extend(list_admission_nullifiers(&mut world));
    world.swap_home(&mut third_home);
    assert!(
        list_admission_nullifiers(&mut world).is_disjoint(&nullifiers),
        "known issue: a relay can link two devices"
    );
}

#[test]
fn phone_stops_using_a_proof_that_a_copy_of_its_home_has_used() {
    let mut world = World::connect(5, 1);
    let (relay_id, admit) = world.relays.admits[0].clone();
    let proof_count = world.costs.proof_count;
    connect_device(&mut world, relay_id, admit);
    world.run_for(SETTLING_TIME);
    assert_eq!(world.costs.proof_count, proof_count + 1);
    // With only that relay left, the phone proves again.
    world.relays.full = world.relays.test.list_relay_ids().filter(|&other_id| other_id != relay_id).collect();
    world.restart_phone();
    let admit_count = world.relays.admits.len();
    world.run_for(SETTLING_TIME);
    let proven_ids = BTreeSet::from_iter(world.relays.admits[admit_count..].iter().map(|(relay_id, _)| *relay_id));
    assert!(proven_ids.contains(&relay_id));
    assert_eq!(world.costs.proof_count, proof_count + 1 + proven_ids.len() - 2, "two proofs are stored");
}

#[test]
fn phone_that_finds_every_relay_full_is_told_so() {
    let mut world = World::new(5, 1, 0);
    world.relays.full = world.relays.test.list_relay_ids().collect();
    let id = world.send("hello");
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.core.get_admission_refusal().unwrap().code, RejectionCode::Overloaded);
    assert!(world.core.is_deferred(id).unwrap());
    world.relays.full.clear();
    world.run_for(SETTLING_TIME);
    assert_eq!((world.core.get_admission_refusal(), world.list_accepted(&[id]).len()), (None, 1));
}

const HOUR: Duration = Duration::from_secs(3600);

/// Restarts the phone after `duration`, and returns how many proofs and tree requests preceded its admission.
fn count_work_of_return(world: &mut World, duration: Duration, dead_id: Option<RelayId>) -> (usize, usize) {
    world.skip_offline_time(duration, &[]);
    world.relays.dead.extend(dead_id);
    world.restart_phone();
    let (proof_count, tree_count) = (world.costs.proof_count, world.relays.tree_requests.len());
    while !world.core.get_connectivity().is_connected {
        world.run_for(Duration::from_millis(10));
    }
    (world.costs.proof_count - proof_count, world.relays.tree_requests.len() - tree_count)
}

fn create_prepared_world() -> World {
    let mut world = World::connect(30, 1);
    world.use_coarse_timers();
    world.core.prepare_admissions(world.time);
    let request_time = world.time;
    assert!(!world.core.has_prepared_admissions(request_time).unwrap());
    world.run_for(SETTLING_TIME);
    assert!(world.core.has_prepared_admissions(request_time).unwrap());
    world
}

#[test]
fn prepared_phone_needs_no_proof_for_a_day() {
    let mut world = create_prepared_world();
    for duration in [HOUR, 7 * HOUR, HOUR, 10 * HOUR, 5 * HOUR - 2 * SETTLING_TIME] {
        assert_eq!(count_work_of_return(&mut world, duration, None), (0, 0));
    }
    for duration in [HOUR, 7 * 24 * HOUR] {
        assert_eq!(count_work_of_return(&mut world, duration, None), (1, 1));
    }
}

#[test]
fn prepared_phone_needs_no_proof_if_one_of_its_relays_is_gone() {
    let mut world = create_prepared_world();
    count_work_of_return(&mut world, 3 * HOUR, None);
    let dead_id = world.relays.admits.last().unwrap().0;
    for _ in 0..4 {
        assert_eq!(count_work_of_return(&mut world, Duration::from_secs(60), Some(dead_id)), (0, 0));
    }
}

#[test]
fn continuous_preparation_proves_only_the_hours_that_have_passed() {
    let mut world = World::connect(9, 1);
    world.use_coarse_timers();
    world.core.set_admission_preparation(world.time, true).unwrap();
    for (duration, expected_count) in [(Duration::ZERO, 2 * 23), (Duration::from_secs(60), 0), (8 * HOUR, 2 * 8)] {
        let proof_count = world.costs.proof_count;
        world.skip_offline_time(duration, &[]);
        world.restart_phone();
        world.run_for(SETTLING_TIME);
        assert_eq!(world.costs.proof_count - proof_count, expected_count, "after {duration:?}");
    }
}

#[test]
fn passes_go_to_many_relays_through_carriers_and_are_offered_once() {
    let mut world = create_prepared_world();
    // The phone's region has ten relays, and three are its proxies.
    assert_eq!(BTreeSet::from_iter(world.relays.pass_requests.iter().map(|seen| seen.content.relay_id)).len(), 7);
    for seen in &world.relays.pass_requests {
        assert!(seen.proxy != seen.target && ![seen.proxy, seen.target].contains(&RelayId(seen.content.relay_id)));
    }
    let mut spent_count = 0;
    for _ in 0..4 {
        world.skip_offline_time(HOUR, &[]);
        world.restart_phone();
        let passes = Vec::from_iter(world.relays.test.list_relay_ids().map(|id| (id, world.core.find_pass(id))));
        world.run_for(Duration::from_secs(1));
        for (relay_id, admit) in world.relays.admits.iter().filter(|(_, admit)| admit.hour == world.time.hour()) {
            spent_count += usize::from(passes.contains(&(*relay_id, Some(derive_pass(&admit.nullifier)))));
            assert_eq!(world.core.find_pass(*relay_id), None);
        }
    }
    assert!(spent_count >= 4);
}
