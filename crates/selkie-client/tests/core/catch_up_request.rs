//! What the phone has received when a catch-up request has been served.

use std::collections::BTreeSet;
use std::time::Duration;

use selkie_client::{CatchUpResult, Invite};
use selkie_protocol::{Epoch, RejectionCode, RelayId, wire};

use crate::frames::Input;
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);

/// Returns whether the phone has caught up within `timeout`.
fn run_until_caught_up(world: &mut World, timeout: Duration) -> bool {
    let deadline = world.time + timeout;
    while !world.core.get_connectivity().is_caught_up && world.time < deadline {
        world.run_for(Duration::from_millis(1));
    }
    world.core.get_connectivity().is_caught_up
}

/// Does what `Client::wait_until_caught_up` does, and fails after `timeout`.
fn wait_until_caught_up(world: &mut World, timeout: Duration) -> CatchUpResult {
    world.core.request_catch_up(world.time);
    assert!(run_until_caught_up(world, timeout), "not caught up after {timeout:?}");
    world.core.get_catch_up_result().unwrap()
}

/// Returns a suspended phone that has missed one message of the current epoch, and that message's stores.
fn create_suspended_world(seed: u64) -> (World, Vec<RelayId>) {
    let mut world = World::connect(15, seed);
    world.core.suspend(world.time);
    world.run_for(SECOND);
    world.publish_text("missed");
    world.run_for(SECOND);
    let prefix = world.invite.derive_tag(world.time.epoch()).prefix();
    let stores = world.relays.test.roster().get_stores(prefix).ids().collect();
    (world, stores)
}

#[test]
fn open_epoch_is_read_without_a_replay_and_with_three_stores_that_lack_the_message() {
    // With 55 s, the message's epoch has ended and is not frozen.
    for (seed, offline_time) in (0..4).zip([SECOND, 55 * SECOND].into_iter().cycle()) {
        let (mut world, stores) = create_suspended_world(seed);
        world.run_for(offline_time);
        world.relays.hiding = world.relays.test.list_relay_ids().filter(|id| !stores[3..].contains(id)).collect();
        world.core.resume(world.time);
        wait_until_caught_up(&mut world, SECOND);
        assert_eq!(world.take_texts(), ["missed"], "seed {seed}");
    }
}

#[test]
fn neither_a_liar_nor_wiped_stores_end_the_request_early() {
    for (seed, wiped_count) in (0..24).zip([0, 2].into_iter().cycle()) {
        let (mut world, stores) = create_suspended_world(seed);
        // Of the write quorum `stores[3..]`, one store lies, and the wiped ones have not copied the message again yet.
        for &store in &stores[4..4 + wiped_count] {
            world.relays.send_input(Input::Wipe(store));
        }
        world.run_for(seed as u32 % 3 * 4 * SECOND + 2 * SECOND);
        let holders = &stores[4 + wiped_count..];
        world.relays.hiding = world.relays.test.list_relay_ids().filter(|id| !holders.contains(id)).collect();
        world.core.resume(world.time);
        assert_eq!(wait_until_caught_up(&mut world, 2 * SECOND), CatchUpResult::Confirmed);
        assert_eq!(world.take_texts(), ["missed"], "seed {seed}");
    }
}

#[test]
fn three_of_nine_relays_down_delay_no_request() {
    for seed in 0..6 {
        let mut world = World::connect(9, seed);
        for index in 0..8 {
            world
                .core
                .join_channel(
                    world.time,
                    &format!("channel-{index}"),
                    &Invite::generate(&mut world.rng).with_start_time(world.time),
                )
                .unwrap();
        }
        world.core.suspend(world.time);
        world.relays.dead = world.relays.test.list_relay_ids().skip(6).collect();
        world.run_for(100 * SECOND);
        for _ in 0..6 {
            world.core.resume(world.time);
            wait_until_caught_up(&mut world, 2 * SECOND);
            world.core.suspend(world.time);
            world.run_for(SECOND);
        }
    }
}

