//! The registry's types, timing and storage for openraft.

mod group_commit;
pub mod log_store;
pub mod snapshot_store;
mod snapshot_v1;
pub mod state_machine;

use std::fmt;

use openraft::type_config::alias;
use selkie_protocol::{Rejection, wire};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::state::{AttestedOrder, CheckpointOrder, Outcome, with_findings};

openraft::declare_raft_types!(
    /// A node id is a `RelayId`. The relay's links find the address.
    pub Types: D = Command, R = Result<Outcome, Refusal>, NodeId = u32, Node = ()
);

pub type Raft = openraft::Raft<Types, state_machine::StateMachine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = alias::MembershipOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;

/// At most about 150 KB, so that a page of the log does not delay votes on the same link.
pub const MAX_ENTRIES_PER_MESSAGE: usize = 300;
/// Entries kept behind the snapshot: ten minutes at peak.
pub const MIN_RETAINED_ENTRY_COUNT: u64 = 30_000;
/// The same, for a replica that has or is downloading an older snapshot.
pub const MAX_RETAINED_ENTRY_COUNT: u64 = 200_000;

/// A log entry's payload.
#[derive(Clone, Serialize, Deserialize)]
pub enum Command {
    /// As received, so that every replica authenticates it.
    Request(#[serde(with = "codec::protobuf")] wire::RegistryRequest),
    /// Like `DropRelay`, only in version 1 logs.
    UnattestedOrder(CheckpointOrder),
    Handover(#[serde(with = "codec::protobuf")] wire::ReplicaHandover),
    DropRelay {
        relay_id: u32,
    },
    /// Only in the logs of release 0.2.0.
    OrderV1(AttestedOrder),
    /// Raises the checkpoints to version 2.
    OrderV2(AttestedOrder),
    /// The same after an earlier version. Later relocations take no leaf that can have been in use before it.
    UpgradeOrder(AttestedOrder),
    /// As `OrderV2`, with the replicas' findings. It first activates the seat table, unless the directory has one.
    OrderV3(#[serde(with = "with_findings")] AttestedOrder),
}

impl Command {
    /// Returns whether the command appends a checkpoint.
    pub fn creates_checkpoint(&self) -> bool {
        matches!(
            self,
            Self::UnattestedOrder(_) | Self::OrderV1(_) | Self::OrderV2(_) | Self::OrderV3(_) | Self::UpgradeOrder(_)
        )
    }
}

/// openraft logs commands, so only their kind is printed.
impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Request(_) => "Request",
            Self::UnattestedOrder(_)
            | Self::OrderV1(_)
            | Self::OrderV2(_)
            | Self::OrderV3(_)
            | Self::UpgradeOrder(_) => "Order",
            Self::Handover(_) => "Handover",
            Self::DropRelay { .. } => "DropRelay",
        })
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A [`Rejection`] that can pass between replicas.
#[derive(Clone, Serialize, Deserialize)]
pub struct Refusal(#[serde(with = "codec::protobuf")] pub wire::Refusal);

impl From<Rejection> for Refusal {
    fn from(rejection: Rejection) -> Self {
        Self(rejection.into())
    }
}

impl From<Refusal> for Rejection {
    fn from(refusal: Refusal) -> Self {
        refusal.0.into()
    }
}

/// Returns the higher of two votes.
pub fn select_higher_vote(first: Option<Vote>, second: Option<Vote>) -> Option<Vote> {
    if second > first { second } else { first }
}

/// Returns the Raft settings, with which the registry takes writes at round trips of up to 2 s.
pub fn make_config() -> openraft::Config {
    openraft::Config {
        cluster_name: "registry".into(),
        heartbeat_interval: 100,
        // The maximum is also the leader's lease. `replica/election.rs` starts elections long before these timers do.
        election_timeout_min: 2000,
        election_timeout_max: 4000,
        enable_pre_vote: Some(true),
        // A replica with an old disk may have less than it once acknowledged. Its recovery is what makes that safe.
        allow_log_reversion: Some(true),
        backoff: Some("100ms 100ms".into()),
        // The receiver's download outlasts this, and openraft asks again until it is done.
        install_snapshot_timeout: 4000,
        max_payload_entries: MAX_ENTRIES_PER_MESSAGE as u64,
        // A failure inside openraft's snapshot builder stops the node, so the replica saves snapshots itself.
        snapshot_policy: openraft::SnapshotPolicy::Never,
        // It also purges the log itself.
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Default::default()
    }
}
