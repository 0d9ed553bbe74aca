//! Runs the `selkie-sim` program, with real relay processes on loopback.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, SystemTime};

use rustix::process::{Pid, Resource, Rlimit};
use selkie_devnet::PortReservations;
use selkie_sim::check::CheckStatus;
use selkie_sim::history::{Event, GeneratorTotals, History, HistoryFile, HistoryHeader, Prediction};
use selkie_sim::plan::Plan;
use selkie_sim::report::Report;
use selkie_sim::testbed::Shard;
use selkie_sim::workload::Workload;

const WORKLOAD: &str = "
name = 'test'
duration_s = 6
network = { relays = 7 }
members = { registered = 100, online = 12, reconnects_per_s = 0.5, offline_s = 2 }
[traffic]
payload_bytes = [[0, 0.5], [200, 0.4], [65536, 0.1]]
real_provers = 1
phases = [{ messages_per_s = 5 }]
channel_classes = [{ name = 'group', channels = 4, subscribers = 5, share = 1.0 }]
";

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_selkie-sim"));
    command.current_dir(directory).env("TMPDIR", directory).args(arguments.split_whitespace());
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn create_directory(workload_suffix: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("workload.toml"), format!("{WORKLOAD}{workload_suffix}")).unwrap();
    directory
}

#[track_caller]
fn expect_status(output: Output, expected_code: i32) -> String {
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert_eq!(output.status.code(), Some(expected_code), "{text}");
    text
}

/// A busy machine can starve the generator, which turns an `expected_code` of 0 into 3.
#[track_caller]
fn run_to_report(directory: &Path, arguments: &str, expected_code: i32) -> Report {
    let output = build_command(directory, arguments).arg("--report=report.json").output().unwrap();
    let report = Report::parse(&std::fs::read_to_string(directory.join("report.json")).unwrap_or_default());
    let is_starved = report.as_ref().is_ok_and(|report| report.traffic.generators.count_starved() > 0);
    expect_status(output, if expected_code == 0 && is_starved { 3 } else { expected_code });
    report.unwrap()
}

fn get_status(report: &Report, name: &str) -> CheckStatus {
    report.checks.iter().find(|check| check.name == name).unwrap().status
}

#[test]
fn run_with_faults_keeps_its_promises_and_can_be_checked_again() {
    let directory = create_directory(
        "[[faults]]\naction = 'kill'\nat_s = 1\nfor_s = 2\ntarget = 'registry_leader'
         [[faults]]\naction = 'partition'\nat_s = 4\nfor_s = 1\ntarget = 'busiest:1'",
    );
    let report = run_to_report(directory.path(), "run workload.toml --output-directory .", 0);
    assert!(report.traffic.offered > 10 && report.traffic.accepted == report.traffic.offered);
    assert_eq!(report.traffic.deliveries, 5 * report.traffic.accepted);
    assert_eq!(report.faults.iter().filter(|fault| fault.relays.len() == 1 && fault.end_ms.is_some()).count(), 2);
    assert!(report.min_replicas >= 3 && report.resources.relay_cpu_s > 0.0);
    let (phase, whole_run) = (report.traffic.phases[0].load, report.resources.load);
    assert!(phase.relay_cpu_ms_per_message > 0.0 && phase.relay_median_mbit_s > 0.0);
    assert!((phase.relay_bytes_per_message / whole_run.relay_bytes_per_message - 1.0).abs() < 0.1);
    assert_eq!(get_status(&report, "offender_blocked"), CheckStatus::NotTested);

    let merged = run_to_report(directory.path(), "merge machine-0.history", 0);
    assert_eq!(serde_json::to_value(merged).unwrap(), serde_json::to_value(report).unwrap());
    let names: Vec<_> = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(names.len(), 3, "the temporary directory is among {names:?}");
}

