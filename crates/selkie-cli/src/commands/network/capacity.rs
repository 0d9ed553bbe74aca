//! What `selkie network status` says about the relays' capacities.

use std::fmt;

use selkie_protocol::{CapacitySection, Checkpoint, RelayInfo, wire};
use serde::{Serialize, Serializer};

use crate::output::render_table;

#[derive(Default, Serialize)]
pub(super) struct CapacityReport {
    /// As the operator has signed it.
    #[serde(serialize_with = "serialize_capacity")]
    declared: wire::Capacity,
    /// What the relay's share of the load follows from.
    #[serde(serialize_with = "serialize_capacity")]
    credited: wire::Capacity,
    /// Why that is less: `new`, `halved` or `own limit`.
    reasons: Vec<&'static str>,
    /// Whether phones avoid the relay, because it is slow or keeps failing.
    pub is_marked: bool,
}

fn serialize_capacity<S: Serializer>(capacity: &wire::Capacity, serializer: S) -> Result<S::Ok, S::Error> {
    CapacitySection::from_wire(*capacity).serialize(serializer)
}

impl CapacityReport {
    pub fn new(relay: &RelayInfo, checkpoint: &Checkpoint) -> Self {
        let wire::Credit { earned, own_limit, growth_epoch } = relay.credit.unwrap_or_default();
        let reasons =
            [earned.map(|_| if growth_epoch == 0 { "new" } else { "halved" }), own_limit.map(|_| "own limit")];
        Self {
            declared: relay.get_declared_capacity(),
            credited: relay.get_credited_capacity(),
            reasons: reasons.into_iter().flatten().collect(),
            is_marked: checkpoint.marked_relay_ids.contains(&relay.id),
        }
    }
}

/// The credit of a relay, for a table.
impl fmt::Display for CapacityReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.reasons[..] {
            [] => formatter.write_str("all"),
            reasons => write!(formatter, "{} ({})", self.credited, reasons.join(", ")),
        }
    }
}

/// Returns a table of the named `relays`, or `None` if all have the default capacity, their full credit and no mark.
pub(super) fn render_capacities<'a>(
    relays: impl Iterator<Item = (&'a str, &'a CapacityReport)> + Clone,
) -> Option<String> {
    let is_default = |report: &CapacityReport| {
        report.declared == wire::Capacity::DEFAULT && report.reasons.is_empty() && !report.is_marked
    };
    let rows = relays.clone().map(|(name, report)| {
        let mark = if report.is_marked { "slow" } else { "-" };
        [format!("  {name}"), report.declared.to_string(), report.to_string(), mark.into()]
    });
    (!relays.into_iter().all(|(_, report)| is_default(report)))
        .then(|| render_table(["CAPACITY", "DECLARED", "CREDITED", "MARK"], rows))
}
