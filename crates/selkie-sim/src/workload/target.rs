//! The `target` of an attack or fault.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::world::{self, RegionIndex};

/// A rule that selects relays.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    /// `all`.
    #[default]
    All,
    /// `random:N`.
    Random(u32),
    /// `random:N%`.
    RandomPercent(f64),
    /// `region:NAME[,NAME]`.
    Regions(Vec<RegionIndex>),
    /// `registry_leader`.
    RegistryLeader,
    /// `registry:N`: this many registry replicas.
    Registry(u32),
    /// `busiest:N`: this many relays with the most traffic at that moment.
    Busiest(u32),
    /// `provider:N`: the relays of this entry of `provider_shares`, counted from 1.
    Provider(u32),
    /// `owner:N`: the same for `owner_shares`.
    Owner(u32),
}

impl FromStr for Target {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_count = |count: &str| {
            let count = count.parse().ok().filter(|count| *count > 0);
            count.with_context(|| format!("target `{text}` needs a positive integer"))
        };
        let parse_region = |name: &str| {
            let names: Vec<_> = world::get_regions().iter().map(|region| region.name).collect();
            world::find_region(name.trim())
                .with_context(|| format!("unknown region `{name}`, expected one of {}", names.join(", ")))
        };
        Ok(match text.split_once(':') {
            None if text == "all" => Self::All,
            None if text == "registry_leader" => Self::RegistryLeader,
            Some(("random", percent)) if percent.ends_with('%') => {
                let percent: f64 = percent[..percent.len() - 1].parse().unwrap_or(f64::NAN);
                ensure!(percent > 0.0 && percent <= 100.0, "target `{text}` needs a percentage above 0 and up to 100");
                Self::RandomPercent(percent)
            }
            Some(("random", count)) => Self::Random(parse_count(count)?),
            Some(("registry", count)) => Self::Registry(parse_count(count)?),
            Some(("busiest", count)) => Self::Busiest(parse_count(count)?),
            Some(("provider", number)) => Self::Provider(parse_count(number)?),
            Some(("owner", number)) => Self::Owner(parse_count(number)?),
            Some(("region", names)) => Self::Regions(names.split(',').map(parse_region).collect::<Result<_>>()?),
            _ => bail!(
                "unknown target `{text}`, expected all, random:N, random:N%, region:NAME[,NAME], registry_leader, \
                 registry:N, busiest:N, provider:N or owner:N"
            ),
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::All => write!(formatter, "all"),
            Self::Random(count) => write!(formatter, "random:{count}"),
            Self::RandomPercent(percent) => write!(formatter, "random:{percent}%"),
            Self::Regions(regions) => {
                let names: Vec<_> = regions.iter().map(|index| world::get_regions()[*index].name).collect();
                write!(formatter, "region:{}", names.join(","))
            }
            Self::RegistryLeader => write!(formatter, "registry_leader"),
            Self::Registry(count) => write!(formatter, "registry:{count}"),
            Self::Busiest(count) => write!(formatter, "busiest:{count}"),
            Self::Provider(number) => write!(formatter, "provider:{number}"),
            Self::Owner(number) => write!(formatter, "owner:{number}"),
        }
    }
}

impl TryFrom<String> for Target {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}
