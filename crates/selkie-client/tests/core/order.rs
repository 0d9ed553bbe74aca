//! The sort keys of a chat's messages, under retries, wrong clocks and hostile senders.

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use selkie_client::{Content, HistoryEntry, Invite, MessageUid, SendOptions, Stamp};
use selkie_protocol::{EPOCH_DURATION, Envelope, Epoch, RejectionCode, Timestamp, wire};
use selkie_rln::Nullifier;

use crate::relays::Verdict;
use crate::world::{CHANNEL, World};

const SECOND: Duration = Duration::from_secs(1);

/// Returns another member of the channel of `sender`, at the same time.
fn create_subscriber(sender: &World, seed: u64) -> World {
    let mut world = World::connect(9, seed);
    world.core.leave_channel(world.time, CHANNEL).unwrap();
    world.invite = sender.invite.clone().with_start_time(world.time);
    world.core.join_channel(world.time, CHANNEL, &world.invite).unwrap();
    world.run_until(sender.time.max(world.time + SECOND));
    world
}

/// Returns each envelope that `sender` has published, once, in the order of its texts.
fn list_envelopes(sender: &World) -> Vec<wire::CertifiedEnvelope> {
    let mut envelopes = Vec::from_iter(sender.relays.publishes.iter().map(|seen| seen.content.0.clone()));
    envelopes.sort_by_key(|envelope| {
        (sender.invite.decrypt(envelope.epoch(), envelope.payload()).unwrap().1, envelope.id())
    });
    envelopes.dedup_by_key(|envelope| envelope.id());
    envelopes.into_iter().map(|envelope| sender.relays.test.certify(envelope).to_wire()).collect()
}

fn list_history(world: &World) -> Vec<HistoryEntry> {
    world.core.list_history(CHANNEL, 999).unwrap()
}

fn list_texts(world: &World) -> Vec<String> {
    list_history(world).into_iter().map(|entry| String::from_utf8(entry.payload).unwrap()).collect()
}

fn receive_texts(world: &World) -> Vec<String> {
    let messages = std::iter::from_fn(|| world.core.take_message(None).unwrap());
    messages.map(|message| String::from_utf8(message.payload).unwrap()).collect()
}

/// Another member publishes `text` with any time that it likes. Equal texts have the same uid.
fn publish_dated(world: &mut World, epoch: Epoch, text: &str, time: Timestamp) {
    let content =
        Content { stamp: Some(Stamp::from(time)), ..Content::from_text(MessageUid([1; 16]), text.as_bytes()) };
    publish_content(world, epoch, &content);
}

pub fn publish_content(world: &mut World, epoch: Epoch, content: &Content) {
    let payload = world.invite.encrypt_content(epoch, content).unwrap();
    let nullifier = Nullifier::from_bytes(&[&world.rng.random::<[u8; 31]>()[..], &[1]].concat()).unwrap();
    let envelope = Envelope::new(epoch, world.invite.derive_tag(epoch), payload, nullifier).unwrap();
    world.relays.store_message(world.relays.test.certify(envelope).to_wire(), true);
    world.run_for(SECOND / 5);
}

#[test]
fn subscribers_that_get_different_copies_agree_with_the_sender_on_each_key() {
    for clock_skew_ms in [0, 3_600_000, -3_600_000] {
        // The phone has never been online, so it queues by its wrong clock. The first epoch's copies get no answer.
        let mut sender = World::new(9, 1, clock_skew_ms);
        let texts = Vec::from_iter((0..8).map(|index| index.to_string()));
        let ids = sender.send_many(texts.len());
        sender.relays.default_verdict = Verdict::StoreWithoutAnswer;
        sender.run_until(sender.time.epoch().close_time() - 2 * SECOND);
        sender.relays.default_verdict = Verdict::Accept;
        sender.run_for(8 * SECOND);
        assert_eq!((sender.list_accepted(&ids).len(), list_texts(&sender)), (ids.len(), texts.clone()));
        let envelopes = list_envelopes(&sender);
        assert_eq!(envelopes.len(), 2 * ids.len());
        for seed in 2..5 {
            let mut subscriber = create_subscriber(&sender, seed);
            let mut copies = Vec::from_iter(
                envelopes
                    .chunks(2)
                    .flat_map(|pair| &pair[[0..1, 1..2, 0..2][subscriber.rng.random_range(0..3)].clone()]),
            );
            copies.shuffle(&mut subscriber.rng);
            for copy in copies {
                subscriber.relays.store_message(copy.clone(), true);
                subscriber.run_for(SECOND / 20);
            }
            subscriber.run_for(SECOND);
            let [actual, expected] = [&subscriber, &sender].map(|world| {
                Vec::from_iter(list_history(world).iter().map(|entry| (entry.id, entry.sort_key, entry.is_backdated)))
            });
            assert_eq!(actual, expected, "clock_skew_ms = {clock_skew_ms}");
            assert!(actual.iter().all(|&(.., is_backdated)| !is_backdated));
        }
    }
}

