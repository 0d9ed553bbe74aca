//! `watch_changes` reports the changes of the status that no frame causes.

use std::time::Duration;

use selkie_client::Client;
use tokio::time::{sleep, timeout};

use crate::slow_proxy::{DelayedDialer, open_client};
use crate::world::World;

/// Returns a home with one sent and unread text, and its owner, whose dials never end.
fn open_after_text() -> (World, Client) {
    let mut world = World::connect(9, 1);
    world.run_until(world.time.epoch().end_time());
    world.send("hello");
    world.run_for(Duration::from_secs(5));
    let client =
        open_client(&world, DelayedDialer { delay: Duration::from_secs(86_400), completion: Default::default() });
    (world, client)
}

#[tokio::test(start_paused = true)]
async fn new_quota_is_reported() {
    let (_world, client) = open_after_text();
    let quota = client.get_status().unwrap().quota;
    assert!(quota.remaining < quota.limit);
    sleep(quota.resets_in - Duration::from_secs(1)).await;
    let mut changes = client.watch_changes();
    timeout(Duration::from_secs(2), changes.changed()).await.expect("no notification").unwrap();
    assert_eq!(client.get_status().unwrap().quota.remaining, quota.limit);
}

#[tokio::test]
async fn read_mark_of_another_process_is_reported() {
    let (world, owner) = open_after_text();
    // The owner's first step takes the home's lock.
    owner.watch_changes().changed().await.unwrap();
    let other = Client::open_suspended_with(Some(world.home.path()), world.environment.clone()).unwrap();
    let message = other.peek(None).await.unwrap();
    sleep(Duration::from_millis(200)).await;
    let mut changes = owner.watch_changes();
    other.mark_read(&message).unwrap();
    timeout(Duration::from_secs(20), changes.changed()).await.expect("no notification").unwrap();
    assert_eq!(owner.get_status().unwrap().unread_count, 0);
}
