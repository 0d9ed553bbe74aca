//! The rotation of a channel's secret, and archived channels.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use selkie_client::{Client, Environment, Error, Invite, SendOptions, SendState};
use selkie_protocol::{EPOCH_DURATION, Epoch};

use crate::channels::FixedClock;
use crate::world::{BACKUP_FILE, CHANNEL, World};

const SECOND: Duration = Duration::from_secs(1);

fn create_rotation(byte: u8, first_epoch: Epoch) -> Invite {
    Invite::from_bytes([byte; 32]).with_first_epoch(first_epoch)
}

fn publish_text(world: &mut World, invite: &Invite, text: &str) {
    let message = world.certify_text(invite, world.time.epoch(), text);
    world.relays.store_message(message, true);
    world.run_for(SECOND);
}

/// Returns the texts that the phone has published under `invite`, with their epochs.
pub fn list_readable(world: &World, invite: &Invite) -> Vec<(String, Epoch)> {
    let envelopes = world.relays.publishes.iter().map(|seen| &seen.content.0);
    let texts = envelopes.filter_map(|envelope| {
        let (_, text) = invite.decrypt(envelope.epoch(), envelope.payload())?;
        assert_eq!(envelope.tag(), invite.derive_tag(envelope.epoch()));
        Some((String::from_utf8(text).unwrap(), envelope.epoch()))
    });
    texts.collect()
}

/// Runs `call` on the home, as a second process that uses no network.
pub fn call_client<T>(world: &World, call: impl FnOnce(&Client) -> T) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (_guard, clock) = (runtime.enter(), Arc::new(FixedClock(world.time)));
    call(&Client::open_with(Some(world.home.path()), Environment { clock, ..world.environment.clone() }).unwrap())
}

#[test]
fn removed_member_reads_nothing_that_is_sent_after_a_rotation_and_writes_only_until_its_epoch() {
    let mut world = World::connect(9, 1);
    let (old, epoch) = (world.invite.clone(), world.time.epoch());
    world.send("before");
    world.run_for(SECOND);
    let new = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    let new: Invite = new.to_code().parse().unwrap();
    world.send("after");
    publish_text(&mut world, &old, "old secret in time");
    world.run_until(epoch.end_time() + 2 * SECOND);
    publish_text(&mut world, &old, "old secret too late");
    publish_text(&mut world, &new, "new secret");
    assert_eq!(world.take_texts(), ["after", "before", "new secret", "old secret in time"]);
    assert_eq!(list_readable(&world, &old), [("before".into(), epoch)]);
    assert_eq!(list_readable(&world, &new), [("after".into(), epoch.next())]);
    assert_eq!(world.core.list_history(CHANNEL, 9).unwrap().len(), 4);

    // The former invite undoes nothing.
    world.core.join_channel(world.time, CHANNEL, &old).unwrap();
    assert_eq!(call_client(&world, |client| client.get_invite(CHANNEL)).unwrap().to_code(), new.to_code());
    assert!(matches!(world.core.join_channel(world.time, "again", &new), Err(Error::ChannelJoined(_))));
}

#[test]
fn member_that_learns_of_a_rotation_late_loses_no_text_in_either_direction() {
    // The rotation arrives at each stage of a catch-up that reads the former secret.
    for delay_ms in [0, 400, 450, 500, 550, 600, 700, 5000] {
        let mut world = World::connect(9, 2);
        let (old, new) = (world.invite.clone(), create_rotation(7, world.time.epoch().next()));
        world.run_for(EPOCH_DURATION);
        let id = world.send("unaware");
        world.run_for(SECOND);
        world.core.suspend(world.time);
        publish_text(&mut world, &old, "removed member");
        publish_text(&mut world, &new, "missed");
        world.run_for(2 * EPOCH_DURATION);
        world.restart_phone();
        world.run_for(Duration::from_millis(delay_ms));
        world.core.apply_rotation(world.time, CHANNEL, &new).unwrap();
        assert_eq!(world.core.get_send_state(id).unwrap(), SendState::Pending);
        world.run_for(3 * SECOND);
        assert_eq!(world.take_texts(), ["missed", "unaware"], "delay_ms = {delay_ms}");
        assert_eq!(list_readable(&world, &new), [("unaware".into(), world.time.epoch())]);
    }
}

