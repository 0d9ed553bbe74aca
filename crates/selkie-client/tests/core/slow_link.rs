//! A phone's link with little bandwidth or a long round trip, and a phone that sleeps.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use selkie_client::{ConnectionId, Event, Invite, MessageUid};
use selkie_protocol::{EPOCH_DURATION, Timestamp, wire};

use crate::world::{ONE_WAY_DELAY, World};

pub const PACKET_BYTES: usize = 1400;
const LARGE_TEXT_BYTES: usize = 60_000;
/// The size class of such a text, at 8 KB/s.
const TRANSFER_TIME: Duration = Duration::from_millis(8400);

/// The phone's link. Frames wait in a queue of unlimited length.
pub struct Link {
    pub one_way_delay: Duration,
    bytes_per_ms: u64,
    /// Whether the connections share one queue in each direction, or each has the whole bandwidth.
    is_shared: bool,
    /// By whether the queue is the uplink's, and its connection.
    idle_times: BTreeMap<(bool, Option<ConnectionId>), Timestamp>,
}

impl Default for Link {
    fn default() -> Self {
        Self { one_way_delay: ONE_WAY_DELAY, bytes_per_ms: u64::MAX, is_shared: true, idle_times: BTreeMap::new() }
    }
}

impl Link {
    pub fn with_rate(bytes_per_ms: u64) -> Self {
        Self { bytes_per_ms, ..Self::default() }
    }

    /// Queues a frame, and returns the delays until its first and its last byte arrive.
    pub fn queue_frame(
        &mut self,
        now: Timestamp,
        is_uplink: bool,
        id: ConnectionId,
        byte_count: usize,
    ) -> Range<Duration> {
        let idle_time = self.idle_times.entry((is_uplink, (!self.is_shared).then_some(id))).or_default();
        let start_time = now.max(*idle_time);
        *idle_time = start_time + Duration::from_millis(byte_count as u64 / self.bytes_per_ms);
        start_time.duration_since(now) + self.one_way_delay..idle_time.duration_since(now) + self.one_way_delay
    }

    /// Returns the delays of a frame's parts of `part_bytes` but the last.
    pub fn list_part_delays(&self, delays: Range<Duration>, part_bytes: usize) -> Vec<Duration> {
        let interval = Duration::from_millis((part_bytes as u64).div_ceil(self.bytes_per_ms));
        (1..).map(|index| delays.start + interval * index).take_while(|delay| delays.contains(delay)).collect()
    }
}

fn connect_over_8_kb_per_s(is_shared: bool) -> World {
    let mut world = World::new(30, 1, 0);
    world.link = Link { bytes_per_ms: 8, is_shared, ..Link::default() };
    world.run_for(Duration::from_secs(10));
    world.costs = Default::default();
    world
}

#[test]
fn large_messages_cross_8_kb_per_s_once_in_each_direction() {
    for (is_shared, message_count) in [(true, 1), (false, 1), (true, 12)] {
        let mut world = connect_over_8_kb_per_s(is_shared);
        let proxies = world.relays.proxies.clone();
        let ids: Vec<_> = (0..message_count).map(|_| world.send(&"x".repeat(LARGE_TEXT_BYTES))).collect();
        // The last acceptance waits behind the download of the phone's own message.
        world.run_for(TRANSFER_TIME * message_count * 5 / 4 + TRANSFER_TIME);
        assert_eq!(world.list_accepted(&ids).len(), ids.len(), "is_shared {is_shared}");
        assert_eq!((world.take_texts().len(), &world.relays.proxies), (ids.len(), &proxies));
        assert!(world.costs.frame_bytes < 5 * LARGE_TEXT_BYTES / 2 * ids.len(), "{:?}", world.costs);
    }
}

#[test]
fn short_runs_add_up_to_a_catch_up_that_none_of_them_can_finish() {
    let mut world = World::new(9, 7, 0);
    for index in 0..49 {
        world
            .core
            .join_channel(world.time, &index.to_string(), &Invite::generate(&mut world.rng).with_start_time(world.time))
            .unwrap();
    }
    world.skip_offline_time(1440 * EPOCH_DURATION, &[]);
    for _ in 0..9 {
        world.link = Link { bytes_per_ms: 16, ..Link::default() };
        world.restart_phone();
        world.run_for(Duration::from_secs(20));
        if world.core.get_connectivity().is_caught_up {
            return assert_eq!(world.core.get_status(world.time).unwrap().missing_epoch_count, 0);
        }
    }
    panic!("{} epochs are missing", world.core.get_status(world.time).unwrap().missing_epoch_count);
}

