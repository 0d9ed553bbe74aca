use std::collections::BTreeSet;
use std::time::Duration;

use data_encoding::HEXLOWER;
use prost::Message;
use selkie_client::{BurstPosition, Invite, OutgoingFile, Priority, SendOptions, SourceFile};
use selkie_protocol::{
    COORDINATOR_SEATS, CellsSection, EPOCH_DURATION, EPOCH_ROOT_AGE, Envelope, Epoch, Group, GroupId, MESSAGE_LIMIT,
    RejectionCode, RelayId, Tag, ZoneSection, wire,
};

use crate::relays::{Seen, Verdict};
use crate::world::{CHANNEL, World};

#[test]
fn proxy_is_in_neither_group_of_any_message() {
    let mut world = World::connect(20, 1);
    let ids = world.send_many(100);
    world.run_for(4 * EPOCH_DURATION + Duration::from_secs(10));
    assert_eq!(world.list_accepted(&ids).len(), 100);
    let roster = world.relays.test.roster();
    for seen in &world.relays.publishes {
        let envelope = &seen.content.0;
        let groups = [roster.get_validators(&envelope.ballot().nullifier), roster.get_stores(envelope.tag().prefix())];
        assert!(groups.iter().all(|group| !group.contains(seen.proxy)));
    }
}

/// Sends a small file to each of `channels` in one epoch. Returns each file's transfer proxy, and its message.
fn send_files(world: &mut World, channels: &[&str]) -> Vec<(RelayId, Envelope)> {
    let file = tempfile::NamedTempFile::new().unwrap();
    world.run_until(world.time.epoch().end_time() + Duration::from_secs(1));
    let send_file = |channel: &&str| {
        let source = SourceFile::read(&OutgoingFile::new(file.path())).unwrap();
        let id = world.core.send_file(world.time, channel, source).unwrap();
        world.run_for(Duration::from_secs(5));
        assert_eq!(world.list_accepted(&[id]).len(), 1);
        (world.relays.shard_writes.last().unwrap().proxy, world.relays.publishes.last().unwrap().content.0.clone())
    };
    channels.iter().map(send_file).collect()
}

/// The message follows the last shard's receipt at once, so such a store could match it with the phone's address.
#[test]
fn transfer_proxy_is_no_store_of_the_message_of_a_file() {
    let mut world = World::connect(20, 1);
    let invite = Invite::generate(&mut world.rng);
    world.core.join_channel(world.time, "other", &invite).unwrap();
    for _ in 0..12 {
        // The second file finds a connection that was drawn for the first.
        for (proxy_id, envelope) in send_files(&mut world, &[CHANNEL, "other"]) {
            let stores = world.relays.test.roster().get_stores(envelope.tag().prefix());
            assert!(!stores.contains(proxy_id), "the transfer proxy stores the message");
        }
    }
}

#[test]
fn transfer_proxy_is_no_validator_of_the_message_of_a_file() {
    let mut world = World::connect(20, 1);
    for _ in 0..20 {
        let (proxy_id, envelope) = send_files(&mut world, &[CHANNEL]).remove(0);
        let validators = world.relays.test.roster().get_validators(&envelope.ballot().nullifier);
        assert!(!validators.contains(proxy_id), "the transfer proxy can coordinate the message");
    }
}

/// Returns each text of which a share has left, with its epoch and its position in a burst.
fn list_positions(world: &World) -> Vec<(Vec<u8>, Epoch, BurstPosition)> {
    let decrypt = |Seen { content: (envelope, _), .. }: &Seen<(Envelope, _)>| {
        let content = world.invite.decrypt_content(envelope.epoch(), envelope.payload()).unwrap();
        (content.text.unwrap().1, envelope.epoch(), content.stamp.unwrap().position)
    };
    world.relays.publishes.iter().map(decrypt).collect()
}

