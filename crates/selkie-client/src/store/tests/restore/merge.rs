//! Tests of what an existing home keeps when a backup is restored into it.

use super::*;
use crate::attachment::descriptor::tests::build_descriptor;
use crate::contact::record::Standing;
use crate::{Attachment, ContactState, HomeKey, StopReason};

/// Imports `backup` as a suspended client does, at the next call of `store`.
pub(super) fn restore_backup(home: &TempDir, store: &mut Store, backup: &[u8]) {
    store.close();
    fs::write(home.path().join(BACKUP_FILE), backup).unwrap();
    store.count_pending().unwrap();
}

fn invite_contact(store: &Store, name: &str, byte: u8) {
    store.run_transaction(|| store.invite_contact(name, &[byte; 32], TIME)).unwrap();
}

fn list_contact_states(store: &Store) -> Vec<(String, ContactState)> {
    store.list_contacts().unwrap().into_iter().map(|contact| (contact.name, contact.state)).collect()
}

fn list_inbox_locations(store: &Store) -> Vec<Vec<u8>> {
    store.query_rows("SELECT location FROM inboxes ORDER BY location", [], |row| row.get(0)).unwrap()
}

#[test]
fn restore_keeps_blocks_removals_and_later_contacts_and_inboxes() {
    let (home, mut store) = create_home();
    let first_backup = write_backup(&store);
    [("blocked", 10), ("removed", 11)].into_iter().for_each(|(name, byte)| invite_contact(&store, name, byte));
    let backup = write_backup(&store);
    store.run_transaction(|| store.end_contact("blocked", Standing::Blocked)).unwrap();
    store.run_transaction(|| store.end_contact("removed", Standing::Removed)).unwrap();
    store.run_transaction(|| store.change_inbox(&[20; 32], TIME)).unwrap();
    invite_contact(&store, "later", 12);
    let expected = (list_contact_states(&store), list_inbox_locations(&store));
    for backup in [backup, first_backup] {
        restore_backup(&home, &mut store, &backup);
        assert_eq!((list_contact_states(&store), list_inbox_locations(&store)), expected);
    }
}

#[test]
fn closed_store_keeps_its_rotation_in_the_database_and_the_key_file() {
    let (home, mut store) = create_home();
    let (backup, rotated) = (write_backup(&store), Invite::from_bytes([3; 32]).with_first_epoch(EPOCH.next()));
    store.run_transaction(|| store.apply_rotation("friends", &rotated, TIME)).unwrap();
    restore_backup(&home, &mut store, &backup);
    assert_eq!(*store.find_channel("friends").unwrap().get_latest_invite(), rotated);
    fs::remove_file(get_database_path(&home)).unwrap();
    assert_eq!(*open_store(&home).unwrap().find_channel("friends").unwrap().get_latest_invite(), rotated);
}

#[test]
fn restore_keeps_later_channels_and_brings_no_left_one_back() {
    let (home, mut store) = create_home();
    let backup = write_backup(&store);
    store.remove_channel("friends").unwrap();
    store.add_channel("friends", &Invite::from_bytes([3; 32]), TIME).unwrap();
    store.add_channel("archived", &Invite::from_bytes([4; 32]), TIME).unwrap();
    store.run_transaction(|| store.archive_channel("archived")).unwrap();
    restore_backup(&home, &mut store, &backup);
    let get_byte = |name| store.find_channel(name).unwrap().invite.expose_secret()[0];
    assert_eq!(["friends", "archived"].map(get_byte), [3, 4]);
    assert_eq!(store.list_archived_channels().unwrap(), ["archived"]);
    assert_eq!((store.count_channels().unwrap(), store.count_pending().unwrap()), (1, 0));
    assert!(!read_files(home.path()).windows(32).any(|window| window == [2; 32] || window == [1; 32]));

    // A new join outdates the leave.
    store.add_channel("again", &Invite::from_bytes([2; 32]), TIME).unwrap();
    restore_backup(&home, &mut store, &backup);
    assert_eq!((store.count_channels().unwrap(), store.count_pending().unwrap()), (2, 1));
}

