//! Tests of damage that SQLite does not notice, and of what a rebuild keeps.

use super::*;

const SECTOR_BYTES: usize = 512;

/// Changes the file in place, so that it is no copy.
fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    edit(&mut content);
    fs::write(path, content).unwrap();
}

/// Flips a bit in each occurrence of `bytes`, so that the indexes still agree with their table.
fn flip_bit(path: &Path, bytes: &[u8]) {
    edit_file(path, |content| {
        let offsets = Vec::from_iter((0..content.len()).filter(|&offset| content[offset..].starts_with(bytes)));
        assert!(!offsets.is_empty());
        offsets.into_iter().for_each(|offset| content[offset + 5] ^= 1);
    });
}

fn find_root_offset(store: &Store, name: &str) -> usize {
    PAGE_BYTES * store.query_value::<usize>("SELECT rootpage - 1 FROM sqlite_schema WHERE name = ?", [name]).unwrap()
}

fn load_secret(store: &Store) -> Vec<u8> {
    store.load_registered_member().unwrap().identity.secret.expose_bytes().to_vec()
}

fn list_texts(store: &Store) -> Vec<Vec<u8>> {
    store.list_history("friends", None, usize::MAX).unwrap().into_iter().map(|entry| entry.payload).collect()
}

fn receive_text(store: &Store, text: &str) {
    store.insert_delivery(&create_delivery(&store.find_channel("friends").unwrap(), EPOCH, text), TIME).unwrap();
}

#[test]
fn flipped_bit_in_a_secret_is_repaired_from_the_key_file() {
    let channel_secret: [u8; 32] = std::array::from_fn(|index| 100 + index as u8);
    for is_member_secret in [true, false] {
        let (home, store) = create_home();
        store.add_channel("other", &Invite::from_bytes(channel_secret), TIME).unwrap();
        let member_secret = load_secret(&store);
        drop(store);
        flip_bit(&get_database_path(&home), if is_member_secret { &member_secret } else { &channel_secret });
        let store = open_store(&home).unwrap();
        assert_eq!(load_secret(&store), member_secret);
        assert_eq!(store.find_channel("other").unwrap().invite.expose_secret(), &channel_secret);
        assert!(store.load_rebuild_report().unwrap().is_some() && store.count_pending().unwrap() == 1);
    }
}

#[test]
fn damage_after_the_opening_reaches_neither_the_key_file_nor_a_backup() {
    let ((home, mut store), directory) = (create_home(), tempdir().unwrap());
    let (secret, key_file) = (load_secret(&store), fs::read(home.path().join(KEY_FILE)).unwrap());
    store.close();
    flip_bit(&get_database_path(&home), &secret);
    assert!(matches!(store.save_included_height(9), Err(Error::HomeDamaged(_))));
    assert!(fs::read(home.path().join(KEY_FILE)).unwrap() == key_file);
    assert!(matches!(store.write_backup(&directory.path().join("backup")), Err(Error::HomeDamaged(_))));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    assert_eq!(load_secret(&Store::load_snapshot(home.path(), &NETWORK_ID, None).unwrap()), secret);
    assert_eq!(load_secret(&open_store(&home).unwrap()), secret);
}

#[test]
fn rebuild_takes_the_keys_of_the_database_if_the_key_file_has_a_flipped_bit() {
    let (home, store) = create_home();
    let (secret, offset) = (load_secret(&store), find_root_offset(&store, "admissions"));
    flip_bit(&home.path().join(KEY_FILE), &secret);
    edit_file(&get_database_path(&home), |content| content[offset] = 0xff);
    store.home().unwrap().request_verification();
    assert_eq!(load_secret(&open_store(&home).unwrap()), secret);
}

#[test]
fn home_with_a_zeroed_sector_works_at_its_second_opening() {
    for name in ["device", "member", "channels", "channel_kinds", "outbox", "received"] {
        let (home, store) = create_home();
        receive_text(&store, "text");
        let (secret, end) = (load_secret(&store), find_root_offset(&store, name) + PAGE_BYTES);
        drop(store);
        edit_file(&get_database_path(&home), |content| content[end - SECTOR_BYTES..end].fill(0));
        let use_home = || {
            let store = open_store(&home)?;
            store.list_history("friends", None, 9).and_then(|_| store.peek_unread(None)).map(|_| store)
        };
        let store = use_home().or_else(|_| use_home()).unwrap_or_else(|error| panic!("{name}: {error}"));
        assert_eq!((load_secret(&store), store.load_joined_channels().unwrap().len()), (secret, 1), "{name}");
    }
}

#[test]
fn flipped_bit_in_the_schema_is_repaired_and_keeps_the_other_tables() {
    // The first changes the name of a column, and the second makes a statement invalid.
    for text in ["is_notified INTEGER", "CREATE TABLE admissions"] {
        let (home, store) = create_home();
        receive_text(&store, "text");
        drop(store);
        flip_bit(&get_database_path(&home), text.as_bytes());
        let store = open_store(&home).unwrap();
        assert!(store.load_rebuild_report().unwrap().is_some(), "{text}");
        store.execute("UPDATE received SET is_notified = TRUE", []).unwrap();
        assert_eq!(store.count_pending().unwrap(), 1, "{text}");
    }
}

#[test]
fn database_is_checked_again_after_a_week() {
    let (home, store) = create_home();
    let offset = find_root_offset(&store, "admissions");
    edit_file(&get_database_path(&home), |content| content[offset] = 0xff);
    assert_eq!(open_store(&home).unwrap().load_rebuild_report().unwrap(), None);
    let marker = fs::File::open(home.path().join("verified-v1")).unwrap();
    marker.set_modified(std::time::SystemTime::now() - Duration::from_hours(8 * 24)).unwrap();
    assert!(open_store(&home).unwrap().load_rebuild_report().unwrap().is_some());
}