#[test]
fn text_does_not_refer_to_its_predecessor_of_an_earlier_epoch() {
    let mut world = World::connect(9, 1);
    let ids = world.send_many(usize::from(MESSAGE_LIMIT) + 2);
    world.run_for(2 * EPOCH_DURATION);
    assert_eq!(world.list_accepted(&ids).len(), ids.len());
    let positions = list_positions(&world);
    let [earlier, later] = [0, 1].map(|offset| {
        let copies = positions.iter().filter(|(_, epoch, _)| epoch.0 == positions[0].1.0 + offset);
        Vec::from_iter(copies.map(|&(.., position)| position))
    });
    assert_eq!([earlier.len(), later.len()], [MESSAGE_LIMIT.into(), 2]);
    assert_eq!((later[0].has_predecessor, later[1].has_predecessor), (false, true));
    assert!(earlier.iter().all(|position| position.number.abs_diff(later[0].number) > 1));
}

/// A subscriber recognizes each copy of a text, so a retry with a position would join the bursts of two epochs.
#[test]
fn retry_in_a_later_epoch_has_no_position_and_no_successor() {
    for is_restarted in [false, true] {
        let mut world = World::connect(9, 1);
        world.relays.default_verdict = Verdict::StoreWithoutAnswer;
        let (ids, first_epoch) = (world.send_many(usize::from(MESSAGE_LIMIT) + 1), world.time.epoch());
        world.run_until(first_epoch.close_time() - Duration::from_secs(2));
        if is_restarted {
            world.restart_phone();
        }
        world.relays.default_verdict = Verdict::Accept;
        world.run_for(2 * EPOCH_DURATION);
        assert_eq!(world.list_accepted(&ids).len(), ids.len());
        let (positions, mut retry_count) = (list_positions(&world), 0);
        for (text, epoch, position) in &positions {
            if positions.iter().any(|(other, other_epoch, _)| other == text && other_epoch < epoch) {
                assert_eq!(*position, BurstPosition::default());
                retry_count += 1;
            }
            let has_previous_number = |(_, other_epoch, other): &(_, _, BurstPosition)| {
                (other_epoch, other.number + 1) == (epoch, position.number)
            };
            assert!(!position.has_predecessor || positions.iter().any(has_previous_number));
        }
        assert!(retry_count > 10, "{retry_count}");
    }
}

#[test]
fn item_that_has_left_with_an_expired_text_joins_no_other_text() {
    let (mut world, second) = (World::connect(9, 1), Duration::from_secs(1));
    world.relays.default_verdict = Verdict::Refuse(RejectionCode::NoQuorum);
    let item_options = SendOptions { priority: Priority::Low, ..Default::default() };
    let item_id = world.core.send_silent(world.time, CHANNEL, b"item", &item_options).unwrap();
    let text_options = SendOptions { lifetime: Some(second), ..Default::default() };
    world.core.send_with(world.time, CHANNEL, b"first", &text_options).unwrap();
    world.run_for(2 * second);
    world.relays.default_verdict = Verdict::Accept;
    let text_id = world.send("second");
    world.run_for(2 * EPOCH_DURATION);
    assert_eq!(world.list_accepted(&[item_id, text_id]).len(), 2);
    let envelopes = world.relays.publishes.iter().map(|seen| &seen.content.0);
    let contents =
        envelopes.map(|envelope| world.invite.decrypt_content(envelope.epoch(), envelope.payload()).unwrap());
    let texts = BTreeSet::from_iter(
        contents.filter(|content| !content.items.is_empty()).map(|content| content.text.map(|(_, text)| text)),
    );
    assert_eq!(texts, [None, Some(b"first".to_vec())].into());
}

#[test]
fn validators_of_a_message_do_not_depend_on_the_proxies() {
    // In a roster of this size a phone has two proxies and opens no more, so a bias would be at its strongest.
    let (mut blocked_count, mut expected_count) = (0, 0);
    for seed in 0..8 {
        let mut world = World::connect(19, seed);
        let proxies: Vec<_> = world.relays.proxies.values().copied().collect();
        for _ in 0..40 {
            world.send("hello");
            world.run_for(EPOCH_DURATION / 4);
        }
        let roster = world.relays.test.roster();
        for (envelope, _) in world.relays.publishes.iter().map(|seen| &seen.content) {
            let stores = roster.get_stores(envelope.tag().prefix());
            let is_blocked =
                |validators: Group| proxies.iter().all(|&proxy| validators.contains(proxy) || stores.contains(proxy));
            blocked_count += roster.list_cells().len()
                * usize::from(is_blocked(roster.get_validators(&envelope.ballot().nullifier)));
            expected_count += roster.list_cells().filter(|&cell| is_blocked(cell)).count();
        }
    }
    assert!(blocked_count.abs_diff(expected_count) < expected_count / 4, "{blocked_count}, expected {expected_count}");
}