#[test]
fn restore_gives_no_name_to_a_channel_that_only_the_backup_has() {
    let ((home, mut store), other_home) = (create_home(), tempdir().unwrap());
    copy_files(home.path(), other_home.path());
    let other_store = open_store(&other_home).unwrap();
    other_store.add_channel("later", &Invite::from_bytes([4; 32]), TIME).unwrap();
    store.add_channel("later", &Invite::from_bytes([3; 32]), TIME).unwrap();
    restore_backup(&home, &mut store, &write_backup(&other_store));
    let get_byte = |name| store.find_channel(name).unwrap().invite.expose_secret()[0];
    assert_eq!(["later", "later-2"].map(get_byte), [3, 4]);
}

#[test]
fn restore_undoes_no_cancellation_or_deletion() {
    let (home, mut store) = create_home();
    (2..=4).for_each(|byte| queue_message(&store, byte).unwrap());
    store.accept_message(MessageUid([4; 16]), EPOCH, true).unwrap();
    let channel = store.find_channel("friends").unwrap();
    for byte in [5, 6] {
        let delivery =
            Delivery { channel_id: channel.id, uid: MessageUid([byte; 16]), epoch: EPOCH, payload: vec![byte; 3000] };
        store.insert_delivery(&delivery, TIME).unwrap();
    }
    let backup = write_backup(&store);
    assert!(store.cancel_message(MessageUid([2; 16])).unwrap());
    (3..=5).for_each(|byte| assert!(store.delete_message("friends", MessageUid([byte; 16])).unwrap()));
    for _ in 0..2 {
        restore_backup(&home, &mut store, &backup);
        let files = read_files(home.path());
        assert!((1..=6).filter(|&byte| files.windows(100).any(|window| window == [byte; 100])).eq([1, 6]));
        assert_eq!(store.count_pending().unwrap(), 1);
        assert_eq!(store.get_stop_reason(MessageUid([2; 16])).unwrap(), Some(StopReason::Cancelled));
    }
}

#[test]
fn restore_keeps_the_removal_of_a_proxy() {
    let ((home, mut store), new_home) = (create_home(), tempdir().unwrap());
    let proxy = "localhost:9050".parse().unwrap();
    store.save_proxy(Some(&proxy)).unwrap();
    let backup = write_backup(&store);
    store.save_proxy(None).unwrap();
    restore_backup(&home, &mut store, &backup);
    assert_eq!(store.load_proxy().unwrap(), None);
    let mut new_store = open_store(&new_home).unwrap();
    restore_backup(&new_home, &mut new_store, &backup);
    assert_eq!(new_store.load_proxy().unwrap(), Some(proxy));
}

#[test]
fn backup_is_restored_beside_a_damaged_key_file() {
    for (key, is_database_damaged) in
        [None, Some(HomeKey::from([1; 32]))].iter().flat_map(|key| [(key, false), (key, true)])
    {
        let (home, _) = create_home();
        let open_store = || Store::open_with_key(home.path(), &NETWORK_ID, key.as_ref()).unwrap();
        let backup = write_backup(&open_store());
        open_store().add_channel("later", &Invite::from_bytes([3; 32]), TIME).unwrap();
        fs::write(home.path().join(KEY_FILE), "damaged").unwrap();
        if is_database_damaged {
            fs::write(get_database_path(&home), "damaged").unwrap();
        }
        fs::write(home.path().join(BACKUP_FILE), backup).unwrap();
        let store = open_store();
        assert_eq!((store.count_pending().unwrap(), store.find_channel("later").is_err()), (1, is_database_damaged));
    }
}

#[test]
fn backup_replaces_an_identity_only_if_that_has_cost_no_stake() {
    let (_home, original) = create_home();
    for credential in [None, Some("code")] {
        let (home, identity) = (tempdir().unwrap(), Identity::generate(&mut rand::rng()));
        let store = open_store(&home).unwrap();
        store.save_member(&Member::new(identity.clone(), DeviceState::Unregistered, 0)).unwrap();
        store.reserve_credential(&identity, credential).unwrap();
        fs::write(home.path().join(BACKUP_FILE), write_backup(&original)).unwrap();
        match open_store(&home) {
            Ok(store) if credential.is_none() => check_keys(&store, &original),
            result => assert!(credential.is_some() && matches!(result, Err(Error::BackupRefused { .. }))),
        }
    }
}