#[test]
fn no_attack_kind_breaks_a_promise() {
    // Each kind, its rate, and a result that shows that it reached the defense that it is meant to test.
    let attacks = [
        ("double_signal", 1, None),
        ("over_limit", 100, Some("accepted")),
        ("removed_member", 4, None),
        ("replay", 4, Some("accepted")),
        ("wrong_epoch", 4, Some("bad_epoch")),
        ("member_invalid_proof", 4, Some("bad_proof")),
        ("slow_subscriber", 2, Some("requested")),
        ("busy_channel", 4, Some("accepted")),
        ("history_reader", 2, Some("accepted")),
        ("reservation_flood", 20, Some("accepted")),
        ("invalid_proof", 4, None),
        ("malformed", 4, None),
        ("connection_flood", 4, None),
        ("subscription_flood", 4, None),
        ("registration_flood", 4, None),
    ];
    let format_attack = |(kind, rate, _)| format!("[[attacks]]\nkind = '{kind}'\nsources = 2\nrate_per_s = {rate}\n");
    let directory = create_directory(&attacks.map(format_attack).concat());
    let report = run_to_report(directory.path(), "run workload.toml --html report.html", 0);

    assert_eq!(report.attacks.len(), attacks.len());
    let html = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    for (totals, (kind, _, expected_result)) in report.attacks.iter().zip(attacks) {
        assert!(totals.attempt_count > 0, "{kind}: {totals:?}");
        assert!(expected_result.is_none_or(|result| totals.results.contains_key(result)), "{kind}: {totals:?}");
        assert!(html.contains(&format!(">{kind}</td>")), "{kind}");
    }
    // Both sources of double_signal and of removed_member, and the one of over_limit that gets a turn.
    assert_eq!((report.counts.offenders, report.counts.offenders_removed), (5, 5));
    for name in ["rate_cap", "offender_slashed", "honest_not_slashed", "invalid_not_stored", "delivered_once"] {
        assert_eq!(get_status(&report, name), CheckStatus::Kept, "{name}");
    }
    assert_eq!(report.traffic.accepted, report.traffic.offered);

    expect_status(build_command(directory.path(), "render report.json --html again.html").output().unwrap(), 0);
    assert_eq!(std::fs::read_to_string(directory.path().join("again.html")).unwrap(), html);
}

/// It takes two to three minutes, nearly all idle: a relay leaves only after its lease and its last epoch.
#[test]
fn no_fault_action_breaks_a_promise() {
    let faults = [
        "action = 'lie'\nat_s = 0\nfor_s = 2\ntarget = 'random:1'",
        "action = 'clock_skew'\nat_s = 0\nfor_s = 5\ntarget = 'random:1'\nskew_s = -300",
        "action = 'disk_full'\nat_s = 0.5\nfor_s = 1\ntarget = 'random:1'",
        "action = 'pause'\nat_s = 1\nfor_s = 1\ntarget = 'busiest:1'",
        "action = 'partition'\nat_s = 2\nfor_s = 1\ntarget = 'random:2'\none_way = true",
        "action = 'isolate'\nat_s = 2.5\nfor_s = 1\ntarget = 'random:2'",
        "action = 'rollback'\nat_s = 3\nfor_s = 0.5\ntarget = 'registry:1'",
        "action = 'wipe'\nat_s = 4\nfor_s = 0.5\ntarget = 'random:1'",
        "action = 'kill'\nat_s = 5\nfor_s = 0.5\ntarget = 'all'",
        "action = 'join'\nat_s = 6\ncount = 1",
        "action = 'leave'\nat_s = 6\ntarget = 'registry:1'",
    ];
    let directory = create_directory(&faults.map(|fault| format!("[[faults]]\n{fault}\n")).concat());
    let report = run_to_report(directory.path(), "run workload.toml", 0);

    assert_eq!(report.faults.iter().filter(|fault| fault.end_ms.is_some()).count(), faults.len());
    assert!(report.traffic.offered > 10 && report.traffic.accepted == report.traffic.offered);
    assert_eq!(report.traffic.deliveries, 5 * report.traffic.accepted);
    assert!(report.min_replicas >= 3);
}

/// It takes three minutes, nearly all idle: a version applies only from the end of the lease.
#[test]
fn rolling_upgrade_loses_nothing_and_stops_an_outdated_relay() {
    let directory = create_directory("");
    let fault = "[[faults]]\naction = 'upgrade'\nfor_s = 10\ntarget = 'registry:5'";
    let workload = WORKLOAD.replace("duration_s = 6", "duration_s = 180").replace("_per_s = 5", "_per_s = 2") + fault;
    std::fs::write(directory.path().join("workload.toml"), workload).unwrap();
    let report = run_to_report(directory.path(), "run workload.toml", 0);
    assert!(report.traffic.offered > 200 && report.traffic.accepted == report.traffic.offered);
    for name in ["version_activated", "outdated_relay_stopped", "delivered_to_all", "delivered_once"] {
        assert_eq!(get_status(&report, name), CheckStatus::Kept, "{name}");
    }
}

#[test]
fn second_devices_are_not_slashed_under_kills_and_partitions_but_offenders_are() {
    let directory = create_directory("");
    let entries = "[[faults]]\naction = 'kill'\nat_s = 1\nfor_s = 2\ntarget = 'random:2'
         [[faults]]\naction = 'partition'\nat_s = 3\nfor_s = 2\ntarget = 'random:2'
         [[attacks]]\nkind = 'double_signal'\nsources = 2\nrate_per_s = 1";
    let workload = (WORKLOAD.replace("online = 12", "online = 12, second_device_share = 1"))
        .replace("real_provers = 1", "prepared_share = 0.5")
        .replace("_per_s = 5", "_per_s = 10");
    std::fs::write(directory.path().join("workload.toml"), workload + entries).unwrap();
    let report = run_to_report(directory.path(), "run workload.toml", 0);
    assert!(report.traffic.offered > 30 && report.traffic.accepted == report.traffic.offered);
    assert_eq!((report.counts.honest_slashed, report.counts.offenders_removed), (0, 2));
    assert!((1..report.traffic.delivery_ms.count).contains(&report.traffic.unprepared_delivery_ms.count));
}

