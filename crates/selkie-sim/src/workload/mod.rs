//! The workload file: its schema, validation and scaling.
//!
//! Each field of [`Workload`] and its parts is a TOML key. Keys with a default are optional.

mod classes;
mod describe;
mod scale;
mod target;
#[cfg(test)]
mod tests;
mod validate;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
pub use classes::RelayClass;
use serde::{Deserialize, Serialize};
pub use target::Target;

/// A network, its members, their traffic, and what goes wrong.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    /// Determines keys, regions, channels, arrivals and random targets.
    #[serde(default)]
    pub seed: u64,
    /// The measured time, which starts after all phones have connected.
    pub duration_s: f64,
    pub network: NetworkSpec,
    pub members: MemberSpec,
    #[serde(default)]
    pub traffic: TrafficSpec,
    /// The checks cover attackers' messages, but the report's counts and latencies do not.
    #[serde(default)]
    pub attacks: Vec<Attack>,
    /// Faults may overlap.
    #[serde(default)]
    pub faults: Vec<Fault>,
}

/// The `[network]` table.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkSpec {
    pub relays: u32,
    /// The first relays are the replicas. The default is 5.
    #[serde(default = "get_default_replica_count")]
    pub registry_replicas: u32,
    #[serde(default)]
    pub latency: Latency,
    /// A lost 1,448-byte segment stalls its connection until a round trip after the next one, or for a round trip plus
    /// 60 ms if none follows. A lost SYN costs 1 s. The mean delay is within 40% of Linux's with BBR.
    #[serde(default)]
    pub loss_percent: f64,
    /// The cores of each relay. By default a relay may use all.
    pub relay_cores: Option<u32>,
    /// The cores of all relays of a machine together, in place of `relay_cores`.
    pub shared_cores: Option<u32>,
    /// For messages and shares. Setting it adds the soak checks and the report's `retention_periods`.
    pub retention_s: Option<u32>,
    /// Each relay writes a file `trace` into `--data-directory` that follows one in so many messages, for
    /// `scripts/time_breakdown.py`.
    pub trace_one_in: Option<NonZeroU32>,
    /// The default is that of `relay.toml`.
    pub disk_budget_mb: Option<NonZeroU32>,
    /// The regions that relays take in turn, as they do the machines of a split run. If it is empty, relays follow the
    /// shares of `workloads/world-rtt.csv`. With one entry for each machine and `latency = "none"`, the machines' real
    /// delays replace the simulated ones.
    #[serde(default)]
    pub relay_regions: Vec<String>,
    /// The same for phones.
    #[serde(default)]
    pub phone_regions: Vec<String>,
    /// The share of the relays in each region, in place of those of `workloads/world-rtt.csv`.
    #[serde(default)]
    pub relay_region_shares: BTreeMap<String, f64>,
    /// In place of `relay_cores` and `disk_budget_mb`.
    #[serde(default)]
    pub relay_classes: Vec<RelayClass>,
    /// The shares of the first relays' bandwidth that have one provider each. Every other relay has a provider of its own.
    #[serde(default)]
    pub provider_shares: Vec<f64>,
    /// The same for owners, drawn independently.
    #[serde(default)]
    pub owner_shares: Vec<f64>,
}

/// The propagation delay of links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Latency {
    #[default]
    None,
    /// The round-trip times of [`crate::world`]. A delay counts from the write, so up to 10 ms of real transit are part
    /// of it.
    World,
}

/// The `[members]` table.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct MemberSpec {
    /// The members of the bulk load.
    pub registered: u32,
    /// The phones that subscribe and send.
    pub online: u32,
    /// A new member registers, sends one message and leaves.
    #[serde(default)]
    pub joins_per_s: f64,
    /// A member withdraws, and then tries to send every 10 s under a root that held it.
    #[serde(default)]
    pub withdrawals_per_s: f64,
    /// A subscriber goes offline for `offline_s` (by default 30), returns and catches up.
    #[serde(default)]
    pub reconnects_per_s: f64,
    #[serde(default = "get_default_offline_s")]
    pub offline_s: f64,
    /// Pairs of seconds and a share of the returns. Such a return reads as many epochs as one after that absence. The
    /// further epochs lie before the run, and are complete and empty.
    #[serde(default)]
    pub absences: Vec<(f64, f64)>,
    /// The share of the online phones that belong to the same member as one other phone. Each has its own channels,
    /// and both have the member's contacts.
    #[serde(default)]
    pub second_device_share: f64,
    /// Further phones, which hold no connection until a push wakes them.
    #[serde(default)]
    pub suspended: u32,
    /// How long a woken phone runs at most. The default is 10.
    #[serde(default = "get_default_awake_s")]
    pub awake_s: f64,
    /// From the gateway to the phone.
    #[serde(default)]
    pub push_delay_ms: u32,
    /// A phone whose last push was lost returns by itself during the drain.
    #[serde(default)]
    pub push_loss_percent: f64,
}

