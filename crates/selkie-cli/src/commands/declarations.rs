//! The options that declare who controls and who hosts a relay, and what it may use.

use std::num::NonZeroU32;

use anyhow::{Context, Result, ensure};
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
    /// Fails if an option is malformed, or names a relay that `relays` lacks.
    pub fn apply_to(&self, relays: &mut [RelaySection]) -> Result<()> {
        set_labels("--owner", &self.owner, relays, |relay| &mut relay.owner)?;
        set_labels("--provider", &self.provider, relays, |relay| &mut relay.provider)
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
