//! Which relays become a reader's transfer proxy. Each draw is a chance for a relay of the file's sender.

use super::*;

fn count_read_proxies(world: &World) -> usize {
    BTreeSet::from_iter(world.relays.shard_reads.iter().map(|seen| seen.proxy)).len()
}

#[test]
fn search_at_successors_takes_at_most_one_further_proxy() {
    for seed in 0..4 {
        let (mut world, directory) = (World::connect(20, seed), tempfile::tempdir().unwrap());
        world.run_until(world.time.epoch().end_time());
        let store_ids = Vec::from_iter(world.relays.test.list_relay_ids().take(10));
        let attachment = forge_attachment(world.time.epoch(), &store_ids);
        let id = world.core.start_download(world.time, &attachment, directory.path()).unwrap();
        assert_eq!(world.wait_for_download(id, 30), DownloadState::Lost);
        assert!(count_read_proxies(&world) <= 2, "{} proxies with seed {seed}", count_read_proxies(&world));
    }
}

#[test]
fn stores_that_never_answer_replace_at_most_two_proxies_in_an_epoch() {
    let (mut world, directory) = (World::connect(16, 1), tempfile::tempdir().unwrap());
    let is_unused = |id: &RelayId| world.relays.proxies.values().all(|proxy| proxy != id);
    let store_ids = Vec::from_iter(world.relays.test.list_relay_ids().filter(is_unused).take(10));
    store_ids[..6].iter().for_each(|&store_id| world.kill_relay(store_id));
    world.run_until(world.time.epoch().end_time());
    let attachment = forge_attachment(world.time.epoch(), &store_ids);
    for index in 0..4 {
        world.core.start_download(world.time, &attachment, &directory.path().join(index.to_string())).unwrap();
    }
    world.run_for(Duration::from_secs(55));
    let admission_count = world.relays.admits.iter().filter(|(_, admit)| admit.is_transfer).count();
    assert!((1..=3).contains(&admission_count), "{admission_count} transfer connections");
}

#[test]
fn proxy_that_is_a_store_is_asked_only_if_too_few_others_have_the_part() {
    let mut world = World::connect(10, 1);
    let file = world.send_file(8 * PART_BYTES);
    let attachment = world.receive_file(&file, 20);
    world.run_until(world.time.epoch().end_time());
    world.expect_download(&file, &attachment, 10);
    // Only the reads that leave the proxy are recorded.
    assert_eq!(world.relays.shard_reads.len(), 8 * 5);

    let proxy_id = world.relays.shard_reads[0].proxy;
    world.relays.corrupting_stores = world.relays.test.list_relay_ids().filter(|&id| id != proxy_id).take(5).collect();
    fs::remove_file(file.directory.path().join("saved/video.mp4")).unwrap();
    world.expect_download(&file, &attachment, 10);
}

/// The file names all relays but four, which an unbiased draw would take two times of eight.
#[test]
#[should_panic(expected = "known issue: the sender")]
fn known_issue_sender_makes_its_relay_likelier_as_the_proxy_of_a_reader() {
    let (mut world, directory) = (World::connect(16, 1), tempfile::tempdir().unwrap());
    let store_ids = Vec::from_iter(world.relays.test.list_relay_ids().take(12));
    world.use_coarse_timers();
    let mut favored_count = 0;
    for _ in 0..8 {
        world.run_until(world.time.epoch().end_time());
        world.relays.shard_reads.clear();
        let attachment = forge_attachment(world.time.epoch(), &store_ids);
        let id = world.core.start_download(world.time, &attachment, directory.path()).unwrap();
        assert_eq!(world.wait_for_download(id, 50), DownloadState::Lost);
        favored_count += usize::from(!store_ids.contains(&world.relays.shard_reads[0].proxy));
    }
    assert!(favored_count <= 5, "known issue: the sender's four relays were {favored_count} of 8 proxies");
}