#[test]
fn backup_from_before_two_refunds_keeps_the_current_identity() {
    let (home, mut store) = create_home();
    let (backup, mut identity) = (write_backup(&store), store.load_registered_member().unwrap().identity);
    for _ in 0..2 {
        identity = identity.derive_successor();
        store.save_member(&Member::new(identity.clone(), DeviceState::Active, 8)).unwrap();
    }
    restore_backup(&home, &mut store, &backup);
    assert!(store.holds_identity(&identity).unwrap() && store.count_pending().unwrap() == 1);
}

#[test]
fn restore_deletes_the_partial_files_that_the_backup_does_not_name() {
    let ((home, mut store), directory) = (create_home(), tempdir().unwrap());
    let start_download = |store: &Store, byte_count| {
        let attachment = Attachment::from_payload(&build_descriptor(byte_count, |_, _| {})).unwrap();
        store.insert_download(&attachment, directory.path(), TIME).unwrap()
    };
    let (id, backup) = (start_download(&store, 100), write_backup(&store));
    start_download(&store, 200);
    restore_backup(&home, &mut store, &backup);
    let paths = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
    assert!(paths.eq([store.load_pending_download(id).unwrap().unwrap().partial_path]));
}

#[test]
fn restore_keeps_a_later_push_registration() {
    use selkie_protocol::push::{DeviceSecret, GatewayId};
    let (home, mut store) = create_home();
    for byte in [1, 2] {
        let (backup, secret) = (write_backup(&store), DeviceSecret::from_bytes(&[byte; 32]).unwrap());
        store.reset_push_device(GatewayId(byte.into()), &secret, &[byte; 32]).unwrap();
        restore_backup(&home, &mut store, &backup);
        assert_eq!(store.load_push_device().unwrap().unwrap().secret.expose_bytes(), secret.expose_bytes());
    }
}

#[test]
fn restore_undoes_no_mute_or_unmute() {
    let (home, mut store) = create_home();
    store.add_channel("quiet", &Invite::from_bytes([3; 32]), TIME).unwrap();
    store.set_muted("quiet", true).unwrap();
    let backup = write_backup(&store);
    [("quiet", false), ("friends", true)]
        .into_iter()
        .for_each(|(name, is_muted)| store.set_muted(name, is_muted).unwrap());
    restore_backup(&home, &mut store, &backup);
    assert_eq!(store.list_muted_chats().unwrap(), ["friends"]);
}

#[test]
fn restore_keeps_the_push_records_that_the_home_has_read_since() {
    use selkie_protocol::push::{GatewayId, Handle, PushAddress};

    use crate::push::record::{Record, Statement};

    let (home, mut store) = create_home();
    let backup = write_backup(&store);
    store.add_channel("later", &Invite::from_bytes([3; 32]), TIME).unwrap();
    let address = Some(PushAddress { gateway_id: GatewayId(7), handle: Handle([1; 16]) });
    for name in ["friends", "later"] {
        let record = Record::sign(&[1; 32], &[0; 32], &[0; 32], Statement { time: TIME, first_epoch: EPOCH, address });
        assert!(store.apply_records(store.find_channel(name).unwrap().id, EPOCH, &record.0).unwrap());
    }
    restore_backup(&home, &mut store, &backup);
    assert_eq!(store.query_value::<u64>("SELECT count(address) FROM push_records", []).unwrap(), 2);
}

#[test]
fn home_that_is_older_than_the_backup_takes_its_mutes() {
    let (home, store) = create_home();
    for is_muted in [true, false] {
        let older_home = copy_home(&home);
        store.set_muted("friends", is_muted).unwrap();
        let mut older_store = open_store(&older_home).unwrap();
        restore_backup(&older_home, &mut older_store, &write_backup(&store));
        assert_eq!(older_store.list_muted_chats().unwrap().len(), usize::from(is_muted));
    }
}
