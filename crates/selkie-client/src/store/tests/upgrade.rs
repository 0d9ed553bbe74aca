//! What the migrations make of a member.

use rusqlite::Connection;
use selkie_protocol::Timestamp;

use super::NETWORK_ID;
use super::schema::MIGRATIONS;
use super::{DeviceNumber, Member, Store};
use crate::device_state::DeviceState;
use crate::{Error, Identity, MessageUid, SendState};

/// Migrates a database of `version` whose member is in `state`, and on which `edit` has run.
pub(super) fn migrate_database(
    version: usize,
    state: &str,
    edit: impl FnOnce(&Connection),
) -> (tempfile::TempDir, Store) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.sqlite");
    let database = Connection::open(&path).unwrap();
    database.execute_batch(include_str!("../database/migrations/v1.sql")).unwrap();
    database.execute("INSERT INTO device (network_id, file_id) VALUES (?, '')", [NETWORK_ID.0]).unwrap();
    let sql = "INSERT INTO member (secret, owner_seed, state, leaf_index) VALUES (?, ?, ?, 0)";
    database.execute(sql, ([4_u8; 32], [5_u8; 32], state)).unwrap();
    database.execute_batch(&MIGRATIONS[..version - 1].concat()).unwrap();
    database.pragma_update(None, "user_version", version).unwrap();
    edit(&database);
    drop(database);
    let store = Store::open(directory.path(), &NETWORK_ID).unwrap();
    (directory, store)
}

#[test]
fn refused_credential_does_not_release_keys_that_an_earlier_one_may_have_paid_for() {
    let (_directory, store) = migrate_database(4, "unregistered", |_| ());
    store.reserve_credential(&store.load_member().unwrap().unwrap().identity, Some("mistyped")).unwrap();
    store.release_credential("mistyped").unwrap();
    let imported = Member::new(Identity::generate(&mut rand::rng()), DeviceState::Active, 0);
    assert!(matches!(store.save_member(&imported), Err(Error::RegistrationUnfinished)));
}

#[test]
fn home_that_can_have_a_vacated_leaf_locates_its_member() {
    for (version, state, sql, expected) in [
        (6, "active", "", DeviceState::Active),
        (6, "moved", "", DeviceState::Locating),
        (6, "active", "UPDATE member SET is_absent = TRUE", DeviceState::Locating),
        (6, "active", "UPDATE device SET is_takeover_requested = TRUE", DeviceState::Locating),
        (1, "active", "UPDATE device SET first_usable_epoch = NULL", DeviceState::Locating),
        (4, "slashed", "UPDATE device SET first_usable_epoch = NULL", DeviceState::Slashed),
        (6, "unlisted", "", DeviceState::Unlisted),
    ] {
        let (_directory, store) = migrate_database(version, state, |database| database.execute_batch(sql).unwrap());
        let member = store.load_registered_member().unwrap();
        assert_eq!(member.state, expected, "version {version}, {state}, {sql}");
        assert_eq!(member.included_height, (expected == DeviceState::Locating).then_some(0));
    }
}

#[test]
fn held_message_of_a_moved_home_is_pending_again() {
    let sql = "INSERT INTO outbox (uid, channel_secret, time_ms, payload, is_pending, is_held)
               VALUES (zeroblob(16), zeroblob(32), 0, x'', FALSE, TRUE)";
    for (state, expected) in [("moved", SendState::Pending), ("unlisted", SendState::Unconfirmed)] {
        let (_directory, store) = migrate_database(6, state, |database| database.execute_batch(sql).unwrap());
        assert_eq!(store.get_send_state(MessageUid([0; 16])).unwrap(), expected);
    }
}

#[test]
fn cached_vouchers_and_restore_times_move_into_the_member() {
    use prost::Message;
    for (signature_bytes, time_ms) in [(256, 0), (384, 127), (512, 128), (256, 1_799_534_403_217_u64)] {
        let (_directory, store) = migrate_database(6, "refunded", |database| {
            for (name, content) in [
                ("voucher_signature", vec![1_u8; signature_bytes].encode_to_vec()),
                ("refund_voucher_signature", vec![2_u8; signature_bytes].encode_to_vec()),
                ("restore_time", time_ms.encode_to_vec()),
                ("refund_restore_time", (2 * time_ms).encode_to_vec()),
            ] {
                database.execute("INSERT INTO cache VALUES (?, ?)", (name, content)).unwrap();
            }
        });
        let identity = store.load_registered_member().unwrap().identity;
        assert_eq!(store.load_voucher(&identity).unwrap(), Some(vec![1; signature_bytes]));
        assert_eq!(store.load_refund_voucher(&identity).unwrap(), Some(vec![2; signature_bytes]));
        assert_eq!(store.load_restore_time().unwrap(), Timestamp(time_ms));
        assert_eq!(store.load_refund_restore_time().unwrap(), Timestamp(2 * time_ms));
    }
}

