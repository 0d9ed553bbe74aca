//! What a process does after an outage that it has outlasted, before it has read the messages of that time.

use std::time::Duration;

use selkie_client::{ActivityMode, ClientCore, ContactState, Event, Store};
use selkie_protocol::EPOCH_DURATION;

use super::Phones;
use crate::relays::Verdict;
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);

/// Returns the running core, which gets no event until it is put back. Its connections die without a notice.
fn take_core(world: &mut World) -> ClientCore {
    let store = Store::open_in_memory(&world.environment.network.id).unwrap();
    let unused_core = ClientCore::new(store, world.environment.clone(), [0; 32], world.time).unwrap();
    std::mem::replace(&mut world.core, unused_core)
}

/// Returns each mode, with whether the application reports the end of the outage. Without that, the dead connections count as
/// admitted until a new one is.
fn list_cases() -> impl Iterator<Item = (ActivityMode, bool)> {
    [ActivityMode::Foreground, ActivityMode::Background].into_iter().flat_map(|mode| [(mode, true), (mode, false)])
}

#[test]
fn running_device_reads_a_block_from_a_short_outage_before_it_sends() {
    let mut failed_cases = Vec::new();
    for (mode, reports_change) in list_cases() {
        let mut phones = Phones::new();
        phones.connect("alice", "bob");
        phones.add_device("alice", "laptop");
        phones.run(&["laptop", "alice"]);
        let world = phones.open("laptop");
        world.core.set_activity_mode(world.time, mode);
        world.run_until(world.time.epoch().end_time() + EPOCH_DURATION + 32 * SECOND);
        let laptop_core = take_core(world);
        let world = phones.open("alice");
        world.core.block_contact(world.time, "bob").unwrap();
        world.run_for(20 * SECOND);

        let world = phones.open("laptop");
        (world.core, world.proving_time, world.relays.mutes_fanouts) = (laptop_core, Duration::ZERO, true);
        if reports_change {
            world.core.handle_network_change(world.time);
        }
        world.core.send(world.time, "bob", b"confidential").unwrap();
        world.run_for(10 * SECOND);
        world.relays.mutes_fanouts = false;
        if !phones.receive("bob").is_empty() {
            failed_cases.push((mode, reports_change));
        }
    }
    assert_eq!(failed_cases, []);
}

#[test]
#[should_panic(expected = "known issue: the text has left before the block arrived")]
fn known_issue_device_whose_connections_outlast_a_short_sleep_writes_to_a_blocked_contact() {
    let mut phones = Phones::new();
    phones.connect("alice", "bob");
    phones.add_device("alice", "laptop");
    phones.run(&["laptop", "alice"]);
    let world = &mut phones.world;
    let start_time = world.time.epoch().end_time();
    world.run_until(start_time + SECOND);
    // The block is stored only during the laptop's sleep.
    world.relays.default_verdict = Verdict::SignAlone;
    world.core.block_contact(world.time, "bob").unwrap();
    world.run_for(3 * SECOND);
    let block = world.relays.test.certify(world.relays.publishes.last().unwrap().content.0.clone()).to_wire();

    let world = phones.open("laptop");
    world.relays.default_verdict = Verdict::Accept;
    world.run_until(start_time + 20 * SECOND);
    world.relays.paused.extend(world.relays.test.list_relay_ids());
    world.wake_lock_duration = Some(Duration::ZERO);
    world.relays.store_message(block, false);
    world.run_for(30 * SECOND);
    world.relays.paused.clear();
    (world.wake_lock_duration, world.proving_time) = (None, Duration::ZERO);
    world.core.handle_event(world.time, Event::Woken);
    world.core.send(world.time, "bob", b"confidential").unwrap();
    world.run_for(3 * EPOCH_DURATION);
    assert_eq!(world.core.list_contacts().unwrap()[0].state, ContactState::Blocked);
    assert!(phones.receive("bob").is_empty(), "known issue: the text has left before the block arrived");
}

#[test]
fn invite_goes_to_the_first_acceptor_of_an_outage() {
    let mut failed_cases = Vec::new();
    for (mode, reports_change) in list_cases() {
        let mut phones = Phones::new();
        phones.run(&["bob", "mallory"]);
        let code = phones.invite("alice", "bob");
        phones.send("alice", "bob", "confidential");
        let world = &mut phones.world;
        world.core.set_activity_mode(world.time, mode);
        world.run_until(world.time.epoch().end_time() + 35 * SECOND);
        let (alice_core, first_epoch) = (take_core(world), world.time.epoch());
        phones.accept("bob", "alice", &code);
        phones.world.run_for(2 * EPOCH_DURATION + 30 * SECOND);
        phones.accept("mallory", "alice", &code);
        phones.run(&["mallory"]);

        let world = phones.open("alice");
        (world.core, world.relays.unanswered_read) = (alice_core, Some(first_epoch));
        match reports_change {
            true => world.core.handle_network_change(world.time),
            false => world.core.handle_event(world.time, Event::Woken),
        }
        world.run_for(20 * SECOND);
        if [phones.receive("bob").len(), phones.receive("mallory").len()] != [1, 0] {
            failed_cases.push((mode, reports_change));
        }
    }
    assert_eq!(failed_cases, []);
}

#[test]
fn phone_is_caught_up_only_with_the_direct_texts_of_an_outage() {
    let mut failed_cases = Vec::new();
    for (mode, reports_change) in list_cases() {
        let mut phones = Phones::new();
        phones.connect("alice", "bob");
        let world = phones.open("alice");
        world.core.set_activity_mode(world.time, mode);
        world.run_until(world.time.epoch().end_time() + 35 * SECOND);
        let (alice_core, text_epoch) = (take_core(world), world.time.epoch());
        phones.send("bob", "alice", "text");
        phones.world.run_for(3 * EPOCH_DURATION);

        let world = phones.open("alice");
        (world.core, world.relays.unanswered_read) = (alice_core, Some(text_epoch));
        match reports_change {
            true => world.core.handle_network_change(world.time),
            false => world.core.handle_event(world.time, Event::Woken),
        }
        // By then, the probes of the dead connections are overdue.
        world.run_for(SECOND / 2);
        let end_time = world.time + 20 * SECOND;
        while !world.core.get_connectivity().is_caught_up {
            assert!(world.time < end_time);
            world.run_for(SECOND / 100);
        }
        if world.take_texts() != ["text"] {
            failed_cases.push((mode, reports_change));
        }
    }
    assert_eq!(failed_cases, []);
}
