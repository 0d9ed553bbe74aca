//! Tests of homes that have a key.

use std::collections::BTreeMap;
use std::path::PathBuf;

use tempfile::{TempDir, tempdir};

use super::*;
use crate::home::{BACKUP_FILE, KEY_FILE};
use crate::{HomeKey, find_database};

const SECRET: &[u8; 32] = b"#private secret of the channel..";
const TEXT_COUNT: usize = 12;

fn open_store(home: &Path, key_byte: Option<u8>) -> Result<Store> {
    Store::open_with_key(home, &NETWORK_ID, key_byte.map(|byte| HomeKey::from([byte; 32])).as_ref())
}

/// Some texts need overflow pages.
fn format_text(index: usize) -> String {
    format!("#private text {index}").repeat(1 + index % 3 * 300)
}

fn create_home(key_byte: Option<u8>) -> TempDir {
    let home = tempdir().unwrap();
    let store = open_store(home.path(), key_byte).unwrap();
    store.add_channel("#private name", &Invite::from_bytes(*SECRET), TIME).unwrap();
    let channel = store.find_channel("#private name").unwrap();
    for index in 0..TEXT_COUNT {
        store
            .insert_delivery(&create_delivery(&channel, EPOCH, &format_text(index)), Timestamp(TIME.0 + index as u64))
            .unwrap();
    }
    home
}

/// Returns whether `store` has all texts. It fails rather than return a wrong one.
fn has_all_texts(store: &Store) -> Result<bool> {
    let entries = store.list_history("#private name", None, usize::MAX)?;
    let mut texts = (0..TEXT_COUNT).map(format_text);
    assert!(entries.iter().all(|entry| texts.any(|text| text.as_bytes() == entry.payload)));
    Ok(entries.len() == TEXT_COUNT)
}

fn has_plaintext(directory: &Path) -> bool {
    String::from_utf8_lossy(&read_files(directory)).contains("#private")
}

fn map_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.file_name().unwrap().into(), fs::read(path).unwrap())).collect()
}

/// Returns what a kill in the middle of a large transaction leaves of `home`.
fn copy_during_transaction(home: &Path, key_byte: Option<u8>) -> TempDir {
    let (store, copy) = (open_store(home, key_byte).unwrap(), tempdir().unwrap());
    let connection = store.database.connect().unwrap();
    connection
        .execute_batch(
            "PRAGMA cache_size = 1; BEGIN; DELETE FROM received; UPDATE device SET rollback_counts = zeroblob(1 << 20)",
        )
        .unwrap();
    let files = map_files(home);
    assert!(files.iter().any(|(name, content)| name.to_str().unwrap().ends_with("-journal") && content.len() > 8192));
    files.iter().for_each(|(name, content)| fs::write(copy.path().join(name), content).unwrap());
    copy
}

#[test]
fn wrong_or_missing_key_is_named_and_changes_no_file() {
    let home = create_home(Some(1));
    let files = map_files(home.path());
    assert!(matches!(open_store(home.path(), None), Err(Error::MissingHomeKey)));
    assert!(matches!(open_store(home.path(), Some(2)), Err(Error::WrongHomeKey)));
    assert!(!has_plaintext(home.path()) && has_all_texts(&open_store(home.path(), Some(1)).unwrap()).unwrap());
    assert!(map_files(home.path()) == files);

    // Without the key file, nothing tells a wrong key from damage.
    fs::remove_file(home.path().join(KEY_FILE)).unwrap();
    assert!(open_store(home.path(), Some(2)).is_err_and(|error| error.to_string().contains("another key")));
    assert!(has_all_texts(&open_store(home.path(), Some(1)).unwrap()).unwrap());
}

#[test]
fn journal_of_a_killed_process_is_encrypted_and_survives_a_wrong_key() {
    for first_key_byte in [None, Some(2), Some(1)] {
        let home = copy_during_transaction(create_home(Some(1)).path(), Some(1));
        assert!(!has_plaintext(home.path()));
        assert_eq!(open_store(home.path(), first_key_byte).is_ok(), first_key_byte == Some(1));
        assert!(has_all_texts(&open_store(home.path(), Some(1)).unwrap()).unwrap(), "{first_key_byte:?}");
    }
}

#[test]
fn plain_home_is_converted_and_stops_its_other_processes() {
    let homes = [create_home(None), copy_during_transaction(create_home(None).path(), None)];
    let other_process = open_store(homes[0].path(), None).unwrap();
    for home in homes.iter().map(TempDir::path) {
        assert!(has_plaintext(home));
        let store = open_store(home, Some(1)).unwrap();
        assert!(!has_plaintext(home) && has_all_texts(&store).unwrap());
        assert_eq!(store.query_value::<u8>("PRAGMA auto_vacuum", []).unwrap(), 1);
        assert!(matches!(open_store(home, None), Err(Error::MissingHomeKey)));
    }
    assert!(matches!(other_process.add_channel("late", &Invite::from_bytes([1; 32]), TIME), Err(Error::HomeReplaced)));
}

#[test]
fn interrupted_conversion_continues_with_any_key_or_none() {
    for key_byte in [None, Some(1), Some(2)] {
        let home = create_home(None);
        fs::copy(create_home(Some(1)).path().join(KEY_FILE), home.path().join(KEY_FILE)).unwrap();
        assert!(has_all_texts(&open_store(home.path(), key_byte).unwrap()).unwrap());
        fs::remove_file(find_database(home.path()).unwrap().unwrap()).unwrap();
        let history = open_store(home.path(), key_byte).unwrap().list_history("#private name", None, 1);
        assert_eq!(history.expect("the key file has the channel"), []);
    }
}

