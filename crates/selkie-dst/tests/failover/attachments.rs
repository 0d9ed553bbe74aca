//! Attachments get the bandwidth that texts leave.

use std::time::Duration;

use rand::RngExt;
use rayon::prelude::*;
use selkie_client::{DownloadState, OutgoingFile, SourceFile};
use selkie_harness::Model;
use selkie_protocol::{CapacitySection, wire};
use selkie_sim::plan::{draw_sizes, list_relay_regions};
use selkie_sim::workload::Workload;

use crate::bottlenecks::Bottlenecks;
use crate::compute_p99;
use crate::network::{CHANNEL_SIZE, Network, Preparation, SECOND};

const RELAY_COUNT: usize = 30;
/// The first half sends the texts and the second the files. All of them receive both.
const PHONE_COUNT: usize = 400;
/// Texts per second.
const RATE: u32 = 100;
const DURATION_S: u32 = 12;
/// The files beside 1,000 messages of `workloads/volunteers.toml`.
const FILE_COUNTS: [(usize, usize); 3] = [(50_000, 15), (250_000, 25), (3_000_000, 3)];

#[derive(Clone, Copy, Debug)]
enum Links {
    /// Each relay has and declares this many Mbit/s.
    Equal(u32),
    /// Those of `workloads/unequal-relays.toml`, from 5 to 500 Mbit/s. A tenth of the relays declare too much.
    Unequal,
}

fn start_network(seed: u64, links: Links) -> Network {
    let workload = Workload::parse(include_str!("../../../../workloads/unequal-relays.toml")).unwrap();
    let (capacities, mbit_s): (Vec<_>, Vec<_>) = match links {
        Links::Equal(mbit_s) => {
            let capacity = wire::Capacity { bandwidth_kbit_s: 1000 * mbit_s, ..wire::Capacity::DEFAULT };
            [(Some(CapacitySection::from_wire(capacity)), mbit_s); RELAY_COUNT].into_iter().unzip()
        }
        Links::Unequal => {
            let sizes = draw_sizes(seed, &workload.network, RELAY_COUNT);
            sizes.iter().map(|size| (Some(size.declared), size.class.mbit_s)).unzip()
        }
    };
    let regions = list_relay_regions(&workload.network, RELAY_COUNT);
    let mut network = Network::start_with_capacities(&capacities, &regions, PHONE_COUNT, seed, None);
    (network.preparation, network.payload_lengths) = (Preparation::ForOwnChannel, vec![200]);
    network.bottlenecks = Bottlenecks::limit_each_link(mbit_s.into_iter().map(f64::from));
    network
}

/// Sends `load_factor` times the files of [`FILE_COUNTS`] beside the texts, and waits until each subscriber has all.
/// Returns the texts' p99, the relays' mean Mbit/s out meanwhile, and the seconds that the files take beyond the texts.
fn measure_load(seed: u64, links: Links, load_factor: usize) -> (u128, usize, usize) {
    let (mut network, directory) = (start_network(seed, links), tempfile::tempdir().unwrap());
    network.download_directory = directory.path().into();
    let sizes = FILE_COUNTS
        .iter()
        .flat_map(|&(size, count)| vec![size; count * load_factor * (RATE * DURATION_S) as usize / 1000]);
    let rng = network.streams.get_rng("files", 0);
    let mut files = Vec::from_iter(sizes.map(|size| ((SECOND * DURATION_S).mul_f64(rng.random()), size)));
    files.sort_unstable();
    for (size, _) in FILE_COUNTS {
        std::fs::write(directory.path().join(size.to_string()), vec![7; size]).unwrap();
    }
    network.start_traffic(0..PHONE_COUNT / 2, RATE, DURATION_S);
    let start_time = network.harness.now();
    for (index, &(time, size)) in files.iter().enumerate() {
        network.advance_time((start_time + time).saturating_sub(network.harness.now()));
        let file = SourceFile::read(&OutgoingFile::new(directory.path().join(size.to_string()))).unwrap();
        let invite = network.invites[index % network.invites.len()].clone();
        let phone = PHONE_COUNT / 2 + index % (PHONE_COUNT / 2);
        network.update_phone(phone, |core, now| core.send_file_to(now, &invite, file).unwrap());
    }
    network.advance_time((start_time + SECOND * DURATION_S).saturating_sub(network.harness.now()));
    let relay_bytes =
        network.bottlenecks.sender_bytes.iter().filter(|(node, _)| matches!(node, selkie_harness::Node::Relay(_)));
    let mbit_s = relay_bytes.map(|(_, bytes)| bytes).sum::<usize>() / (125_000 * RELAY_COUNT * DURATION_S as usize);
    let is_finished = |_: &usize| {
        network.advance_time(Duration::from_secs(1));
        let downloads = network.downloads.clone();
        let is_saved = |(phone, id, _)| {
            matches!(
                network.update_phone(phone, |core, _| core.get_download(id).unwrap().state),
                DownloadState::Saved { .. }
            )
        };
        downloads.len() == CHANNEL_SIZE * files.len() && downloads.into_iter().all(is_saved)
    };
    let extra_s = (1..180).find(is_finished).expect("every subscriber gets every file");
    network.advance_time(SECOND * 3);
    (compute_p99(&network.take_latencies().concat()), mbit_s, extra_s)
}

/// Each run takes 10 s, so there is one seed unless `FILE_LOAD_SEEDS` gives their number.
fn check_p99(links: Links, load_factor: usize, seed: u64, max_percent: u128) {
    let seeds = std::env::var("FILE_LOAD_SEEDS").map_or(seed..=seed, |count| 1..=count.parse().unwrap());
    let measure_seed = |seed| rayon::join(|| measure_load(seed, links, 0), || measure_load(seed, links, load_factor));
    let results: Vec<_> = seeds.into_par_iter().map(measure_seed).collect();
    println!("{links:?} without and with {load_factor} times the files, as (p99, Mbit/s, seconds): {results:?}");
    assert!(results.iter().all(|(without, with)| 100 * with.0 <= max_percent * without.0), "{results:?}");
}

#[test]
fn files_raise_the_p99_of_texts_by_at_most_a_tenth() {
    let cases = [(Links::Equal(20), 1), (Links::Equal(20), 4), (Links::Unequal, 1), (Links::Unequal, 4)];
    cases.into_par_iter().for_each(|(links, load_factor)| check_p99(links, load_factor, 1, 110));
}

/// Bounds a known issue that depends on chance. This seed has given 8 to 16%.
#[test]
fn four_times_the_files_raise_the_p99_beside_overstating_relays_by_at_most_a_fifth() {
    check_p99(Links::Unequal, 4, 3, 120);
}

/// One relay of this seed has 20 Mbit/s and declares 200, so its budgets for shards allow bursts that fill its link.
#[test]
#[should_panic(expected = "known issue: files")]
fn known_issue_files_raise_the_p99_beside_an_overstating_relay_by_over_a_tenth() {
    let (without, with) = rayon::join(|| measure_load(4, Links::Unequal, 0), || measure_load(4, Links::Unequal, 4));
    assert!(10 * with.0 <= 11 * without.0, "known issue: files raise the p99 from {} to {} ms", without.0, with.0);
}