#[test]
fn rebuild_keeps_the_outbox_the_read_marks_and_the_deletions() {
    let (home, store) = create_home();
    receive_text(&store, "deleted");
    let sort_key = store.peek_unread(None).unwrap().unwrap().sort_key;
    assert!(store.delete_matching_message("friends", UID, Some(sort_key)).unwrap());
    receive_text(&store, "read");
    store.mark_read(&store.peek_unread(None).unwrap().unwrap(), true).unwrap();
    let (texts, offset) = (list_texts(&store), find_root_offset(&store, "admissions"));
    edit_file(&get_database_path(&home), |content| content[offset] = 0xff);
    store.home().unwrap().request_verification();
    let store = open_store(&home).unwrap();
    assert!(store.load_rebuild_report().unwrap().is_some());
    ["deleted", "read"].into_iter().for_each(|text| receive_text(&store, text));
    assert_eq!((store.count_pending().unwrap(), store.count_unread().unwrap()), (1, 0));
    assert_eq!(list_texts(&store), texts);
}

#[test]
fn rebuild_keeps_the_texts_on_both_sides_of_a_damaged_page_and_no_changed_one() {
    let (home, store) = create_home();
    store.run_transaction(|| (2..=60).try_for_each(|byte| queue_message(&store, byte))).unwrap();
    edit_file(&get_database_path(&home), |content| {
        let [damaged, changed] =
            [30, 40].map(|byte| content.windows(3000).position(|window| window == [byte; 3000]).unwrap());
        content[damaged / PAGE_BYTES * PAGE_BYTES] = 0xff;
        content[changed + 1000] = 0;
    });
    store.home().unwrap().request_verification();
    let expected = (1..=60).filter(|byte| ![30, 40].contains(byte)).map(|byte| vec![byte; 3000]);
    assert!(list_texts(&open_store(&home).unwrap()).into_iter().eq(expected));
}

#[test]
fn copy_that_overlaps_a_commit_has_each_text_of_its_cursor() {
    let (home, store) = create_home();
    // The row of the last channel is then in a page after that of `received`.
    store.remove_channel("friends").unwrap();
    let add_channel = |byte| store.add_channel(&format!("{byte:200}"), &Invite::from_bytes([byte; 32]), TIME);
    store.run_transaction(|| (10..70).try_for_each(add_channel)).unwrap();
    store.add_channel("friends", &Invite::from_bytes([2; 32]), TIME).unwrap();
    let (old_content, mut channel) =
        (fs::read(get_database_path(&home)).unwrap(), store.find_channel("friends").unwrap());
    channel.complete_epochs.insert(EPOCH.0..EPOCH.0 + 1);
    let delivery = create_delivery(&channel, EPOCH, "text");
    store
        .run_transaction(|| store.insert_delivery(&delivery, TIME).and_then(|()| store.save_cursor(&channel)))
        .unwrap();
    let new_content = fs::read(get_database_path(&home)).unwrap();
    for split_bytes in [0, old_content.len()]
        .into_iter()
        .chain((1..old_content.len() / PAGE_BYTES).step_by(4).map(|index| index * PAGE_BYTES))
    {
        let copy = copy_home(&home);
        let content = [&old_content[..split_bytes], &new_content[split_bytes..]].concat();
        fs::write(get_database_path(&copy), &content).unwrap();
        let restored = open_store(&copy).unwrap();
        let is_read_again = restored.find_channel("friends").unwrap().needs_epoch(EPOCH);
        assert!(is_read_again || list_texts(&restored) == [b"text"], "{split_bytes}");
        assert!(split_bytes > 0 || !is_read_again, "an intact copy has lost its cursor");
    }
}

#[test]
fn copy_and_restored_backup_count_every_late_root_as_used() {
    let (home, store) = create_home();
    let (copies, restored) = ([(); 2].map(|()| copy_home(&home)), tempdir().unwrap());
    fs::write(restored.path().join(BACKUP_FILE), write_backup(&store)).unwrap();
    Home::open(copies[1].path()).unwrap().request_verification();
    for (home, expected) in [(&home, false), (&copies[0], true), (&copies[1], true), (&restored, true)] {
        let late_root_time = Timestamp(open_store(home).unwrap().load_number(DeviceNumber::LateRootTime).unwrap());
        assert_eq!(late_root_time > TIME, expected);
    }
}

#[test]
fn backup_with_a_zeroed_sector_or_a_flipped_bit_replaces_nothing() {
    let (home, store) = create_home();
    let (backup, secret, path) = (write_backup(&store), load_secret(&store), home.path().join(BACKUP_FILE));
    queue_message(&store, 2).unwrap();
    let text_offset = backup.windows(3000).position(|window| window == [1; 3000]).unwrap();
    for is_flipped in [false, true] {
        fs::write(&path, &backup).unwrap();
        match is_flipped {
            true => flip_bit(&path, &secret),
            false => edit_file(&path, |content| content[text_offset + 100..][..SECTOR_BYTES].fill(0)),
        }
        let result = open_store(&home).map(drop);
        assert!(
            matches!(&result, Err(Error::BackupRefused { detail, .. }) if detail.contains("damaged")),
            "{result:?}"
        );
        fs::remove_file(&path).unwrap();
        assert_eq!(open_store(&home).unwrap().count_pending().unwrap(), 2);
    }
}
