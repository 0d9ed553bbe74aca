//! Direct chats. The members take turns on one phone, and share its leaf: contacts depend only on the owner key.

mod outages;
mod read_order;

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_client::{ContactState, Error, EstablishedContact, Identity, MessageUid, SendState};
use selkie_protocol::{EPOCH_DURATION, InboxKey, MAX_PAYLOAD_BYTES};
use tempfile::TempDir;

use crate::world::World;

const TURN_DURATION: Duration = Duration::from_secs(8);

/// The homes of several members and devices, of which one runs at a time.
pub struct Phones {
    pub world: World,
    current_name: &'static str,
    homes: BTreeMap<&'static str, TempDir>,
}

impl Phones {
    pub fn new() -> Self {
        Self::in_world(World::new(9, 1, 0))
    }

    pub fn in_world(mut world: World) -> Self {
        world.use_coarse_timers();
        Self { world, current_name: "nobody", homes: BTreeMap::new() }
    }

    /// Stops the running home, and starts `name` without letting time pass. An unknown name is a new member.
    pub fn open(&mut self, name: &'static str) -> &mut World {
        if name != self.current_name {
            let is_new = !self.homes.contains_key(name);
            let mut home = self.homes.remove(name).unwrap_or_else(|| tempfile::tempdir().unwrap());
            self.world.swap_home(&mut home);
            self.homes.insert(std::mem::replace(&mut self.current_name, name), home);
            if is_new {
                let identity =
                    Identity { secret: self.world.secret.clone(), ..Identity::generate(&mut self.world.rng) };
                self.world.core.adopt_identity(self.world.time, identity, 0).unwrap();
                // As a registration does, this gives the home a verified time.
                self.world.core.request_connection(self.world.time);
                self.world.run_for(Duration::from_secs(2));
            }
        }
        &mut self.world
    }

