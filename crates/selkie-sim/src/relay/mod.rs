//! `selkie-sim relay`: the real relay, in an environment whose faults its parent switches through standard input.
//!
//! The production program has none of this code.

mod disk;
mod environment;
mod liar;
mod throttle;
mod trace;

use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};

use anyhow::Result;
use environment::FaultEnvironment;
pub use liar::{Liar, LieMode, TamperSettings, sign_false_vote};
use selkie_relay::Config;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use trace::SharedTrace;
pub use trace::{get_trace_key, visit_hops};

use crate::audit::Tap;
use crate::history::RelayIndex;
use crate::link::Partitions;
use crate::workload::{NetworkSpec, RelayClass};
use crate::world::RegionIndex;

/// What stays the same over all starts of a relay. It is a JSON file beside the relay's configuration.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct RelaySettings {
    pub index: RelayIndex,
    pub network: NetworkSpec,
    /// The id and region of every relay of the plan, by index.
    pub relays: Vec<(u32, RegionIndex)>,
    /// The cores that the process may use. Empty: all.
    pub cores: Vec<usize>,
    /// The limits that it is held to.
    pub class: Option<RelayClass>,
    /// Whether the workload has a `lie` fault, for which the relay must watch its frames from the start.
    pub may_lie: bool,
    /// The workload's.
    pub seed: u64,
}

impl RelaySettings {
    /// Returns the path of the settings that go with `config_file`.
    pub fn get_path(config_file: &Path) -> PathBuf {
        config_file.with_file_name("sim.json")
    }
}

/// The faults in force at a relay. The parent writes one JSON line for each change.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Conditions {
    pub partitions: Partitions,
    pub skew_ms: i64,
    pub is_disk_full: bool,
    pub lie_mode: LieMode,
    /// Whether the process supports the test-only next protocol version. It is read only at the start.
    pub is_upgraded: bool,
}

/// What a relay tells its parent, as JSON lines. No check relies on it.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Status {
    pub is_ready: bool,
    pub sent_bytes: u64,
    pub link_bytes: u64,
    pub verified_proofs: u64,
}

/// The conditions, shared by the thread that reads them and the relay's threads.
#[derive(Clone)]
struct SharedConditions(Arc<RwLock<Conditions>>);

impl SharedConditions {
    fn read<T>(&self, select: impl FnOnce(&Conditions) -> T) -> T {
        select(&self.0.read().expect("no thread panics while it holds the conditions"))
    }

    fn replace(&self, conditions: Conditions) {
        *self.0.write().expect("no thread panics while it holds the conditions") = conditions;
    }
}

/// Runs the relay of `config_file` until SIGTERM. `conditions` is the JSON of those in force at the start.
pub fn run_relay(config_file: &Path, conditions: &str, tap: Tap) -> Result<()> {
    let settings: RelaySettings = serde_json::from_slice(&fs_err::read(RelaySettings::get_path(config_file))?)?;
    if !settings.cores.is_empty() {
        crate::testbed::pin_thread(&settings.cores)?;
    }
    let conditions = SharedConditions(Arc::new(RwLock::new(serde_json::from_str(conditions)?)));
    if conditions.read(|conditions| conditions.is_upgraded) {
        selkie_protocol::enable_test_version();
    }
    let updated = conditions.clone();
    selkie_devnet::follow_parent(move |line| {
        updated.replace(serde_json::from_str(&line).expect("the parent writes JSON"))
    });

    let config = Config::load(config_file)?;
    let trace = SharedTrace::create(&config, &settings, &config_file.with_file_name("trace"))?;
    let environment = Arc::new(FaultEnvironment::new(&config, settings, conditions, tap, trace)?);
    selkie_relay::build_runtime()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        Ok(selkie_relay::run(config, environment, async move { _ = terminate.recv().await }).await?)
    })
}
