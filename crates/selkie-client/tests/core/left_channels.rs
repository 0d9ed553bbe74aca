//! What remains of a channel that was left.

use std::time::Duration;

use prost::Message;
use selkie_client::{Error, Invite, MAX_CHANNELS};
use selkie_protocol::{Directory, EPOCH_DURATION, VERSION_5, wire};

use crate::rotation::call_client;
use crate::world::{CHANNEL, World};

const TURN_DURATION: Duration = Duration::from_secs(8);

fn has_stored_secret(world: &World, invite: &Invite) -> bool {
    let mut contents =
        std::fs::read_dir(world.home.path()).unwrap().map(|entry| std::fs::read(entry.unwrap().path()).unwrap());
    contents.any(|content| content.windows(32).any(|window| window == invite.expose_secret()))
}

#[test]
fn left_channel_has_no_secret_in_the_home_and_other_devices_still_follow_its_last_changes() {
    let mut world = World::connect(9, 1);
    let mut other_home = world.copy_home();
    world.core.suspend(world.time);
    let new = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.core.archive_channel(world.time, CHANNEL).unwrap();
    world.core.leave_channel(world.time, CHANNEL).unwrap();
    assert!(!has_stored_secret(&world, &world.invite) && !has_stored_secret(&world, &new));

    world.core.resume(world.time);
    world.run_for(TURN_DURATION);
    world.swap_home(&mut other_home);
    world.run_for(TURN_DURATION);
    let state = call_client(&world, |client| (client.get_invite(CHANNEL), client.list_archived_channels()));
    assert_eq!((state.0.unwrap() == new, state.1.unwrap()), (true, vec![CHANNEL.to_owned()]));
}

#[test]
fn home_with_another_device_keeps_no_left_secret_from_version_5_on() {
    let mut world = World::connect(9, 1);
    let mut other_home = world.import_into_new_home();
    let mut directory = wire::Directory::decode(world.relays.test.directory.encoded().clone()).unwrap();
    let first_epoch = world.time.epoch().0 + 2;
    directory.version_activations.push(wire::VersionActivation { first_epoch, version: VERSION_5 });
    let directory = Directory::decode(&world.relays.test.network, directory.encode_to_vec().into()).unwrap();
    let former_directory = world.relays.chain.restored_directory.replace(directory.into());
    world.run_for(3 * EPOCH_DURATION);
    world.restart_phone();
    world.run_for(TURN_DURATION);
    world.core.suspend(world.time);
    let new = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.core.archive_channel(world.time, CHANNEL).unwrap();
    world.core.leave_channel(world.time, CHANNEL).unwrap();
    assert!(!has_stored_secret(&world, &world.invite) && !has_stored_secret(&world, &new));

    // The relays' own directory lacks the activation, so they would refuse the messages of its roster.
    world.relays.chain.restored_directory = former_directory;
    world.execute_sql("DELETE FROM cache");
    world.restart_phone();
    world.run_for(TURN_DURATION);
    world.swap_home(&mut other_home);
    world.run_for(TURN_DURATION);
    let state = call_client(&world, |client| (client.get_invite(CHANNEL), client.list_archived_channels()));
    assert_eq!((state.0.unwrap() == new, state.1.unwrap()), (true, vec![CHANNEL.to_owned()]));
}

#[test]
#[should_panic(expected = "known issue: the queued record has the secret")]
fn known_issue_home_with_another_device_keeps_a_left_secret_under_version_4_until_it_has_sent_its_archiving() {
    let mut world = World::connect(9, 1);
    world.import_into_new_home();
    world.core.archive_channel(world.time, CHANNEL).unwrap();
    world.core.leave_channel(world.time, CHANNEL).unwrap();
    assert!(!has_stored_secret(&world, &world.invite), "known issue: the queued record has the secret");
}

#[test]
fn channel_that_was_archived_left_and_joined_again_stays_joined() {
    // The archiving has reached the network before the leave, or is still queued.
    for is_sent in [false, true] {
        let mut world = World::connect(9, 2);
        let mut other_home = world.import_into_new_home();
        world.core.archive_channel(world.time, CHANNEL).unwrap();
        if is_sent {
            world.run_for(TURN_DURATION);
        }
        world.core.leave_channel(world.time, CHANNEL).unwrap();
        world.core.join_channel(world.time, CHANNEL, &world.invite.clone()).unwrap();
        for _ in 0..4 {
            world.run_for(4 * TURN_DURATION);
            assert_eq!(world.core.get_status(world.time).unwrap().channel_count, 1, "is_sent = {is_sent}");
            world.swap_home(&mut other_home);
        }
    }
}

#[test]
fn imported_device_has_an_archived_channel_and_follows_the_return_to_it() {
    let mut world = World::connect(9, 1);
    world.core.archive_channel(world.time, CHANNEL).unwrap();
    let mut other_home = world.import_into_new_home();
    world.swap_home(&mut other_home);
    assert_eq!(call_client(&world, |client| client.list_archived_channels()).unwrap(), [CHANNEL]);
    world.swap_home(&mut other_home);
    world.core.join_channel(world.time, CHANNEL, &world.invite.clone()).unwrap();
    world.run_for(TURN_DURATION);
    world.swap_home(&mut other_home);
    world.run_for(TURN_DURATION);
    assert_eq!(world.core.get_status(world.time).unwrap().channel_count, 1);
}

#[test]
fn return_from_the_archive_keeps_the_channel_limit_and_an_import_takes_what_was_exported() {
    let mut world = World::new(5, 3, 0);
    world.core.archive_channel(world.time, CHANNEL).unwrap();
    world.execute_sql(&format!(
        "WITH RECURSIVE numbers (number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < {MAX_CHANNELS})
         INSERT INTO channels (name, secret, joined_local_ms, first_epoch)
         SELECT 'channel-' || number, CAST(printf('%032d', number) AS BLOB), 0, 0 FROM numbers"
    ));
    let result = world.core.join_channel(world.time, CHANNEL, &world.invite.clone());
    assert!(matches!(result, Err(Error::LimitReached { name: "MAX_CHANNELS", .. })));
    assert_eq!(call_client(&world, |client| client.list_archived_channels()).unwrap(), [CHANNEL]);

    // Another device's return to the channel does this.
    world.execute_sql("UPDATE channels SET kind = 'channel', archive_count = 2 WHERE kind = 'archived'");
    let mut new_home = world.import_into_new_home();
    world.swap_home(&mut new_home);
    assert_eq!(call_client(&world, |client| client.list_channels()).unwrap().len(), MAX_CHANNELS + 1);
}
