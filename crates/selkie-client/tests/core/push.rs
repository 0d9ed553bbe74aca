//! Tokens and wake-ups. The test opens the published tokens in the gateway's place.

mod admissions;
mod recipients;
mod results;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use selkie_client::{ClientCore, PushResult, WakeupState};
use selkie_protocol::push::{
    DeviceSecret, GatewaySection, Handle, HintKey, MAX_PUSH_WAKES, PushAddress, TokenContent, Wake, WakeList,
};
use selkie_protocol::{EPOCH_DURATION, Envelope, RejectionCode, RelayKeys, Timestamp, wire};

use crate::contacts::Phones;
use crate::relays::Verdict;
use crate::world::{CHANNEL, Costs, World};

const HOUR: Duration = Duration::from_secs(3600);
const HANDLE: Handle = Handle([1; 16]);

fn get_gateway_keys() -> RelayKeys {
    RelayKeys::from_seed(&[9; 32])
}

fn create_address(handle: Handle) -> PushAddress {
    PushAddress { gateway_id: get_gateway_keys().public_key().into(), handle }
}

fn list_addresses(count: usize) -> Vec<PushAddress> {
    (0..count as u128).map(|index| create_address(Handle(index.to_le_bytes()))).collect()
}

pub fn create_world(relay_count: usize, seed: u64) -> World {
    let gateway = GatewaySection::new(&get_gateway_keys(), "test", "gateway.test:1");
    let mut world = World::with_edit(relay_count, seed, 0, |file| file.gateways.push(gateway));
    world.run_for(Duration::from_secs(10));
    world
}

pub fn register_device(world: &mut World, handle: Handle) {
    let secret = DeviceSecret::generate(&mut world.rng);
    world.core.adopt_push_registration(world.time, &secret, create_address(handle)).unwrap();
}

/// Returns a phone that has prepared its admissions and is suspended.
fn create_sleeper(relay_count: usize, seed: u64) -> World {
    let mut world = create_world(relay_count, seed);
    register_device(&mut world, HANDLE);
    world.core.prepare_admissions(world.time);
    world.run_for(Duration::from_secs(20));
    world.core.suspend(world.time);
    world.run_for(Duration::from_secs(1));
    world
}

fn open_database(world: &World) -> rusqlite::Connection {
    rusqlite::Connection::open(selkie_client::find_database(world.home.path()).unwrap().unwrap()).unwrap()
}

/// Returns the distinct envelopes that the phones have published.
fn list_envelopes(world: &World) -> Vec<Envelope> {
    let mut ids = BTreeSet::new();
    world
        .relays
        .publishes
        .iter()
        .map(|seen| seen.content.0.clone())
        .filter(|envelope| ids.insert(envelope.id()))
        .collect()
}

fn open_tokens(envelope: &Envelope) -> Vec<TokenContent> {
    envelope.tokens().as_slice().iter().filter_map(|token| TokenContent::open(&get_gateway_keys(), token)).collect()
}

/// Returns the wake-ups that the published messages cause for `handle`.
fn list_wakes(world: &World, handle: Handle) -> Vec<Wake> {
    let contents = list_envelopes(world).into_iter().flat_map(|envelope| open_tokens(&envelope));
    contents
        .filter(|content| content.handle == handle)
        .map(|TokenContent { epoch, hint, .. }| Wake { slot: 0, epoch, hint })
        .collect()
}

/// Returns the wake-up for another member's `message` in the phone's channel.
fn create_wake(world: &World, message: &wire::CertifiedEnvelope) -> Wake {
    let envelope = Envelope::from_wire(message.envelope.clone()).unwrap();
    let (uid, _) = world.invite.decrypt(envelope.epoch(), envelope.payload()).unwrap();
    let hint = HintKey::derive(world.invite.expose_secret()).create_hint(envelope.epoch(), &uid.0, &HANDLE);
    Wake { slot: 0, epoch: envelope.epoch(), hint }
}

fn publish_text(world: &mut World, text: &str) -> Wake {
    let message = world.certify_text(&world.invite.clone(), world.time.epoch(), text);
    world.relays.store_message(message.clone(), true);
    world.run_for(Duration::from_millis(500));
    create_wake(world, &message)
}

/// Returns the push that follows `wakes`, which are all of the device's.
fn create_list(wakes: &[Wake]) -> WakeList {
    let newest = wakes[wakes.len().saturating_sub(MAX_PUSH_WAKES)..].to_vec();
    // A push has the time of its sealing, however late it is.
    let time = wakes.last().unwrap().epoch.start_time() + Duration::from_millis(wakes.len() as u64);
    WakeList { time, start_time: Default::default(), last_number: wakes.len() as u32, wakes: newest }
}

/// Handles the push that follows `wakes` as `Client::handle_push` does.
fn handle_push(world: &mut World, wakes: &[Wake]) -> PushResult {
    handle_list(world, create_list(wakes))
}

