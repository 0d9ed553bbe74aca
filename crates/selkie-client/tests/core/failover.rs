use std::time::Duration;

use rand::seq::IndexedRandom;
use selkie_client::SendState;
use selkie_protocol::{RejectionCode, wire};

use crate::relays::Verdict;
use crate::world::{RESERVATION_TIME, World};

#[test]
fn every_send_is_accepted_within_two_seconds_with_a_tenth_of_the_relays_dead_or_paused() {
    for seed in 0..20 {
        let mut world = World::connect(30, seed);
        let relay_ids: Vec<_> = world.relays.test.roster().relays().iter().map(|relay| relay.id).collect();
        let failed: Vec<_> = relay_ids.sample(&mut world.rng, 2).copied().chain([world.get_first_proxy()]).collect();
        match seed % 2 {
            0 => failed.into_iter().for_each(|relay_id| world.kill_relay(relay_id)),
            _ => world.relays.paused.extend(failed),
        }
        for index in 0..10 {
            let id = world.send("hello");
            world.run_for(Duration::from_secs(2));
            assert_eq!(world.list_accepted(&[id]).len(), 1, "seed {seed}, message {index}");
        }
        assert_eq!((world.get_remaining_quota(), world.take_texts().len()), (10, 10), "seed {seed}");
    }
}

/// Pitfall test (delivery): A retry delivers once, and `Rejected` means never.
#[test]
fn lost_acknowledgement_and_a_retry_elsewhere_give_one_delivery() {
    let mut world = World::connect(9, 1);
    world.relays.verdicts.push(Verdict::StoreWithoutAnswer);
    let id = world.send("hello");
    world.run_for(Duration::from_secs(2));
    let [first, second] = &world.relays.publishes[..] else { panic!("expected two requests") };
    assert!(first.target != second.target && first.content == second.content);
    assert_eq!((world.list_accepted(&[id]).len(), world.take_texts()), (1, vec!["hello".to_owned()]));
}

#[test]
fn retry_in_the_next_epoch_gives_one_delivery() {
    let mut world = World::connect(9, 2);
    world.relays.default_verdict = Verdict::StoreWithoutAnswer;
    let (epoch, id) = (world.time.epoch(), world.send("hello"));
    world.run_until(epoch.close_time());
    world.relays.default_verdict = Verdict::Accept;
    world.run_for(Duration::from_secs(5));
    assert_eq!((world.list_accepted(&[id]), world.take_texts()), (vec![epoch.next()], vec!["hello".to_owned()]));
}

#[test]
fn one_lying_coordinator_neither_accepts_nor_rejects_a_message() {
    for lie in [
        Verdict::ForgeAcceptance,
        Verdict::Refuse(RejectionCode::Slashed),
        Verdict::Refuse(RejectionCode::NullifierUsed),
    ] {
        let mut world = World::connect(9, 3);
        world.relays.verdicts.push(lie);
        let id = world.send("hello");
        world.run_for(Duration::from_secs(1));
        assert_eq!(
            (world.list_accepted(&[id]).len(), world.take_texts().len(), world.get_remaining_quota()),
            (1, 1, 19)
        );
    }
}

/// Pitfall test (delivery): A retry delivers once, and `Rejected` means never.
#[test]
fn final_rejection_is_reported_only_if_no_attempt_can_be_stored() {
    let mut world = World::connect_in_memory(9, 4);
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::BadProof);
    let refused_id = world.send("refused");
    world.run_for(Duration::from_secs(1));
    assert!(matches!(
        world.core.get_send_state(refused_id),
        Ok(SendState::Rejected { code: RejectionCode::BadProof, .. })
    ));

    world.relays.verdicts.push(Verdict::StoreWithoutAnswer);
    let stored_id = world.send("stored");
    world.run_for(Duration::from_secs(120));
    assert_eq!(world.core.get_send_state(stored_id).unwrap(), SendState::Pending);
    assert_eq!(world.take_texts(), ["stored"]);
}

#[test]
fn overload_is_retried_with_backoff() {
    let mut world = World::connect(9, 5);
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::Overloaded);
    let id = world.send("hello");
    world.run_for(Duration::from_secs(20));
    assert!(world.relays.publishes.len() < 10);
    world.relays.default_verdict = Verdict::Accept;
    world.run_for(Duration::from_secs(9));
    assert_eq!((world.list_accepted(&[id]).len(), world.get_remaining_quota()), (1, 19));
}

#[test]
fn network_change_and_restart_reuse_the_admission_proofs() {
    let mut world = World::connect(9, 6);
    world.core.handle_network_change(world.time);
    world.run_for(Duration::from_secs(1));
    world.restart_phone();
    world.run_for(Duration::from_secs(1));
    assert!(world.core.get_connectivity().is_subscribed);
    assert_eq!((world.relays.proxies.len(), world.costs.proof_count), (2, 2));
}

