//! Files, which the phone uploads and then fetches from its own message.

mod outcomes;
mod reader_proxies;
mod successors;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use ed25519_dalek::{Signer, SigningKey};
use prost::encoding::{bytes, uint32, uint64};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use selkie_client::{
    Attachment, Content, DownloadId, DownloadState, Invite, MessageUid, OutgoingFile, SendState, SourceFile,
    StopReason, UploadState,
};
use selkie_protocol::{Epoch, RejectionCode, RelayId};
use tempfile::TempDir;

use crate::contacts::Phones;
use crate::frames::Input;
use crate::order::publish_content;
use crate::rotation::call_client;
use crate::slow_link::Link;
use crate::world::{CHANNEL, World};

const STEP: Duration = Duration::from_millis(20);
/// A file of this size per part has only full parts.
const PART_BYTES: usize = (512 << 10) - 40;
/// 5 Mbit/s in each direction.
const BYTES_PER_MS: u64 = 625;

struct File {
    id: MessageUid,
    content: Vec<u8>,
    directory: TempDir,
}

impl File {
    fn get_path(&self) -> PathBuf {
        self.directory.path().join("video.mp4")
    }

    fn list_downloaded_names(&self) -> Vec<String> {
        let entries = fs::read_dir(self.directory.path().join("saved")).unwrap();
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }
}

impl World {
    fn send_file(&mut self, byte_count: usize) -> File {
        self.send_file_in(CHANNEL, byte_count)
    }

    fn send_file_in(&mut self, channel: &str, byte_count: usize) -> File {
        let mut file =
            File { id: MessageUid([0; 16]), content: vec![0; byte_count], directory: tempfile::tempdir().unwrap() };
        self.rng.fill_bytes(&mut file.content);
        fs::write(file.get_path(), &file.content).unwrap();
        let source = SourceFile::read(&OutgoingFile::new(file.get_path())).unwrap();
        File { id: self.core.send_file(self.time, channel, source).unwrap(), ..file }
    }

    /// Returns the time until `condition` holds.
    #[track_caller]
    fn wait_until(&mut self, timeout_s: u64, condition: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.time;
        while !condition(self) {
            assert!(self.time < start_time + Duration::from_secs(timeout_s), "timed out after {timeout_s} s");
            self.run_for(STEP);
        }
        self.time.duration_since(start_time)
    }

    #[track_caller]
    fn receive_file(&mut self, file: &File, timeout_s: u64) -> Attachment {
        self.wait_until(timeout_s, |world| world.core.peek_message(None).unwrap().is_some());
        let message = self.core.take_message(None).unwrap().unwrap();
        assert_eq!((message.id, message.is_own), (file.id, true));
        Attachment::from_payload(&message.payload).unwrap()
    }

    fn start_download(&mut self, file: &File, attachment: &Attachment) -> DownloadId {
        self.core.start_download(self.time, attachment, &file.directory.path().join("saved")).unwrap()
    }

    #[track_caller]
    fn wait_for_download(&mut self, id: DownloadId, timeout_s: u64) -> DownloadState {
        self.wait_until(timeout_s, |world| world.core.get_download(id).unwrap().state != DownloadState::Pending);
        self.core.get_download(id).unwrap().state
    }

    #[track_caller]
    fn expect_download(&mut self, file: &File, attachment: &Attachment, timeout_s: u64) {
        let id = self.start_download(file, attachment);
        let DownloadState::Saved { path } = self.wait_for_download(id, timeout_s) else {
            panic!("the file is not saved")
        };
        assert!(fs::read(path).unwrap() == file.content, "the file differs");
        assert_eq!(file.list_downloaded_names(), ["video.mp4"]);
    }

    fn count_uploaded_bytes(&self, file: &File) -> u64 {
        self.core.get_upload(file.id).unwrap().transferred_bytes
    }

    /// Returns the first part's stores, apart from the phone's proxies.
    fn list_other_stores(&self, attachment: &Attachment) -> Vec<RelayId> {
        let stores = attachment.list_parts().next().unwrap().1.into_iter();
        stores.filter(|store| self.relays.proxies.values().all(|proxy| proxy != store)).collect()
    }
}

fn connect_at_5_mbit_s(relay_count: usize, seed: u64) -> World {
    let mut world = World::connect(relay_count, seed);
    world.link = Link::with_rate(BYTES_PER_MS);
    world
}

#[test]
fn files_of_each_size_arrive_in_networks_of_each_layout() {
    for (relay_count, byte_count) in [(5, PART_BYTES + 1), (7, PART_BYTES), (9, 0), (12, 1000)] {
        let mut world = World::connect(relay_count, 1);
        let file = world.send_file(byte_count);
        let attachment = world.receive_file(&file, 3);
        assert_eq!((&*attachment.file_name, attachment.byte_count), ("video.mp4", byte_count as u64));
        world.expect_download(&file, &attachment, 3);
        assert_eq!(world.list_accepted(&[file.id]).len(), 1);
        assert_eq!(usize::from(world.get_remaining_quota()), 20 - 1 - attachment.list_parts().count());
    }
}