fn handle_list(world: &mut World, list: WakeList) -> PushResult {
    world.costs = Costs::default();
    world.core.start_wakeup(world.get_phone_time(), list).unwrap();
    while world.core.get_wakeup_state() == WakeupState::Reading {
        world.run_for(Duration::from_millis(10));
    }
    let needs_catch_up = world.core.get_wakeup_state() == WakeupState::NeedsCatchUp;
    if needs_catch_up {
        world.core.resume(world.time);
        world.core.request_catch_up(world.time);
        while world.core.get_catch_up_result().is_none() {
            world.run_for(Duration::from_millis(10));
        }
        world.core.suspend(world.time);
    }
    let result = world.core.finish_wakeup(world.get_phone_time(), needs_catch_up).unwrap();
    world.run_for(Duration::from_millis(100));
    assert_eq!(world.relays.proxies.len(), 0);
    result
}

/// Expects a complete result, and returns its texts.
fn receive_push(world: &mut World, wakes: &[Wake]) -> Vec<String> {
    let result = handle_push(world, wakes);
    assert!(result.is_complete, "{result:?} after {:?}", world.costs);
    result.messages.into_iter().map(|message| String::from_utf8(message.payload).unwrap()).collect()
}

#[test]
fn repeated_and_late_pushes_show_no_text_twice_and_a_lost_one_hides_none() {
    let mut world = create_sleeper(20, 1);
    let mut wakes = vec![publish_text(&mut world, "first")];
    assert_eq!(receive_push(&mut world, &wakes), ["first"]);
    wakes.push(publish_text(&mut world, "lost push"));
    world.run_for(2 * EPOCH_DURATION);
    wakes.push(publish_text(&mut world, "third"));
    assert_eq!(receive_push(&mut world, &wakes), ["lost push", "third"]);
    for count in [3, 2, 1] {
        assert_eq!((receive_push(&mut world, &wakes[..count]).len(), world.costs.frame_bytes), (0, 0));
    }
    // A sender's retry causes a second wake-up for the same text.
    wakes.push(wakes[2]);
    assert_eq!((receive_push(&mut world, &wakes).len(), world.costs.frame_bytes), (0, 0));

    world.core.resume(world.time);
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.take_texts(), ["first", "lost push", "third"]);
}

#[test]
fn gap_in_the_numbers_starts_a_catch_up() {
    let mut world = create_sleeper(9, 2);
    let mut wakes = vec![publish_text(&mut world, "dropped from the list")];
    world.run_for(3 * EPOCH_DURATION);
    wakes.extend((0..MAX_PUSH_WAKES).map(|index| publish_text(&mut world, &index.to_string())));
    let texts = receive_push(&mut world, &wakes);
    assert_eq!((texts.len(), &texts[0][..]), (MAX_PUSH_WAKES + 1, "dropped from the list"));
}

/// Relays report their dropped tokens only once they reach the gateway, after pushes through other relays.
#[test]
fn gap_that_is_reported_after_a_later_push_returns_the_text_that_woke_nobody() {
    for is_cancelled in [false, true] {
        let mut world = create_sleeper(9, 2);
        publish_text(&mut world, "woke nobody");
        world.run_for(8 * EPOCH_DURATION);
        let mut wakes = vec![publish_text(&mut world, "second")];
        assert_eq!(receive_push(&mut world, &wakes), ["second"]);
        world.run_for(EPOCH_DURATION);
        wakes.push(publish_text(&mut world, "third"));
        let list = WakeList { start_time: world.time, ..create_list(&wakes) };
        if is_cancelled {
            world.core.start_wakeup(world.time, list.clone()).unwrap();
            world.core.resume(world.time);
            world.run_for(Duration::from_secs(10));
            world.core.cancel_wakeup(world.time);
            world.core.suspend(world.time);
        }
        let result = handle_list(&mut world, list);
        let texts = Vec::from_iter(result.messages.iter().map(|message| &message.payload[..]));
        assert_eq!((texts, result.is_complete), (vec![&b"woke nobody"[..], b"third"], true));
    }
}

#[test]
fn unknown_hint_and_muted_chat_open_no_connection() {
    let mut world = create_sleeper(9, 3);
    let mut wakes = vec![publish_text(&mut world, "text")];
    wakes[0].hint.0[11] ^= 1;
    assert_eq!((receive_push(&mut world, &wakes).len(), world.costs.frame_bytes), (0, 0));
    world.core.set_muted(world.time, CHANNEL, true).unwrap();
    wakes.push(publish_text(&mut world, "muted"));
    assert_eq!((receive_push(&mut world, &wakes).len(), world.costs.frame_bytes), (0, 0));
    world.core.resume(world.time);
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.take_texts(), ["muted", "text"]);
}