#[test]
fn retry_serves_the_request_beside_blocked_gaps() {
    let mut world = World::connect(7, 1);
    world.core.suspend(world.time);
    let relay_ids = Vec::from_iter(world.relays.test.list_relay_ids());
    world.relays.dead = relay_ids[4..].iter().copied().collect();
    world.run_for(100 * SECOND);
    world.core.resume(world.time);
    world.run_for(SECOND);
    // The frozen epoch gets its four answers and is blocked, and the open epoch lacks one.
    world.relays.unanswered_read = Some(world.time.epoch());
    wait_until_caught_up(&mut world, 30 * SECOND);
    assert_eq!(world.relays.unanswered_read, None);
}

#[test]
fn silent_store_delays_the_request_by_one_wave() {
    for store_index in 0..7 {
        let mut world = World::connect(30, 1);
        let (invite, epoch) = (world.invite.clone(), world.time.epoch());
        let message = world.certify_text(&invite, epoch, "not pushed");
        world.relays.store_message(message, false);
        let stores = world.relays.test.roster().get_stores(invite.derive_tag(epoch).prefix());
        world.relays.paused.insert(stores.get_member(store_index).unwrap().id);
        wait_until_caught_up(&mut world, 2 * SECOND);
        assert_eq!(world.take_texts(), ["not pushed"], "store {store_index}");
    }
}

#[test]
fn only_second_hop_outside_the_stores_blocks_no_request() {
    let find_only_hop = |seed| {
        let mut world = World::connect(9, seed);
        wait_until_caught_up(&mut world, SECOND);
        let hop_ids = BTreeSet::from_iter(world.list_channel_reads().map(|read| read.sender));
        (hop_ids.len() == 1).then(|| (seed, world, *hop_ids.first().unwrap()))
    };
    let (seed, ..) = (0..100).find_map(find_only_hop).unwrap();
    for code in [None, Some(RejectionCode::NotReady), Some(RejectionCode::Overloaded)] {
        let (_, mut world, second_hop_id) = find_only_hop(seed).unwrap();
        let message = world.certify_text(&world.invite.clone(), world.time.epoch(), "not pushed");
        world.relays.store_message(message, false);
        world.relays.withholding_hop = Some((second_hop_id, code));
        assert_eq!(wait_until_caught_up(&mut world, 10 * SECOND), CatchUpResult::Confirmed, "code = {code:?}");
        assert_eq!(world.take_texts(), ["not pushed"], "code = {code:?}");
    }
}

#[test]
fn request_stays_pending_until_a_store_of_every_write_quorum_has_answered() {
    // With 80 s, the message's epoch is frozen.
    for (offline_time, is_detected) in [(SECOND, false), (SECOND, true), (80 * SECOND, false), (80 * SECOND, true)] {
        let (mut world, stores) = create_suspended_world(5);
        world.run_for(offline_time);
        let holders = BTreeSet::from_iter(stores[3..].iter().copied());
        world.relays.hiding = world.relays.test.list_relay_ids().filter(|id| !holders.contains(id)).collect();
        world.relays.is_completion_blocked = true;
        *(if is_detected { &mut world.relays.dead } else { &mut world.relays.paused }) = holders;
        world.core.resume(world.time);
        world.core.request_catch_up(world.time);
        assert!(!run_until_caught_up(&mut world, 30 * SECOND), "{offline_time:?}, is_detected = {is_detected}");
        let read_count = world.list_channel_reads().count();
        assert!(read_count <= 60, "{read_count} reads");

        world.relays.dead.remove(&stores[3]);
        world.relays.paused.remove(&stores[3]);
        assert!(run_until_caught_up(&mut world, 45 * SECOND), "{offline_time:?}, is_detected = {is_detected}");
        assert_eq!(world.take_texts(), ["missed"]);
    }
}

#[test]
fn request_covers_a_channel_that_was_just_joined() {
    let mut world = World::connect(30, 2);
    let invite = Invite::generate(&mut world.rng);
    let message = world.certify_text(&invite, world.time.epoch(), "earlier");
    world.relays.store_message(message, false);
    let stores = world.relays.test.roster().get_stores(invite.derive_tag(world.time.epoch()).prefix());
    world.relays.hiding = world.relays.test.list_relay_ids().filter(|&id| !stores.contains(id)).collect();
    world.core.join_channel(world.time, "new", &invite.clone().with_start_time(world.time)).unwrap();
    wait_until_caught_up(&mut world, SECOND);
    assert_eq!(world.take_texts(), ["earlier"]);
}

