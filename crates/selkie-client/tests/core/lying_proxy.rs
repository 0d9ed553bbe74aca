//! A proxy that answers every probe, and lies about something else.

use std::time::Duration;

use selkie_client::SendState;
use selkie_protocol::{EPOCH_DURATION, RejectionCode, wire};

use crate::relays::Verdict;
use crate::world::World;

#[test]
fn forged_final_refusals_reject_no_message() {
    for (relay_count, seed) in [9, 30].into_iter().flat_map(|count| (0..6).map(move |seed| (count, seed))) {
        let mut world = World::connect_in_memory(relay_count, seed);
        // The first message fetches the root, and leaves the phone with the proxies that the tag needs.
        world.send("first");
        world.run_for(Duration::from_secs(1));
        world.relays.withholding_proxy = Some((world.relays.publishes[0].proxy, Some(RejectionCode::BadProof)));
        let id = world.send("second");
        world.run_for(Duration::from_secs(10));
        assert_eq!(world.take_texts(), ["first", "second"], "{relay_count} relays, seed {seed}");
        let state = world.core.get_send_state(id).unwrap();
        assert!(!matches!(state, SendState::Rejected { .. }), "{relay_count} relays, seed {seed}: {state:?}");
    }
}

#[test]
fn false_directory_delta_costs_only_a_connection() {
    let mut world = World::connect(9, 1);
    let (liar, length) = (world.get_first_proxy(), world.relays.test.directory.encoded().len() as u32);
    // It appends an unknown field, so the result is a well-formed directory.
    let delta = wire::DirectoryDelta { lengths: vec![length, 0, 3], inserted: vec![0xf8, 0x07, 1].into() };
    let view = wire::View { directory_delta: Some(delta), ..world.relays.build_view(world.time, liar) };
    world.relays.false_view = Some((liar, view));
    world.restart_phone();
    let id = world.send("hello");
    world.run_for(Duration::from_secs(3));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    assert!(world.relays.proxies.values().all(|&proxy| proxy != liar));
}

#[test]
fn withheld_replies_hide_no_message() {
    for code in [None, Some(RejectionCode::Overloaded), Some(RejectionCode::Unreachable)] {
        let mut world = World::connect(30, 1);
        world.relays.withholding_proxy = Some((world.relays.subscribes[0].proxy, code));
        for _ in 0..5 {
            world.publish_text("hello");
            world.run_for(2 * EPOCH_DURATION);
            assert_eq!(world.take_texts(), ["hello"], "refusal {code:?}");
        }
    }
}

#[test]
fn false_bad_epoch_refusal_does_not_promote_a_withholding_standby() {
    for seed in 0..6 {
        let mut world = World::connect(30, seed);
        let standby = *world.relays.proxies.values().last().unwrap();
        world.relays.verdicts.push(Verdict::Refuse(RejectionCode::BadEpoch));
        world.send("ours");
        world.run_for(Duration::from_secs(2));
        assert_eq!(world.take_texts(), ["ours"]);

        world.relays.withholding_proxy = Some((standby, None));
        world.run_for(2 * EPOCH_DURATION);
        world.publish_text("theirs");
        world.run_for(2 * EPOCH_DURATION);
        assert_eq!(world.take_texts(), ["theirs"], "seed {seed}");
    }
}

#[test]
fn false_time_after_a_restore_reuses_no_id() {
    for seed in 0..6 {
        let mut world = World::connect(9, seed);
        let liar = world.get_first_proxy();
        let old_view = world.relays.build_view(world.time, liar);
        world.run_for(EPOCH_DURATION);
        let (used_epoch, ids) = (world.time.epoch(), world.send_many(20));
        world.run_for(Duration::from_secs(5));
        assert_eq!(world.list_accepted(&ids), [used_epoch; 20]);

        world.relays.false_view = Some((liar, old_view));
        world.execute_sql("DELETE FROM bindings");
        world.restart_phone();
        world.run_for(Duration::from_secs(1));
        world.relays.false_view = None;
        world.core.handle_network_change(world.time);
        let id = world.send("after the restore");
        world.run_for(EPOCH_DURATION);
        assert_eq!(world.list_accepted(&[id]), [used_epoch.next()], "seed {seed}");
    }
}

