//! Several homes of one member. The scripted relays fail the test if two envelopes have one nullifier.

use std::time::Duration;

use selkie_client::{Membership, MessageUid, SendState};
use selkie_protocol::{EPOCH_DURATION, Envelope, RejectionCode};
use selkie_rln::Nullifier;

use crate::rotation::call_client;
use crate::world::{BACKUP_FILE, CHANNEL, World};

fn get_membership(world: &World) -> Membership {
    world.core.get_status(world.time).unwrap().membership
}

#[test]
fn imported_home_sends_at_once_and_the_first_keeps_the_rest_of_the_quota() {
    let mut world = World::connect(9, 1);
    let (mut other_home, epoch) = (world.import_into_new_home(), world.time.epoch());
    for message_count in [3, 5, 12] {
        let ids = world.send_many(message_count);
        world.run_for(Duration::from_secs(12));
        assert_eq!(world.list_accepted(&ids), vec![epoch; message_count]);
        world.swap_home(&mut other_home);
    }
}

#[test]
fn import_keeps_the_read_marks_of_open_and_partly_read_epochs_through_two_devices() {
    for age in [Duration::from_secs(2), 3 * EPOCH_DURATION] {
        let mut world = World::connect(9, 1);
        world.publish_text("read");
        world.run_for(Duration::from_secs(2));
        assert_eq!(world.take_texts(), ["read"]);
        world.publish_text("unread");
        world.run_for(age);
        for _ in 0..2 {
            let mut new_home = world.import_into_new_home();
            world.swap_home(&mut new_home);
            world.run_for(Duration::from_secs(5));
            assert_eq!(world.core.get_status(world.time).unwrap().unread_count, 1, "age = {age:?}");
        }
        assert_eq!(world.take_texts(), ["unread"]);
    }
}

#[test]
fn outdated_root_from_one_relay_hides_no_removal() {
    for is_restarted in [false, true] {
        let mut world = World::connect(9, 1);
        world.run_for(EPOCH_DURATION);
        world.relays.chain.advance(&world.relays.test, world.time);
        world.relays.chain.false_end_time.set(Some(world.time));
        world.relays.chain.end_membership(Membership::Leaving);
        world.run_for(2 * EPOCH_DURATION);
        if is_restarted {
            world.restart_phone();
        }
        world.send("too late");
        world.run_for(Duration::from_secs(5));
        assert!(world.relays.publishes.is_empty() && world.relays.chain.false_end_time.get().is_none());
        assert_eq!(get_membership(&world), Membership::Leaving);
    }
}

#[test]
fn home_on_a_vacated_leaf_finds_the_current_one_and_sends_what_it_has_queued() {
    for (offline_hours, is_imported) in [(1, false), (23, false), (1, true)] {
        let mut world = World::connect(9, 1);
        let mut other_home = if is_imported { world.import_into_new_home() } else { world.copy_home() };
        world.relays.chain.relocate_member();
        // After 22 hours the admission proofs and the path have expired.
        world.skip_offline_time(Duration::from_secs(offline_hours * 3600), &[]);
        world.swap_home(&mut other_home);
        let id = world.send("ours");
        world.publish_text("theirs");
        world.run_for(Duration::from_secs(5));
        assert_eq!((world.list_accepted(&[id]).len(), world.take_texts()), (1, vec!["ours".into(), "theirs".into()]));
    }
}

#[test]
fn member_that_the_tree_lacks_has_the_state_that_the_registry_reports() {
    for membership in [Membership::Leaving, Membership::Refunded, Membership::Unlisted] {
        let mut world = World::connect(9, 1);
        world.relays.chain.end_membership(membership);
        world.run_for(EPOCH_DURATION);
        let id = world.send("too late");
        // Nobody signs that a member is unknown, so that answer needs a repetition after 2 s.
        world.run_for(Duration::from_secs(if membership == Membership::Unlisted { 4 } else { 2 }));
        assert_eq!(get_membership(&world), membership);
        assert_eq!(world.core.get_send_state(id).unwrap(), SendState::Unconfirmed);
    }
}

#[test]
fn another_home_recognizes_the_members_message_but_not_a_copy_of_its_id() {
    let mut world = World::connect(9, 1);
    let mut other_home = world.copy_home();
    let (id, epoch): (MessageUid, _) = (world.send("ours"), world.time.epoch());
    world.run_for(Duration::from_secs(2));
    let payload = world.invite.encrypt(epoch, id, b"forged").unwrap();
    let forged =
        Envelope::new(epoch, world.invite.derive_tag(epoch), payload, Nullifier::from_bytes(&[1; 32]).unwrap());
    world.relays.store_message(world.relays.test.certify(forged.unwrap()).to_wire(), true);
    for _ in 0..2 {
        world.run_for(Duration::from_secs(2));
        let messages = std::iter::from_fn(|| world.core.take_message(None).unwrap());
        let flags: Vec<_> = messages.map(|message| (message.payload, message.is_own)).collect();
        assert_eq!(flags, [(b"forged".to_vec(), false), (b"ours".to_vec(), true)]);
        world.swap_home(&mut other_home);
    }
}

