//! Recent resource use by address prefix, in fixed memory.

use std::{
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    time::Duration,
};

/// Counters per level. 200,000 sources leave about half of them untouched, and a source is scored by the lower of two.
const COUNTER_COUNT: usize = 1 << 19;
/// How often the runtime calls [`UsageTable::halve_counters`].
pub(super) const USAGE_HALF_LIFE: Duration = Duration::from_secs(30);
/// A host's own use weighs this many times as much as its neighbors'.
const HOST_WEIGHT: u32 = 8;
/// A connection counts as this many requests, so that the few requests of a registration do not make the new member's
/// next connection look like a bot's.
const CONNECTION_WEIGHT: u16 = 4;

/// Where a connection comes from, as values derived with a per-process key. It cannot be printed.
#[derive(Clone, Copy)]
pub(super) struct Source {
    /// Identifies the IPv4 address or IPv6 /64.
    pub(super) host_hash: u64,
    /// Counters of the host.
    host: [u32; 2],
    /// Counters of the IPv4 /24 or IPv6 /48.
    network: [u32; 2],
}

/// A count-min sketch of the turns that each host and network has asked for.
pub(super) struct UsageTable {
    hasher: RandomState,
    counters: Vec<u16>,
}

impl UsageTable {
    pub(super) fn new() -> Self {
        Self { hasher: RandomState::new(), counters: vec![0; COUNTER_COUNT] }
    }

    pub(super) fn derive_source(&self, address: IpAddr) -> Source {
        let derive_indices = |hash: u64| [hash as u32, (hash >> 32) as u32].map(|index| index % COUNTER_COUNT as u32);
        let derive = |host: &[u8], network: &[u8]| {
            let [host_hash, network_hash] = [host, network].map(|prefix| self.hasher.hash_one(prefix));
            Source { host_hash, host: derive_indices(host_hash), network: derive_indices(network_hash) }
        };
        match address.to_canonical() {
            IpAddr::V4(address) => derive(&address.octets(), &address.octets()[..3]),
            IpAddr::V6(address) => derive(&address.octets()[..8], &address.octets()[..6]),
        }
    }

    /// Counts one connection and returns the source's score before it. Lower scores are served first.
    pub(super) fn record_connection(&mut self, source: Source) -> u32 {
        self.record_use(source, CONNECTION_WEIGHT)
    }

    /// Like [`Self::record_connection`], for a request on a connection.
    pub(super) fn record_request(&mut self, source: Source) -> u32 {
        self.record_use(source, 1)
    }

    /// The scale is logarithmic, so that a phone's own few requests do not rank its address behind other bots' addresses.
    fn record_use(&mut self, source: Source, weight: u16) -> u32 {
        let estimate = |[first, second]: [u32; 2]| self.counters[first as usize].min(self.counters[second as usize]);
        let score = HOST_WEIGHT * u32::from(estimate(source.host)) + u32::from(estimate(source.network));
        self.update_counters(source, |count| count.saturating_add(weight));
        (score + 1).ilog2()
    }

    /// Takes back a connection and its `request_count` requests, because they led to a member's admission.
    pub(super) fn refund_connection(&mut self, source: Source, request_count: u16) {
        self.update_counters(source, |count| count.saturating_sub(CONNECTION_WEIGHT).saturating_sub(request_count));
    }

    pub(super) fn halve_counters(&mut self) {
        // Skipping zeros keeps the pages of an idle table unmapped.
        for count in self.counters.iter_mut().filter(|count| **count > 0) {
            *count /= 2;
        }
    }

    fn update_counters(&mut self, source: Source, update: impl Fn(u16) -> u16) {
        for index in source.host.into_iter().chain(source.network) {
            self.counters[index as usize] = update(self.counters[index as usize]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_address(table: &mut UsageTable, address: &str) -> u32 {
        table.record_connection(table.derive_source(address.parse().unwrap()))
    }

    #[test]
    fn host_scores_above_its_neighbor_and_the_neighbor_above_another_network() {
        let cases = [
            ["192.0.2.1", "::ffff:192.0.2.1", "192.0.2.2", "198.51.100.1"],
            ["2001:db8:1:1::1", "2001:db8:1:1::2", "2001:db8:1:2::1", "2001:db8:2:1::1"],
        ];
        for [busy_host, same_host, neighbor, other_network] in cases {
            let mut table = UsageTable::new();
            (0..200).for_each(|_| _ = record_address(&mut table, busy_host));
            let scores = [same_host, neighbor, other_network].map(|address| record_address(&mut table, address));
            assert!(scores[0] > scores[1] && scores[1] > scores[2], "{scores:?}");
        }
    }

    #[test]
    fn registration_scores_below_three_connections() {
        let mut table = UsageTable::new();
        let [phone, bot] = ["192.0.2.1", "198.51.100.1"].map(|address| table.derive_source(address.parse().unwrap()));
        [phone, bot, bot, bot].into_iter().for_each(|source| _ = table.record_connection(source));
        (0..2).for_each(|_| _ = table.record_request(phone));
        assert!(table.record_connection(phone) < table.record_connection(bot));
    }

    #[test]
    fn use_decays_and_can_be_refunded() {
        let mut table = UsageTable::new();
        (0..4).for_each(|_| _ = record_address(&mut table, "192.0.2.1"));
        table.halve_counters();
        table.refund_connection(table.derive_source("192.0.2.1".parse().unwrap()), 4);
        assert_eq!(record_address(&mut table, "192.0.2.1"), 0);
    }
}