#[test]
fn cached_state_moves_into_the_device_and_its_channels() {
    use prost::Message;
    let numbers = [
        ("newest_root_period", DeviceNumber::NewestRootPeriod, 149_961_200_u64),
        ("late_root_time", DeviceNumber::LateRootTime, 1_799_534_403_217),
        ("skipped_end_epoch", DeviceNumber::SkippedEndEpoch, 29_992_240),
    ];
    let range =
        selkie_protocol::wire::RollbackRange { relay_count: 2, ..crate::rollback_counts::create_range(5..9, 0) };
    let (_directory, store) = migrate_database(6, "active", |database| {
        let sql =
            "INSERT INTO channels (id, name, secret, joined_local_ms, first_epoch) VALUES (4, 'a', zeroblob(32), 0, 0)";
        database.execute_batch(sql).unwrap();
        let blobs = [
            ("reopened_epochs_v1:4", [5_u64, 9].map(u64::to_le_bytes).concat()),
            // A message whose first field is `range`.
            ("rollback_counts_v1", range.encode_to_vec().encode_to_vec()),
        ];
        for entry in numbers.map(|(name, _, value)| (name, value.encode_to_vec())).into_iter().chain(blobs) {
            database.execute("INSERT INTO cache VALUES (?, ?)", entry).unwrap();
        }
    });
    for (name, number, value) in numbers {
        // An import counts every late root as used.
        let expected = if name == "late_root_time" { i64::MAX as u64 } else { value };
        assert_eq!(store.load_number::<u64>(number).unwrap(), expected, "{name}");
    }
    assert!(store.find_channel("a").unwrap().reopened_epochs.into_iter().eq(std::iter::once(5..9)));
    assert!(store.load_rollback_counts().unwrap().list_ranges().eq([range]));
}

#[test]
fn archived_channel_is_unwatched_from_the_end_of_its_last_complete_epoch() {
    let (_directory, store) = migrate_database(7, "active", |database| {
        database.execute_batch("UPDATE device SET verified_time_ms = 20000 * 60000").unwrap();
        let sql =
            "INSERT INTO channels (name, secret, joined_local_ms, first_epoch, kind, archive_count, complete_epochs)
                   VALUES (?1, ?2, 0, 5, ?3, ?3 = 'archived', ?4)";
        let epochs = [5_u64, 9, 20, 30].map(u64::to_le_bytes).concat();
        database.execute(sql, ("joined", [1_u8; 32], "channel", &epochs)).unwrap();
        database.execute(sql, ("archived", [2_u8; 32], "archived", &epochs)).unwrap();
        database.execute(sql, ("unread", [3_u8; 32], "archived", [0_u8; 0])).unwrap();
    });
    let find_epoch = |name| store.find_unwatched_epoch(&store.find_channel(name).unwrap()).unwrap().unwrap().0;
    assert_eq!(["joined", "archived", "unread"].map(find_epoch), [20000, 30, 5]);
}

#[test]
fn stored_credential_stays_with_its_network() {
    let sql = "UPDATE member SET credential = 'sent', has_unknown_credential = FALSE";
    let (_directory, store) = migrate_database(6, "unregistered", |database| database.execute_batch(sql).unwrap());
    let identity = store.load_member().unwrap().unwrap().identity;
    assert_eq!(store.reserve_credential(&identity, Some("next")).unwrap().as_deref(), Some("sent"));
}

#[test]
fn home_of_an_earlier_release_is_read_and_backed_up_on_a_full_disk_and_migrated_once_it_has_room() {
    use crate::store::database::connection::{IS_DISK_FULL, copy_database, export_database, open_in_memory};
    for key in [None, Some(crate::HomeKey::from([1; 32]))] {
        let [home, new_home, backups] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let open_store =
            |home: &tempfile::TempDir| Store::open_with_key(home.path(), &NETWORK_ID, key.as_ref()).unwrap();
        drop(open_store(&home));
        let (path, source) = (crate::find_database(home.path()).unwrap().unwrap(), open_in_memory().unwrap());
        source.execute_batch(include_str!("../database/migrations/v1.sql")).unwrap();
        source.execute("INSERT INTO device (network_id, file_id) VALUES (?, '')", [NETWORK_ID.0]).unwrap();
        source.execute_batch(&MIGRATIONS[..6].concat()).unwrap();
        let sql =
            "INSERT INTO channels (name, secret, joined_local_ms, first_epoch) VALUES ('room', zeroblob(32), 0, 0);
                   PRAGMA user_version = 7";
        source.execute_batch(sql).unwrap();
        std::fs::write(&path, "").unwrap();
        match &key {
            Some(key) => export_database(&source, &path, key).unwrap(),
            None => copy_database(&source, &path).unwrap(),
        }

        IS_DISK_FULL.set(true);
        let (store, backup_path) = (open_store(&home), backups.path().join("backup"));
        let join_channel = || store.add_channel("later", &crate::Invite::from_bytes([1; 32]), Timestamp(0));
        assert!(store.list_archived_channels().unwrap().is_empty() && store.find_channel("room").is_ok());
        assert!(join_channel().unwrap_err().to_string().contains("disk is full"));
        assert_eq!(store.count_channels().unwrap(), 1);
        store.write_backup(&backup_path).unwrap();
        IS_DISK_FULL.set(false);

        let backup = std::fs::read(&backup_path).unwrap();
        assert_eq!(backup.starts_with(b"SQLite"), key.is_none());
        std::fs::write(new_home.path().join(crate::home::BACKUP_FILE), backup).unwrap();
        assert!(open_store(&new_home).find_channel("room").is_ok());
        while store.database.is_unmigrated() {
            assert_eq!(store.count_channels().unwrap(), 1);
        }
        join_channel().unwrap();
        assert_eq!(open_store(&home).count_channels().unwrap(), 2);
    }
}