#[test]
fn proxy_that_lies_about_the_time_or_the_stores_blocks_nothing() {
    for lie in 0..3 {
        let mut world = World::connect(30, 7);
        let proxy = world.get_first_proxy();
        let mut view = world.relays.build_view(world.time, proxy);
        let stores = world.relays.test.roster().get_stores(world.invite.derive_tag(world.time.epoch()).prefix());
        match lie {
            0 => view.time_ms += 600_000,
            1 => view.time_ms += 86_400_000,
            _ => view.unreachable_relays = stores.ids().map(|store| store.0).collect(),
        }
        world.relays.false_view = Some((proxy, view));
        // The refusal makes the phone fetch new views.
        world.relays.verdicts.push(Verdict::Refuse(RejectionCode::NotReady));
        for _ in 0..2 {
            let id = world.send("hello");
            world.run_for(Duration::from_secs(3));
            assert_eq!((world.list_accepted(&[id]).len(), world.take_texts().len()), (1, 1), "lie {lie}");
        }
    }
}

#[test]
fn refusal_for_the_rate_of_a_channel_does_not_hold_back_the_next_message() {
    for is_prepared in [false, true] {
        let mut world = World::connect(9, 1);
        world.relays.default_verdict = Verdict::Refuse(RejectionCode::QuotaExceeded);
        let refused_id = world.send("refused");
        world.run_for(Duration::from_secs(1));
        if is_prepared {
            world.core.prepare(world.time);
        }
        world.run_for(Duration::from_secs(1));
        world.relays.default_verdict = Verdict::Accept;
        let low_priority_count = world.relays.low_priority_count;
        let next_id = world.send("next");
        world.run_for(Duration::from_millis(400) + RESERVATION_TIME * u32::from(!is_prepared));
        assert_eq!(world.list_accepted(&[next_id]).len(), 1);
        assert!(world.relays.low_priority_count <= low_priority_count + 1, "only the refused message is paced");
        world.run_for(Duration::from_secs(5));
        assert_eq!(world.list_accepted(&[refused_id]).len(), 1);
    }
}

#[test]
fn request_that_replaces_a_lost_one_keeps_its_priority() {
    for is_proxy_paused in [false, true] {
        let mut world = World::connect(60, 1);
        if is_proxy_paused {
            world.relays.pauses_next_carrier = true;
        } else {
            world.relays.verdicts.push(Verdict::Refuse(RejectionCode::Unreachable));
        }
        let id = world.send("hello");
        world.run_for(Duration::from_secs(1));
        assert_eq!((world.list_accepted(&[id]).len(), world.relays.low_priority_count), (1, 0));
    }
}

#[test]
fn each_of_many_failing_fanouts_is_replaced_within_two_seconds() {
    let mut world = World::connect(30, 1);
    let epoch = world.time.epoch();
    for index in 0..5 {
        let seen = world.relays.subscribes.iter().rfind(|seen| seen.content.epoch == epoch.0).unwrap();
        let fanout = seen.target;
        world.kill_relay(fanout);
        world.run_for(Duration::from_millis(100));
        world.publish_text("hello");
        world.run_for(Duration::from_secs(2));
        assert_eq!(world.take_texts(), ["hello"], "fanout {index}");
        world.relays.dead.clear();
    }
}

/// Kills `dead_store_count` of the tag's stores, and counts the subscriptions that follow `report_count` replies with `lacks_stores`.
fn count_fanout_replacements(dead_store_count: usize, report_count: usize) -> usize {
    let mut world = World::connect(30, 1);
    let epoch = world.time.epoch();
    if dead_store_count > 0 {
        let stores = world.relays.test.roster().get_stores(world.invite.derive_tag(epoch).prefix());
        Vec::from_iter(stores.ids().take(dead_store_count)).into_iter().for_each(|store| world.kill_relay(store));
        world.restart_phone();
    }
    world.run_for(Duration::from_secs(3));
    let count_requests =
        |world: &World| world.relays.subscribes.iter().filter(|seen| seen.content.epoch == epoch.0).count();
    let request_count = count_requests(&world);
    for report_index in 0..report_count {
        world.relays.send_fanout_replies(wire::reply::Body::Subscribed(wire::Subscribed { lacks_stores: true }));
        world.run_for(Duration::from_secs(2));
        // Later reports put the other epochs, whose stores are reachable, into their backoff.
        assert!(report_index > 0 || world.core.get_connectivity().is_subscribed);
    }
    world.publish_text("hello");
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.take_texts(), ["hello"]);
    count_requests(&world) - request_count
}

#[test]
fn fanout_that_lacks_stores_is_replaced() {
    assert_eq!(count_fanout_replacements(0, 1), 1);
}

#[test]
fn fanout_that_lacks_stores_is_replaced_while_three_are_down() {
    assert_eq!(count_fanout_replacements(3, 1), 1);
}

#[test]
fn fanout_that_shares_the_broken_links_of_every_proxy_is_replaced() {
    // The phone's views are the same whether four stores are down or only its proxies cannot reach them.
    assert_eq!(count_fanout_replacements(4, 1), 1);
}

#[test]
fn partition_costs_a_subscription_four_replacements() {
    assert_eq!(count_fanout_replacements(4, 10), 4);
}