#[test]
fn photos_fill_an_uplink_of_5_mbit_s_and_each_shard_crosses_it_once() {
    for (byte_count, max_duration_ms) in [(200_000, 1700), (3_000_000, 11_000)] {
        let mut world = connect_at_5_mbit_s(20, 2);
        let (file, start_time) = (world.send_file(byte_count), world.time);
        let attachment = world.receive_file(&file, 20);
        let upload_duration = world.time.duration_since(start_time);
        world.expect_download(&file, &attachment, 20);
        println!(
            "{byte_count} bytes: message after {upload_duration:?}, file after {:?}",
            world.time.duration_since(start_time)
        );
        assert!(upload_duration <= Duration::from_millis(max_duration_ms), "{upload_duration:?}");
        let part_count = attachment.list_parts().count();
        assert_eq!(
            (world.relays.shard_writes.len(), world.relays.shard_reads.len()),
            (10 * part_count, 5 * part_count)
        );
    }
}

#[test]
fn video_leaves_ids_and_the_uplink_to_texts_and_no_store_links_its_epochs() {
    let mut world = connect_at_5_mbit_s(30, 3);
    let (file, first_epoch) = (world.send_file(20 * PART_BYTES), world.time.epoch());
    for delay_s in [3, 5, 5, 5, 5, 2, 2, 2] {
        world.run_for(Duration::from_secs(delay_s));
        let id = world.send("hello");
        let duration = world.wait_until(2, |world| world.list_accepted(&[id]) == [first_epoch]);
        assert!(duration < Duration::from_millis(1000), "{duration:?}");
        world.wait_until(1, |world| world.core.take_message(None).unwrap().is_some());
    }
    let attachment = world.receive_file(&file, 60);
    world.expect_download(&file, &attachment, 30);

    let mut epochs_by_store = BTreeMap::<RelayId, BTreeSet<Epoch>>::new();
    for (part, stores) in attachment.list_parts() {
        stores.into_iter().for_each(|store| _ = epochs_by_store.entry(store).or_default().insert(part.epoch));
    }
    assert!(
        epochs_by_store.values().all(|epochs| epochs.len() == 1)
            && !world.core.get_upload(file.id).unwrap().links_epochs
    );
    assert_eq!(attachment.list_parts().filter(|(part, _)| part.epoch == first_epoch).count(), 10);
    let writes = world.relays.shard_writes.iter();
    let proxies = BTreeSet::from_iter(writes.map(|seen| (seen.content.part.as_ref().unwrap().epoch, seen.proxy)));
    assert_eq!((proxies.len(), BTreeSet::from_iter(proxies.iter().map(|(_, proxy)| proxy)).len()), (2, 2));
    assert!(world.relays.shard_writes.iter().all(|seen| seen.proxy != seen.target));
    assert!(world.relays.shard_reads.iter().all(|seen| seen.proxy != seen.target));
}

#[test]
fn small_network_reports_the_link_and_reads_a_second_epoch_through_second_hops() {
    let mut world = World::connect(20, 4);
    world.use_coarse_timers();
    let file = world.send_file(33 * PART_BYTES);
    let attachment = world.receive_file(&file, 130);
    assert!(world.core.get_upload(file.id).unwrap().links_epochs);
    world.expect_download(&file, &attachment, 30);
    let (direct, indirect): (Vec<_>, Vec<_>) =
        world.relays.shard_reads.iter().partition(|seen| seen.sender == seen.proxy);
    let pairs = BTreeSet::from_iter(direct.iter().map(|seen| (seen.target, seen.content.epoch)));
    assert!(!indirect.is_empty() && pairs.len() == BTreeSet::from_iter(direct.iter().map(|seen| seen.target)).len());
}

#[test]
fn small_file_of_another_chat_passes_a_large_one_and_one_chat_keeps_its_order() {
    let mut world = connect_at_5_mbit_s(12, 5);
    let invite = Invite::generate(&mut world.rng).with_start_time(world.time);
    world.core.join_channel(world.time, "other", &invite).unwrap();
    let (large, later) = (world.send_file(8 * PART_BYTES), world.send_file(1000));
    world.run_for(Duration::from_secs(2));
    let other = world.send_file_in("other", 1000);
    for file in [&other, &large, &later] {
        world.receive_file(file, 20);
    }
}