#[test]
fn tampering_replica_breaks_no_promise() {
    let directory = create_directory("[[faults]]\naction = 'lie'\ntamper = true\nfor_s = 6\ntarget = 'registry:1'");
    let report = run_to_report(directory.path(), "run workload.toml", 0);
    assert!(report.traffic.offered > 10 && report.traffic.accepted == report.traffic.offered);
    assert_eq!(get_status(&report, "memory_bounded"), CheckStatus::Kept);
}

#[test]
fn new_members_register_while_the_only_relay_of_their_region_is_isolated() {
    let directory = create_directory("");
    let fault = "[[faults]]\naction = 'isolate'\nfor_s = 20\ntarget = 'random:1'";
    let workload = WORKLOAD.replace("reconnects_per_s = 0.5", "joins_per_s = 5") + fault;
    std::fs::write(directory.path().join("workload.toml"), workload).unwrap();
    let report = run_to_report(directory.path(), "run workload.toml", 0);
    assert_eq!(get_status(&report, "registration_visible"), CheckStatus::Kept);
}

#[test]
fn losing_every_disk_is_a_violation() {
    let directory = create_directory("[[faults]]\naction = 'wipe'\nat_s = 6\ntarget = 'all'");
    let report = run_to_report(directory.path(), "run workload.toml --drain-s 1", 1);
    assert_eq!((get_status(&report, "stored_on_three"), report.min_replicas), (CheckStatus::Violated, 0));
}

#[test]
fn generator_without_file_descriptors_gives_no_verdict() {
    let directory = create_directory("");
    let workload = WORKLOAD.replace("duration_s = 6", "duration_s = 60").replace("offline_s = 2", "joins_per_s = 5");
    std::fs::write(directory.path().join("workload.toml"), workload).unwrap();
    let mut child = build_command(directory.path(), "run workload.toml").spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.contains("5 s of 60 s")).unwrap();
    let limit = Rlimit { current: Some(0), maximum: Some(0) };
    rustix::process::prlimit(Some(Pid::from_child(&child)), Resource::Nofile, limit).unwrap();

    let error = lines.find(|line| line.starts_with("error:")).unwrap();
    assert!(error.contains("the load generator has run out of file descriptors"), "{error}");
    assert_eq!(expect_status(child.wait_with_output().unwrap(), 2), "");
}

/// Runs the workload in `directory` as `machine_count` machines on this host.
fn run_machines(directory: &Path, machine_count: usize, options: &str) {
    let (base_port, _ports) = PortReservations::reserve_range(7).unwrap();
    std::fs::write(directory.join("hosts"), "127.0.0.1\n".repeat(machine_count)).unwrap();
    let start_s = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(40)).as_secs();
    let options =
        format!("--hosts hosts --start-time {start_s} --base-port {base_port} --output-directory . {options}");
    let start_machine = |machine| {
        build_command(directory, &format!("run workload.toml --machine {machine} {options}")).spawn().unwrap()
    };
    let machines: Vec<_> = (0..machine_count).map(start_machine).collect();
    let outputs: Vec<_> = machines.into_iter().map(|machine| machine.wait_with_output().unwrap()).collect();
    for output in outputs {
        expect_status(output, 0);
    }
}

#[test]
fn split_run_reads_every_new_leaf_after_a_short_drain() {
    let directory = create_directory("");
    let workload = WORKLOAD.replace("reconnects_per_s = 0.5", "joins_per_s = 2");
    std::fs::write(directory.path().join("workload.toml"), workload).unwrap();
    run_machines(directory.path(), 2, "--drain-s 5 --relay-machines 1");
    let report = run_to_report(directory.path(), "merge machine-0.history machine-1.history", 0);
    let kept = report.checks.iter().find(|check| check.name == "registration_kept").unwrap();
    assert_eq!((kept.status, kept.judged), (CheckStatus::Kept, report.registration_visible_ms.count));
}

