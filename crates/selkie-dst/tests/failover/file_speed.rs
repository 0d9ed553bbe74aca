//! How soon files arrive, when they need a large share of the relays' links. `--nocapture` prints the figures.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use selkie_client::{DownloadState, OutgoingFile, SourceFile};
use selkie_harness::Model;
use selkie_protocol::{MAX_PART_BYTES, wire};
use selkie_sim::plan::{draw_sizes, list_relay_regions};
use selkie_sim::workload::{RelayClass, Workload};

use crate::bottlenecks::Bottlenecks;
use crate::compute_p99;
use crate::network::{CHANNEL_SIZE, Network, Preparation, SECOND, Timer};

const STEP: Duration = Duration::from_millis(100);
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(60);

struct Scenario {
    relay_count: usize,
    /// In place of those of `workloads/volunteers.toml`, unless empty: the share, the Mbit/s and the GB of each.
    classes: &'static [(f64, u32, f64)],
    phone_count: usize,
    /// Per second.
    text_rate: u32,
    /// The size and the number of each kind of file.
    files: Vec<(usize, usize)>,
    duration_s: u32,
    /// Each relay stalls for this long in every five times as long, as a busy one does.
    stall_duration: Duration,
    /// Whether the first relay is marked from the start.
    has_marked_relay: bool,
}

#[derive(Debug)]
struct Figures {
    text_p99_ms: u128,
    /// By size: the median and the p95 of the times from the send until a reader has the file.
    file_ms: BTreeMap<usize, [u128; 2]>,
    /// The shards that stores have served, as a percentage of the necessary ones.
    served_percent: u64,
    /// By relay.
    stored_counts: Vec<u64>,
}

fn start_network(seed: u64, scenario: &Scenario) -> Network {
    let mut spec = Workload::parse(include_str!("../../../../workloads/volunteers.toml")).unwrap().network;
    if !scenario.classes.is_empty() {
        let to_class =
            |&(share, mbit_s, disk_gb)| RelayClass { share, cores: 2.0, mbit_s, disk_gb, overstated_share: 0.0 };
        spec.relay_classes = scenario.classes.iter().map(to_class).collect();
    }
    let sizes = draw_sizes(seed, &spec, scenario.relay_count);
    let (capacities, mbit_s): (Vec<_>, Vec<_>) = sizes.iter().map(|it| (Some(it.declared), it.class.mbit_s)).unzip();
    let regions = list_relay_regions(&spec, scenario.relay_count);
    let mut network = Network::start_with_capacities(&capacities, &regions, scenario.phone_count, seed, None);
    (network.preparation, network.payload_lengths) = (Preparation::ForOwnChannel, vec![200]);
    network.bottlenecks = Bottlenecks::limit_each_link(mbit_s.iter().copied().map(f64::from));
    let duration = scenario.stall_duration;
    for relay in (0..scenario.relay_count).filter(|_| !duration.is_zero()) {
        let period = duration.mul_f64(network.streams.get_rng("stall", relay).random_range(4.5..5.5));
        network.harness.schedule_after(period, Timer::Stall { relay, duration, period });
    }
    if scenario.has_marked_relay {
        let (roster, report) = (network.test.roster(), wire::LoadReport { is_overloaded: true, ..Default::default() });
        let relay_id = network.test.list_relay_ids().next().unwrap();
        network.load_reports.record_report(network.harness.now(), roster, relay_id, report);
        network.advance_time(SECOND * 3);
        assert_eq!(network.registry.marked_relay_ids, [relay_id.0]);
    }
    network
}

fn summarize_durations(durations: BTreeMap<usize, Vec<u128>>) -> BTreeMap<usize, [u128; 2]> {
    let summarize = |(size, mut values): (usize, Vec<u128>)| {
        values.sort_unstable();
        (size, [50, 95].map(|percent| values[values.len() * percent / 100]))
    };
    durations.into_iter().map(summarize).collect()
}

