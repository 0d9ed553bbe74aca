use std::time::Duration;

use rand::RngExt;
use selkie_client::Invite;
use selkie_protocol::{EPOCH_DURATION, Epoch, Tag, TagPrefix};

use crate::world::{Costs, World};

const HOUR: Duration = Duration::from_secs(3600);

fn count_missing_epochs(world: &World) -> u64 {
    world.core.get_status(world.time).unwrap().missing_epoch_count
}

/// Pitfall test (delivery): Changing relays loses and repeats nothing, for an idle phone too.
#[test]
fn resuming_at_another_relay_shows_no_gap_and_no_duplicate() {
    let mut world = World::connect(30, 1);
    let mut expected = Vec::new();
    for index in 0..200 {
        match index {
            20 | 120 => world.kill_relay(world.get_first_proxy()),
            40 => world.kill_relay(world.relays.subscribes.last().unwrap().target),
            60 => _ = world.relays.paused.insert(world.get_first_proxy()),
            80 | 140 => world.core.suspend(world.time),
            110 => world.core.resume(world.time),
            180 => world.restart_phone(),
            _ => {}
        }
        expected.push(format!("{index:03}"));
        world.publish_text(&expected[index]);
        world.run_for(Duration::from_secs(3));
    }
    assert_eq!(world.take_texts(), expected);
    world.run_for(EPOCH_DURATION);
    assert_eq!(count_missing_epochs(&world), 0);
}

#[test]
fn dead_proxy_delays_a_delivery_by_one_resubscription() {
    let mut world = World::connect(30, 2);
    world.kill_relay(world.get_first_proxy());
    world.publish_text("hello");
    world.run_for(Duration::from_millis(75));
    assert_eq!(world.take_texts(), ["hello"]);
}

/// Pitfall test (delivery): Changing relays loses and repeats nothing, for an idle phone too.
#[test]
fn idle_subscription_outlives_its_relays() {
    let mut world = World::connect(30, 3);
    world.run_for(HOUR / 2);
    let current = world.relays.subscribes.iter().rfind(|seen| seen.content.epoch == world.time.epoch().0).unwrap();
    for relay_id in [current.target, current.proxy] {
        world.kill_relay(relay_id);
        world.run_for(Duration::from_secs(1));
        world.publish_text("hello");
        world.run_for(Duration::from_millis(25));
        assert_eq!(world.take_texts(), ["hello"]);
        world.run_for(HOUR / 4);
    }
}

/// Pitfall test (schedules): A connected phone gets what was frozen beyond a partition.
#[test]
fn message_frozen_across_a_partition_arrives_after_the_heal() {
    let mut world = World::connect(30, 4);
    world.relays.is_completion_blocked = true;
    world.publish_on_other_side("other side");
    world.run_for(4 * EPOCH_DURATION);
    world.publish_text("live");
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.take_texts(), ["live"], "a gap holds nothing else up");
    assert!(count_missing_epochs(&world) > 0);

    (world.relays.is_completion_blocked, world.relays.other_side_envelope) = (false, None);
    world.run_for(Duration::from_secs(11));
    assert_eq!((world.take_texts(), count_missing_epochs(&world)), (vec!["other side".to_owned()], 0));
}

#[test]
fn store_that_claims_completeness_hides_nothing() {
    for liar_index in 0..7 {
        let mut world = World::connect(9, 5);
        world.core.suspend(world.time);
        let stores = world.relays.test.roster().get_stores(world.invite.derive_tag(world.time.epoch()).prefix());
        world.relays.hiding.insert(stores.get_member(liar_index).unwrap().id);
        world.publish_text("hello");
        world.run_for(3 * EPOCH_DURATION);
        world.core.resume(world.time);
        world.run_for(Duration::from_secs(1));
        assert_eq!(world.take_texts(), ["hello"], "liar {liar_index}");
    }
}

#[test]
fn uncertified_message_is_not_delivered_and_its_fanout_is_replaced() {
    let mut world = World::connect(9, 6);
    let mut message = world.certify_text(&world.invite.clone(), world.time.epoch(), "forged");
    message.certificate.as_mut().unwrap().signer_mask >>= 1;
    let subscribe_count = world.relays.subscribes.len();
    world.relays.push_everywhere(&message);
    world.publish_text("real");
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.take_texts(), ["real"]);
    assert!(world.relays.subscribes.len() > subscribe_count);
}

#[test]
fn catch_up_on_more_known_messages_than_a_request_can_name_downloads_only_the_missing_ones() {
    let mut world = World::connect(9, 8);
    let (invite, epoch) = (world.invite.clone(), world.time.epoch());
    for index in 0..9000 {
        let message = world.certify_text(&invite, epoch, &index.to_string());
        world.relays.store_message(message, index % 500 > 0);
    }
    world.run_for(Duration::from_secs(1));
    world.core.suspend(world.time);
    world.run_for(2 * EPOCH_DURATION);
    world.relays.reads.clear();
    world.core.resume(world.time);
    world.run_for(Duration::from_secs(1));
    assert_eq!((world.core.get_status(world.time).unwrap().unread_count, count_missing_epochs(&world)), (9000, 0));
    assert!(world.relays.reads.len() <= 10, "{} reads", world.relays.reads.len());
}

#[test]
fn restarted_phone_does_not_download_the_messages_of_an_incomplete_epoch_again() {
    let mut world = World::connect(9, 8);
    let (invite, epoch) = (world.invite.clone(), world.time.epoch());
    for index in 0..20 {
        let message = world.certify_text(&invite, epoch, &format!("{index:60000}"));
        world.relays.store_message(message, index < 19);
    }
    world.run_for(Duration::from_secs(1));
    world.core.suspend(world.time);
    world.run_for(2 * EPOCH_DURATION);
    let start_bytes = world.costs.frame_bytes;
    world.restart_phone();
    world.run_for(Duration::from_secs(5));
    assert_eq!((world.core.get_status(world.time).unwrap().unread_count, count_missing_epochs(&world)), (20, 0));
    let frame_bytes = world.costs.frame_bytes - start_bytes;
    assert!(frame_bytes < 5 * 65_536, "{frame_bytes} bytes");
}