#[test]
fn false_time_leaves_no_root_of_its_own_for_a_later_epoch() {
    let mut world = World::connect(9, 1);
    world.run_for(EPOCH_DURATION);
    let (liar, false_time) = (world.get_first_proxy(), world.time + 2 * EPOCH_DURATION);
    world.relays.false_view = Some((liar, world.relays.build_view(false_time, liar)));
    // The refusals make the phone ask for a view while its message is pending.
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::NoQuorum);
    world.send("at the false time");
    world.run_for(Duration::from_secs(2));
    (world.relays.false_view, world.relays.default_verdict) = (None, Verdict::Accept);

    world.run_until(false_time);
    world.send("at the true time");
    world.run_for(Duration::from_secs(2));
    let (envelope, root) = &world.relays.publishes.last().unwrap().content;
    assert_eq!(envelope.epoch(), false_time.epoch());
    assert!(*root == world.relays.chain.get_epoch_root(false_time.epoch()));
}

#[test]
fn time_from_before_the_checkpoint_delays_no_message() {
    let mut world = World::connect(9, 1);
    world.run_for(10 * EPOCH_DURATION);
    let liar = world.get_first_proxy();
    world.relays.false_view = Some((liar, world.relays.build_view(world.time - 4 * EPOCH_DURATION, liar)));
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::NoQuorum);
    let id = world.send("hello");
    world.run_for(Duration::from_secs(2));
    (world.relays.false_view, world.relays.default_verdict) = (None, Verdict::Accept);
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.list_accepted(&[id]).len(), 1);

    // The phone distrusts the liar, which would otherwise carry some of the later messages.
    world.relays.publishes.clear();
    for _ in 0..3 {
        world.send_many(5);
        world.run_for(EPOCH_DURATION);
    }
    assert!(world.relays.publishes.len() >= 15 && world.relays.publishes.iter().all(|seen| seen.proxy != liar));
}

#[test]
fn withheld_or_forged_answers_only_delay_an_acceptance() {
    let codes = [RejectionCode::BadProof, RejectionCode::StaleRoot, RejectionCode::Unreachable];
    for code in codes.map(Some).into_iter().chain([None]) {
        for (relay_count, seed) in [9, 20, 30].into_iter().flat_map(|count| (0..6).map(move |seed| (count, seed))) {
            let mut world = World::connect(relay_count, seed);
            world.send("first");
            world.run_for(Duration::from_secs(1));
            world.relays.withholding_proxy = Some((world.relays.publishes[0].proxy, code));
            let id = world.send("second");
            world.run_for(Duration::from_secs(15));
            assert_eq!(world.list_accepted(&[id]).len(), 1, "refusal {code:?}, {relay_count} relays, seed {seed}");
        }
    }
}

#[test]
fn lying_second_hop_only_delays_an_acceptance() {
    let codes =
        [RejectionCode::BadProof, RejectionCode::Malformed, RejectionCode::Overloaded, RejectionCode::Unreachable];
    for (code, seed) in codes.map(Some).into_iter().chain([None]).cycle().zip(0..15) {
        let mut world = World::connect(20, seed);
        world.send_many(5);
        world.run_for(Duration::from_secs(3));
        let liar = world.relays.publishes.iter().find(|seen| seen.sender != seen.proxy).unwrap().sender;
        world.relays.withholding_hop = Some((liar, code));
        let (proxies, ids) = (world.relays.proxies.clone(), world.send_many(15));
        world.run_for(Duration::from_secs(15));
        assert_eq!(world.list_accepted(&ids).len(), 15, "refusal {code:?}, seed {seed}");
        assert_eq!(world.relays.proxies, proxies, "refusal {code:?}, seed {seed}");
    }
}

#[test]
fn forged_refusal_is_not_confirmed_by_a_later_one_for_another_cause() {
    for seed in 0..6 {
        let mut world = World::connect_in_memory(9, seed);
        world.send("first");
        world.run_for(Duration::from_secs(1));
        world.relays.withholding_proxy = Some((world.relays.publishes[0].proxy, Some(RejectionCode::BadProof)));
        world.relays.verdicts.push(Verdict::Accept);
        world.relays.default_verdict = Verdict::Refuse(RejectionCode::Slashed);
        let id = world.send("stored");
        world.run_for(Duration::from_secs(10));
        assert!(!matches!(world.core.get_send_state(id).unwrap(), SendState::Rejected { .. }), "seed {seed}");
    }
}

