//! How transfers end when their file changes, their stores refuse, or their link is slow.

use super::*;
use crate::rotation::list_readable;

#[test]
fn failed_upload_is_in_the_history_until_it_is_deleted() {
    let mut world = World::connect(12, 1);
    let file = world.send_file(1000);
    fs::remove_file(file.get_path()).unwrap();
    world.run_for(Duration::from_secs(5));
    world.restart_phone();
    world.run_for(Duration::from_secs(5));
    let entries = world.core.list_history(CHANNEL, 9).unwrap();
    let summaries = Vec::from_iter(entries.iter().map(|entry| (entry.id, entry.stop_reason, &entry.payload[..])));
    assert_eq!(summaries, [(file.id, Some(StopReason::UploadFailed), &b"video.mp4"[..])]);
    assert!(world.relays.publishes.is_empty());
    assert!(call_client(&world, |client| client.delete_message(CHANNEL, file.id)).unwrap());
    assert!(!world.has_stored_text("video.mp4"));
}

#[test]
fn file_for_the_invite_of_a_rotation_waits_for_its_epoch() {
    let mut world = World::connect(12, 2);
    let (directory, first_epoch) = (tempfile::tempdir().unwrap(), world.time.epoch().next().next());
    let (path, invite) = (directory.path().join("photo"), Invite::from_bytes([7; 32]).with_first_epoch(first_epoch));
    fs::write(&path, [1; 1000]).unwrap();
    let source = SourceFile::read(&OutgoingFile::new(path)).unwrap();
    let id = world.core.send_file_to(world.time, &invite, source).unwrap();
    world.use_coarse_timers();
    world.run_until(first_epoch.start_time() + Duration::from_secs(20));
    assert_eq!(world.list_accepted(&[id]), [first_epoch]);
}

#[test]
fn edit_of_a_part_that_is_stored_fails_the_upload() {
    let mut world = connect_at_5_mbit_s(12, 3);
    let file = world.send_file(4 * PART_BYTES);
    world.wait_until(5, |world| world.count_uploaded_bytes(&file) > 0);
    fs::write(file.get_path(), [&[0; 64], &file.content[64..]].concat()).unwrap();
    world.wait_until(20, |world| world.core.get_send_state(file.id).unwrap() != SendState::Pending);
    let state = world.core.get_upload(file.id).unwrap().state;
    assert!(matches!(&state, UploadState::Failed { detail } if detail.contains("has changed")), "{state:?}");
    assert_eq!(list_readable(&world, &world.invite), []);
}

#[test]
fn displaced_owner_leaves_the_path_of_a_saved_download_unchanged() {
    let mut world = World::connect(12, 4);
    let file = world.send_file(1000);
    let attachment = world.receive_file(&file, 5);
    let id = world.start_download(&file, &attachment);
    world.wait_until(5, |world| !world.relays.shard_reads.is_empty());
    assert_eq!(world.core.get_download(id).unwrap().state, DownloadState::Pending);
    // Another process saves the file while the replies are under way.
    let path = file.directory.path().join("saved/video.mp4");
    fs::write(&path, &file.content).unwrap();
    world.execute_sql(&format!("UPDATE downloads SET state = 'saved', path = CAST('{}' AS BLOB)", path.display()));
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.core.get_download(id).unwrap().state, DownloadState::Saved { path });
    assert_eq!(file.list_downloaded_names(), ["video.mp4"]);
}

#[test]
fn small_file_passes_the_refused_photos_of_another_chat() {
    let mut world = World::connect(12, 5);
    let invite = Invite::generate(&mut world.rng).with_start_time(world.time);
    world.core.join_channel(world.time, "other", &invite).unwrap();
    world.use_coarse_timers();
    world.relays.max_shard_write_bytes = 50_000;
    let photos = [(); 6].map(|()| world.send_file(500_000));
    world.run_for(Duration::from_secs(130));
    let small = world.send_file_in("other", 1000);
    world.receive_file(&small, 10);
    world.relays.max_shard_write_bytes = usize::MAX;
    world.receive_file(&photos[0], 130);
}