#[test]
fn phone_holds_the_proxies_that_its_messages_need_until_it_is_idle() {
    for (relay_count, max_proxy_count) in [(9, 2), (20, 6), (60, 4), (120, 3)] {
        let mut world = World::connect(relay_count, 6);
        world.use_coarse_timers();
        let proxies = world.relays.proxies.clone();
        assert!(proxies.len() <= max_proxy_count, "{} proxies among {relay_count} relays", proxies.len());
        let ids = world.send_many(60);
        world.run_for(3 * EPOCH_DURATION);
        assert_eq!(world.list_accepted(&ids).len(), 60);
        let held_ids: BTreeSet<_> = proxies.values().collect();
        let new_count = world.relays.publishes.iter().filter(|seen| !held_ids.contains(&seen.proxy)).count();
        assert!(new_count <= 3, "{new_count} messages went through a new proxy among {relay_count} relays");
        world.run_for(6 * EPOCH_DURATION);
        assert_eq!(world.relays.proxies.len(), 2);
    }
}

#[test]
fn returning_phone_has_all_its_proxies_again_within_a_second_and_without_a_proof() {
    for seed in 0..8 {
        let mut world = World::connect(20, seed);
        let held_ids: BTreeSet<_> = world.relays.proxies.values().copied().collect();
        world.core.suspend(world.time);
        world.run_for(Duration::from_secs(30));
        world.costs.proof_count = 0;
        world.core.resume(world.time);
        world.run_for(Duration::from_millis(500));
        assert_eq!(world.relays.proxies.values().copied().collect::<BTreeSet<_>>(), held_ids, "seed {seed}");
        assert_eq!(world.costs.proof_count, 0);
    }
}

#[test]
fn no_message_among_twenty_relays_waits_for_a_new_proxy() {
    for seed in 0..16 {
        let mut world = World::connect(20, seed);
        // If no single relay can replace the dead one, the phone must change a further proxy.
        if seed % 2 == 1 {
            world.kill_relay(*world.relays.proxies.values().cycle().nth(seed as usize % 5).unwrap());
            world.run_for(Duration::from_secs(5));
        }
        let roster = world.relays.test.roster();
        for (cell, store_position) in roster.list_cells().flat_map(|left| (0..20).map(move |right| (left, right))) {
            let groups = [cell, roster.get_store_group(GroupId(store_position as u32))];
            let is_outside = |&proxy| groups.iter().all(|group| !group.contains(proxy));
            assert!(world.relays.proxies.values().any(is_outside), "seed {seed}");
        }
    }
}

#[test]
fn root_is_the_newest_after_arrival_and_then_the_epoch_root() {
    let mut world = World::connect(9, 2);
    let arrival_epoch = world.time.epoch();
    for _ in 0..20 {
        world.send("hello");
        world.run_for(Duration::from_secs(7));
    }
    assert_eq!(world.relays.publishes.len(), 20);
    let get_period = |seen: &Seen<_>| seen.time.0 / 12_000;
    for period in world.relays.publishes.chunk_by(|left, right| get_period(left) == get_period(right)) {
        let (epoch, root) = (period[0].content.0.epoch(), period[0].content.1);
        if epoch == arrival_epoch {
            // The next epoch's root, once fetched, is also the newest that the phone has.
            let next_root = world.relays.chain.get_epoch_root(epoch.next());
            assert!(period.iter().all(|seen| [root, next_root].contains(&seen.content.1)));
            // The phone also fetched a root when it arrived, for its admission.
            let fetch = world.relays.tree_requests.iter().rfind(|seen| seen.time < period[0].time).unwrap();
            assert_eq!(fetch.time.0 / 12_000, get_period(&period[0]));
            assert!(fetch.time.duration_since(world.relays.chain.get_root_time(root)) < Duration::from_secs(3));
        } else {
            assert!(period.iter().all(|seen| seen.content.1 == world.relays.chain.get_epoch_root(epoch)));
        }
    }
}

