use super::*;
use crate::history::{Delivery, Origin, RelayUsage, SentMessage};

fn build_report() -> Report {
    build_edited_report(|_, _| ())
}

fn build_edited_report(edit: impl FnOnce(&mut Workload, &mut History)) -> Report {
    let text = "name = 'test'\nduration_s = 2\n[network]\nrelays = 9\n[members]\nregistered = 9\nonline = 3\n\
                [traffic]\nphases = [{ messages_per_s = 3 }, { at_s = 1, messages_per_s = 0 }]\n\
                channel_classes = [{ name = 'all', channels = 1, subscribers = 3, share = 1 }]";
    let topology =
        Topology { relay_count: 9, replica_count: 5, subscribers: vec![vec![0, 1, 2]], ..Topology::default() };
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
            Event::Deferred { key: MessageKey(0), time_ms: 1_000 },
            Event::WentOffline { member: 2, time_ms: 0 },
            Event::Reconnected { member: 2, returned_ms: 30_000, time_ms: 30_100 },
            Event::CaughtUp { member: 2, returned_ms: 30_000, time_ms: 30_500 },
        ],
        ..History::default()
    };
    let mut workload = Workload::parse(text).unwrap();
    edit(&mut workload, &mut history);
    Report::new(&workload, &topology, &mut history)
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
fn a_deferral_answers_a_message_and_phases_count_acceptances_when_they_arrive() {
    let traffic = build_report().traffic;
    assert_eq!(
        (traffic.refusal_ms, traffic.answer_ms),
        (Percentiles::from_iter([100]), Percentiles::from_iter([50, 100]))
    );
    let rates: Vec<_> = traffic.phases.iter().map(|phase| (phase.offered_per_s, phase.accepted_per_s)).collect();
    assert_eq!((rates, traffic.phases[0].accept_ms.max), (vec![(3.0, 0.0), (0.0, 1.0)], 300));
    assert_eq!(traffic.best_accepted_per_s, 0.5);
}

#[test]
fn each_phase_has_its_own_deliveries_deferrals_and_relay_load() {
    let report = build_edited_report(|_, history| {
        for (relay, cpu_ms, bytes_sent) in [(0, 100, 125_000), (1, 500, 1_000_000), (2, 200, 250_000)] {
            let usage = RelayUsage { relay, cpu_ms, bytes_sent, ..RelayUsage::default() };
            history.events.extend([Event::RelayUsage(usage.clone()), Event::PhaseUsage { start_ms: 1_000, usage }]);
        }
    });
    let [first, second] = &report.traffic.phases[..] else { panic!("expected two phases") };
    assert_eq!(
        (first.delivery_ms.p99, first.deferred_share, first.load.relay_cpu_ms_per_message),
        (250, 1.0 / 3.0, 0.0)
    );
    assert_eq!((second.delivery_ms.count, second.deferred_share), (0, 0.0));
    for (load, duration_s) in [(second.load, 1.0), (report.resources.load, 2.0)] {
        assert_eq!((load.relay_cpu_ms_per_message, load.relay_bytes_per_message), (800.0, 1_375_000.0));
        let rates = [load.relay_median_mbit_s, load.relay_max_mbit_s, load.relay_max_cpu_percent];
        assert_eq!(rates.map(|rate| rate * duration_s), [2.0, 8.0, 50.0]);
    }
    assert_eq!((report.traffic.worst_second, report.traffic.worst_second_p99_ms), (0, 250));
}

#[test]
fn cut_off_deliveries_need_both_phones_online_and_inside_for_two_seconds() {
    let count_deliveries = |target: &str, for_s: f64, phones: &[u32], delivery_ms: TimeMs| {
        let report = build_edited_report(|workload, history| {
            let fault = format!("action = 'partition'\nfor_s = {for_s}\ntarget = '{target}'");
            workload.faults = vec![toml::from_str(&fault).unwrap()];
            let (action, relays, phones) = (FaultAction::Partition, Vec::new(), phones.into());
            history.events.push(Event::FaultStarted { index: 0, action, time_ms: 0, relays, phones });
            history.deliveries[1].time_ms = delivery_ms;
        });
        (report.traffic.cut_off_deliveries.due, report.traffic.cut_off_deliveries.within_2_s)
    };
    // Member 0 offers three messages at 900 ms, of which member 1 gets one. Member 2 is offline.
    assert_eq!(count_deliveries("region:oceania", 2.9, &[0, 1, 2], 2_900), (3, 1));
    assert_eq!(count_deliveries("region:oceania", 2.9, &[0, 1, 2], 2_901), (3, 0));
    assert_eq!(count_deliveries("region:oceania", 2.899, &[0, 1, 2], 1_000), (0, 0));
    assert_eq!(count_deliveries("region:oceania", 9.0, &[0, 2], 1_000), (0, 0));
    assert_eq!(count_deliveries("region:oceania", 9.0, &[1, 2], 1_000), (0, 0));
    assert_eq!(count_deliveries("random:1", 9.0, &[0, 1, 2], 1_000), (0, 0));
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

#[test]
fn report_of_another_version_is_refused() {
    let json = serde_json::to_string(&Report { version: 7, ..build_report() }).unwrap();
    assert!(Report::parse(&json).unwrap_err().to_string().contains("version = 7"));
}

#[test]
fn html_escapes_text_and_needs_no_other_file() {
    let (mut report, markup) = (build_report(), "</pre><script src=x>");
    report.workload.name = markup.into();
    report.violations[0].detail = markup.into();
    report.checks[0].promise = markup.into();
    report.traffic.rejected.insert(markup.into(), 1);
    let html = render_html(&report).unwrap();
    // The name occurs in the title, the heading and the workload.
    assert_eq!(html.matches("&lt;/pre&gt;&lt;script src=x&gt;").count(), 6);
    for fragment in ["<script", "<link", "<img", "href=", "url("] {
        assert!(!html.contains(fragment), "{fragment}");
    }
    assert!(html.contains("verdict violated") && html.contains("33.33%"));
}

#[test]
fn timeline_has_one_lane_for_equal_faults() {
    let mut report = build_report();
    let fault = "action = 'partition'\nat_s = 1\nfor_s = 0.5\ntarget = 'random:2'\none_way = true";
    report.workload.faults = vec![toml::from_str(fault).unwrap(); 2];
    report.workload.attacks = vec![toml::from_str("kind = 'replay'\nsources = 1\nrate_per_s = 0.3").unwrap()];
    let svg = plot_timeline(&report).unwrap();
    assert_eq!(svg.matches("one-way partition random:2").count(), 1);
    assert!(svg.contains("replay against all, 0.3/s"));
}

#[test]
fn run_without_messages_can_be_plotted() {
    let report = Report::new(&build_report().workload, &Topology::default(), &mut History::default());
    assert!(render_html(&report).unwrap().contains("<dd>none</dd>"));
    assert!(!plot_load(&[report]).unwrap().contains("NaN"));
}

#[test]
fn load_plot_does_not_depend_on_the_order_of_reports() {
    let (light, mut heavy) = (build_report(), build_report());
    (heavy.traffic.offered, heavy.traffic.delivery_ms.p99) = (400, 900);
    let svg = plot_load(&[light.clone(), heavy.clone()]).unwrap();
    assert_eq!(svg, plot_load(&[heavy, light]).unwrap());
    assert_eq!(svg.matches("<circle").count(), 2 * 4, "each report has a point in each of four series");
}