    /// Lets each of `names` catch up and send what it has queued.
    pub fn run(&mut self, names: &[&'static str]) {
        names.iter().for_each(|name| self.open(name).run_for(TURN_DURATION));
    }

    pub fn add_device(&mut self, name: &'static str, device_name: &'static str) {
        let home = self.open(name).import_into_new_home();
        self.homes.insert(device_name, home);
    }

    pub fn invite(&mut self, name: &'static str, contact: &str) -> String {
        let world = self.open(name);
        world.core.invite_contact(world.time, contact).unwrap()
    }

    pub fn accept(&mut self, name: &'static str, contact: &str, code: &str) {
        let world = self.open(name);
        world.core.accept_contact(world.time, contact, code).unwrap();
    }

    pub fn connect(&mut self, inviter: &'static str, invitee: &'static str) {
        let code = self.invite(inviter, invitee);
        self.accept(invitee, inviter, &code);
        self.run(&[invitee, inviter, invitee]);
    }

    pub fn send(&mut self, name: &'static str, contact: &str, text: &str) -> MessageUid {
        let world = self.open(name);
        world.core.send(world.time, contact, text.as_bytes()).unwrap()
    }

    /// Runs `name`, and returns its unread messages, sorted. An own one has `>` in place of `:`.
    fn receive(&mut self, name: &'static str) -> Vec<String> {
        self.run(&[name]);
        let messages = std::iter::from_fn(|| self.world.core.take_message(None).unwrap());
        let mut lines = Vec::from_iter(messages.map(|message| {
            let separator = if message.is_own { '>' } else { ':' };
            format!("{}{separator} {}", message.channel, String::from_utf8(message.payload).unwrap())
        }));
        lines.sort();
        lines
    }

    fn list_states(&mut self, name: &'static str) -> Vec<(String, ContactState)> {
        let contacts = self.open(name).core.list_contacts().unwrap();
        contacts.into_iter().map(|contact| (contact.name, contact.state)).collect()
    }
}

#[test]
fn text_that_another_process_deletes_at_once_reaches_each_other_device() {
    let mut phones = Phones::new();
    phones.connect("alice", "bob");
    // The third device and the second know of each other only through the network.
    phones.add_device("alice", "laptop");
    phones.add_device("alice", "tablet");
    phones.run(&["tablet", "laptop"]);
    send_and_delete(&mut phones, "laptop");
    for name in ["alice", "tablet"] {
        assert_eq!(phones.receive(name), ["bob> deleted text"], "{name}");
    }
}

/// Has `name` send a text to Bob, and another process delete it before its copy has left.
fn send_and_delete(phones: &mut Phones, name: &'static str) {
    let id = phones.send(name, "bob", "deleted text");
    while phones.world.list_accepted(&[id]).is_empty() {
        phones.world.run_for(Duration::from_millis(1));
    }
    assert!(crate::rotation::call_client(&phones.world, |client| client.delete_message("bob", id)).unwrap());
    assert!(!phones.world.has_stored_text("deleted text"));
    phones.run(&["bob", name]);
}

fn copy_directory(home: &TempDir) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for entry in std::fs::read_dir(home.path()).unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        std::fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

#[test]
fn deleted_text_reaches_a_device_whose_home_was_replaced() {
    let mut failed_cases = Vec::new();
    for case in ["restored", "restored elsewhere", "moved", "rebuilt"] {
        // The replaced home is the importing one, or the exporting one with a backup from before the export.
        for (sender, receiver) in [("alice", "laptop"), ("laptop", "alice")] {
            let mut phones = Phones::new();
            phones.connect("alice", "bob");
            let early_backup = phones.open("alice").copy_home();
            phones.add_device("alice", "laptop");
            phones.run(&["laptop", "alice"]);
            let backup = if receiver == "alice" { early_backup } else { phones.open(receiver).copy_home() };
            send_and_delete(&mut phones, sender);
            let (home, file_name) = (phones.homes.get_mut(receiver).unwrap(), crate::world::BACKUP_FILE);
            match case {
                "restored" => _ = std::fs::copy(backup.path().join(file_name), home.path().join(file_name)).unwrap(),
                "restored elsewhere" => *home = backup,
                "moved" => *home = copy_directory(home),
                _ => std::fs::remove_file(selkie_client::find_database(home.path()).unwrap().unwrap()).unwrap(),
            }
            if phones.receive(receiver) != ["bob> deleted text"] {
                failed_cases.push((case, receiver));
            }
        }
    }
    assert_eq!(failed_cases, []);
}

#[test]
fn deleted_text_reaches_a_device_of_the_same_code_and_the_original_of_a_copy() {
    for is_copy in [false, true] {
        let mut phones = Phones::new();
        phones.connect("alice", "bob");
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let code = crate::rotation::call_client(phones.open("alice"), |client| client.export_identity()).unwrap();
        for name in ["laptop", "tablet"] {
            let (_guard, home) = (runtime.enter(), tempfile::tempdir().unwrap());
            let clock = std::sync::Arc::new(crate::channels::FixedClock(phones.world.time));
            let environment = selkie_client::Environment { clock, ..phones.world.environment.clone() };
            selkie_client::Client::open_with(Some(home.path()), environment).unwrap().import_identity(&code).unwrap();
            phones.homes.insert(name, home);
        }
        phones.run(&["tablet"]);
        if is_copy {
            let copy = phones.world.copy_home();
            phones.homes.insert("laptop", copy);
        }
        phones.run(&["laptop"]);
        send_and_delete(&mut phones, "laptop");
        for name in ["alice", "tablet"] {
            assert_eq!(phones.receive(name), ["bob> deleted text"], "is_copy = {is_copy}, name = {name}");
        }
    }
}

#[test]
fn home_without_any_chat_gets_the_contact_of_its_copy() {
    let mut phones = Phones::new();
    let copy = phones.open("alice").copy_home();
    phones.homes.insert("copy", copy);
    phones.connect("copy", "bob");
    phones.send("bob", "copy", "hello");
    phones.run(&["bob"]);
    assert_eq!(phones.receive("alice"), ["bob: hello"]);
}

#[test]
fn texts_from_before_the_acceptance_arrive_once_in_both_directions() {
    let mut phones = Phones::new();
    let code = phones.invite("alice", "bob");
    let early_id = phones.send("alice", "bob", "early");
    phones.run(&["alice"]);
    assert_eq!(phones.world.core.get_send_state(early_id).unwrap(), SendState::Pending);
    // The invite's record has taken one id, on the devices' channel.
    assert_eq!(phones.world.get_remaining_quota(), 19);

    phones.accept("bob", "alice", &format!(" {}\r\n {} ", code[..40].to_uppercase(), &code[40..]));
    phones.run(&["bob"]);
    phones.world.run_for(3 * EPOCH_DURATION);
    // It has no room for an introduction, and a catch-up reads it before the acceptance.
    let long_text = "x".repeat(MAX_PAYLOAD_BYTES);
    phones.send("bob", "alice", &long_text);
    phones.send("bob", "alice", "hello");
    phones.run(&["bob"]);
    assert_eq!(phones.list_states("bob"), [("alice".into(), ContactState::Accepted)]);

    assert!(phones.receive("alice") == ["bob: hello".into(), format!("bob: {long_text}")]);
    assert_eq!(phones.receive("bob"), ["alice: early"]);
    assert_eq!(phones.list_states("bob"), [("alice".into(), ContactState::Active)]);
    phones.send("bob", "alice", "later");
    assert_eq!(phones.receive("bob"), [""; 0]);
    assert_eq!(phones.receive("alice"), ["bob: later"]);
}

#[test]
fn earliest_acceptance_wins_and_a_later_one_is_a_request() {
    let mut phones = Phones::new();
    let code = phones.invite("alice", "bob");
    phones.send("alice", "bob", "for bob");
    let world = phones.open("alice");
    assert!(matches!(world.core.accept_contact(world.time, "me", &code), Err(Error::OwnContactCode)));
    for name in ["bob", "carol"] {
        phones.accept(name, "alice", &code);
        phones.send(name, "alice", &format!("from {name}"));
        phones.world.run_for(3 * EPOCH_DURATION);
    }
    assert_eq!(phones.receive("alice"), ["bob: from bob"]);
    assert_eq!((phones.receive("bob"), phones.receive("carol")), (vec!["alice: for bob".into()], vec![]));

    let world = phones.open("alice");
    let [request] = &world.core.list_contact_requests().unwrap()[..] else { panic!("expected one request") };
    assert_eq!((request.reused_invite.as_deref(), &request.text[..]), (Some("bob"), &b"from carol"[..]));
    world.core.accept_contact_request(world.time, &request.id, "carol").unwrap();
    phones.send("alice", "carol", "for carol");
    assert_eq!(phones.receive("alice"), ["carol: from carol"]);
    assert_eq!(phones.receive("carol"), ["alice: for carol"]);
}

#[test]
fn second_device_gets_contacts_sent_texts_and_blocks() {
    let mut phones = Phones::new();
    phones.connect("alice", "bob");
    phones.send("bob", "alice", "read");
    phones.run(&["bob"]);
    assert_eq!(phones.receive("alice"), ["bob: read"]);
    phones.add_device("alice", "laptop");
    phones.world.run_for(EPOCH_DURATION);
    phones.connect("alice", "carol");
    phones.send("carol", "alice", "hello");
    phones.send("alice", "bob", "hi");
    phones.run(&["carol", "alice"]);
    phones.world.run_for(EPOCH_DURATION);
    assert_eq!(phones.receive("laptop"), ["bob> hi", "carol: hello"]);

    phones.world.core.block_contact(phones.world.time, "bob").unwrap();
    phones.send("laptop", "carol", "from the laptop");
    phones.run(&["laptop"]);
    let mut lines = phones.receive("alice");
    assert_eq!(
        phones.list_states("alice"),
        [("bob".into(), ContactState::Blocked), ("carol".into(), ContactState::Active)]
    );
    // Only the copy may wait: the laptop's answer to the request for all records has used its messages of this epoch.
    phones.open("laptop").run_for(EPOCH_DURATION);
    lines.extend(phones.receive("alice"));
    assert_eq!(lines, ["carol: hello", "carol> from the laptop"]);
    phones.send("bob", "alice", "blocked");
    assert_eq!(phones.receive("bob"), ["alice: hi"]);
    assert_eq!((phones.receive("alice"), phones.receive("laptop")), (vec![], vec![]));
}

#[test]
fn third_copy_of_an_epoch_takes_no_id_that_was_prepared_in_it() {
    let mut world = World::connect(9, 1);
    let (epoch, start_time, inbox) = (world.time.epoch(), world.time, InboxKey::generate(&mut world.rng));
    world.core.link_devices(start_time, start_time).unwrap();
    world.core.adopt_inbox(start_time, &InboxKey::generate(&mut world.rng), start_time).unwrap();
    let contact =
        EstablishedContact { name: "bob".into(), pair_secret: [1; 32], is_inviter: true, address: inbox.address() };
    world.core.adopt_contacts(start_time, [contact]).unwrap();
    for _ in 0..3 {
        world.core.send(world.time, "bob", b"text").unwrap();
        world.run_for(Duration::from_secs(3));
    }
    world.core.prepare(world.time);
    world.run_for(EPOCH_DURATION);
    let envelopes = world.relays.publishes.iter().map(|seen| &seen.content.0);
    let copies = envelopes.filter(|envelope| envelope.tag() != inbox.derive_tag(epoch));
    let mut ids = Vec::from_iter(copies.map(|envelope| (envelope.epoch(), envelope.id())));
    ids.dedup();
    assert!(ids.iter().map(|id| id.0).eq([epoch, epoch, epoch.next()]));
}

#[test]
fn catch_up_covers_an_inbox_that_its_own_messages_reveal() {
    let mut phones = Phones::new();
    phones.add_device("alice", "laptop");
    phones.invite("alice", "bob");
    phones.run(&["alice"]);
    let world = phones.open("laptop");
    world.relays.reads.clear();
    world.core.request_catch_up(world.time);
    while world.core.get_catch_up_result().is_none() {
        world.run_for(Duration::from_millis(10));
    }
    let mut inbox_reads = world.relays.reads.iter().filter(|seen| seen.content.inbox.is_some());
    assert!(inbox_reads.any(|seen| seen.list_epochs() == [world.time.epoch()]));
}

#[test]
fn stranger_becomes_a_contact_through_a_published_address() {
    let mut phones = Phones::new();
    let world = phones.open("alice");
    let address = world.core.publish_address(world.time).unwrap();
    for name in ["bob", "carol"] {
        let world = phones.open(name);
        world.core.request_contact(world.time, "alice", &address, name.as_bytes()).unwrap();
        phones.send(name, "alice", "second");
        phones.run(&[name]);
    }
    assert_eq!(phones.receive("alice"), [""; 0]);
    let world = &mut phones.world;
    for request in world.core.list_contact_requests().unwrap() {
        match &request.text[..] {
            b"bob" => world.core.accept_contact_request(world.time, &request.id, "bob").unwrap(),
            _ => world.core.ignore_contact_request(world.time, &request.id).unwrap(),
        }
    }
    world.core.withdraw_address(world.time).unwrap();
    assert_eq!(phones.receive("alice"), ["bob: bob"]);
    phones.run(&["bob", "carol"]);
    assert_eq!(phones.list_states("carol"), [("alice".into(), ContactState::Requested)]);
    assert_eq!(phones.receive("alice"), ["bob: second"]);
    assert_eq!(phones.world.core.list_contact_requests().unwrap(), []);
}
