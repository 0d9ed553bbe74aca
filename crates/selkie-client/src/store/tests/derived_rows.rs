//! Tests that the echo and the downloads of a message are erased with it, and only with it.

use ed25519_dalek::SigningKey;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{EPOCH_DURATION, Part, PartLayout, PartName, RelayId};
use tempfile::{TempDir, tempdir};

use super::*;
use crate::attachment::coding::count_part_bytes;
use crate::attachment::descriptor::{Header, PartLocation, encode_descriptor};
use crate::{Attachment, DownloadId, DownloadState};

const RETENTION: Duration = Duration::from_secs(600);

fn create_descriptor() -> Vec<u8> {
    let signing_key = SigningKey::from_bytes(&[7; 32]);
    let verifying_key = signing_key.verifying_key().to_bytes().into();
    let header = Header { key: vec![1; 32], verifying_key, file_hash: vec![2; 32], ..Header::default() };
    let layout = PartLayout::new(5, count_part_bytes(0)).unwrap();
    let part = Part { epoch: EPOCH, layout, name: PartName(Default::default()) };
    let location = PartLocation::new(&part, &[1, 2, 3, 4, 5].map(RelayId));
    encode_descriptor(&header.encode_prefix(), vec![location], &signing_key)
}

/// Receives and reads a file in the channel `name`.
fn receive_file(store: &Store, name: &str, keeps_history: bool) {
    let delivery = create_delivery(&store.find_channel(name).unwrap(), EPOCH, "");
    store.insert_delivery(&Delivery { payload: create_descriptor(), ..delivery }, TIME).unwrap();
    store.mark_read(&store.peek_unread(Some(name)).unwrap().unwrap(), keeps_history).unwrap();
}

fn start_download(store: &Store, time: Timestamp) -> (DownloadId, TempDir) {
    let (attachment, directory) = (Attachment::from_payload(&create_descriptor()).unwrap(), tempdir().unwrap());
    (store.insert_download(&attachment, directory.path(), time).unwrap(), directory)
}

fn expire_history(store: &Store, time: Timestamp) {
    store.save_history_retention(RETENTION).unwrap();
    store.expire_history(&TestNetwork::new(5).network, time, time).unwrap();
}

fn count_rows(store: &Store) -> (u64, usize) {
    (store.count_unread().unwrap(), store.list_history("friends", None, 9).unwrap().len())
}

#[test]
fn each_deletion_of_a_sent_text_covers_its_unread_and_its_late_echo() {
    let deletions: [fn(&Store); 3] = [
        |store| assert!(store.delete_message("friends", UID).unwrap()),
        |store| expire_history(store, TIME + 2 * RETENTION),
        |store| store.prune(TIME + 2 * HISTORY_RETENTION, Duration::ZERO).unwrap(),
    ];
    for (index, delete) in deletions.into_iter().enumerate() {
        for (keeps_history, has_echo) in [(true, true), (true, false), (false, true), (false, false)] {
            let (store, channel) = create_store_with_channel();
            let receive_echo = || store.insert_delivery(&create_delivery(&channel, EPOCH, "text"), TIME).unwrap();
            store.enqueue_message(UID, &channel.invite, b"text", TIME).unwrap();
            store.accept_message(UID, EPOCH, keeps_history).unwrap();
            has_echo.then(receive_echo);
            delete(&store);
            receive_echo();
            assert_eq!(count_rows(&store), (0, 0), "deletion {index}, {keeps_history}, {has_echo}");
        }
    }
}

#[test]
fn marking_an_erased_entry_as_read_erases_its_echo() {
    let (store, channel) = create_store_with_channel();
    store.enqueue_message(UID, &channel.invite, b"text", TIME).unwrap();
    store.accept_message(UID, EPOCH, false).unwrap();
    store.insert_delivery(&create_delivery(&channel, EPOCH, "text"), TIME).unwrap();
    assert!(store.mark_entries_read("friends", &store.list_history("friends", None, 9).unwrap(), false).unwrap());
    assert_eq!(count_rows(&store), (0, 1));
    assert_eq!(store.query_value::<Vec<u8>>("SELECT payload FROM received", []).unwrap(), b"");
}

