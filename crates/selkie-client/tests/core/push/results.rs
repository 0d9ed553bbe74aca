//! A push's result is complete if and only if nothing was missed, and has each text once.

use super::*;
use crate::rotation::call_client;

const PUBLISHED_SLOT: u8 = 1;

/// Returns Alice with push, her published address, and that address's handle.
fn create_publisher() -> (PushPhones, String, Handle) {
    let mut all = PushPhones::new(&["alice"]);
    let world = all.phones.open("alice");
    let address = world.core.publish_address(world.time).unwrap();
    let sql = "SELECT handle FROM push_handles WHERE is_published AND slot = ?";
    let handle = Handle(open_database(world).query_row(sql, [PUBLISHED_SLOT], |row| row.get(0)).unwrap());
    (all, address, handle)
}

/// Lets `name` send a request with its name as the text, and returns the wake-up of `handle`.
fn send_request(all: &mut PushPhones, name: &'static str, address: &str, handle: Handle) -> Wake {
    let world = all.phones.open(name);
    world.core.request_contact(world.time, "alice", address, name.as_bytes()).unwrap();
    world.run_for(Duration::from_secs(2));
    Wake { slot: PUBLISHED_SLOT, ..*list_wakes(world, handle).last().unwrap() }
}

/// Suspends Alice, expects a complete result, and returns the sorted texts of its requests and messages.
fn receive_texts(all: &mut PushPhones, wakes: &[Wake]) -> Vec<String> {
    let world = all.phones.open("alice");
    world.core.suspend(world.time);
    let PushResult { messages, requests, is_complete, .. } = handle_push(world, wakes);
    assert!(is_complete, "{requests:?} {messages:?}");
    let texts = requests.into_iter().map(|request| request.text).chain(messages.into_iter().map(|text| text.payload));
    Vec::from_iter(BTreeSet::from_iter(texts.map(|text| String::from_utf8(text).unwrap())))
}

#[test]
fn each_request_is_matched_with_its_own_wakeup() {
    let (mut all, address, handle) = create_publisher();
    all.phones.run(&["bob", "carol", "alice"]);
    all.phones.world.run_until(all.phones.world.time.epoch().end_time() + Duration::from_secs(5));
    let mut wakes = vec![send_request(&mut all, "bob", &address, handle)];
    all.phones.run(&["alice"]);
    wakes.push(send_request(&mut all, "carol", &address, handle));
    assert_eq!(wakes[0].epoch, wakes[1].epoch);
    assert_eq!(receive_texts(&mut all, &wakes), ["bob", "carol"]);
    // A retry announces a request that an earlier push has returned.
    wakes.push(wakes[1]);
    assert_eq!(receive_texts(&mut all, &wakes), [""; 0]);
}

#[test]
fn request_that_another_device_accepts_is_not_shown_again() {
    let (mut all, address, handle) = create_publisher();
    all.phones.add_device("alice", "laptop");
    let mut wakes = vec![send_request(&mut all, "bob", &address, handle)];
    assert_eq!(receive_texts(&mut all, &wakes), ["bob"]);
    all.phones.run(&["laptop"]);
    let world = &mut all.phones.world;
    let id = world.core.list_contact_requests().unwrap().remove(0).id;
    world.core.accept_contact_request(world.time, &id, "bob").unwrap();
    world.run_for(2 * EPOCH_DURATION);
    all.phones.run(&["bob"]);
    all.phones.send("bob", "alice", "second");
    all.phones.run(&["bob"]);
    wakes.extend(list_wakes(&all.phones.world, all.handles["alice"]));
    assert_eq!(receive_texts(&mut all, &wakes), ["second"]);
}

#[test]
fn push_for_a_deleted_text_is_complete() {
    let mut world = create_sleeper(9, 15);
    world.core.resume(world.time);
    world.run_for(Duration::from_secs(5));
    let wakes = [publish_text(&mut world, "deleted")];
    let message = world.core.take_message(None).unwrap().unwrap();
    world.core.suspend(world.time);
    assert!(call_client(&world, |client| client.delete_message(CHANNEL, message.id)).unwrap());
    assert_eq!(receive_push(&mut world, &wakes), [""; 0]);
}

/// Handles a push with only `wake`, as the gateway seals it once the push service has accepted the earlier ones.
fn receive_single_wake(world: &mut World, wake: Wake, last_number: u32, time: Timestamp) -> Vec<Vec<u8>> {
    let result = handle_list(world, WakeList { time, start_time: Timestamp(0), last_number, wakes: vec![wake] });
    assert!(result.is_complete);
    result.messages.into_iter().map(|message| message.payload).collect()
}

#[test]
fn late_push_of_an_earlier_registration_hides_no_text() {
    for lost_count in 0..2 {
        let mut world = create_sleeper(9, 16);
        let (old_wake, old_time) = (publish_text(&mut world, "old"), world.time);
        world.run_for(2 * EPOCH_DURATION);
        // The device has registered again, and the gateway numbers its wake-ups from 1.
        world.execute_sql(&format!("UPDATE push_device SET cursor_time_ms = {}, cursor_number = 0", world.time.0));
        assert_eq!(receive_single_wake(&mut world, old_wake, 1, old_time), [b"old"]);
        (0..lost_count).for_each(|_| _ = publish_text(&mut world, "lost push"));
        world.run_for(2 * EPOCH_DURATION);
        let (wake, time) = (publish_text(&mut world, "new"), world.time);
        assert_eq!(receive_single_wake(&mut world, wake, lost_count + 1, time).len() as u32, lost_count + 1);
    }
}