/// The `[traffic]` table.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields, default)]
pub struct TrafficSpec {
    /// Pairs of a size from 8 to 65,536 and its share of the messages. By default every message has 200 bytes.
    pub payload_bytes: Vec<(u32, f64)>,
    /// Pairs of a file's size and its share of the messages, beside which the texts share the rest.
    pub attachments: Vec<(u32, f64)>,
    /// The phones that run the real prover. The others use the setup trapdoor, whose proofs cost relays the same.
    pub real_provers: u32,
    /// The share of the messages whose app calls `prepare` 2 s before it sends. The default is 1.
    pub prepared_share: f64,
    /// Arrivals are open-loop, and come from phones that have quota left.
    pub phases: Vec<Phase>,
    pub channel_classes: Vec<ChannelClass>,
}

impl Default for TrafficSpec {
    fn default() -> Self {
        Self {
            payload_bytes: vec![(200, 1.0)],
            attachments: Vec::new(),
            real_provers: 0,
            prepared_share: 1.0,
            phases: Vec::new(),
            channel_classes: Vec::new(),
        }
    }
}

impl TrafficSpec {
    /// Returns whether the message at `index` in the schedule is prepared. Prepared ones are spread evenly.
    pub fn is_prepared(&self, index: u32) -> bool {
        let count_prepared = |message_count: f64| (message_count * self.prepared_share).floor();
        count_prepared(f64::from(index) + 1.0) > count_prepared(index.into())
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
    #[serde(default)]
    pub kind: ChannelKind,
    pub channels: u32,
    /// The online phones of each channel.
    pub subscribers: u32,
    /// Its suspended phones.
    #[serde(default)]
    pub suspended_subscribers: u32,
    /// The class's part of all messages.
    pub share: f64,
    /// The skew of the traffic among the class's channels.
    #[serde(default)]
    pub zipf: f64,
}

/// How the messages of a [`ChannelClass`] travel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChannelKind {
    #[default]
    Channel,
    /// Through the inboxes of at most two members, and only those send. A single one writes to an absent member.
    Contact,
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
    /// Distinct source addresses, or members if [`AttackKind::needs_members`]. On loopback each bot has its own
    /// address, and every fourth new member shares one with a bot.
    pub sources: u32,
    /// The turns of all sources together. A core makes about 3,000 per second, and the report counts those that could
    /// not start as `skipped`.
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
    /// A bot sends a well-formed proof that does not verify.
    InvalidProof,
    /// A bot sends invalid TLS, frames, field elements, points or seals.
    Malformed,
    /// A bot opens a connection, and drops it or holds it for 5 s.
    ConnectionFlood,
    /// A bot sends eight requests at once.
    SubscriptionFlood,
    /// A member sends an accepted message again, every second one with a re-randomized proof.
    Replay,
    /// A member sends a message in which only the proof is wrong.
    MemberInvalidProof,
    /// A member sends three or more messages under one nullifier, on every side of a partition.
    DoubleSignal,
    /// A member sends 100 messages in one epoch. `rate_per_s` counts messages.
    OverLimit,
    /// A member sends a message in which only the epoch is wrong.
    WrongEpoch,
    /// A bot offers a forged or spent voucher.
    RegistrationFlood,
    /// A `double_signal`, and then messages against older roots, also through an accomplice.
    RemovedMember,
    /// A member subscribes to the 64 busiest channels and never reads.
    SlowSubscriber,
    /// A member sends a valid message to the busiest channel.
    BusyChannel,
    /// A member reads every epoch of the 4,096 busiest channels.
    HistoryReader,
    /// A member sends a valid message of 64 KiB.
    LargeMessage,
    /// A member reserves a random key through any of its targets, always at the same coordinator.
    ReservationFlood,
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
    /// For `partition`: only what the targets send stalls.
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
    /// SIGKILL, and then a restart on the same disk. The page cache survives, so this does not test fsync.
    Kill,
    /// SIGSTOP, and then SIGCONT.
    Pause,
    /// SIGKILL, and then a restart on an empty data directory.
    Wipe,
    /// SIGKILL, and then a restart on a copy of the data directory from before the measured time.
    Rollback,
    /// The targets and their phones are cut off from the rest. Bytes in transit stall as on TCP.
    Partition,
    /// The wall clock is off by `skew_s`.
    ClockSkew,
    /// Writes to the data directory fail.
    DiskFull,
    /// The relay votes for everything, signs receipts without storing, and forges pushes, listings, verdicts, replies
    /// and views.
    Lie,
    /// The operator admits `count` new relays. This shortens the lease to 40 s, and ignores `for_s`.
    Join,
    /// The operator removes the target. This shortens the lease to 40 s, and ignores `for_s`.
    Leave,
    /// Each target is cut off from every other relay, while all phones still reach it.
    Isolate,
    /// The targets restart one at a time over `for_s`, with a test-only next protocol version, which the operator then
    /// activates. Any other relay must stop in its first epoch, and is upgraded then. This shortens the lease to 40 s.
    Upgrade,
}

fn get_default_replica_count() -> u32 {
    5
}

fn get_default_offline_s() -> f64 {
    30.0
}

fn get_default_awake_s() -> f64 {
    10.0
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