#[test]
fn newest_root_is_not_taken_into_the_next_epoch() {
    let mut world = World::new(9, 7, 0);
    world.core.suspend(world.time);
    world.run_for(EPOCH_DURATION - Duration::from_secs(2));
    world.core.resume(world.time);
    for _ in 0..2 {
        world.send("hello");
        world.run_for(Duration::from_millis(2_500));
    }
    let [first, second] = &world.relays.publishes[..] else { panic!("expected two requests") };
    assert_eq!(first.content.0.epoch().next(), second.content.0.epoch());
    assert_ne!(first.content.1, second.content.1);
}

/// Pitfall test (schedules): A channel's tag and fanouts change with each epoch.
#[test]
fn each_epoch_has_a_new_fanout_at_a_new_moment_with_padded_tags() {
    let mut world = World::connect(30, 3);
    world.run_for(30 * EPOCH_DURATION);
    let subscribes = &world.relays.subscribes;
    assert!(subscribes.windows(2).all(|pair| pair[0].target != pair[1].target));
    for seen in subscribes {
        assert_ne!(seen.target, seen.proxy);
        assert_eq!(seen.content.tags.len(), 4 * Tag::BYTES);
    }
    let fanouts = subscribes.iter().map(|seen| world.relays.test.directory.get_relay(seen.target).unwrap());
    let nearby_count = fanouts.clone().filter(|relay| relay.region == "region-0").count();
    assert!(3 * nearby_count < 2 * subscribes.len(), "{nearby_count} fanouts are in the phone's region");
    assert_eq!(BTreeSet::from_iter(fanouts.map(|relay| &relay.region)).len(), 3);
    let get_lead = |seen: &Seen<wire::Subscribe>| Epoch(seen.content.epoch).start_time().duration_since(seen.time);
    let leads: BTreeSet<_> = subscribes[2..].iter().map(get_lead).collect();
    assert!(leads.len() > 10 && leads.iter().all(|&lead| lead > EPOCH_ROOT_AGE / 2));
}

/// Counts the fanout and witness requests whose relay also got one for the next epoch.
fn count_reused_relays(world: &World) -> usize {
    let requests = || world.relays.subscribes.iter().chain(&world.relays.witness_requests);
    let targets = BTreeSet::from_iter(requests().map(|seen| (seen.content.epoch, seen.target)));
    targets.iter().filter(|&&(epoch, target)| targets.contains(&(epoch + 1, target))).count()
}

#[test]
fn replaced_fanout_does_not_serve_a_neighboring_epoch() {
    for seed in 0..4 {
        let mut world = World::connect(20, seed);
        world.use_coarse_timers();
        for _ in 0..4 {
            world.relays.refuse_subscriptions();
            world.run_for(EPOCH_DURATION);
        }
        assert_eq!(count_reused_relays(&world), 0, "seed {seed}");
    }
}

#[test]
fn restarted_phone_gives_no_fanout_a_neighboring_epoch() {
    let count_reuses = |relay_count, seed, is_restarted| {
        let mut world = World::connect(relay_count, seed);
        world.use_coarse_timers();
        for _ in 0..4 {
            world.run_for(EPOCH_DURATION);
            if is_restarted {
                world.restart_phone();
            }
        }
        count_reused_relays(&world)
    };
    for (seed, relay_count) in (0..4).flat_map(|seed| [(seed, 8), (seed, 16)]) {
        let counts = [false, true].map(|is_restarted| count_reuses(relay_count, seed, is_restarted));
        assert_eq!(counts, [0, 0], "seed {seed}, {relay_count} relays");
    }
}