#[test]
#[should_panic(expected = "known issue: the phone keeps the fifth fanout")]
fn known_issue_fifth_fanout_that_lacks_stores_is_kept() {
    assert_eq!(count_fanout_replacements(4, 5), 5, "known issue: the phone keeps the fifth fanout");
}

/// Counts the subscriptions of one epoch while a third of `relay_count` relays run, all of which lack stores.
fn count_subscriptions_in_partition(relay_count: usize) -> usize {
    let mut world = World::connect(relay_count, 1);
    let (epoch, relays) = (world.time.epoch(), world.relays.test.roster().relays().to_vec());
    let dead_relays = relays.iter().enumerate().filter(|(position, _)| position % 3 != 0);
    dead_relays.for_each(|(_, relay)| world.kill_relay(relay.id));
    world.restart_phone();
    world.relays.subscribes.clear();
    world.run_for(Duration::from_secs(30));
    world.relays.subscribes.iter().filter(|seen| seen.content.epoch == epoch.0).count()
}

#[test]
#[should_panic(expected = "known issue: the phone keeps a fanout before the fifth")]
fn known_issue_phone_that_reaches_few_relays_keeps_an_earlier_fanout_that_lacks_stores() {
    assert_eq!(count_subscriptions_in_partition(60), 5);
    let subscription_count = count_subscriptions_in_partition(21);
    assert!(subscription_count > 0);
    assert!(subscription_count >= 5, "known issue: the phone keeps a fanout before the fifth ({subscription_count})");
}

#[test]
fn fanout_that_lacks_stores_is_replaced_although_the_newest_view_lacks_them_too() {
    let mut world = World::connect(16, 1);
    let (epoch, proxy) = (world.time.epoch(), world.get_first_proxy());
    world.run_for(Duration::from_secs(13));
    let mut view = world.relays.build_view(world.time, proxy);
    let stores = world.relays.test.roster().get_stores(world.invite.derive_tag(epoch).prefix());
    view.unreachable_relays = stores.ids().filter(|&store| store != proxy).take(4).map(|store| store.0).collect();
    world.relays.false_view = Some((proxy, view));
    // The tree request renews the view of that proxy alone.
    world.core.prepare(world.time);
    world.run_for(Duration::from_millis(200));
    world.relays.subscribes.clear();
    world.relays.send_fanout_replies(wire::reply::Body::Subscribed(wire::Subscribed { lacks_stores: true }));
    world.run_for(Duration::from_secs(1));
    assert!(world.relays.subscribes.iter().any(|seen| seen.content.epoch == epoch.0));
}

#[test]
fn messages_leave_although_the_nearest_regions_admit_nobody() {
    for full_regions in [&["region-0"][..], &["region-0", "region-1"]] {
        let mut world = World::connect(30, 1);
        let relays = world.relays.test.network.genesis.relays();
        world.relays.full =
            relays.filter(|relay| full_regions.contains(&&*relay.region)).map(|relay| relay.id).collect();
        world.restart_phone();
        world.run_for(Duration::from_secs(20));
        let ids = world.send_many(10);
        world.run_for(Duration::from_secs(5));
        assert_eq!(world.list_accepted(&ids).len(), 10, "{full_regions:?}");
        let proxy_count = world.relays.proxies.values().filter(|proxy| !world.relays.full.contains(proxy)).count();
        assert!(proxy_count >= 3, "{proxy_count} proxies outside {full_regions:?}");
    }
}

#[test]
fn message_without_a_quorum_leaves_the_last_id_to_a_later_one() {
    let mut world = World::connect(60, 1);
    world.send_many(18);
    world.run_for(Duration::from_secs(3));
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::NoQuorum);
    let earlier_id = world.send("earlier");
    world.run_for(Duration::from_secs(1));
    let nullifier = world.relays.publishes.last().unwrap().content.0.ballot().nullifier;
    let roster = world.relays.test.roster().clone();
    roster.get_validators(&nullifier).ids().take(4).for_each(|relay_id| world.kill_relay(relay_id));
    world.relays.default_verdict = Verdict::Accept;
    let later_id = world.send("later");
    world.restart_phone();
    world.run_for(Duration::from_secs(5));
    assert_eq!([earlier_id, later_id].map(|id| world.list_accepted(&[id]).len()), [0, 1]);
}

/// Only a proxy can wake an idle phone between its own wake-ups.
#[test]
#[should_panic(expected = "known issue: an idle phone")]
fn known_issue_idle_phone_whose_proxies_pause_together_gets_messages_late() {
    let mut world = World::connect(9, 1);
    world.use_coarse_timers();
    world.run_for(Duration::from_secs(400));
    world.relays.paused.extend(world.relays.proxies.values());
    world.publish_text("hello");
    world.run_for(Duration::from_secs(30));
    let early_texts = world.take_texts();
    world.run_for(Duration::from_secs(300));
    assert_eq!([early_texts.clone(), world.take_texts()].concat(), ["hello"]);
    assert!(!early_texts.is_empty(), "known issue: an idle phone does not notice that both proxies are silent");
}