#[test]
fn only_a_request_reads_the_open_epoch_and_later_messages_still_arrive() {
    let (mut world, _) = create_suspended_world(3);
    world.core.resume(world.time);
    world.run_for(SECOND);
    assert_eq!(world.relays.reads.len(), 0);
    wait_until_caught_up(&mut world, SECOND);
    world.core.suspend(world.time);
    world.publish_text("later");
    world.run_for(SECOND);
    world.core.resume(world.time);
    world.run_for(10 * SECOND);
    let query_count =
        world.list_channel_reads().filter(|seen| seen.list_epochs().contains(&world.time.epoch())).count();
    assert_eq!((query_count, world.take_texts()), (5, vec!["later".into(), "missed".into()]));
}

#[test]
fn store_of_an_open_epoch_sees_neither_the_proxy_nor_its_region() {
    let mut world = World::connect(30, 1);
    (0..10).for_each(|_| _ = wait_until_caught_up(&mut world, SECOND));
    let get_region = |relay_id| &world.relays.test.network.genesis.get_relay(relay_id).unwrap().region;
    assert!(world.relays.reads.len() >= 40);
    for read in &world.relays.reads {
        assert!(read.sender != world.get_first_proxy() && get_region(read.sender) == get_region(read.target));
    }
}

#[test]
fn request_that_a_liar_beside_three_dead_stores_can_end_is_unconfirmed() {
    // With 80 s, the message's epoch is frozen.
    for (offline_time, is_detected) in [(SECOND, false), (SECOND, true), (80 * SECOND, false), (80 * SECOND, true)] {
        let (mut world, stores) = create_suspended_world(1);
        world.run_for(offline_time);
        // The write quorum is `stores[3..]`, and the phone reaches only its liar.
        let holders = BTreeSet::from_iter(stores[4..].iter().copied());
        world.relays.hiding = world.relays.test.list_relay_ids().filter(|id| !holders.contains(id)).collect();
        world.relays.is_completion_blocked = true;
        *(if is_detected { &mut world.relays.dead } else { &mut world.relays.paused }) = holders;
        world.core.resume(world.time);
        assert_eq!(wait_until_caught_up(&mut world, 30 * SECOND), CatchUpResult::Unconfirmed);
        assert!(world.take_texts().is_empty());

        world.relays.dead.clear();
        world.relays.paused.clear();
        world.run_for(20 * SECOND);
        assert_eq!(wait_until_caught_up(&mut world, 2 * SECOND), CatchUpResult::Confirmed);
        assert_eq!(world.take_texts(), ["missed"], "{offline_time:?}, is_detected = {is_detected}");
    }
}

#[test]
fn epoch_that_two_stores_cannot_recover_is_reported_until_it_completes() {
    let count_lost = |world: &World| world.core.get_status(world.time).unwrap().lost_epoch_count;
    // A single store that says so may be lying.
    for (store_count, expected_count) in [(1, 0), (2, 1), (7, 1)] {
        let (mut world, stores) = create_suspended_world(5);
        world.run_for(80 * SECOND);
        world.relays.is_completion_blocked = true;
        world.relays.unrecoverable = stores[..store_count].iter().copied().collect();
        world.core.resume(world.time);
        wait_until_caught_up(&mut world, 5 * SECOND);
        assert_eq!((count_lost(&world), world.take_texts()), (expected_count, vec!["missed".into()]));

        world.relays.is_completion_blocked = false;
        world.relays.unrecoverable.clear();
        world.run_for(20 * SECOND);
        assert_eq!(count_lost(&world), 0);
    }
}