#[test]
fn text_that_the_app_is_handling_during_a_late_rotation_is_not_delivered_again() {
    // The app's read mark comes before or after the repeat.
    for handling_duration in [Duration::ZERO, 3 * SECOND] {
        let mut world = World::connect(9, 2);
        let new = create_rotation(7, world.time.epoch().next());
        world.run_for(EPOCH_DURATION);
        world.send("unaware");
        world.run_for(SECOND);
        let message = world.core.peek_message(None).unwrap().unwrap();
        world.core.apply_rotation(world.time, CHANNEL, &new).unwrap();
        // It takes the dropped text's sequence number, so that the repeat has another.
        let other_message = world.certify_text(&new, world.time.epoch(), "other");
        world.relays.store_message(other_message, true);
        world.run_for(handling_duration);
        assert!(world.core.mark_read(&message).unwrap());
        assert!(!world.core.mark_read(&message).unwrap());
        world.run_for(3 * SECOND);
        assert_eq!(list_readable(&world, &new), [("unaware".into(), world.time.epoch())]);
        assert_eq!(world.take_texts(), ["other"], "handling_duration = {handling_duration:?}");
    }
}

#[test]
fn late_rotation_repeats_silent_items_and_texts_without_history() {
    for keeps_history in [true, false] {
        let mut world = World::connect(9, 2);
        world.environment.keeps_history = keeps_history;
        world.restart_phone();
        let send_item = |world: &mut World, payload: &str, lifetime| {
            let options = SendOptions { lifetime, ..Default::default() };
            world.core.send_silent(world.time, CHANNEL, payload.as_bytes(), &options).unwrap()
        };
        let mut ids = vec![send_item(&mut world, "with a text", None), world.send("unaware"), world.send("deleted")];
        world.run_for(3 * SECOND);
        ids.extend([send_item(&mut world, "item only", None), send_item(&mut world, "expired", Some(5 * SECOND))]);
        world.run_for(10 * SECOND);
        assert_eq!((world.list_accepted(&ids).len(), world.take_texts().len()), (5, 2));
        world.core.mark_items_read(&world.core.list_silent_items(None, 9).unwrap()).unwrap();
        call_client(&world, |client| client.delete_message(CHANNEL, ids[2])).unwrap();
        assert!(!world.has_stored_text("item only") && world.has_stored_text("unaware") == keeps_history);

        let new = create_rotation(7, world.time.epoch());
        world.core.apply_rotation(world.time, CHANNEL, &new).unwrap();
        world.run_for(Duration::ZERO);
        let states = Vec::from_iter(ids.iter().map(|&id| world.core.get_send_state(id).unwrap()));
        let (pending, unconfirmed) = (SendState::Pending, SendState::Unconfirmed);
        assert_eq!(states, [pending.clone(), pending.clone(), unconfirmed.clone(), pending, unconfirmed]);
        world.run_for(30 * SECOND);
        let envelopes = world.relays.publishes.iter().map(|seen| &seen.content.0);
        let payloads = BTreeSet::from_iter(
            (envelopes.filter_map(|envelope| new.decrypt_content(envelope.epoch(), envelope.payload())))
                .flat_map(|content| {
                    content.items.into_iter().map(|item| item.content).chain(content.text.map(|(_, text)| text))
                })
                .map(|payload| String::from_utf8(payload).unwrap()),
        );
        assert_eq!(
            Vec::from_iter(payloads),
            ["item only", "unaware", "with a text"],
            "keeps_history = {keeps_history}"
        );
        assert_eq!((world.list_accepted(&ids).len(), world.has_stored_text("unaware")), (3, keeps_history));
    }
}

#[test]
fn rotation_needs_a_clock_that_agrees_with_a_recent_contact() {
    for step_ms in [-86_400_000, -600_000, 600_000, 86_400_000] {
        let mut world = World::connect(9, 2);
        world.core.suspend(world.time);
        world.run_for(2 * EPOCH_DURATION);
        world.clock_skew_ms = step_ms;
        let error = world.core.rotate_channel(world.get_phone_time(), CHANNEL).map(drop).unwrap_err();
        assert!(matches!(error, Error::UnconfirmedTime) && error.is_retryable(), "step_ms = {step_ms}");
        world.core.resume(world.get_phone_time());
        world.run_for(5 * SECOND);
        let new = world.core.rotate_channel(world.get_phone_time(), CHANNEL).unwrap();
        assert_eq!(new.first_epoch(), Some(world.time.epoch().next()), "step_ms = {step_ms}");
    }
}

#[test]
fn idle_phone_that_is_online_can_rotate_at_any_time() {
    let mut world = World::connect(9, 2);
    world.use_coarse_timers();
    for _ in 0..6 {
        world.run_for(7 * EPOCH_DURATION + 11 * SECOND);
        let new = world.core.rotate_channel(world.time, CHANNEL).unwrap();
        assert_eq!(new.first_epoch(), Some(world.time.epoch().next()));
    }
}

