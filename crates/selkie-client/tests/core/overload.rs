//! What a phone adds to a network that is overloaded or congested.

use std::time::Duration;

use selkie_client::Invite;
use selkie_client::{MessageUid, SendState};
use selkie_protocol::wire::reply;
use selkie_protocol::{Rejection, RejectionCode};

use crate::relays::Verdict;
use crate::world::{Costs, ONE_WAY_DELAY, PROVING_TIME, RESERVATION_TIME, World};

const MESSAGE_COUNT: usize = 15;

/// A phone whose messages have all got `verdict` for 30 s.
fn build_backlog(verdict: Verdict) -> (World, Vec<MessageUid>) {
    let mut world = World::connect(9, 1);
    world.relays.default_verdict = verdict;
    let ids = world.send_many(MESSAGE_COUNT);
    world.run_for(Duration::from_secs(30));
    (world, ids)
}

#[test]
fn failing_messages_share_one_backoff_and_leave_soon_after_the_overload() {
    for (verdict, max_request_count) in [
        (Verdict::Refuse(RejectionCode::Overloaded), MESSAGE_COUNT + 10),
        (Verdict::Refuse(RejectionCode::Timeout), 4 * MESSAGE_COUNT + 20),
        (Verdict::StoreWithoutAnswer, 4 * MESSAGE_COUNT + 20),
    ] {
        let (mut world, ids) = build_backlog(verdict);
        let request_count = world.relays.publishes.len();
        assert!(request_count <= max_request_count, "{request_count} requests");
        world.relays.default_verdict = Verdict::Accept;
        world.run_for(Duration::from_secs(9));
        assert_eq!((world.list_accepted(&ids).len(), world.get_remaining_quota()), (MESSAGE_COUNT, 5));
    }
}

#[test]
fn only_first_requests_have_priority_and_they_do_not_wait_for_the_backlog() {
    let (mut world, _) = build_backlog(Verdict::Refuse(RejectionCode::Overloaded));
    assert_eq!(world.relays.low_priority_count, world.relays.publishes.len() - MESSAGE_COUNT);
    world.relays.default_verdict = Verdict::Accept;
    let id = world.send("new");
    world.run_for(Duration::from_millis(500));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    assert_eq!(world.relays.low_priority_count, world.relays.publishes.len() - MESSAGE_COUNT - 1);
}

#[test]
fn subscriptions_stay_while_all_proxies_are_equally_slow() {
    let mut world = World::connect(9, 2);
    world.queue_delay = Duration::from_millis(800);
    let ids = world.send_many(3);
    world.run_for(Duration::from_secs(15));
    assert_eq!((world.list_accepted(&ids).len(), world.take_texts().len()), (3, 3));
    let epochs: Vec<_> = world.relays.subscribes.iter().map(|seen| seen.content.epoch).collect();
    assert!(epochs.is_sorted_by(|left, right| left < right), "{epochs:?}");
}

#[test]
fn messages_that_follow_a_refusal_wait_without_a_request_or_a_proof() {
    let mut world = World::connect(9, 3);
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::Overloaded);
    let mut ids = world.send_many(1);
    world.run_for(Duration::from_secs(1));
    world.costs = Costs::default();
    ids.extend(world.send_many(MESSAGE_COUNT - 1));
    world.run_for(Duration::from_secs(20));
    assert_eq!((world.costs.proof_count, world.relays.low_priority_count), (0, world.relays.publishes.len() - 1));
    world.relays.default_verdict = Verdict::Accept;
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.list_accepted(&ids).len(), MESSAGE_COUNT);
}

#[test]
fn refused_and_held_messages_are_deferred_until_they_are_accepted() {
    let mut world = World::connect(9, 4);
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::Overloaded);
    let refused_id = world.send("refused");
    world.run_for(PROVING_TIME + RESERVATION_TIME);
    assert!(!world.core.is_deferred(refused_id).unwrap());
    world.run_for(4 * ONE_WAY_DELAY);
    let ids = [refused_id, world.send("held")];
    world.run_for(Duration::ZERO);
    world.restart_phone();
    assert_eq!(ids.map(|id| world.core.is_deferred(id).unwrap()), [true; 2]);
    assert_eq!(ids.map(|id| world.core.get_send_state(id).unwrap()), [SendState::Pending, SendState::Pending]);

    world.relays.default_verdict = Verdict::Accept;
    world.run_for(Duration::from_secs(3));
    assert_eq!((world.list_accepted(&ids).len(), world.relays.retry_count), (2, 3));
    assert_eq!(ids.map(|id| world.core.is_deferred(id).unwrap()), [false; 2]);
}

#[test]
fn refusal_for_the_rate_of_a_channel_defers_all_its_queued_messages() {
    let mut world = World::connect(9, 4);
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::QuotaExceeded);
    // The last five exceed the epoch's quota, so they get no request of their own.
    let ids = world.send_many(25);
    world.run_for(Duration::from_secs(1));
    assert!(ids.iter().all(|&id| world.core.is_deferred(id).unwrap()));
    world.relays.default_verdict = Verdict::Accept;
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.list_accepted(&ids).len(), 20);
}

