//! Remembers from which hosts members were admitted, so that their next connections do not compete with bots.
//!
//! An admission earns its host credits, and each connection spends one. A lasting exemption would let one stake exempt
//! a whole botnet; with credits, bots get no more turns than the admission quotas of their stakes allow.

use std::collections::HashMap;
use std::time::Duration;

use super::usage::Source;

/// How often the runtime calls [`MemberCredits::start_generation`]. A credit lasts for one to two of these periods.
pub(super) const CREDIT_PERIOD: Duration = Duration::from_secs(3600);
/// One is a spare, for a connection that ends before its admission.
const CREDITS_PER_ADMISSION: u8 = 2;
/// Enough for the members behind one NAT, and too few to fill the queue of the members' tier.
const MAX_HOST_CREDITS: u8 = 32;
/// A full generation ends early.
const MAX_GENERATION_HOSTS: usize = 50_000;

/// Credits by keyed hash of the host, in the current and the previous generation. A host is in one of them at most.
#[derive(Default)]
pub(super) struct MemberCredits([HashMap<u64, u8>; 2]);

impl MemberCredits {
    pub(super) fn record_admission(&mut self, source: Source) {
        let held_count = self.0.iter_mut().find_map(|hosts| hosts.remove(&source.host_hash)).unwrap_or(0);
        if self.0[0].len() >= MAX_GENERATION_HOSTS {
            self.start_generation();
        }
        self.0[0].insert(source.host_hash, (held_count + CREDITS_PER_ADMISSION).min(MAX_HOST_CREDITS));
    }

    /// Spends a credit of the source's host, and returns whether it had one.
    pub(super) fn take_credit(&mut self, source: Source) -> bool {
        let credit_count = self.0.iter_mut().find_map(|hosts| hosts.get_mut(&source.host_hash));
        credit_count.filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }

    /// Forgets the hosts that had no admission since the previous call.
    pub(super) fn start_generation(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::super::usage::UsageTable;
    use super::*;

    fn derive_sources(count: usize) -> Vec<Source> {
        let table = UsageTable::new();
        (0..count as u32).map(|index| table.derive_source(Ipv4Addr::from_bits(index).into())).collect()
    }

    fn drain_credits(credits: &mut MemberCredits, source: Source) -> u8 {
        (0..u8::MAX).take_while(|_| credits.take_credit(source)).count() as u8
    }

    #[test]
    fn admissions_earn_their_own_host_a_bounded_number_of_connections() {
        let (mut credits, sources) = (MemberCredits::default(), derive_sources(3));
        credits.record_admission(sources[1]);
        (0..1000).for_each(|_| credits.record_admission(sources[2]));
        let counts: Vec<_> = sources.into_iter().map(|source| drain_credits(&mut credits, source)).collect();
        assert_eq!(counts, [0, CREDITS_PER_ADMISSION, MAX_HOST_CREDITS]);
    }

    #[test]
    fn host_is_forgotten_after_a_whole_generation_without_an_admission() {
        let (mut credits, sources) = (MemberCredits::default(), derive_sources(2));
        sources.iter().for_each(|&source| credits.record_admission(source));
        credits.start_generation();
        credits.record_admission(sources[1]);
        credits.start_generation();
        assert_eq!(drain_credits(&mut credits, sources[0]), 0);
        assert_eq!(drain_credits(&mut credits, sources[1]), 2 * CREDITS_PER_ADMISSION);
    }

    #[test]
    fn full_table_forgets_its_oldest_hosts() {
        let (mut credits, sources) = (MemberCredits::default(), derive_sources(2 * MAX_GENERATION_HOSTS + 1));
        sources.iter().for_each(|&source| credits.record_admission(source));
        let oldest_index = sources.iter().position(|&source| credits.take_credit(source));
        assert_eq!(oldest_index, Some(MAX_GENERATION_HOSTS));
    }
}
