//! Copies of a home, which share its ids. The scripted relays fail the test if two envelopes have one nullifier.

use std::cell::OnceCell;
use std::fs;
use std::time::Duration;

use selkie_client::Event;
use selkie_protocol::wire::{self, reply};
use selkie_protocol::{COORDINATOR_SEATS, EPOCH_DURATION, Rejection, RejectionCode};

use crate::relays::Verdict;
use crate::world::{ONE_WAY_DELAY, PROVING_TIME, World};

/// Sends 20 messages, runs `fault`, and expects a copy from before both, and then the original, to get messages accepted.
fn send_from_both_homes(mut world: World, fault: impl FnOnce(&mut World)) {
    let mut other_home = world.copy_home();
    world.send_many(20);
    world.run_for(Duration::from_secs(5));
    fault(&mut world);
    world.swap_home(&mut other_home);
    let ids = world.send_many(5);
    world.run_for(2 * EPOCH_DURATION);
    assert_eq!(world.list_accepted(&ids).len(), 5);

    world.swap_home(&mut other_home);
    let id = world.send("from the original");
    world.run_for(EPOCH_DURATION);
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

fn stop_all_relays(world: &mut World) {
    world.relays.test.list_relay_ids().collect::<Vec<_>>().into_iter().for_each(|id| world.kill_relay(id));
}

fn restart_all_relays(world: &mut World) {
    stop_all_relays(world);
    world.run_for(Duration::from_secs(1));
    world.relays.dead.clear();
}

#[test]
fn copy_reveals_no_second_share() {
    send_from_both_homes(World::connect(9, 1), |_| {});
}

/// Pitfall test (quota): A restored phone binds no id twice.
#[test]
fn backup_that_is_written_over_the_original_files_reveals_no_second_share() {
    for (is_whole_home, is_prepared) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::connect(9, 1);
        let database_path = selkie_client::find_database(world.home.path()).unwrap().unwrap();
        let paths = world.home.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        let paths = paths.filter(|path| is_whole_home || *path == database_path);
        let backup = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
        let send_messages = |world: &mut World, message_count| {
            if is_prepared {
                world.core.prepare(world.time);
                world.run_for(Duration::from_secs(1));
            }
            let ids = world.send_many(message_count);
            world.run_for(Duration::from_secs(5));
            ids
        };
        let (ids, epoch) = (send_messages(&mut world, 20), world.time.epoch());
        assert_eq!(world.list_accepted(&ids), [epoch; 20]);

        // As `cp` does, this keeps each inode.
        backup.iter().for_each(|(content, path)| fs::write(path, content).unwrap());
        world.restart_phone();
        let ids = send_messages(&mut world, 5);
        assert!(world.relays.reservations.len() > 20 && world.relays.publishes.len() == 20);
        world.run_for(EPOCH_DURATION);
        assert_eq!(world.list_accepted(&ids), [epoch.next(); 5]);
    }
}

#[test]
fn stored_reservations_stop_a_copy_after_a_restart_of_all_relays() {
    send_from_both_homes(World::connect(9, 1), restart_all_relays);
}

#[test]
fn reservations_stop_a_copy_while_the_shares_are_in_transit() {
    let mut world = World::connect(9, 1);
    // No validator gets the first home's shares.
    world.relays.default_verdict = Verdict::SignAlone;
    send_from_both_homes(world, |world| world.relays.default_verdict = Verdict::Accept);
}

#[test]
fn forged_conflict_holds_up_no_message() {
    let mut world = World::connect(9, 1);
    world.relays.tamper_reservation = Box::new(move |_, reserved| {
        let other_digests = vec![1; 48].into();
        reply::Body::Reserved(wire::Reserved { other_digests, ..reserved })
    });
    let ids = world.send_many(20);
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.list_accepted(&ids).len(), 20);
    assert!(world.relays.reservations.len() >= 20);
}

