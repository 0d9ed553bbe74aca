//! Which keys and IP addresses belong to relays.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use selkie_protocol::{Directory, RelayId, RelayInfo};
use selkie_transport::PublicKey;

/// The directory's keys and the relays' IP addresses, for the connections' tasks.
#[derive(Default)]
pub(super) struct KnownRelays {
    relays: HashMap<PublicKey, KnownRelay>,
    /// Those of all relays. Every accepted socket is looked up here.
    addresses: HashSet<IpAddr>,
}

struct KnownRelay {
    id: RelayId,
    /// From the directory and from the network file, where these do not give a DNS name.
    listed_addresses: [Option<IpAddr>; 2],
    /// Where the relay was last seen over IPv4 and over IPv6.
    seen_addresses: [Option<IpAddr>; 2],
}

impl KnownRelays {
    pub(super) fn list_addresses(&self) -> impl Iterator<Item = IpAddr> {
        self.addresses.iter().copied()
    }

    pub(super) fn has_address(&self, address: IpAddr) -> bool {
        self.addresses.contains(&address.to_canonical())
    }

    /// Notes where the holder of `public_key` is, and returns its id if it is in the directory.
    pub(super) fn record_address(&mut self, public_key: &PublicKey, address: IpAddr) -> Option<RelayId> {
        let (relay, address) = (self.relays.get_mut(public_key)?, address.to_canonical());
        let relay_id = relay.id;
        if relay.seen_addresses[usize::from(address.is_ipv6())].replace(address) != Some(address) {
            self.index_addresses();
        }
        Some(relay_id)
    }

    pub(super) fn follow_directory(&mut self, directory: &Directory, file_directory: &Directory) {
        let describe_relay = |relay: &Arc<RelayInfo>| {
            let (id, public_key) = (relay.id, *relay.public_key.as_bytes());
            let listed_addresses = [directory, file_directory]
                .map(|directory| Some(directory.get_address(id)?.parse::<SocketAddr>().ok()?.ip().to_canonical()));
            let seen_addresses = self.relays.get(&public_key).map(|known| known.seen_addresses).unwrap_or_default();
            (public_key, KnownRelay { id, listed_addresses, seen_addresses })
        };
        self.relays = directory.relays().map(describe_relay).collect();
        self.index_addresses();
    }

    fn index_addresses(&mut self) {
        let addresses = self.relays.values().flat_map(|relay| [relay.listed_addresses, relay.seen_addresses]);
        self.addresses = addresses.flatten().flatten().collect();
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn dual_stack_relay_is_known_by_its_listed_address_and_its_last_of_each_family() {
        let network = TestNetwork::with_edit(5, |file| file.relays[0].address = "192.0.2.9:7400".into());
        let (directory, mut known) = (&network.network.genesis, KnownRelays::default());
        known.follow_directory(directory, directory);
        for address in ["192.0.2.1", "::ffff:192.0.2.2", "2001:db8::1"] {
            known.record_address(network.relay_keys[0].public_key().as_bytes(), address.parse().unwrap()).unwrap();
        }
        let addresses = ["192.0.2.1", "192.0.2.2", "2001:db8::1", "::ffff:192.0.2.9"];
        assert_eq!(addresses.map(|address| known.has_address(address.parse().unwrap())), [false, true, true, true]);
    }
}
