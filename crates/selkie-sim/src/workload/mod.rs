//! The workload file: its schema, validation and scaling. `docs/simulator.md` describes each key.

mod describe;
mod scale;
mod target;
#[cfg(test)]
mod tests;
mod validate;

use std::num::NonZeroU32;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
pub use target::Target;

/// A network, its members, their traffic, and what goes wrong.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    /// The measured time, which starts after all phones have connected.
    pub duration_s: f64,
    pub network: NetworkSpec,
    pub members: MemberSpec,
    #[serde(default)]
    pub traffic: TrafficSpec,
    #[serde(default)]
    pub attacks: Vec<Attack>,
    #[serde(default)]
    pub faults: Vec<Fault>,
}

/// The `[network]` table.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkSpec {
    pub relays: u32,
    #[serde(default = "get_default_replica_count")]
    pub registry_replicas: u32,
    #[serde(default)]
    pub latency: Latency,
    #[serde(default)]
    pub loss_percent: f64,
    pub relay_cores: Option<u32>,
    pub shared_cores: Option<u32>,
    /// For messages and shares.
    pub retention_s: Option<u32>,
    pub disk_budget_mb: Option<NonZeroU32>,
    /// The regions that relays and phones take in turn, as they do the machines of a split run. Empty: by the shares.
    #[serde(default)]
    pub relay_regions: Vec<String>,
    #[serde(default)]
    pub phone_regions: Vec<String>,
}

/// The propagation delay of links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Latency {
    #[default]
    None,
    /// The round-trip times of [`crate::world`].
    World,
}

/// The `[members]` table.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct MemberSpec {
    pub registered: u32,
    pub online: u32,
    #[serde(default)]
    pub joins_per_s: f64,
    #[serde(default)]
    pub withdrawals_per_s: f64,
    #[serde(default)]
    pub reconnects_per_s: f64,
    #[serde(default = "get_default_offline_s")]
    pub offline_s: f64,
}

/// The `[traffic]` table.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields, default)]
pub struct TrafficSpec {
    /// Pairs of a size and its share of the messages.
    pub payload_bytes: Vec<(u32, f64)>,
    pub real_provers: u32,
    pub phases: Vec<Phase>,
    pub channel_classes: Vec<ChannelClass>,
}

impl Default for TrafficSpec {
    fn default() -> Self {
        Self { payload_bytes: vec![(200, 1.0)], real_provers: 0, phases: Vec::new(), channel_classes: Vec::new() }
    }
}

/// A Poisson arrival rate that lasts until the next phase.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    #[serde(default)]
    pub at_s: f64,
    pub messages_per_s: f64,
}

/// Channels of one size.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ChannelClass {
    pub name: String,
    pub channels: u32,
    pub subscribers: u32,
    pub share: f64,
    #[serde(default)]
    pub zipf: f64,
}

/// One `[[attacks]]` entry.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Attack {
    pub kind: AttackKind,
    #[serde(default)]
    pub at_s: f64,
    /// If unset, the attack lasts until the measured time ends.
    pub for_s: Option<f64>,
    /// Distinct source addresses, or members if [`AttackKind::needs_members`].
    pub sources: u32,
    pub rate_per_s: f64,
    #[serde(default)]
    pub target: Target,
}

impl Attack {
    /// Returns when the attack ends, in a workload of `duration_s`.
    pub fn get_end_s(&self, duration_s: f64) -> f64 {
        self.for_s.map_or(duration_s, |for_s| duration_s.min(self.at_s + for_s))
    }

    /// Returns how many registered members the attack needs. Each removed member has an accomplice.
    pub fn count_members(&self) -> u32 {
        match self.kind {
            AttackKind::RemovedMember => 2 * self.sources,
            kind if kind.needs_members() => self.sources,
            _ => 0,
        }
    }
}

/// What an abusive client does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AttackKind {
    InvalidProof,
    Malformed,
    ConnectionFlood,
    SubscriptionFlood,
    Replay,
    MemberInvalidProof,
    DoubleSignal,
    OverLimit,
    WrongEpoch,
    RegistrationFlood,
    RemovedMember,
    SlowSubscriber,
    BusyChannel,
    HistoryReader,
    LargeMessage,
}

impl AttackKind {
    /// Returns whether each source is a registered member.
    pub fn needs_members(self) -> bool {
        use AttackKind::*;
        !matches!(self, InvalidProof | Malformed | ConnectionFlood | SubscriptionFlood | RegistrationFlood)
    }
}

/// One `[[faults]]` entry.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub action: FaultAction,
    #[serde(default)]
    pub at_s: f64,
    /// If unset, the fault is never undone.
    pub for_s: Option<f64>,
    /// Set for every action but `join`.
    pub target: Option<Target>,
    /// For `partition`: only what the targets send is lost.
    #[serde(default)]
    pub one_way: bool,
    /// For `lie`: the seed also decides which frames are dropped, repeated, delayed, padded and mutated.
    #[serde(default)]
    pub tamper: bool,
    /// For `clock_skew`.
    pub skew_s: Option<f64>,
    /// For `join`.
    pub count: Option<u32>,
}

/// What happens to each target relay. Add variants at the end: history files store the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Pause,
    Wipe,
    Rollback,
    Partition,
    ClockSkew,
    DiskFull,
    Lie,
    Join,
    Leave,
    Isolate,
}

fn get_default_replica_count() -> u32 {
    5
}

fn get_default_offline_s() -> f64 {
    30.0
}

impl Workload {
    /// Parses and validates the text of a workload file.
    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }

    /// Reads the workload file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("{} is not a valid workload", path.display()))
    }

    /// Returns the connections per second of all attacks without stake together.
    pub fn get_flood_rate(&self) -> f64 {
        self.attacks.iter().filter(|attack| !attack.kind.needs_members()).map(|attack| attack.rate_per_s).sum()
    }

    /// Returns the seconds of each traffic phase that has a part in the measured time.
    pub fn list_phase_periods(&self) -> impl Iterator<Item = Range<f64>> {
        let starts = self.traffic.phases.iter().map(|phase| phase.at_s.min(self.duration_s));
        let ends = starts.clone().skip(1).chain([self.duration_s]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|period| !period.is_empty())
    }

    /// Returns whether any fault has one of `actions`.
    pub fn has_fault(&self, actions: &[FaultAction]) -> bool {
        self.faults.iter().any(|fault| actions.contains(&fault.action))
    }
}