#[test]
fn further_rotations_in_one_epoch_replace_the_first() {
    let mut world = World::connect(9, 2);
    let epoch = world.time.epoch().next();
    let invites = Vec::from_iter((0..20).map(|_| world.core.rotate_channel(world.time, CHANNEL).unwrap()));
    assert!(invites.iter().all(|invite| invite.first_epoch() == Some(epoch)));
    assert!(invites.is_sorted_by(|earlier, later| earlier.expose_secret() < later.expose_secret()));
    assert!(call_client(&world, |client| client.get_invite(CHANNEL)).unwrap() == invites[19]);

    // No greater secret exists for this epoch.
    world.core.apply_rotation(world.time, CHANNEL, &create_rotation(u8::MAX, epoch)).unwrap();
    assert_eq!(world.core.rotate_channel(world.time, CHANNEL).unwrap().first_epoch(), Some(epoch.next()));
}

#[test]
fn losing_secret_of_two_rotations_stands_for_the_latest() {
    for bytes in [[7, 8], [8, 7]] {
        let mut world = World::connect(9, 2);
        let [losing, winning] = [7, 8].map(|byte| create_rotation(byte, world.time.epoch()));
        world.core.suspend(world.time);
        world.core.send_to(world.time, &losing, b"queued").unwrap();
        for byte in bytes {
            world.core.apply_rotation(world.time, CHANNEL, &create_rotation(byte, world.time.epoch())).unwrap();
        }
        world.core.send_to(world.time, &losing, b"later").unwrap();
        assert!(matches!(world.core.join_channel(world.time, "again", &losing), Err(Error::ChannelJoined(_))));
        world.core.resume(world.time);
        world.run_for(5 * SECOND);
        assert_eq!((list_readable(&world, &losing).len(), list_readable(&world, &winning).len()), (0, 2));
    }
}

#[test]
fn message_to_any_secret_of_a_channel_is_in_its_history_and_leaves_under_the_latest() {
    let mut world = World::connect(9, 2);
    let [first, second] =
        [(7, world.time.epoch()), (8, world.time.epoch().next())].map(|(byte, epoch)| create_rotation(byte, epoch));
    world.core.suspend(world.time);
    let early_id = world.core.send_to(world.time, &first, b"before its rotation").unwrap();
    [&first, &second].into_iter().for_each(|invite| world.core.apply_rotation(world.time, CHANNEL, invite).unwrap());
    let late_id = world.core.send_to(world.time, &first, b"after the next").unwrap();
    world.restart_phone();
    world.run_for(EPOCH_DURATION + 2 * SECOND);
    assert_eq!((list_readable(&world, &first).len(), list_readable(&world, &second).len()), (0, 2));
    assert!(world.core.list_history(CHANNEL, 9).unwrap().iter().map(|entry| entry.id).eq([early_id, late_id]));
}

#[test]
fn rotation_by_another_process_outdates_a_message_that_is_under_way() {
    let mut world = World::connect(9, 3);
    let (id, new) = (world.send("racing"), create_rotation(7, world.time.epoch()));
    while world.relays.publishes.is_empty() {
        world.run_for(SECOND / 100);
    }
    call_client(&world, |client| client.apply_rotation(CHANNEL, &new)).unwrap();
    world.run_for(2 * SECOND);
    assert_eq!((world.list_accepted(&[id]).len(), list_readable(&world, &new).len()), (1, 1));
}

#[test]
fn holder_of_a_future_invite_writes_from_its_first_epoch_and_reports_no_unknown_period() {
    let mut world = World::connect(9, 4);
    let epoch = world.time.epoch().next();
    let invites = [7, 8].map(|byte| create_rotation(byte, epoch));
    world.core.join_channel(world.time, "joined", &invites[0]).unwrap();
    world.core.send(world.time, "joined", b"early").unwrap();
    world.core.send_to(world.time, &invites[1], b"early").unwrap();
    world.run_for(EPOCH_DURATION);
    assert!(invites.iter().all(|invite| list_readable(&world, invite) == [("early".into(), epoch)]));
    assert_eq!((world.take_texts().len(), world.core.get_status(world.time).unwrap().unknown_epoch_count), (1, 0));
}

#[test]
fn rotations_count_in_the_order_of_their_epochs_and_bad_ones_are_refused() {
    let mut world = World::connect(9, 5);
    let epoch = world.time.epoch();
    for rotation in [create_rotation(7, epoch.next()), create_rotation(6, epoch.next()), create_rotation(9, epoch)] {
        world.core.apply_rotation(world.time, CHANNEL, &rotation).unwrap();
    }
    assert_eq!(call_client(&world, |client| client.get_invite(CHANNEL)).unwrap(), Invite::from_bytes([7; 32]));
    world.core.join_channel(world.time, "other", &Invite::from_bytes([1; 32])).unwrap();
    let mut apply = |invite: Invite| world.core.apply_rotation(world.time, CHANNEL, &invite).unwrap_err();
    assert!(matches!(apply(Invite::from_bytes([2; 32])), Error::NotARotation));
    assert!(matches!(apply(create_rotation(1, epoch)), Error::ChannelJoined(name) if name == "other"));
    assert!(matches!(apply(create_rotation(2, Epoch(u64::MAX))), Error::RotationTooLate { .. }));
}

