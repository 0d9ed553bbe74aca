//! Messages to a channel whose secret may have been replaced.

use std::time::Duration;

use selkie_client::{ActivityMode, ClientCore, Event, Invite, SendState, Store};
use selkie_protocol::EPOCH_DURATION;

use crate::contacts::Phones;
use crate::rotation::{call_client, list_readable};
use crate::world::{BACKUP_FILE, CHANNEL, ONE_WAY_DELAY, World};

const TURN_DURATION: Duration = Duration::from_secs(8);
const HOUR: Duration = Duration::from_secs(3600);

/// Returns phones on which Alice has rotated the channel while Bob was offline, with its former and its new invite.
fn rotate_without_bob() -> (Phones, [Invite; 2]) {
    let mut phones = Phones::new();
    let old = phones.world.invite.clone().with_start_time(phones.world.time);
    for name in ["bob", "alice"] {
        let world = phones.open(name);
        world.core.join_channel(world.time, CHANNEL, &old).unwrap();
    }
    let world = phones.open("alice");
    let new = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.run_for(3 * EPOCH_DURATION);
    (phones, [old, new])
}

fn count_readable(world: &World, invites: &[Invite; 2]) -> [usize; 2] {
    invites.each_ref().map(|invite| list_readable(world, invite).len())
}

#[test]
fn member_that_was_offline_during_a_rotation_writes_nothing_until_it_has_the_code() {
    let (mut phones, invites) = rotate_without_bob();
    let world = phones.open("bob");
    // The notice arrives later than the proof and the reservation.
    (world.proving_time, world.relays.unanswered_read) =
        (Duration::ZERO, Some(world.time.epoch().previous().previous()));
    let id = world.send("confidential");
    world.core.send_silent(world.time, CHANNEL, b"receipt", &Default::default()).unwrap();
    world.run_for(2 * EPOCH_DURATION);
    assert_eq!(world.core.get_send_state(id).unwrap(), SendState::Pending);
    let envelopes = world.relays.publishes.iter().map(|seen| &seen.content.0);
    assert_eq!(envelopes.filter(|envelope| envelope.tag() == invites[0].derive_tag(envelope.epoch())).count(), 1);
    assert_eq!(call_client(world, |client| client.list_held_channels()).unwrap(), [CHANNEL]);

    world.core.apply_rotation(world.time, CHANNEL, &invites[1]).unwrap();
    world.run_for(TURN_DURATION);
    assert_eq!(count_readable(world, &invites), [0, 1]);
    assert_eq!(call_client(world, |client| client.list_held_channels()).unwrap(), [""; 0]);
}

#[test]
fn notice_without_a_code_holds_a_secret_only_once_and_for_at_most_a_day() {
    for is_released in [true, false] {
        let (mut phones, invites) = rotate_without_bob();
        let world = phones.open("bob");
        world.run_for(TURN_DURATION);
        // The day starts with the first message.
        world.skip_offline_time((world.time + 30 * HOUR).epoch().end_time().duration_since(world.time), &[]);
        world.send("held");
        for duration in [23 * HOUR, 2 * HOUR] {
            world.core.resume(world.time);
            world.run_for(EPOCH_DURATION);
            assert_eq!(count_readable(world, &invites), [0, 0]);
            world.skip_offline_time(duration, &[]);
            if is_released {
                world.core.release_channel(world.time, CHANNEL).unwrap();
                break;
            }
        }
        world.core.resume(world.time);
        world.run_for(TURN_DURATION);
        assert_eq!(count_readable(world, &invites), [1, 0], "is_released = {is_released}");

        world.core.send_item(world.time, CHANNEL, selkie_client::ItemKind(32), b"").unwrap();
        world.run_for(TURN_DURATION);
        world.send("after another notice");
        world.run_for(TURN_DURATION);
        assert_eq!(count_readable(world, &invites), [2, 0]);
    }
}

