//! Failure domains: the relays that one host, owner or provider can take down or control together.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use crate::{Epoch, RelayInfo, WRITE_QUORUM};

/// What the relays of a failure domain have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DomainKind {
    /// An IPv4 address, an IPv6 /64 or a host name. No declaration separates the relays of one host.
    Host,
    /// As declared, or else the host.
    Owner,
    /// As declared, or else an IPv4 /16, an IPv6 /32 or the parent domain of a host name.
    Provider,
    /// The region of the relay's entry.
    Region,
}

impl DomainKind {
    /// Every kind, in the order of the rules.
    pub const ALL: [Self; 4] = [Self::Host, Self::Owner, Self::Provider, Self::Region];

    /// The most seats that one domain should have in a cell or a group of stores.
    pub const fn max_seats(self) -> usize {
        match self {
            Self::Host | Self::Owner => 1,
            Self::Provider => 2,
            Self::Region => 3,
        }
    }

    /// The kind's name in lowercase.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Host => "host",
            Self::Owner => "owner",
            Self::Provider => "provider",
            Self::Region => "region",
        }
    }
}

/// Returns the host and the subnet of a `host:port`. Replicas must agree, so no name is resolved.
fn parse_address(address: &str) -> (String, String) {
    match address.parse::<SocketAddr>().map(|address| address.ip().to_canonical()) {
        Ok(IpAddr::V4(ip)) => (ip.to_string(), format!("{}/16", Ipv4Addr::from_bits(ip.to_bits() >> 16 << 16))),
        Ok(IpAddr::V6(ip)) => {
            let format_prefix = |length: u32| {
                format!("{}/{length}", Ipv6Addr::from_bits(ip.to_bits() >> (128 - length) << (128 - length)))
            };
            (format_prefix(64), format_prefix(32))
        }
        Err(_) => {
            let name = address.rsplit_once(':').map_or(address, |(name, _)| name);
            let name = name.trim_end_matches('.').to_ascii_lowercase();
            let parent = name.split_once('.').map(|(_, parent)| parent).filter(|parent| parent.contains('.'));
            (name.clone(), parent.unwrap_or(&name).into())
        }
    }
}

impl RelayInfo {
    /// The host, the subnet, and the declared owner and provider that count in `epoch`.
    fn list_labels(&self, epoch: Epoch) -> (String, String, &str, &str) {
        let (address, owner, provider) = match self.former_domains.iter().find(|former| epoch.0 < former.end_epoch) {
            Some(former) => (&former.address, &former.owner, &former.provider),
            None => (&self.address, &self.owner, &self.provider),
        };
        let (host, subnet) = parse_address(address);
        (host, subnet, owner, provider)
    }

    /// Whether the two entries give a relay the same host, owner and provider in `epoch`.
    pub fn has_same_domains(&self, other: &Self, epoch: Epoch) -> bool {
        self.list_labels(epoch) == other.list_labels(epoch)
    }
}

/// Returns the name of each relay's domains in `epoch`, in the order of [`DomainKind::ALL`].
///
/// A relay without a declaration takes that of a relay on its host or in its subnet. Otherwise one declaration would
/// split a domain in two.
pub(crate) fn list_domain_names(relays: &[Arc<RelayInfo>], epoch: Epoch) -> Vec<[String; 4]> {
    let labels = Vec::from_iter(relays.iter().map(|relay| relay.list_labels(epoch)));
    let (mut host_owners, mut subnet_providers) = (BTreeMap::new(), BTreeMap::new());
    for (host, subnet, owner, provider) in &labels {
        for (declared, key, name) in [(&mut host_owners, host, *owner), (&mut subnet_providers, subnet, *provider)] {
            if !name.is_empty() {
                declared.entry(key).and_modify(|first| *first = name.min(*first)).or_insert(name);
            }
        }
    }
    let resolve_name = |name: &str, key: &String, declared: &BTreeMap<&String, &str>| {
        String::from(if name.is_empty() { declared.get(key).copied().unwrap_or(key) } else { name })
    };
    let names = relays.iter().zip(&labels).map(|(relay, (host, subnet, owner, provider))| {
        let (owner, provider) =
            (resolve_name(owner, host, &host_owners), resolve_name(provider, subnet, &subnet_providers));
        [host.clone(), owner, provider, relay.region.clone()]
    });
    names.collect()
}

