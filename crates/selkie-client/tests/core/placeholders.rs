//! Ids that are reserved before their messages exist. The scripted relays fail the test if two envelopes have one nullifier.

use std::collections::BTreeSet;
use std::time::Duration;

use selkie_client::Invite;
use selkie_protocol::wire::reply;
use selkie_protocol::{Epoch, MESSAGE_LIMIT, Rejection, RejectionCode};

use crate::frames::Input;
use crate::relays::Verdict;
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);

fn prepare_message(world: &mut World) {
    world.core.prepare(world.time);
    world.run_for(SECOND);
}

/// Returns the epoch in which `text` is accepted within `timeout`.
fn send_text(world: &mut World, text: &str, timeout: Duration) -> Option<Epoch> {
    let id = world.send(text);
    world.run_for(timeout);
    world.list_accepted(&[id]).pop()
}

/// Runs `run_process` in a process, and then in a clone of its memory and disk from just after `start_process`.
///
/// The core is deterministic, so a second world yields that clone. It has the same connections and random numbers, and no
/// TLS sequence number stops its frames.
fn run_in_both_clones(
    relay_count: usize,
    seed: u64,
    start_process: impl Fn(&mut World),
    run_process: impl Fn(&mut World, &str),
) -> World {
    let [mut world, mut clone] = [(); 2].map(|()| World::connect(relay_count, seed));
    start_process(&mut world);
    start_process(&mut clone);
    run_process(&mut world, "original");
    std::mem::swap(&mut world.core, &mut clone.core);
    std::mem::swap(&mut world.home, &mut clone.home);
    run_process(&mut world, "clone");
    world
}

#[test]
fn prepared_messages_use_the_whole_quota_with_one_reservation_each() {
    for relay_count in [9, 20] {
        let mut world = World::connect(relay_count, 1);
        let epoch = world.time.epoch();
        for count in 1..=usize::from(MESSAGE_LIMIT) {
            prepare_message(&mut world);
            assert_eq!(world.relays.reservations.len(), count);
            assert_eq!(send_text(&mut world, "hello", SECOND / 2), Some(epoch));
            assert_eq!((world.relays.reservations.len(), world.relays.publishes.len()), (count, count));
        }
    }
}

#[test]
fn placeholder_outlasts_its_proof_and_serves_an_unprepared_message() {
    let mut world = World::connect(9, 1);
    let epoch = world.time.epoch();
    (0..8).for_each(|_| prepare_message(&mut world));
    let ids = world.send_many(20);
    world.run_for(5 * SECOND);
    assert_eq!((world.list_accepted(&ids), world.relays.reservations.len()), (vec![epoch; 20], 20));
}

#[test]
fn memory_clones_with_one_placeholder_reveal_one_share() {
    for (relay_count, seed) in [(9, 0), (9, 1), (9, 2), (20, 0), (20, 1), (20, 2)] {
        let world = run_in_both_clones(relay_count, seed, prepare_message, |world, text| {
            assert!(send_text(world, text, 5 * SECOND).is_some(), "{relay_count} relays, seed {seed}");
        });
        assert_eq!(world.relays.publishes.len(), 2);
    }
}

#[test]
fn memory_clones_on_new_connections_derive_different_placeholders() {
    run_in_both_clones(
        9,
        1,
        |_| {},
        |world, text| {
            world.core.handle_network_change(world.time);
            world.run_for(2 * SECOND);
            prepare_message(world);
            assert!(send_text(world, text, 3 * SECOND).is_some());
        },
    );
}

#[test]
fn without_placeholders_memory_clones_are_safe_from_a_proxy_that_ignores_tickets() {
    let start_process = |world: &mut World| {
        world.core.disable_placeholders();
        prepare_message(world);
        assert!(world.relays.reservations.is_empty());
    };
    run_in_both_clones(9, 1, start_process, |world, text| {
        world.relays.ignores_tickets = true;
        assert!(send_text(world, text, 5 * SECOND).is_some());
    });
}

/// The limit in `docs/guarantees.md`. It also shows that the clones of these tests do share their placeholder.
#[test]
#[should_panic(expected = "the phone has revealed its secret")]
fn proxy_that_ignores_tickets_lets_memory_clones_spend_one_placeholder() {
    run_in_both_clones(9, 1, prepare_message, |world, text| {
        world.relays.ignores_tickets = true;
        send_text(world, text, 5 * SECOND);
    });
}

