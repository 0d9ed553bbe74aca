//! What `selkie relay init` says about a relay's disk.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use selkie_relay::{Config, compute_sustained_rate};
use selkie_storage::{Disk, FileDisk};
use serde::Serialize;

/// One stored copy, averaged over the sizes of `workloads/peak.toml`.
const AVERAGE_MESSAGE_BYTES: f64 = 1355.0;

#[derive(Serialize)]
pub struct DiskReport {
    budget_mb: u64,
    /// The budget, or the file system's free space if that is less.
    capacity_mb: u64,
    stored_messages_per_s: f64,
}

impl DiskReport {
    pub fn measure(directory: &Path, config: &Config, retention: Duration) -> Result<Self> {
        let budget_mb = u64::from(config.disk_budget_mb.get());
        let capacity_mb = budget_mb.min(FileDisk::open(directory)?.get_free_bytes()? / 1_000_000);
        let stored_messages_per_s = compute_sustained_rate(capacity_mb * 1_000_000, retention) / AVERAGE_MESSAGE_BYTES;
        Ok(Self { budget_mb, capacity_mb, stored_messages_per_s })
    }
}

impl fmt::Display for DiskReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { budget_mb, capacity_mb, stored_messages_per_s } = *self;
        writeln!(formatter, "Its {capacity_mb} MB store {stored_messages_per_s:.1} messages/s on average.")?;
        if capacity_mb < budget_mb {
            writeln!(
                formatter,
                "Warning: the file system's free space is less than the disk budget of {budget_mb} MB."
            )?;
        }
        Ok(())
    }
}
