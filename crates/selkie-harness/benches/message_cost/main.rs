//! What a message costs the relays in CPU time, packets and bytes, and how long it takes, on a workload's traffic.
//!
//! Real relay and client state machines run on the harness with world latency. The roles' CPU time is measured, and that
//! of proofs, packets, wake-ups and fsyncs is priced by `costs.rs`. Both occupy the relay's simulated core.
//!
//! The result is lower than real relays' CPU time. The run fails unless each message is accepted and delivered exactly
//! once. `--scale 1` needs up to 40 GB and half an hour of CPU time, on all cores.

mod costs;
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
use selkie_rln::IdentitySecret;
use selkie_sim::plan::{Plan, PlannedMessage, derive_rng};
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
    /// Relative to the repository. Its faults, attacks and later phases are left out.
    #[arg(long, default_value = "workloads/peak.toml")]
    workload: PathBuf,
    /// Multiplies the workload's relays, phones, channels and rates.
    #[arg(long, default_value_t = 0.05)]
    scale: f64,
    /// Spreads the same traffic over this many relays.
    #[arg(long, value_parser = clap::value_parser!(u32).range(5..))]
    relay_count: Option<u32>,
    /// Replaces the default of `cells.max_count`.
    #[arg(long)]
    max_cell_count: Option<u32>,
    /// Sends messages for a few seconds instead of a whole epoch, and extrapolates their cost.
    #[arg(long)]
    short: bool,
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
    /// By phone.
    secrets: Vec<IdentitySecret>,
    phone_regions: Vec<usize>,
    /// By the receiving shard.
    mailboxes: Vec<Mutex<Vec<RemotePacket>>>,
}

fn create_setup(mut workload: Workload, timeline: &Timeline, max_cell_count: Option<u32>) -> Setup {
    let [start_s, end_s] =
        [timeline.load_s.start, timeline.load_s.end].map(|second| f64::from(second - WORKLOAD_START_S));
    let rates = [(start_s, workload.traffic.phases[0].messages_per_s), (end_s, 0.0)];
    workload.traffic.phases = rates.map(|(at_s, messages_per_s)| Phase { at_s, messages_per_s }).into();
    workload.duration_s = f64::from(timeline::EPOCH_S.end - WORKLOAD_START_S);
    let plan = Plan::new(workload);
    let relay_regions = &plan.relay_regions[..plan.topology.relay_count as usize];
    let mut cells = plan_cells(relay_regions);
    cells.max_count = max_cell_count.unwrap_or(cells.max_count);
    let test = TestNetwork::with_edit(relay_regions.len(), |file| {
        (file.first_epoch, file.cells) = (FIRST_EPOCH.0, Some(cells));
        for (relay, &region) in file.relays.iter_mut().zip(relay_regions) {
            relay.region = get_regions()[region].name.into();
        }
    });
    let derive_secret = |member: u32| IdentitySecret::generate(&mut derive_rng(0, "secret", member.into()));
    Setup {
        schedule: plan.build_schedule(timeline::get_wall_time(WORKLOAD_START_S).0),
        secrets: plan.members.online.clone().map(derive_secret).collect(),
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
    let rate = workload.traffic.phases.first().map_or(0.0, |phase| phase.messages_per_s);
    ensure!(rate > 0.0, "the first phase of {} has no messages", options.workload.display());
    println!("{} relays, {} phones, {rate} messages/s", workload.network.relays, workload.members.online);

    let timeline = Timeline::new(options.short);
    let setup = create_setup(workload, &timeline, options.max_cell_count);
    let mut shards: Vec<_> = (0..setup.mailboxes.len())
        .into_par_iter()
        .map(|index| Shard::new(&setup, index, options.trace_file.is_some()))
        .collect();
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
