use super::*;

const MINIMAL: &str =
    "name = 'minimal'\nduration_s = 10\n[network]\nrelays = 40\n[members]\nregistered = 100\nonline = 10\n";

fn get_workload_directory() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads"))
}

#[track_caller]
fn assert_refused(suffix: &str, expected: &str) {
    let message = format!("{:#}", Workload::parse(&format!("{MINIMAL}{suffix}")).unwrap_err());
    assert!(message.contains(expected), "`{expected}` is not in: {message}");
}

#[test]
fn every_workload_in_the_repository_is_valid() {
    let paths = std::fs::read_dir(get_workload_directory()).unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|extension| extension == "toml")).collect();
    assert!(paths.len() >= 4);
    for path in paths {
        Workload::load(&path).unwrap().scale(0.05).unwrap();
    }
}

#[test]
fn scaling_multiplies_populations_and_rates_only() {
    let workload = Workload::load(&get_workload_directory().join("crashes.toml")).unwrap().scale(0.05).unwrap();
    assert_eq!((workload.network.relays, workload.network.registry_replicas), (20, 5));
    assert_eq!((workload.members.registered, workload.members.online), (100_000, 3_000));
    assert_eq!((workload.members.joins_per_s, workload.members.offline_s), (1.25, 30.0));
    assert_eq!((workload.traffic.phases[0].messages_per_s, workload.traffic.real_provers), (1_000.0, 8));
    let broadcast = &workload.traffic.channel_classes[2];
    assert_eq!((broadcast.channels, broadcast.subscribers), (2, 2_000));
    assert_eq!(workload.attacks[0].sources, 50);
    assert_eq!(workload.faults[2].target, Some(Target::Busiest(1)));
}

#[test]
fn scaling_keeps_nine_relays_and_one_of_everything_else() {
    let text = format!("{MINIMAL}[[faults]]\naction = 'join'\ncount = 4");
    let workload = Workload::parse(&text).unwrap().scale(0.001).unwrap();
    assert_eq!((workload.network.relays, workload.members.online, workload.faults[0].count), (9, 1, Some(1)));
    assert!(workload.scale(0.0).is_err());
}

#[test]
fn errors_name_the_key_or_value() {
    assert_refused("onlin = 3", "onlin");
    assert_refused("joins_per_s = -1", "members.joins_per_s = -1");
    assert_refused("offline_s = nan", "members.offline_s = NaN");
    assert_refused("[traffic]\npayload_bytes = [[65537, 1.0]]", "65537");
    assert_refused("[[traffic.phases]]\nmessages_per_s = 5", "channel_classes");
    assert_refused("[[attacks]]\nkind = 'smurf'\nsources = 1\nrate_per_s = 1", "smurf");
    assert_refused("[[faults]]\naction = 'melt'\ntarget = 'all'", "melt");
    assert_refused("[[faults]]\naction = 'kill'\ntarget = 'region:atlantis'", "atlantis");
    assert_refused("[[faults]]\naction = 'kill'\ntarget = 'random:0'", "random:0");
    assert_refused("[[faults]]\naction = 'kill'\ntarget = 'registry:6'", "registry:N = 6");
    assert_refused("[[faults]]\naction = 'kill'", "faults[0]: this action needs the key `target`");
    assert_refused("[[faults]]\naction = 'kill'\ntarget = 'all'\none_way = true", "`one_way` does not apply");
    assert_refused("[[faults]]\naction = 'kill'\ntarget = 'all'\ntamper = true", "`tamper` does not apply");
    assert_refused("[[faults]]\naction = 'clock_skew'\ntarget = 'all'", "`skew_s`");
}

#[test]
fn targets_round_trip_through_text() {
    for text in [
        "all",
        "random:3",
        "random:2.5%",
        "region:eu-west,oceania",
        "registry_leader",
        "registry:2",
        "busiest:1",
        "provider:1",
        "owner:2",
    ] {
        assert_eq!(text.parse::<Target>().unwrap().to_string(), text);
    }
}