/// The other validators can be too small for a coordinator's load.
#[test]
fn substitute_gets_the_message_only_if_it_has_a_coordinators_seat() {
    let mut world = World::connect(20, 1);
    for seat in [0, COORDINATOR_SEATS - 1, COORDINATOR_SEATS, 7] {
        let test = world.relays.test.clone();
        world.relays.tamper_reservation = Box::new(move |coordinator_id, reserved| {
            let mut cells = test.roster().list_cells();
            let cell = cells.find(|cell| cell.ids().take(COORDINATOR_SEATS).any(|id| id == coordinator_id)).unwrap();
            reply::Body::Reserved(wire::Reserved { substitute_id: cell.ids().nth(seat).map(|id| id.0), ..reserved })
        });
        world.relays.publishes.clear();
        let id = world.send("hello");
        world.run_for(Duration::from_secs(5));
        assert_eq!(world.list_accepted(&[id]).len(), 1);
        let (publish, reservation) = (&world.relays.publishes[0], world.relays.reservations.last().unwrap());
        let cell = world.relays.test.roster().get_validators(&publish.content.0.ballot().nullifier);
        let expected_id = if seat < COORDINATOR_SEATS { cell.ids().nth(seat).unwrap() } else { reservation.target };
        assert_eq!(publish.target, expected_id, "seat = {seat}");
    }
}

#[test]
fn two_copies_that_take_turns_get_twenty_messages_accepted_in_one_epoch() {
    for seed in 0..8 {
        let mut world = World::connect(9, seed);
        let (mut other_home, epoch) = (world.copy_home(), world.time.epoch());
        for message_count in [5, 5, 4, 4, 1, 1] {
            let ids = world.send_many(message_count);
            world.run_for(Duration::from_secs(8));
            assert_eq!(world.list_accepted(&ids), vec![epoch; message_count], "seed {seed}");
            world.swap_home(&mut other_home);
        }
    }
}

#[test]
fn no_share_leaves_without_grants_before_or_after_an_interruption() {
    let interruptions: [fn(&mut World); 4] = [
        |_| {},
        |world| world.core.handle_event(world.get_phone_time(), Event::Woken),
        |world| world.core.handle_network_change(world.get_phone_time()),
        |world| world.kill_relay(world.get_first_proxy()),
    ];
    for interrupt_phone in interruptions {
        let mut world = World::connect(9, 1);
        let refusal = Rejection::new(RejectionCode::NoQuorum, "scripted");
        world.relays.reservation_answer = Some(reply::Body::Refusal(refusal.into()));
        world.core.prepare(world.time);
        world.run_for(Duration::from_secs(1));
        interrupt_phone(&mut world);
        world.run_for(Duration::from_secs(1));
        let ids = world.send_many(2);
        world.run_for(Duration::from_secs(5));
        assert!(world.relays.publishes.is_empty());
        world.relays.reservation_answer = None;
        world.run_for(Duration::from_secs(10));
        assert_eq!(world.list_accepted(&ids).len(), 2);
    }
}

#[test]
fn home_reserves_after_an_outage_that_preceded_its_admission() {
    let mut world = World::new(9, 1, 0);
    world.run_for(Duration::from_millis(5));
    world.restart_phone();
    while world.relays.tree_requests.is_empty() {
        world.run_for(Duration::from_millis(5));
    }
    assert!(!world.core.get_connectivity().is_connected);
    stop_all_relays(&mut world);
    world.run_for(EPOCH_DURATION);
    world.relays.dead.clear();
    let id = world.send("hello");
    world.run_for(Duration::from_secs(45));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    assert!(!world.relays.reservations.is_empty());
}

