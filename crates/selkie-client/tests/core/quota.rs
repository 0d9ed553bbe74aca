//! The scripted relays fail every test in which two different envelopes have one nullifier.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use selkie_client::{Error, Membership, SendState};
use selkie_protocol::{EPOCH_DURATION, RejectionCode};

use crate::relays::Verdict;
use crate::world::{CHANNEL, ONE_WAY_DELAY, World};

fn count_nullifiers(world: &World) -> usize {
    world.relays.publishes.iter().map(|seen| seen.content.0.ballot().nullifier).collect::<BTreeSet<_>>().len()
}

/// Pitfall test (quota): Concurrent senders on one identity share its quota, and the excess waits.
#[test]
fn thirty_sends_at_once_leave_as_twenty_and_ten() {
    let mut world = World::connect(9, 1);
    let (epoch, ids) = (world.time.epoch(), world.send_many(30));
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.list_accepted(&ids), [epoch; 20]);
    let refusal = world.core.try_send(world.time, CHANNEL, b"no wait");
    assert!(matches!(refusal, Err(Error::QuotaExhausted { .. })));

    world.run_until(epoch.end_time() + Duration::from_secs(2));
    assert_eq!(world.list_accepted(&ids[20..]), [epoch.next(); 10]);
    assert_eq!((world.get_remaining_quota(), world.take_texts().len()), (10, 30));
}

/// Pitfall test (quota): Two full quotas fit around an epoch boundary.
#[test]
fn twenty_before_and_twenty_after_the_boundary_are_accepted() {
    let mut world = World::connect(9, 2);
    let epoch = world.time.epoch();
    world.run_until(epoch.end_time() - Duration::from_secs(2));
    let mut ids = world.send_many(20);
    world.run_until(epoch.end_time() + Duration::from_millis(1));
    ids.extend(world.send_many(20));
    world.run_for(Duration::from_secs(2));
    assert_eq!(world.list_accepted(&ids), [[epoch; 20], [epoch.next(); 20]].concat());
}

/// Pitfall test (quota): A killed and restarted phone binds no id twice.
#[test]
fn phone_killed_at_random_points_never_reuses_or_wastes_an_id() {
    for seed in 0..8 {
        let mut world = World::new(9, seed, 0);
        let (epoch, mut ids) = (world.time.epoch(), Vec::new());
        for index in 0..20 {
            ids.push(world.send(&index.to_string()));
            world.relays.verdicts.extend(world.rng.random_bool(0.5).then_some(Verdict::StoreWithoutAnswer));
            let uptime = Duration::from_millis(world.rng.random_range(0..900));
            world.run_for(uptime);
            world.restart_phone();
        }
        world.run_for(Duration::from_secs(20));
        assert_eq!(world.list_accepted(&ids), [epoch; 20], "seed {seed}");
        assert_eq!((count_nullifiers(&world), world.take_texts().len()), (20, 20), "seed {seed}");
    }
}

/// Pitfall test (quota): Proving again on a newer root reveals no second share.
#[test]
fn retries_on_newer_roots_keep_one_share() {
    let mut world = World::connect(9, 3);
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::StaleRoot);
    let id = world.send("hello");
    world.run_for(Duration::from_secs(8));
    world.relays.default_verdict = Verdict::Accept;
    world.run_for(Duration::from_secs(3));
    let roots: BTreeSet<_> = world.relays.publishes.iter().map(|seen| seen.content.1).collect();
    assert!(roots.len() > 2);
    assert_eq!((world.list_accepted(&[id]).len(), count_nullifiers(&world)), (1, 1));
}

/// Pitfall test (quota): A wrong phone clock blocks nothing.
#[test]
fn phone_whose_clock_is_five_minutes_off_sends_and_receives() {
    for clock_skew_ms in [-300_000, 300_000] {
        let mut world = World::new(9, 4, clock_skew_ms);
        world.publish_text("theirs");
        let id = world.send("ours");
        world.run_for(Duration::from_secs(2));
        assert_eq!(world.list_accepted(&[id]), [world.time.epoch()]);
        assert_eq!(world.take_texts(), ["ours", "theirs"]);
    }
}

