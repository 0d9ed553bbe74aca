//! The lifetimes and the times of messages when the phone's clock is set.

use std::time::Duration;

use selkie_client::{Content, Invite, MessageUid, OutgoingFile, SendOptions, SourceFile, StopReason, UploadState};

use crate::order::publish_content;
use crate::world::{CHANNEL, World};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a phone that has measured its skew, at the end of an epoch, long after the last verified time.
fn connect_with_skew(clock_skew_ms: i64) -> World {
    let mut world = World::new(9, 1, clock_skew_ms);
    world.run_for(55 * SECOND);
    world
}

#[test]
fn correction_of_the_clock_neither_extends_nor_shortens_a_lifetime() {
    for (clock_skew_ms, lifetime_s, expected) in [(600_000, 5, Some(StopReason::Expired)), (-600_000, 300, None)] {
        let mut world = connect_with_skew(clock_skew_ms);
        let options = SendOptions { lifetime: Some(lifetime_s * SECOND), ..Default::default() };
        let text_id = world.core.send_with(world.get_phone_time(), CHANNEL, b"text", &options).unwrap();
        let item_id = world.core.send_silent(world.get_phone_time(), CHANNEL, b"item", &options).unwrap();
        world.core.suspend(world.get_phone_time());
        world.clock_skew_ms = 0;
        world.run_for(20 * SECOND);
        world.restart_phone();
        world.run_for(10 * SECOND);
        assert_eq!([text_id, item_id].map(|id| world.core.get_stop_reason(id).unwrap()), [expected; 2]);
        assert_eq!(world.take_texts().len(), usize::from(expected.is_none()));
    }
}

#[test]
fn lifetime_ends_although_no_relay_tells_the_time() {
    let mut world = World::connect(9, 1);
    world.relays.paused.extend(world.relays.test.list_relay_ids());
    world.restart_phone();
    let options = SendOptions { lifetime: Some(SECOND), ..Default::default() };
    let id = world.core.send_with(world.time, CHANNEL, b"text", &options).unwrap();
    world.run_for(20 * SECOND);
    assert_eq!(world.core.get_stop_reason(id).unwrap(), Some(StopReason::Expired));
}

#[test]
#[should_panic(expected = "known issue: a step of the clock has ended the lifetime")]
fn known_issue_clock_that_jumps_ahead_without_a_relay_ends_a_lifetime() {
    let mut world = World::connect(9, 1);
    world.relays.paused.extend(world.relays.test.list_relay_ids());
    world.restart_phone();
    let options = SendOptions { lifetime: Some(60 * SECOND), ..Default::default() };
    let id = world.core.send_with(world.time, CHANNEL, b"text", &options).unwrap();
    world.clock_skew_ms = 100_000;
    world.restart_phone();
    world.run_for(20 * SECOND);
    let stop_reason = world.core.get_stop_reason(id).unwrap();
    assert_eq!(stop_reason, None, "known issue: a step of the clock has ended the lifetime");
}

#[test]
fn reply_follows_the_received_text_after_the_clock_was_set_back() {
    let mut world = connect_with_skew(20_000);
    let (epoch, stamp) = (world.time.epoch(), Some(world.time.into()));
    publish_content(&mut world, epoch, &Content { stamp, ..Content::from_text(MessageUid([1; 16]), b"question") });
    world.run_for(SECOND);
    world.core.suspend(world.get_phone_time());
    world.clock_skew_ms = 0;
    world.send("reply");
    world.restart_phone();
    world.run_for(10 * SECOND);
    let history = world.core.list_history(CHANNEL, 9).unwrap();
    assert_eq!(Vec::from_iter(history.into_iter().map(|entry| entry.payload)), [&b"question"[..], b"reply"]);
}

/// Returns a phone whose file is uploaded and whose message has not left. The parts last for 300 s.
fn upload_file() -> (World, MessageUid) {
    let mut world = World::with_edit(12, 18, 0, |file| file.parameters.retention_s = 300);
    world.use_coarse_timers();
    let file = tempfile::NamedTempFile::new().unwrap();
    let source = SourceFile::read(&OutgoingFile::new(file.path())).unwrap();
    let id = world.core.send_file(world.time, CHANNEL, source).unwrap();
    for _ in 0..1000 {
        world.run_for(SECOND / 50);
        if world.core.get_upload(id).unwrap().state == UploadState::Stored {
            return (world, id);
        }
    }
    panic!("the file is not stored after 20 s");
}

#[test]
fn message_of_a_file_expires_by_the_network_time() {
    for (offline_s, clock_skew_ms, expected) in [(330, -330_000, Some(StopReason::Expired)), (10, 600_000, None)] {
        let (mut world, id) = upload_file();
        world.core.suspend(world.time);
        world.run_for(offline_s * SECOND);
        world.clock_skew_ms = clock_skew_ms;
        world.restart_phone();
        world.run_for(20 * SECOND);
        assert_eq!(world.core.get_stop_reason(id).unwrap(), expected);
        assert_eq!(world.list_accepted(&[id]).len(), usize::from(expected.is_none()));
    }
}

#[test]
fn accepted_file_is_repeated_as_long_as_its_parts_last() {
    for (offline_s, expected) in [(290, None), (400, Some(StopReason::ExpiredInFlight))] {
        let (mut world, id) = upload_file();
        let rotation = Invite::from_bytes([3; 32]).with_first_epoch(world.time.epoch());
        world.run_for(5 * SECOND);
        assert_eq!(world.list_accepted(&[id]).len(), 1);
        world.core.suspend(world.time);
        world.run_for(offline_s * SECOND);
        world.core.apply_rotation(world.time, CHANNEL, &rotation).unwrap();
        world.restart_phone();
        world.run_for(20 * SECOND);
        assert_eq!(world.core.get_stop_reason(id).unwrap(), expected);
        assert_eq!(world.list_accepted(&[id]).len(), usize::from(expected.is_none()));
    }
}
