//! How near the relays came to the limits of their classes.

use serde::{Deserialize, Serialize};

use crate::history::{Event, History, RelayIndex, TimeMs};

/// A relay's highest use of one resource.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PeakUtilization {
    pub relay: RelayIndex,
    /// `cores`, `link` or `disk`.
    pub resource: String,
    pub share: f64,
    /// The end of the 10 s in which it was measured.
    pub time_ms: TimeMs,
}

/// Empty without `network.relay_classes`.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct UtilizationFigures {
    /// The largest share of its own cores, link or disk that any relay used for 10 s.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relay_max_utilization: Option<f64>,
    /// Each relay's largest share, highest first.
    pub relay_utilizations: Vec<PeakUtilization>,
}

impl UtilizationFigures {
    pub(super) fn new(history: &History) -> Self {
        let mut peaks = Vec::new();
        for event in &history.events {
            if let &Event::UtilizationSampled { relay, time_ms, cores, link, disk } = event {
                let shares = [("cores", cores), ("link", link), ("disk", disk)];
                peaks.extend(shares.map(|(name, share)| PeakUtilization {
                    relay,
                    resource: name.into(),
                    share,
                    time_ms,
                }));
            }
        }
        peaks.sort_by(|left, right| right.share.total_cmp(&left.share));
        let mut relays = std::collections::BTreeSet::new();
        peaks.retain(|peak| relays.insert(peak.relay));
        Self { relay_max_utilization: peaks.first().map(|peak| peak.share), relay_utilizations: peaks }
    }
}