#[test]
fn fanouts_that_lack_stores_leave_relays_for_the_neighboring_epochs() {
    for seed in 0..4 {
        let mut world = World::connect(24, seed);
        world.use_coarse_timers();
        // The remaining third of the ring lacks four stores of every tag.
        let relays = world.relays.test.roster().relays().to_vec();
        let dead_relays = relays.iter().enumerate().filter(|(position, _)| position % 3 != 0);
        dead_relays.for_each(|(_, relay)| world.kill_relay(relay.id));
        world.restart_phone();
        world.relays.subscribes.clear();
        world.relays.witness_requests.clear();
        world.run_for(5 * EPOCH_DURATION);
        assert!(world.relays.subscribes.len() > 7, "no fanout was replaced with seed {seed}");
        assert_eq!(count_reused_relays(&world), 0, "seed {seed}");
    }
}

#[test]
fn replacement_fanouts_are_drawn_from_all_hubs_alike_and_spare_coordinators() {
    let create_zone = |region: &str| ZoneSection { weight: 1, regions: vec![region.into()] };
    // Without zones, the largest regions have the most coordinators.
    for zones in [["region-1", "far-0", "far-1"].map(create_zone).into(), Vec::new()] {
        let mut world = World::with_edit(200, 3, 0, |file| {
            let sizes = [("region-0", 15), ("region-1", 45), ("region-2", 10), ("far-0", 70), ("far-1", 60)];
            let regions = sizes.into_iter().flat_map(|(region, size)| std::iter::repeat_n(region, size));
            file.relays.iter_mut().zip(regions).for_each(|(relay, region)| relay.region = region.into());
            file.cells = Some(CellsSection { zones, ..Default::default() });
        });
        let mut subscribes = Vec::new();
        while subscribes.len() < 100 {
            world.restart_phone();
            world.run_for(Duration::from_secs(1));
            world.relays.subscribes.clear();
            world.relays.refuse_subscriptions();
            world.run_for(Duration::from_millis(200));
            subscribes.extend(world.relays.subscribes.drain(..).find(|seen| seen.content.epoch == seen.time.epoch().0));
        }
        let directory = &world.relays.test.directory;
        // The phone is in `region-0`, and `region-1` is its nearest hub.
        let hubs = [("region-1", 45), ("far-0", 70), ("far-1", 60)];
        let counts = hubs.map(|(hub, size)| {
            let count =
                subscribes.iter().filter(|seen| directory.get_relay(seen.target).unwrap().region == hub).count();
            assert!(count.abs_diff(100 * size / 175) <= 15, "{count} of 100 fanouts are in {hub}");
            count
        });
        assert_eq!(counts.iter().sum::<usize>(), 100);

        let seats = world.relays.test.roster().list_cells().flat_map(|cell| cell.members().take(COORDINATOR_SEATS));
        let pooled = seats.filter(|relay| hubs.iter().any(|&(hub, _)| hub == relay.region));
        let coordinators: BTreeSet<_> = pooled.map(|relay| relay.id).collect();
        let coordinator_count = subscribes.iter().filter(|seen| coordinators.contains(&seen.target)).count();
        let uniform_count = 100 * coordinators.len() / 175;
        assert!((1..uniform_count * 2 / 3).contains(&coordinator_count), "{coordinator_count} of {uniform_count}");
    }
}

/// Pitfall test (phones): Channel keys stay on the phone.
#[test]
fn no_request_carries_a_channel_key() {
    let mut world = World::connect(9, 4);
    world.send("hello");
    world.core.suspend(world.time);
    world.run_for(3 * EPOCH_DURATION);
    world.core.resume(world.time);
    world.run_for(Duration::from_secs(2));
    let relays = &world.relays;
    assert!(!relays.publishes.is_empty() && !relays.reads.is_empty());
    assert!(relays.reads.iter().all(|seen| seen.target != seen.proxy));
    let plaintexts = (relays.publishes.iter().map(|seen| seen.content.0.to_wire().encode_to_vec()))
        .chain(relays.subscribes.iter().map(|seen| seen.content.encode_to_vec()))
        .chain(relays.reads.iter().map(|seen| seen.content.encode_to_vec()));
    let secrets = [&world.invite.expose_secret()[..5], &world.invite.expose_routing_key()[..5], b"hello"];
    assert!(plaintexts.into_iter().all(|plaintext| plaintext.windows(5).all(|window| !secrets.contains(&window))));
}

