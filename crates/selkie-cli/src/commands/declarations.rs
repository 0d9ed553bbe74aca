//! The options that declare who controls and who hosts a relay.

use anyhow::{Context, Result, ensure};
use selkie_protocol::{RelayInfo, RelaySection};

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