#[test]
fn message_without_an_echo_takes_another_id_and_is_delivered_once() {
    for seed in 0..6 {
        let mut world = World::connect(9, seed);
        prepare_message(&mut world);
        (world.relays.drops_echoes, world.relays.verdicts) = (true, vec![Verdict::StoreWithoutAnswer]);
        assert!(send_text(&mut world, "once", 3 * SECOND).is_some(), "seed {seed}");
        let nullifiers = world.relays.publishes.iter().map(|seen| seen.content.0.ballot().nullifier);
        assert_eq!(BTreeSet::from_iter(nullifiers).len(), world.relays.publishes.len(), "seed {seed}");
        assert_eq!(world.relays.reservations.len(), 2, "seed {seed}");
        assert_eq!(world.take_texts(), ["once"], "seed {seed}");
    }
}

/// Returns how many of 20 messages are accepted in the epoch in which `interrupt` has followed a call to `prepare`.
fn count_usable_ids(relay_count: usize, seed: u64, interrupt: impl Fn(&mut World)) -> usize {
    let mut world = World::connect(relay_count, seed);
    let epoch = world.time.epoch();
    prepare_message(&mut world);
    interrupt(&mut world);
    let ids = world.send_many(20);
    world.run_for(10 * SECOND);
    world.list_accepted(&ids).into_iter().filter(|&other| other == epoch).count()
}

fn change_network(world: &mut World) {
    world.core.handle_network_change(world.time);
    world.run_for(2 * SECOND);
}

#[test]
fn placeholder_outlasts_a_suspension_and_changes_of_the_network() {
    let suspend = |world: &mut World| {
        world.core.suspend(world.time);
        world.run_for(10 * SECOND);
        world.core.resume(world.time);
    };
    for (relay_count, seed) in [(9, 0), (9, 1), (20, 0), (20, 1)] {
        assert_eq!(count_usable_ids(relay_count, seed, suspend), 20, "{relay_count} relays, seed {seed}");
        assert_eq!(
            count_usable_ids(relay_count, seed, |world| (0..10).for_each(|_| change_network(world))),
            20,
            "{relay_count} relays, seed {seed}"
        );
    }
}

#[test]
fn memory_clones_that_reconnect_with_one_placeholder_reveal_one_share() {
    for (seed, restarts_proxies) in [(0, false), (1, false), (0, true), (1, true)] {
        run_in_both_clones(9, seed, prepare_message, |world, text| {
            change_network(world);
            assert!(send_text(world, text, 10 * SECOND).is_some(), "seed {seed}");
            if restarts_proxies {
                restart_proxies(world);
            }
        });
    }
}

/// Stops and starts each of the phone's proxies in turn, as a rolling upgrade does.
fn upgrade_proxies(world: &mut World) {
    for relay_id in BTreeSet::from_iter(world.relays.proxies.values().copied()) {
        world.relays.send_input(Input::AnnounceStop(relay_id));
        world.run_for(SECOND);
        assert!(!world.relays.proxies.values().any(|&proxy| proxy == relay_id), "the phone has not left");
        world.kill_relay(relay_id);
        world.run_for(SECOND / 10);
        world.relays.dead.clear();
        world.run_for(3 * SECOND);
    }
}

#[test]
fn placeholder_leaves_a_stopping_proxy() {
    for (relay_count, seed) in [(9, 0), (9, 1), (20, 0), (20, 1)] {
        assert_eq!(count_usable_ids(relay_count, seed, upgrade_proxies), 20, "{relay_count} relays, seed {seed}");
    }
}

/// Crashes each of the phone's proxies, and starts it again at once.
fn restart_proxies(world: &mut World) {
    for relay_id in BTreeSet::from_iter(world.relays.proxies.values().copied()) {
        world.kill_relay(relay_id);
        world.run_for(SECOND / 10);
        world.relays.dead.clear();
    }
    world.run_for(3 * SECOND);
}

#[test]
fn crashed_proxies_cost_at_most_four_ids_of_an_epoch() {
    let mut world = World::connect(9, 1);
    let epoch = world.time.epoch();
    prepare_message(&mut world);
    (0..10).for_each(|_| restart_proxies(&mut world));
    let ids = world.send_many(20);
    world.run_for(10 * SECOND);
    assert_eq!(world.list_accepted(&ids), [epoch; 16]);
    world.run_until(epoch.end_time() + 5 * SECOND);
    assert_eq!(world.list_accepted(&ids).len(), 20);
}

#[test]
fn placeholder_that_has_not_reached_its_cell_costs_no_id() {
    let mut world = World::connect(9, 1);
    let epoch = world.time.epoch();
    world.relays.pauses_next_carrier = true;
    prepare_message(&mut world);
    world.run_for(5 * SECOND);
    let ids = world.send_many(20);
    world.run_for(10 * SECOND);
    assert_eq!(world.list_accepted(&ids), [epoch; 20]);
}

