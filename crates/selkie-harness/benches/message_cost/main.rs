//! What a message costs the relays in CPU time, packets and bytes, and how long it takes, on a workload's traffic.
//!
//! Real relay and client state machines run on the harness with world latency. The roles' CPU time is measured, and that
//! of proofs, packets, wake-ups and fsyncs is priced by `costs.rs`. Both occupy the relay's simulated core.
//!
//! It has the workload's contacts, second devices, absences, providers and declared capacities. It leaves out suspended phones,
//! push tokens, attachments, attacks and the limits of a relay's class.
//!
//! The result is lower than real relays' CPU time. The run fails unless each message is accepted and delivered exactly
//! once. `--scale 1` needs up to 40 GB and half an hour of CPU time, on all cores.

mod costs;
mod noise;
mod phones;
mod shard;
mod timeline;
mod trace;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use parking_lot::Mutex;
use rayon::prelude::*;
use selkie_protocol::testing::TestNetwork;
use selkie_sim::plan::{Plan, PlannedMessage, format_domain};
use selkie_sim::testbed::Keys;
use selkie_sim::workload::{Phase, Workload};
use selkie_sim::world::{get_regions, plan_cells};

use self::costs::Costs;
use self::phones::Outcomes;
use self::shard::{RemotePacket, Shard};
use self::timeline::{END_S, FIRST_EPOCH, Timeline, WORKLOAD_START_S};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// No packet is faster, so the shards can run this long without hearing from each other.
const LOOKAHEAD: Duration = Duration::from_millis(10);

#[derive(Parser)]
struct Options {
    /// Relative to the repository. Its faults and later phases are left out.
    #[arg(long, default_value = "workloads/peak.toml")]
    workload: PathBuf,
    /// Multiplies the workload's relays, phones, channels and rates.
    #[arg(long, default_value_t = 0.05)]
    scale: f64,
    /// Spreads the same traffic over this many relays.
    #[arg(long, value_parser = clap::value_parser!(u32).range(5..))]
    relay_count: Option<u32>,
    /// Replaces the scaled rate, in messages per second. A short run then needs few phones for a high rate.
    #[arg(long)]
    rate: Option<f64>,
    /// Silences the relays of the largest provider for good, in the middle of the load.
    #[arg(long, conflicts_with = "short")]
    lose_provider: bool,
    /// Replaces the default of `cells.max_count`.
    #[arg(long)]
    max_cell_count: Option<u32>,
    /// Sends messages for a few seconds instead of a whole epoch, and extrapolates their cost.
    #[arg(long)]
    short: bool,
    /// Stalls the relays' machines for this share of their time on average, and gives fsyncs a long tail.
    #[arg(long, default_value_t = 0.0)]
    stolen_share: f64,
    /// Decides which machines lose how much of their time, and when.
    #[arg(long, default_value_t = 0)]
    noise_seed: u64,
    /// Writes the departures of all messages' frames to this file, for `scripts/message_hops.py`.
    #[arg(long)]
    trace_file: Option<PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// What all shards share.
struct Setup {
    plan: Plan,
    schedule: Vec<PlannedMessage>,
    test: TestNetwork,
    keys: Keys,
    lost_relays: Vec<usize>,
    phone_regions: Vec<usize>,
    /// By the receiving shard.
    mailboxes: Vec<Mutex<Vec<RemotePacket>>>,
}

fn create_setup(mut workload: Workload, rate: f64, timeline: &Timeline, options: &Options) -> Setup {
    let [start_s, end_s] =
        [timeline.load_s.start, timeline.load_s.end].map(|second| f64::from(second - WORKLOAD_START_S));
    let rates = [(start_s, rate), (end_s, 0.0)];
    workload.traffic.phases = rates.map(|(at_s, messages_per_s)| Phase { at_s, messages_per_s }).into();
    workload.duration_s = f64::from(timeline::EPOCH_S.end - WORKLOAD_START_S);
    (workload.faults, workload.attacks, workload.traffic.attachments) = Default::default();
    let plan = Plan::new(workload);
    let relay_regions = &plan.relay_regions[..plan.topology.relay_count as usize];
    let mut cells = plan_cells(relay_regions);
    cells.max_count = options.max_cell_count.unwrap_or(cells.max_count);
    let test = TestNetwork::with_edit(relay_regions.len(), |file| {
        (file.first_epoch, file.cells) = (FIRST_EPOCH.0, Some(cells));
        for (index, relay) in file.relays.iter_mut().enumerate() {
            relay.region = get_regions()[relay_regions[index]].name.into();
            relay.owner = format_domain(&plan.topology.owners, index);
            relay.provider = format_domain(&plan.topology.providers, index);
            relay.capacity = plan.relay_sizes.get(index).map(|size| size.declared);
        }
    });
    let is_lost = |&relay: &usize| options.lose_provider && plan.topology.providers[relay] == Some(0);
    Setup {
        schedule: plan.build_schedule(timeline::get_wall_time(WORKLOAD_START_S).0),
        keys: Keys::new(&plan),
        lost_relays: (0..relay_regions.len()).filter(is_lost).collect(),
        phone_regions: plan.members.online.clone().map(|member| plan.members.get_region(member)).collect(),
        mailboxes: (0..rayon::current_num_threads()).map(|_| Mutex::default()).collect(),
        plan,
        test,
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    let workload_file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(&options.workload);
    let mut workload = Workload::load(&workload_file)?.scale(options.scale)?;
    workload.network.relays = options.relay_count.unwrap_or(workload.network.relays);
    let rate = options.rate.or(workload.traffic.phases.first().map(|phase| phase.messages_per_s)).unwrap_or(0.0);
    ensure!(rate > 0.0, "the first phase of {} has no messages", options.workload.display());
    println!("{} relays, {} phones, {rate} messages/s", workload.network.relays, workload.members.online);

    ensure!((0.0..=0.3).contains(&options.stolen_share), "--stolen-share must be from 0 to 0.3");

    let timeline = Timeline::new(options.short);
    let setup = create_setup(workload, rate, &timeline, &options);
    ensure!(!options.lose_provider || !setup.lost_relays.is_empty(), "--lose-provider needs network.provider_shares");
    let mut shards: Vec<_> =
        (0..setup.mailboxes.len()).into_par_iter().map(|index| Shard::new(&setup, index, &options)).collect();
    let (mut total, mut background) = (Costs::default(), Costs::default());
    for second in 0..END_S {
        for _ in 0..1000 / LOOKAHEAD.as_millis() {
            shards.par_iter_mut().for_each(|shard| shard.run_for(LOOKAHEAD));
        }
        for costs in shards.iter_mut().map(|shard| std::mem::take(&mut shard.costs)) {
            total.add_weighted(&costs, timeline.get_weight(second));
            background.add_weighted(&costs, timeline.get_idle_weight(second));
        }
        eprint!("\r{second} of {END_S} s");
    }
    eprintln!();
    if options.short {
        background.print_table("without messages", rate);
    }
    total.print_table("with messages", rate);
    if let Some(path) = &options.trace_file {
        let traces = shards.iter().flat_map(|shard| &shard.phones.trace);
        std::fs::write(path, String::from_iter(traces.map(|trace| &*trace.lines)))?;
    }
    let outcomes: Vec<&Outcomes> = shards.iter().map(|shard| &shard.phones.outcomes).collect();
    phones::report_outcomes(&outcomes)
}