/// Pitfall test (phones): Trace logs hold no private value.
#[test]
fn log_at_the_most_verbose_level_holds_no_private_value() {
    let log_file = tempfile::NamedTempFile::new().unwrap();
    let subscriber =
        tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).with_writer(log_file.reopen().unwrap());
    // A global subscriber also takes the other tests' events. A thread's own would race with them for the call sites.
    subscriber.init();
    let mut world = World::connect(9, 5);
    world.relays.verdicts.push(Verdict::Refuse(RejectionCode::NoQuorum));
    world.send("private text");
    world.kill_relay(world.relays.subscribes.last().unwrap().target);
    world.run_for(Duration::from_secs(2));

    let log = std::fs::read_to_string(log_file.path()).unwrap();
    assert!(log.contains("publish request failed") && log.contains("subscription failed"));
    let (envelope, invite) = (&world.relays.publishes[0].content.0, &world.invite);
    let tag = envelope.tag();
    for value in [
        invite.expose_secret(),
        invite.expose_routing_key(),
        envelope.ballot().nullifier.as_bytes(),
        &tag.as_bytes()[..],
        b"private text",
    ] {
        let decimal = format!("{:?}", &value[..6]);
        assert!(!log.contains(&HEXLOWER.encode(&value[..6])) && !log.contains(decimal.trim_matches(['[', ']'])));
    }
    assert!(!log.contains("private text") && !log.contains(".invalid:"), "no payload and no address");
}

#[test]
fn messages_and_subscriptions_change_together_among_the_nearest_proxies() {
    let mut world = World::connect(30, 1);
    world.use_coarse_timers();
    for _ in 0..12 {
        world.send_many(4);
        world.run_for(EPOCH_DURATION);
    }
    let (roster, mut first_choices) = (world.relays.test.roster(), BTreeSet::new());
    for Seen { proxy, content: (envelope, _), .. } in &world.relays.publishes {
        let subscribe = world.relays.subscribes.iter().find(|seen| seen.content.epoch == envelope.epoch().0).unwrap();
        let groups = [roster.get_validators(&envelope.ballot().nullifier), roster.get_stores(envelope.tag().prefix())];
        if groups.iter().all(|group| !group.contains(subscribe.proxy)) {
            assert_eq!(*proxy, subscribe.proxy);
            assert_eq!(world.relays.test.directory.get_relay(*proxy).unwrap().region, "region-0");
            first_choices.insert(proxy);
        }
    }
    assert!(first_choices.len() > 1);
}

#[test]
fn coordinator_gets_a_message_from_its_proxy_only_by_chance() {
    for relay_count in [20, 60] {
        let (mut direct_count, mut expected_count) = (0.0, 0.0);
        for seed in 0..8 {
            let mut world = World::connect(relay_count, seed);
            world.use_coarse_timers();
            let ids = world.send_many(40);
            world.run_for(EPOCH_DURATION + Duration::from_secs(10));
            assert_eq!(world.list_accepted(&ids).len(), 40);
            let (roster, directory) = (world.relays.test.roster(), &world.relays.test.directory);
            let get_class =
                |relay_id| (&directory.get_relay(relay_id).unwrap().region, roster.is_coordinator(relay_id));
            for &Seen { proxy, sender, content: (ref envelope, _), .. } in &world.relays.publishes {
                let groups =
                    [roster.get_validators(&envelope.ballot().nullifier), roster.get_stores(envelope.tag().prefix())];
                let is_alike = |&relay_id: &_| {
                    get_class(relay_id) == get_class(sender) && groups.iter().all(|group| !group.contains(relay_id))
                };
                let candidates = Vec::from_iter(world.relays.test.list_relay_ids().filter(is_alike));
                assert!(candidates.contains(&sender), "the second hop is a validator or store");
                let hop_count = world.relays.publishes.iter().filter(|seen| seen.sender == sender).count();
                assert!(hop_count < 20, "one second hop has carried {hop_count} of 40 messages");
                direct_count += f64::from(sender == proxy);
                expected_count += f64::from(candidates.contains(&proxy)) / candidates.len() as f64;
            }
        }
        // A second hop that is never the proxy would reveal that by its absence.
        let is_chance = (direct_count - expected_count).abs() <= 3.0 * expected_count.sqrt();
        assert!(is_chance && expected_count < 100.0, "{direct_count} of 320, expected {expected_count}");
    }
}