#[test]
fn message_that_is_prepared_after_four_failed_placeholders_waits_for_no_reservation() {
    let mut world = World::connect(9, 1);
    world.relays.reservation_answer = Some(reply::Body::Refusal(Rejection::new(RejectionCode::Timeout, "").into()));
    (0..4).for_each(|_| world.core.prepare(world.time));
    world.run_for(7 * SECOND / 2);
    world.relays.reservation_answer = None;
    prepare_message(&mut world);
    let reservation_count = world.relays.reservations.len();
    assert!(send_text(&mut world, "hello", SECOND / 4).is_some());
    assert_eq!(world.relays.reservations.len(), reservation_count);
}

#[test]
fn message_that_is_prepared_while_the_phone_sheds_gets_its_placeholder_when_that_ends() {
    let mut world = World::connect(9, 1);
    world.relays.verdicts = vec![Verdict::Refuse(RejectionCode::Overloaded); 2];
    assert!(send_text(&mut world, "deferred", 2 * SECOND).is_some());
    world.relays.verdicts = vec![Verdict::Refuse(RejectionCode::Overloaded); 20];
    world.send("refused");
    world.run_for(SECOND);
    let refusal_time = world.relays.publishes.iter().map(|seen| seen.time).find(|&time| time > world.time - SECOND);
    world.relays.reservations.clear();
    world.core.prepare(world.time);
    world.run_for(3 * SECOND);
    let delay = world.relays.reservations[0].time.duration_since(refusal_time.unwrap());
    assert!((3 * SECOND..3 * SECOND + SECOND / 10).contains(&delay), "{delay:?}");
}

#[test]
fn newer_root_reuses_a_spent_placeholder_without_a_second_reservation() {
    let mut world = World::connect(9, 1);
    prepare_message(&mut world);
    world.relays.verdicts = vec![Verdict::Refuse(selkie_protocol::RejectionCode::StaleRoot); 2];
    assert!(send_text(&mut world, "hello", 3 * SECOND).is_some());
    assert_eq!(
        (world.relays.reservations.len(), world.relays.publishes.len(), world.get_remaining_quota()),
        (1, 3, 19)
    );
}

#[test]
fn phone_without_ids_reserves_for_the_next_epoch_before_it_starts() {
    let mut world = World::connect(9, 1);
    let epoch = world.time.epoch();
    world.send_many(20);
    world.run_until(epoch.end_time() - 2 * SECOND);
    prepare_message(&mut world);
    world.run_until(epoch.end_time());
    assert_eq!((world.relays.reservations.len(), world.relays.publishes.len()), (21, 20));
    assert_eq!(send_text(&mut world, "hello", SECOND), Some(epoch.next()));
    assert_eq!((world.relays.reservations.len(), world.get_remaining_quota()), (21, 19));
}

#[test]
fn message_at_the_start_of_an_epoch_has_its_proof_from_before() {
    let mut world = World::connect(9, 1);
    world.proving_time = SECOND / 2;
    let epoch = world.time.epoch().next().next();
    world.run_until(epoch.start_time() + SECOND * 5);
    world.send_many(20);
    world.run_until(epoch.end_time() - 2 * SECOND);
    prepare_message(&mut world);
    world.run_until(epoch.end_time());
    world.send("hello");
    world.run_for(SECOND / 4);
    assert_eq!(world.relays.publishes.len(), 21);
}

fn connect_with_lost_relays(lost_count: usize) -> World {
    let mut world = World::connect(30, 1);
    let relay_ids = world.relays.test.roster().relays().iter().map(|relay| relay.id);
    let unused_ids = relay_ids.filter(|relay_id| !world.relays.proxies.values().any(|proxy| proxy == relay_id));
    world.relays.dead = unused_ids.take(lost_count).collect();
    change_network(&mut world);
    world
}

/// The ended epoch's proof is finished too late for a placeholder of its own.
#[test]
fn message_takes_the_new_epochs_placeholder_while_several_relays_are_down() {
    let mut world = connect_with_lost_relays(2);
    world.proving_time = SECOND / 2;
    let epoch = world.time.epoch().next().next();
    world.run_until(epoch.end_time() - SECOND / 3);
    prepare_message(&mut world);
    world.run_for(SECOND);
    assert_eq!(world.relays.reservations.len(), 1);
    let accepted_epoch = send_text(&mut world, "hello", SECOND);
    assert_eq!((accepted_epoch, world.relays.reservations.len()), (Some(epoch.next()), 1));
}