#[test]
fn throttled_handle_that_can_have_dropped_a_wakeup_starts_a_catch_up() {
    let mut world = create_sleeper(9, 17);
    let mut unwanted_wake = publish_text(&mut world, "first");
    assert_eq!(receive_push(&mut world, &[unwanted_wake]), ["first"]);
    unwanted_wake.hint.0[11] ^= 1;
    let mut wakes = vec![unwanted_wake; 9];
    assert_eq!(receive_push(&mut world, &wakes), [""; 0]);
    wakes.extend([unwanted_wake; 3]);
    assert_eq!((receive_push(&mut world, &wakes).len(), world.costs.frame_bytes), (0, 0));
    publish_text(&mut world, "dropped");
    wakes.extend([unwanted_wake; 4]);
    assert_eq!(receive_push(&mut world, &wakes), ["dropped"]);
}

#[test]
fn result_that_the_app_has_not_received_is_returned_by_the_next_push() {
    let (mut all, address, handle) = create_publisher();
    all.phones.connect("alice", "carol");
    all.phones.send("carol", "alice", "text");
    all.phones.run(&["carol"]);
    let mut wakes = list_wakes(&all.phones.world, all.handles["alice"]);
    wakes.push(send_request(&mut all, "bob", &address, handle));
    let world = all.phones.open("alice");
    world.core.suspend(world.time);
    let result = handle_push(world, &wakes);
    world.core.mark_unshown(&result).unwrap();
    assert_eq!(receive_texts(&mut all, &wakes), ["bob", "text"]);
    assert_eq!(receive_texts(&mut all, &wakes), [""; 0]);
}

#[test]
fn push_also_returns_the_requests_to_an_address_that_wakes_nobody() {
    let (mut all, address, handle) = create_publisher();
    all.phones.connect("alice", "carol");
    all.phones.open("alice").execute_sql("UPDATE push_handles SET is_unadvertised = is_published");
    send_request(&mut all, "bob", &address, handle);
    all.phones.send("carol", "alice", "text");
    all.phones.run(&["carol"]);
    let wakes = list_wakes(&all.phones.world, all.handles["alice"]);
    assert_eq!(receive_texts(&mut all, &wakes), ["bob", "text"]);
}

#[test]
fn push_also_returns_the_texts_of_an_invitee_whose_code_wakes_nobody() {
    for had_other_handle in [false, true] {
        let mut all = PushPhones::new(if had_other_handle { &["alice"] } else { &[] });
        let code = all.phones.invite("alice", "bob");
        all.register("alice");
        all.phones.connect("alice", "carol");
        let mut wakes = Vec::new();
        for text in ["first", "second"] {
            all.phones.world.relays.publishes.clear();
            all.phones.accept("bob", "alice", &code);
            for name in ["bob", "carol"] {
                all.phones.run(&[name]);
                all.phones.send(name, "alice", &format!("{name} {text}"));
                all.phones.run(&[name]);
            }
            wakes.extend(list_wakes(&all.phones.world, all.handles["alice"]));
            assert_eq!(receive_texts(&mut all, &wakes), [format!("bob {text}"), format!("carol {text}")]);
        }
        // Once Bob has her record, a push needs no catch-up.
        all.phones.world.core.resume(all.phones.world.time);
        all.phones.run(&["alice", "alice"]);
        all.phones.world.relays.publishes.clear();
        all.phones.send("carol", "alice", "third");
        all.phones.run(&["carol"]);
        wakes.extend(list_wakes(&all.phones.world, all.handles["alice"]));
        let world = all.phones.open("alice");
        world.core.suspend(world.time);
        world.core.start_wakeup(world.time, create_list(&wakes)).unwrap();
        world.run_for(Duration::from_secs(2));
        assert!(world.core.finish_wakeup(world.time, false).unwrap().is_complete);
    }
}

#[test]
fn request_wakes_through_the_successor_of_a_replaced_gateway_and_reaches_no_other() {
    let (_, address, handle) = create_publisher();
    for is_replaced in [true, false] {
        let keys = [9, 10, 11].map(|seed| RelayKeys::from_seed(&[seed; 32]));
        // The first can also have been renamed, and the second have taken its name.
        let gateways = keys.iter().zip(["renamed", "test", "other"]).skip(is_replaced.into());
        let mut world = World::with_edit(9, 1, 0, |file| {
            file.gateways
                .extend(gateways.map(|(keys, name)| GatewaySection::new(keys, name, &format!("{name}.test:1"))));
        });
        world.core.request_contact(world.time, "alice", &address, b"request").unwrap();
        world.run_for(Duration::from_secs(15));
        let tokens =
            Vec::from_iter(list_envelopes(&world).iter().flat_map(|envelope| envelope.tokens().as_slice().to_vec()));
        let list_handles =
            |keys| Vec::from_iter(tokens.iter().filter_map(|token| Some(TokenContent::open(keys, token)?.handle)));
        for (index, keys) in keys.iter().enumerate() {
            let expected = Vec::from_iter((index == usize::from(is_replaced)).then_some(handle));
            assert!(list_handles(keys) == expected, "gateway {index}, is_replaced = {is_replaced}");
        }
    }
}
