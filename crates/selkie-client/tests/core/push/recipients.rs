//! A text wakes every unmuted device of its chat and no other, and its tokens do not depend on its author.

use selkie_client::ContactState;

use super::*;

impl PushPhones {
    fn join_group(&mut self, names: &[&'static str]) {
        self.phones.world.invite = self.phones.world.invite.clone().with_start_time(self.phones.world.time);
        names.iter().for_each(|name| self.enter_group(name));
    }

    fn enter_group(&mut self, name: &'static str) {
        let world = self.phones.open(name);
        world.core.join_channel(world.time, CHANNEL, &world.invite.clone()).unwrap();
    }
}

/// Returns Alice with push and Bob without, who has read her record in epochs that he will not read again.
fn create_group() -> PushPhones {
    let mut all = PushPhones::new(&["alice"]);
    all.join_group(&["alice", "bob"]);
    all.phones.run(&["alice", "bob"]);
    all.phones.world.run_for(5 * EPOCH_DURATION);
    all
}

#[test]
fn token_counts_and_follow_ups_are_the_same_for_every_author() {
    for (other_count, expected_counts) in [(0, &[4][..]), (4, &[16]), (16, &[64]), (64, &[64, 4])] {
        let mut all = create_group();
        for name in ["alice", "bob"] {
            let world = all.phones.open(name);
            world.core.add_push_addresses(world.time, CHANNEL, &list_addresses(other_count)).unwrap();
            let woken = all.list_woken(name, CHANNEL);
            assert_eq!(woken.len(), usize::from(name == "bob"));
            let envelopes = list_envelopes(&all.phones.world);
            let counts = Vec::from_iter(envelopes.iter().map(|envelope| envelope.tokens().as_slice().len()));
            assert_eq!(counts, expected_counts, "{name} with {other_count} other devices");
        }
    }
}

#[test]
fn imported_device_wakes_the_group() {
    let mut all = create_group();
    all.phones.add_device("bob", "laptop");
    assert_eq!(all.list_woken("laptop", CHANNEL), ["alice"]);
}

#[test]
fn device_that_was_imported_with_a_slow_clock_wakes_a_contact() {
    let mut all = PushPhones::new(&["bob"]);
    all.phones.connect("bob", "alice");
    all.phones.run(&["bob", "alice"]);
    all.phones.world.run_for(5 * EPOCH_DURATION);
    let time = all.phones.world.time;
    all.phones.world.time = time - HOUR;
    all.phones.add_device("alice", "laptop");
    all.phones.world.time = time;
    let sql = "SELECT count(*) FROM push_records WHERE origin = 'peer'";
    assert_eq!(open_database(all.phones.open("laptop")).query_row(sql, [], |row| row.get(0)), Ok(1));
    assert_eq!(all.list_woken("laptop", "bob"), ["bob"]);
}

#[test]
fn device_that_gets_a_contact_after_a_long_absence_wakes_it() {
    let mut all = PushPhones::new(&["bob"]);
    all.phones.add_device("alice", "laptop");
    all.phones.run(&["laptop"]);
    all.phones.connect("alice", "bob");
    all.phones.run(&["alice"]);
    all.phones.world.skip_offline_time(200 * HOUR, &[]);
    all.phones.run(&["laptop", "alice"]);
    all.phones.world.run_for(2 * EPOCH_DURATION);
    assert_eq!(all.list_woken("laptop", "bob"), ["bob"]);
}

#[test]
fn member_wakes_the_group_after_a_return_from_the_archive() {
    let mut all = create_group();
    let world = all.phones.open("bob");
    world.core.archive_channel(world.time, CHANNEL).unwrap();
    all.phones.run(&["bob"]);
    all.enter_group("bob");
    assert_eq!(all.list_woken("bob", CHANNEL), ["alice"]);
}

#[test]
fn archived_group_wakes_a_device_again_after_its_return() {
    let mut all = create_group();
    let world = all.phones.open("alice");
    world.core.archive_channel(world.time, CHANNEL).unwrap();
    all.phones.run(&["alice"]);
    assert_eq!(all.list_woken("bob", CHANNEL), [""; 0]);
    all.enter_group("alice");
    all.phones.run(&["alice"]);
    assert_eq!(all.list_woken("bob", CHANNEL), ["alice"]);
}

#[test]
fn text_that_is_queued_at_the_archiving_wakes_the_group() {
    let mut all = create_group();
    all.phones.send("bob", CHANNEL, "goodbye");
    all.phones.world.core.archive_channel(all.phones.world.time, CHANNEL).unwrap();
    all.phones.run(&["bob"]);
    assert_eq!(list_wakes(&all.phones.world, all.handles["alice"]).len(), 1);
}

#[test]
fn leaving_keeps_the_unsent_withdrawal_of_an_archiving_or_an_earlier_leave() {
    for is_archived in [true, false] {
        let mut all = create_group();
        let world = all.phones.open("alice");
        if is_archived {
            world.core.archive_channel(world.time, CHANNEL).unwrap();
        } else {
            world.core.leave_channel(world.time, CHANNEL).unwrap();
            all.enter_group("alice");
        }
        all.phones.world.core.leave_channel(all.phones.world.time, CHANNEL).unwrap();
        all.phones.run(&["alice"]);
        assert_eq!(all.list_woken("bob", CHANNEL), [""; 0], "is_archived = {is_archived}");
    }
}

#[test]
fn home_that_has_lost_its_own_record_still_withdraws_it() {
    for action in ["mute", "leave", "archive"] {
        let mut all = create_group();
        let world = all.phones.open("alice");
        // A restore and a rebuild have this effect.
        world.execute_sql("DELETE FROM push_records WHERE origin = 'device'");
        match action {
            "mute" => world.core.set_muted(world.time, CHANNEL, true).unwrap(),
            "leave" => world.core.leave_channel(world.time, CHANNEL).unwrap(),
            _ => world.core.archive_channel(world.time, CHANNEL).unwrap(),
        }
        all.phones.run(&["alice"]);
        assert_eq!(all.list_woken("bob", CHANNEL), [""; 0], "{action}");
    }
}

#[test]
fn rotation_on_the_laptop_keeps_the_suspended_phone_woken() {
    let mut all = create_group();
    all.phones.add_device("alice", "laptop");
    all.phones.run(&["laptop"]);
    let world = all.phones.open("bob");
    world.run_for(Duration::from_secs(5));
    let invite = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    let world = all.phones.open("laptop");
    world.core.apply_rotation(world.time, CHANNEL, &invite).unwrap();
    world.run_for(2 * EPOCH_DURATION);
    all.phones.run(&["bob"]);
    all.phones.send("bob", CHANNEL, "rotated");
    all.phones.run(&["bob"]);
    assert_eq!(all.list_shown("alice"), ["friends: rotated"]);
}

#[test]
fn acceptance_without_a_text_wakes_the_inviter() {
    let mut all = PushPhones::new(&["alice"]);
    let code = all.phones.invite("alice", "bob");
    all.phones.accept("bob", "alice", &code);
    all.phones.run(&["bob"]);
    assert_eq!(list_wakes(&all.phones.world, all.handles["alice"]).len(), 1);
    all.phones.world.run_for(3 * EPOCH_DURATION);
    assert_eq!(all.wake("alice"), PushResult { is_complete: true, ..PushResult::default() });
    assert_eq!(all.phones.world.core.list_contacts().unwrap()[0].state, ContactState::Active);
}

#[test]
fn flush_gives_follow_ups_the_ids_that_are_kept_for_texts() {
    let mut world = create_world(9, 9);
    world.core.add_push_addresses(world.time, CHANNEL, &list_addresses(200)).unwrap();
    world.send_many(12);
    world.run_for(Duration::from_secs(15));
    world.core.flush_follow_ups(world.time).unwrap();
    world.run_for(Duration::from_secs(5));
    let envelopes = list_envelopes(&world);
    let handles = BTreeSet::from_iter(envelopes.iter().flat_map(open_tokens).map(|content| content.handle));
    assert_eq!((handles.len(), envelopes.len()), (200, 15));
    assert!(envelopes.iter().all(|envelope| envelope.epoch() == envelopes[0].epoch()));
}

#[test]
#[should_panic(expected = "known issue: the request has no token")]
fn known_issue_request_to_an_address_from_before_the_registration_wakes_nobody() {
    let mut all = PushPhones::new(&[]);
    let world = all.phones.open("alice");
    let address = world.core.publish_address(world.time).unwrap();
    all.register("alice");
    all.phones.run(&["alice"]);
    let world = all.phones.open("bob");
    let id = world.core.request_contact(world.time, "alice", &address, b"request").unwrap();
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    let has_token = list_envelopes(world).iter().any(|envelope| !open_tokens(envelope).is_empty());
    assert!(has_token, "known issue: the request has no token");
}

/// A week after a block, the handle in an earlier code is gone too.
#[test]
#[should_panic(expected = "known issue: the code has no live handle")]
fn known_issue_acceptance_of_an_invite_without_a_live_handle_wakes_nobody() {
    let mut all = PushPhones::new(&[]);
    let code = all.phones.invite("alice", "bob");
    all.register("alice");
    all.phones.run(&["alice"]);
    all.phones.accept("bob", "alice", &code);
    all.phones.run(&["bob"]);
    let wakes = list_wakes(&all.phones.world, all.handles["alice"]);
    assert!(!wakes.is_empty(), "known issue: the code has no live handle");
}

#[test]
fn first_text_after_a_rotation_wakes_a_member_that_has_applied_the_code_meanwhile() {
    let mut all = create_group();
    all.phones.run(&["bob"]);
    let world = &mut all.phones.world;
    let invite = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.send("just the two of us");
    world.run_for(Duration::from_secs(1));
    let world = all.phones.open("alice");
    world.core.apply_rotation(world.time, CHANNEL, &invite).unwrap();
    world.run_for(Duration::from_secs(3));
    world.run_until(invite.first_epoch().unwrap().start_time() - Duration::from_secs(20));
    // Bob's text is accepted before her record.
    all.phones.open("bob").run_for(Duration::from_secs(25));
    all.phones.run(&["alice", "bob"]);
    assert_eq!(all.list_shown("alice"), [format!("{CHANNEL}: just the two of us")]);
}

#[test]
fn follow_ups_name_each_epoch_of_a_backlog() {
    for text_count in [45, 130] {
        let mut world = create_world(9, 9);
        world.use_coarse_timers();
        let addresses = list_addresses(65);
        world.core.add_push_addresses(world.time, CHANNEL, &addresses).unwrap();
        let ids = world.send_many(text_count);
        world.run_for(10 * EPOCH_DURATION);
        let epochs = world.list_accepted(&ids);
        let woken_epochs = BTreeSet::from_iter(list_wakes(&world, addresses[64].handle).iter().map(|wake| wake.epoch));
        assert_eq!((epochs.len(), woken_epochs), (text_count, BTreeSet::from_iter(epochs)));
    }
}
