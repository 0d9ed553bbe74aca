//! Downloads from the relays that have taken over the shards of a part's stores.

use super::*;

#[test]
fn file_outlasts_the_permanent_loss_of_six_stores_in_two_steps() {
    let mut world = World::connect(20, 1);
    let file = world.send_file(200_000);
    let attachment = world.receive_file(&file, 5);
    let (part, _) = attachment.list_parts().next().unwrap();
    let store_ids = world.list_other_stores(&attachment);
    world.use_coarse_timers();
    world.run_until(part.epoch.freeze_time() + Duration::from_secs(20));
    world.expect_download(&file, &attachment, 5);
    assert!(world.relays.shard_reads.iter().all(|seen| seen.content.name == part.name.0[..]));
    fs::remove_file(file.directory.path().join("saved/video.mp4")).unwrap();

    for killed_ids in store_ids[..6].chunks(3) {
        killed_ids.iter().for_each(|&store_id| world.kill_relay(store_id));
        world.run_for(Duration::from_secs(340));
    }
    world.relays.shard_reads.clear();
    world.expect_download(&file, &attachment, 20);
    let named_ids = attachment.list_parts().next().unwrap().1;
    let successor_reads = Vec::from_iter(world.relays.shard_reads.iter().filter(|it| !named_ids.contains(&it.target)));
    assert!(!successor_reads.is_empty() && successor_reads.iter().all(|seen| seen.content.name != part.name.0[..]));
}

/// Six stores have lost a part, and one relay outside it is down. Returns the state of a download once that relay is back.
///
/// If `has_takeover`, that relay is a successor with the fifth shard. The reader gets the same answers in both cases.
fn download_beside_absent_relay(has_takeover: bool) -> DownloadState {
    let mut world = World::connect(20, 1);
    let file = world.send_file(200_000);
    let attachment = world.receive_file(&file, 5);
    let ((part, named_ids), store_ids) =
        (attachment.list_parts().next().unwrap(), world.list_other_stores(&attachment));
    world.use_coarse_timers();
    world.run_until(part.epoch.freeze_time() + Duration::from_secs(20));
    let absent_id = world.relays.test.roster().list_successors(&part.name, store_ids[0], &named_ids)[0];
    if has_takeover {
        store_ids[..2].iter().for_each(|&store_id| world.kill_relay(store_id));
        world.run_for(Duration::from_secs(340));
        world.relays.dead.clear();
    }
    world.kill_relay(absent_id);
    let other_ids = world.relays.test.list_relay_ids().filter(|id| !named_ids.contains(id) && *id != absent_id);
    world.relays.corrupting_stores = other_ids.chain(store_ids[..6].iter().copied()).collect();
    let id = world.start_download(&file, &attachment);
    world.run_for(Duration::from_secs(40));
    assert_eq!(world.core.get_download(id).unwrap().state, DownloadState::Pending);
    world.relays.dead.clear();
    world.wait_for_download(id, 60)
}

/// Pitfall test: `Lost` is final, so it must wait for a relay that can have the missing shard.
#[test]
fn download_that_lacks_one_shard_stays_pending_until_its_absent_successor_has_answered() {
    assert!(matches!(download_beside_absent_relay(true), DownloadState::Saved { .. }));
    assert_eq!(download_beside_absent_relay(false), DownloadState::Lost);
}