/// Returns a subscriber, and the envelopes of a burst that has not reached it yet.
fn send_burst() -> (World, Vec<wire::CertifiedEnvelope>) {
    let mut sender = World::connect(9, 1);
    sender.send_many(4);
    sender.run_for(2 * SECOND);
    (create_subscriber(&sender, 2), list_envelopes(&sender))
}

#[test]
fn receive_returns_a_burst_in_the_order_of_sending() {
    let (mut world, envelopes) = send_burst();
    for (index, expected) in [(3, &[][..]), (1, &[]), (0, &["0", "1"]), (2, &["2", "3"])] {
        world.relays.store_message(envelopes[index].clone(), true);
        world.run_for(SECOND / 2);
        assert_eq!(receive_texts(&world), expected);
    }
}

#[test]
fn missing_predecessor_delays_a_text_until_a_timeout_a_catch_up_or_a_suspension() {
    type Step = fn(&mut World);
    let restart_without_link = |world: &mut World| {
        world.relays.paused.extend(world.relays.test.list_relay_ids());
        world.restart_phone();
    };
    let ends: [(Step, u32); 5] = [
        (|_| (), 3),
        (|world| world.core.request_catch_up(world.time), 1),
        (|world| world.core.suspend(world.time), 0),
        (World::restart_phone, 4),
        (restart_without_link, 4),
    ];
    for (end_wait, delay_s) in ends {
        let (mut world, envelopes) = send_burst();
        world.relays.store_message(envelopes[1].clone(), true);
        world.run_for(SECOND / 5);
        assert_eq!((receive_texts(&world).len(), list_texts(&world).len()), (0, 1));
        end_wait(&mut world);
        world.run_for(delay_s * SECOND);
        assert_eq!(receive_texts(&world), ["1"], "delay_s = {delay_s}");
    }
}

/// The relays can take several requests at once, so a text that left before its predecessor's acceptance could overtake that.
#[test]
fn burst_keeps_its_order_across_an_epoch_boundary() {
    for lead_ms in (0..1200).step_by(100) {
        let mut world = World::connect(9, lead_ms);
        world.run_until(world.time.epoch().end_time() - Duration::from_millis(lead_ms));
        // The first text needs a second request.
        world.relays.verdicts.push(Verdict::Refuse(RejectionCode::NoQuorum));
        let (ids, mut texts) = (world.send_many(8), Vec::new());
        for _ in 0..150 {
            world.run_for(SECOND / 50);
            texts.extend(receive_texts(&world));
        }
        assert_eq!(texts, Vec::from_iter((0..ids.len()).map(|index| index.to_string())), "lead_ms = {lead_ms}");
    }
}

/// Returns a phone whose last text of an epoch gets no answer, and the id of a text that follows it in the next epoch.
fn send_after_unanswered_text(options: &SendOptions) -> (World, MessageUid) {
    let mut world = World::connect(9, 8);
    let epoch = world.time.epoch();
    world.run_until(epoch.end_time() - SECOND / 2);
    world.relays.default_verdict = Verdict::RefuseTags([world.invite.derive_tag(epoch); 2], RejectionCode::NoQuorum);
    world.core.send_with(world.time, CHANNEL, b"first", options).unwrap();
    world.run_for(SECOND * 3 / 4);
    let id = world.send("second");
    (world, id)
}

#[test]
fn predecessor_of_an_earlier_epoch_holds_a_text_for_three_seconds_and_no_other_chat() {
    let (mut world, id) = send_after_unanswered_text(&SendOptions::default());
    let other_id = world.core.send_to(world.time, &Invite::from_bytes([9; 32]), b"other").unwrap();
    world.run_for(SECOND);
    assert_eq!([id, other_id].map(|id| world.list_accepted(&[id]).len()), [0, 1]);
    world.run_for(3 * SECOND);
    assert_eq!(receive_texts(&world), ["second"]);
}

