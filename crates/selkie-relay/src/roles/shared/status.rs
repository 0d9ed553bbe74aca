//! What the other roles have last reported about the relay, which the proxy shows to phones and operators.

use std::collections::BTreeSet;
use std::time::Duration;

use selkie_protocol::{Epoch, RelayId, wire};

/// The store's state at its last timeout.
#[derive(Clone, Default)]
pub(crate) struct StoreStatus {
    /// See [`crate::Relay::get_repair_backlog`].
    pub repair_backlog_epochs: u64,
    /// The epochs of the repair backlog that wait only for one unreachable relay. The statistics leave them out.
    pub blocked_epochs: u64,
    /// See [`crate::Relay::get_custody`].
    pub custody: wire::CustodyReport,
    /// As `View.rollback_ranges`.
    pub rollback_ranges: Vec<wire::RollbackRange>,
    /// As `Statistics.lost_end_epoch`.
    pub lost_end_epoch: Epoch,
}

/// The shards of attachments that a relay holds.
#[derive(Clone, Debug, Default)]
pub struct ShardStatus {
    /// The oldest epoch that has one.
    pub first_epoch: Option<Epoch>,
    /// The size of their files.
    pub stored_bytes: u64,
    /// How far they are ahead of the rate that the spare disk sustains, from 0 to 1.
    pub pressure: f64,
    /// The epoch after the last one of which it lacks shards that it had, or 0.
    pub lost_end_epoch: Epoch,
    /// The epochs with lost shards that it has not tried to rebuild yet.
    pub repair_backlog_epochs: u64,
    /// As `Statistics.degraded_shard_epochs`.
    pub degraded_epochs: u64,
    /// As `Statistics.unconfirmed_holder_ids`.
    pub unconfirmed_holder_ids: BTreeSet<RelayId>,
    /// The uptime at which it has last started to read back the shards that await an audit.
    pub verification_time: Option<Duration>,
}

#[derive(Clone, Default)]
pub(crate) struct Status {
    pub store: StoreStatus,
    pub shards: ShardStatus,
    /// Whether an error or a conflict has stopped the relay's registry replica.
    pub has_replica_failed: bool,
    /// Whether other relays fail to dial this one.
    pub is_undialable: bool,
}