/// Each second hop learns the proxy, and the coordinator can match the two requests by time.
#[test]
fn share_takes_the_path_of_its_reservation() {
    let mut world = World::connect(40, 1);
    world.restart_phone();
    world.run_for(Duration::from_secs(5));
    for _ in 0..8 {
        let id = world.send("hello");
        world.run_for(Duration::from_secs(4));
        assert_eq!(world.list_accepted(&[id]).len(), 1);
    }
    let reservations = world.relays.reservations.iter().map(|seen| [seen.proxy, seen.sender, seen.target]);
    let publishes = world.relays.publishes.iter().map(|seen| [seen.proxy, seen.sender, seen.target]);
    assert_eq!(Vec::from_iter(reservations), Vec::from_iter(publishes));
}

#[test]
fn reservation_has_no_bytes_of_its_message() {
    let mut world = World::connect(9, 1);
    world.core.prepare(world.time);
    world.run_for(Duration::from_secs(1));
    world.send_many(10);
    world.run_for(Duration::from_secs(5));
    let ballots = world.relays.publishes.iter().map(|seen| seen.content.0.ballot());
    let values = Vec::from_iter(ballots.flat_map(|ballot| [ballot.nullifier.as_bytes(), ballot.x.as_bytes()]));
    assert_eq!((world.relays.reservations.len(), values.len()), (10, 20));
    for wire::Reservation { key, digest, .. } in world.relays.reservations.iter().map(|seen| &seen.content) {
        let mut pieces = key.windows(6).chain(digest.windows(6));
        assert!(!pieces.any(|piece| values.iter().any(|value| value.windows(6).any(|other| other == piece))));
    }
}

/// Returns the time between an unprepared message's reservation and its share at their coordinator.
fn measure_share_delay(proving_time: Duration, one_way_delay: Duration) -> Duration {
    let mut world = World::connect(40, 1);
    (world.proving_time, world.link.one_way_delay) = (proving_time, one_way_delay);
    world.restart_phone();
    world.run_for(Duration::from_secs(5));
    world.send("hello");
    world.run_for(Duration::from_secs(5));
    world.relays.publishes[0].time.duration_since(world.relays.reservations[0].time)
}

#[test]
fn delay_of_a_reserved_share_hides_the_proving_time() {
    let [fast, slow] = [1, 3].map(|factor| measure_share_delay(factor * PROVING_TIME, ONE_WAY_DELAY));
    assert_eq!(fast, slow);
}

/// Only a cell with so few requests that it can pair these two by time learns this.
#[test]
#[should_panic(expected = "known issue: the share's delay shows")]
fn known_issue_delay_of_an_unprepared_share_shows_the_latency_of_the_phone() {
    let [fast, slow] = [1, 5].map(|factor| measure_share_delay(PROVING_TIME, factor * ONE_WAY_DELAY));
    assert!(slow < fast + 4 * ONE_WAY_DELAY, "known issue: the share's delay shows the link: {slow:?} or {fast:?}");
}

/// Returns whether a message after `roll_back` reuses a nullifier of the 20 before it.
fn is_nullifier_reused(mut world: World, mut roll_back: impl FnMut(&mut World)) -> bool {
    let nullifiers = [20, 1].map(|message_count| {
        world.send_many(message_count);
        world.run_for(Duration::from_secs(5));
        roll_back(&mut world);
        world.relays.default_verdict = Verdict::SignAlone;
        Vec::from_iter(world.relays.publishes.drain(..).map(|seen| seen.content.0.ballot().nullifier))
    });
    nullifiers[1].iter().any(|nullifier| nullifiers[0].contains(nullifier))
}

#[test]
fn copy_that_stays_connected_reserves() {
    let mut world = World::connect(9, 1);
    let mut other_home = world.copy_home();
    world.swap_home(&mut other_home);
    let refusal = Rejection::new(RejectionCode::NoQuorum, "scripted");
    world.relays.reservation_answer = Some(reply::Body::Refusal(refusal.into()));
    world.run_for(EPOCH_DURATION);
    world.send("unreserved");
    world.run_for(Duration::from_secs(5));
    assert!(world.relays.publishes.is_empty(), "a share leaves without a reservation");
}

