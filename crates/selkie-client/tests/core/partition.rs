//! Sending and reading while fewer than four of a tag's stores are reachable.

use std::collections::BTreeSet;
use std::time::Duration;

use selkie_protocol::EPOCH_DURATION;

use crate::relays::Verdict;
use crate::world::World;

const HEAL_TIMEOUT: Duration = Duration::from_secs(5);

/// A phone at the start of an epoch. In this and the next `epoch_count`, one to three stores of its channel are alive.
fn cut_off_stores(epoch_count: u64) -> World {
    let mut world = World::connect(200, 1);
    world.use_coarse_timers();
    world.run_until(world.time.epoch().end_time());
    let roster = world.relays.test.roster().clone();
    for epoch in world.time.epoch().through((world.time + EPOCH_DURATION * epoch_count as u32).epoch()) {
        roster.get_stores(world.invite.derive_tag(epoch).prefix()).ids().take(4).for_each(|id| world.kill_relay(id));
    }
    world.restart_phone();
    world.run_for(Duration::from_secs(3));
    world
}

fn count_envelopes(world: &World) -> usize {
    BTreeSet::from_iter(world.relays.publishes.iter().map(|seen| seen.content.0.id())).len()
}

#[test]
fn partly_stored_messages_stay_pending_and_keep_their_ids_within_the_epoch() {
    let mut world = cut_off_stores(0);
    let ids = world.send_many(20);
    world.run_for(Duration::from_secs(20));
    assert_eq!((world.take_texts().len(), world.list_accepted(&ids).len(), world.relays.publishes.len()), (20, 0, 20));
    world.relays.dead.clear();
    world.run_for(HEAL_TIMEOUT);
    assert_eq!(world.list_accepted(&ids), [world.time.epoch(); 20]);
    assert_eq!((world.take_texts().len(), count_envelopes(&world)), (0, 20));
}

#[test]
fn partly_stored_messages_use_no_later_quota_even_after_a_restart() {
    let (mut world, mut ids) = (cut_off_stores(10), Vec::new());
    // More than the sender holds of other messages.
    for _ in 0..10 {
        assert_eq!(world.get_remaining_quota(), 20);
        ids.extend(world.send_many(15));
        world.run_for(EPOCH_DURATION);
        world.restart_phone();
    }
    world.run_for(Duration::from_secs(10));
    assert_eq!((world.take_texts().len(), world.list_accepted(&ids).len(), count_envelopes(&world)), (150, 0, 150));
}

#[test]
fn repeats_beyond_the_quota_leave_ids_to_new_messages_until_the_epoch_ends() {
    let (mut world, mut ids) = (cut_off_stores(2), Vec::new());
    for _ in 0..2 {
        ids.extend(world.send_many(15));
        world.run_for(EPOCH_DURATION);
    }
    world.relays.dead.clear();
    world.run_for(HEAL_TIMEOUT);
    assert_eq!(world.list_accepted(&ids).len(), 12);
    let new_ids = world.send_many(3);
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.list_accepted(&new_ids).len(), 3);
    world.run_until(world.time.epoch().end_time());
    assert_eq!(world.list_accepted(&ids).len(), 17);
    world.run_for(HEAL_TIMEOUT);
    assert_eq!((world.list_accepted(&ids).len(), world.take_texts().len()), (30, 33));
}

#[test]
fn receipt_of_one_store_among_three_does_not_stop_the_sender() {
    let mut world = cut_off_stores(0);
    world.relays.verdicts.push(Verdict::SignAlone);
    world.send("hello");
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.take_texts(), ["hello"]);
}

#[test]
fn backlog_with_a_stale_root_fetches_one_new_root() {
    let mut world = cut_off_stores(0);
    let ids = world.send_many(20);
    // The phone keeps its newest root until 12 s into the epoch.
    world.run_for(Duration::from_secs(3));
    let tree_request_count = world.relays.tree_requests.len();
    world.relays.dead.clear();
    world.relays.stale_root = Some(world.relays.publishes[0].content.1);
    world.run_for(HEAL_TIMEOUT);
    assert_eq!((world.list_accepted(&ids).len(), world.relays.tree_requests.len()), (20, tree_request_count + 1));
    assert!(world.relays.stale_root == Some(world.relays.publishes[20].content.1));
}

#[test]
fn gaps_that_lack_stores_are_read_rarely_until_the_stores_return() {
    let mut world = cut_off_stores(10);
    world.run_for(EPOCH_DURATION - Duration::from_secs(10));
    world.publish_on_other_side("other side");
    world.run_for(Duration::from_secs(10));
    for _ in 0..9 {
        world.publish_text("keeps the phone active");
        world.run_for(EPOCH_DURATION);
    }
    let read_count = world.list_channel_reads().count();
    assert!((1..60).contains(&read_count), "{read_count} reads");

    world.relays.dead.clear();
    world.relays.other_side_envelope = None;
    world.run_for(Duration::from_secs(8));
    assert!(world.take_texts().contains(&"other side".to_owned()));
}