#[test]
fn one_full_coordinator_defers_nothing() {
    let mut world = World::connect(9, 4);
    world.relays.verdicts = vec![Verdict::Refuse(RejectionCode::Overloaded)];
    let id = world.send("hello");
    while world.relays.publishes.is_empty() {
        world.run_for(ONE_WAY_DELAY);
    }
    world.run_for(2 * ONE_WAY_DELAY);
    assert_eq!((world.relays.publishes.len(), world.core.is_deferred(id).unwrap()), (2, false));
    world.run_for(Duration::from_millis(500));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

#[test]
fn refused_hedge_defers_nothing() {
    let mut world = World::connect(9, 5);
    world.relays.verdicts = vec![Verdict::Refuse(RejectionCode::Overloaded), Verdict::StoreWithoutAnswer];
    let id = world.send("hello");
    while world.relays.publishes.len() < 2 {
        world.run_for(ONE_WAY_DELAY);
    }
    world.run_for(2 * ONE_WAY_DELAY);
    assert_eq!((world.relays.low_priority_count, world.relays.retry_count), (1, 0));
    assert!(!world.core.is_deferred(id).unwrap());
    world.run_for(Duration::from_secs(3));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

#[test]
fn refusal_beside_an_open_hedge_defers_nothing() {
    let mut world = World::connect(9, 5);
    world.relays.verdicts = vec![Verdict::RefuseEarlier, Verdict::StoreWithoutAnswer];
    let id = world.send("hello");
    while world.relays.publishes.len() < 2 {
        world.run_for(ONE_WAY_DELAY);
    }
    world.run_for(4 * ONE_WAY_DELAY);
    assert_eq!((world.relays.publishes.len(), world.core.is_deferred(id).unwrap()), (2, false));
    world.run_for(Duration::from_secs(3));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

#[test]
fn refused_placeholder_defers_nothing_and_leaves_its_message_the_diversion() {
    let mut world = World::connect(9, 4);
    let refusal = Rejection::new(RejectionCode::Overloaded, "scripted");
    world.relays.reservation_answer = Some(reply::Body::Refusal(refusal.into()));
    world.core.prepare(world.get_phone_time());
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.relays.reservations.len(), 2);
    world.relays.reservation_answer = None;
    world.relays.verdicts = vec![Verdict::Refuse(RejectionCode::Overloaded)];
    let id = world.send("hello");
    for _ in 0..40 {
        world.run_for(ONE_WAY_DELAY);
        assert!(!world.core.is_deferred(id).unwrap());
    }
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

#[test]
fn large_messages_without_room_hold_up_no_text_and_leave_once_there_is_room() {
    let mut world = World::connect(9, 1);
    world.relays.default_verdict = Verdict::AcceptTexts;
    let large_ids: Vec<_> = (0..130).map(|index| world.send(&format!("{index:2000}"))).collect();
    world.run_for(Duration::from_secs(10));
    for _ in 0..15 {
        let id = world.send("text");
        world.run_for(Duration::from_secs(1));
        assert_eq!(world.list_accepted(&[id]).len(), 1);
        world.run_for(Duration::from_secs(9));
    }
    assert!(world.relays.publishes.len() < 80, "{} requests", world.relays.publishes.len());
    assert!(world.core.is_deferred(large_ids[0]).unwrap() && world.list_accepted(&large_ids).is_empty());
    world.relays.default_verdict = Verdict::Accept;
    world.run_for(Duration::from_secs(480));
    assert_eq!(world.list_accepted(&large_ids).len(), large_ids.len());
}

#[test]
fn large_message_without_room_holds_up_none_in_another_channel() {
    let mut world = World::connect(9, 1);
    world.relays.default_verdict = Verdict::LackRoom(world.invite.derive_tag(world.time.epoch()));
    let refused_id = world.send(&"x".repeat(20_000));
    world.run_for(Duration::from_secs(5));
    for _ in 0..10 {
        let id = world.core.send_to(world.time, &Invite::generate(&mut world.rng), &[0; 20_000]).unwrap();
        world.run_for(Duration::from_secs(1));
        assert_eq!(world.list_accepted(&[id]).len(), 1);
    }
    assert!(world.core.is_deferred(refused_id).unwrap());
}

#[test]
fn large_messages_without_room_in_many_channels_leave_quota_for_texts() {
    let mut world = World::connect(9, 1);
    world.relays.default_verdict = Verdict::AcceptTexts;
    for _ in 0..30 {
        world.core.send_to(world.time, &Invite::generate(&mut world.rng), &[0; 2000]).unwrap();
    }
    // In the first epoch, and in one that starts with all of them queued.
    for duration_s in [10, 60] {
        world.run_for(Duration::from_secs(duration_s));
        let ids = world.send_many(5);
        world.run_for(Duration::from_secs(3));
        assert_eq!(world.list_accepted(&ids).len(), ids.len(), "after {duration_s} s");
    }
}

#[test]
fn outage_and_one_refusal_after_it_cause_no_long_backoff() {
    for seed in 0..4 {
        let mut world = World::connect(9, seed);
        world.relays.default_verdict = Verdict::Refuse(RejectionCode::NoQuorum);
        let id = world.send("hello");
        world.run_for(Duration::from_secs(4));
        world.relays.default_verdict = Verdict::Accept;
        world.relays.verdicts.push(Verdict::Refuse(RejectionCode::Overloaded));
        world.run_for(Duration::from_secs(3));
        assert_eq!(world.list_accepted(&[id]).len(), 1, "seed {seed}");
    }
}

#[test]
fn relays_that_have_refused_are_dialed_again_if_no_other_is_reachable() {
    for (relay_count, reachable_region) in [(15, "region-0"), (15, "region-1"), (60, "region-0")] {
        let mut world = World::connect(relay_count, 1);
        let relays = &mut world.relays;
        for relay in relays.test.network.genesis.relays() {
            if relay.region == reachable_region { &mut relays.full } else { &mut relays.paused }.insert(relay.id);
        }
        world.restart_phone();
        world.run_for(Duration::from_secs(40));
        world.relays.full.clear();
        world.run_for(Duration::from_secs(30));
        let has_proxy = world.relays.proxies.values().any(|proxy| !world.relays.paused.contains(proxy));
        assert!(has_proxy, "no proxy in {reachable_region} of {relay_count} relays");
    }
}
