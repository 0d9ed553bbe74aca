//! Fanouts that withhold messages or pass on invalid ones, and the witnesses that check them.

use std::collections::BTreeSet;
use std::time::Duration;

use selkie_protocol::{EPOCH_DURATION, Tag, TagPrefix};

use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);
/// Fanouts and witnesses list an epoch 5 to 8 s after its freeze. The phone's round trips follow.
const COMPLETION_TIME: Duration = Duration::from_millis(8500);

#[test]
fn relay_that_hides_in_every_role_hides_nothing_for_good() {
    for (relay_count, liar_index) in [5, 9].into_iter().flat_map(|count| (0..count).map(move |index| (count, index))) {
        let mut world = World::connect(relay_count, 1);
        world.relays.hiding.insert(world.relays.test.roster().relays()[liar_index].id);
        let expected: Vec<_> = (0..8).map(|index| index.to_string()).collect();
        for text in &expected {
            world.publish_text(text);
            world.run_for(EPOCH_DURATION);
        }
        world.run_for(EPOCH_DURATION / 2);
        assert_eq!(world.take_texts(), expected, "liar {liar_index} of {relay_count}");
    }
}

#[test]
fn idle_phone_reads_each_withheld_epoch_in_requests_of_its_own() {
    let mut world = World::connect(30, 2);
    world.use_coarse_timers();
    world.run_for(15 * EPOCH_DURATION);
    let expected: Vec<_> = (0..4).map(|index| index.to_string()).collect();
    for text in &expected {
        let message = world.certify_text(&world.invite.clone(), world.time.epoch(), text);
        world.relays.store_message(message, false);
        world.run_for(EPOCH_DURATION);
    }
    world.run_for(6 * EPOCH_DURATION);
    assert_eq!(world.take_texts(), expected);
    assert!(world.relays.reads.iter().all(|seen| seen.list_epochs().len() == 1));
}

#[test]
fn epoch_is_not_complete_without_its_witness() {
    for is_before_freeze in [true, false] {
        let mut world = World::connect(30, 3);
        let epoch = world.time.epoch();
        let message = world.certify_text(&world.invite.clone(), epoch, "withheld");
        world.relays.store_message(message, false);
        world.run_until(if is_before_freeze { epoch.freeze_time() - 2 * SECOND } else { epoch.freeze_time() + SECOND });
        let request = world.relays.witness_requests.iter().find(|seen| seen.content.epoch == epoch.0).unwrap();
        world.kill_relay(request.target);
        world.run_until(epoch.freeze_time() + COMPLETION_TIME);
        assert_eq!(world.take_texts(), ["withheld"], "is_before_freeze = {is_before_freeze}");
    }
}

#[test]
fn no_relay_serves_an_epoch_twice_or_two_neighboring_epochs() {
    // A witness must differ from the proxy, three fanouts and the previous witness.
    for relay_count in [6, 9, 30] {
        let mut world = World::connect(relay_count, 4);
        world.run_for(30 * EPOCH_DURATION);
        let (subscribes, witness_requests) = (&world.relays.subscribes, &world.relays.witness_requests);
        assert!(witness_requests.len() >= 30);
        for witness in witness_requests {
            let epochs = witness.content.epoch..=witness.content.epoch + 1;
            let requests =
                subscribes.iter().chain(witness_requests).filter(|seen| epochs.contains(&seen.content.epoch));
            let mut relay_ids = BTreeSet::from([witness.proxy]);
            assert!(requests.into_iter().all(|seen| relay_ids.insert(seen.target)), "{relay_count} relays");

            // With other padding, a store could tell the real tags by their two listings.
            let subscribe = subscribes.iter().find(|seen| seen.content.epoch == witness.content.epoch).unwrap();
            let prefixes = Tag::decode_list(&subscribe.content.tags).unwrap().into_iter().map(|tag| tag.prefix());
            assert_eq!(witness.content.witness_prefixes, TagPrefix::encode_list(prefixes));
        }
    }
}

#[test]
fn invalid_certificates_displace_no_message_and_cause_few_requests() {
    let mut world = World::connect(30, 5);
    world.run_for(30 * SECOND);
    let (epoch, subscribe_count) = (world.time.epoch(), world.relays.subscribes.len());
    let message = world.certify_text(&world.invite.clone(), epoch, "real");
    let mut forged = message.clone();
    forged.certificate.as_mut().unwrap().incarnations.fill(2);
    // Every fanout has taken the forged copy for the message.
    let nearby = world.relays.test.roster().relays().iter().filter(|relay| relay.region == "region-0");
    world.relays.hiding = nearby.map(|relay| relay.id).collect();
    world.relays.store_message(message, false);
    for index in 0..100 {
        world.relays.push_everywhere(&forged);
        world.run_for(SECOND / 10);
        if index == 5 {
            assert_eq!(world.take_texts(), ["real"]);
        }
    }
    assert!(world.relays.reads.len() <= 4, "{} reads", world.relays.reads.len());
    assert!(world.relays.subscribes.len() <= subscribe_count + 3);

    // The phone has every message, so its witness agrees. It reads the frozen epoch all the same.
    world.relays.hiding.clear();
    world.run_until(epoch.freeze_time() + COMPLETION_TIME);
    let late_reads = world.list_channel_reads().filter(|seen| seen.time > epoch.freeze_time());
    assert_eq!(Vec::from_iter(late_reads.map(|seen| seen.list_epochs()[0])), [epoch; 2]);
    assert_eq!((world.take_texts().len(), world.core.get_status(world.time).unwrap().missing_epoch_count), (0, 0));
}

#[test]
fn dispute_of_one_epoch_does_not_delay_the_read_of_another() {
    let mut world = World::connect(30, 6);
    let first_epoch = world.time.epoch();
    world.run_until(first_epoch.end_time() + 5 * SECOND);
    for epoch in [first_epoch, first_epoch.next()] {
        let mut forged = world.certify_text(&world.invite.clone(), epoch, "forged");
        forged.certificate.as_mut().unwrap().incarnations.fill(2);
        world.relays.reads.clear();
        for _ in 0..20 {
            world.relays.push_everywhere(&forged);
            world.run_for(SECOND / 10);
        }
        let read_epochs = world.relays.reads.iter().map(|seen| seen.list_epochs()[0]);
        assert_eq!(BTreeSet::from_iter(read_epochs), BTreeSet::from([epoch]));
    }
}
