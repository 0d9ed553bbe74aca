//! How an online phone applies its retention to a long history.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::world::{CHANNEL, World};

#[test]
fn long_history_expires_over_several_passes() {
    for setting in ["NULL", "60000"] {
        let mut world = World::connect(9, 1);
        world.execute_sql(&format!(
            "UPDATE device SET history_retention_ms = {setting};
             WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 5000)
             INSERT INTO received (channel_id, digest, uid, epoch, time_ms, is_own, is_read, payload)
             SELECT id, CAST(n AS BLOB), zeroblob(16), iif({setting} IS NULL, 1, {}), n, 0, 1, x'00'
             FROM numbers, channels WHERE name = '{CHANNEL}'",
            world.time.epoch().0 - 100
        ));
        world.restart_phone();
        let mut counts = BTreeSet::new();
        for _ in 0..50 {
            counts.insert(world.core.list_history(CHANNEL, 9999).unwrap().len());
            world.run_for(Duration::from_millis(100));
        }
        assert_eq!(counts, [0, 1000, 3000, 5000].into(), "history_retention_ms = {setting}");
    }
}

#[test]
fn home_without_history_erases_an_expired_text_whose_echo_it_has_read() {
    for is_read_early in [true, false] {
        let mut world = World::new(9, 1, 0);
        world.environment.keeps_history = false;
        world.restart_phone();
        world.run_for(Duration::from_secs(10));
        world.relays.default_verdict = crate::relays::Verdict::StoreWithoutAnswer;
        let options = selkie_client::SendOptions { lifetime: Some(Duration::from_secs(5)), ..Default::default() };
        let id = world.core.send_with(world.time, crate::world::CHANNEL, b"expiring text", &options).unwrap();
        world.run_for(Duration::from_secs(if is_read_early { 2 } else { 10 }));
        assert_eq!(world.take_texts(), ["expiring text"]);
        world.run_for(Duration::from_secs(10));
        assert_eq!(world.core.get_stop_reason(id).unwrap(), Some(selkie_client::StopReason::ExpiredInFlight));
        assert!(!world.has_stored_text("expiring text"), "is_read_early = {is_read_early}");
    }
}