#[test]
fn backup_that_is_older_than_the_retention_writes_to_no_channel_until_that_is_confirmed() {
    for (age, was_opened, is_held) in [(24 * HOUR, false, false), (200 * HOUR, false, true), (200 * HOUR, true, true)] {
        let mut world = World::connect(9, 1);
        let (backup, mut home) = (world.copy_home(), tempfile::tempdir().unwrap());
        world.skip_offline_time(age, &[]);
        if was_opened {
            Store::open(home.path(), &world.environment.network.id).unwrap();
        }
        std::fs::copy(backup.path().join(BACKUP_FILE), home.path().join(BACKUP_FILE)).unwrap();
        world.swap_home(&mut home);
        let new_invite = Invite::from_bytes([1; 32]).with_start_time(world.time);
        world.core.join_channel(world.time, "new", &new_invite).unwrap();
        let ids = [world.send("confidential"), world.core.send(world.time, "new", b"text").unwrap()];
        world.run_for(3 * TURN_DURATION);
        assert_eq!(ids.map(|id| world.list_accepted(&[id]).len()), [usize::from(!is_held), 1], "age = {age:?}");
        world.core.release_channel(world.time, CHANNEL).unwrap();
        world.run_for(TURN_DURATION);
        assert_eq!(world.list_accepted(&ids).len(), 2);
    }
}

#[test]
fn identity_code_that_is_older_than_the_retention_holds_its_channels() {
    // The exporting home has finished no epoch, or some.
    for (online_duration, age) in
        [(Duration::ZERO, 200 * HOUR), (3 * EPOCH_DURATION, 200 * HOUR), (Duration::ZERO, 24 * HOUR)]
    {
        let mut world = World::connect(9, 1);
        world.run_for(online_duration);
        let mut imported_home = world.import_into_new_home();
        world.core.rotate_channel(world.time, CHANNEL).unwrap();
        world.run_for(2 * EPOCH_DURATION);
        world.skip_offline_time(age, &[]);
        world.swap_home(&mut imported_home);
        let id = world.send("confidential");
        world.run_for(4 * TURN_DURATION);
        assert_eq!(world.list_accepted(&[id]).len(), usize::from(age == 24 * HOUR), "age = {age:?}");
        if age > 24 * HOUR {
            assert!(list_readable(&world, &world.invite).is_empty(), "age = {age:?}");
        }
    }
}

#[test]
fn member_that_was_absent_until_the_notice_expired_writes_nothing_until_it_has_confirmed_the_code() {
    let (mut phones, invites) = rotate_without_bob();
    let world = phones.open("bob");
    world.skip_offline_time(200 * HOUR, &[]);
    world.send("confidential");
    world.core.resume(world.time);
    world.run_for(2 * EPOCH_DURATION);
    assert_eq!((count_readable(world, &invites), list_held(world)), ([0, 0], vec![CHANNEL.to_owned()]));
    world.core.apply_rotation(world.time, CHANNEL, &invites[1]).unwrap();
    world.core.release_channel(world.time, CHANNEL).unwrap();
    world.run_for(2 * EPOCH_DURATION);
    assert_eq!((count_readable(world, &invites), list_held(world)), ([0, 1], Vec::new()));
}

#[test]
fn recent_code_ends_the_hold_of_a_long_absence() {
    for has_connected in [true, false] {
        let (mut phones, [old, _]) = rotate_without_bob();
        let world = phones.open("bob");
        world.core.join_channel(world.time, "other", &Invite::from_bytes([8; 32]).with_start_time(world.time)).unwrap();
        world.skip_offline_time(200 * HOUR, &[]);
        world.send("confidential");
        if has_connected {
            world.core.resume(world.time);
            world.run_for(2 * EPOCH_DURATION);
        }
        world.core.release_channel(world.time, "other").unwrap();
        let new = Invite::from_bytes([7; 32]).with_first_epoch((world.time - HOUR).epoch());
        world.core.apply_rotation(world.time, CHANNEL, &new).unwrap();
        world.core.resume(world.time);
        world.run_for(2 * EPOCH_DURATION);
        let state = (count_readable(world, &[old, new]), list_held(world));
        assert_eq!(state, ([0, 1], Vec::new()), "has_connected = {has_connected}");
    }
}