#[test]
fn text_is_accepted_beside_a_catch_up_that_needs_minutes_of_the_uplink() {
    let mut world = World::new(9, 7, 0);
    for index in 0..49 {
        world
            .core
            .join_channel(world.time, &index.to_string(), &Invite::generate(&mut world.rng).with_start_time(world.time))
            .unwrap();
    }
    world.skip_offline_time(1440 * EPOCH_DURATION, &[]);
    world.link = Link { bytes_per_ms: 8, ..Link::default() };
    world.restart_phone();
    world.run_for(Duration::from_secs(20));
    let (proxies, id) = (world.relays.proxies.clone(), world.send("hello"));
    world.run_for(Duration::from_secs(15));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    world.run_for(Duration::from_secs(225));
    assert!(world.core.get_connectivity().is_caught_up);
    assert_eq!(world.core.get_status(world.time).unwrap().missing_epoch_count, 0);
    assert!(proxies.keys().all(|connection_id| world.relays.proxies.contains_key(connection_id)));
}

#[test]
fn large_message_leaves_a_paused_proxy_within_two_seconds() {
    let mut world = World::connect(9, 1);
    world.send("first");
    world.run_for(Duration::from_secs(1));
    world.relays.paused.insert(world.relays.publishes[0].proxy);
    let ids: Vec<_> = (0..5).map(|_| world.send(&"x".repeat(LARGE_TEXT_BYTES))).collect();
    world.run_for(Duration::from_secs(2));
    assert_eq!(world.list_accepted(&ids).len(), ids.len());
}

#[test]
fn long_round_trip_costs_no_connection_and_no_second_request() {
    for round_trip in [2200, 4000].map(Duration::from_millis) {
        let mut world = World::new(9, 1, 0);
        world.link.one_way_delay = round_trip / 2;
        world.run_for(12 * round_trip);
        assert!(world.core.get_connectivity().is_caught_up, "{round_trip:?}");
        let (proxies, id) = (world.relays.proxies.clone(), world.send("hello"));
        // The root, the reservation and the message take one round trip each.
        world.run_for(3 * round_trip + Duration::from_secs(1));
        assert_eq!(world.list_accepted(&[id]).len(), 1);
        world.run_for(Duration::from_secs(120));
        assert_eq!((world.relays.publishes.len(), world.take_texts().len(), proxies.len()), (1, 1, 2));
        assert_eq!((world.relays.reservations.len(), &world.relays.proxies), (1, &proxies));

        world.core.prepare(world.time);
        world.run_for(2 * round_trip + Duration::from_secs(1));
        let id = world.send("prepared");
        world.run_for(2 * round_trip + Duration::from_secs(1));
        assert_eq!(world.list_accepted(&[id]).len(), 1);
        world.run_for(Duration::from_secs(10));
        assert_eq!((world.relays.reservations.len(), world.relays.publishes.len()), (2, 2));
        assert_eq!(world.relays.proxies, proxies);
    }
}

#[test]
fn wake_keeps_the_connections_and_the_frame_that_caused_it() {
    // If the clock was set, the network's time has not moved with it.
    for clock_step_ms in [0, 1_800_000] {
        let mut world = World::connect(9, 1);
        let proxies = world.relays.proxies.clone();
        // This leaves a probe unanswered during the step.
        world.core.prepare(world.time);
        world.publish_text("theirs");
        world.run_for(ONE_WAY_DELAY - Duration::from_millis(1));
        world.clock_skew_ms = clock_step_ms;
        world.core.handle_event(world.get_phone_time(), Event::Woken);
        world.run_for(Duration::from_millis(1));
        assert_eq!(world.take_texts(), ["theirs"]);

        let (epoch, id) = (world.time.epoch(), world.send("ours"));
        world.run_for(Duration::from_secs(2));
        assert_eq!((world.list_accepted(&[id]), world.take_texts()), (vec![epoch], vec!["ours".to_owned()]));
        assert_eq!((world.relays.publishes.len(), &world.relays.proxies), (1, &proxies));
    }
}

