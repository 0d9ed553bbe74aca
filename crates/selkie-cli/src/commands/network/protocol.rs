//! The `protocol` line of `selkie network status`: the active version, and the relays that lag.

use std::fmt;

use selkie_protocol::{Directory, Epoch};
use serde::Serialize;

use super::status::RelayReport;
use crate::output::describe_epoch;

#[derive(Serialize)]
pub(super) struct ProtocolReport {
    pub active_version: u32,
    /// A version that the operator has activated from a later epoch.
    scheduled: Option<Activation>,
    /// The highest version that is activated, or that any relay supports.
    pub newest_version: u32,
    /// The relays that lack `newest_version`. One that does not answer is not among them.
    lagging_relays: Vec<String>,
}

#[derive(Serialize)]
struct Activation {
    version: u32,
    first_epoch: u64,
}

impl ProtocolReport {
    pub fn new(directory: &Directory, epoch: Epoch, relays: &[RelayReport]) -> Self {
        let (version, first_epoch) = directory.versions().get_newest();
        let newest_version = relays.iter().filter_map(|relay| relay.max_protocol_version).fold(version, u32::max);
        let lagging_relays = relays.iter().filter(|relay| relay.lacks_version(newest_version));
        Self {
            active_version: directory.versions().get_version(epoch),
            scheduled: (first_epoch > epoch).then_some(Activation { version, first_epoch: first_epoch.0 }),
            newest_version,
            lagging_relays: lagging_relays.map(|relay| relay.name.clone()).collect(),
        }
    }
}

impl fmt::Display for ProtocolReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { active_version, scheduled, newest_version, lagging_relays } = self;
        write!(formatter, "version {active_version}")?;
        if let Some(Activation { version, first_epoch }) = scheduled {
            write!(formatter, "; version {version} starts at {}", describe_epoch(Epoch(*first_epoch)))?;
        }
        if !lagging_relays.is_empty() {
            write!(formatter, "; these relays lack version {newest_version}: {}", lagging_relays.join(", "))?;
        } else if scheduled.is_none() && newest_version > active_version {
            write!(formatter, "; every relay that answers supports version {newest_version}")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn report_names_the_relays_that_lack_the_newest_version() {
        let directory = TestNetwork::new(5).network.genesis.clone();
        let describe_relays = |relays: [(&'static str, Option<u32>); 3]| {
            let reports = Vec::from_iter(["a", "b", "c"].iter().zip(relays).map(|(name, (state, version))| {
                let mut report = RelayReport::default();
                (report.name, report.state, report.max_protocol_version) = (name.to_string(), state, version);
                report
            }));
            ProtocolReport::new(&directory, Epoch(9), &reports).to_string()
        };
        assert_eq!(describe_relays([("ready", Some(4)), ("ready", Some(4)), ("unreachable", None)]), "version 4");
        assert_eq!(
            describe_relays([("ready", Some(4)), ("ready", Some(5)), ("incompatible", None)]),
            "version 4; these relays lack version 5: a, c"
        );
        assert_eq!(describe_relays([("ready", Some(5)); 3]), "version 4; every relay that answers supports version 5");
    }
}