/// With five relays each shard is the whole part, so a quorum takes 2.1 MB. The file is sent `lead_s` before an epoch ends.
fn upload_to_five_relays(bytes_per_ms: u64, lead_s: u64, duration_s: u64) -> (UploadState, usize) {
    let mut world = World::connect(5, 6);
    world.link = Link::with_rate(bytes_per_ms);
    world.use_coarse_timers();
    world.run_until(world.time.epoch().next().end_time() - Duration::from_secs(lead_s));
    let file = world.send_file(PART_BYTES);
    world.run_for(Duration::from_secs(duration_s));
    (world.core.get_upload(file.id).unwrap().state, world.relays.part_requests.len())
}

#[test]
fn upload_whose_parts_miss_their_epochs_is_not_left_pending() {
    assert!(matches!(upload_to_five_relays(6, 5, 400).0, UploadState::Deferred { .. }));
}

#[test]
fn uplink_of_128_kbit_s_stores_a_full_part_in_a_small_roster_with_one_id() {
    for lead_s in [5, 55] {
        assert_eq!(upload_to_five_relays(16, lead_s, 180), (UploadState::Stored, 1), "lead_s = {lead_s}");
    }
}

/// Returns whether an intact file is saved within 30 s behind `stalled_count` downloads whose stores do not answer.
fn is_saved_behind_stalled_downloads(stalled_count: usize) -> bool {
    let mut world = World::connect(40, 5);
    let file = world.send_file(PART_BYTES);
    let attachment = world.receive_file(&file, 5);
    let store_ids = attachment.list_parts().next().unwrap().1;
    let is_unused = |id: &RelayId| !store_ids.contains(id) && world.relays.proxies.values().all(|proxy| proxy != id);
    let unused_ids = Vec::from_iter(world.relays.test.list_relay_ids().filter(is_unused).take(10));
    world.relays.paused.extend(&unused_ids[..6]);
    let forged = forge_attachment(world.time.epoch(), &unused_ids);
    for index in 0..stalled_count {
        world.core.start_download(world.time, &forged, &file.directory.path().join(index.to_string())).unwrap();
    }
    let id = world.start_download(&file, &attachment);
    world.run_for(Duration::from_secs(30));
    matches!(world.core.get_download(id).unwrap().state, DownloadState::Saved { .. })
}

/// `selkie listen` runs 64 downloads, and replaces one that has no part after 30 s.
#[test]
fn stalled_downloads_do_not_starve_an_intact_file() {
    assert!(is_saved_behind_stalled_downloads(1));
    assert!(is_saved_behind_stalled_downloads(63), "stalled downloads use all read requests");
}

#[test]
fn store_that_takes_no_late_shard_does_not_end_an_upload_that_the_others_can_complete() {
    for index in 0..7 {
        let mut world = World::connect(7, 6);
        world.link = Link::with_rate(16);
        world.use_coarse_timers();
        world.relays.legacy_shard_stores = world.relays.test.list_relay_ids().skip(index).take(1).collect();
        world.run_until(world.time.epoch().next().end_time() - Duration::from_secs(5));
        let file = world.send_file(PART_BYTES);
        world.wait_until(140, |world| world.count_uploaded_bytes(&file) > 0);
        assert_eq!(world.relays.part_requests.len(), 1, "index = {index}");
    }
}

#[test]
fn download_is_saved_although_a_copy_of_the_home_has_finished_it() {
    for is_original_first in [false, true] {
        let mut world = connect_at_5_mbit_s(12, 1);
        let file = world.send_file(3 * PART_BYTES);
        let attachment = world.receive_file(&file, 30);
        let id = world.start_download(&file, &attachment);
        world.wait_until(30, |world| world.core.get_download(id).unwrap().transferred_bytes > 0);
        let mut other_home = world.copy_home();
        if is_original_first {
            world.swap_home(&mut other_home);
        }
        for expected_name in ["video.mp4", "video (1).mp4"] {
            world.swap_home(&mut other_home);
            let path = file.directory.path().join("saved").join(expected_name);
            assert_eq!(world.wait_for_download(id, 60), DownloadState::Saved { path: path.clone() });
            assert!(fs::read(path).unwrap() == file.content, "the file differs");
        }
        assert_eq!(file.list_downloaded_names().len(), 2);
    }
}

#[test]
fn download_fails_if_its_directory_is_deleted() {
    let mut world = World::connect(9, 1);
    let file = world.send_file(1000);
    let attachment = world.receive_file(&file, 3);
    let id = world.start_download(&file, &attachment);
    fs::remove_dir_all(file.directory.path().join("saved")).unwrap();
    assert!(matches!(world.wait_for_download(id, 10), DownloadState::Failed { .. }));
}