#[test]
fn message_that_one_copy_has_delivered_is_not_rejected_in_the_other() {
    for (is_sent_by_copy, ends_membership) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = World::connect(9, 1);
        world.core.suspend(world.time);
        let id = world.send("once");
        let mut other_home = world.copy_home();
        if is_sent_by_copy {
            world.swap_home(&mut other_home)
        } else {
            world.restart_phone()
        }
        world.run_for(2 * EPOCH_DURATION);
        assert_eq!(world.list_accepted(&[id]).len(), 1);
        if ends_membership {
            world.relays.chain.remove_member();
        }
        world.run_for(EPOCH_DURATION);
        world.swap_home(&mut other_home);
        world.run_for(2 * EPOCH_DURATION);
        let state = world.core.get_send_state(id).unwrap();
        assert!(matches!(state, SendState::Accepted { .. } | SendState::Unconfirmed), "{is_sent_by_copy}: {state:?}");
    }
}

#[test]
fn message_that_a_copy_can_send_is_not_rejected_at_its_first_refusal() {
    let mut world = World::connect(9, 4);
    world.relays.default_verdict = crate::relays::Verdict::Refuse(RejectionCode::BadProof);
    let id = world.send("refused");
    world.run_for(Duration::from_secs(5));
    assert!(!world.relays.publishes.is_empty());
    assert_eq!(world.core.get_send_state(id).unwrap(), SendState::Pending);
}

#[test]
fn imported_device_does_not_deliver_the_repeat_of_a_text_that_was_read() {
    let mut world = World::connect(9, 1);
    world.relays.default_verdict = crate::relays::Verdict::StoreWithoutAnswer;
    let id = world.send("repeated");
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.take_texts(), ["repeated"]);
    world.run_for(2 * EPOCH_DURATION);
    let mut new_home = world.import_into_new_home();
    world.relays.default_verdict = crate::relays::Verdict::Accept;
    world.run_for(EPOCH_DURATION);
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    world.swap_home(&mut new_home);
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.take_texts(), [""; 0]);
}

#[test]
fn backup_in_another_home_sends_nothing_that_its_original_has_stopped() {
    for offline_time in [Duration::ZERO, 10 * EPOCH_DURATION] {
        let mut world = World::connect(9, 1);
        world.core.suspend(world.time);
        let [cancelled, deleted] = ["cancelled", "deleted"].map(|text| world.send(text));
        let kept = world.send("kept");
        let (directory, mut home) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        call_client(&world, |client| {
            client.write_backup(&directory.path().join("backup")).unwrap();
            assert!(client.cancel_message(cancelled).unwrap() && client.delete_message(CHANNEL, deleted).unwrap());
        });
        world.restart_phone();
        world.run_for(Duration::from_secs(5) + offline_time);
        std::fs::copy(directory.path().join("backup"), home.path().join(BACKUP_FILE)).unwrap();
        world.swap_home(&mut home);
        world.run_for(2 * EPOCH_DURATION);
        assert_eq!(world.take_texts(), ["kept"], "after {offline_time:?}");
        assert_eq!(world.list_accepted(&[kept]).len(), 1);
        assert!(
            [cancelled, deleted].iter().all(|&id| world.core.get_send_state(id).unwrap() == SendState::Unconfirmed)
        );
    }
}

#[test]
fn lost_epoch_of_a_published_address_or_of_the_devices_channel_is_reported() {
    for kind in ["published_inbox", "devices"] {
        let mut world = World::connect(9, 1);
        world.core.publish_address(world.time).unwrap();
        world.import_into_new_home();
        let epoch = world.time.epoch().next().0;
        world.run_for(4 * EPOCH_DURATION);
        world.core.suspend(world.time);
        let range = format!("{:016x}{:016x}", epoch.swap_bytes(), (epoch + 1).swap_bytes());
        world.execute_sql(&format!(
            "UPDATE channels SET complete_epochs = x'', lost_epochs = x'{range}' WHERE kind = '{kind}'"
        ));
        assert_eq!(world.core.get_status(world.time).unwrap().lost_epoch_count, 1, "{kind}");
        assert_eq!(call_client(&world, |client| client.list_lost(None)).unwrap().len(), 1, "{kind}");
    }
}