#[test]
fn killed_phone_repeats_only_its_open_parts_and_any_that_its_disk_has_lost() {
    let mut world = connect_at_5_mbit_s(12, 6);
    let file = world.send_file(8 * PART_BYTES);
    world.wait_until(20, |world| world.count_uploaded_bytes(&file) >= 4 * PART_BYTES as u64);
    world.restart_phone();
    let attachment = world.receive_file(&file, 20);
    assert!(world.relays.part_requests.len() <= 10, "{}", world.relays.part_requests.len());

    let id = world.start_download(&file, &attachment);
    world.wait_until(20, |world| world.core.get_download(id).unwrap().transferred_bytes >= 5 * PART_BYTES as u64);
    world.restart_phone();
    let partial_path = file.directory.path().join("saved").join(&file.list_downloaded_names()[0]);
    std::os::unix::fs::FileExt::write_all_at(
        &fs::OpenOptions::new().write(true).open(partial_path).unwrap(),
        &[0; 64],
        9,
    )
    .unwrap();
    // The killed process's last requests still arrive.
    world.run_for(STEP);
    world.relays.shard_reads.clear();
    assert_eq!(world.start_download(&file, &attachment), id);
    world.expect_download(&file, &attachment, 20);
    assert_eq!(world.relays.shard_reads.len(), 4 * 5);

    // The phone is killed between the renaming and its record.
    let payload = world.relays.publishes.last().map(|seen| &seen.content.0).unwrap();
    let (_, payload) = world.invite.decrypt(payload.epoch(), payload.payload()).unwrap();
    world.execute_sql(&format!(
        "UPDATE downloads SET state = 'pending', partial_path = x'2f6e6f6e65', part_hashes = randomblob(256), descriptor = x'{}'",
        data_encoding::HEXLOWER.encode(&payload)
    ));
    world.restart_phone();
    world.expect_download(&file, &attachment, 3);
    assert_eq!(world.relays.shard_reads.len(), 4 * 5);
}

#[test]
fn copy_of_a_home_uploads_again_and_the_message_arrives_once() {
    let mut world = World::connect(12, 7);
    let file = world.send_file(1000);
    let mut copy = world.copy_home();
    let attachment = world.receive_file(&file, 5);
    world.swap_home(&mut copy);
    assert!(!world.core.cancel_message(world.time, file.id).unwrap());
    world.wait_until(10, |world| world.list_accepted(&[file.id]).len() == 1);
    world.run_for(Duration::from_secs(5));
    let envelopes = world.relays.publishes.iter().map(|seen| &seen.content.0);
    let texts =
        BTreeSet::from_iter(envelopes.map(|envelope| world.invite.decrypt(envelope.epoch(), envelope.payload())));
    assert_eq!((texts.len(), world.core.get_status(world.time).unwrap().unread_count), (2, 1));
    world.expect_download(&file, &attachment, 3);
}

#[test]
fn upload_survives_dead_silent_and_full_stores_and_a_dead_transfer_proxy() {
    for seed in 0..4 {
        let mut world = connect_at_5_mbit_s(16, seed);
        let file = world.send_file(4 * PART_BYTES);
        world.wait_until(5, |world| !world.relays.shard_writes.is_empty());
        let transfer_proxy = world.relays.shard_writes[0].proxy;
        let ids = world.relays.test.list_relay_ids();
        let others = Vec::from_iter(ids.filter(|id| world.relays.proxies.values().all(|proxy| proxy != id)));
        world.relays.full_shard_stores.extend(&others[2..4]);
        world.relays.paused.insert(others[1]);
        world.kill_relay(others[0]);
        if seed % 2 == 0 {
            world.kill_relay(transfer_proxy)
        } else {
            _ = world.relays.paused.insert(transfer_proxy)
        }
        let attachment = world.receive_file(&file, 45);
        world.expect_download(&file, &attachment, 20);
    }
}

#[test]
fn shard_that_a_restarting_store_has_missed_is_retried_after_the_message() {
    let mut world = World::connect(10, 8);
    let store =
        world.relays.test.list_relay_ids().find(|id| world.relays.proxies.values().all(|proxy| proxy != id)).unwrap();
    world.relays.paused.insert(store);
    let file = world.send_file(1000);
    world.receive_file(&file, 10);
    world.relays.paused.clear();
    world.wait_until(15, |world| world.relays.shard_writes.iter().any(|seen| seen.target == store));
    assert_eq!(world.relays.part_requests.len(), 1);
}

#[test]
fn full_stores_defer_the_file_at_a_falling_cost_until_they_have_room() {
    let mut world = World::connect(12, 9);
    world.use_coarse_timers();
    world.relays.full_shard_stores = world.relays.test.list_relay_ids().collect();
    let file = world.send_file(1000);
    world.run_for(Duration::from_secs(45));
    assert!(world.core.is_deferred(file.id).unwrap() && world.relays.part_requests.len() <= 7);
    let state = world.core.get_upload(file.id).unwrap().state;
    assert!(matches!(&state, UploadState::Deferred { detail } if detail.starts_with("storage_full")), "{state:?}");
    world.relays.full_shard_stores.clear();
    world.receive_file(&file, 130);
    assert_eq!(world.core.get_upload(file.id).unwrap().state, UploadState::Stored);
}

