//! The options that declare who controls and who hosts a relay, and what it may use.

use std::num::NonZeroU32;

use anyhow::{Context, Result, bail, ensure};
use selkie_protocol::{CapacitySection, RelayInfo, RelaySection, wire};

/// The declarations of one relay.
#[derive(clap::Args)]
pub struct Declarations {
    /// Who controls the relay. An owner gets one seat in each cell and group of stores. Without it, the host is the owner
    #[arg(long, value_name = "LABEL", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub owner: Option<String>,
    /// Who hosts the relay, such as AS24940. A provider gets two seats in each. Without it, the subnet is the provider
    #[arg(long, value_name = "LABEL", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub provider: Option<String>,
}

impl Declarations {
    /// Replaces `owner` and `provider` with those that are given.
    pub fn apply_to(&self, owner: &mut String, provider: &mut String) {
        for (declared, label) in [(&self.owner, owner), (&self.provider, provider)] {
            if let Some(declared) = declared {
                label.clone_from(declared);
            }
        }
    }

    /// Fails if `entry` would replace a declaration of `known` without the option for it. Either label can be the outdated one.
    pub fn check_entry(&self, entry: &RelaySection, known: &RelayInfo) -> Result<()> {
        for (kind, declared, label, known_label) in [
            ("owner", &self.owner, &entry.owner, &known.owner),
            ("provider", &self.provider, &entry.provider, &known.provider),
        ] {
            ensure!(
                declared.is_some() || label.is_empty() || known_label.is_empty() || label == known_label,
                "the entry declares the {kind} {label:?}, but the roster has {known_label:?}; pass --{kind} with the right one"
            );
        }
        Ok(())
    }
}

/// Fails if a label of one of the `changed` entries differs only in case from that of another relay, which would split one
/// domain in two. A label that the `known` entries already have is accepted, so that a roster with both can be corrected.
pub fn check_label_case(changed: &[wire::RelayEntry], known: &[wire::RelayEntry]) -> Result<()> {
    fn list_labels(entry: &wire::RelayEntry) -> [&String; 3] {
        [&entry.owner, &entry.provider, &entry.region]
    }
    let unchanged = known.iter().filter(|entry| changed.iter().all(|other| other.public_key != entry.public_key));
    let others = Vec::from_iter(unchanged.chain(changed));
    for (index, kind) in ["owner", "provider", "region"].into_iter().enumerate() {
        for label in changed.iter().map(|entry| list_labels(entry)[index]) {
            let is_variant = |other: &String| other != label && other.eq_ignore_ascii_case(label);
            if known.iter().all(|entry| list_labels(entry)[index] != label)
                && let Some(other) = others.iter().find(|other| is_variant(list_labels(other)[index]))
            {
                bail!(
                    "the {kind} {label:?} differs only in case from {:?} of relay {}, and would count as another; use one spelling",
                    list_labels(other)[index],
                    other.name
                );
            }
        }
    }
    Ok(())
}

/// The parts of a relay's capacity to declare anew.
#[derive(clap::Args)]
pub struct CapacityChanges {
    /// The cores that the relay takes load for
    #[arg(long, value_name = "COUNT")]
    cores: Option<f64>,
    /// The rate at which it may send
    #[arg(long, value_name = "MBIT_S")]
    bandwidth_mbit_s: Option<NonZeroU32>,
    /// The disk space that it may use
    #[arg(long, value_name = "MB")]
    disk_mb: Option<NonZeroU32>,
    /// The most that it may send in any 31 days, or 0 for no limit
    #[arg(long, value_name = "GB")]
    monthly_traffic_gb: Option<u32>,
}

impl CapacityChanges {
    /// Returns a capacity with zero for each absent option, or `None` if all are absent.
    pub fn to_wire(&self) -> Result<Option<wire::Capacity>> {
        let to_millicores =
            |cores| CapacitySection { cores, ..CapacitySection::from_wire(wire::Capacity::DEFAULT) }.to_wire();
        let [bandwidth_mbit_s, disk_mb] =
            [self.bandwidth_mbit_s, self.disk_mb].map(|amount| amount.map_or(0, NonZeroU32::get));
        let changes = wire::Capacity {
            millicores: self.cores.map(to_millicores).transpose()?.map_or(0, |capacity| capacity.millicores),
            bandwidth_kbit_s: (bandwidth_mbit_s.checked_mul(1000))
                .with_context(|| format!("--bandwidth-mbit-s {bandwidth_mbit_s} exceeds {}", u32::MAX / 1000))?,
            disk_mb,
            monthly_traffic_gb: self.monthly_traffic_gb.map_or(0, |limit| if limit == 0 { u32::MAX } else { limit }),
        };
        Ok(Some(changes).filter(|&changes| changes != wire::Capacity::default()))
    }
}

/// The declarations of a first roster.
#[derive(clap::Args)]
pub struct RosterDeclarations {
    /// Give the relays with these names this owner, whatever their entries say. Can be repeated
    #[arg(long, value_name = "LABEL=RELAY,RELAY")]
    owner: Vec<String>,
    /// The same for a provider
    #[arg(long, value_name = "LABEL=RELAY,RELAY")]
    provider: Vec<String>,
}

impl RosterDeclarations {
    /// Fails if an option is malformed, names a relay that `relays` lacks, or if two labels differ only in case.
    pub fn apply_to(&self, relays: &mut [RelaySection]) -> Result<()> {
        set_labels("--owner", &self.owner, relays, |relay| &mut relay.owner)?;
        set_labels("--provider", &self.provider, relays, |relay| &mut relay.provider)?;
        check_label_case(&relays.iter().map(RelaySection::to_wire).collect::<Result<Vec<_>, _>>()?, &[])
    }
}

fn set_labels(
    option: &str,
    values: &[String],
    relays: &mut [RelaySection],
    get_label: impl Fn(&mut RelaySection) -> &mut String,
) -> Result<()> {
    for value in values {
        let parts = value.split_once('=').filter(|(label, _)| !label.is_empty());
        let (label, names) = parts.with_context(|| format!("{option} {value:?} is not LABEL=RELAY,RELAY"))?;
        for name in names.split(',') {
            ensure!(relays.iter().any(|relay| relay.name == name), "{option} {value:?}: no relay is named {name:?}");
            relays.iter_mut().filter(|relay| relay.name == name).for_each(|relay| *get_label(relay) = label.into());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn first_roster_with_two_spellings_of_a_label_is_refused() {
        for (second_label, is_accepted) in [("AS1", true), ("AS2", true), ("as1", false)] {
            let mut relays = TestNetwork::new(5).network.file.relays.clone();
            let provider = vec![format!("AS1={}", relays[0].name), format!("{second_label}={}", relays[1].name)];
            let result = RosterDeclarations { owner: Vec::new(), provider }.apply_to(&mut relays);
            assert_eq!(result.is_ok(), is_accepted, "{second_label}");
        }
    }

    #[test]
    fn changed_relay_takes_a_known_spelling_unless_no_other_relay_has_the_label() {
        let create_entry = |key: u8, owner: &str| wire::RelayEntry {
            public_key: vec![key].into(),
            owner: owner.into(),
            ..Default::default()
        };
        let known = [(1, "alice"), (2, "bob"), (3, "Bob"), (4, "Bob")].map(|(key, owner)| create_entry(key, owner));
        for (key, owner, is_accepted) in [(5, "Alice", false), (1, "Alice", true), (3, "bob", true), (3, "BOB", false)]
        {
            assert_eq!(check_label_case(&[create_entry(key, owner)], &known).is_ok(), is_accepted, "{key}, {owner}");
        }
    }
}