#[test]
fn epoch_that_a_restore_has_left_uncertain_is_read_once_and_reported_as_unknown() {
    let (mut world, _) = create_suspended_world(5);
    let period =
        selkie_protocol::wire::UncertainPeriod { first_epoch: 0, end_epoch: Some(world.time.epoch().next().0) };
    let directory = world.relays.test.edit_directory(|directory| directory.uncertain_periods.push(period));
    world.relays.chain.restored_directory = Some(directory.into());
    world.run_for(80 * SECOND);
    (world.relays.is_completion_blocked, world.relays.unrecoverable) =
        (true, world.relays.test.list_relay_ids().collect());
    world.core.resume(world.time);
    wait_until_caught_up(&mut world, 5 * SECOND);
    assert_eq!(world.take_texts(), ["missed"]);
    let status = world.core.get_status(world.time).unwrap();
    assert_eq!((status.unknown_epoch_count, status.lost_epoch_count, status.missing_epoch_count), (2, 0, 0));
}

#[test]
fn open_epoch_that_a_restore_has_left_uncertain_is_reported_as_unknown_at_once() {
    let (mut world, _) = create_suspended_world(5);
    let epoch = world.time.epoch();
    let period = wire::UncertainPeriod { first_epoch: epoch.0, end_epoch: Some(epoch.next().0) };
    let directory = world.relays.test.edit_directory(|directory| directory.uncertain_periods.push(period));
    world.relays.chain.restored_directory = Some(directory.into());
    world.run_for(15 * SECOND);
    world.core.resume(world.time);
    wait_until_caught_up(&mut world, 5 * SECOND);
    assert!(world.time < epoch.freeze_time());
    assert_eq!(world.take_texts(), ["missed"]);
    assert_eq!(world.core.get_status(world.time).unwrap().unknown_epoch_count, 1);
}

/// Returns a phone that has finished with the epoch of its one message, and that epoch.
fn create_caught_up_world(seed: u64) -> (World, Epoch) {
    let (mut world, _) = create_suspended_world(seed);
    let epoch = world.time.epoch();
    world.run_for(80 * SECOND);
    world.core.resume(world.time);
    assert_eq!(wait_until_caught_up(&mut world, 5 * SECOND), CatchUpResult::Confirmed);
    assert_eq!(world.take_texts(), ["missed"]);
    world.run_for(5 * SECOND);
    (world, epoch)
}

/// Has `proxies`, or else all, report that `relay_count` relays have rolled `epoch` back, and alert the phone.
fn announce_rollbacks(world: &mut World, proxies: Option<&[RelayId]>, epoch: Epoch, relay_count: u32) {
    let range =
        wire::RollbackRange { first_epoch: epoch.0, end_epoch: epoch.next().0, relay_count, relay_ids: Vec::new() };
    announce_range(world, proxies, &range);
}

fn announce_range(world: &mut World, proxies: Option<&[RelayId]>, range: &wire::RollbackRange) {
    let reporters = world.relays.test.list_relay_ids().filter(|id| proxies.is_none_or(|ids| ids.contains(id)));
    world.relays.rollback_ranges.extend(reporters.map(|proxy| (proxy, range.clone())));
    let alert = wire::ProxyFrame { request_id: 0, body: Some(wire::proxy_frame::Body::Alert(wire::Alert::default())) };
    world.relays.output.extend(world.relays.proxies.keys().map(|&connection_id| (connection_id, Some(alert.clone()))));
}

fn report_rollbacks(world: &mut World, proxies: Option<&[RelayId]>, epoch: Epoch, relay_count: u32) {
    announce_rollbacks(world, proxies, epoch, relay_count);
    world.run_for(35 * SECOND);
}

fn count_reads(world: &World, epoch: Epoch) -> usize {
    world.relays.reads.iter().filter(|read| read.list_epochs().contains(&epoch)).count()
}