#[test]
fn corrupt_and_missing_shards_are_replaced_until_too_few_are_left() {
    let mut world = World::connect(20, 10);
    let file = world.send_file(200_000);
    let attachment = world.receive_file(&file, 5);
    let stores = world.list_other_stores(&attachment);
    world.relays.corrupting_stores.extend(&stores[..3]);
    stores[3..5].iter().for_each(|&store| world.relays.send_input(Input::Wipe(store)));
    world.run_for(Duration::from_secs(5));
    world.expect_download(&file, &attachment, 5);
    assert!(world.relays.shard_reads.iter().any(|seen| stores[..3].contains(&seen.target)));

    fs::remove_file(file.directory.path().join("saved/video.mp4")).unwrap();
    world.relays.corrupting_stores.insert(stores[5]);
    let id = world.start_download(&file, &attachment);
    assert_eq!(world.wait_for_download(id, 5), DownloadState::Lost);
    assert!(file.list_downloaded_names().is_empty());
}

#[test]
fn unreachable_stores_leave_a_download_pending_until_they_return() {
    let mut world = World::connect(20, 11);
    let file = world.send_file(1000);
    let attachment = world.receive_file(&file, 5);
    world.relays.paused.extend(&world.list_other_stores(&attachment)[..6]);
    let id = world.start_download(&file, &attachment);
    world.run_for(Duration::from_secs(20));
    assert_eq!(world.core.get_download(id).unwrap().state, DownloadState::Pending);
    world.relays.paused.clear();
    world.expect_download(&file, &attachment, 30);
}

#[test]
fn changed_truncated_or_deleted_source_fails_the_upload() {
    let changes: [(fn(&File), _); 3] = [
        (|file| fs::write(file.get_path(), [&file.content[1..], &[0]].concat()).unwrap(), "has changed"),
        (|file| fs::write(file.get_path(), b"").unwrap(), "has changed"),
        (|file| fs::remove_file(file.get_path()).unwrap(), "No such file"),
    ];
    let mut world = connect_at_5_mbit_s(12, 12);
    for (change, expected_cause) in changes {
        let file = world.send_file(6 * PART_BYTES);
        world.wait_until(5, |world| world.count_uploaded_bytes(&file) > 0);
        change(&file);
        world.wait_until(5, |world| world.core.get_send_state(file.id).unwrap() != SendState::Pending);
        assert_eq!(world.core.get_stop_reason(file.id).unwrap(), Some(StopReason::UploadFailed));
        let state = world.core.get_upload(file.id).unwrap().state;
        assert!(matches!(&state, UploadState::Failed { detail } if detail.contains(expected_cause)), "{state:?}");
    }
    assert!(world.relays.publishes.is_empty());
}

#[test]
fn cancellations_and_leaving_stop_the_traffic_and_leave_no_file_or_key() {
    let mut world = connect_at_5_mbit_s(12, 13);
    let file = world.send_file(6 * PART_BYTES);
    let attachment = world.receive_file(&file, 20);
    let (id, cancelled) = (world.start_download(&file, &attachment), world.send_file(6 * PART_BYTES));
    world.run_for(Duration::from_secs(2));
    assert!(world.core.cancel_message(world.time, cancelled.id).unwrap());
    world.core.cancel_download(world.time, id).unwrap();
    world.run_for(Duration::from_secs(15));
    assert_eq!(world.core.get_stop_reason(cancelled.id).unwrap(), Some(StopReason::Cancelled));
    assert!(world.count_uploaded_bytes(&cancelled) < 3 * PART_BYTES as u64);
    let _left = world.send_file(6 * PART_BYTES);
    world.run_for(Duration::from_secs(1));
    world.core.leave_channel(world.time, CHANNEL).unwrap();
    world.run_for(Duration::from_secs(3));
    let count_requests = |world: &World| (world.relays.shard_writes.len(), world.relays.shard_reads.len());
    let request_counts = count_requests(&world);
    world.run_for(Duration::from_secs(60));
    assert_eq!((count_requests(&world), world.relays.publishes.len()), (request_counts, 1));
    assert!(file.list_downloaded_names().is_empty() && world.core.get_download(id).is_err());
    let database =
        rusqlite::Connection::open(selkie_client::find_database(world.home.path()).unwrap().unwrap()).unwrap();
    let sql = "SELECT (SELECT count(*) FROM uploads) + (SELECT count(*) FROM upload_parts) + (SELECT count(*) FROM downloads)";
    assert_eq!(database.query_row(sql, [], |row| row.get::<_, i64>(0)).unwrap(), 0);
}

