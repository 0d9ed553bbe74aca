//! The entries of a history other than sends, deliveries and disks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{AttachmentEvent, MemberIndex, MessageKey, PartId, RelayIndex, TimeMs};
use crate::audit::Sample;
use crate::workload::FaultAction;

/// An observation. Add variants at the end: history files store the position.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub enum Event {
    /// A subscriber went offline.
    WentOffline { member: MemberIndex, time_ms: TimeMs },
    /// A subscriber that came back at `returned_ms` is admitted at a proxy.
    Reconnected { member: MemberIndex, returned_ms: TimeMs, time_ms: TimeMs },
    /// A subscriber that came back at `returned_ms` has read what it missed.
    CaughtUp { member: MemberIndex, returned_ms: TimeMs, time_ms: TimeMs },

    /// A new member asked to register.
    RegistrationStarted { member: MemberIndex, time_ms: TimeMs },
    /// The registry answered with the checkpoint at `height`, which contains the member.
    Registered { member: MemberIndex, time_ms: TimeMs, height: u64 },
    /// At the end of the run, the member's leaf was read from the newest tree.
    LeafChecked { member: MemberIndex, is_present: bool },
    /// The registry told a member that its withdrawal is complete.
    Removed { member: MemberIndex, time_ms: TimeMs },

    /// A relay served a signed checkpoint. `digest` is a prefix of its hash.
    CheckpointSeen { height: u64, digest: u64, time_ms: TimeMs, slashed: Vec<MemberIndex> },
    /// A relay accepted a proof against the root of the checkpoint at `height`.
    RootAccepted { relay: RelayIndex, height: u64, time_ms: TimeMs },
    /// A relay refused a member's valid proof because the member is slashed.
    Blocked { relay: RelayIndex, member: MemberIndex, time_ms: TimeMs },

    /// The fault at `index` in the workload hit `relays`. For a partition, `phones` are on their side.
    FaultStarted { index: u32, action: FaultAction, time_ms: TimeMs, relays: Vec<RelayIndex>, phones: Vec<MemberIndex> },
    /// The fault at `index` was undone on `relays`. For `join` their processes started, and for `leave` they stopped.
    FaultEnded { index: u32, time_ms: TimeMs, relays: Vec<RelayIndex> },
    /// A relay process ended although no fault stopped it.
    RelayCrashed { relay: RelayIndex, time_ms: TimeMs, detail: String },

    /// One machine's share of an attack.
    AttackTotals(AttackTotals),
    /// One machine's load generator.
    GeneratorTotals(GeneratorTotals),
    /// One relay's resources.
    RelayUsage(RelayUsage),
    /// The result of a check that ran outside the history checker, such as the privacy audit.
    ExternalCheck { promise: String, name: String, judged_count: u64, violations: Vec<String> },
    /// The operator moved a registry replica to another relay.
    ReplicaReplaced { old_relay: RelayIndex, new_relay: RelayIndex, time_ms: TimeMs },
    /// What the privacy audit saw at one machine's relays.
    AuditSample(Box<Sample>),
    /// The leaves of all members that had registered by now are being read.
    LeafChecksStarted { time_ms: TimeMs },
    /// At the end of the run, a subscriber counts every message that was accepted before `until_ms` as read.
    CursorRead { member: MemberIndex, until_ms: TimeMs },
    /// The bytes of tree data that each sending phone received in one epoch.
    TreeDataFetched { sizes: Vec<u32> },
    /// The client library told its application that an overload holds a message up.
    Deferred { key: MessageKey, time_ms: TimeMs },
    /// One relay's resources in the traffic phase that starts at `start_ms`.
    PhaseUsage { start_ms: TimeMs, usage: RelayUsage },
    /// Messages expire this long after their epoch.
    RetentionShortened { retention_ms: TimeMs },
    /// The size of a relay's data directory, and its resident memory.
    FootprintSampled { relay: RelayIndex, time_ms: TimeMs, disk_bytes: u64, rss_bytes: u64 },
    /// The bytes on a subscriber's connections, both ways, from a return until it had read what it missed.
    ReturnMeasured { byte_count: u32 },
    /// The gateway sent a push for a suspended phone.
    PushEmitted { member: MemberIndex, time_ms: TimeMs },
    /// The bytes on a suspended phone's connections, both ways, while it handled one push.
    WakeUpMeasured { byte_count: u32 },
    /// The shares of its class's limits that a relay used in the 10 s before `time_ms`.
    UtilizationSampled { relay: RelayIndex, time_ms: TimeMs, cores: f64, link: f64, disk: f64 },
    /// Something happened to the file that a message carries.
    Attachment { key: MessageKey, event: AttachmentEvent },
    /// The parts of which a relay's disk has an intact shard at the end of a run with attachments.
    ShardsFound { relay: RelayIndex, part_ids: Vec<PartId> },
    /// The measured time started at this Unix time.
    RunStarted { unix_ms: u64 },
    /// A message was accepted in another epoch than that of its scheduled time.
    EpochChanged { key: MessageKey, epoch: u32 },
    /// A suspended phone ran from `start_ms` to `time_ms`, and its app got `message_count` messages.
    PhoneWoke { member: MemberIndex, start_ms: TimeMs, time_ms: TimeMs, result: WakeResult, message_count: u32 },
}

/// How a suspended phone's push or return ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum WakeResult {
    /// The push service dropped the push.
    PushLost,
    /// The phone was suspended before `handle_push` returned.
    PushTimedOut,
    PushIncomplete,
    PushComplete,
    /// The phone returned, and has every message that was accepted before.
    CaughtUp,
}

/// What an attack did. Floods count here instead of recording each message.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct AttackTotals {
    /// The attack's position in the workload.
    pub index: u32,
    /// Distinct source addresses or members that took part.
    pub source_count: u64,
    pub attempt_count: u64,
    /// Attempts that carried a message which no relay may store, and that are not among the history's sends.
    pub invalid_message_count: u64,
    /// Attempts by result, such as a rejection code.
    pub results: BTreeMap<String, u64>,
}

/// How the load was made.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct GeneratorTotals {
    pub real_proofs: u64,
    pub simulated_proofs: u64,
    /// Arrivals for which no phone had quota left.
    pub not_offered: u64,
    /// The number of sends by how many milliseconds late they were handed to the client library. Each process that
    /// runs phones has one event in which this is not empty.
    pub lag_counts: BTreeMap<u32, u64>,
    pub cpu_ms: u64,
}

/// What one relay used during the measured time or one phase of it, over all its processes.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct RelayUsage {
    pub relay: RelayIndex,
    pub cpu_ms: u64,
    pub max_rss_bytes: u64,
    pub bytes_sent: u64,
    pub verifications: u64,
}

impl RelayUsage {
    /// Returns the increase of each counter since the reading `earlier`.
    pub fn subtract_counters(&self, earlier: &Self) -> Self {
        Self {
            cpu_ms: self.cpu_ms - earlier.cpu_ms,
            bytes_sent: self.bytes_sent - earlier.bytes_sent,
            verifications: self.verifications - earlier.verifications,
            ..*self
        }
    }
}
