use super::Output::{Alert, Refusal};
use super::*;
use crate::roles::proxy::limits::MAX_WATCHED_RELAYS;

fn make_watch(relay_id: RelayId, count: usize) -> client_frame::Body {
    client_frame::Body::Watch(wire::Watch { relay_ids: vec![relay_id.0; count], unreachable_count: 0 })
}

#[test]
fn flapping_relay_wakes_only_its_watchers_and_only_four_times() {
    let mut harness = Harness::new();
    let (watcher, other, target) = (harness.connect_member(1), harness.connect_member(2), harness.get_target());
    assert_eq!(harness.send_request(watcher, make_watch(target, 1)), []);
    assert_eq!(harness.send_request(other, make_watch(harness.get_relay_id(2), 1)), []);
    let alert_counts = [(); 6].map(|()| {
        harness.silent_peers.insert(target);
        harness.run_for(Duration::from_secs(1));
        harness.silent_peers.clear();
        harness.handle_burst(vec![Event::LinkDown(target), Event::LinkUp(target)]);
        harness.take_outputs(watcher).iter().filter(|output| **output == Alert).count()
    });
    assert_eq!((alert_counts, harness.take_outputs(other)), ([1, 1, 1, 1, 0, 0], vec![]));
}

#[test]
fn closed_link_wakes_nobody() {
    let mut harness = Harness::new();
    let (watcher, target) = (harness.connect_member(1), harness.get_target());
    harness.send_request(watcher, make_watch(target, 1));
    harness.handle_event(Event::LinkDown(target));
    assert_eq!(harness.take_outputs(watcher), []);
}

#[test]
fn watch_needs_an_admission_and_has_a_maximum_size() {
    let mut harness = Harness::new();
    let (phone, member, target) = (harness.connect_phone(), harness.connect_member(1), harness.get_target());
    assert_eq!(harness.send_request(phone, make_watch(target, 1)), [Refusal(RejectionCode::NotAdmitted)]);
    assert_eq!(
        harness.send_request(member, make_watch(target, MAX_WATCHED_RELAYS + 1)),
        [Refusal(RejectionCode::Malformed)]
    );
}

#[test]
fn returning_relay_causes_one_alert() {
    let mut harness = Harness::new();
    let (watcher, other, target) = (harness.connect_member(1), harness.connect_member(2), harness.get_target());
    harness.handle_event(Event::LinkDown(target));
    harness.send_request(watcher, client_frame::Body::Watch(wire::Watch { relay_ids: vec![], unreachable_count: 1 }));
    harness.run_for(Duration::from_secs(2));
    assert_eq!(harness.take_outputs(watcher), []);
    harness.handle_event(Event::LinkUp(target));
    harness.run_for(Duration::from_secs(3));
    assert_eq!((harness.take_outputs(watcher), harness.take_outputs(other)), (vec![Alert], vec![]));
}

#[test]
fn members_are_alerted_once_for_each_further_relay_that_has_rolled_an_epoch_back() {
    let mut harness = Harness::new();
    let member = harness.connect_member(1);
    let epoch = harness.inner.get_time().epoch().0;
    let alert_counts = [(1, 9), (1, 8), (2, 7), (2, 5), (3, 6)].map(|(index, epoch_count)| {
        let relay_id = harness.get_relay_id(index);
        let (first_epoch, last_epoch) = (epoch - epoch_count, epoch);
        let mut notice = wire::RollbackNotice { relay_id: relay_id.0, first_epoch, last_epoch, ..Default::default() };
        let digest = crate::roles::store::hash_notice(&harness.network.network.id, &notice);
        notice.signature = harness.network.get_keys(relay_id).sign_digest(&digest);
        let body = Some(wire::store_message::Body::RollbackNotice(notice));
        harness.receive_peer_frame(relay_id, peer_frame::Body::Store(wire::StoreMessage { body }));
        harness.run_for(Duration::from_secs(4));
        harness.take_outputs(member).iter().filter(|output| **output == Alert).count()
    });
    assert_eq!(alert_counts, [0, 0, 1, 0, 1]);
}

#[test]
fn only_the_last_alarm_causes_an_alert_and_only_one() {
    let mut harness = Harness::new();
    let (member, start_time) = (harness.connect_member(1), harness.inner.get_time());
    for delay_s in [2, 10] {
        let alarm = wire::Alarm { time_ms: (start_time + Duration::from_secs(delay_s)).0 };
        assert_eq!(harness.send_request(member, client_frame::Body::Alarm(alarm)), []);
    }
    for expected in [vec![], vec![Alert], vec![]] {
        harness.run_for(Duration::from_secs(7));
        assert_eq!(harness.take_outputs(member), expected);
    }
}