#[test]
fn conversion_that_stops_after_deleting_the_plain_database_keeps_the_texts() {
    let home = create_home(None);
    // The deletion of the journals follows that of the database, and fails for a directory.
    let journal_path = home.path().join("home-0123456789abcdef.sqlite-journal");
    fs::create_dir(&journal_path).unwrap();
    assert!(open_store(home.path(), Some(1)).is_err() && find_database(home.path()).unwrap().is_none());
    fs::remove_dir(journal_path).unwrap();
    assert!(matches!(open_store(home.path(), Some(2)), Err(Error::WrongHomeKey)));
    let store = open_store(home.path(), Some(1)).unwrap();
    assert!(has_all_texts(&store).unwrap() && !has_plaintext(home.path()));
    assert_eq!(store.load_rebuild_report().unwrap(), None);
}

#[test]
fn successor_of_a_killed_conversion_replaces_no_database_that_was_written_since() {
    let home = create_home(None);
    let successor_path = home.path().join("database.complete");
    fs::copy(find_database(home.path()).unwrap().unwrap(), home.path().join("copy")).unwrap();
    open_store(home.path(), None).unwrap().add_channel("later", &Invite::from_bytes([1; 32]), TIME).unwrap();
    fs::rename(home.path().join("copy"), &successor_path).unwrap();
    open_store(home.path(), None).unwrap().find_channel("later").unwrap();
    assert!(!successor_path.exists());
}

#[test]
fn backup_is_encrypted_and_a_plain_one_is_converted() {
    for backup_key_byte in [None, Some(1)] {
        let [backups, home] = [(); 2].map(|()| tempdir().unwrap());
        let (source, path) = (create_home(backup_key_byte), backups.path().join("backup"));
        open_store(source.path(), backup_key_byte).unwrap().write_backup(&path).unwrap();
        assert_eq!(has_plaintext(backups.path()), backup_key_byte.is_none());
        fs::copy(path, home.path().join(BACKUP_FILE)).unwrap();
        for key_byte in [None, Some(2)].into_iter().filter(|_| backup_key_byte.is_some()) {
            assert!(open_store(home.path(), key_byte).is_err_and(|error| error.to_string().contains("another key")));
        }
        assert!(has_all_texts(&open_store(home.path(), Some(1)).unwrap()).unwrap() && !has_plaintext(home.path()));
    }
}

#[test]
fn home_of_release_0_3_0_is_converted() {
    let (home, fixture) = (tempdir().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/home-0.3.0"));
    map_files(&fixture).iter().for_each(|(name, content)| fs::write(home.path().join(name), content).unwrap());
    let network_id = Store::read_network_id(home.path(), Some(&[1; 32].into())).unwrap().unwrap();
    let store = Store::open_with_key(home.path(), &network_id, Some(&[1; 32].into())).unwrap();
    assert!(store.load_member().unwrap().is_some() && store.count_unread().is_ok());
    assert!(!String::from_utf8_lossy(&read_files(home.path())).contains("CREATE TABLE"));
}

#[test]
fn damage_in_any_page_is_reported_and_keeps_the_channels() {
    let home = create_home(Some(1));
    let (files, path) = (map_files(home.path()), find_database(home.path()).unwrap().unwrap());
    let (content, mut damaged_count, mut kept_text_count) = (fs::read(&path).unwrap(), 0, 0);
    // The first pages have the schema, and the last ones the texts.
    for offset in
        (100..content.len()).step_by(4096).filter(|&offset| offset < 20_000 || offset + 100_000 > content.len())
    {
        let copy = tempdir().unwrap();
        files.iter().for_each(|(name, content)| fs::write(copy.path().join(name), content).unwrap());
        drop(open_store(copy.path(), Some(1)).unwrap());
        let path = find_database(copy.path()).unwrap().unwrap();
        let mut damaged = fs::read(&path).unwrap();
        damaged[offset] ^= 1;
        fs::write(path, damaged).unwrap();
        let store = open_store(copy.path(), Some(1)).unwrap();
        match has_all_texts(&store) {
            Ok(true) if store.load_rebuild_report().unwrap().is_none() => continue,
            Ok(_) | Err(Error::HomeDamaged(_)) => damaged_count += 1,
            Err(error) => panic!("offset {offset}: {error:?}"),
        }
        let store = open_store(copy.path(), Some(1)).unwrap();
        assert!(store.load_rebuild_report().unwrap().is_some(), "offset {offset}");
        has_all_texts(&store).unwrap();
        kept_text_count += store.list_history("#private name", None, usize::MAX).unwrap().len();
        assert!(!has_plaintext(copy.path()));
    }
    assert!(damaged_count > 10, "only {damaged_count} pages were in use");
    assert!(
        2 * kept_text_count > damaged_count * TEXT_COUNT,
        "{damaged_count} rebuilds have kept {kept_text_count} texts"
    );
}

#[test]
fn read_only_home_yields_its_channels() {
    let home = create_home(Some(1));
    assert!(matches!(Store::load_snapshot(home.path(), &NETWORK_ID, None), Err(Error::MissingHomeKey)));
    let store = Store::load_snapshot(home.path(), &NETWORK_ID, Some(&[1; 32].into())).unwrap();
    assert_eq!(store.find_channel("#private name").unwrap().invite.expose_secret(), SECRET);
}