/// Returns the time from an unanswered request for a placeholder to its hedge, while `lost_count` relays are down.
fn measure_hedge_delay(lost_count: usize) -> Duration {
    let [mut world, mut clone] = [(); 2].map(|()| connect_with_lost_relays(lost_count));
    prepare_message(&mut clone);
    world.relays.withholding_proxy = Some((clone.relays.reservations[0].proxy, None));
    prepare_message(&mut world);
    world.run_for(2 * SECOND);
    world.relays.reservations[1].time.duration_since(world.relays.reservations[0].time)
}

#[test]
fn placeholder_is_hedged_later_while_several_relays_are_down() {
    let delays @ [usual_delay, single_loss_delay, double_loss_delay] = [0, 1, 2].map(measure_hedge_delay);
    assert!(single_loss_delay < usual_delay * 5 / 4, "{delays:?}");
    assert!((usual_delay * 3 / 2..usual_delay * 5 / 2).contains(&double_loss_delay), "{delays:?}");
}

#[test]
fn burst_of_prepared_messages_waits_for_no_reservation() {
    let mut world = World::connect(9, 1);
    (0..16).for_each(|_| world.core.prepare(world.time));
    world.run_for(4 * SECOND);
    assert_eq!(world.relays.reservations.len(), 16);
    let ids = world.send_many(16);
    world.run_for(SECOND);
    assert_eq!((world.list_accepted(&ids).len(), world.relays.reservations.len()), (16, 16));
}

#[test]
fn occasional_calls_to_prepare_without_a_message_hold_four_ids() {
    let mut world = World::connect(9, 1);
    for _ in 0..8 {
        prepare_message(&mut world);
        world.run_for(4 * SECOND);
    }
    assert_eq!(world.relays.reservations.len(), 4);
}

/// Sends messages to ten channels among 20 relays, and returns how many of their tickets have gone to one of their stores.
fn count_tickets_at_stores(is_channel_named: bool) -> usize {
    let mut world = World::connect(20, 1);
    let is_ticket_at_store = |_: &usize| {
        let invite = Invite::generate(&mut world.rng);
        if is_channel_named {
            world.core.prepare_to(world.time, &invite)
        } else {
            world.core.prepare(world.time)
        }
        world.run_for(2 * SECOND);
        let id = world.core.send_to(world.time, &invite, b"hello").unwrap();
        world.run_for(2 * SECOND);
        let stores = world.relays.test.roster().get_stores(invite.derive_tag(world.list_accepted(&[id])[0]).prefix());
        world.relays.lone_ticket_proxies.drain(..).any(|proxy| stores.contains(proxy))
    };
    (0..10).filter(is_ticket_at_store).count()
}

#[test]
fn ticket_of_a_message_that_was_prepared_for_its_channel_reaches_no_store() {
    assert_eq!(count_tickets_at_stores(true), 0);
}

#[test]
fn placeholder_of_an_unsent_message_moves_to_a_proxy_that_suits_the_next_channel() {
    let mut world = World::connect(20, 1);
    prepare_message(&mut world);
    let mut move_count = 0;
    for _ in 0..10 {
        let invite = Invite::generate(&mut world.rng);
        world.core.prepare_to(world.time, &invite);
        world.run_for(2 * SECOND);
        move_count += world.relays.lone_ticket_proxies.drain(..).count();
        let id = world.core.send_to(world.time, &invite, b"hello").unwrap();
        world.run_for(2 * SECOND);
        assert_eq!((world.list_accepted(&[id]).len(), world.relays.lone_ticket_proxies.len()), (1, 0));
    }
    assert!(move_count > 0);
}

#[test]
fn placeholder_that_has_left_a_stopping_proxy_moves_again_for_its_channel() {
    let mut move_count = 0;
    for seed in 0..6 {
        let mut world = World::connect(20, seed);
        prepare_message(&mut world);
        upgrade_proxies(&mut world);
        world.relays.lone_ticket_proxies.clear();
        let invite = Invite::generate(&mut world.rng);
        world.core.prepare_to(world.time, &invite);
        world.run_for(2 * SECOND);
        move_count += world.relays.lone_ticket_proxies.drain(..).count();
        let id = world.core.send_to(world.time, &invite, b"hello").unwrap();
        world.run_for(2 * SECOND);
        assert_eq!((world.list_accepted(&[id]).len(), world.relays.lone_ticket_proxies.len()), (1, 0), "seed {seed}");
    }
    assert!(move_count > 0);
}

#[test]
#[should_panic(expected = "known issue: a store")]
fn known_issue_ticket_of_a_message_that_was_prepared_without_its_channel_shows_a_store_its_time() {
    assert_eq!(count_tickets_at_stores(false), 0, "known issue: a store learns when its phone sends");
}