#[test]
fn wake_replaces_connections_that_have_died_meanwhile() {
    let mut world = World::connect(30, 1);
    world.run_for(Duration::from_secs(610));
    world.relays.paused.extend(world.relays.proxies.values());
    world.core.handle_event(world.time, Event::Woken);
    world.publish_text("hello");
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.take_texts(), ["hello"]);
}

#[test]
fn catch_up_over_1_mbit_per_s_is_limited_by_the_link_even_after_a_stall() {
    const MESSAGE_COUNT: usize = 1200;
    let [expected_bytes, stalled_bytes] = [0, 2000].map(|stall_ms| {
        let mut world = World::connect(9, 1);
        world.core.suspend(world.time);
        (0..MESSAGE_COUNT).for_each(|_| world.publish_text(&"x".repeat(3500)));
        world.run_for(3 * EPOCH_DURATION);
        (world.link.bytes_per_ms, world.costs) = (125, Default::default());
        world.relays.reads.clear();
        world.core.resume(world.time);
        while world.relays.reads.is_empty() {
            world.run_for(ONE_WAY_DELAY);
        }
        // Another program's download follows the first page, so the phone asks further stores.
        let connection_id = *world.relays.proxies.keys().next().unwrap();
        world.link.queue_frame(world.time, false, connection_id, 125 * stall_ms);
        world.run_for(Duration::from_secs(55));
        assert_eq!(world.take_texts().len(), MESSAGE_COUNT, "stall_ms {stall_ms}");
        world.costs.frame_bytes
    });
    assert!(stalled_bytes < expected_bytes * 11 / 10, "{stalled_bytes} bytes, and {expected_bytes} without the stall");
}

/// Returns a phone whose large message is under way on a connection that has stalled after the leading probe.
fn stall_upload() -> (World, MessageUid) {
    let mut world = World::connect(9, 1);
    world.core.prepare(world.time);
    world.run_for(Duration::from_secs(1));
    // At this rate the message occupies its connection for over a minute.
    world.link = Link { bytes_per_ms: 1, is_shared: false, ..Link::default() };
    let id = world.send(&"x".repeat(LARGE_TEXT_BYTES));
    world.run_for(Duration::from_secs(1));
    world.link.bytes_per_ms = u64::MAX;
    (world, id)
}

#[test]
fn text_does_not_wait_behind_a_stalled_upload() {
    let (mut world, _) = stall_upload();
    let ids = world.send_many(10);
    world.run_for(Duration::from_secs(2));
    assert_eq!(world.list_accepted(&ids).len(), ids.len());
}

#[test]
fn stalled_upload_fails_over_within_six_seconds() {
    let (mut world, id) = stall_upload();
    world.run_for(Duration::from_secs(5));
    let early_count = world.list_accepted(&[id]).len();
    world.run_for(Duration::from_secs(30));
    assert_eq!((world.list_accepted(&[id]).len(), world.take_texts().len()), (1, 1));
    assert_eq!(early_count, 1);
}

/// Uploads at 3 KB/s, without reports for 9 s from `gap_start` on.
fn check_single_upload(is_shared: bool, gap_start: Duration) {
    let mut world = World::connect(9, 1);
    (world.link, world.costs) = (Link { bytes_per_ms: 3, is_shared, ..Link::default() }, Default::default());
    world.send(&"x".repeat(LARGE_TEXT_BYTES));
    world.run_for(gap_start);
    world.drops_upload_reports = true;
    world.run_for(Duration::from_secs(9));
    world.drops_upload_reports = false;
    world.run_for(Duration::from_secs(11) - gap_start);
    assert!(world.costs.frame_bytes < 2 * LARGE_TEXT_BYTES, "{:?}", world.costs);
    world.run_for(Duration::from_secs(6));
    assert_eq!(world.relays.publishes.len(), 1);
}

#[test]
fn slow_upload_is_sent_once_although_its_queue_delays_the_first_report() {
    check_single_upload(true, Duration::ZERO);
}

#[test]
fn slow_upload_is_sent_once_although_a_retransmission_delays_later_reports() {
    check_single_upload(false, Duration::from_secs(5));
}

