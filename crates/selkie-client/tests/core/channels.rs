//! Where a joined channel starts, what expires unread, and what leaving deletes.

use std::sync::Arc;
use std::time::Duration;

use selkie_client::{Client, Clock, Environment, Error, Invite};
use selkie_protocol::{EPOCH_DURATION, RejectionCode, Timestamp};

use crate::relays::Verdict;
use crate::world::{CHANNEL, World};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

pub struct FixedClock(pub Timestamp);

impl Clock for FixedClock {
    fn get_time(&self) -> Timestamp {
        self.0
    }
}

fn publish_text(world: &mut World, invite: &Invite, text: &str) {
    let message = world.certify_text(invite, world.time.epoch(), text);
    world.relays.store_message(message, true);
}

#[tokio::test]
async fn joiner_reads_from_the_time_of_its_invite() {
    for (inviter_skew, joiner_skew) in
        [(Duration::ZERO, Duration::ZERO), (HOUR, Duration::ZERO), (Duration::ZERO, HOUR)]
    {
        let mut world = World::connect(9, 1);
        let clock = Arc::new(FixedClock(world.time + inviter_skew));
        let environment = Environment { clock, ..Environment::new(world.relays.test.network.clone()) };
        let invite = Client::open_with(None, environment).unwrap().create_channel("new").unwrap();
        publish_text(&mut world, &invite, "hi");
        world.run_for(10 * EPOCH_DURATION);
        world.core.join_channel(world.time + joiner_skew, "new", &invite.to_code().parse().unwrap()).unwrap();
        world.restart_phone();
        world.run_for(2 * SECOND);
        assert_eq!(world.take_texts(), ["hi"], "inviter_skew = {inviter_skew:?}, joiner_skew = {joiner_skew:?}");
    }
}

#[test]
fn undated_invite_reads_the_whole_retention() {
    let mut world = World::connect(9, 1);
    let invite = Invite::from_bytes([2; 32]);
    publish_text(&mut world, &invite, "hi");
    world.run_for(10 * EPOCH_DURATION);
    world.core.join_channel(world.time, "derived", &invite).unwrap();
    world.run_for(2 * SECOND);
    assert_eq!(world.take_texts(), ["hi"]);
}

#[test]
fn join_under_a_fast_clock_skips_nothing() {
    // In the second case the join's false time has passed by the next connection, so nothing shows that it was false.
    for (mut world, offline_duration) in [(World::new(9, 2, 0), 5 * EPOCH_DURATION), (World::connect(9, 2), 2 * HOUR)] {
        let invite = Invite::generate(&mut world.rng);
        world.core.suspend(world.time);
        world.core.join_channel(world.time + HOUR, "second", &invite).unwrap();
        publish_text(&mut world, &invite, "early");
        world.run_for(offline_duration);
        world.restart_phone();
        world.run_for(2 * SECOND);
        publish_text(&mut world, &invite, "live");
        world.run_for(SECOND);
        assert_eq!(world.take_texts(), ["early", "live"], "offline_duration = {offline_duration:?}");
    }
}

#[test]
fn leaving_stops_the_queued_messages_of_that_channel_only() {
    let mut world = World::connect(9, 3);
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::Overloaded);
    let (ids, other_invite) = (world.send_many(3), Invite::generate(&mut world.rng));
    let other_id = world.core.send_to(world.time, &other_invite, b"other").unwrap();
    world.run_for(SECOND);
    world.core.leave_channel(world.time, CHANNEL).unwrap();
    world.run_for(SECOND / 10);
    world.relays.publishes.clear();
    world.relays.default_verdict = Verdict::Accept;
    world.run_for(2 * EPOCH_DURATION);
    assert_eq!((world.relays.publishes.len(), world.list_accepted(&[other_id]).len()), (1, 1));
    assert!(matches!(world.core.get_send_state(ids[0]), Err(Error::UnknownMessage)));
}

#[test]
fn phone_that_returns_after_the_retention_reports_the_expired_epochs() {
    let mut world = World::connect(9, 4);
    let retention = world.relays.test.network.parameters().retention();
    world.run_for(2 * EPOCH_DURATION);
    world.core.suspend(world.time);
    world.run_for(SECOND);
    assert_eq!(world.core.get_status(world.time + 2 * retention).unwrap().expired_epoch_count, 0);

    world.skip_offline_time(retention + 9 * EPOCH_DURATION, &[]);
    world.core.resume(world.time);
    world.run_for(5 * SECOND);
    let status = world.core.get_status(world.time).unwrap();
    assert_eq!((status.expired_epoch_count, status.missing_epoch_count), (10, 0));
}

#[test]
fn running_phone_deletes_what_was_read_once_it_is_older_than_the_history_retention() {
    let mut world = World::connect(9, 1);
    world.execute_sql("UPDATE device SET history_retention_ms = 5 * 60000");
    world.publish_text("read");
    world.send("sent");
    world.run_for(2 * SECOND);
    assert_eq!(world.take_texts().len(), 2);
    world.publish_text("unread");
    // An idle phone learns the time every five minutes, and an epoch freezes after it has ended.
    let counts = [4, 11].map(|epoch_count| {
        world.run_for(epoch_count * EPOCH_DURATION);
        world.core.list_history(CHANNEL, 9).unwrap().len()
    });
    assert_eq!(counts, [3, 1]);
    world.restart_phone();
    world.run_for(2 * SECOND);
    assert_eq!(world.take_texts(), ["unread"]);
}