#[test]
fn retention_deletes_a_later_download_with_its_message() {
    for (is_default, is_saved) in [(false, false), (false, true), (true, false), (true, true)] {
        let (store, _) = create_store_with_channel();
        let time = TIME + 2 * HISTORY_RETENTION;
        receive_file(&store, "friends", true);
        let (id, directory) = start_download(&store, time);
        if is_saved {
            store.end_download(id, &DownloadState::Saved { path: "photo".into() }).unwrap();
        }
        if is_default {
            store.prune(time, Duration::ZERO).unwrap();
        } else {
            expire_history(&store, time);
        }
        assert!(matches!(store.get_download(id), Err(Error::UnknownDownload)), "{is_default}, {is_saved}");
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}

#[test]
fn retention_deletes_an_ended_download_without_any_message() {
    let (store, _) = create_store_with_channel();
    let (id, _directory) = start_download(&store, TIME);
    store.end_download(id, &DownloadState::Lost).unwrap();
    expire_history(&store, TIME + RETENTION + EPOCH_DURATION);
    assert!(matches!(store.get_download(id), Err(Error::UnknownDownload)));
}

#[test]
fn download_lasts_as_long_as_any_message_with_its_file() {
    const FORWARD_UID: MessageUid = MessageUid([2; 16]);
    let deletions: [fn(&Store); 3] = [
        |store| assert!(store.delete_message("friends", UID).unwrap()),
        |store| store.remove_channel("other").unwrap(),
        |store| assert!(store.cancel_message(FORWARD_UID).unwrap()),
    ];
    for (first_index, keeps_history) in (0..3).flat_map(|index| [(index, true), (index, false)]) {
        let (store, channel) = create_store_with_channel();
        store.add_channel("other", &Invite::from_bytes([3; 32]), TIME).unwrap();
        ["friends", "other"].iter().for_each(|name| receive_file(&store, name, keeps_history));
        store.enqueue_message(FORWARD_UID, &channel.invite, &create_descriptor(), TIME).unwrap();
        let (id, _directory) = start_download(&store, TIME);
        let has_download = [0, 1, 2].map(|offset| {
            deletions[(first_index + offset) % 3](&store);
            store.get_download(id).is_ok()
        });
        assert_eq!(has_download, [true, true, false], "first_index = {first_index}");
    }
}

#[test]
fn leaving_deletes_the_download_of_a_text_that_a_rotation_has_dropped() {
    let (store, channel) = create_store_with_channel();
    let delivery = Delivery { payload: create_descriptor(), ..create_delivery(&channel, EPOCH, "") };
    store.insert_delivery(&delivery, TIME).unwrap();
    let (id, _directory) = start_download(&store, TIME);
    store.discard_unread_texts(channel.id, &(EPOCH.0..EPOCH.next().0)).unwrap();
    store.remove_channel("friends").unwrap();
    assert!(matches!(store.get_download(id), Err(Error::UnknownDownload)));
}

/// Returns a home that release 0.4.0 has written. `sql` can use the channel `friends` with the id 1 and a secret of zeros.
fn migrate_home(sql: &str, parameters: impl Params) -> (TempDir, Store) {
    upgrade::migrate_database(7, "active", |database| {
        let channel_sql = "INSERT INTO channels (id, name, secret, joined_local_ms, first_epoch)
                           VALUES (1, 'friends', zeroblob(32), 0, 0)";
        database.execute_batch(channel_sql).unwrap();
        database.execute(sql, parameters).unwrap();
    })
}

#[test]
fn file_of_an_upgraded_home_is_deleted_with_its_download() {
    for sql in [
        "INSERT INTO outbox (uid, channel_secret, time_ms, payload, length) VALUES (?1, zeroblob(32), 0, ?2, length(?2))",
        "INSERT INTO received (channel_id, digest, uid, epoch, time_ms, is_own, payload)
         VALUES (1, zeroblob(16), ?1, 0, 0, FALSE, ?2)",
    ] {
        let (_home, store) = migrate_home(sql, (UID.0, create_descriptor()));
        let (id, _directory) = start_download(&store, TIME);
        assert!(store.delete_message("friends", UID).unwrap());
        assert!(matches!(store.get_download(id), Err(Error::UnknownDownload)));
    }
}

#[test]
fn pending_text_of_an_earlier_release_gets_the_sort_key_of_its_subscribers() {
    let sql = "INSERT INTO outbox (sequence, uid, channel_secret, time_ms, payload, length, tiebreak)
               VALUES (1, ?, zeroblob(32), ?, CAST('text' AS BLOB), 4, 1 + (1 << 62))";
    let (_home, store) = migrate_home(sql, (UID.0, TIME.0));
    store.insert_delivery(&create_delivery(&store.find_channel("friends").unwrap(), EPOCH, "text"), TIME).unwrap();
    let (echo, history) = (store.peek_unread(None).unwrap().unwrap(), store.list_history("friends", None, 9).unwrap());
    assert_eq!((echo.is_own, history.len(), history[0].sort_key), (true, 1, echo.sort_key));
}