#[test]
fn upload_that_packet_loss_slows_below_the_minimum_rate_is_sent_once() {
    let mut world = World::connect(9, 1);
    world.core.prepare(world.time);
    world.run_for(Duration::from_secs(1));
    (world.link, world.costs) = (Link { bytes_per_ms: 1, ..Link::default() }, Default::default());
    world.send(&"x".repeat(LARGE_TEXT_BYTES));
    world.run_for(Duration::from_secs(48));
    assert!(world.costs.frame_bytes < 2 * LARGE_TEXT_BYTES, "{:?}", world.costs);
}

#[test]
#[should_panic(expected = "known issue: a connection was closed")]
fn known_issue_slow_upload_loses_its_connection_if_the_answer_to_its_leading_probe_is_late() {
    let mut world = World::connect(9, 1);
    world.core.prepare(world.time);
    world.run_for(Duration::from_secs(1));
    let proxies = world.relays.proxies.clone();
    (world.link.bytes_per_ms, world.queue_delay) = (3, Duration::from_secs(20));
    world.send(&"x".repeat(LARGE_TEXT_BYTES));
    world.run_for(Duration::from_secs(19));
    let is_kept = proxies.keys().all(|connection_id| world.relays.proxies.contains_key(connection_id));
    assert!(is_kept, "known issue: a connection was closed");
}

#[test]
#[should_panic(expected = "known issue: the upload is hedged")]
fn known_issue_slow_upload_is_hedged_before_its_answer_has_taken_as_long_as_the_upload() {
    let mut world = World::connect(9, 1);
    (world.link.bytes_per_ms, world.relays.default_verdict) = (6, crate::relays::Verdict::StoreWithoutAnswer);
    // The download of an echo would postpone the hedge too.
    let invite = selkie_client::Invite::generate(&mut world.rng);
    world.core.send_to(world.time, &invite, &[0; LARGE_TEXT_BYTES]).unwrap();
    while world.relays.publishes.is_empty() {
        world.run_for(ONE_WAY_DELAY);
    }
    world.link.bytes_per_ms = u64::MAX;
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.relays.publishes.len(), 1, "known issue: the upload is hedged");
    world.run_for(Duration::from_secs(3));
    assert_eq!(world.relays.publishes.len(), 2);
}

#[test]
#[should_panic(expected = "known issue: the upload is repeated")]
fn known_issue_slow_upload_that_outlasts_its_epoch_is_sent_again() {
    let mut world = World::connect(9, 1);
    world.run_until(world.time.epoch().end_time() - Duration::from_secs(3));
    world.link.bytes_per_ms = 3;
    let id = world.send(&"x".repeat(LARGE_TEXT_BYTES));
    world.run_for(2 * EPOCH_DURATION);
    assert_eq!((world.list_accepted(&[id]).len(), world.take_texts().len()), (1, 1));
    assert_eq!(world.relays.publishes.len(), 1, "known issue: the upload is repeated");
}

#[test]
fn upload_during_an_unreported_network_change_does_not_delay_the_reconnection() {
    let mut world = World::connect(9, 1);
    world.send("first");
    world.run_for(Duration::from_secs(1));
    // The connections that exist or are dialed during the outage deliver nothing for a minute.
    world.link = Link { one_way_delay: Duration::from_secs(60), is_shared: false, ..Link::default() };
    world.relays.paused.extend(world.relays.proxies.values());
    let upload_id = world.send(&"x".repeat(LARGE_TEXT_BYTES));
    world.run_for(Duration::from_secs(4));
    world.link = Link::default();
    let ids = [upload_id, world.send("second")];
    world.run_for(Duration::from_secs(15));
    assert_eq!(world.list_accepted(&ids).len(), ids.len());
}

