//! Tests of backups that were written during an upload.

use selkie_protocol::{Part, PartLayout, PartName, RelayId};

use super::merge::restore_backup;
use super::*;
use crate::attachment::coding::count_part_bytes;
use crate::attachment::descriptor::PartLocation;
use crate::attachment::{OutgoingFile, SourceFile, UploadState};
use crate::identity::derive_uid_key;
use crate::{HistoryEntry, StopReason};

fn start_upload(store: &Store) -> MessageUid {
    let source = tempfile::NamedTempFile::new().unwrap();
    let file = SourceFile::read(&OutgoingFile { caption: "#caption".into(), ..OutgoingFile::new(source.path()) });
    let uid_key = derive_uid_key(store.load_registered_member().unwrap().identity.owner_key.expose_seed());
    store.insert_upload((&Invite::from_bytes([2; 32]), file.unwrap()), &uid_key, TIME, &mut rand::rng()).unwrap()
}

/// Has the message of the only upload accepted, and returns its echo.
fn finish_upload(store: &Store) -> Delivery {
    let mut upload = store.load_pending_upload(store.list_sendable_uploads().unwrap()[0]).unwrap().unwrap();
    let part = Part {
        epoch: EPOCH,
        layout: PartLayout::new(5, count_part_bytes(0)).unwrap(),
        name: PartName(Default::default()),
    };
    upload.locations = vec![Some(PartLocation::new(&part, &[1, 2, 3, 4, 5].map(RelayId)))];
    store.finish_upload(&upload, TIME, [Timestamp(1 << 50); 2]).unwrap();
    store.accept_message(upload.uid, EPOCH, true).unwrap();
    let payload = list_entries(store, upload.uid).remove(0).payload;
    Delivery { channel_id: store.find_channel("friends").unwrap().id, uid: upload.uid, epoch: EPOCH, payload }
}

fn list_entries(store: &Store, uid: MessageUid) -> Vec<HistoryEntry> {
    store.list_history("friends", None, 9).unwrap().into_iter().filter(|entry| entry.id == uid).collect()
}

#[test]
fn file_that_the_original_has_sent_is_accepted_although_its_upload_fails() {
    for fails_first in [true, false] {
        let ((_home, original), new_home) = (create_home(), tempdir().unwrap());
        let (uid, mut store) = (start_upload(&original), open_store(&new_home).unwrap());
        restore_backup(&new_home, &mut store, &write_backup(&original));
        let echo = finish_upload(&original);
        if fails_first {
            store.fail_upload(uid, "no such file").unwrap();
        }
        store.insert_delivery(&echo, TIME).unwrap();
        store.fail_upload(uid, "no such file").unwrap();
        let entries =
            Vec::from_iter(list_entries(&store, uid).into_iter().map(|entry| (entry.payload, entry.stop_reason)));
        assert!(entries == [(echo.payload, None)], "fails_first = {fails_first}");
        assert_eq!(store.get_send_state(uid).unwrap(), SendState::Accepted { epoch: EPOCH });
        assert_eq!(store.get_upload(uid).unwrap().state, UploadState::Stored);
        assert!(store.delete_message("friends", uid).unwrap() && list_entries(&store, uid).is_empty());
    }
}

#[test]
fn restore_does_not_resume_an_upload_whose_message_was_deleted() {
    let (home, mut store) = create_home();
    let (uid, backup) = (start_upload(&store), write_backup(&store));
    let echo = finish_upload(&store);
    assert!(store.delete_message("friends", uid).unwrap());
    restore_backup(&home, &mut store, &backup);
    assert_eq!(store.count_uploads().unwrap(), 0);
    store.insert_delivery(&echo, TIME).unwrap();
    assert!(
        list_entries(&store, uid).is_empty() && !String::from_utf8_lossy(&read_files(home.path())).contains("#caption")
    );
}

#[test]
fn restore_does_not_resume_a_failed_upload() {
    let (home, mut store) = create_home();
    let (uid, backup) = (start_upload(&store), write_backup(&store));
    store.fail_upload(uid, "no such file").unwrap();
    assert!(store.cancel_message(uid).unwrap());
    restore_backup(&home, &mut store, &backup);
    assert_eq!(store.get_upload(uid).unwrap().state, UploadState::Failed { detail: "no such file".into() });
    assert_eq!(list_entries(&store, uid)[0].stop_reason, Some(StopReason::UploadFailed));
}