#[test]
fn phone_that_has_finished_an_epoch_reports_its_loss_after_a_reopening() {
    for (seed, is_suspended) in [(5, false), (5, true), (6, true), (7, true)] {
        let (mut world, epoch) = create_caught_up_world(seed);
        if is_suspended {
            world.core.suspend(world.time);
        }
        let prefix = world.invite.derive_tag(epoch).prefix();
        world.relays.unrecoverable = world.relays.test.roster().get_stores(prefix).ids().collect();
        report_rollbacks(&mut world, None, epoch, 4);
        if is_suspended {
            world.core.resume(world.time);
            wait_until_caught_up(&mut world, 5 * SECOND);
        }
        for _ in 0..2 {
            let lost_epoch_count = world.core.get_status(world.time).unwrap().lost_epoch_count;
            assert_eq!(lost_epoch_count, 1, "seed = {seed}, is_suspended = {is_suspended}");
            world.restart_phone();
        }
        assert!(world.take_texts().is_empty());
    }
}

#[test]
fn reopening_delivers_the_message_that_the_stores_have_repaired() {
    let (mut world, _) = create_suspended_world(5);
    let epoch = world.time.epoch();
    world.run_for(80 * SECOND);
    world.relays.hiding = world.relays.test.list_relay_ids().collect();
    world.core.resume(world.time);
    assert_eq!(wait_until_caught_up(&mut world, 5 * SECOND), CatchUpResult::Confirmed);
    assert!(world.take_texts().is_empty());
    world.relays.hiding.clear();
    for (relay_count, expected) in [(2, &["missed"][..]), (3, &[])] {
        report_rollbacks(&mut world, None, epoch, relay_count);
        assert_eq!(world.take_texts(), expected);
    }
}

#[test]
fn epoch_is_read_again_only_if_two_proxies_count_more_rollbacks() {
    let (mut world, epoch) = create_caught_up_world(5);
    let liar = [world.get_first_proxy()];
    let is_read_again = |world: &mut World, proxies: Option<&[RelayId]>, relay_count| {
        let read_count = count_reads(world, epoch);
        report_rollbacks(world, proxies, epoch, relay_count);
        wait_until_caught_up(world, 5 * SECOND);
        count_reads(world, epoch) > read_count
    };
    assert!(!is_read_again(&mut world, Some(&liar), 9));
    assert!(!is_read_again(&mut world, None, 1));
    assert!(is_read_again(&mut world, None, 2));
    assert!(!is_read_again(&mut world, Some(&liar), 3));
    world.restart_phone();
    assert!(!is_read_again(&mut world, None, 2));
    assert!(is_read_again(&mut world, None, 4));
    assert!(!is_read_again(&mut world, None, 3));
    assert!(!is_read_again(&mut world, None, 4));
    assert!(world.take_texts().is_empty());
}

/// Returns a suspended phone that has reopened its finished epoch, and could not read it again.
fn create_reopened_world(relay_count: u32) -> World {
    let (mut world, epoch) = create_caught_up_world(5);
    let read_count = count_reads(&world, epoch);
    announce_rollbacks(&mut world, None, epoch, relay_count);
    world.run_for(2 * SECOND);
    world.core.suspend(world.time);
    assert_eq!(count_reads(&world, epoch), read_count);
    world
}

#[test]
fn export_of_a_reopened_epoch_repeats_no_message() {
    let mut world = create_reopened_world(2);
    let mut imported_home = world.import_into_new_home();
    world.swap_home(&mut imported_home);
    assert_eq!(wait_until_caught_up(&mut world, 20 * SECOND), CatchUpResult::Confirmed);
    assert!(world.take_texts().is_empty());
}

/// Returns the number of expired epochs after two retentions offline.
fn count_expired(mut world: World) -> u64 {
    world.core.suspend(world.time);
    let time = world.time + 2 * world.relays.test.network.parameters().retention();
    world.execute_sql(&format!("UPDATE device SET verified_time_ms = {}", time.0));
    world.core.get_status(world.time).unwrap().expired_epoch_count
}

#[test]
fn reopened_epoch_does_not_count_as_expired_unread() {
    let mut control = create_caught_up_world(5).0;
    control.run_for(2 * SECOND);
    assert_eq!(count_expired(create_reopened_world(2)), count_expired(control));
}

/// Returns whether a phone reports the expiry of an epoch that it has reopened for `relay_count` rollbacks and not read again.
fn is_expiry_reported(relay_count: u32) -> bool {
    let mut control = create_caught_up_world(5).0;
    control.run_for(2 * SECOND);
    count_expired(create_reopened_world(relay_count)) > count_expired(control)
}

