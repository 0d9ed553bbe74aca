//! The `[[network.relay_classes]]` tables.

use std::num::NonZeroU32;

use selkie_protocol::CapacitySection;
use serde::{Deserialize, Serialize};

/// An overstating relay declares this multiple of what it has.
const OVERSTATEMENT_FACTOR: f64 = 10.0;

/// Relays of one size. Each is held to these limits, and declares them.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct RelayClass {
    /// The class's part of the relays.
    pub share: f64,
    /// The relay's main thread pauses while its process has used more CPU time.
    pub cores: f64,
    /// For all that it sends, with the packets' headers.
    pub mbit_s: u32,
    pub disk_gb: f64,
    /// The part of the class that declares and configures ten times what it has.
    #[serde(default)]
    pub overstated_share: f64,
}

impl RelayClass {
    /// Returns what a relay of this class declares.
    pub fn declare_capacity(&self, is_overstated: bool) -> CapacitySection {
        let factor = if is_overstated { OVERSTATEMENT_FACTOR } else { 1.0 };
        let scale_amount = |amount: f64| NonZeroU32::new((amount * factor) as u32).unwrap_or(NonZeroU32::MIN);
        CapacitySection {
            cores: self.cores * factor,
            bandwidth_mbit_s: scale_amount(self.mbit_s.into()),
            disk_mb: scale_amount(self.disk_gb * 1e3),
            monthly_traffic_gb: None,
        }
    }
}