#[test]
fn no_single_relay_hides_the_text_of_a_push() {
    let mut world = create_sleeper(9, 4);
    let mut wakes = Vec::new();
    for relay_id in Vec::from_iter(world.relays.test.list_relay_ids()) {
        for fault in ["hiding", "silent", "refusing", "withholding"] {
            wakes.push(publish_text(&mut world, fault));
            match fault {
                "hiding" => _ = world.relays.hiding.insert(relay_id),
                "silent" => _ = world.relays.paused.insert(relay_id),
                "refusing" => world.relays.withholding_proxy = Some((relay_id, Some(RejectionCode::Overloaded))),
                _ => world.relays.withholding_proxy = Some((relay_id, None)),
            }
            let start_time = world.time;
            assert_eq!(receive_push(&mut world, &wakes), [fault], "{relay_id}");
            assert!(world.time < start_time + Duration::from_secs(8), "{relay_id} {fault}");
            (world.relays.hiding, world.relays.paused, world.relays.withholding_proxy) = Default::default();
        }
    }
}

#[test]
fn no_second_hop_hides_the_text_of_a_push() {
    for seed in 0..4 {
        let (mut world, mut wakes) = (create_sleeper(9, seed), Vec::new());
        for relay_id in Vec::from_iter(world.relays.test.list_relay_ids()) {
            for code in [None, Some(RejectionCode::NotReady)] {
                wakes.push(publish_text(&mut world, "text"));
                world.relays.withholding_hop = Some((relay_id, code));
                let start_time = world.time;
                assert_eq!(receive_push(&mut world, &wakes), ["text"], "seed {seed}, {relay_id}, {code:?}");
                assert!(world.time < start_time + Duration::from_secs(5), "seed {seed}, {relay_id}, {code:?}");
            }
        }
    }
}

#[test]
fn hint_for_a_text_that_no_store_has_is_read_for_until_its_epoch_is_frozen() {
    let mut world = create_sleeper(9, 11);
    let message = world.certify_text(&world.invite.clone(), world.time.epoch(), "never sent");
    let mut wakes = vec![create_wake(&world, &message)];
    assert_eq!(handle_push(&mut world, &wakes), PushResult::default());
    assert!(world.costs.frame_bytes < 10_000, "{:?}", world.costs);
    wakes.push(publish_text(&mut world, "text"));
    let result = handle_push(&mut world, &wakes);
    assert_eq!((result.messages.len(), result.is_complete), (1, false));
    assert!(world.costs.frame_bytes < 10_000, "{:?}", world.costs);

    world.run_for(2 * EPOCH_DURATION);
    wakes.push(publish_text(&mut world, "later text"));
    assert_eq!(receive_push(&mut world, &wakes), ["later text"]);
    assert_eq!((receive_push(&mut world, &wakes).len(), world.costs.frame_bytes), (0, 0));
}

#[test]
fn text_that_reaches_the_stores_after_its_push_is_shown_with_the_next() {
    let mut world = create_sleeper(9, 12);
    let message = world.certify_text(&world.invite.clone(), world.time.epoch(), "slow");
    let mut wakes = vec![create_wake(&world, &message)];
    assert_eq!(handle_push(&mut world, &wakes), PushResult::default());
    world.relays.store_message(message, true);
    world.run_for(2 * EPOCH_DURATION);
    world.restart_phone();
    world.core.suspend(world.time);
    wakes.push(publish_text(&mut world, "next"));
    assert_eq!(receive_push(&mut world, &wakes), ["slow", "next"]);
    assert_eq!((receive_push(&mut world, &wakes).len(), world.costs.frame_bytes), (0, 0));
}

#[test]
fn text_stays_pending_until_its_wiped_stores_are_repaired_or_report_it_as_lost() {
    for is_lost in [false, true] {
        let mut world = create_sleeper(9, 14);
        let mut wakes = vec![publish_text(&mut world, "wiped")];
        world.run_for(2 * EPOCH_DURATION);
        world.relays.hiding.extend(world.relays.test.list_relay_ids());
        (world.relays.is_completion_blocked, world.relays.lost_end_epoch) = (true, world.time.epoch());
        for _ in 0..2 {
            let result = handle_push(&mut world, &wakes);
            assert!(!result.is_complete && result.messages.is_empty(), "{result:?}");
        }
        world.relays.is_completion_blocked = false;
        if is_lost {
            world.relays.unrecoverable = world.relays.hiding.clone();
            assert_eq!(receive_push(&mut world, &wakes).len(), 0);
        } else {
            world.relays.hiding.clear();
            wakes.push(publish_text(&mut world, "next"));
            assert_eq!(receive_push(&mut world, &wakes), ["wiped", "next"]);
        }
    }
}

#[test]
fn text_of_a_frozen_epoch_stays_pending_while_three_of_its_stores_are_down() {
    let mut world = create_sleeper(30, 13);
    let mut wakes = vec![publish_text(&mut world, "hidden")];
    world.run_for(2 * EPOCH_DURATION);
    let (epoch, test) = (wakes[0].epoch, world.relays.test.clone());
    let stores = test.directory.get_custodians(epoch, world.invite.derive_tag(epoch).prefix(), epoch);
    world.relays.dead.extend(stores[..3].iter().map(|store| store.id));
    world.relays.hiding.extend(stores[3..].iter().map(|store| store.id));
    for _ in 0..2 {
        let result = handle_push(&mut world, &wakes);
        assert!(!result.is_complete && result.messages.is_empty(), "{result:?}");
    }
    (world.relays.hiding, world.relays.dead) = Default::default();
    world.run_for(Duration::from_secs(10));
    wakes.push(publish_text(&mut world, "next"));
    assert_eq!(receive_push(&mut world, &wakes), ["hidden", "next"]);
}

