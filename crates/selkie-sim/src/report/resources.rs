//! What the relays used, and how the load was made.

use serde::{Deserialize, Serialize};

use super::percentiles::{Histogram, Percentiles};
use super::utilization::UtilizationFigures;
use crate::check::soak::{Footprint, list_period_footprints};
use crate::history::{Event, History, RelayUsage, Topology};

/// What the relays used in a period. A maximum or median is over the relays' means.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct RelayLoad {
    /// Of all relays, for each acceptance that arrived in the period. Zero if none did.
    pub relay_cpu_ms_per_message: f64,
    /// The same for the bytes that they sent.
    pub relay_bytes_per_message: f64,
    /// This and the two rates are means over the period, of the busiest or the median relay.
    pub relay_max_cpu_percent: f64,
    pub relay_median_mbit_s: f64,
    pub relay_max_mbit_s: f64,
}

impl RelayLoad {
    pub(super) fn new(usages: &[RelayUsage], duration_s: f64, accepted_per_s: f64) -> Self {
        let cpu_ms = usages.iter().map(|usage| usage.cpu_ms as i64);
        let bytes_sent = usages.iter().map(|usage| usage.bytes_sent as i64);
        let compute_rate = |total: i64| total as f64 / duration_s;
        let compute_cost = |total_per_s: f64| if accepted_per_s > 0.0 { total_per_s / accepted_per_s } else { 0.0 };
        let byte_percentiles = Percentiles::from_iter(bytes_sent.clone());
        Self {
            relay_cpu_ms_per_message: compute_cost(cpu_ms.clone().map(compute_rate).sum()),
            relay_bytes_per_message: compute_cost(bytes_sent.map(compute_rate).sum()),
            relay_max_cpu_percent: compute_rate(cpu_ms.max().unwrap_or(0)) / 10.0,
            relay_median_mbit_s: 8e-6 * compute_rate(byte_percentiles.p50),
            relay_max_mbit_s: 8e-6 * compute_rate(byte_percentiles.max),
        }
    }
}

/// Resource figures over the measured time.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ResourceFigures {
    /// As the kernel reports it. The relays count `relay_bytes_sent` and `verifications` themselves.
    pub relay_cpu_s: f64,
    pub relay_bytes_sent: u64,
    pub verifications: u64,
    #[serde(flatten)]
    pub load: RelayLoad,
    #[serde(flatten)]
    pub utilization: UtilizationFigures,
    pub relay_max_rss_mb: f64,
    /// Without the registry replicas, which hold the whole membership tree.
    pub ordinary_relay_max_rss_mb: f64,
    pub real_proofs: u64,
    pub simulated_proofs: u64,
    /// The latest that a send was handed to the client library. If it is large, the machine was too small.
    pub generator_lag_ms: i64,
    pub generator_lag_percentiles_ms: Percentiles,
    pub generator_cpu_s: f64,
    /// Arrivals for which no phone had quota left.
    pub not_offered: u64,
    pub relays: Vec<RelayUsage>,
    /// Empty unless the workload shortens the retention.
    #[serde(default)]
    pub retention_periods: Vec<Footprint>,
}

impl ResourceFigures {
    pub(super) fn new(topology: &Topology, history: &History, duration_s: f64, accepted_per_s: f64) -> Self {
        let mut figures = Self { retention_periods: list_period_footprints(history), ..Self::default() };
        let mut lags = Histogram::default();
        for event in &history.events {
            match event {
                Event::RelayUsage(usage) => figures.add_relay(usage, usage.relay < topology.replica_count),
                Event::GeneratorTotals(totals) => {
                    figures.real_proofs += totals.real_proofs;
                    figures.simulated_proofs += totals.simulated_proofs;
                    figures.not_offered += totals.not_offered;
                    figures.generator_cpu_s += totals.cpu_ms as f64 / 1e3;
                    totals.lag_counts.iter().for_each(|(lag_ms, count)| lags.add_samples((*lag_ms).into(), *count));
                }
                _ => {}
            }
        }
        figures.utilization = UtilizationFigures::new(history);
        figures.relays.sort_by_key(|usage| usage.relay);
        figures.load = RelayLoad::new(&figures.relays, duration_s, accepted_per_s);
        figures.generator_lag_percentiles_ms = lags.compute_percentiles();
        figures.generator_lag_ms = figures.generator_lag_percentiles_ms.max;
        figures
    }

    fn add_relay(&mut self, usage: &RelayUsage, is_replica: bool) {
        let (cpu_s, rss_mb) = (usage.cpu_ms as f64 / 1e3, usage.max_rss_bytes as f64 / 1e6);
        self.relay_cpu_s += cpu_s;
        self.relay_bytes_sent += usage.bytes_sent;
        self.verifications += usage.verifications;
        self.relay_max_rss_mb = self.relay_max_rss_mb.max(rss_mb);
        if !is_replica {
            self.ordinary_relay_max_rss_mb = self.ordinary_relay_max_rss_mb.max(rss_mb);
        }
        self.relays.push(usage.clone());
    }
}