#[test]
fn expiry_of_a_predecessor_ends_the_hold() {
    let (mut world, id) = send_after_unanswered_text(&SendOptions { lifetime: Some(2 * SECOND), ..Default::default() });
    world.run_for(SECOND);
    assert!(world.list_accepted(&[id]).is_empty());
    world.run_for(SECOND / 2);
    assert_eq!(receive_texts(&world), ["second"]);
}

#[test]
fn reply_follows_a_text_from_a_slightly_fast_clock() {
    let mut world = World::connect(9, 3);
    let time = world.time;
    publish_dated(&mut world, time.epoch(), "question", time + 2 * SECOND);
    world.send("answer");
    assert_eq!(list_texts(&world), ["question", "answer"]);
}

#[test]
fn hostile_time_pins_a_text_only_until_its_epoch_closes_and_moves_no_reply() {
    let mut world = World::connect(9, 4);
    let epoch = world.time.epoch();
    publish_dated(&mut world, epoch, "pinned", Timestamp(u64::MAX));
    let time = world.time;
    world.send("meanwhile");
    world.run_until(epoch.close_time());
    world.send("later");
    assert_eq!(list_texts(&world), ["meanwhile", "pinned", "later"]);
    assert!(list_history(&world)[0].time.0.abs_diff(time.0) < 100);
}

#[test]
fn text_that_is_inserted_into_the_past_is_marked_and_unread() {
    let mut world = World::connect(9, 5);
    let time = world.time;
    publish_dated(&mut world, time.epoch(), "honest", time);
    world.run_for(2 * EPOCH_DURATION);
    assert!(!world.core.take_message(None).unwrap().unwrap().is_backdated);
    let epoch = world.time.epoch();
    publish_dated(&mut world, epoch, "forged", time - SECOND);
    assert!(world.core.take_message(None).unwrap().unwrap().is_backdated);
    assert_eq!(list_texts(&world), ["forged", "honest"]);
    assert!(list_history(&world).iter().map(|entry| entry.is_backdated).eq([true, false]));
}

#[test]
fn replay_with_another_time_is_marked_and_moves_no_text_of_a_closed_epoch() {
    let entries = [false, true].map(|is_replay_first| {
        let mut world = World::connect(9, 6);
        let time = world.time;
        world.run_for(EPOCH_DURATION);
        let mut copies = [(time.epoch(), time), (time.epoch().next(), time - 5 * SECOND)];
        copies.rotate_left(is_replay_first.into());
        copies.into_iter().for_each(|(epoch, time)| publish_dated(&mut world, epoch, "text", time));
        let history = list_history(&world);
        assert_eq!((history.len(), history[0].time, history[0].is_backdated), (1, time, true));
        history
    });
    assert_eq!(entries[0], entries[1]);
}

#[test]
fn text_does_not_wait_for_a_predecessor_that_relays_are_refusing() {
    let mut world = World::connect(9, 7);
    world.relays.default_verdict = Verdict::AcceptTexts;
    world.send(&"x".repeat(2000));
    world.run_for(SECOND);
    world.send("small");
    world.run_for(SECOND);
    assert_eq!(receive_texts(&world), ["small"]);
}

#[test]
fn both_sides_of_a_direct_chat_and_a_second_device_have_the_same_keys() {
    let mut phones = crate::contacts::Phones::new();
    phones.connect("alice", "bob");
    phones.add_device("alice", "laptop");
    for (name, contact) in [("alice", "bob"), ("bob", "alice"), ("laptop", "bob")] {
        for length in [selkie_protocol::MAX_PAYLOAD_BYTES, 256, 0] {
            phones.send(name, contact, &"x".repeat(length));
        }
        phones.run(&[name]);
    }
    (0..3).for_each(|_| phones.open("laptop").run_for(EPOCH_DURATION));
    (0..3).for_each(|_| phones.open("alice").run_for(EPOCH_DURATION));
    let histories = [("alice", "bob"), ("laptop", "bob"), ("bob", "alice")].map(|(name, contact)| {
        phones.run(&[name]);
        let history = phones.world.core.list_history(contact, 99).unwrap();
        Vec::from_iter(history.iter().map(|entry| (entry.payload.len(), entry.sort_key)))
    });
    assert!(histories[0].iter().map(|&(length, _)| length).eq([65_536, 256, 0].repeat(3)), "{histories:?}");
    assert!(histories.iter().all(|history| *history == histories[0]), "{histories:?}");
}