#[test]
fn restored_phone_with_a_wrong_clock_takes_the_time_from_two_proxies() {
    let mut world = World::new(9, 1, -300_000);
    world.restart_phone();
    let (epoch, id) = (world.time.epoch(), world.send("hello"));
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.list_accepted(&[id]), [epoch]);
}

#[test]
fn false_future_time_gets_no_share_even_if_the_phones_clock_agrees() {
    let lead = 30 * EPOCH_DURATION;
    for (seed, clock_skew_ms) in (0..8).zip([0, lead.as_millis() as i64].into_iter().cycle()) {
        let mut world = World::new(9, seed, clock_skew_ms);
        let id = world.send("hello");
        world.run_for(Duration::from_millis(10));
        let liar = world.get_first_proxy();
        world.relays.chain.advance(&world.relays.test, world.time);
        world.relays.false_view = Some((liar, world.relays.build_view(world.time + lead, liar)));
        world.run_for(Duration::from_secs(5));
        let epoch = world.time.epoch();
        assert!(world.relays.publishes.iter().all(|seen| seen.content.0.epoch() == epoch), "seed {seed}");
        assert_eq!(world.list_accepted(&[id]), [epoch], "seed {seed}");
    }
}

#[test]
fn proxy_that_refuses_everything_is_replaced_although_the_standby_is_suspected() {
    let mut world = World::connect(9, 1);
    let (liar, standby) = (world.get_first_proxy(), *world.relays.proxies.values().last().unwrap());
    world.relays.false_view = Some((standby, world.relays.build_view(world.time - EPOCH_DURATION, standby)));
    // The blocked message makes the phone poll both views, and no third proxy can connect.
    world.relays.dead = world.relays.test.roster().relays().iter().map(|relay| relay.id).collect();
    world.relays.dead.retain(|relay_id| ![liar, standby].contains(relay_id));
    world.send("ours");
    world.run_for(Duration::from_secs(3));
    world.relays.false_view = None;
    world.run_for(Duration::from_secs(5));

    world.relays.dead.clear();
    world.relays.withholding_proxy = Some((liar, Some(RejectionCode::Overloaded)));
    world.run_for(2 * EPOCH_DURATION);
    world.publish_text("theirs");
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.take_texts(), ["ours", "theirs"]);
}

#[test]
fn first_proxy_that_withholds_the_tree_does_not_prevent_an_admission() {
    for (code, seed) in [None, Some(RejectionCode::Unreachable)].into_iter().cycle().zip(0..6) {
        let mut world = World::new(9, seed, 0);
        let id = world.send("hello");
        world.run_for(Duration::from_millis(10));
        world.relays.withholding_proxy = Some((world.get_first_proxy(), code));
        world.run_for(Duration::from_secs(10));
        assert_eq!(world.list_accepted(&[id]).len(), 1, "refusal {code:?}, seed {seed}");
    }
}

/// Only the next reply shows the gap, and that is the fanout's completion.
#[test]
fn last_delivery_that_a_proxy_drops_arrives_within_forty_seconds_of_its_epoch() {
    for seed in 0..4 {
        let mut world = World::connect(9, seed);
        world.relays.withholding_proxy = Some((world.get_first_proxy(), None));
        world.publish_text("dropped");
        world.run_for(Duration::from_secs(2));
        world.relays.withholding_proxy = None;
        world.run_until(world.time.epoch().end_time() + Duration::from_secs(40));
        assert_eq!(world.take_texts(), ["dropped"], "seed {seed}");
    }
}

#[test]
fn share_avoids_the_proxy_that_has_withheld_its_reservation() {
    let mut withheld_count = 0;
    for seed in 0..6 {
        let mut world = World::connect(9, seed);
        world.send("first");
        world.run_for(Duration::from_secs(1));
        let liar = world.relays.publishes[0].proxy;
        world.relays.withholding_proxy = Some((liar, None));
        let id = world.send("second");
        world.run_for(Duration::from_secs(1));
        assert_eq!((world.list_accepted(&[id]).len(), world.relays.publishes.len()), (1, 2), "seed {seed}");
        withheld_count += usize::from(world.relays.reservations[1].proxy == liar);
    }
    assert!(withheld_count >= 3, "{withheld_count}");
}