#[test]
fn phone_that_catches_up_within_each_retention_is_never_held() {
    let mut world = World::connect(9, 1);
    for _ in 0..4 {
        world.skip_offline_time(100 * HOUR, &[]);
        world.core.resume(world.time);
        let id = world.send("text");
        world.run_for(2 * EPOCH_DURATION);
        assert_eq!((world.list_accepted(&[id]).len(), list_held(&world)), (1, Vec::new()));
    }
}

#[test]
fn outdated_rotation_code_releases_no_held_text() {
    let (mut phones, invites) = rotate_without_bob();
    let world = phones.open("alice");
    let notice_epoch = world.time.epoch();
    let latest = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.run_for(3 * EPOCH_DURATION);
    let world = phones.open("bob");
    world.send("confidential");
    world.run_for(2 * TURN_DURATION);
    // The second notice arrives later than the proof and the reservation.
    (world.proving_time, world.relays.unanswered_read) = (Duration::ZERO, Some(notice_epoch));
    world.core.apply_rotation(world.time, CHANNEL, &invites[1]).unwrap();
    world.run_for(2 * EPOCH_DURATION);
    assert_eq!((count_readable(world, &invites), list_held(world)), ([0, 0], vec![CHANNEL.to_owned()]));
    world.core.apply_rotation(world.time, CHANNEL, &latest).unwrap();
    world.run_for(TURN_DURATION);
    assert_eq!(list_readable(world, &latest).len(), 1);
}

fn list_held(world: &World) -> Vec<String> {
    call_client(world, |client| client.list_held_channels()).unwrap()
}

#[test]
fn only_a_text_that_still_waits_ends_a_hold() {
    let (mut phones, invites) = rotate_without_bob();
    let world = phones.open("bob");
    world.run_for(TURN_DURATION);
    world.core.send_silent(world.time, CHANNEL, b"receipt", &Default::default()).unwrap();
    let id = world.send("cancelled");
    world.run_for(2 * EPOCH_DURATION);
    assert!(world.core.cancel_message(world.time, id).unwrap());
    world.skip_offline_time((world.time + 30 * HOUR).epoch().end_time().duration_since(world.time), &[]);
    world.send("confidential");
    world.core.resume(world.time);
    world.run_for(2 * EPOCH_DURATION);
    assert_eq!((count_readable(world, &invites), list_held(world)), ([0, 0], vec![CHANNEL.to_owned()]));
}

#[test]
fn hold_outlasts_an_import_a_restore_and_a_rebuild() {
    let mut world = World::connect(9, 1);
    let backup = world.copy_home();
    world.core.send_item(world.time, CHANNEL, selkie_client::ItemKind(32), b"").unwrap();
    world.run_for(3 * EPOCH_DURATION);
    let mut imported_home = world.import_into_new_home();
    // Neither of the next two homes connects, so none reads the notice again.
    world.swap_home(&mut imported_home);
    assert_eq!(list_held(&world), [CHANNEL]);

    std::fs::copy(backup.path().join(BACKUP_FILE), imported_home.path().join(BACKUP_FILE)).unwrap();
    world.swap_home(&mut imported_home);
    assert_eq!(list_held(&world), [CHANNEL]);

    std::fs::remove_file(selkie_client::find_database(imported_home.path()).unwrap().unwrap()).unwrap();
    world.swap_home(&mut imported_home);
    assert_eq!(list_held(&world), [CHANNEL]);
}

#[test]
fn phone_that_starts_without_a_link_still_reads_its_channel_first() {
    let (mut phones, invites) = rotate_without_bob();
    let world = phones.open("bob");
    world.relays.paused.extend(world.relays.test.list_relay_ids());
    (world.proving_time, world.relays.unanswered_read) =
        (Duration::ZERO, Some(world.time.epoch().previous().previous()));
    world.send("confidential");
    world.run_for(TURN_DURATION);
    world.relays.paused.clear();
    world.run_for(EPOCH_DURATION);
    assert_eq!((count_readable(world, &invites), list_held(world)), ([0, 0], vec![CHANNEL.to_owned()]));
}