#[test]
fn other_devices_follow_a_rotation_an_archiving_and_a_return() {
    let mut world = World::connect(9, 6);
    let mut other_home = world.import_into_new_home();
    let new = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.send("from the first device");
    world.run_for(EPOCH_DURATION);
    let mut later_home = world.import_into_new_home();
    for home in [&mut other_home, &mut later_home] {
        world.swap_home(home);
        world.run_for(5 * SECOND);
        let message = world.core.take_message(None).unwrap().unwrap();
        assert_eq!((&message.payload[..], message.is_own), (&b"from the first device"[..], true));
        assert_eq!(call_client(&world, |client| client.get_invite(CHANNEL)).unwrap().to_code(), new.to_code());
    }
    for is_archived in [true, false] {
        if is_archived {
            world.core.archive_channel(world.time, CHANNEL)
        } else {
            world.core.join_channel(world.time, CHANNEL, &new)
        }
        .unwrap();
        world.run_for(EPOCH_DURATION);
        world.swap_home(&mut other_home);
        world.run_for(5 * SECOND);
        assert_eq!(world.core.get_status(world.time).unwrap().channel_count, u64::from(!is_archived));
    }
}

#[test]
fn archived_channel_keeps_its_history_sends_what_is_queued_and_catches_up_on_a_return() {
    let mut world = World::connect(9, 7);
    let invite = world.invite.clone();
    publish_text(&mut world, &invite, "hello");
    let id = world.send("goodbye");
    world.core.archive_channel(world.time, CHANNEL).unwrap();
    assert!(matches!(world.core.send(world.time, CHANNEL, b""), Err(Error::ChannelArchived(_))));
    world.run_for(SECOND);
    world.relays.subscribes.clear();
    publish_text(&mut world, &invite, "meanwhile");
    world.run_for(2 * EPOCH_DURATION);
    let is_subscribed = world.relays.subscribes.iter().any(|seen| {
        let prefix = invite.derive_tag(Epoch(seen.content.epoch)).prefix();
        let fields = [&seen.content.tags, &seen.content.witness_prefixes];
        fields.iter().any(|field| field.as_chunks().0.contains(prefix.as_bytes()))
    });
    assert_eq!((world.list_accepted(&[id]).len(), is_subscribed), (1, false));
    let history = world.core.list_history(CHANNEL, 9).unwrap();
    assert!(history.iter().map(|entry| &entry.payload[..]).eq([&b"hello"[..], b"goodbye"]));
    let lists =
        call_client(&world, |client| [client.list_channels().unwrap(), client.list_archived_channels().unwrap()]);
    assert_eq!(lists, [vec![], vec![CHANNEL.to_owned()]]);

    world.core.join_channel(world.time, CHANNEL, &invite).unwrap();
    world.run_for(5 * SECOND);
    assert_eq!(world.take_texts(), ["goodbye", "hello", "meanwhile"]);
    world.core.archive_channel(world.time, CHANNEL).unwrap();
    world.core.leave_channel(world.time, CHANNEL).unwrap();
    assert!(matches!(world.core.list_history(CHANNEL, 9), Err(Error::UnknownChannel(_))));
}

#[test]
fn backup_from_before_a_rotation_follows_it_in_a_new_home_and_at_once_in_the_same() {
    let mut world = World::connect(9, 8);
    let (old, mut copy, backup) = (world.invite.clone(), world.copy_home(), world.copy_home());
    let new = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.run_for(EPOCH_DURATION);
    world.swap_home(&mut copy);
    world.run_for(5 * SECOND);
    world.send("from the copy");
    world.run_for(5 * SECOND);

    world.swap_home(&mut copy);
    std::fs::copy(backup.path().join(BACKUP_FILE), world.home.path().join(BACKUP_FILE)).unwrap();
    world.restart_phone();
    assert_eq!(call_client(&world, |client| client.get_invite(CHANNEL)).unwrap().to_code(), new.to_code());
    world.send("from the restored home");
    world.run_for(5 * SECOND);
    assert_eq!(list_readable(&world, &old), []);
    let texts = BTreeSet::from_iter(list_readable(&world, &new).into_iter().map(|(text, _)| text));
    assert_eq!(Vec::from_iter(texts), ["from the copy", "from the restored home"]);
}

#[test]
fn home_without_contacts_follows_the_rotation_of_its_copy() {
    let mut world = World::connect(9, 9);
    let mut other_home = world.copy_home();
    world.swap_home(&mut other_home);
    let new = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.run_for(5 * SECOND);
    world.swap_home(&mut other_home);
    world.run_for(5 * SECOND);
    let invite = call_client(&world, |client| client.get_invite(CHANNEL)).unwrap();
    assert!(invite == new, "the original has the former secret");
}