#[test]
fn prepared_send_takes_one_round_trip_even_across_the_boundary() {
    for offset_s in [30, 59, 119] {
        let mut world = World::connect(40, 5);
        world.run_until(world.time.epoch().start_time() + Duration::from_secs(offset_s));
        world.core.prepare(world.time);
        world.run_for(Duration::from_millis(1001));
        let id = world.send("hello");
        world.run_for(ONE_WAY_DELAY);
        assert_eq!(world.relays.publishes.len(), 1, "prepared {offset_s} s into the epoch");
        // The relays take 84 ms, so a second round trip would exceed this.
        world.run_for(ONE_WAY_DELAY + Duration::from_millis(100));
        assert_eq!((world.list_accepted(&[id]).len(), world.relays.publishes.len()), (1, 1));
    }
}

#[test]
fn unreachable_stores_cost_at_most_the_first_id() {
    let mut world = World::connect(40, 6);
    let epoch = world.time.epoch();
    let stores: Vec<_> = world.relays.test.roster().get_stores(world.invite.derive_tag(epoch).prefix()).ids().collect();
    stores.iter().for_each(|&store| world.kill_relay(store));
    let mut ids = world.send_many(1);
    world.run_for(Duration::from_secs(5));
    ids.extend(world.send_many(19));
    world.run_for(Duration::from_secs(20));
    assert!(count_nullifiers(&world) <= 1);

    world.relays.dead.clear();
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.list_accepted(&ids), [epoch; 20]);
}

#[test]
fn unexplained_refusals_leave_half_of_the_quota_alone() {
    let mut world = World::connect(40, 7);
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::NoQuorum);
    world.send_many(8);
    world.run_for(Duration::from_secs(40));
    assert!((9..=10).contains(&count_nullifiers(&world)), "{} ids", count_nullifiers(&world));
}

#[test]
fn removed_member_learns_its_state_and_its_messages_are_rejected() {
    let mut world = World::connect_in_memory(9, 8);
    world.relays.chain.remove_member();
    world.run_for(EPOCH_DURATION);
    let id = world.send("too late");
    world.run_for(Duration::from_secs(2));
    assert!(matches!(world.core.get_send_state(id), Ok(SendState::Rejected { code: RejectionCode::Slashed, .. })));
    assert!(world.relays.publishes.is_empty() && world.relays.proxies.is_empty());
    assert!(matches!(world.core.send(world.time, CHANNEL, b""), Err(Error::Membership(Membership::Slashed))));
}

#[test]
fn removed_members_unanswered_message_ends_as_unconfirmed() {
    let mut world = World::connect(9, 9);
    world.relays.default_verdict = Verdict::StoreWithoutAnswer;
    let id = world.send("stored");
    world.run_for(Duration::from_secs(2));
    world.relays.chain.remove_member();
    world.run_for(3 * EPOCH_DURATION);
    assert_eq!(world.core.get_send_state(id).unwrap(), SendState::Unconfirmed);
    assert_eq!(world.core.get_status(world.time).unwrap().pending_count, 0);
    assert_eq!(world.take_texts(), ["stored"]);
}

#[test]
fn member_that_is_slashed_during_an_attempt_learns_it_before_the_epoch_closes() {
    let mut world = World::connect(9, 9);
    world.relays.default_verdict = Verdict::StoreWithoutAnswer;
    let id = world.send("unanswered");
    world.run_for(Duration::from_secs(1));
    world.relays.chain.remove_member();
    // The next message fetches a root that lacks the member, and then the proxies shut it out.
    world.run_for(Duration::from_secs(4));
    world.send("too late");
    world.run_for(Duration::from_secs(2));
    world.relays.paused.extend(world.relays.test.list_relay_ids());
    world.relays.output.extend(world.relays.proxies.keys().map(|&connection_id| (connection_id, None)));
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.core.get_status(world.time).unwrap().membership, Membership::Slashed);
    assert_eq!(world.core.get_send_state(id).unwrap(), SendState::Unconfirmed);
}