#[test]
fn expiry_of_an_epoch_that_a_write_quorum_has_rolled_back_is_reported() {
    assert!(is_expiry_reported(4));
}

/// Returns a suspended phone that has reopened its finished epoch for the rollbacks of four relays, of which `store_count`
/// are stores of its channel.
fn create_world_with_four_rollbacks(store_count: usize) -> World {
    let (mut world, epoch) = create_caught_up_world(5);
    let stores = world.relays.test.roster().get_stores(world.invite.derive_tag(epoch).prefix());
    let others = world.relays.test.list_relay_ids().filter(|&id| !stores.contains(id));
    let relay_ids = Vec::from_iter(stores.ids().take(store_count).chain(others).take(4).map(|id| id.0));
    assert_eq!(relay_ids.len(), 4);
    let read_count = count_reads(&world, epoch);
    announce_range(
        &mut world,
        None,
        &wire::RollbackRange { first_epoch: epoch.0, end_epoch: epoch.next().0, relay_count: 4, relay_ids },
    );
    world.run_for(2 * SECOND);
    world.core.suspend(world.time);
    assert_eq!(count_reads(&world, epoch), read_count);
    world
}

#[test]
fn expiry_is_reported_only_if_the_four_rollbacks_are_among_the_stores_of_the_channel() {
    let mut control = create_caught_up_world(5).0;
    control.run_for(2 * SECOND);
    let control_count = count_expired(control);
    let counts = [3, 4].map(|store_count| count_expired(create_world_with_four_rollbacks(store_count)));
    assert_eq!(counts, [control_count, control_count + 1]);
}

/// Three rollbacks and one wiped disk can lose a message.
#[test]
#[should_panic(expected = "known limit: the expiry is not reported")]
fn known_limit_expiry_of_an_epoch_with_three_rollbacks_is_not_reported() {
    assert!(is_expiry_reported(3), "known limit: the expiry is not reported");
}

#[test]
fn export_of_an_epoch_that_a_write_quorum_has_rolled_back_repeats_no_message() {
    let mut world = create_reopened_world(4);
    let mut imported_home = world.import_into_new_home();
    world.swap_home(&mut imported_home);
    wait_until_caught_up(&mut world, 20 * SECOND);
    assert!(world.take_texts().is_empty());
}

#[test]
fn imported_home_reports_a_reopened_epoch_with_messages_as_unknown() {
    let (mut world, epoch) = create_caught_up_world(5);
    let mut imported_home = world.import_into_new_home();
    world.swap_home(&mut imported_home);
    wait_until_caught_up(&mut world, 20 * SECOND);
    let unknown_count = world.core.get_status(world.time).unwrap().unknown_epoch_count;
    report_rollbacks(&mut world, None, epoch, 2);
    assert_eq!(world.core.get_status(world.time).unwrap().unknown_epoch_count, unknown_count + 1);
    let read_count = count_reads(&world, epoch);
    world.restart_phone();
    report_rollbacks(&mut world, None, epoch, 2);
    assert_eq!(count_reads(&world, epoch), read_count);
}

#[test]
fn reopening_repeats_no_message_in_an_imported_home() {
    let (mut world, epoch) = create_caught_up_world(5);
    let mut imported_home = world.import_into_new_home();
    world.swap_home(&mut imported_home);
    wait_until_caught_up(&mut world, 20 * SECOND);
    report_rollbacks(&mut world, None, epoch, 4);
    wait_until_caught_up(&mut world, 5 * SECOND);
    assert!(world.take_texts().is_empty());
}

#[test]
fn imported_home_is_told_of_the_loss_of_an_imported_epoch() {
    let (mut world, epoch) = create_caught_up_world(5);
    let mut imported_home = world.import_into_new_home();
    world.swap_home(&mut imported_home);
    wait_until_caught_up(&mut world, 20 * SECOND);
    let prefix = world.invite.derive_tag(epoch).prefix();
    world.relays.unrecoverable = world.relays.test.roster().get_stores(prefix).ids().collect();
    let read_count = count_reads(&world, epoch);
    report_rollbacks(&mut world, None, epoch, 4);
    assert!(count_reads(&world, epoch) > read_count);
    for _ in 0..2 {
        wait_until_caught_up(&mut world, 20 * SECOND);
        assert_eq!(world.core.get_status(world.time).unwrap().lost_epoch_count, 1);
        assert!(world.take_texts().is_empty());
        world.restart_phone();
    }
}