#[test]
fn held_channel_does_not_count_as_untold_of_the_push_address() {
    let mut world = crate::push::create_world(9, 1);
    world.core.send_item(world.time, CHANNEL, selkie_client::ItemKind(32), b"").unwrap();
    crate::push::register_device(&mut world, selkie_protocol::push::Handle([1; 16]));
    world.run_for(TURN_DURATION);
    world.core.set_muted(world.time, CHANNEL, true).unwrap();
    world.run_for(TURN_DURATION);
    assert_eq!(call_client(&world, |client| client.get_push_status()).unwrap().unshared_count, 0);
}

#[test]
fn home_is_intact_after_a_restore_that_has_merged_a_rotation() {
    let mut world = World::connect(9, 1);
    let backup = world.copy_home();
    world.core.rotate_channel(world.time, CHANNEL).unwrap();
    let mut home = tempfile::tempdir().unwrap();
    world.swap_home(&mut home);
    std::fs::copy(backup.path().join(BACKUP_FILE), home.path().join(BACKUP_FILE)).unwrap();
    Store::open(home.path(), &world.environment.network.id).unwrap();
    // The first opening of a copy checks the database.
    let mut copy = tempfile::tempdir().unwrap();
    for entry in std::fs::read_dir(home.path()).unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        std::fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    world.swap_home(&mut copy);
    assert_eq!(call_client(&world, |client| client.get_rebuild_report()).unwrap(), None);
}

#[test]
fn notice_without_quota_counts_as_an_unsent_change() {
    let mut world = World::connect(9, 1);
    let ids = world.send_many(19);
    world.run_for(2 * TURN_DURATION);
    // The notice waits for the epoch of this rotation, so only the update for the other devices leaves.
    let derived = Invite::from_bytes([7; 32]).with_first_epoch(world.time.epoch().next());
    world.core.apply_rotation(world.time, CHANNEL, &derived).unwrap();
    world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.run_for(TURN_DURATION);
    assert_eq!(world.list_accepted(&ids).len(), 19);
    for is_unsent in [true, false] {
        assert_eq!(call_client(&world, |client| client.has_unsent_changes()).unwrap(), is_unsent);
        world.run_for(EPOCH_DURATION);
    }
}

#[test]
fn process_that_resumes_with_dead_connections_reads_its_channel_first() {
    check_resumed_processes(false);
}

#[test]
fn idle_process_whose_subscriptions_outlast_a_suspension_reads_its_channel_first() {
    check_resumed_processes(true);
}

#[test]
fn process_whose_connections_outlast_its_sleep_reads_its_channel_first() {
    // Both have the same channel.
    let [mut world, mut other_world] = [(); 2].map(|()| World::connect(9, 1));
    let start_time = world.time.epoch().end_time();
    other_world.run_until(start_time + TURN_DURATION);
    other_world.core.rotate_channel(other_world.time, CHANNEL).unwrap();
    other_world.run_for(TURN_DURATION);
    let mut envelopes = other_world.relays.publishes.iter().map(|seen| &seen.content.0);
    let notice = envelopes.find(|envelope| envelope.tag() == world.invite.derive_tag(start_time.epoch())).unwrap();

    // The phone has yet to send the witness's request, so it will leave the notice's epoch to the catch-up.
    world.run_until(start_time + TURN_DURATION);
    world.relays.paused.extend(world.relays.test.list_relay_ids());
    world.wake_lock_duration = Some(Duration::ZERO);
    world.relays.store_message(world.relays.test.certify(notice.clone()).to_wire(), true);
    world.run_until(start_time + 2 * EPOCH_DURATION + TURN_DURATION);
    world.relays.paused.clear();
    world.wake_lock_duration = None;
    // The notice arrives later than the proof and the reservation.
    (world.proving_time, world.relays.unanswered_read) = (Duration::ZERO, Some(start_time.epoch()));
    world.send("confidential");
    world.run_for(2 * TURN_DURATION);
    assert_eq!((world.relays.publishes.len(), list_held(&world)), (0, vec![CHANNEL.to_owned()]));
}