#[test]
fn text_leaves_paused_proxies_as_quickly_after_a_slow_upload() {
    let mut world = World::connect(9, 1);
    world.link.bytes_per_ms = 4;
    let id = world.send(&"x".repeat(LARGE_TEXT_BYTES));
    world.run_for(Duration::from_secs(15));
    world.link.bytes_per_ms = u64::MAX;
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    world.relays.paused.extend(world.relays.proxies.values());
    let id = world.send("text");
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

/// For `duration_s` seconds, the proxy of the latest message reports it as delayed.
fn report_delays(world: &mut World, duration_s: u32) {
    for _ in 0..duration_s {
        world.run_for(Duration::from_secs(1));
        let proxy_id = world.relays.publishes.last().map(|publish| publish.proxy);
        if let Some((&connection_id, _)) = world.relays.proxies.iter().find(|&(_, &id)| Some(id) == proxy_id) {
            let body = Some(wire::proxy_frame::Body::Delayed(wire::Delayed {}));
            world
                .relays
                .output
                .push((connection_id, Some(wire::ProxyFrame { request_id: world.last_publish_id, body })));
        }
    }
}

#[test]
fn large_messages_leave_a_proxy_that_keeps_reporting_a_delay() {
    for relay_count in [9, 20] {
        let mut world = World::connect(relay_count, 1);
        world.relays.verdicts.push(crate::relays::Verdict::StoreWithoutAnswer);
        let invite = Invite::generate(&mut world.rng);
        let first_id = world.core.send_to(world.time, &invite, &[0; LARGE_TEXT_BYTES]).unwrap();
        report_delays(&mut world, 4);
        let ids = [first_id, world.send(&"x".repeat(LARGE_TEXT_BYTES))];
        report_delays(&mut world, 7);
        world.run_for(Duration::from_secs(2));
        assert_eq!(world.list_accepted(&ids).len(), ids.len(), "{relay_count} relays");
    }
}

#[test]
fn false_delay_notice_does_not_postpone_the_hedge_of_a_small_message() {
    let mut world = World::connect(9, 1);
    world.relays.verdicts.push(crate::relays::Verdict::StoreWithoutAnswer);
    let id = world.send("hello");
    while world.relays.publishes.is_empty() {
        world.run_for(Duration::from_millis(1));
    }
    let body = Some(wire::proxy_frame::Body::Delayed(wire::Delayed {}));
    for &connection_id in world.relays.proxies.keys() {
        let frame = wire::ProxyFrame { request_id: world.last_publish_id, body: body.clone() };
        world.relays.output.push((connection_id, Some(frame)));
    }
    world.run_for(Duration::from_secs(2));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

#[test]
fn delay_notice_postpones_only_the_timeouts_of_its_own_request() {
    let mut world = World::connect(9, 1);
    world.relays.verdicts.extend([(); 2].map(|()| crate::relays::Verdict::StoreWithoutAnswer));
    let invite = Invite::generate(&mut world.rng);
    let delayed_id = world.core.send_to(world.time, &invite, &[0; LARGE_TEXT_BYTES]).unwrap();
    report_delays(&mut world, 2);
    let id = world.send("hello");
    world.run_for(Duration::from_secs(3));
    assert_eq!([delayed_id, id].map(|id| world.list_accepted(&[id]).len()), [0, 1]);
}

#[test]
fn delay_at_every_proxy_replaces_only_one() {
    let mut world = World::connect(9, 1);
    world.relays.default_verdict = crate::relays::Verdict::StoreWithoutAnswer;
    let invite = Invite::generate(&mut world.rng);
    world.core.send_to(world.time, &invite, &[0; LARGE_TEXT_BYTES]).unwrap();
    let mut all_proxies = world.relays.proxies.clone();
    for _ in 0..35 {
        report_delays(&mut world, 1);
        all_proxies.extend(&world.relays.proxies);
    }
    assert_eq!(all_proxies.len(), world.relays.proxies.len() + 1);
}

#[test]
#[should_panic(expected = "known issue: the message waits for its hedge")]
fn known_issue_slow_second_hop_delays_a_large_message_by_seconds() {
    let mut world = World::connect(20, 1);
    let invite = Invite::generate(&mut world.rng);
    let id = world.core.send_to(world.time, &invite, &[0; LARGE_TEXT_BYTES]).unwrap();
    while world.relays.publishes.is_empty() {
        world.run_for(Duration::from_millis(1));
    }
    world.relays.withholding_hop = Some((world.relays.publishes[0].sender, None));
    world.run_for(Duration::from_secs(4));
    let early_count = world.list_accepted(&[id]).len();
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    assert_eq!(early_count, 1, "known issue: the message waits for its hedge");
}

#[test]
fn phone_connects_and_sends_although_each_lookup_outlasts_the_connect_timeout() {
    let mut world = World::new(30, 1, 0);
    world.lookup_duration_s = 15;
    let id = world.send("hello");
    world.run_for(Duration::from_secs(55));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    assert!(world.relays.admits.len() >= 2, "the phone has no standby");
}