#[test]
fn upgraded_home_is_told_of_the_reopening_of_an_earlier_epoch() {
    let is_read_again = |is_upgraded: bool| {
        let (mut world, epoch) = create_caught_up_world(5);
        if is_upgraded {
            // 0.2.0 stores its cursors without rollback counts.
            world.execute_sql("UPDATE device SET rollback_counts = NULL");
        }
        world.restart_phone();
        wait_until_caught_up(&mut world, 20 * SECOND);
        let read_count = count_reads(&world, epoch);
        report_rollbacks(&mut world, None, epoch, 4);
        count_reads(&world, epoch) > read_count
    };
    assert!(is_read_again(false), "a restart alone prevents the reopening");
    assert!(is_read_again(true));
}

/// No two proxies report the reopening, because one of the phone's proxies hides it.
#[test]
#[should_panic(expected = "known limit: the phone reports no lost epoch")]
fn known_limit_phone_that_has_finished_an_epoch_is_not_told_of_its_reopening() {
    let (mut world, stores) = create_suspended_world(5);
    world.run_for(80 * SECOND);
    world.core.resume(world.time);
    assert_eq!(wait_until_caught_up(&mut world, 5 * SECOND), CatchUpResult::Confirmed);
    world.relays.is_completion_blocked = true;
    world.relays.unrecoverable = stores.into_iter().collect();
    wait_until_caught_up(&mut world, 5 * SECOND);
    let lost_epoch_count = world.core.get_status(world.time).unwrap().lost_epoch_count;
    assert_eq!(lost_epoch_count, 1, "known limit: the phone reports no lost epoch");
}

#[test]
fn request_does_not_wait_for_an_epoch_that_was_reported_as_lost() {
    let (mut world, _) = create_suspended_world(5);
    world.run_for(80 * SECOND);
    world.relays.is_completion_blocked = true;
    world.relays.unrecoverable = world.relays.test.list_relay_ids().collect();
    world.core.resume(world.time);
    wait_until_caught_up(&mut world, 5 * SECOND);
    let lost_epoch_count = world.core.get_status(world.time).unwrap().lost_epoch_count;
    assert!(lost_epoch_count > 0);

    // The stores have restarted, and have not found the epoch unrecoverable again.
    world.relays.unrecoverable.clear();
    world.relays.lost_end_epoch = world.time.first_unfrozen_epoch();
    wait_until_caught_up(&mut world, 5 * SECOND);
    assert_eq!(world.core.get_status(world.time).unwrap().lost_epoch_count, lost_epoch_count);
}

/// Returns the bytes that a catch-up on six large messages transfers, in units of their padded size.
fn measure_transfer_factor(queue_delay: Duration) -> usize {
    const MESSAGE_COUNT: usize = 6;
    let mut world = World::connect(8, 1);
    for _ in 0..MESSAGE_COUNT {
        let message = world.certify_text(&world.invite.clone(), world.time.epoch(), &"x".repeat(60_000));
        world.relays.store_message(message, false);
    }
    world.run_for(SECOND);
    (world.queue_delay, world.costs) = (queue_delay, Default::default());
    wait_until_caught_up(&mut world, 30 * SECOND);
    assert_eq!(world.take_texts().len(), MESSAGE_COUNT);
    world.costs.frame_bytes / (MESSAGE_COUNT << 16)
}

#[test]
fn request_downloads_each_message_at_most_twice_although_the_first_answer_is_late() {
    for queue_delay in [Duration::ZERO, 3 * SECOND / 2, 5 * SECOND / 2] {
        let factor = measure_transfer_factor(queue_delay);
        assert!(factor <= 2, "the stores send each message {factor} times with queue_delay = {queue_delay:?}");
    }
}