#[test]
fn no_share_of_a_part_leaves_without_a_reservation_and_withholding_proxy_is_replaced() {
    let mut world = World::connect(12, 14);
    let refusal = selkie_protocol::Rejection::new(RejectionCode::NoQuorum, "scripted");
    world.relays.reservation_answer = Some(selkie_protocol::wire::reply::Body::Refusal(refusal.into()));
    let file = world.send_file(1000);
    world.run_for(Duration::from_secs(10));
    assert!(!world.relays.reservations.is_empty() && world.relays.part_requests.is_empty());

    let transfer_proxy = world.relays.admits.iter().find(|(_, admit)| admit.is_transfer).unwrap().0;
    (world.relays.reservation_answer, world.relays.withholding_proxy) = (None, Some((transfer_proxy, None)));
    let attachment = world.receive_file(&file, 20);
    world.expect_download(&file, &attachment, 5);
}

#[test]
fn link_of_256_kbit_s_carries_a_file_without_repeats() {
    let mut world = World::connect(12, 15);
    world.link = Link::with_rate(32);
    world.use_coarse_timers();
    let file = world.send_file(2 * PART_BYTES);
    let attachment = world.receive_file(&file, 80);
    world.expect_download(&file, &attachment, 45);
    assert_eq!((world.relays.shard_writes.len(), world.relays.shard_reads.len()), (20, 10));
}

#[test]
fn file_for_an_invited_contact_is_uploaded_after_the_acceptance_and_a_block_ends_an_upload() {
    let mut phones = Phones::new();
    let code = phones.invite("alice", "bob");
    let file = phones.open("alice").send_file_in("bob", 1000);
    phones.run(&["alice"]);
    assert!(phones.world.relays.part_requests.is_empty());
    assert_eq!(phones.world.core.get_status(phones.world.time).unwrap().pending_count, 1);
    phones.accept("bob", "alice", &code);
    phones.run(&["bob", "alice", "bob"]);
    let message = phones.world.core.take_message(Some("alice")).unwrap().unwrap();
    phones.world.expect_download(&file, &Attachment::from_payload(&message.payload).unwrap(), 5);

    let (file, world) = (phones.world.send_file_in("alice", 1000), &mut phones.world);
    world.core.block_contact(world.time, "alice").unwrap();
    assert_eq!(
        world.core.get_upload(file.id).unwrap().state,
        UploadState::Failed { detail: "the contact was blocked".into() }
    );
}

#[test]
fn aged_parts_are_uploaded_again_and_an_expired_file_is_lost_although_no_store_answers() {
    let mut world = World::with_edit(12, 16, 0, |file| file.parameters.retention_s = 180);
    world.use_coarse_timers();
    let file = world.send_file(17 * PART_BYTES);
    world.wait_until(20, |world| world.count_uploaded_bytes(&file) == 16 * PART_BYTES as u64);
    world.core.suspend(world.time);
    world.run_for(Duration::from_secs(240));
    // The absence exceeds this network's retention.
    world.core.release_channel(world.time, CHANNEL).unwrap();
    world.core.resume(world.time);
    let attachment = world.receive_file(&file, 70);
    world.expect_download(&file, &attachment, 10);

    fs::remove_file(file.directory.path().join("saved/video.mp4")).unwrap();
    world.run_for(Duration::from_secs(250));
    world.relays.paused.extend(world.list_other_stores(&attachment));
    let id = world.start_download(&file, &attachment);
    assert_eq!(world.wait_for_download(id, 5), DownloadState::Lost);
}

#[test]
fn message_that_outlasts_its_parts_in_the_outbox_expires() {
    let mut world = World::with_edit(12, 18, 0, |file| file.parameters.retention_s = 180);
    world.use_coarse_timers();
    let file = world.send_file(1000);
    world.wait_until(20, |world| world.core.get_upload(file.id).unwrap().state == UploadState::Stored);
    world.core.suspend(world.time);
    world.run_for(Duration::from_secs(250));
    world.core.resume(world.time);
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.core.get_stop_reason(file.id).unwrap(), Some(StopReason::Expired));
    // After an absence beyond the retention, the phone writes to the devices' channel.
    let mut envelopes = world.relays.publishes.iter().map(|seen| &seen.content.0);
    assert!(envelopes.all(|envelope| envelope.tag() != world.invite.derive_tag(envelope.epoch())));
}

#[test]
fn file_that_a_home_and_its_copy_both_send_is_not_backdated() {
    let mut world = World::connect(12, 21);
    let (mut reader, file) = (world.import_into_new_home(), world.send_file(1000));
    let mut copy = world.copy_home();
    for home in [&mut copy, &mut reader] {
        world.wait_until(10, |world| world.core.get_upload(file.id).unwrap().state == UploadState::Stored);
        world.run_for(Duration::from_secs(5));
        world.swap_home(home);
    }
    world.run_for(Duration::from_secs(5));
    let message = world.core.take_message(None).unwrap().unwrap();
    assert!(!message.is_backdated && world.core.take_message(None).unwrap().is_none());
}

