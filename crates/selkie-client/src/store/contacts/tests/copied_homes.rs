//! Devices that no export has linked.

use super::*;

impl Phones {
    /// Adds a device with the state of `source`. Like a snapshot of a virtual machine, neither can tell that it is a copy.
    fn clone_device(&mut self, source: Device) -> Device {
        self.stores[source].has_backup.set(true);
        let mut connection = rusqlite::Connection::open_in_memory().unwrap();
        let source = self.stores[source].database.connect().unwrap();
        let backup = rusqlite::backup::Backup::new(source, &mut connection).unwrap();
        backup.run_to_completion(i32::MAX, Duration::ZERO, None).unwrap();
        drop(backup);
        self.stores
            .push(Store::new(crate::store::database::Database::from_memory(connection, &NETWORK.id), &NETWORK.id));
        self.stores.len() - 1
    }
}

#[test]
fn original_follows_the_inbox_the_contacts_and_the_texts_of_its_copy() {
    let mut phones = Phones::new(1);
    let [alice, bob, carol] = [(); 3].map(|()| phones.add_member());
    phones.connect((alice, "alice"), (bob, "bob"));
    let copy = phones.clone_device(alice);
    phones.send(copy, "bob", "from the copy");
    phones.change_inbox(copy).unwrap();
    phones.connect((copy, "alice"), (carol, "carol"));
    phones.run(&[bob, copy]);
    phones.send(bob, "alice", "reply");
    phones.send(carol, "alice", "hello");
    phones.send(alice, "bob", "from the original");
    phones.run(&[bob, carol, alice]);
    assert_eq!(phones.take_lines(alice), ["bob: reply", "carol: hello"]);
    phones.run(&[copy, alice]);
    assert_eq!(phones.take_lines(alice), ["bob> from the copy"]);
    assert_eq!(phones.take_lines(copy), ["bob: reply", "bob> from the original", "carol: hello"]);
}

#[test]
fn copied_directory_and_restored_backup_announce_themselves_and_copy_their_first_text() {
    for is_backup in [false, true] {
        let (mut phones, [home, copy_home]) = (Phones::new(1), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let identity = Identity::generate(&mut phones.rng);
        let alice = phones.add_store(Store::open(home.path(), &NETWORK.id).unwrap(), identity);
        let bob = phones.add_member();
        phones.connect((alice, "alice"), (bob, "bob"));
        phones.stores[alice] = Store::open(home.path(), &NETWORK.id).unwrap();
        phones.run(&[alice]);
        assert!(!phones.stores[alice].has_other_devices().unwrap());
        if is_backup {
            phones.stores[alice].write_backup(&copy_home.path().join("client.sqlite")).unwrap();
        } else {
            for entry in std::fs::read_dir(home.path()).unwrap().map(|entry| entry.unwrap()) {
                std::fs::copy(entry.path(), copy_home.path().join(entry.file_name())).unwrap();
            }
        }
        phones.stores.push(Store::open(copy_home.path(), &NETWORK.id).unwrap());
        let copy = phones.stores.len() - 1;
        phones.send(copy, "bob", "from the copy");
        phones.send(alice, "bob", "from the original");
        phones.run(&[copy, alice, copy]);
        assert_eq!(
            [phones.take_lines(alice), phones.take_lines(copy)],
            [["bob> from the copy"], ["bob> from the original"]]
        );
    }
}

#[test]
fn home_whose_snapshot_was_exported_is_linked_by_the_import() {
    let mut phones = Phones::new(1);
    let [alice, bob] = [(); 2].map(|()| phones.add_member());
    phones.connect((alice, "alice"), (bob, "bob"));
    let snapshot = phones.clone_device(alice);
    let laptop = phones.add_device(snapshot);
    phones.send(alice, "bob", "first");
    phones.run(&[laptop, alice, laptop]);
    assert_eq!(phones.take_lines(laptop), ["bob> first"]);
    phones.change_inbox(laptop).unwrap();
    phones.run(&[laptop, bob]);
    phones.send(bob, "alice", "reply");
    phones.run(&[bob, alice]);
    assert_eq!(phones.take_lines(alice), ["bob: reply"]);
}

#[test]
fn home_that_was_copied_before_its_first_contact_gets_those_of_the_copy() {
    // After the retention, only the copy's answer has them.
    for absence in [Duration::ZERO, NETWORK.parameters().retention() * 2] {
        let mut phones = Phones::new(1);
        let [alice, bob] = [(); 2].map(|()| phones.add_member());
        let copy = phones.clone_device(alice);
        phones.connect((copy, "alice"), (bob, "bob"));
        phones.skip_time(absence);
        phones.send(bob, "alice", "hello");
        phones.run(&[bob, copy]);
        phones.run(&[alice, copy, alice]);
        assert_eq!(phones.take_lines(alice), ["bob: hello"]);
    }
}