#[test]
fn text_of_a_phone_that_has_stayed_online_waits_for_no_read() {
    for mode in [ActivityMode::Foreground, ActivityMode::Background] {
        let mut world = World::connect(9, 1);
        world.use_coarse_timers();
        world.core.set_activity_mode(world.time, mode);
        for delay_s in [100, 215, 430] {
            world.run_for(Duration::from_secs(delay_s));
            world.core.prepare(world.time);
            world.run_for(Duration::from_secs(1));
            let (send_time, read_count) = (world.time, world.relays.reads.len());
            world.send("text");
            world.run_for(Duration::from_secs(1));
            assert_eq!(world.relays.reads.len(), read_count);
            let delay = world.relays.publishes.last().unwrap().time.duration_since(send_time);
            assert!((ONE_WAY_DELAY..2 * ONE_WAY_DELAY).contains(&delay), "{mode:?}, {delay_s} s: {delay:?}");
        }
    }
}

/// Varies whether the notice's epoch had a subscription, whether it is frozen, and whether the process notices its suspension.
fn check_resumed_processes(is_idle: bool) {
    let mut failed_cases = Vec::new();
    for (suspension_s, rotation_s, resumption_s) in [(5, 15, 185), (40, 50, 185), (40, 50, 160), (5, 170, 185)] {
        for reports_wake in [false, true] {
            let times = [suspension_s, rotation_s, resumption_s].map(Duration::from_secs);
            if !is_resumed_process_held(is_idle, reports_wake, times) {
                failed_cases.push((times, reports_wake));
            }
        }
    }
    assert_eq!(failed_cases, []);
}

/// Bob's process gets no event from `suspension_time` to `resumption_time`. The times count from the start of an epoch.
fn is_resumed_process_held(
    is_idle: bool,
    reports_wake: bool,
    [suspension_time, rotation_time, resumption_time]: [Duration; 3],
) -> bool {
    let mut phones = Phones::new();
    let old = phones.world.invite.clone().with_start_time(phones.world.time);
    for name in ["alice", "bob"] {
        let world = phones.open(name);
        world.core.join_channel(world.time, CHANNEL, &old).unwrap();
    }
    let world = &mut phones.world;
    if is_idle {
        world.core.set_activity_mode(world.time, ActivityMode::Background);
    }
    let start_time = world.time.epoch().end_time();
    world.run_until(start_time + suspension_time);
    let store = Store::open_in_memory(&world.environment.network.id).unwrap();
    let unused_core = ClientCore::new(store, world.environment.clone(), [0; 32], world.time).unwrap();
    let suspended_core = std::mem::replace(&mut world.core, unused_core);

    let world = phones.open("alice");
    world.run_until(start_time + rotation_time);
    let notice_epoch = world.time.epoch();
    let new = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.run_until(start_time + resumption_time);

    let world = phones.open("bob");
    world.core = suspended_core;
    // The notice arrives later than the proof and the reservation.
    (world.proving_time, world.relays.unanswered_read) = (Duration::ZERO, Some(notice_epoch));
    world.relays.mutes_fanouts = true;
    if reports_wake {
        world.core.handle_event(world.time, Event::Woken);
    }
    world.send("confidential");
    world.run_for(2 * TURN_DURATION);
    (count_readable(world, &[old, new]), list_held(world)) == ([0, 0], vec![CHANNEL.to_owned()])
}

#[test]
fn restore_of_an_old_backup_over_a_damaged_database_holds_its_channels() {
    let mut world = World::connect(9, 1);
    let (backup, mut home) = (world.copy_home(), tempfile::tempdir().unwrap());
    world.skip_offline_time(200 * HOUR, &[]);
    world.swap_home(&mut home);
    std::fs::write(selkie_client::find_database(home.path()).unwrap().unwrap(), [0; 8192]).unwrap();
    std::fs::copy(backup.path().join(BACKUP_FILE), home.path().join(BACKUP_FILE)).unwrap();
    world.swap_home(&mut home);
    let id = world.send("confidential");
    world.run_for(3 * TURN_DURATION);
    assert_eq!((world.list_accepted(&[id]).len(), list_held(&world)), (0, vec![CHANNEL.to_owned()]));
}