#[test]
fn replay_of_a_file_with_another_time_is_backdated() {
    let mut world = World::connect(12, 22);
    let file = world.send_file(1000);
    world.wait_until(10, |world| world.core.peek_message(None).unwrap().is_some());
    let message = world.core.peek_message(None).unwrap().unwrap();
    let stamp = Some((message.sort_key.time - Duration::from_secs(5)).into());
    publish_content(&mut world, message.epoch, &Content { stamp, ..Content::from_text(file.id, &message.payload) });
    assert!(!message.is_backdated && world.core.take_message(None).unwrap().unwrap().is_backdated);
}

#[test]
fn deletion_stops_the_upload_of_a_restored_home() {
    let mut world = World::connect(12, 19);
    let file = world.send_file(1000);
    let mut copy = world.copy_home();
    world.swap_home(&mut copy);
    assert!(call_client(&world, |client| client.delete_message(CHANNEL, file.id)).unwrap());
    world.run_for(Duration::from_secs(10));
    assert_eq!((world.relays.shard_writes.len(), world.relays.publishes.len()), (0, 0));
    assert!(!world.core.cancel_message(world.time, file.id).unwrap(), "the original can have sent it");
}

#[test]
fn leaving_a_channel_forgets_its_saved_and_pending_downloads() {
    let mut world = World::connect(12, 20);
    let [saved, pending] = [(); 2].map(|()| {
        let file = world.send_file(1000);
        let attachment = world.receive_file(&file, 5);
        let id = world.start_download(&file, &attachment);
        (file, id)
    });
    assert!(matches!(world.core.get_download(saved.1).unwrap().state, DownloadState::Saved { .. }));
    world.core.leave_channel(world.time, CHANNEL).unwrap();
    world.run_for(Duration::from_secs(5));
    assert!(world.core.get_download(saved.1).is_err() && world.core.get_download(pending.1).is_err());
    assert_eq!([saved, pending].map(|(file, _)| file.list_downloaded_names().len()), [1, 0]);
}

#[test]
fn deletion_erases_the_name_of_a_failed_upload_and_of_a_download_without_history() {
    let mut world = World::connect(12, 20);
    world.environment.keeps_history = false;
    world.restart_phone();
    let [downloaded, failed] = [(); 2].map(|()| world.send_file(1000));
    fs::remove_file(failed.get_path()).unwrap();
    let attachment = world.receive_file(&downloaded, 10);
    world.expect_download(&downloaded, &attachment, 10);
    for file in [downloaded, failed] {
        let directory = file.directory.path().to_str().unwrap();
        assert!(world.has_stored_text(directory));
        call_client(&world, |client| client.delete_message(CHANNEL, file.id)).unwrap();
        assert!(!world.has_stored_text(directory));
    }
}

/// The sender could name its file `client.sqlite`, after which the home does not open.
#[test]
fn download_into_the_home_is_refused() {
    let mut world = World::connect(12, 20);
    let file = world.send_file(1000);
    let (attachment, link) = (world.receive_file(&file, 5), file.directory.path().join("link"));
    std::os::unix::fs::symlink(world.home.path(), &link).unwrap();
    for directory in [link.clone(), link.join("missing/..")] {
        let error = world.core.start_download(world.time, &attachment, &directory).unwrap_err();
        assert!(error.to_string().contains("must not be the home"), "{error}");
    }
    world.core.start_download(world.time, &attachment, &link.join("downloads")).unwrap();
}

#[test]
fn parts_that_do_not_match_the_descriptor_are_never_saved() {
    let mut world = World::connect(12, 17);
    let file = world.send_file(1000);
    fs::write(file.get_path(), [7; 1000]).unwrap();
    world.execute_sql(&format!("UPDATE uploads SET part_hashes = x'{}'", blake3::hash(&[7; 1000])));
    let attachment = world.receive_file(&file, 5);
    let id = world.start_download(&file, &attachment);
    assert_eq!((world.wait_for_download(id, 5), file.list_downloaded_names()), (DownloadState::Lost, vec![]));
}

/// Once a second, restarts the phone, changes its network, sends a text, or changes which two relays are dead or silent.
fn run_with_faults(world: &mut World, duration_s: u64, is_done: impl Fn(&World) -> bool) {
    let ids = Vec::from_iter(world.relays.test.list_relay_ids());
    for _ in 0..duration_s {
        if is_done(world) {
            break;
        }
        let proxies = Vec::from_iter(world.relays.proxies.values().copied());
        let candidates = if world.rng.random() && !proxies.is_empty() { &proxies } else { &ids };
        let relay_id = *candidates.choose(&mut world.rng).unwrap();
        match world.rng.random_range(0..16) {
            0 => world.restart_phone(),
            1 => world.core.handle_network_change(world.time),
            2 => _ = world.core.send_to(world.time, &Invite::from_bytes([9; 32]), b"text").unwrap(),
            3 | 4 => world.relays.paused = [relay_id].into(),
            5 | 6 => {
                world.relays.dead.clear();
                world.kill_relay(relay_id);
            }
            _ => {}
        }
        world.run_for(Duration::from_secs(1));
    }
    world.relays.paused.clear();
}