#[test]
fn second_hop_is_no_fanout_of_its_message() {
    for seed in 0..40 {
        let mut world = World::connect(20, seed);
        world.send_many(10);
        world.run_for(Duration::from_secs(5));
        for Seen { sender, content: (envelope, _), .. } in &world.relays.publishes {
            let mut subscribes = world.relays.subscribes.iter().filter(|seen| seen.content.epoch == envelope.epoch().0);
            assert!(
                subscribes.all(|seen| seen.target != *sender),
                "a second hop also delivers the message with seed {seed}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a second hop")]
fn known_issue_second_hop_can_be_a_fanout_of_its_message_after_a_failure() {
    for seed in 0..40 {
        let mut world = World::connect(20, seed);
        // These are one half of the division: the second hops or the fanouts.
        let relays = world.relays.test.roster().relays();
        let sorted = BTreeSet::from_iter(relays.iter().map(|relay| (relay.region.clone(), relay.id)));
        sorted.into_iter().step_by(2).for_each(|(_, relay_id)| world.kill_relay(relay_id));
        world.restart_phone();
        world.send_many(10);
        world.run_for(Duration::from_secs(5));
        for Seen { proxy, sender, content: (envelope, _), .. } in &world.relays.publishes {
            let mut subscribes = world.relays.subscribes.iter().filter(|seen| seen.content.epoch == envelope.epoch().0);
            let is_separate = sender == proxy || subscribes.all(|seen| seen.target != *sender);
            assert!(is_separate, "known issue: a second hop also delivers the message with seed {seed}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a proxy")]
fn known_issue_proxy_can_be_a_fanout_of_its_message() {
    for seed in 0..40 {
        let mut world = World::connect(20, seed);
        world.send_many(10);
        world.run_for(Duration::from_secs(5));
        for Seen { proxy, content: (envelope, _), .. } in &world.relays.publishes {
            let mut subscribes = world.relays.subscribes.iter().filter(|seen| seen.content.epoch == envelope.epoch().0);
            assert!(subscribes.all(|seen| seen.target != *proxy), "known issue: a proxy also delivers the message");
        }
    }
}

#[test]
fn fanouts_are_drawn_from_every_region() {
    assert_eq!(count_fanout_regions(World::restart_phone), 4);
    assert_eq!(count_fanout_regions(|world| world.core.handle_network_change(world.get_phone_time())), 4);
}

/// Returns how many of four regions have at least 5% of the current epoch's fanouts after calls of `reconnect_phone`.
fn count_fanout_regions(reconnect_phone: fn(&mut World)) -> usize {
    let mut world = World::with_edit(40, 3, 0, |file| {
        let regions = ["region-0", "region-1", "region-2", "far-0"].into_iter().cycle();
        file.relays.iter_mut().zip(regions).for_each(|(relay, region)| relay.region = region.into());
    });
    while world.relays.subscribes.len() < 120 {
        reconnect_phone(&mut world);
        world.run_for(Duration::from_millis(600));
    }
    let directory = &world.relays.test.directory;
    let fanouts = world.relays.subscribes.iter().filter(|seen| seen.content.epoch == seen.time.epoch().0);
    let fanouts = fanouts.map(|seen| directory.get_relay(seen.target).unwrap());
    let mut regions = Vec::from_iter(fanouts.map(|relay| &relay.region));
    regions.sort();
    regions.chunk_by(PartialEq::eq).filter(|chunk| 20 * chunk.len() >= regions.len()).count()
}