#[test]
fn push_that_finds_no_relay_is_handled_with_the_next() {
    let mut world = create_sleeper(9, 5);
    let mut wakes = vec![publish_text(&mut world, "first")];
    world.relays.paused.extend(Vec::from_iter(world.relays.test.list_relay_ids()));
    assert_eq!(handle_push(&mut world, &wakes), PushResult::default());
    world.relays.paused.clear();
    world.run_for(EPOCH_DURATION);
    wakes.push(publish_text(&mut world, "second"));
    assert_eq!(receive_push(&mut world, &wakes), ["first", "second"]);
}

/// Lets the phone sleep for `duration`, and returns the wake-up of a text from the last minutes of that.
fn sleep_until_text(world: &mut World, duration: Duration, may_prove: bool) -> Wake {
    let message = world.certify_text(
        &world.invite.clone(),
        (world.time + duration - 2 * EPOCH_DURATION).epoch(),
        &"x".repeat(200),
    );
    world.skip_offline_time(duration, std::slice::from_ref(&message));
    world.environment.may_prove = may_prove;
    world.restart_phone();
    world.core.suspend(world.time);
    world.run_for(Duration::from_secs(5));
    create_wake(world, &message)
}

#[test]
fn wakeup_needs_a_proof_only_after_a_day() {
    let (mut world, mut wakes) = (create_sleeper(30, 6), Vec::new());
    for (hours, step_hours) in [(1, 1), (23, 22), (25, 2), (168, 143)] {
        wakes.push(sleep_until_text(&mut world, step_hours * HOUR, false));
        if hours > 24 {
            assert_eq!((handle_push(&mut world, &wakes), world.costs.frame_bytes), (PushResult::default(), 0));
            world.environment.may_prove = true;
            world.restart_phone();
            world.core.suspend(world.time);
        }
        let start_time = world.time;
        assert_eq!(receive_push(&mut world, &wakes).len(), 1);
        println!("after {hours} h: {:?} in {:?}", world.costs, world.time.duration_since(start_time));
        assert_eq!(world.costs.proof_count, usize::from(hours > 24));
        assert!(world.costs.frame_bytes < if hours > 24 { 10_000 } else { 4000 });
    }
}

#[test]
#[should_panic(expected = "the wake-up exceeds 20 KB")]
fn known_issue_wakeup_with_a_proof_downloads_the_changes_of_a_full_bucket() {
    let mut world = create_sleeper(9, 6);
    world.relays.chain.fill_bucket();
    let wakes = [sleep_until_text(&mut world, 25 * HOUR, true)];
    assert_eq!(receive_push(&mut world, &wakes).len(), 1);
    assert!(world.costs.frame_bytes < 50_000, "{:?}", world.costs);
    assert!(world.costs.frame_bytes < 20_000, "the wake-up exceeds 20 KB: {:?}", world.costs);
}

#[test]
fn retry_has_the_same_tokens_within_an_epoch_and_none_in_common_across_epochs() {
    let mut world = create_world(9, 7);
    world.core.add_push_addresses(world.time, CHANNEL, &list_addresses(5)).unwrap();
    world.relays.default_verdict = Verdict::StoreWithoutAnswer;
    world.send("text");
    for _ in 0..3 {
        world.run_for(Duration::from_secs(3));
        world.restart_phone();
    }
    assert!(world.relays.publishes.len() >= 3);
    assert_eq!((list_envelopes(&world).len(), world.get_remaining_quota()), (1, 19));

    world.run_for(2 * EPOCH_DURATION);
    let envelopes = list_envelopes(&world);
    let (first, last) = (&envelopes[0], envelopes.last().unwrap());
    assert!(first.epoch() < last.epoch() && (first.tokens().as_slice().len(), open_tokens(last).len()) == (16, 5));
    let windows = BTreeSet::from_iter(first.tokens().as_bytes().windows(6));
    assert!(last.tokens().as_bytes().windows(6).all(|window| !windows.contains(window)));
    let hints = BTreeSet::from_iter([first, last].into_iter().flat_map(open_tokens).map(|content| content.hint.0));
    assert_eq!(hints.len(), 10);
}

/// The scripted relays fail the test if two envelopes have one nullifier.
#[test]
fn changed_recipients_take_another_id() {
    let mut world = create_world(9, 8);
    world.relays.default_verdict = Verdict::StoreWithoutAnswer;
    let id = world.send("text");
    for count in 1..4 {
        world.run_for(Duration::from_secs(3));
        world.core.add_push_addresses(world.time, CHANNEL, &list_addresses(count)).unwrap();
        world.restart_phone();
    }
    world.relays.default_verdict = Verdict::Accept;
    world.run_for(Duration::from_secs(5));
    let nullifiers = BTreeSet::from_iter(list_envelopes(&world).iter().map(|envelope| envelope.ballot().nullifier));
    assert_eq!((nullifiers.len(), world.list_accepted(&[id]).len(), world.take_texts().len()), (4, 1, 1));
}