#[test]
fn restore_does_not_count_an_archived_channel_as_read() {
    let mut world = World::connect(9, 1);
    call_client(&world, |client| client.archive_channel(CHANNEL)).unwrap();
    let (backup, mut home) = (world.copy_home(), tempfile::tempdir().unwrap());
    world.skip_offline_time(200 * HOUR, &[]);
    // Release 0.4.0 advances the verified time without starting a hold.
    world.execute_sql(&format!("UPDATE device SET verified_time_ms = {}", (world.time - HOUR).0));
    world.swap_home(&mut home);
    std::fs::copy(backup.path().join(BACKUP_FILE), home.path().join(BACKUP_FILE)).unwrap();
    world.swap_home(&mut home);
    world.core.join_channel(world.time, CHANNEL, &world.invite.clone()).unwrap();
    let id = world.send("confidential");
    world.run_for(3 * TURN_DURATION);
    assert_eq!((world.list_accepted(&[id]).len(), list_held(&world)), (0, vec![CHANNEL.to_owned()]));
}

#[test]
fn device_record_of_an_expired_rotation_ends_no_hold() {
    for (age, is_held) in [(200 * HOUR, true), (Duration::ZERO, false)] {
        let (mut phones, invites) = rotate_without_bob();
        phones.run(&["bob"]);
        phones.add_device("bob", "laptop");
        phones.run(&["laptop", "bob"]);
        let world = phones.open("bob");
        world.core.apply_rotation(world.time, CHANNEL, &invites[1]).unwrap();
        world.run_for(2 * EPOCH_DURATION);
        if is_held {
            world.skip_offline_time(age, &[]);
        }
        // The laptop requests all records, and Bob's phone answers.
        phones.open("laptop").send("confidential");
        for name in ["laptop", "bob", "laptop"] {
            phones.open(name).run_for(2 * EPOCH_DURATION);
        }
        let world = &mut phones.world;
        assert_eq!(count_readable(world, &invites), [0, usize::from(!is_held)], "age = {age:?}");
        world.core.release_channel(world.time, CHANNEL).unwrap();
        world.run_for(TURN_DURATION);
        assert_eq!(count_readable(world, &invites), [0, 1], "age = {age:?}");
    }
}

#[test]
fn outdated_code_that_is_older_than_the_retention_releases_no_text() {
    // The phone has found the expired epochs before it gets the code, or finds them afterwards.
    for has_connected in [true, false] {
        let (mut phones, invites) = rotate_without_bob();
        let world = phones.open("alice");
        world.core.rotate_channel(world.time, CHANNEL).unwrap();
        world.run_for(3 * EPOCH_DURATION);
        let world = phones.open("bob");
        world.skip_offline_time(200 * HOUR, &[]);
        world.send("confidential");
        if has_connected {
            world.core.resume(world.time);
            world.run_for(2 * EPOCH_DURATION);
        }
        world.core.apply_rotation(world.time, CHANNEL, &invites[1]).unwrap();
        assert_eq!(list_held(world).len(), usize::from(has_connected));
        world.core.resume(world.time);
        world.run_for(2 * EPOCH_DURATION);
        assert_eq!((count_readable(world, &invites), list_held(world)), ([0, 0], vec![CHANNEL.to_owned()]));
    }
}

#[test]
fn outdated_invite_after_many_joins_is_still_read_first() {
    let (mut phones, invites) = rotate_without_bob();
    let world = phones.open("carol");
    // These use up the quota of changes, so the phone loads the last channel seconds later.
    for index in 0..16 {
        let invite = Invite::from_bytes([index; 32]).with_start_time(world.time);
        world.core.join_channel(world.time, &format!("channel-{index}"), &invite).unwrap();
        world.run_for(Duration::from_millis(10));
    }
    world.core.join_channel(world.time, CHANNEL, &invites[0]).unwrap();
    world.send("confidential");
    world.run_for(2 * TURN_DURATION);
    assert_eq!((count_readable(world, &invites), list_held(world)), ([0, 0], vec![CHANNEL.to_owned()]));
}
