//! `--scale`: the same workload for a smaller or larger network.

use anyhow::{Context, Result, ensure};

use super::Workload;

/// Scaling never shrinks a network below this size.
const MIN_SCALED_RELAY_COUNT: u32 = 9;

impl Workload {
    /// Multiplies every population, channel count and rate by `factor`. No count drops to zero.
    pub fn scale(mut self, factor: f64) -> Result<Self> {
        ensure!(factor.is_finite() && factor > 0.0, "scale = {factor} is not a positive number");
        let scale_count = |count: &mut u32| *count = ((f64::from(*count) * factor).round() as u32).max(1);

        let network = &mut self.network;
        let min_relay_count = network.relays.min(MIN_SCALED_RELAY_COUNT).max(network.registry_replicas);
        scale_count(&mut network.relays);
        network.relays = network.relays.max(min_relay_count);

        let members = &mut self.members;
        scale_count(&mut members.registered);
        scale_count(&mut members.online);
        if members.suspended > 0 {
            scale_count(&mut members.suspended);
        }
        members.joins_per_s *= factor;
        members.withdrawals_per_s *= factor;
        members.reconnects_per_s *= factor;

        self.traffic.phases.iter_mut().for_each(|phase| phase.messages_per_s *= factor);
        self.traffic.channel_classes.iter_mut().for_each(|class| scale_count(&mut class.channels));
        for attack in &mut self.attacks {
            scale_count(&mut attack.sources);
            attack.rate_per_s *= factor;
        }
        self.faults.iter_mut().filter_map(|fault| fault.count.as_mut()).for_each(scale_count);

        self.validate().with_context(|| format!("at scale {factor}"))?;
        Ok(self)
    }
}