/// `ATTACHMENT_SEEDS` sets the number of runs.
#[test]
fn file_arrives_intact_through_random_faults() {
    for seed in 0..std::env::var("ATTACHMENT_SEEDS").map_or(3, |count| count.parse().unwrap()) {
        let mut world = connect_at_5_mbit_s([9, 12, 20][seed as usize % 3], seed);
        let start_delay = Duration::from_secs(world.rng.random_range(0..60));
        world.run_for(start_delay);
        let (file, start_time) = (world.send_file(6 * PART_BYTES - 1), world.time);
        run_with_faults(&mut world, 40, |world| world.core.peek_message(None).unwrap().is_some());
        let attachment = world.receive_file(&file, 90);
        let (id, upload_duration) = (world.start_download(&file, &attachment), world.time.duration_since(start_time));
        run_with_faults(&mut world, 20, |world| world.core.get_download(id).unwrap().state != DownloadState::Pending);
        world.expect_download(&file, &attachment, 20);
        let (duration, id_count) = (world.time.duration_since(start_time), world.relays.part_requests.len());
        println!("seed {seed}: message after {upload_duration:?}, file after {duration:?}, {id_count} part requests");
        assert_eq!(world.core.get_status(world.time).unwrap().unread_count, 0);
    }
}

#[test]
fn proxy_of_a_reader_stores_none_of_its_parts() {
    let mut world = World::connect(20, 3);
    let file = world.send_file(6 * PART_BYTES);
    let attachment = world.receive_file(&file, 20);
    world.run_for(Duration::from_secs(60));
    world.expect_download(&file, &attachment, 20);
    for seen in &world.relays.shard_reads {
        let (_, store_ids) = attachment.list_parts().find(|(part, _)| seen.content.name == part.name.0[..]).unwrap();
        assert!(!store_ids.contains(&seen.proxy), "the proxy stores a part");
    }
}

/// Returns a hostile sender's file, whose parts have `store_ids` in turn and do not exist.
fn forge_attachment(epoch: Epoch, store_ids: &[RelayId]) -> Attachment {
    let signing_key = SigningKey::from_bytes(&[1; 32]);
    let (part_count, mut header) = (store_ids.len().div_ceil(10), Vec::new());
    bytes::encode(1, &vec![2; 32], &mut header);
    bytes::encode(2, &signing_key.verifying_key().to_bytes().to_vec(), &mut header);
    uint64::encode(3, &((part_count * PART_BYTES) as u64), &mut header);
    bytes::encode(4, &vec![3; 32], &mut header);
    let mut payload = [b"\xff\x00selkie-file\xc0\x9e\x01", &[header.len() as u8][..], &header].concat();
    for index in 0..part_count {
        let part_store_ids = Vec::from_iter(store_ids.iter().cycle().skip(10 * index).take(10).map(|id| id.0));
        let mut location = Vec::new();
        uint32::encode(1, &(epoch.0 as u32), &mut location);
        bytes::encode(2, &vec![index as u8; 32], &mut location);
        uint32::encode_packed(3, &part_store_ids, &mut location);
        bytes::encode(1, &location, &mut payload);
    }
    payload.extend(signing_key.sign(&payload).to_bytes());
    Attachment::from_payload(&payload).unwrap()
}

/// Downloads eight files, each of which names all relays but one as stores. Returns how many used that one as a proxy.
fn count_chosen_proxies(relay_count: usize) -> usize {
    let (mut world, directory) = (World::connect(relay_count, 3), tempfile::tempdir().unwrap());
    let relay_ids = Vec::from_iter(world.relays.test.list_relay_ids());
    let is_chosen = |&&target_id: &&RelayId| {
        let other_ids = Vec::from_iter(relay_ids.iter().copied().filter(|&relay_id| relay_id != target_id));
        let attachment = forge_attachment(world.time.epoch(), &other_ids);
        world.relays.shard_reads.clear();
        let id = world.core.start_download(world.time, &attachment, directory.path()).unwrap();
        world.wait_for_download(id, 120);
        world.run_for(Duration::from_secs(60));
        assert!(!world.relays.shard_reads.is_empty());
        world.relays.shard_reads.iter().any(|seen| seen.proxy == target_id)
    };
    relay_ids[..8].iter().filter(is_chosen).count()
}

/// A sender that runs a relay would learn the address of each reader.
#[test]
fn sender_cannot_choose_the_proxy_of_a_reader() {
    let chosen_count = count_chosen_proxies(40);
    assert!(chosen_count <= 3, "{chosen_count} of 8 files have chosen the proxy");
}