/// The first quarter of the phones send the texts, and the others the files. Each file has [`CHANNEL_SIZE`] readers.
fn run_scenario(seed: u64, scenario: &Scenario) -> Figures {
    let (mut network, directory) = (start_network(seed, scenario), tempfile::tempdir().unwrap());
    network.download_directory = directory.path().into();
    let (duration, first_sender) = (SECOND * scenario.duration_s, scenario.phone_count / 4);
    let (rng, sizes) = (network.streams.get_rng("files", 0), scenario.files.iter());
    let sizes = sizes.flat_map(|&(size, count)| vec![size; count]);
    let mut files = Vec::from_iter(sizes.map(|size| (duration.mul_f64(rng.random()), size)));
    files.sort_unstable();
    for &(size, _) in &scenario.files {
        std::fs::write(directory.path().join(size.to_string()), vec![7; size]).unwrap();
    }
    network.start_traffic(0..first_sender, scenario.text_rate, scenario.duration_s);
    let (start_time, mut sent_count, mut pending) = (network.harness.now(), 0, Vec::new());
    let mut durations = BTreeMap::<_, Vec<_>>::new();
    let (mut pending_count, mut elapsed) = (CHANNEL_SIZE * files.len(), Duration::ZERO);
    while pending_count > 0 {
        assert!(elapsed < duration + MAX_DRAIN_DURATION, "{pending_count} downloads are pending");
        elapsed += STEP;
        while let Some(&(time, size)) = files.get(sent_count).filter(|(time, _)| *time < elapsed) {
            network.advance_time((start_time + time).saturating_sub(network.harness.now()));
            let file = OutgoingFile {
                caption: sent_count.to_string(),
                ..OutgoingFile::new(directory.path().join(size.to_string()))
            };
            let invite = network.invites[sent_count % network.invites.len()].clone();
            let phone = first_sender + sent_count % (scenario.phone_count - first_sender);
            let file = SourceFile::read(&file).unwrap();
            network.update_phone(phone, |core, now| core.send_file_to(now, &invite, file).unwrap());
            sent_count += 1;
        }
        network.advance_time((start_time + elapsed).saturating_sub(network.harness.now()));
        for (phone, id, caption) in std::mem::take(&mut network.downloads) {
            let (time, size) = files[caption.parse::<usize>().unwrap()];
            pending.push((phone, id, time, size));
        }
        pending.retain(|&(phone, id, time, size)| {
            let state = network.update_phone(phone, |core, _| core.get_download(id).unwrap().state);
            let DownloadState::Saved { path } = state else { return true };
            std::fs::remove_file(path).unwrap();
            durations.entry(size).or_default().push((elapsed - time).as_millis());
            pending_count -= 1;
            false
        });
    }
    network.advance_time(SECOND * 3);
    let counters = (0..scenario.relay_count).map(|relay| network.harness.get_relay(relay).unwrap().get_counters());
    let served_count: u64 = counters.clone().map(|counters| counters.served_shards).sum();
    let part_count: usize = files.iter().map(|(_, size)| size.div_ceil(MAX_PART_BYTES)).sum();
    let stored_counts = counters.map(|counters| counters.stored_shards).collect();
    let figures = Figures {
        text_p99_ms: compute_p99(&network.take_latencies().concat()),
        file_ms: summarize_durations(durations),
        served_percent: 100 * served_count / (5 * CHANNEL_SIZE * part_count) as u64,
        stored_counts,
    };
    println!("{figures:?}");
    figures
}

/// Returns the relays and the files of `workloads/volunteers.toml` at a scale of 0.03, beside fewer texts.
fn create_volunteers_scenario() -> Scenario {
    Scenario {
        relay_count: 30,
        classes: &[],
        phone_count: 1200,
        text_rate: 50,
        files: vec![(50_000, 135), (250_000, 225), (3_000_000, 27)],
        duration_s: 10,
        stall_duration: Duration::ZERO,
        has_marked_relay: false,
    }
}

#[test]
fn photos_among_busy_volunteers_take_under_10_s_at_p95() {
    let scenario = Scenario { stall_duration: Duration::from_millis(40), ..create_volunteers_scenario() };
    let figures = run_scenario(1, &scenario);
    assert!(figures.file_ms[&250_000][1] < 10_000 && figures.text_p99_ms < 1000, "{figures:?}");
}

#[test]
fn idle_relays_of_4_mbit_s_serve_each_shard_once() {
    let scenario = Scenario {
        relay_count: 10,
        classes: &[(1.0, 4, 300.0)],
        phone_count: 8,
        text_rate: 1,
        files: vec![(1_500_000, 1)],
        duration_s: 3,
        ..create_volunteers_scenario()
    };
    assert_eq!(run_scenario(1, &scenario).served_percent, 100);
}

/// The small relays alone cannot carry these downloads.
#[test]
fn downloads_use_the_large_relays_as_proxies() {
    let scenario = Scenario {
        relay_count: 20,
        classes: &[(0.4, 100, 4000.0), (0.6, 8, 300.0)],
        phone_count: 200,
        text_rate: 5,
        files: vec![(40_000, 60), (200_000, 140)],
        duration_s: 20,
        ..create_volunteers_scenario()
    };
    let figures = run_scenario(1, &scenario);
    assert!(figures.file_ms[&40_000][0] < 5000 && figures.served_percent <= 110, "{figures:?}");
}

#[test]
fn marked_relay_stores_no_shard() {
    let scenario = Scenario {
        relay_count: 20,
        classes: &[(1.0, 100, 300.0)],
        phone_count: 40,
        text_rate: 1,
        files: vec![(40_000, 20)],
        duration_s: 2,
        has_marked_relay: true,
        ..create_volunteers_scenario()
    };
    assert_eq!(run_scenario(1, &scenario).stored_counts[0], 0);
}