/// A relay's domains within one roster, each as the index of the first relay in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Domains(pub [u32; 4]);

/// By how many seats a further member takes a group over its limits. The fields are in order of importance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Excess {
    /// Seats from a write quorum on. It keeps one provider from filling a group for the sake of distinct owners.
    pub write_quorum: u32,
    pub owner: u32,
    pub provider: u32,
}

impl Domains {
    /// Numbers the domains of each of `relays` in `epoch`.
    pub fn number_domains(relays: &[Arc<RelayInfo>], epoch: Epoch) -> Vec<Self> {
        let mut first_indices = DomainKind::ALL.map(|_| BTreeMap::new());
        let number_names = |(index, names): (u32, [String; 4])| {
            let mut numbers = [0; 4];
            for ((number, name), first_indices) in numbers.iter_mut().zip(names).zip(&mut first_indices) {
                *number = *first_indices.entry(name).or_insert(index);
            }
            Self(numbers)
        };
        (0..).zip(list_domain_names(relays, epoch)).map(number_names).collect()
    }

    pub fn get_domain(self, kind: DomainKind) -> u32 {
        self.0[kind as usize]
    }

    /// Returns the excess of this relay beside `members`, and that of its region.
    pub fn compute_excess(self, members: &[Self]) -> (Excess, u32) {
        let mut counts = [1u32; 4];
        for member in members {
            (0..4).for_each(|kind| counts[kind] += u32::from(member.0[kind] == self.0[kind]));
        }
        let [host, owner, provider, region] =
            DomainKind::ALL.map(|kind| counts[kind as usize].saturating_sub(kind.max_seats() as u32));
        let write_quorum = counts[..3].iter().map(|count| count.saturating_sub(WRITE_QUORUM as u32 - 1)).sum();
        (Excess { write_quorum, owner: host + owner, provider }, region)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestNetwork;

    #[test]
    fn address_gives_the_host_and_the_subnet_whatever_its_port_or_spelling() {
        for (address, host, subnet) in [
            ("192.0.2.1:7400", "192.0.2.1", "192.0.0.0/16"),
            ("[::ffff:192.0.2.1]:7401", "192.0.2.1", "192.0.0.0/16"),
            ("[2001:DB8:1:2:3:4:5:6]:7400", "2001:db8:1:2::/64", "2001:db8::/32"),
            ("[2001:db8:1:2::7]:1", "2001:db8:1:2::/64", "2001:db8::/32"),
            ("Relay-1.Example.org.:7400", "relay-1.example.org", "example.org"),
            ("example.org:7400", "example.org", "example.org"),
            ("localhost:7400", "localhost", "localhost"),
        ] {
            assert_eq!(parse_address(address), (host.into(), subnet.into()), "{address}");
        }
    }

    #[test]
    fn undeclared_relay_takes_the_declaration_of_its_host_and_its_subnet() {
        let entries = [
            ("192.0.2.1:1", "alice", "acme"),
            ("192.0.2.1:2", "", ""),
            ("192.0.2.1:3", "bob", ""),
            ("192.0.3.1:1", "", ""),
            ("198.51.100.1:1", "", ""),
        ];
        let network = TestNetwork::new(5).network;
        let relays =
            Vec::from_iter(network.genesis.relays().zip(entries).map(|(relay, (address, owner, provider))| {
                let (address, owner, provider) = (address.into(), owner.into(), provider.into());
                Arc::new(RelayInfo { address, owner, provider, ..RelayInfo::clone(relay) })
            }));
        let names = Vec::from_iter(list_domain_names(&relays, Epoch(0)).iter().map(|names| names[1..3].join(" ")));
        assert_eq!(names, ["alice acme", "alice acme", "bob acme", "192.0.3.1 acme", "198.51.100.1 198.51.0.0/16"]);
        let domains = Domains::number_domains(&relays, Epoch(0));
        assert_eq!(domains[2], Domains([0, 2, 0, domains[2].get_domain(DomainKind::Region)]));
    }
}