#[test]
fn sender_cannot_choose_the_proxy_of_a_reader_in_a_small_roster() {
    for relay_count in [19, 11] {
        let chosen_count = count_chosen_proxies(relay_count);
        assert!(chosen_count <= 3, "{chosen_count} of 8 files have chosen the proxy among {relay_count} relays");
    }
}

/// Sends a file, and checks that the proxy of its last shard has no role in its message. Returns how long after that shard the
/// message has left, and whether in the same epoch.
fn send_separated_file(world: &mut World, channel: &str, byte_count: usize) -> (Duration, bool) {
    let file = world.send_file_in(channel, byte_count);
    world.receive_file(&file, 90);
    let (write, publish) = (world.relays.shard_writes.last().unwrap(), world.relays.publishes.last().unwrap());
    let (roster, envelope) = (world.relays.test.roster(), &publish.content.0);
    let groups = [roster.get_validators(&envelope.ballot().nullifier), roster.get_stores(envelope.tag().prefix())];
    assert!(groups.iter().all(|group| !group.contains(write.proxy)));
    // The other half of the relays are the epoch's fanouts and witnesses, for all phones.
    let sorted = BTreeSet::from_iter(roster.relays().iter().map(|relay| (&relay.region, relay.id)));
    assert!(sorted.iter().skip((envelope.epoch().0 % 2) as usize).step_by(2).any(|&(_, id)| id == write.proxy));
    assert!(
        world
            .relays
            .subscribes
            .iter()
            .all(|seen| (seen.content.epoch, seen.target) != (envelope.epoch().0, write.proxy))
    );
    (publish.time.duration_since(write.time), publish.time.epoch() == envelope.epoch())
}

#[test]
fn proxy_of_the_last_shard_has_no_role_in_the_message_around_an_epoch_boundary() {
    let mut late_count = 0;
    for (seed, lead_ms) in (0..).zip([0, 200, 400, 600, 900, 1500, 3000, 5000]) {
        // A part takes 4 s.
        let mut world = World::connect(20, seed);
        world.link = Link::with_rate(250);
        world.run_until(world.time.epoch().end_time() - Duration::from_millis(lead_ms));
        let (delay, is_in_own_epoch) = send_separated_file(&mut world, CHANNEL, PART_BYTES);
        assert!(delay < Duration::from_secs(1), "{delay:?} with lead_ms = {lead_ms}");
        late_count += usize::from(!is_in_own_epoch);
    }
    assert!(late_count >= 3, "{late_count}");
}

#[test]
fn files_to_many_chats_and_one_that_takes_all_ids_avoid_their_proxies_without_a_delay() {
    for seed in 0..4 {
        let mut world = World::connect(20, seed);
        for channel in ["a", "b", "c", "d", "e", "f", "g", "h"] {
            let invite = Invite::generate(&mut world.rng).with_start_time(world.time);
            world.core.join_channel(world.time, channel, &invite).unwrap();
            assert!(send_separated_file(&mut world, channel, 1000).0 < Duration::from_secs(1));
        }
        world.run_until(world.time.epoch().end_time());
        assert!(send_separated_file(&mut world, CHANNEL, 15 * PART_BYTES).0 < Duration::from_secs(1));
    }
}

#[test]
fn message_that_has_no_id_of_its_last_parts_epoch_waits_for_a_random_time() {
    let mut world = World::connect(20, 1);
    // A part takes 16 s.
    world.link = Link::with_rate(64);
    world.run_until(world.time.epoch().end_time() - Duration::from_secs(3));
    let file = world.send_file(PART_BYTES);
    world.receive_file(&file, 60);
    let (write, publish) = (world.relays.shard_writes.last().unwrap(), world.relays.publishes.last().unwrap());
    assert!(publish.time >= write.time + Duration::from_secs(10));
}

#[test]
fn file_on_all_working_relays_is_read_through_several_proxies() {
    let mut world = World::connect(20, 4);
    world.run_until(world.time.epoch().end_time() - Duration::from_secs(2));
    let file = world.send_file(18 * PART_BYTES);
    let attachment = world.receive_file(&file, 70);
    let store_ids = BTreeSet::from_iter(attachment.list_parts().flat_map(|(_, store_ids)| store_ids));
    let other_ids = Vec::from_iter(world.relays.test.list_relay_ids().filter(|id| !store_ids.contains(id)));
    other_ids.into_iter().for_each(|relay_id| world.kill_relay(relay_id));
    world.expect_download(&file, &attachment, 10);
    assert!(BTreeSet::from_iter(world.relays.shard_reads.iter().map(|seen| seen.proxy)).len() > 1);
    for seen in &world.relays.shard_reads {
        let (_, store_ids) = attachment.list_parts().find(|(part, _)| seen.content.name == part.name.0[..]).unwrap();
        assert!(!store_ids.contains(&seen.proxy));
    }
}