#[test]
fn follow_ups_wake_a_large_group_with_spare_ids_only() {
    for (device_count, text_count, expected_woken_count, expected_id_count) in
        [(64, 1, 64, 1), (200, 1, 200, 4), (1000, 1, 256, 4), (200, 12, 64, 12)]
    {
        let mut world = create_world(9, 9);
        world.core.add_push_addresses(world.time, CHANNEL, &list_addresses(device_count)).unwrap();
        world.send_many(text_count);
        world.run_for(Duration::from_secs(20));
        let envelopes = list_envelopes(&world);
        let handles = BTreeSet::from_iter(envelopes.iter().flat_map(open_tokens).map(|content| content.handle));
        assert_eq!((handles.len(), envelopes.len()), (expected_woken_count, expected_id_count));
        assert!(list_addresses(expected_woken_count.min(128)).iter().all(|address| handles.contains(&address.handle)));
        assert_eq!(world.take_texts().len(), text_count);
    }
}

/// Several members, of which those in `handles` have push.
struct PushPhones {
    phones: Phones,
    handles: BTreeMap<&'static str, Handle>,
}

impl PushPhones {
    fn new(names: &[&'static str]) -> Self {
        let mut this = Self { phones: Phones::in_world(create_world(9, 10)), handles: BTreeMap::new() };
        names.iter().for_each(|name| this.register(name));
        this
    }

    fn register(&mut self, name: &'static str) {
        let handle = Handle(self.phones.world.rng.random());
        self.handles.insert(name, handle);
        register_device(self.phones.open(name), handle);
    }

    fn wake(&mut self, name: &'static str) -> PushResult {
        let world = self.phones.open(name);
        world.restart_phone();
        world.core.suspend(world.time);
        let wakes = list_wakes(world, self.handles[name]);
        let result = handle_push(world, &wakes);
        world.core.resume(world.time);
        result
    }

    /// Lets `name` catch up and send a text to `contact`, and returns the devices that it wakes.
    fn list_woken(&mut self, name: &'static str, contact: &str) -> Vec<&'static str> {
        self.phones.run(&[name]);
        self.phones.world.relays.publishes.clear();
        self.phones.send(name, contact, "text");
        self.phones.run(&[name]);
        let woken = self.handles.iter().filter(|&(_, &handle)| !list_wakes(&self.phones.world, handle).is_empty());
        woken.map(|(&name, _)| name).collect()
    }

    fn list_shown(&mut self, name: &'static str) -> Vec<String> {
        let messages = self.wake(name).messages.into_iter();
        messages
            .map(|message| format!("{}: {}", message.channel, String::from_utf8(message.payload).unwrap()))
            .collect()
    }
}

#[test]
fn direct_texts_wake_from_the_first_on_and_all_have_four_tokens() {
    let mut all = PushPhones::new(&["alice", "bob"]);
    let code = all.phones.invite("alice", "bob");
    all.phones.accept("bob", "alice", &code);
    all.phones.send("bob", "alice", "first");
    all.phones.run(&["bob"]);
    assert_eq!(all.list_shown("alice"), ["bob: first"]);
    all.phones.send("alice", "bob", "reply");
    all.phones.run(&["alice"]);
    assert_eq!(all.list_shown("bob"), ["alice: reply"]);
    all.phones.send("bob", "alice", "second");
    all.phones.run(&["bob"]);
    assert_eq!(all.list_shown("alice"), ["bob: second"]);

    all.phones.connect("alice", "carol");
    all.phones.send("alice", "carol", "no push");
    all.phones.run(&["alice"]);
    let counts = list_envelopes(&all.phones.world).into_iter().map(|envelope| envelope.tokens().as_slice().len());
    // Four texts, and the acceptance that Carol has sent without one.
    assert_eq!(Vec::from_iter(counts.filter(|&count| count > 0)), [4; 5]);
}

#[test]
fn blocked_contact_opens_no_connection_and_its_handle_is_replaced() {
    let mut all = PushPhones::new(&["alice"]);
    all.phones.connect("alice", "bob");
    let world = all.phones.open("alice");
    world.core.block_contact(world.time, "bob").unwrap();
    let sql = "SELECT count(*), count(retirement_time_ms), has_unsent_handles FROM push_handles, push_device";
    assert_eq!(open_database(world).query_row(sql, [], |row| row.try_into()), Ok((2, 1, true)));
    all.phones.send("bob", "alice", "unwanted");
    all.phones.run(&["bob"]);
    assert_eq!((all.list_shown("alice").len(), all.phones.world.costs.frame_bytes), (0, 0));
}

#[test]
fn new_device_wakes_the_contacts_whose_records_have_expired_from_the_network() {
    let mut all = PushPhones::new(&["bob"]);
    all.phones.connect("alice", "bob");
    all.phones.world.skip_offline_time(200 * HOUR, &[]);
    all.phones.add_device("alice", "laptop");
    all.phones.send("laptop", "bob", "text");
    all.phones.run(&["laptop"]);
    assert_eq!(all.list_shown("bob"), ["alice: text"]);
}

#[test]
fn text_that_leaves_before_the_catch_up_still_wakes_the_group() {
    let mut all = PushPhones::new(&["alice", "bob"]);
    let invite = all.phones.world.invite.clone().with_start_time(all.phones.world.time);
    for name in ["alice", "bob"] {
        let world = all.phones.open(name);
        world.core.join_channel(world.time, CHANNEL, &invite).unwrap();
    }
    all.phones.run(&["bob"]);
    all.phones.world.run_for(3 * EPOCH_DURATION);
    let world = all.phones.open("alice");
    world.relays.is_completion_blocked = true;
    world.relays.other_side_envelope = Some(list_envelopes(world)[0].to_wire());
    let id = world.send("early");
    world.run_for(Duration::from_secs(3));
    assert_eq!((world.list_accepted(&[id]).len(), list_wakes(world, all.handles["bob"]).len()), (1, 0));
    (world.relays.other_side_envelope, world.relays.is_completion_blocked) = (None, false);
    world.run_for(EPOCH_DURATION);
    assert_eq!(all.list_shown("bob"), ["friends: early"]);
}

#[test]
fn push_whose_catch_up_fails_is_handled_again() {
    let mut all = PushPhones::new(&["alice"]);
    let code = all.phones.invite("alice", "bob");
    all.phones.accept("bob", "alice", &code);
    all.phones.send("bob", "alice", "first");
    all.phones.run(&["bob"]);
    let world = all.phones.open("alice");
    world.core.suspend(world.time);
    world.core.start_wakeup(world.time, create_list(&list_wakes(world, all.handles["alice"]))).unwrap();
    world.run_for(Duration::from_millis(10));
    assert_eq!(world.core.get_wakeup_state(), WakeupState::NeedsCatchUp);
    assert_eq!(world.core.finish_wakeup(world.time, false).unwrap(), PushResult::default());
    assert_eq!(all.list_shown("alice"), ["bob: first"]);
}

#[test]
fn address_in_an_invite_is_woken_until_its_own_device_withdraws_it() {
    let mut all = PushPhones::new(&["alice"]);
    let code = all.phones.invite("alice", "bob");
    all.phones.add_device("alice", "tablet");
    all.register("tablet");
    all.phones.accept("bob", "alice", &code);
    all.phones.run(&["bob", "tablet"]);
    assert_eq!(all.list_woken("bob", "alice"), ["alice", "tablet"]);
    all.phones.run(&["alice"]);
    all.phones.world.core.set_muted(all.phones.world.time, "bob", true).unwrap();
    all.phones.run(&["alice"]);
    assert_eq!(all.list_woken("bob", "alice"), ["tablet"]);
}

#[test]
fn contact_that_was_muted_before_its_acceptance_stops_waking_the_inviter() {
    let mut all = PushPhones::new(&["alice"]);
    let code = all.phones.invite("alice", "bob");
    all.phones.world.core.set_muted(all.phones.world.time, "bob", true).unwrap();
    all.phones.accept("bob", "alice", &code);
    all.phones.run(&["bob", "alice"]);
    assert_eq!(all.list_woken("bob", "alice"), [""; 0]);
}

#[test]
fn contact_that_another_device_has_ended_is_not_shown() {
    // The laptop learns the phone's address from the identity code, or else from the devices' channel.
    for (is_exported, is_first_push_lost, is_removed) in
        [(true, false, false), (false, true, false), (true, true, true)]
    {
        let mut all = PushPhones::new(&["alice"]);
        all.phones.connect("alice", "bob");
        all.phones.add_device("alice", "laptop");
        if !is_exported {
            open_database(all.phones.open("laptop")).execute("DELETE FROM push_records", []).unwrap();
            all.phones.run(&["alice", "laptop"]);
        }
        let world = all.phones.open("laptop");
        let end_contact = if is_removed { ClientCore::remove_contact } else { ClientCore::block_contact };
        end_contact(&mut world.core, world.time, "bob").unwrap();
        world.run_for(2 * EPOCH_DURATION);
        let empty_result = PushResult { is_complete: true, ..PushResult::default() };
        if !is_first_push_lost {
            assert_eq!(all.wake("alice"), empty_result);
            assert!(all.phones.world.costs.frame_bytes < 10_000, "{:?}", all.phones.world.costs);
        }
        all.phones.send("bob", "alice", "unwanted");
        all.phones.run(&["bob"]);
        assert_eq!(all.wake("alice"), empty_result);
    }
}

#[test]
fn suspended_phone_learns_that_another_device_has_withdrawn_the_address() {
    let mut all = PushPhones::new(&["alice"]);
    let world = all.phones.open("alice");
    let address = world.core.publish_address(world.time).unwrap();
    all.phones.add_device("alice", "laptop");
    let world = all.phones.open("laptop");
    world.core.withdraw_address(world.time).unwrap();
    all.phones.run(&["laptop"]);
    assert_eq!(all.wake("alice"), PushResult { is_complete: true, ..PushResult::default() });
    assert_ne!(all.phones.world.core.publish_address(all.phones.world.time).unwrap(), address);
}

#[test]
fn texts_beyond_the_limit_of_one_result_are_returned_with_the_next_push() {
    let mut world = create_sleeper(9, 12);
    let mut wakes = Vec::from_iter((0..72).map(|index| publish_text(&mut world, &index.to_string())));
    let result = handle_push(&mut world, &wakes);
    assert_eq!((result.messages.len(), result.is_complete), (64, false));
    wakes.push(publish_text(&mut world, "last"));
    let texts = receive_push(&mut world, &wakes);
    assert_eq!((texts.len(), &texts[8][..]), (9, "last"));
}

#[test]
fn contact_that_the_laptop_has_added_wakes_the_phone_until_that_mutes_it() {
    for way in ["invite", "accept", "approve"] {
        let mut all = PushPhones::new(&["alice"]);
        all.phones.add_device("alice", "laptop");
        match way {
            "invite" => {
                let code = all.phones.invite("laptop", "bob");
                all.phones.run(&["laptop"]);
                all.phones.accept("bob", "alice", &code);
            }
            "accept" => {
                let code = all.phones.invite("bob", "alice");
                all.phones.accept("laptop", "bob", &code);
                all.phones.run(&["laptop"]);
            }
            _ => {
                let world = all.phones.open("laptop");
                let address = world.core.publish_address(world.time).unwrap();
                let world = all.phones.open("bob");
                world.core.request_contact(world.time, "alice", &address, b"request").unwrap();
                all.phones.run(&["bob", "laptop"]);
                let world = &mut all.phones.world;
                let id = world.core.list_contact_requests().unwrap().remove(0).id;
                world.core.accept_contact_request(world.time, &id, "bob").unwrap();
                world.run_for(2 * EPOCH_DURATION);
            }
        }
        all.phones.run(&["bob"]);
        all.phones.send("bob", "alice", "first");
        all.phones.run(&["bob"]);
        let result = all.wake("alice");
        assert!(result.messages.iter().any(|message| message.payload == b"first"), "{way}: {result:?}");
        all.phones.world.core.set_muted(all.phones.world.time, "bob", true).unwrap();
        all.phones.run(&["alice", "laptop"]);
        assert_eq!(all.list_woken("bob", "alice"), [""; 0], "{way}");
    }
}

#[test]
fn text_that_overtakes_the_update_with_its_contact_is_shown_with_a_later_push() {
    for is_update_announced in [false, true] {
        let mut all = PushPhones::new(&["alice"]);
        all.phones.add_device("alice", "laptop");
        let code = all.phones.invite("bob", "alice");
        all.phones.accept("laptop", "bob", &code);
        all.phones.run(&["laptop", "bob"]);
        let update_wakes = list_wakes(&all.phones.world, all.handles["alice"]);
        all.phones.send("bob", "alice", "first");
        all.phones.run(&["bob"]);
        let world = all.phones.open("alice");
        world.core.suspend(world.time);
        let mut text_wakes = list_wakes(world, all.handles["alice"]);
        text_wakes.retain(|wake| !update_wakes.contains(wake));

        // The phone either has the update's push and cannot read it, or gets that push after the text's.
        let mut wakes = if is_update_announced { [&update_wakes[..], &text_wakes].concat() } else { text_wakes };
        world.relays.hiding.extend(world.relays.test.list_relay_ids());
        if is_update_announced {
            // The answers of the other four do not show that the update was never accepted.
            let epoch = update_wakes[0].epoch;
            let stores = world.relays.test.directory.get_roster(epoch).unwrap().relays().to_vec();
            world.relays.paused.extend(stores[..5].iter().map(|store| store.id));
        }
        let result = handle_push(world, &wakes);
        assert_eq!((result.messages.len(), result.is_complete), (0, !is_update_announced));
        (world.relays.hiding, world.relays.paused) = Default::default();
        wakes.extend(update_wakes.iter().filter(|_| !is_update_announced));
        assert_eq!(receive_push(world, &wakes), ["first"], "is_update_announced = {is_update_announced}");
        assert_eq!((receive_push(world, &wakes).len(), world.costs.frame_bytes), (0, 0));
    }
}

#[test]
fn address_that_the_laptop_has_published_wakes_the_phone() {
    let mut all = PushPhones::new(&["alice"]);
    all.phones.add_device("alice", "laptop");
    let world = all.phones.open("laptop");
    let address = world.core.publish_address(world.time).unwrap();
    all.phones.run(&["laptop"]);
    assert_eq!(all.wake("alice"), PushResult { is_complete: true, ..PushResult::default() });
    let sql = "SELECT slot, shared_seed FROM push_handles WHERE is_published";
    let (slot, seed): (u8, Vec<u8>) =
        open_database(&all.phones.world).query_row(sql, [], |row| row.try_into()).unwrap();
    let world = all.phones.open("bob");
    world.core.request_contact(world.time, "alice", &address, b"request").unwrap();
    all.phones.run(&["bob"]);
    let world = all.phones.open("alice");
    let mut wakes = list_wakes(world, all.handles["alice"]);
    wakes.extend(list_wakes(world, Handle::from_shared_seed(&seed)).into_iter().map(|wake| Wake { slot, ..wake }));
    world.core.suspend(world.time);
    assert_eq!(handle_push(world, &wakes).requests[0].text, b"request");
}

#[test]
fn group_stops_waking_a_device_that_has_left_it() {
    let mut all = PushPhones::new(&["alice"]);
    let invite = all.phones.world.invite.clone().with_start_time(all.phones.world.time);
    for name in ["alice", "bob"] {
        let world = all.phones.open(name);
        world.core.join_channel(world.time, CHANNEL, &invite).unwrap();
    }
    all.phones.run(&["alice"]);
    assert_eq!(all.list_woken("bob", CHANNEL), ["alice"]);
    let world = all.phones.open("alice");
    world.core.leave_channel(world.time, CHANNEL).unwrap();
    all.phones.run(&["alice"]);
    let sql =
        "SELECT count(*) FROM (SELECT channel_secret FROM outbox UNION ALL SELECT channel_secret FROM outbox_items)";
    assert_eq!(open_database(&all.phones.world).query_row(sql, [], |row| row.get(0)), Ok(0));
    assert_eq!(all.list_woken("bob", CHANNEL), [""; 0]);
}

#[test]
fn silent_items_wake_nobody() {
    let mut world = create_world(9, 1);
    world.core.add_push_addresses(world.time, CHANNEL, &list_addresses(3)).unwrap();
    let id = world.core.send_silent(world.time, CHANNEL, b"receipt", &Default::default()).unwrap();
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    assert!(list_envelopes(&world).iter().all(|envelope| envelope.tokens().as_slice().is_empty()));
}

#[test]
fn rotation_stops_waking_former_devices_and_lets_only_the_new_secret_wake_this_one() {
    let mut world = create_world(9, 2);
    register_device(&mut world, HANDLE);
    world.core.prepare_admissions(world.time);
    world.core.add_push_addresses(world.time, CHANNEL, &list_addresses(3)).unwrap();
    world.run_for(Duration::from_secs(20));
    world.relays.publishes.clear();
    let new = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.send("text");
    world.run_for(EPOCH_DURATION);
    assert!(list_envelopes(&world).iter().all(|envelope| open_tokens(envelope).is_empty()));
    // Each rotation and archiving also sends one update to the member's other devices, under neither secret.
    let old = world.invite.clone();
    let count_records_and_updates = |world: &World| {
        let mut envelopes = list_envelopes(world);
        let read_former = |envelope: &Envelope| old.decrypt_content(envelope.epoch(), envelope.payload());
        // The former secret reads only the empty notice of the rotation.
        let [notice] = &Vec::from_iter(envelopes.iter().filter_map(read_former))[..] else { panic!("expected one") };
        assert!(notice.text.is_none() && notice.items.len() == 1 && notice.items[0].content.is_empty());
        envelopes.retain(|envelope| read_former(envelope).is_none());
        let contents = Vec::from_iter(
            envelopes.iter().filter_map(|envelope| new.decrypt_content(envelope.epoch(), envelope.payload())),
        );
        (contents.iter().map(|content| content.items.len()).sum::<usize>(), envelopes.len() - contents.len())
    };
    assert_eq!(count_records_and_updates(&world), (1, 1));

    world.core.suspend(world.time);
    let mut wakes = vec![publish_text(&mut world, "former secret")];
    assert_eq!((receive_push(&mut world, &wakes).len(), world.costs.frame_bytes), (0, 0));
    world.invite = new.clone();
    wakes.push(publish_text(&mut world, "new secret"));
    assert_eq!(receive_push(&mut world, &wakes), ["new secret"]);

    // The withdrawal of the record also takes the new secret.
    world.core.archive_channel(world.time, CHANNEL).unwrap();
    world.core.resume(world.time);
    world.run_for(Duration::from_secs(5));
    assert_eq!(count_records_and_updates(&world), (2, 2));
}

#[test]
fn push_shows_a_text_that_was_written_long_before_it_left() {
    let mut world = create_sleeper(9, 3);
    let epoch = world.time.epoch();
    let text = selkie_client::Content::from_text(selkie_client::MessageUid([1; 16]), b"offline");
    let payload = world
        .invite
        .encrypt_content(epoch, &selkie_client::Content { stamp: Some((world.time - HOUR).into()), ..text });
    let nullifier = selkie_rln::Nullifier::from_bytes(&[1; 32]).unwrap();
    let envelope = Envelope::new(epoch, world.invite.derive_tag(epoch), payload.unwrap(), nullifier).unwrap();
    let message = world.relays.test.certify(envelope).to_wire();
    world.relays.store_message(message.clone(), true);
    world.run_for(Duration::from_millis(500));
    let wake = create_wake(&world, &message);
    assert_eq!(receive_push(&mut world, &[wake]), ["offline"]);
}
