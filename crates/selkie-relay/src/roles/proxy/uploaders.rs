//! Divides a rate among the connections that upload shards. A proxy cannot pace what it receives, so their phones do.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::RelayInfo;

use super::ConnectionId;

/// A connection counts for this long after each shard.
const ACTIVE_PERIOD: Duration = Duration::from_secs(1);
/// A congested proxy divides the rate by this.
const CONGESTION_DIVISOR: u32 = 4;
/// Bounds the work for each shard.
const MAX_UPLOADERS: usize = 256;

/// The end of each connection's period, and the rate that it was last told.
#[derive(Default)]
pub(super) struct Uploaders(BTreeMap<ConnectionId, (Duration, u32)>);

impl Uploaders {
    /// Notes a shard from `id`, and returns its rate if the phone may not know that.
    pub fn record_shard(
        &mut self,
        uptime: Duration,
        id: ConnectionId,
        proxy: &RelayInfo,
        is_congested: bool,
    ) -> Option<u32> {
        let previous_rate = self.0.remove(&id).map(|(_, rate)| rate);
        self.0.retain(|_, (end_time, _)| uptime < *end_time);
        let rate = proxy.compute_upload_rate(self.0.len() + 1) / if is_congested { CONGESTION_DIVISOR } else { 1 };
        if self.0.len() < MAX_UPLOADERS {
            self.0.insert(id, (uptime + ACTIVE_PERIOD, rate));
        }
        (previous_rate != Some(rate)).then_some(rate)
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::wire;

    use super::*;

    #[test]
    fn each_uploader_learns_of_every_change() {
        let capacity = Some(wire::Capacity { bandwidth_kbit_s: 32_000, ..wire::Capacity::DEFAULT });
        let proxy = RelayInfo { capacity, ..RelayInfo::clone(&TestNetwork::new(5).roster().relays()[0]) };
        let mut uploaders = Uploaders::default();
        let rates = [(0, 1), (100, 1), (200, 2), (300, 1), (400, 2), (1350, 2), (1450, 2)].map(|(time_ms, id)| {
            uploaders.record_shard(Duration::from_millis(time_ms), ConnectionId(id), &proxy, time_ms > 1400)
        });
        assert_eq!(rates, [Some(1_250_000), None, Some(800_000), Some(800_000), None, Some(1_250_000), Some(312_500)]);
    }
}