#[test]
fn split_run_is_merged_only_when_complete() {
    let directory = create_directory("[[attacks]]\nkind = 'connection_flood'\nsources = 3\nrate_per_s = 2");
    run_machines(directory.path(), 4, "--drain-s 15 --bot-machines 1");

    let output = build_command(directory.path(), "merge machine-0.history machine-2.history").output().unwrap();
    assert!(expect_status(output, 2).contains("machines [1, 3]"));
    let histories = [2, 0, 3, 1].map(|machine| format!("machine-{machine}.history")).join(" ");
    let report = run_to_report(directory.path(), &format!("merge {histories}"), 0);
    assert_eq!((report.attacks[0].source_count, report.attacks[0].attempt_count), (3, 12));
    assert!(report.traffic.accepted > 10 && report.traffic.deliveries == 5 * report.traffic.accepted);
    assert_eq!(report.resources.relays.len(), 7);
}

#[test]
fn phones_catch_up_on_a_past_that_was_written_to_the_disks() {
    let directory = create_directory("");
    let workload =
        WORKLOAD.replace("duration_s = 6", "duration_s = 600").replace("messages_per_s = 5", "messages_per_s = 0.2");
    std::fs::write(directory.path().join("workload.toml"), workload).unwrap();
    let output = expect_status(build_command(directory.path(), "catch-up workload.toml").output().unwrap(), 0);
    let phones: Vec<serde_json::Value> = output.lines().filter_map(|line| serde_json::from_str(line).ok()).collect();
    assert_eq!(phones.len(), 12);
    assert!(phones.iter().map(|phone| phone["message_count"].as_u64().unwrap()).sum::<u64>() > 400, "{output}");
}

#[test]
fn history_of_an_earlier_version_is_refused() {
    let directory = create_directory("");
    std::fs::write(directory.path().join("run.history"), include_bytes!("fixtures/run-v1.history")).unwrap();
    let output = build_command(directory.path(), "merge run.history").output().unwrap();
    assert!(expect_status(output, 2).contains("version = 1, expected"));
}

#[test]
fn starved_generator_has_its_own_exit_status() {
    let (directory, plan) = (create_directory(""), Plan::new(Workload::parse(WORKLOAD).unwrap()));
    let prediction = Prediction { schedule: &plan.build_schedule(0), subscribers: &plan.topology.subscribers };
    for (lag_ms, expected_code) in [(100, 0), (101, 3)] {
        let header = HistoryHeader { workload: WORKLOAD.into(), start_unix_ms: 0, shard: Shard::WHOLE };
        let totals = GeneratorTotals { lag_counts: [(lag_ms, 1)].into(), ..GeneratorTotals::default() };
        let history = History { events: vec![Event::GeneratorTotals(totals)], ..History::default() };
        HistoryFile::pack(header, history, &prediction).save(&directory.path().join("run.history")).unwrap();
        let output = build_command(directory.path(), "merge run.history").output().unwrap();
        assert_eq!(expect_status(output, expected_code).contains("generator was starved"), expected_code == 3);
    }
}

#[test]
fn unknown_key_is_refused_by_name() {
    let directory = create_directory("colour = 'red'");
    let output = build_command(directory.path(), "run workload.toml").output().unwrap();
    assert!(expect_status(output, 2).contains("colour"));
}

#[test]
fn suspended_phones_get_each_message_once_although_pushes_are_lost() {
    let directory = tempfile::tempdir().unwrap();
    let workload = "
        name = 'test'
        duration_s = 8
        network = { relays = 7 }
        [members]
        registered = 100
        online = 12
        suspended = 20
        push_loss_percent = 20
        reconnects_per_s = 0.5
        offline_s = 2
        absences = [[900, 1.0]]
        [traffic]
        phases = [{ messages_per_s = 6 }]
        channel_classes = [
            { name = 'direct', kind = 'contact', channels = 9, subscribers = 2, share = 0.3 },
            { name = 'absent', kind = 'contact', channels = 2, subscribers = 1, share = 0.1 },
            { name = 'asleep', kind = 'contact', channels = 9, subscribers = 1, suspended_subscribers = 1, share = 0.3 },
            { name = 'group', channels = 4, subscribers = 3, suspended_subscribers = 2, share = 0.3 },
        ]";
    std::fs::write(directory.path().join("workload.toml"), workload).unwrap();
    let report = run_to_report(directory.path(), "run workload.toml", 0);
    assert!(report.traffic.offered > 20 && report.traffic.accepted == report.traffic.offered);
    let wake_ups = &report.wake_ups;
    assert!(wake_ups.wake_delivery_ms.count > 20 && wake_ups.wake_request_ms.count > 5, "{wake_ups:?}");
    assert!(wake_ups.woken_phones > 5 && wake_ups.returned_phones == wake_ups.woken_phones, "{wake_ups:?}");
    assert!(wake_ups.wake_bytes.max > 0 && report.return_bytes.max > 0);
    for name in ["delivered_to_all", "delivered_once", "stored_on_three"] {
        assert_eq!(get_status(&report, name), CheckStatus::Kept, "{name}");
    }
}