#[test]
fn gap_that_lacks_stores_is_read_from_each_reachable_one() {
    for seed in 0..8 {
        let mut world = World::connect(15, seed);
        world.core.suspend(world.time);
        world.publish_text("missed");
        world.run_for(Duration::from_secs(1));
        let prefix = world.invite.derive_tag(world.time.epoch()).prefix();
        let stores = Vec::from_iter(world.relays.test.roster().get_stores(prefix).ids());
        // Of the write quorum `stores[..4]`, only the last is reachable.
        stores[..3].iter().for_each(|&store| world.kill_relay(store));
        world.relays.hiding.extend(&stores[4..]);
        world.run_for(2 * EPOCH_DURATION);
        world.core.resume(world.time);
        world.run_for(Duration::from_secs(10));
        assert_eq!(world.take_texts(), ["missed"], "seed {seed}");
    }
}

#[test]
fn idle_phone_reads_its_gaps_within_ten_seconds_of_a_heal() {
    let [mut control, mut world] = [(); 2].map(|()| {
        let mut world = World::connect(7, 1);
        let relay_ids = world.relays.test.list_relay_ids();
        let others = relay_ids.filter(|id| world.relays.proxies.values().all(|proxy| proxy != id));
        Vec::from_iter(others.take(3)).into_iter().for_each(|relay_id| world.kill_relay(relay_id));
        world.run_for(22 * EPOCH_DURATION);
        world
    });
    let has_reads = |world: &mut World, duration_s| {
        let read_count = world.relays.reads.len();
        world.run_for(Duration::from_secs(duration_s));
        world.relays.reads.len() > read_count
    };
    // The gaps are also read again about once a minute, so the heal falls into 30 s in which the control reads nothing.
    let window_index = (0..4).find(|_| !has_reads(&mut control, 30)).expect("the phone reads rarely");
    world.run_for(window_index * Duration::from_secs(30));
    assert!(!has_reads(&mut world, 20));
    world.relays.dead.clear();
    assert!(has_reads(&mut world, 10));
}

#[test]
fn epoch_is_read_at_once_if_its_fanout_fails_just_after_a_heal() {
    let mut world = World::connect(15, 1);
    // The earlier epochs complete first, so that no other gap starts a read.
    world.run_until(world.time.epoch().freeze_time() + Duration::from_secs(15));
    let epoch = world.time.epoch();
    let roster = world.relays.test.roster().clone();
    let stores = roster.get_stores(world.invite.derive_tag(epoch).prefix());
    stores.ids().take(4).for_each(|store| world.kill_relay(store));
    world.restart_phone();
    world.relays.is_completion_blocked = true;
    world.publish_on_other_side("other side");
    world.run_until(epoch.freeze_time());
    world.relays.dead.clear();
    // The send fetches a view that shows the heal.
    world.send("own");
    world.run_for(HEAL_TIMEOUT);
    assert_eq!(world.take_texts(), ["own"]);

    world.relays.refuse_subscriptions();
    world.relays.other_side_envelope = None;
    world.run_for(Duration::from_secs(2));
    assert_eq!(world.take_texts(), ["other side"]);
}

#[test]
fn catch_up_request_waits_while_the_lease_has_ended() {
    let mut world = World::connect(9, 1);
    world.relays.chain.cut_time = Some(world.time);
    world.skip_offline_time(61 * EPOCH_DURATION, &[]);
    world.core.resume(world.time);
    world.core.request_catch_up(world.time);
    world.run_for(Duration::from_secs(20));
    let connectivity = world.core.get_connectivity();
    assert!(connectivity.is_subscribed && !connectivity.is_caught_up, "{connectivity:?}");
    world.relays.chain.cut_time = None;
    world.run_for(2 * HEAL_TIMEOUT);
    assert!(world.core.get_connectivity().is_caught_up);
}

#[test]
fn phone_that_has_seen_a_later_checkpoint_sends_on_the_side_that_lacks_it() {
    for (has_later_bucket, is_restarted) in [(false, false), (true, false), (true, true)] {
        let mut world = World::connect(9, 1);
        let cut_time = world.time;
        world.run_for(2 * EPOCH_DURATION);
        world.core.handle_network_change(world.time);
        world.send_many(has_later_bucket.into());
        world.run_for(Duration::from_secs(5));
        // From here on, the phone reaches only relays that have had no checkpoint since the cut.
        world.relays.chain.cut_time = Some(cut_time);
        world.core.handle_network_change(world.time);
        world.run_for(2 * EPOCH_DURATION);
        if is_restarted {
            world.restart_phone();
        }
        let id = world.send("hello");
        world.run_for(HEAL_TIMEOUT);
        assert_eq!(world.list_accepted(&[id]).len(), 1, "{has_later_bucket}, {is_restarted}");
    }
}
