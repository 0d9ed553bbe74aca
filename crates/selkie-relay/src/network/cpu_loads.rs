//! How busy this relay and the entry stores that answer it are. A load is a percentage of what a relay carries.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::RelayId;

/// A report falls by 100 in this time. A store that gets no writes sends no reports, and must get writes again.
const DECAY_TIME: Duration = Duration::from_secs(50);

#[derive(Default)]
pub(crate) struct CpuLoads {
    /// The uptime at which each report has decayed to 0.
    end_times: BTreeMap<RelayId, Duration>,
}

impl CpuLoads {
    pub fn record_load(&mut self, uptime: Duration, relay_id: RelayId, load_percent: u32) {
        self.end_times.insert(relay_id, uptime + DECAY_TIME * load_percent.min(100) / 100);
    }

    /// Returns 0 for a relay that has reported nothing.
    pub fn get_load_percent(&self, uptime: Duration, relay_id: RelayId) -> u32 {
        let remaining = self.end_times.get(&relay_id).map_or(Duration::ZERO, |time| time.saturating_sub(uptime));
        (remaining * 100).as_millis().div_ceil(DECAY_TIME.as_millis()) as u32
    }
}