#[test]
fn lying_coordinator_gets_no_copy_slashed() {
    let lies: [fn(wire::Reserved) -> reply::Body; 3] = [
        |_| reply::Body::Reserved(wire::Reserved::default()),
        |_| reply::Body::Refusal(Rejection::malformed("envelope is missing").into()),
        |_| {
            let grants = vec![wire::ReservationGrant { incarnations: vec![1; 8], ..Default::default() }];
            let signature = vec![1; 6 * 32].into();
            reply::Body::Reserved(wire::Reserved { signer_mask: 0b1_1111, grants, signature, ..Default::default() })
        },
    ];
    for tell_lie in lies {
        let mut world = World::connect(9, 1);
        let mut other_home = world.copy_home();
        world.send_many(20);
        world.run_for(Duration::from_secs(5));
        let liar = OnceCell::new();
        world.relays.tamper_reservation = Box::new(move |coordinator, reserved| {
            if *liar.get_or_init(|| coordinator) == coordinator {
                tell_lie(reserved)
            } else {
                reply::Body::Reserved(reserved)
            }
        });
        world.swap_home(&mut other_home);
        let id = world.send("second");
        world.run_for(2 * EPOCH_DURATION);
        assert_eq!(world.list_accepted(&[id]).len(), 1);
    }
}

/// A liar that stores nothing for the first of two copies would leave the second no reservation to find.
#[test]
fn no_share_leaves_on_the_unsigned_answers_of_one_coordinator() {
    let lies =
        [reply::Body::Reserved(Default::default()), reply::Body::Refusal(Rejection::malformed("scripted").into())];
    for lie in lies {
        let (mut world, liar) = (World::connect(9, 1), OnceCell::new());
        world.restart_phone();
        world.relays.tamper_reservation = Box::new(move |coordinator, _| {
            if *liar.get_or_init(|| coordinator) == coordinator {
                lie.clone()
            } else {
                reply::Body::Refusal(Rejection::new(RejectionCode::NoQuorum, "scripted").into())
            }
        });
        world.send("first");
        world.run_for(Duration::from_secs(30));
        let reservations = &world.relays.reservations;
        assert!(reservations.iter().filter(|seen| seen.target == reservations[0].target).count() > 1);
        assert!(world.relays.publishes.is_empty());
    }
}

#[test]
fn coordinator_cannot_remove_a_digest_from_the_grants() {
    for are_grants_changed in [false, true] {
        let mut world = World::connect(9, 1);
        let mut other_home = world.copy_home();
        world.relays.tamper_reservation = Box::new(move |_, mut reserved| {
            reserved.other_digests.clear();
            reserved.grants.iter_mut().filter(|_| are_grants_changed).for_each(|grant| grant.other_digests.clear());
            reply::Body::Reserved(reserved)
        });
        assert!(!is_nullifier_reused(world, |world| world.swap_home(&mut other_home)));
    }
}

#[test]
fn no_share_leaves_if_every_coordinator_answers_without_grants() {
    let malformed = reply::Body::Refusal(Rejection::malformed("envelope is missing").into());
    for answer in [malformed, reply::Body::Reserved(Default::default())] {
        let mut world = World::connect(9, 1);
        world.relays.reservation_answer = Some(answer);
        world.send("unreserved");
        world.run_for(Duration::from_secs(30));
        assert!(world.relays.reservations.len() > 1 && world.relays.publishes.is_empty());
    }
}

#[test]
fn restart_keeps_the_reservations_of_shares_in_transit() {
    let mut world = World::connect(9, 1);
    world.relays.default_verdict = Verdict::SignAlone;
    let mut clone = Some(world.copy_home());
    let is_reused = is_nullifier_reused(world, |world| {
        let Some(mut other_home) = clone.take() else { return };
        world.core.suspend(world.get_phone_time());
        restart_all_relays(world);
        world.swap_home(&mut other_home);
        world.run_for(Duration::from_secs(20));
    });
    assert!(!is_reused, "a restart of the cell has lost its reservations");
}
