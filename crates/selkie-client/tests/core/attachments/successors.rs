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