#[test]
fn fifty_channels_catch_up_on_a_day_in_few_round_trips() {
    let mut world = World::new(400, 7, 0);
    let invites: Vec<_> = (0..49).map(|_| Invite::generate(&mut world.rng)).collect();
    for (index, invite) in invites.iter().enumerate() {
        world.core.join_channel(world.time, &index.to_string(), &invite.clone().with_start_time(world.time)).unwrap();
    }
    let (first_epoch, mut messages) = (world.time.epoch(), Vec::new());
    for index in 0..500 {
        let epoch = Epoch(first_epoch.0 + world.rng.random_range(0..1440));
        messages.push(world.certify_text(&invites[index % invites.len()], epoch, &index.to_string()));
    }
    world.skip_offline_time(24 * HOUR + Duration::from_secs(40), &messages);
    world.core.resume(world.time);
    let start_time = world.time;
    while !world.core.get_connectivity().is_caught_up {
        world.run_for(Duration::from_millis(25));
    }
    let duration = world.time.duration_since(start_time);
    println!("{duration:?}, {} reads, {:?}", world.relays.reads.len(), world.costs);
    assert_eq!((world.take_texts().len(), count_missing_epochs(&world)), (500, 0));
    assert!(
        duration <= Duration::from_secs(1) && world.relays.reads.len() <= 300 && world.costs.frame_bytes < 3_000_000
    );
}

/// Returns a phone with 8 channels that has become idle, with its costs reset.
fn create_idle_world(relay_count: usize) -> World {
    let mut world = World::connect(relay_count, 8);
    world.use_coarse_timers();
    for index in 1..8 {
        world
            .core
            .join_channel(world.time, &index.to_string(), &Invite::generate(&mut world.rng).with_start_time(world.time))
            .unwrap();
    }
    world.run_for(HOUR / 4);
    world.costs = Costs::default();
    world
}

/// The first connections expire after 90 minutes at the earliest.
#[test]
fn idle_phone_reads_from_no_store_between_reconnections() {
    let mut world = create_idle_world(20);
    world.run_for(HOUR);
    // In each epoch, the devices' channel adds a tag for the fanout and a prefix for the witness.
    let max_bytes = 33_000 + 60 * (Tag::BYTES + TagPrefix::BYTES);
    assert!(world.costs.wake_up_count <= 13 && world.costs.frame_bytes <= max_bytes, "{:?}", world.costs);
    assert_eq!(world.relays.reads.len(), 0);
}

/// Pitfall test (phones): An idle phone keeps to 40 KB and 14 wake-ups an hour.
#[test]
fn idle_phone_stays_within_its_budget_under_full_churn() {
    check_idle_budget(9);
}

#[test]
#[ignore = "takes about ten minutes"]
fn idle_phone_stays_within_its_budget_among_120_relays() {
    check_idle_budget(120);
}

fn check_idle_budget(relay_count: usize) {
    let mut world = create_idle_world(relay_count);
    let tree_request_count = world.relays.tree_requests.len();
    world.run_for(6 * HOUR);
    let Costs { frame_bytes, wake_up_count, proof_count } = world.costs;
    println!("per hour: {} bytes, {} wake-ups, {} proofs", frame_bytes / 6, wake_up_count / 6, proof_count / 6);
    assert!(frame_bytes <= 6 * 40_000 && wake_up_count / 6 <= 14 && proof_count <= 6 * 2);
    assert_eq!(world.relays.tree_requests.len(), tree_request_count);
}

#[test]
fn failing_database_loses_no_message_and_releases_no_share() {
    let mut world = World::connect(9, 9);
    let id = world.send("ours");
    world.execute_sql(
        "CREATE TRIGGER fail_received BEFORE INSERT ON received BEGIN SELECT raise(FAIL, 'disk full'); END;
         CREATE TRIGGER fail_bindings BEFORE INSERT ON bindings BEGIN SELECT raise(FAIL, 'disk full'); END",
    );
    world.publish_text("theirs");
    world.run_for(2 * EPOCH_DURATION);
    assert!(world.relays.publishes.is_empty() && world.take_texts().is_empty());

    world.execute_sql("DROP TRIGGER fail_received; DROP TRIGGER fail_bindings");
    world.run_for(Duration::from_secs(5));
    assert_eq!((world.list_accepted(&[id]).len(), world.take_texts()), (1, vec!["ours".into(), "theirs".into()]));
}

#[test]
fn paused_proxy_delays_a_delivery_by_one_probe_interval() {
    let mut world = World::connect(30, 10);
    world.relays.paused.insert(world.get_first_proxy());
    world.publish_text("hello");
    world.run_for(Duration::from_millis(4500));
    assert_eq!(world.take_texts(), ["hello"]);
}

#[test]
fn process_that_runs_for_seconds_deletes_messages_after_their_retention() {
    let mut world = World::connect(9, 1);
    world.publish_text("old");
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.take_texts(), ["old"]);
    world.execute_sql("UPDATE received SET time_ms = time_ms - 40 * 86400000, epoch = epoch - 40 * 1440");
    world.restart_phone();
    world.run_for(Duration::from_secs(5));
    world.execute_sql(
        "CREATE TEMP TABLE result (row_count CHECK (row_count = 0)); INSERT INTO result SELECT count(*) FROM received",
    );
}
