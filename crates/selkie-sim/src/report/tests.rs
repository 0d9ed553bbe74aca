use super::*;
use crate::history::{Delivery, Origin, SentMessage};

fn build_report() -> Report {
    let text = "name = 'test'\nduration_s = 2\n[network]\nrelays = 9\n[members]\nregistered = 9\nonline = 3";
    let topology = Topology { relay_count: 9, replica_count: 5, subscribers: vec![vec![0, 1, 2]] };
    let build_send = |key, origin, outcome| SentMessage {
        key: MessageKey(key),
        member: 0,
        channel: 0,
        origin,
        scheduled_ms: 900,
        outcome,
    };
    let build_delivery = |member, time_ms| Delivery { key: MessageKey(0), member, time_ms, epoch: 1 };
    let mut history = History {
        sends: vec![
            build_send(0, Origin::Honest, Outcome::Accepted { time_ms: 1_200 }),
            build_send(1, Origin::Honest, Outcome::Rejected { time_ms: 950, reason: "overloaded".into() }),
            build_send(2, Origin::Honest, Outcome::Unresolved),
            build_send(3, Origin::Invalid, Outcome::Unresolved),
        ],
        deliveries: vec![build_delivery(0, 910), build_delivery(1, 1_150), build_delivery(2, 30_400)],
        events: vec![
            Event::WentOffline { member: 2, time_ms: 0 },
            Event::Reconnected { member: 2, returned_ms: 30_000, time_ms: 30_100 },
            Event::CaughtUp { member: 2, returned_ms: 30_000, time_ms: 30_500 },
        ],
        ..History::default()
    };
    Report::new(&Workload::parse(text).unwrap(), &topology, &mut history)
}

#[test]
fn honest_counts_add_up() {
    let traffic = build_report().traffic;
    assert_eq!((traffic.offered, traffic.accepted, traffic.rejected["overloaded"], traffic.unresolved), (3, 1, 1, 1));
    assert_eq!((traffic.accepted_per_s, traffic.deliveries), (0.5, 3));
}

#[test]
fn delivery_latency_excludes_the_sender_and_offline_subscribers() {
    let report = build_report();
    assert_eq!(report.traffic.delivery_ms, Percentiles::from_iter([250]));
    assert_eq!((report.connect_ms.max, report.catch_up_ms.max), (100, 500));
    let [first, second] = &report.traffic.timeline[..] else { panic!("expected one entry for each second") };
    assert_eq!((first.accept_ms.max, first.completed, second.offered, second.completed), (300, 0, 0, 1));
}

#[test]
fn json_is_flat_and_can_be_read_back() {
    let json = serde_json::to_value(build_report()).unwrap();
    for key in ["offered", "accepted_per_s", "min_replicas", "relay_cpu_s", "generator_lag_ms", "verifications"] {
        assert!(json[key].is_number(), "{key}");
    }
    assert_eq!(json["violations"][0]["promise"], "P4");
    assert_eq!(serde_json::from_value::<Report>(json).unwrap().traffic.offered, 3);
}
